"""Bulky reads take no more of the network than they need, and none of the servers' routes."""

import asyncio

import pytest

from skywatch.storage.log import Store
from tests.storage.log.fake import FakeLane, simulate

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
