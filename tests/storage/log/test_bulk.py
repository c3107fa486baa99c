"""Bulky reads take no more of the network than they need, and none of the servers' routes."""

import asyncio
from contextlib import aclosing
from types import SimpleNamespace

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.bus import BULK
from skywatch.storage.log.lane import BACKLOGS_AT_ONCE
from tests.storage.log.fake import FakeLane, now, simulate

ENTRY = bytes(100_000)


@pytest.mark.parametrize("batch_s", [0, 0.3])
def test_a_range_is_fetched_once_and_no_further_than_its_end(batch_s, monkeypatch):
    fetch, asked = FakeLane.fetch, []

    async def counted(lane, replica, start, limit):
        if limit > 1 and start > 1:
            asked.extend(range(start, start + limit))
            await asyncio.sleep(batch_s)
        return await fetch(lane, replica, start, limit)

    async def scenario(world):
        log = await world.store().log("bulk")
        writer = await log.take_over()
        for _ in range(40):
            await writer.append(ENTRY)
        monkeypatch.setattr(FakeLane, "fetch", counted)
        async for _ in log.read(1, 11):
            await asyncio.sleep(0.5)
        assert 0 < len(asked) <= 11

    simulate(scenario, 0)


def test_a_followers_backlog_is_not_fetched_from_every_replica_when_batches_are_slow(monkeypatch):
    fetch, asked = FakeLane.fetch, []

    async def slow_for_much(lane, replica, start, limit):
        if limit > 20 and lane.known - start > 20:
            asked.append(replica)
            await asyncio.sleep(0.3)
        return await fetch(lane, replica, start, limit)

    async def scenario(world):
        log = await world.store().log("bulk")
        writer = await log.take_over()
        for _ in range(200):
            await writer.append(b"tick")
        monkeypatch.setattr(FakeLane, "fetch", slow_for_much)
        async for entry in log.follow(1):
            if entry.number == 200:
                break
        assert set(asked) == {"a"}

    simulate(scenario, 0)


@pytest.mark.cluster
async def test_an_answer_comes_from_the_answerers_own_server_while_it_runs(servers):
    async def answer(store):
        async with store.bus.subscribe("bulk") as inbox:
            async for message in inbox:
                await store.bus.publish(message.reply, ENTRY)

    async def ask_until_answered(store):
        while True:
            try:
                return await store.bus.request("bulk", b"", 5, at="b")
            except TimeoutError:
                continue

    async def came_through_b(store):
        client = store.links.all["b"].client
        before = client.bytes_read if client else 0
        assert await ask_until_answered(store) == ENTRY
        return client and client.bytes_read - before >= len(ENTRY)

    await servers.healthy()
    async with (
        Store.connect(servers.access, "a") as asker,
        Store.connect(servers.access, "b") as answerer,
        asyncio.timeout(60),
    ):
        answering = asyncio.create_task(answer(answerer))
        while not await came_through_b(asker):
            await asyncio.sleep(0.1)
        servers.kill("b")
        assert await ask_until_answered(asker) == ENTRY
        answering.cancel()


