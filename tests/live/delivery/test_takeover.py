"""How long alerts wait when the middle of three data centres is cut off, in simulated time."""

import asyncio
from itertools import count
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.logs import ALERTS, REGISTRY, shard_log
from skywatch.formats.steps import decode_step
from skywatch.live.delivery import node as dispatcher
from skywatch.live.delivery import steps
from skywatch.live.delivery.excerpts import Query
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.shards import ShardReader
from skywatch.live.delivery.watcher_link import NAMING_S
from skywatch.live.gateway.node import open_gateway
from skywatch.storage.log.duty import BEAT_S
from skywatch.testbed.storage.waiting import background
from tests.live.delivery.hosts import InProcess
from tests.live.delivery.outcomes import WEST, change, outcome, verdict
from tests.live.delivery.stage import Script, Stage, clock
from tests.live.gateway.rig import Shard, founding, make_layout, make_node, make_tick
from tests.storage.log import fake
from tests.storage.log.fake import FakeBus, now, simulate

TRIP_S = fake.ROUND_TRIPS_S["ac"]
NOTICED_S = 0.6  # by the probes, that a data centre has fallen silent
TICK_S = 0.2


@pytest.fixture(autouse=True)
def no_loss(monkeypatch):
    monkeypatch.setattr(fake, "LOSS", 0.0)


async def score(store, ticks):
    shard = Shard(store, await (await store.log(shard_log(0, 0))).take_over())
    async with asyncio.TaskGroup() as group:
        group.create_task(shard.publisher.run())
        for number in ticks:
            opened = change(number, "opened", WEST, began=(began := int(clock())), issued=clock())
            row = verdict(number, WEST, began=began, time=clock())
            await shard.commit(make_tick(outcome([row], [opened], issued=clock())))
            await asyncio.sleep(TICK_S - now() % TICK_S + 1e-6)


@pytest.mark.parametrize("seed", range(10))
def test_a_standby_reads_no_step_again_and_saves_within_five_round_trips(monkeypatch, seed):
    """Those prove the lanes led, fence them, read the shard, save, and reach a gateway."""
    layout, cut_at, waits_s, loads = make_layout(1), 8 + seed * BEAT_S / 10, {}, []
    layout = replace(layout, nodes=[layout.node(f"dispatcher-{machine}") for machine in "bac"])

    async def dispatch(store):
        node = await make_node(store, layout, clock)
        await dispatcher.serve(node, InProcess(), post=lambda _: asyncio.Event().wait())

    async def listen(store):
        async for entry in (await store.log(ALERTS)).follow(1):
            for each in decode_step(entry.data).deliveries:
                waits_s.setdefault(each.alert.incident, clock() - each.alert.issued)

    async def scenario(world):
        registry = StoredRegistry(await world.store("a").ledger(REGISTRY))
        await registry.edit(lambda _: founding(layout))
        world.spawn("c", lambda store: score(store, count(1)))
        world.spawn("c", listen)
        nodes = {machine: world.spawn(machine, dispatch) for machine in "abc"}
        await asyncio.sleep(cut_at - now())
        nodes["b"].store.place_leaders(ALERTS)
        for lane in "ab":
            world.streams[shard_log(0, 0), lane].leader = "c"
        for name in waits_s:
            waits_s[name] = 0.0
        before, loads[:] = len(waits_s), []
        world.isolate("b")
        await asyncio.sleep(4)
        return len(waits_s) - before

    def decode(data, *kind):
        loads.append(now())
        return decode_step(data, *kind)

    has_noticed = property(lambda _: NOTICED_S < now() - cut_at < 2)
    monkeypatch.setattr(FakeBus, "has_just_lost_a_datacenter", has_noticed)
    monkeypatch.setattr(steps, "decode_step", decode)
    assert simulate(scenario, seed, spread=True) >= 4 / TICK_S - 2
    assert not loads
    assert NOTICED_S < max(waits_s.values()) < NOTICED_S + BEAT_S + TICK_S + 5 * TRIP_S + NAMING_S


@pytest.mark.parametrize("seed", range(5))
def test_no_gateway_waits_for_the_election_of_a_lane_that_has_the_last_step(seed):
    """Its leader is cut off once it has acknowledged that, and before any replica shows it."""
    layout, waits_s = make_layout(1), []

    async def dispatch(store):
        node = await make_node(store, layout, clock)
        await dispatcher.serve(node, InProcess(), post=lambda _: asyncio.Event().wait())

    async def serve(store):
        async with asyncio.TaskGroup() as group:
            alerts = (await open_gateway(await make_node(store, layout, clock), group)).alerts
            while True:
                await asyncio.sleep(0.05)
                waits_s.append(clock() - alerts.time)

    async def scenario(world):
        registry = StoredRegistry(await world.store("a").ledger(REGISTRY))
        await registry.edit(lambda _: founding(layout))
        for machine, role in (("a", dispatch), ("c", serve), ("c", lambda s: score(s, count(1)))):
            world.spawn(machine, role)
        await asyncio.sleep(5)
        for stream in world.streams.values():
            stream.leader = "c"
        used = max((world.streams[ALERTS, lane] for lane in "ab"), key=lambda s: len(s.records))
        used.leader, append = "b", used.append

        def append_last(*record):
            asyncio.get_running_loop().call_soon(world.isolate, "b")
            return append(*record)

        used.append, waits_s[:] = append_last, []
        await asyncio.sleep(3)
        assert world.cuts

    simulate(scenario, seed, spread=True)
    assert max(waits_s) < 1


