"""Streams that are far behind read the log together, once, and gently if it is far away."""

import asyncio
import contextlib
import gc
import json
import random
import weakref
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.config import NodeSpec, Role
from skywatch.cluster.logs import REGISTRY, shard_log
from skywatch.formats.steps import Position
from skywatch.formats.tick import encode_tick
from skywatch.history.archive import ration
from skywatch.live.delivery import publisher, shards
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.gateway import backlog, verdicts
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.resuming import settle_place
from skywatch.live.gateway.turns import Turns
from skywatch.live.gateway.verdicts import VerdictStream
from tests.live.delivery.outcomes import EAST, WEST, outcome, verdict
from tests.live.gateway.rig import founding, make_layout, make_node, make_tick
from tests.storage.log.fake import FakeLane, now, simulate

TICKS, SHARDS, EACH = 400, 2, 20
LAYOUT = make_layout(SHARDS)
LAYOUT = replace(LAYOUT, nodes=[*LAYOUT.nodes, NodeSpec("gateway", Role.GATEWAY, 0, "b", {})])
TICK = make_tick(outcome([verdict(n, at) for at in (WEST, EAST) for n in range(EACH)], issued=1.0))


@pytest.fixture(autouse=True)
def short_pages(monkeypatch):
    monkeypatch.setattr(publisher, "KEEP_TICKS", 2)
    monkeypatch.setattr(shards, "READ_TICKS", 10)


@pytest.fixture
def fetched(monkeypatch):
    """Each of the shards' records that a replica has sent."""
    records, fetch = [], FakeLane.fetch

    async def counting(lane, *asked):
        found = await fetch(lane, *asked)
        records.extend(raw for _, raw in found or () if len(raw) > len(encode_tick(TICK)) / 2)
        return found

    monkeypatch.setattr(FakeLane, "fetch", counting)
    return records


@contextlib.asynccontextmanager
async def feed_after_the_ticks(world):
    store, tasks = world.store("a"), []
    await StoredRegistry(await store.ledger(REGISTRY)).edit(lambda _: founding(LAYOUT))
    for shard in range(SHARDS):
        writer = await (await store.log(shard_log(0, shard))).take_over()
        published = Publisher(store.bus, writer.name, 0, "a")
        for _ in range(TICKS):
            published.add(await writer.append(encode_tick(TICK)), TICK)
        tasks.append(asyncio.create_task(published.run()))
    feed = Feed(node := await make_node(world.store("b"), LAYOUT, now))
    await feed.find_end()
    tasks.append(asyncio.create_task(feed.follow()))
    await asyncio.sleep(1)
    yield SimpleNamespace(feed=feed, node=node)
    for task in tasks:
        task.cancel()


async def catch_up(gateway, operator, write_s, joins_s=0.0, after=0, behind_s=0.0):
    """Returns how long that took a client whose every write of verdicts takes `write_s()`."""
    began, place, sent = now(), Place(LAYOUT, Position(0, [after] * SHARDS)), 0
    await asyncio.sleep(joins_s)
    with contextlib.closing(VerdictStream(gateway.feed, operator, place)) as stream:
        await settle_place(gateway, place)
        while min(place.numbers) < TICKS:
            sent += (count := b"".join(stream.poll(behind_s)).count(b'"frame"'))
            await asyncio.sleep(write_s() if count else 0)
            await stream.pause()
    assert sent == (TICKS - after) * SHARDS * EACH
    return now() - began


@pytest.fixture
def busy(monkeypatch):
    """A turn takes the gateway 0.1 s."""

    def slowly(turns):
        asyncio.get_running_loop().call_later(0.1, turns._give_one)

    monkeypatch.setattr(Turns, "_schedule", slowly)


@pytest.mark.parametrize("seed", range(3))
def test_streams_of_uneven_speed_that_come_back_one_by_one_read_the_log_once(seed, fetched):
    async def scenario(world):
        chance = random.Random(seed)
        async with feed_after_the_ticks(world) as gateway:
            fetched.clear()
            paces = (lambda n=n: chance.uniform(0, n / 100) for n in range(24))
            named = zip(["west", "east"] * 12, paces, strict=True)
            await asyncio.gather(*(catch_up(gateway, *each, chance.random() / 5) for each in named))

    simulate(scenario, seed)
    assert len(fetched) < 1.5 * TICKS * SHARDS


def test_the_first_stream_that_comes_back_does_not_run_off_alone(fetched, monkeypatch):
    monkeypatch.setattr(shards, "READ_TICKS", 128)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            fetched.clear()
            await asyncio.gather(*(catch_up(gateway, "west", lambda: 0, n / 3) for n in range(4)))

    simulate(scenario, seed=0)
    assert len(fetched) < 1.2 * TICKS * SHARDS


def test_a_gateway_that_is_too_busy_for_any_stream_to_keep_pace_still_reads_the_log_once(
    fetched, monkeypatch
):
    def slowly(turns):
        asyncio.get_running_loop().call_later(0.5, turns._give_one)

    monkeypatch.setattr(Turns, "_schedule", slowly)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            fetched.clear()
            streams = (catch_up(gateway, name, lambda: 0) for name in ["west", "east"] * 6)
            await asyncio.gather(*streams)

    simulate(scenario, seed=0)
    assert len(fetched) < 1.5 * TICKS * SHARDS


