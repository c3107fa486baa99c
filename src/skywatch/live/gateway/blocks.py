"""Older ticks, for clients that resume: read from the logs in blocks, which the clients share.

After a stall every client is behind at once. If each read the logs for itself, their requests
would flood the connection that the live feed depends on, and the stall would never end.
"""

import asyncio
from collections import Counter, defaultdict
from contextlib import aclosing
from typing import Final

from skywatch.formats.tick import decode_tick
from skywatch.live.gateway.pages import Page
from skywatch.storage.log import Log, Store, Trimmed

BLOCK_TICKS: Final = 80
READS_AT_ONCE: Final = 3
KEEP_BYTES: Final = 128 << 20
KEEP_S: Final = 10.0
_POLL_S: Final = 0.1

_Key = tuple[str, int, int]


class Blocks:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._reads = asyncio.Semaphore(READS_AT_ONCE)
        self._blocks: dict[_Key, asyncio.Task[list[Page]]] = {}
        self._sizes: dict[_Key, int] = {}  # of those that have been read, oldest first
        self._lasts = Counter[str]()
        self._asking = defaultdict[str, asyncio.Lock](asyncio.Lock)

    async def after(self, name: str, number: int) -> list[Page]:
        """At least one of the pages that follow that entry. Raises Trimmed if the next is gone."""
        log = await self._store.log(name)
        start = number - number % BLOCK_TICKS + 1
        while (last := await self._reach(log, start + BLOCK_TICKS - 1)) <= number:
            await asyncio.sleep(_POLL_S)
        key = name, start, last
        try:
            pages = await asyncio.shield(self._blocks.get(key) or await self._start(log, key))
        except Exception:
            self._forget(key)
            raise
        first = pages[0].number if pages else key[2] + 1
        if first > number + 1:
            raise Trimmed(name, number + 1, first)
        return pages[number + 1 - first :]

    async def _reach(self, log: Log, wanted: int) -> int:
        """That entry, or the log's last if it is shorter. Asking downloads several entries."""
        async with self._asking[log.name]:
            if self._lasts[log.name] < wanted:
                self._lasts[log.name] = await log.last_hint()
        return min(self._lasts[log.name], wanted)

    async def _start(self, log: Log, key: _Key) -> asyncio.Task[list[Page]]:
        """The client queues, not the read, so one that leaves meanwhile leaves no work behind."""
        await self._reads.acquire()
        if key not in self._blocks:
            self._blocks[key] = asyncio.create_task(self._read(log, key))
            self._blocks[key].add_done_callback(lambda _: self._reads.release())
        else:
            self._reads.release()
        return self._blocks[key]

    async def _read(self, log: Log, key: _Key) -> list[Page]:
        _, first, last = key
        pages: list[Page] = []
        while first <= last:
            try:
                async with aclosing(log.read(first, last)) as entries:
                    async for entry in entries:
                        pages.append(Page(entry.number, decode_tick(entry.data)))
                        first = entry.number + 1
                        await asyncio.sleep(0)  # the live feed gets a turn between any two
            except Trimmed as trimmed:
                first, pages = trimmed.first, []
        self._sizes[key] = sum(page.size for page in pages)
        while sum(self._sizes.values()) > KEEP_BYTES:
            self._forget(next(iter(self._sizes)))
        asyncio.get_running_loop().call_later(KEEP_S, self._forget, key)
        return pages

    def _forget(self, key: _Key) -> None:
        self._blocks.pop(key, None)
        self._sizes.pop(key, None)
