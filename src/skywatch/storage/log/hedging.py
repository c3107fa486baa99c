"""Never depending on one slow party."""

import asyncio
from collections.abc import Coroutine, Iterable
from typing import Any, TypeVar

_T = TypeVar("_T")


async def first_answer(
    attempts: Iterable[Coroutine[Any, Any, _T | None]], stagger_s: float
) -> _T | None:
    """The first result other than None, after which the other attempts are cancelled.

    The next attempt starts when one gives None or takes `stagger_s`. Slow ones keep running, so
    that there is progress even when all are slow. Pass a generator: unneeded ones are never made.
    """
    waiting = iter(attempts)
    running: list[asyncio.Task[_T | None]] = []
    try:
        while True:
            if attempt := next(waiting, None):
                running.append(asyncio.create_task(attempt))
            if not running:
                return None
            limit_s = stagger_s if attempt else None
            await asyncio.wait(running, timeout=limit_s, return_when=asyncio.FIRST_COMPLETED)
            for task in [task for task in running if task.done()]:
                running.remove(task)
                if (answer := task.result()) is not None:
                    return answer
    finally:
        abandon(running)


def abandon(attempts: Iterable[asyncio.Task[_T]]) -> None:
    for task in attempts:
        if not task.cancel() and not task.cancelled():
            task.exception()  # it lost the race, so its failure is of no interest
