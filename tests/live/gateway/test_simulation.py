"""Exactly-once delivery while dispatchers, gateways and storage fail at random.

The real nodes and handlers run on the fake store in virtual time. Only the sockets are stand-ins.
SKYWATCH_SEEDS=0:2000 runs more seeds.
"""

import asyncio
import contextlib
import json
import os
from collections import defaultdict
from itertools import count
from types import SimpleNamespace

import pytest
from aiohttp import HttpVersion11, web

from skywatch.client.events import read_events
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.logs import ALERTS, REGISTRY, shard_log
from skywatch.formats.steps import decode_step
from skywatch.formats.tick import decode_tick
from skywatch.live.delivery import area_events, excerpts, publisher, saved, steps, tenure
from skywatch.live.delivery import node as dispatcher
from skywatch.live.delivery import shards as shard_reader
from skywatch.live.gateway import feed, resuming, sending, sheets, streams, verdicts
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.node import open_gateway
from tests.live.delivery.hosts import InProcess
from tests.live.delivery.outcomes import BEGAN, EAST, WEST, change, late, lost, outcome, verdict
from tests.live.gateway.rig import (
    Shard,
    bearer,
    founding,
    make_layout,
    make_node,
    make_tick,
    tick_entry,
)
from tests.storage.log.fake import MACHINES, now, simulate
from tests.storage.log.test_simulation import plant

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "0:4").split(":")))
LAYOUT = make_layout(2, 3)
RESHARD_S, TRAFFIC_S, RECOVERY_S = 14, 28, 120


@pytest.fixture(autouse=True)
def short_memories(monkeypatch):
    """So that checkpoints, bisection and reading from the logs are all common."""
    monkeypatch.setattr(steps, "CHECKPOINT_STEPS", 8)
    monkeypatch.setattr(saved, "RECENT_ALERTS", 3)
    monkeypatch.setattr(saved, "BATCH_ALERTS", 4)
    monkeypatch.setattr(tenure, "POSITION_STEP_S", 2.0)
    monkeypatch.setattr(area_events, "QUIET_S", 6.0)
    monkeypatch.setattr(area_events, "UNHEARD_S", 12.0)
    monkeypatch.setattr(area_events, "SETTLE_S", 1.0)
    monkeypatch.setattr(area_events, "CALM_S", 2.0)
    monkeypatch.setattr(feed, "SEND_S", 1.0)
    monkeypatch.setattr(publisher, "KEEP_TICKS", 8)
    monkeypatch.setattr(publisher, "ANSWER_BYTES", 200)
    monkeypatch.setattr(shard_reader, "READ_TICKS", 12)


def clock():
    return BEGAN + now()


class Sky:
    """Six aircraft that hop between two regions, in and out of incidents."""

    def __init__(self, random):
        self.random = random
        self.seqs = defaultdict(lambda: count(1))
        self.began, self.incidents = defaultdict(int), count(BEGAN)

    def tick(self, shard, shards):
        rows, changes, gone = [], [], []
        if now() < TRAFFIC_S and self.random.random() < 0.7:
            address, at = self.random.randrange(shard, 6, shards), self.random.choice([WEST, EAST])
            began, state = self.began[address], None
            if self.random.random() < 0.5:
                state = self.random.choice(["updated", "closed"]) if began else "opened"
                began = began or next(self.incidents)
                self.began[address] = 0 if state == "closed" else began
            seq = next(self.seqs[address])
            rows = [verdict(address, at, seq=seq, began=began, time=clock() - 0.2)]
            if self.random.random() < 0.4:
                anywhere = self.random.choice([WEST, EAST])
                rows += [late(address, anywhere, after_seq=seq, began=began, time=clock() - 0.2)]
            changes = (
                [change(address, state, at, began=began, issued=clock(), seq=seq)] if state else []
            )
            gone = [lost(address, at)] if self.random.random() < 0.3 else []
        return outcome(rows, changes, gone=gone, issued=clock())

    async def run(self, store):
        async def score(generation, shard, shards):
            writer = await (await store.log(shard_log(generation, shard))).take_over()
            while generation or now() < RESHARD_S:
                scorer = Shard(store, writer)  # each turn of duty starts with no ticks in hand
                publishing = asyncio.create_task(scorer.publisher.run())
                while (generation or now() < RESHARD_S) and self.random.random() < 0.97:
                    await scorer.commit(make_tick(self.tick(shard, shards)))
                    await asyncio.sleep(0.3)
                publishing.cancel()
            await writer.append(tick_entry(outcome(issued=clock()), successors=3))

        for generation, shards in enumerate(LAYOUT.shard_counts):
            await asyncio.gather(*(score(generation, shard, shards) for shard in range(shards)))


