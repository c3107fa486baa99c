"""When a gateway ends its streams, so that their clients try another."""

import asyncio
import contextlib
import math
from types import SimpleNamespace

import pytest
import structlog
import uvloop

from skywatch.cluster.config import Layout, Machine, NodeSpec, Role
from skywatch.cluster.health import MachineStatus, NodeStatus
from skywatch.live.gateway import rivals
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.gateway import GATEWAY
from tests.live.delivery.outcomes import WEST, verdict
from tests.live.gateway.rig import Stream
from tests.storage.log.fake import now, simulate

GATEWAYS = [NodeSpec(name, Role.GATEWAY, index, name, {}) for index, name in enumerate("abc")]
LAYOUT = Layout("test", 1, [1], [Machine(name, name, 7400) for name in "abc"], GATEWAYS)
START = 1000.0


def gateway_among(monkeypatch, own, lags_s, slow=False):
    """The one on machine a. Other machines answer with these lags, or not at all."""

    async def ask_machine(machine, _path, _kind):
        node.questions += 1
        if machine.name not in lags_s:
            return None
        where = {"name": machine.name, "machine": machine.name, "pid": 1, "data_dir": None}
        lag_s = lags_s[machine.name]
        facts = {rivals.THROUGH: node.now() - lag_s()} if lag_s else {}
        return MachineStatus(name="", nodes=[NodeStatus([], facts, role=Role.GATEWAY, **where)])

    peers = contextlib.nullcontext(SimpleNamespace(ask_machine=ask_machine))
    monkeypatch.setattr(rivals.Supervisors, "open", lambda _config: peers)
    node = SimpleNamespace(name="a", domain="a", newest_layout=LAYOUT, facts={}, questions=0)
    node.config, node.log = SimpleNamespace(tls=True), structlog.get_logger()
    node.store, node.now = SimpleNamespace(bus=SimpleNamespace(slow=slow)), lambda: START + now()
    feed = Feed(node)
    feed.lag_s = feed.silent_s = own
    feed.issued = feed.judged_through = lambda: node.now() - own()
    watcher = rivals.Rivals(node, feed)
    node.tasks = [*map(asyncio.create_task, (watcher.watch(), watcher.compare()))]
    return node, feed, watcher


@pytest.mark.parametrize(
    ("own", "others", "send_offs"),
    [
        pytest.param(now, {"b": lambda: 0.2, "c": now}, 2, id="falling behind"),
        pytest.param(lambda: 2, {"b": lambda: 0.2}, 0, id="a little behind"),
        pytest.param(lambda: 60 - now(), {"b": lambda: 0.2}, 0, id="catching up"),
        pytest.param(lambda: now() % 6, {"b": lambda: 0.2}, 0, id="reading in bursts"),
        pytest.param(now, {"b": now, "c": now}, 0, id="all stalled"),
        pytest.param(now, {"b": None}, 0, id="the others stopped or out of reach"),
    ],
)
def test_streams_end_only_where_another_gateway_does_better(monkeypatch, own, others, send_offs):
    async def scenario(_world):
        node, _, watcher = gateway_among(monkeypatch, own, others)
        await asyncio.sleep(30.2)
        assert math.isclose(node.facts["lag_s"], own(), abs_tol=0.3)
        assert watcher.send_offs == send_offs

    simulate(scenario, seed=0)


def test_a_neighbour_that_is_cut_off_too_does_not_show_that_none_does_better(monkeypatch):
    async def scenario(_world):
        node, _, watcher = gateway_among(monkeypatch, now, {"b": now, "c": now})
        machines = [
            Machine(name, name, 7400, dc) for name, dc in zip("abcde", "xxxyz", strict=True)
        ]
        gateways = [NodeSpec(name, Role.GATEWAY, 0, name, {}) for name in "abcde"]
        node.domain, node.newest_layout = "x", Layout("test", 1, [1], machines, gateways)
        for _ in range(60):
            await asyncio.sleep(1)
            assert not watcher.are_no_better()
        assert node.questions

    simulate(scenario, seed=0)


def stall():
    return now() - 9.8 if 10 < now() < 20 else 0.2


