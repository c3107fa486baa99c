"""A scorer gets its slices, and never makes more traffic by being behind."""

import asyncio
import itertools
from collections import Counter
from contextlib import aclosing

import numpy as np
import pytest

from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import RECEPTION, empty_batch
from skywatch.formats.receptions import Header, decode_batch, encode_entry, numbered
from skywatch.live.ingest.for_scorers import slices
from skywatch.live.ingest.for_scorers.slices import SliceServer, follow_slices
from tests.storage.log.fake import simulate

SHARDS, ENTRIES = 5, 100


def made(number):
    receptions = np.zeros(50, RECEPTION)
    receptions["head"] = 0x8D000000 + np.random.default_rng(number).integers(1 << 24, size=50)
    receptions["server_time"] = number / 5
    receptions = numbered(receptions, 50 * number, SHARDS)
    header = Header((number - 1) / 5, number / 5, 50 * number, 50)
    return receptions, encode_entry(header, empty_batch()._replace(receptions=receptions), SHARDS)


async def ingest(store, pause_s=0.2):
    writer = await (await store.log("receptions-3")).take_over()
    server = SliceServer(store, 3, store.machine, writer.last)
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(server.serve())
        for number in range(writer.last + 1, ENTRIES + 1):
            await asyncio.sleep(pause_s)
            server.add(await writer.append(made(number)[1]), made(number)[1])


async def read_all(world):
    """How many entries came whole, and how many requests were made."""
    store, counts = world.store("b"), Counter()
    request = store.bus.request

    async def counting(*arguments, **options):
        counts["requests"] += 1
        return await request(*arguments, **options)

    store.bus.request = counting
    entries = follow_slices(store, 3, 1, 2, SHARDS)
    for number in range(1, ENTRIES + 1):
        entry, (receptions, payload) = await anext(entries), made(number)
        own = receptions[shard_of(receptions["head"], SHARDS) == 2]
        assert entry.number == number
        assert decode_batch(entry.data, 2, SHARDS).receptions["id"].tolist() == own["id"].tolist()
        counts["whole"] += entry.data == payload
    await entries.aclose()
    return counts


@pytest.mark.parametrize(("behind_s", "most_requests"), [(1, ENTRIES), (30, 2)])
def test_a_reader_that_is_behind_asks_less_often_and_gets_no_whole_entry(behind_s, most_requests):
    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", ingest)
        await asyncio.sleep(behind_s)
        return await read_all(world)

    counts = simulate(scenario, 0)
    assert counts["whole"] == 0 and counts["requests"] <= most_requests


def test_a_reader_that_is_behind_asks_for_more_only_if_it_is_far(monkeypatch):
    monkeypatch.setattr(slices, "ANSWER_BYTES", 500)  # a few slices

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", ingest)
        await asyncio.sleep(60)
        return await read_all(world)

    near, far = (simulate(scenario, 0, spread)["requests"] for spread in (False, True))
    assert near > 25 and far < 10


def behind_a_link(delay_s, bytes_per_s=np.inf):
    """An ingest node whose messages take their turns on it."""

    async def run(store):
        publish, link = store.bus.publish, asyncio.Lock()

        async def late(subject, data, **options):
            async with link:
                await asyncio.sleep(len(data) / bytes_per_s)
            await asyncio.sleep(delay_s)
            await publish(subject, data, **options)

        async def queued(*arguments, **options):
            queue.create_task(late(*arguments, **options))

        store.bus.publish = queued
        async with asyncio.TaskGroup() as queue:
            await ingest(store)

    return run


@pytest.mark.parametrize("spread", [False, True])
@pytest.mark.parametrize("delay_s", [0.3, 0.8, 1.4])
def test_a_reader_gains_on_the_clock_however_slow_the_answers(delay_s, spread, monkeypatch):
    monkeypatch.setattr(slices, "ANSWER_BYTES", 100)  # one slice, which is 0.2 s of the log

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", behind_a_link(delay_s))
        await asyncio.sleep(60)
        async with asyncio.timeout(20):  # the log has that much, and one slice a time takes 30 s
            return await read_all(world)

    assert simulate(scenario, 0, spread)["whole"] == 0


def test_a_reader_asks_for_no_more_than_a_thin_link_brings_in_time(monkeypatch):
    monkeypatch.setattr(slices, "ANSWER_BYTES", 100)

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", behind_a_link(0, bytes_per_s=1000))
        await asyncio.sleep(60)
        return await read_all(world)

    assert simulate(scenario, 0)["whole"] == 0