class Connection:
    """Stands in for a request, its response and the socket between."""

    version = HttpVersion11
    protocol, writer = SimpleNamespace(writing_paused=False), SimpleNamespace(drain=None)

    def __init__(self, handler, headers, body=b""):
        self.handler, self.headers, self.body = handler, headers, body
        self.path, self.transport, self.open = handler.__name__, self, True
        self.chunks = asyncio.Queue()

    def get_extra_info(self, name):
        return None

    def is_closing(self):
        return not self.open

    def write(self, chunk):
        size, data = chunk.removesuffix(b"\r\n").split(b"\r\n")
        assert int(size, 16) == len(data) > 0
        self.chunks.put_nowait(data)

    async def read(self):
        return self.body

    async def serve(self, gateway):
        self.app = {GATEWAY: gateway, INDEX: SimpleNamespace(after=gateway.alerts.search)}
        with contextlib.suppress(web.HTTPServiceUnavailable):
            await self.handler(self)
            self.chunks.put_nowait(b"")

    async def received(self):
        """Ends at a silence, as a client's patience does."""
        with contextlib.suppress(TimeoutError):
            while chunk := await asyncio.wait_for(self.chunks.get(), 1.5):
                yield chunk


class Response:
    def __init__(self, headers):
        pass

    async def prepare(self, connection):
        pass


@pytest.fixture(autouse=True)
def no_sockets(monkeypatch):
    monkeypatch.setattr(sending, "web", SimpleNamespace(**vars(web) | {"StreamResponse": Response}))


class Operator:
    """Drops its connections at random, in the middle of what it was sent, and tries any gateway."""

    def __init__(self, name, random, doors):
        self.name, self.random, self.doors = name, random, doors
        self.alerts, self.traffic, self.all_clear = [], [], []
        self.acked = 0

    def connect(self, handler, last=None, body=b""):
        connection = Connection(handler, bearer(self.name) | {"Last-Event-ID": last or ""}, body)
        self.doors[self.random.choice(MACHINES)].put_nowait(connection)
        return connection

    async def follow(self, handler, last):
        while True:
            connection = self.connect(handler, last)
            async for event in read_events(connection.received()):
                last = event.id or last
                yield event
                if self.random.random() < 0.1:
                    break
            connection.open = False
            await asyncio.sleep(self.random.choice([0, 0, 0, 0, 7]))

    async def follow_verdicts(self):
        async for event in self.follow(streams.verdicts, "cafe.0.0.0"):
            if event.kind == "verdicts":
                self.traffic += [(v["aircraft"], v["seq"], v["time"]) for v in event.data]
            elif event.kind == "late":
                self.traffic += [(v["aircraft"], -v["after_seq"], v["time"]) for v in event.data]
            elif event.kind == "lost":
                self.traffic += [(address, "lost", None) for address in event.data]
            elif not event.data["delayed"]:
                self.all_clear.append((event.data["time"], len(self.traffic)))

    async def follow_alerts(self):
        async for event in self.follow(streams.alerts, "0"):
            if event.kind == "alert":
                self.alerts.append(event.data)

    async def acknowledge(self):
        while True:
            seq = len(self.alerts)
            reply = self.connect(streams.ack, body=json.dumps({"seq": seq}).encode()).chunks.get()
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(reply, 2)
                self.acked = seq
            connection = self.connect(streams.alerts)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(2):
                    async for event in read_events(connection.received()):
                        start = event.id and int(event.id) - (event.kind == "alert")
                        assert not event.id or start >= self.acked, "an ack was forgotten"
            connection.open = False

    def judge(self, ticks, deliveries):
        """False while something is still to come. Fails if what has come is wrong."""
        sent = [
            json.loads(json.dumps(d.for_operator(self.name)))
            for d in deliveries
            if self.name in d.seqs
        ]
        assert self.alerts == sent[: len(self.alerts)], "an alert was skipped, repeated or unsaved"
        assert [alert["seq"] for alert in sent] == list(range(1, len(sent) + 1))
        traffic, named = expected_traffic(ticks, self.name)
        for address in {address for address, *_ in traffic}:
            got, due = (
                [row[1] for row in rows if row[0] == address] for rows in (self.traffic, traffic)
            )
            assert got == due[: len(got)], "a verdict was skipped, repeated or out of order"
        states = defaultdict(list)
        for alert in self.alerts:
            states[alert["incident"]].append(alert["state"])
        for told in states.values():
            assert told[0] == "opened" and "opened" not in told[1:] and "closed" not in told[:-1]
        if (
            len(self.traffic) < len(traffic)
            or len(self.alerts) < len(sent)
            or named - states.keys()
        ):
            return False
        for time, had in self.all_clear:
            late = [row for row in self.traffic[had:] if row[2] and row[2] < time - 5]
            assert not late, "a verdict was missing after 5 s, and the status did not say so"
        return True