@pytest.mark.cluster
async def test_bulk_comes_once_from_the_senders_own_server_and_from_the_next_once_that_dies(
    servers,
):
    async def arrives(sender, inbox, data):
        await sender.bus.publish(f"samples{BULK}", data)
        await asyncio.sleep(0.2)
        return [message.data for message in inbox.drain()].count(data)

    await servers.healthy()
    async with (
        Store.connect(servers.access, "a") as reader,
        Store.connect(servers.access, "b") as sender,
        reader.bus.subscribe(f"samples{BULK}") as inbox,
        asyncio.timeout(60),
    ):
        while not (sender.links.is_calm and await arrives(sender, inbox, b"first")):
            await asyncio.sleep(0.1)
        clients = {name: link.client for name, link in reader.links.all.items()}
        before = {name: client.bytes_read for name, client in clients.items()}
        await sender.bus.publish(f"samples{BULK}", ENTRY)
        assert (await anext(inbox)).data == ENTRY
        await asyncio.sleep(0.2)
        read = {name: client.bytes_read - before[name] for name, client in clients.items()}
        assert {name: size // len(ENTRY) for name, size in read.items()} == {"a": 0, "b": 1, "c": 0}
        servers.kill("b")
        while not await arrives(sender, inbox, b"after"):
            pass


def count_downloads(monkeypatch):
    fetch, sizes = FakeLane.fetch, []

    async def counted(lane, replica, start, limit):
        found = await fetch(lane, replica, start, limit)
        sizes.extend(len(raw) for _, raw in found or ())
        return found

    monkeypatch.setattr(FakeLane, "fetch", counted)
    return sizes


@pytest.mark.parametrize("size", [100_000, 2_500_000], ids=["one part", "three parts"])
def test_getting_one_entry_in_ten_downloads_little_else(size, monkeypatch):
    async def scenario(world):
        writer = await (await world.store("b").log("bulk")).take_over()
        log = await world.store().log("bulk")
        sizes = count_downloads(monkeypatch)
        for _ in range(20):
            for _ in range(10):
                await writer.append(bytes(size))
            assert len((await log.get(writer.last - 3)).data) == size
        assert sum(sizes) < 1.3 * 20 * size

    simulate(scenario, 0)


def test_only_a_follower_listens_for_new_records_and_only_while_it_follows(monkeypatch):
    listening = set()

    async def listen(lane):
        listening.add(lane)

    async def scenario(world):
        log = await world.store().log("bulk")
        writer = await log.take_over()
        for _ in range(5):
            await writer.append(b"tick")
        async for _ in log.read(1, 5):
            await asyncio.sleep(1)
        assert not listening
        async with aclosing(log.follow(5)) as entries:
            await anext(entries)
            await asyncio.sleep(1)
            assert listening
        assert not listening

    monkeypatch.setattr(FakeLane, "listen", listen)
    monkeypatch.setattr(FakeLane, "stop_listening", lambda lane: listening.discard(lane))
    simulate(scenario, 0)


def test_a_poll_asks_one_replica_and_finds_an_unannounced_entry_past_a_stale_one(monkeypatch):
    fetch, asked = FakeLane.fetch, []

    async def stale_on_a(lane, replica, start, limit):
        asked.append(replica)
        return [] if replica == "a" else await fetch(lane, replica, start, limit)

    async def scenario(world):
        writer = await (await world.store("b").log("bulk")).take_over()
        await writer.append(b"first")
        async with aclosing((await world.store("a").log("bulk")).follow(1)) as entries:
            await anext(entries)
            await asyncio.sleep(0.1)
            monkeypatch.setattr(FakeLane, "fetch", stale_on_a)
            waiting = asyncio.create_task(anext(entries))
            await asyncio.sleep(0.8)
            assert 0 < len(asked) <= 2 * 2  # each lane has been polled twice at most
            await writer.append(b"second")
            assert (await asyncio.wait_for(waiting, 3)).data == b"second"

    monkeypatch.setattr(FakeLane, "listen", lambda _: asyncio.sleep(0))
    simulate(scenario, 0)


@pytest.mark.parametrize("is_far", [False, True])
def test_only_what_comes_from_another_data_centre_is_rationed(is_far, monkeypatch):
    async def scenario(world):
        log = await world.store().log("bulk")
        writer = await log.take_over()
        for _ in range(100):
            await writer.append(ENTRY)
        began, ration = now(), SimpleNamespace(take=lambda size: asyncio.sleep(size / 1e6))
        assert len([entry async for entry in log.read(1, 100, far=ration)]) == 100
        assert 9 < now() - began < 11 if is_far else now() - began < 1

    monkeypatch.setattr(FakeLane, "is_far", lambda *_: is_far)
    simulate(scenario, 0)


def test_an_entry_that_is_asked_for_before_it_is_written_comes_at_once():
    async def scenario(world):
        writer = await (await world.store("b").log("bulk")).take_over()
        getting = asyncio.create_task((await world.store().log("bulk")).get(1))
        await asyncio.sleep(10.3)
        await writer.append(b"first")
        assert (await asyncio.wait_for(getting, 0.1)).data == b"first"

    simulate(scenario, 0)


def test_between_data_centres_a_slow_link_is_not_sent_each_entry_twice(monkeypatch):
    append, sent = FakeLane.append, []

    async def slowly(lane, after, raw):
        sent.append(len(raw))
        await asyncio.sleep(0.6)
        return await append(lane, after, raw)

    async def scenario(world):
        writer = await (await world.store().log("bulk")).take_over()
        monkeypatch.setattr(FakeLane, "append", slowly)
        began = now()
        for _ in range(20):
            await writer.append(bytes(3 << 20))
        assert sum(sent) < 1.2 * 20 * (3 << 20) and now() - began < 20

    simulate(scenario, 0, spread=True)


def test_a_process_has_few_batches_on_their_way_however_many_logs_it_is_behind_in(monkeypatch):
    fetch, waiting, at_once = FakeLane.fetch, set(), []

    async def slowly(lane, replica, start, limit):
        if min(limit, lane.known - (start or 0)) > 2:
            waiting.add(lane)
            at_once.append(len(waiting))
            await asyncio.sleep(0.05)
            waiting.discard(lane)
        return await fetch(lane, replica, start, limit)

    async def read(log):
        assert len([entry async for entry in log.read(1, 50)]) == 50

    async def scenario(world):
        store, turns = world.store(), asyncio.Semaphore(BACKLOGS_AT_ONCE)
        logs = [await store.log(f"bulk-{number}") for number in range(12)]
        for log in logs:
            writer = await log.take_over()
            for lane in writer.lanes:
                lane.turns = turns
            for _ in range(50):
                await writer.append(b"tick")
        monkeypatch.setattr(FakeLane, "fetch", slowly)
        await asyncio.gather(*map(read, logs))
        assert max(at_once) == BACKLOGS_AT_ONCE

    simulate(scenario, 0)


def test_a_checkpoint_never_has_over_a_mebibyte_on_the_routes_that_ticks_share(monkeypatch):
    append, flying, most = FakeLane.append, [], [0]

    async def weighed(lane, after, raw):
        flying.append(len(raw))
        most[0] = max(most[0], sum(flying))
        try:
            return await append(lane, after, raw)
        finally:
            flying.remove(len(raw))

    async def scenario(world):
        await (await world.store().ledger("checkpoints")).append(bytes(20 << 20))
        assert 1 << 20 <= most[0] < (1 << 20) + 1000

    monkeypatch.setattr(FakeLane, "append", weighed)
    simulate(scenario, 0, spread=True)
