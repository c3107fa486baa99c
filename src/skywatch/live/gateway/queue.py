"""Costly requests wait for their turn. If all ran at once, none might end in time."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from collections.abc import AsyncIterator

QUEUED_S = 120.0
"""The longest that one may take, with its wait."""


class Queue:
    """Operators take turns, and none runs two at once, so one alone never fills every place."""

    def __init__(self, at_once: int) -> None:
        self.waiting: Counter[str] = Counter()  # by operator, with any that is running
        self._places = asyncio.Semaphore(at_once)
        self._own: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)

    @contextlib.asynccontextmanager
    async def turn(self, operator: str) -> AsyncIterator[None]:
        self.waiting[operator] += 1
        try:
            async with self._own[operator], self._places:
                yield
        finally:
            self.waiting[operator] -= 1
