"""A watcher inside the test's own process, where time may be virtual and names may be patched."""

import asyncio
import contextlib

from skywatch.live.delivery.watcher import Watcher
from skywatch.live.delivery.watching import at_once


class InProcess:
    def __init__(self, submit=at_once):
        self._submit = submit
        self.running, self.started = asyncio.Event(), 0
        self.running.set()

    async def prepare(self):
        pass

    @contextlib.asynccontextmanager
    async def next(self):
        watcher, self.started = None, self.started + 1

        async def ask(request):
            nonlocal watcher
            await self.running.wait()
            if watcher:
                return watcher.answer(request)
            watcher = Watcher(request, self._submit)
            return b""

        yield ask
