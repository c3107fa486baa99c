"""Costly requests wait for their turn. If all ran at once, none might end in time."""

import asyncio
import contextlib
import itertools
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web

QUEUED_S = 120.0
"""The longest that one may take, with its wait."""


class Queue:
    """Operators take turns, and none runs two at once, so one alone never fills every place."""

    def __init__(self, at_once: int) -> None:
        self.waiting: Counter[str] = Counter()  # by operator, with any that is running
        self._places = asyncio.Semaphore(at_once)
        self._own: dict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._moments = itertools.count()
        self._made: dict[str, dict[str, tuple[int, web.Response]]] = {}  # while anybody waits

    @contextlib.asynccontextmanager
    async def turn(self, operator: str) -> AsyncIterator[None]:
        async with self._own_turn(operator), self._places:
            yield

    async def shared(
        self, operator: str, request: web.Request, make: Callable[[], Awaitable[web.Response]]
    ) -> web.Response:
        """For what all of an operator's displays ask. Those that wait for a path share one answer.

        It is begun only after each of them came, so it is as fresh as their own would be.
        """
        asked = next(self._moments)
        async with self._own_turn(operator):
            made = self._made.setdefault(operator, {})
            begun, answer = made.get(request.path, (-1, None))
            if answer is None or begun < asked:
                async with self._places:
                    _, answer = made[request.path] = next(self._moments), await make()
        return web.Response(body=answer.body, content_type=answer.content_type)

    @contextlib.asynccontextmanager
    async def _own_turn(self, operator: str) -> AsyncIterator[None]:
        self.waiting[operator] += 1
        try:
            async with self._own[operator]:
                yield
        finally:
            self.waiting[operator] -= 1
            if not self.waiting[operator]:
                self._made.pop(operator, None)
