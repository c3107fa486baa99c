"""Keeps one archiver's shelf equal to the catalogue: copies, checks, mends and thins segments."""

import asyncio
from collections import deque
from typing import Final

from skywatch.archive import retention
from skywatch.archive.catalogue import Catalogue, Segment
from skywatch.archive.shelf import Shelf, number_of
from skywatch.archive.sources import Sources, Unavailable
from skywatch.cluster.config import Role
from skywatch.cluster.node import Node

SCRUB_BYTES_PER_S: Final = 32e6
SCRUB_PAUSE_S: Final = 600.0
_RETRY_S: Final = 2.0
_DAY_S: Final = 86_400.0


class Mirror:
    def __init__(self, node: Node, shelf: Shelf, catalogue: Catalogue) -> None:
        self._node, self._shelf, self._catalogue = node, shelf, catalogue
        peers = [n.name for n in node.layout.with_role(Role.ARCHIVER) if n.name != node.name]
        self._sources = Sources(node.store.bus, [shelf], peers)
        self._lock = asyncio.Lock()  # one change to the shelf at a time
        self._lacking: deque[int] = deque()
        self._trouble = ""
        self.seen = 0  # the segments up to this one are on the shelf, or known to be lacking

    def problem(self) -> str | None:
        if self._lacking:
            return f"lacks {len(self._lacking)} of the archive's segments: {self._trouble}"
        return None

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for job in (self._follow(), self._retry(), self._scrub(), self._expire()):
                group.create_task(job)

    async def stage(self, name: str) -> None:
        """Copy a segment that is not yet listed. Raises Unavailable or OSError."""
        async with self._lock:
            if not await asyncio.to_thread(self._shelf.manifest, name, listed=False):
                await self._sources.stage(name, self._shelf)

    async def drop_if_late(self, name: str) -> None:
        """Drop a share that was finished after its segment, or a rival, was shelved."""
        async with self._lock:
            if number_of(name) <= self.seen:
                await asyncio.to_thread(self._shelf.discard, name)

    async def _follow(self) -> None:
        async for segment in self._catalogue.follow(1):
            await asyncio.to_thread(self._shelf.discard_rivals, segment.name)
            if not await self._shelve(segment.name):
                self._lacking.append(segment.number)
            self.seen = segment.number

    async def _retry(self) -> None:
        while True:
            if self._lacking:
                segment = await self._catalogue.get(self._lacking[0])
                if await self._shelve(segment.name, damaged=True):
                    self._lacking.popleft()
                    continue
                self._lacking.rotate(-1)
            await asyncio.sleep(_RETRY_S)

    async def _shelve(self, name: str, *, damaged: bool = False) -> bool:
        shelf = self._shelf
        try:
            async with self._lock:
                if damaged or not await asyncio.to_thread(shelf.manifest, name):
                    if damaged or not await asyncio.to_thread(shelf.manifest, name, listed=False):
                        await self._sources.stage(name, self._shelf)
                    await asyncio.to_thread(shelf.promote, name)
        except (Unavailable, OSError) as error:
            self._trouble = str(error)
            return False
        return True

    async def _scrub(self) -> None:
        """Read every file against its checksum, again and again."""
        number, last = 1, await self._catalogue.count()
        while True:
            while number <= last and self.seen >= number:
                segment = await self._catalogue.get(number)
                async with self._lock:
                    size = await asyncio.to_thread(self._shelf.sound_bytes, segment.name)
                if size is None and number not in self._lacking:
                    self._node.log.warning("mending a damaged segment", segment=segment.name)
                    self._trouble = f"{segment.name} is damaged"
                    self._lacking.append(number)
                await asyncio.sleep((size or 0) / SCRUB_BYTES_PER_S)
                number += 1
            await asyncio.sleep(SCRUB_PAUSE_S if number > last else _RETRY_S)
            if number > last:
                number, last = 1, self.seen

    async def _expire(self) -> None:
        number = 1
        while True:
            while number <= self.seen and self._is_past(old := await self._catalogue.get(number)):
                try:
                    await self._thin(old)
                except (Unavailable, OSError) as error:
                    self._node.log.warning("cannot thin", segment=old.name, error=str(error))
                    break
                number += 1
            await asyncio.sleep(10 * _RETRY_S)

    def _is_past(self, segment: Segment) -> bool:
        days = self._node.registry.settings.retention_days
        return days is not None and segment.time < self._node.now() - days * _DAY_S

    async def _thin(self, segment: Segment) -> None:
        async with self._lock:
            if not (await self._sources.manifest(segment.name)).thinned:
                await retention.thin(self._catalogue, self._sources, self._shelf, segment)
                await asyncio.to_thread(self._shelf.promote, segment.name)
