"""Costly requests cost each operator its own turn, however many of them it makes."""

import asyncio
from types import SimpleNamespace

import pytest
from aiohttp import web

from skywatch.live.gateway import airspace, index, picture
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.queue import Queue
from tests.live.gateway.rig import until
from tests.live.gateway.test_streams import open_incidents

REQUEST = SimpleNamespace(path="/v1/traffic")


async def test_a_shared_answer_is_begun_after_each_request_and_keeps_no_other_waiting():
    queue, world, made = Queue(1), SimpleNamespace(version=0), []

    async def ask(operator):
        async def make():
            made.append(operator)
            version = world.version
            await asyncio.sleep(0.01)
            return web.Response(body=b"%d" % version)

        world.version = asked = world.version + 1
        assert int((await queue.shared(operator, REQUEST, make)).body) >= asked

    first, *others = (asyncio.create_task(ask(name)) for name in ["west"] * 100 + ["east"])
    await asyncio.gather(first, *others)
    assert made == ["west", "east", "west"]

    first, *others = (asyncio.create_task(ask("west")) for _ in range(3))
    await asyncio.sleep(0)
    first.cancel()
    await asyncio.gather(*others)
    assert not queue.waiting["west"] and not queue._made


@pytest.mark.parametrize(
    ("path", "owner", "work"),
    [("traffic", picture, "_picture"), ("airspace.geojson", airspace, "_collection")],
)
async def test_a_burst_of_like_requests_is_answered_only_a_few_times(
    rig, monkeypatch, path, owner, work
):
    gateway, real, calls = await rig.gateway(), getattr(owner, work), []
    monkeypatch.setattr(owner, work, lambda *given: calls.append(1) or real(*given))
    queue = gateway.app[owner.QUEUE]
    async with queue.turn("west"):
        asking = asyncio.gather(*(gateway.get(f"/v1/{path}") for _ in range(50)))
        await until(lambda: queue.waiting["west"] == 51)
    assert {each.status for each in await asking} == {200} and len(calls) == 1


async def test_a_question_that_exhausts_memory_deletes_no_sound_index(rig):
    gateway = await rig.gateway()
    await open_incidents(rig, 1)
    await until(lambda: gateway.app[GATEWAY].alerts.last_seq("west"))

    def too_large(_tables):
        raise MemoryError

    with pytest.raises(web.HTTPServiceUnavailable):
        await asyncio.wait_for(gateway.app[index.INDEX].ask(too_large), 30)
    assert not gateway.app[index.INDEX].problem()


async def test_a_step_that_cannot_be_indexed_is_named_and_costs_one_rebuilding(rig, monkeypatch):
    gateway, tries, deleted = await rig.gateway(), [], []
    kept = gateway.app[index.INDEX]
    await kept.ask(lambda _: None)

    def fail(_tables, _entries):
        tries.append(1)
        raise KeyError("planted")

    monkeypatch.setattr(kept, "_delete_files", lambda: deleted.append(1))
    with monkeypatch.context() as patch:
        patch.setattr(AlertTables, "add", fail)
        await open_incidents(rig, 1)
        await until(lambda: len(tries) >= 3 and "planted" in (kept.problem() or ""))
    assert len(deleted) == 1
    assert await asyncio.wait_for(kept.ask(lambda tables: tables.after("west", 0, 9)), 30)