@pytest.mark.parametrize(("other", "moves"), [(lambda: 0.2, True), (stall, False), (None, False)])
def test_clients_are_told_to_move_only_while_another_gateway_is_ahead(monkeypatch, other, moves):
    async def scenario(_world):
        node, feed, _ = gateway_among(monkeypatch, stall, {"b": other})
        for at, expected in (
            (11.5, False),
            (12.1, moves),
            (19.9, moves),
            (20.1, False),
            (40, False),
        ):
            await asyncio.sleep(at - now())
            assert feed.is_better_elsewhere() == expected
        assert 0 < node.questions <= 9 * rivals.ASKED

    simulate(scenario, seed=0)


@pytest.mark.parametrize(("lag_s", "send_offs"), [(0.5, 0), (1.5, 1)])
def test_a_slow_machine_ends_its_streams_as_soon_as_it_is_late(monkeypatch, lag_s, send_offs):
    async def scenario(_world):
        *_, watcher = gateway_among(
            monkeypatch, lambda: lag_s if now() > 10 else 0.2, {}, slow=True
        )
        await asyncio.sleep(10.7)
        assert watcher.send_offs == send_offs
        await asyncio.sleep(4)
        assert watcher.send_offs == send_offs, "a client that came back must be served a while"

    simulate(scenario, seed=0)


@pytest.mark.parametrize("lag_s", [1.5, 3.0])
def test_a_slow_machine_keeps_its_streams_while_only_a_shard_is_late(monkeypatch, lag_s):
    async def scenario(_world):
        node, feed, watcher = gateway_among(monkeypatch, lambda: lag_s, {}, slow=True)
        feed.issued = lambda: node.now() - 0.5
        await asyncio.sleep(30)
        assert watcher.send_offs == 0

    simulate(scenario, seed=0)


@pytest.mark.parametrize(("other", "send_offs"), [(now, 0), (lambda: 0.2, 2), (None, 2)])
def test_a_slow_machine_keeps_its_streams_if_the_others_are_as_late(monkeypatch, other, send_offs):
    async def scenario(_world):
        *_, watcher = gateway_among(monkeypatch, now, {"b": other, "c": now}, slow=True)
        await asyncio.sleep(20.2)
        assert watcher.send_offs == send_offs

    simulate(scenario, seed=0)


def test_clients_that_keep_coming_back_are_kept_until_the_gateway_has_been_on_time(monkeypatch):
    def lag_s():
        return 0.2 if 300 < now() < 310 else 1 + now() % 2

    async def scenario(_world):
        *_, watcher = gateway_among(monkeypatch, lag_s, {}, slow=True)
        await asyncio.sleep(310)
        assert watcher.send_offs == 5
        await asyncio.sleep(1.2)
        assert watcher.send_offs == 6

    simulate(scenario, seed=0)


def test_a_rival_on_the_same_host_is_reached_from_a_nodes_own_event_loop(tmp_path):
    config = SimpleNamespace(tls=None, probe_socket=lambda _: f"\0{hash(tmp_path)}")

    async def answer(reader, writer):
        await reader.readline()
        writer.write(b'{"problems": [], "facts": {"lag_s": 1.5}}')
        writer.close()

    async def ask():
        async with await asyncio.start_unix_server(answer, config.probe_socket(None)):
            return await rivals._facts_of(SimpleNamespace(config=config), None, GATEWAYS[1])

    assert uvloop.run(ask()) == {"lag_s": 1.5}


async def test_a_client_that_is_sent_off_loses_nothing_even_if_it_comes_back(rig):
    gateway = await rig.gateway("c")
    streams = [await Stream.open(gateway, name) for name in ("verdicts", "alerts")]
    last = (await streams[0].next("status")).id
    gateway.app[GATEWAY].rivals.send_offs += 1
    await asyncio.gather(*(stream.ended() for stream in streams))
    await rig.shards[0].say([verdict(7, WEST)])
    event = await (await Stream.open(gateway, "verdicts", last)).next("verdicts")
    assert [each["aircraft"] for each in event.data] == ["000007"]