@pytest.mark.parametrize("seed", range(10))
def test_a_shards_new_writer_is_read_without_waiting_for_a_probe(seed):
    async def scenario(world):
        reader = ShardReader(store := world.store("a"), shard_log(0, 0), "b")
        log = await store.log(shard_log(0, 0))
        shard = Shard(world.store("c"), await log.take_over())
        await shard.commit(make_tick(outcome(issued=clock())))
        reading = asyncio.create_task(reader.read(Query(0)))
        await asyncio.sleep(1 + seed / 20)
        began, publishing = now(), asyncio.create_task(shard.publisher.run())
        shard.publisher.idle(make_tick(outcome(issued=clock())).progress)
        assert (await reading).last == 1
        publishing.cancel()
        return now() - began

    assert simulate(scenario, seed, spread=True) < 1.5 * TRIP_S + 0.02


def on_duty_through(fault, seed):
    """Which machines took over, in turn, and the longest wait from 10 s into the fault."""
    layout, takers = make_layout(1), []

    async def dispatch(store):
        node = await make_node(store, layout, clock)
        node.log = SimpleNamespace(info=lambda *_, **__: takers.append(store.machine))
        await dispatcher.serve(node, InProcess(), post=lambda _: asyncio.Event().wait())

    async def scenario(world):
        registry = StoredRegistry(await world.store("a").ledger(REGISTRY))
        await registry.edit(lambda _: founding(layout))
        scorer = world.spawn("c", lambda store: score(store, count(1)))
        nodes = {machine: world.spawn(machine, dispatch) for machine in "abc"}
        await asyncio.sleep(10)
        async with background(fault(world, scorer, nodes)):
            await asyncio.sleep(30)
        saved = [
            step for step in map(decode_step, world.entries(ALERTS)) if step.time > clock() - 20
        ]
        return max(step.time - each.alert.issued for step in saved for each in step.deliveries)

    longest_s = simulate(scenario, seed, spread=True)
    return "".join(takers), longest_s


@pytest.mark.parametrize("seed", range(3))
def test_a_dispatcher_that_beats_but_loses_ground_is_relieved_once(monkeypatch, seed):
    read = ShardReader.read

    async def one_tick_a_second(reader, query):
        if reader._store.machine == "a" and query.incidents:
            await asyncio.sleep(1)
            excerpt = await read(reader, query)
            issued = excerpt.parts[0].outcome.issued
            mark = replace(excerpt.watermark, now=issued, issued=issued)
            return replace(excerpt, last=query.after + 1, parts=excerpt.parts[:1], watermark=mark)
        return await read(reader, query)

    async def fault(*_):
        monkeypatch.setattr(ShardReader, "read", one_tick_a_second)

    takers, longest_s = on_duty_through(fault, seed)
    assert takers == "ab" and longest_s < 1


@pytest.mark.parametrize("stopped_s", [0.6, 0.78])
def test_a_dispatcher_that_is_stopped_for_just_less_than_a_silence_is_relieved(stopped_s):
    async def fault(_world, _scorer, nodes):
        while True:
            nodes["a"].process.pause(stopped_s)
            await asyncio.sleep(stopped_s + 0.0005)

    takers, longest_s = on_duty_through(fault, 1)
    assert takers == "ab" and longest_s < 1


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("whose", ["shard", "standby", "storage"])
def test_no_dispatcher_is_relieved_for_anothers_stalls(whose, seed):
    async def fault(world, scorer, nodes):
        for seconds in (2, 3, 4):
            if whose == "storage":
                world.stopped.update("abc")
            else:
                (scorer if whose == "shard" else nodes["b"]).process.pause(seconds)
            await asyncio.sleep(seconds)
            world.stopped.clear()
            await asyncio.sleep(4)

    assert on_duty_through(fault, seed)[0] == "a"


@pytest.mark.parametrize("seed", range(4))
def test_following_the_log_gives_the_state_that_its_checkpoints_hold(monkeypatch, seed):
    """A standby never loads one again, so nothing would mend a difference."""

    async def scenario(world):
        stage = await Stage.set(world, Script.drawn(seed))
        alerts = await SavedAlerts.load(log := await stage.store.log(ALERTS))
        following = asyncio.create_task(alerts.follow())
        while now() < 170:
            await alerts.grown.wait()
            state, number = alerts.state.copy(), alerts.number
            assert state == (await steps.recover(log, number))[0].copy()
        following.cancel()
        return number

    monkeypatch.setattr(steps, "CHECKPOINT_STEPS", 4)
    assert simulate(scenario, seed) > 50
