import asyncio
import contextlib
import time
from types import SimpleNamespace

import pytest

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