def test_a_stream_that_cannot_keep_pace_is_left_behind():
    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            alone_s = await catch_up(gateway, "west", lambda: 0)
            slow = asyncio.create_task(catch_up(gateway, "east", lambda: 4))
            assert await catch_up(gateway, "west", lambda: 0) < alone_s + 3
            await slow

    simulate(scenario, seed=0)


@pytest.mark.parametrize("write_s", [0.3, 0.45, 0.9])
def test_a_stream_that_gains_slowly_holds_up_no_quick_one(write_s, monkeypatch):
    monkeypatch.setattr(backlog, "_COMPANY_S", 0.0)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            slow = asyncio.create_task(catch_up(gateway, "east", lambda: write_s))
            quick_s = await catch_up(gateway, "west", lambda: 0)
            assert quick_s < TICKS * LAYOUT.tick_s / 8 + 3
            assert await slow < TICKS * LAYOUT.tick_s, "it must gain on the present"

    simulate(scenario, seed=0)


def test_a_stream_that_stalls_once_joins_the_others_again(fetched):
    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            fetched.clear()
            paces = lambda: 0.1, partial(next, iter([0.1, 0.1, 4]), 0.02)
            await asyncio.gather(*(catch_up(gateway, "west", each) for each in paces))

    simulate(scenario, seed=0)
    assert len(fetched) < 1.6 * TICKS * SHARDS


def test_the_first_status_tells_about_how_far_behind_a_stream_is():
    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            place = Place(LAYOUT, Position(0, [TICKS - 200] * SHARDS))
            (status,) = VerdictStream(gateway.feed, "west", place).poll(0.0)
            return json.loads(status.partition(b"data: ")[2])

    status = simulate(scenario, seed=0)
    assert status["delayed"] and status["lag_s"] == pytest.approx(200 * LAYOUT.tick_s)


def test_a_short_backlog_does_not_wait_for_a_long_one():
    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            long = asyncio.create_task(catch_up(gateway, "east", lambda: 0.2, after=TICKS - 250))
            assert await catch_up(gateway, "west", lambda: 0, 0.1, after=TICKS - 20) < 0.5
            assert await long > 4

    simulate(scenario, seed=0)


def test_an_operator_with_many_streams_behind_takes_no_more_turns_than_another(busy, monkeypatch):
    monkeypatch.setattr(backlog, "ANSWER_BYTES", 40_000)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            alone_s = await catch_up(gateway, "west", lambda: 0)
            many = asyncio.gather(*(catch_up(gateway, "east", lambda: 0) for _ in range(20)))
            assert await catch_up(gateway, "west", lambda: 0) < 3 * alone_s
            await many

    simulate(scenario, seed=0)


def test_live_streams_have_most_of_a_busy_gateways_turns():
    async def scenario(_world):
        turns, given = Turns(), []
        for _ in range(100):
            turns.ask("west", lambda: given.append(1))
        for _ in range(80):
            turns.is_live_busy = True
            await asyncio.sleep(0)
        return len(given)

    assert simulate(scenario, seed=0) == 10


@pytest.mark.parametrize("behind_s", [0.0, 3.0], ids=["clear lines", "full lines"])
def test_slow_clients_all_over_a_log_hold_little_and_miss_nothing(monkeypatch, behind_s):
    monkeypatch.setattr(backlog, "HELD_BYTES", 400_000)
    monkeypatch.setattr(verdicts, "_POLL_BYTES", 1)
    made, sizes, make = weakref.WeakSet(), [], backlog.Load

    def noting(*asked):
        made.add(load := make(*asked))
        sizes.append(sum(each.sheet.size for each in made if each.sheet))
        return load

    monkeypatch.setattr(backlog, "Load", noting)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            slow = partial(catch_up, gateway, "west", lambda: 3, behind_s=behind_s)
            await asyncio.gather(*(slow(after=after) for after in range(0, TICKS, 33)))

    simulate(scenario, seed=0)
    assert 400_000 < max(sizes) <= SHARDS * 400_000


def test_a_read_that_nobody_waits_for_is_closed_without_a_collection(monkeypatch):
    monkeypatch.setattr(backlog, "_COMPANY_S", 0.0)
    taken = []

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            wanted = gateway.feed.backlog(0, 0).load(backlog.Rider("west"), 0)
            monkeypatch.setattr(shards, "_take", lambda *_: taken.append(wanted.cancel()))
            await asyncio.sleep(5)
            return [task for task in asyncio.all_tasks() if "_pump" in repr(task)]

    gc.disable()
    try:
        assert not simulate(scenario, seed=0) and taken
    finally:
        gc.enable()


@pytest.mark.parametrize("is_far", [True, False])
def test_only_far_reads_are_paced(monkeypatch, is_far):
    monkeypatch.setattr(FakeLane, "is_far", lambda *_: is_far)
    monkeypatch.setattr(ration, "DATACENTER_BYTES_PER_S", len(encode_tick(TICK)) * SHARDS * 4)

    async def scenario(world):
        async with feed_after_the_ticks(world) as gateway:
            return await catch_up(gateway, "west", lambda: 0)

    took_s = simulate(scenario, seed=0)
    assert took_s > 0.8 * TICKS / 4 if is_far else took_s < 5