def test_one_of_many_shards_gets_slices_even_of_a_local_log():
    async def scenario(world):
        world.spawn("a", ingest)
        await asyncio.sleep(1)
        return await read_all(world)

    assert simulate(scenario, 0)["whole"] == 0


def test_entries_that_the_writer_has_forgotten_still_come_as_slices(monkeypatch):
    monkeypatch.setattr(slices, "KEPT_ENTRIES", 30)

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", ingest)
        await asyncio.sleep(30)
        return await read_all(world)

    assert simulate(scenario, 0)["whole"] == 0


def test_a_dead_writers_entries_are_read_from_the_log_until_it_returns():
    async def scenario(world):
        world.has_every_log = False
        writer = world.spawn("a", ingest)
        await asyncio.sleep(4)
        writer.kill()
        asyncio.get_running_loop().call_later(12, writer.revive)
        return await read_all(world)

    assert 15 < simulate(scenario, 0)["whole"] < 60


@pytest.mark.parametrize("seed", range(5))
def test_every_slice_comes_once_and_in_order_under_faults(seed):
    async def scenario(world):
        world.has_every_log = False
        reading = asyncio.create_task(read_all(world))
        await world.torment([world.spawn("a", ingest)], 20)
        await reading

    simulate(scenario, seed)


def test_a_writer_that_started_after_a_machine_was_removed_answers_older_scorers_at_once():
    async def scenario(world):
        world.spawn("a", ingest)
        await asyncio.sleep(1)
        world.has_every_log = False
        counts = await read_all(world)
        return counts["requests"]

    assert simulate(scenario, 0) > 0.8 * ENTRIES  # so hardly any entry waited for the next


@pytest.mark.parametrize("lost", ["slices.", "reply."])
def test_a_request_or_answer_that_is_lost_with_no_sign_costs_about_a_second(lost):
    """As when only the writer's connection closes, while credentials rotate."""

    def losing_one(store):
        publish, count = store.bus.publish, itertools.count()

        async def unless_lost(subject, *arguments, **options):
            if not subject.startswith(lost) or next(count) != 20:
                await publish(subject, *arguments, **options)

        store.bus.publish = unless_lost
        return store

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", lambda store: ingest(losing_one(store)))
        await asyncio.sleep(1)
        times = []
        async with aclosing(
            follow_slices(losing_one(world.store("b")), 3, 1, 2, SHARDS)
        ) as entries:
            for number in range(1, ENTRIES + 1):
                assert (await anext(entries)).number == number
                times.append(asyncio.get_running_loop().time())
        return np.diff(times).max()

    assert 0.9 < simulate(scenario, 0) < 1.5


def test_a_quiet_log_is_not_taken_for_a_lost_answer():
    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", lambda store: ingest(store, pause_s=3.5))
        await asyncio.sleep(1)
        return await read_all(world)

    assert simulate(scenario, 0)["whole"] == 0


def test_the_last_entry_of_a_writer_that_dies_comes_in_time_for_its_verdicts():
    async def scenario(world):
        world.has_every_log = False
        writer = world.spawn("a", ingest)
        await asyncio.sleep(1)
        async with aclosing(follow_slices(world.store("b"), 3, 1, 2, SHARDS)) as entries:
            while (await anext(entries)).number < 10:
                pass
            await asyncio.sleep(0.4)  # in which one more is committed
            writer.kill()
            async with asyncio.timeout(3):
                assert (await anext(entries)).number == 11

    simulate(scenario, 0)


def test_a_writer_whose_answers_are_slow_is_not_taken_for_dead():
    async def slowly(store):
        publish = store.bus.publish

        async def late(*arguments, **options):
            await asyncio.sleep(4)
            await publish(*arguments, **options)

        async def queued(*arguments, **options):
            queue.create_task(late(*arguments, **options))

        store.bus.publish = queued
        async with asyncio.TaskGroup() as queue:
            await ingest(store, pause_s=0.6)

    async def scenario(world):
        world.has_every_log = False
        world.spawn("a", slowly)
        await asyncio.sleep(1)
        return await read_all(world)

    assert simulate(scenario, 0)["whole"] <= 10  # before its first pulse gets through


def test_a_reader_that_is_far_behind_a_dead_writer_catches_up():
    async def scenario(world):
        world.has_every_log = False
        writer = world.spawn("a", ingest)
        await asyncio.sleep(30)
        writer.kill()
        async with asyncio.timeout(4):  # the log has 20 s of entries
            return await read_all(world)

    assert simulate(scenario, 0)["whole"] == ENTRIES
