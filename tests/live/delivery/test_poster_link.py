import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

from skywatch.live.delivery import poster_link
from skywatch.live.delivery.poster_link import Posters


@pytest.mark.parametrize("answers_in_s", [0, 0.5])
async def test_a_dispatcher_that_wakes_ends_its_poster_before_asking_it_again(answers_in_s):
    events = []

    async def ask(_):
        events.append("asked")
        await asyncio.sleep(answers_in_s)
        return b"{}"

    @contextlib.asynccontextmanager
    async def one_poster():
        yield ask
        events.append("ended")

    registry = SimpleNamespace(operators={"one": SimpleNamespace(webhooks=[1])}, restored=False)
    posters = Posters(node := SimpleNamespace(facts={}, registry=registry))
    posters.next = one_poster
    posting = asyncio.create_task(posters.post(node))
    while not events:
        await asyncio.sleep(0)
    time.sleep(1.2)
    await asyncio.wait_for(posting, 10)
    assert events == ["asked", "ended"]


async def test_a_poster_that_does_not_answer_is_a_problem_of_its_dispatcher(monkeypatch):
    monkeypatch.setattr(poster_link, "SLOW_S", 0.5)
    thawed = asyncio.Event()

    async def ask(_):
        await thawed.wait()
        return b"{}"

    registry = SimpleNamespace(operators={"one": SimpleNamespace(webhooks=[1])}, restored=False)
    posters = Posters(node := SimpleNamespace(facts={}, registry=registry))
    posters.next = lambda: contextlib.nullcontext(ask)
    assert not posters.problem()

    async def keep_posting():
        while True:
            await posters.post(node)

    posting = asyncio.create_task(keep_posting())
    async with asyncio.timeout(30):
        while not posters.problem():
            await asyncio.sleep(0.05)
        thawed.set()
        while posters.problem():
            await asyncio.sleep(0.05)
    posting.cancel()