def expected_traffic(ticks, operator):
    traffic, named = [], set()
    for tick in ticks:
        for row in tick.outcome.verdicts[tick.routes.verdicts.of(operator)]:
            traffic.append(
                (f"{row['head'] & 0xFFFFFF:06x}", int(row["seq"]) * (-1 if row["late"] else 1))
            )
            named |= {f"{traffic[-1][0]}-{row['incident']}"} if row["incident"] else set()
        for row in tick.outcome.lost[tick.routes.lost.of(operator)]:
            traffic.append((f"{row['aircraft']:06x}", "lost"))
    return traffic, named


def changes_were_saved_once(ticks, deliveries):
    """False while the dispatcher is behind."""
    due = {(c.verdict_id, c.state) for tick in ticks for c in tick.outcome.incidents}
    made = [delivery.alert for delivery in deliveries if not delivery.repeat]
    assert len(set(made)) == len(made), "an alert was saved twice"
    return due <= {(alert.verdict_id, alert.state) for alert in made}


def notices_were_saved_once(notices, operator):
    """False while an event has yet to end."""
    own = [notice for notice in notices if operator in notice.seqs]
    assert [notice.seqs[operator] for notice in own] == list(range(1, len(own) + 1))
    states = defaultdict(list)
    for notice in own:
        states[notice.event.area_event].append(notice.event.state)
    assert all(told in (["opened"], ["opened", "ended"]) for told in states.values())
    return all(len(told) == 2 for told in states.values())


async def failover(world):
    store = world.store("a")
    await StoredRegistry(await store.ledger(REGISTRY)).edit(lambda _: founding(LAYOUT))
    doors = {machine: asyncio.Queue() for machine in MACHINES}

    async def dispatch(store):
        await dispatcher.serve(await make_node(store, LAYOUT, clock), InProcess())

    async def serve(store):
        async with asyncio.TaskGroup() as group:
            gateway = await open_gateway(await make_node(store, LAYOUT, clock), group)
            door = doors[store.machine] = asyncio.Queue()
            while True:
                group.create_task((await door.get()).serve(gateway))

    operators = [Operator(name, world.random, doors) for name in ("west", "east")]
    for each in operators:
        for work in (each.follow_verdicts, each.follow_alerts, each.acknowledge):
            world.spawn("a", lambda _store, work=work: work())
    world.spawn("b", Sky(world.random).run)
    await world.torment(
        [world.spawn(m, role) for m in MACHINES for role in (dispatch, serve)], TRAFFIC_S
    )
    deadline = now() + RECOVERY_S
    while True:
        await asyncio.sleep(5)
        logs = [
            shard_log(g, shard) for g, n in enumerate(LAYOUT.shard_counts) for shard in range(n)
        ]
        ticks = [decode_tick(data) for name in logs for data in world.entries(name)]
        saved_steps = [*map(decode_step, world.entries(ALERTS))]
        deliveries = [delivery for step in saved_steps for delivery in step.deliveries]
        notices = [notice for step in saved_steps for notice in step.notices]
        done = [each.judge(ticks, deliveries) for each in operators]
        done += [notices_were_saved_once(notices, each.name) for each in operators]
        if changes_were_saved_once(ticks, deliveries) and all(done) and world.entries(logs[-1]):
            return [notices, *(each.alerts for each in operators)]
        assert now() < deadline, "something was never delivered"


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("spread", [False, True])
def test_everything_is_delivered_once(seed, spread):
    assert all(simulate(failover, seed, spread))


SEEDED_BUGS = {
    "a successor forgets the steps after the checkpoint": (steps, "state.apply(delivery)", "pass"),
    "an excerpt begins one tick late": (
        excerpts,
        "if after < self.last",
        "if after + 1 < self.last",
    ),
    "a client is given a page that lacks its rows": (
        sheets,
        "self.query.operators.get(operator, self.excerpt.last)",
        "0",
    ),
    "a resumed tick repeats its verdicts": (
        resuming,
        "    after = place.numbers[shard]",
        "    after = place.numbers[shard]; place.sent[1] *= place.sent[1] != 1",
    ),
    "a resumed tick repeats its late verdicts": (
        resuming,
        "    after = place.numbers[shard]",
        "    after = place.numbers[shard]; place.sent[1] -= place.sent[1] == 2",
    ),
    "the status speaks for the gateway, not the client": (
        verdicts,
        "sent.delayed or in_doubt",
        "feed.stalled() or in_doubt",
    ),
}


@pytest.mark.parametrize("bug", SEEDED_BUGS)
def test_the_simulation_catches(bug, monkeypatch):
    plant(monkeypatch, *SEEDED_BUGS[bug])
    with pytest.raises((AssertionError, ExceptionGroup)):
        for seed in range(30):
            simulate(failover, seed)
