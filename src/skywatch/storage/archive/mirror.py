"""Keeps one archiver's shelf equal to the catalogue: copies, checks, mends and thins segments."""

import asyncio
import contextlib
from collections import defaultdict, deque
from datetime import timedelta
from typing import Final
from weakref import WeakValueDictionary

import msgspec

from skywatch.cluster.node import Node
from skywatch.storage.archive import retention
from skywatch.storage.archive.catalogue import Catalogue, Segment
from skywatch.storage.archive.parts import File
from skywatch.storage.archive.shelf import Shelf, number_of
from skywatch.storage.archive.sources import Sources, Unavailable
from skywatch.storage.archive.writing import WRITTEN_SUBJECT, Written

SCRUB_BYTES_PER_S: Final = 32e6
SCRUB_PAUSE_S: Final = 600.0
_RETRY_S: Final = 2.0
_DAY_S: Final = 86_400.0
_FRESH_S: Final = 60.0
_REFILLS_AT_ONCE: Final = 4
_REFILL_PATIENCE_S: Final = 0.2  # old segments can wait, so they give way first
_ESTIMATED_FROM: Final = 100  # segments


class Mirror:
    """New segments are copied at once. Old ones that it lacks are refilled behind them."""

    def __init__(self, node: Node, shelf: Shelf, catalogue: Catalogue) -> None:
        self._node, self._shelf, self._catalogue = node, shelf, catalogue
        peers = [spec for spec in node.group if spec.name != node.name]
        self._for_new = Sources(node.store.bus, [shelf], peers)
        self._for_old = Sources(node.store.bus, [shelf], peers, _REFILL_PATIENCE_S)
        self._locks = WeakValueDictionary[int, asyncio.Lock]()
        self._lacking: set[int] = set()
        self._refills = asyncio.Queue[int]()  # those of them that are not being copied now
        self._refilled = deque[tuple[float, int]](maxlen=_ESTIMATED_FROM)  # when begun, and bytes
        self._trouble = ""
        self.seen = 0  # the segments up to this one are on the shelf, or known to be lacking

    def problem(self) -> str | None:
        if not (count := len(self._lacking)):
            return None
        return f"lacks {count:,} of the archive's segments: {self._trouble or self._estimate()}"

    async def run(self) -> None:
        refills = (self._refill() for _ in range(_REFILLS_AT_ONCE))
        async with asyncio.TaskGroup() as group:
            for job in (
                self._follow(),
                self._copy_early(),
                *refills,
                self._scrub(),
                self._expire(),
            ):
                group.create_task(job)

    async def stage(self, name: str) -> None:
        """Copy a segment that is not yet listed. Raises Unavailable or OSError."""
        async with self._lock(name):
            await self._stage(name)

    async def drop_if_late(self, name: str) -> None:
        """Drop a share that was finished after its segment, or a rival, was shelved."""
        async with self._lock(name):
            if number_of(name) <= self.seen:
                await asyncio.to_thread(self._shelf.discard, name)

    def _lock(self, name: str) -> asyncio.Lock:
        """One change at a time to a segment and its rivals."""
        return self._locks.setdefault(number_of(name), asyncio.Lock())

    def _estimate(self) -> str:
        if not self._refilled:
            return "copying"
        began, sizes = zip(*self._refilled, strict=True)
        scale = len(self._lacking) / len(sizes)
        left = timedelta(seconds=round(scale * (self._node.now() - min(began))))
        return f"about {scale * sum(sizes) / 1e9:,.1f} GB to copy, in about {left}"

    def _lack(self, number: int) -> None:
        if number not in self._lacking:
            self._lacking.add(number)
            self._refills.put_nowait(number)

    async def _stage(self, name: str) -> None:
        if not await asyncio.to_thread(self._shelf.manifest, name, listed=False):
            await self._for_new.stage(name, self._shelf)

    async def _copy_early(self) -> None:
        """Copy parts while the rest are being written. `stage` makes up for any that fail."""
        async with self._node.store.bus.subscribe(WRITTEN_SUBJECT) as inbox:
            async for first in inbox:
                wanted = defaultdict[str, list[File]](list)
                for message in (first, *inbox.drain()):
                    written = msgspec.msgpack.decode(message.data, type=Written)
                    if written.writer != self._node.name:
                        wanted[written.segment] += written.files
                for name, files in wanted.items():
                    async with self._lock(name):
                        if number_of(name) > self.seen:
                            with contextlib.suppress(Unavailable, OSError):
                                await self._for_new.stage_files(name, files, self._shelf)

    async def _follow(self) -> None:
        async for segment in self._catalogue.follow(1):
            async with self._lock(segment.name):
                await asyncio.to_thread(self._shelf.discard_rivals, segment.name)
                if not await self._shelve(segment):
                    self._lack(segment.number)
                self.seen = segment.number

    async def _shelve(self, segment: Segment) -> bool:
        """Whether it is on the shelf now. Only a new one is copied here."""
        if await asyncio.to_thread(self._shelf.manifest, segment.name):
            return True
        if segment.time > self._node.now() - _FRESH_S:
            with contextlib.suppress(Unavailable, OSError):
                await self._stage(segment.name)
                await asyncio.to_thread(self._shelf.promote, segment.name)
                return True
        return False

    async def _refill(self) -> None:
        while True:
            number, began = await self._refills.get(), self._node.now()
            await self._node.way.give()
            name = (await self._catalogue.get(number)).name
            try:
                async with self._lock(name):
                    size = await self._for_old.stage(name, self._shelf)
                    await asyncio.to_thread(self._shelf.promote, name)
            except (Unavailable, OSError) as error:
                self._trouble = str(error)
                await asyncio.sleep(_RETRY_S)
                self._refills.put_nowait(number)
                continue
            self._trouble = ""
            self._refilled.append((began, size))
            self._lacking.remove(number)
            if not self._lacking:
                self._refilled.clear()

    async def _scrub(self) -> None:
        """Read every file against its checksum, again and again."""
        number, last = 1, await self._catalogue.count()
        while True:
            while number <= last and self.seen >= number:
                await self._node.way.give()
                segment = await self._catalogue.get(number)
                async with self._lock(segment.name):
                    size = await asyncio.to_thread(self._shelf.sound_bytes, segment.name)
                if size is None and number not in self._lacking:
                    self._node.log.warning("mending a damaged segment", segment=segment.name)
                    self._lack(number)
                await asyncio.sleep((size or 0) / SCRUB_BYTES_PER_S)
                number += 1
            await asyncio.sleep(SCRUB_PAUSE_S if number > last else _RETRY_S)
            if number > last:
                number, last = 1, self.seen

    async def _expire(self) -> None:
        number = 1
        while True:
            while self._holds(number) and self._is_past(old := await self._catalogue.get(number)):
                try:
                    await self._thin(old)
                except (Unavailable, OSError) as error:
                    self._node.log.warning("cannot thin", segment=old.name, error=str(error))
                    break
                number += 1
            await asyncio.sleep(10 * _RETRY_S)

    def _holds(self, number: int) -> bool:
        return number <= self.seen and number not in self._lacking

    def _is_past(self, segment: Segment) -> bool:
        days = self._node.registry.settings.retention_days
        return days is not None and segment.time < self._node.now() - days * _DAY_S

    async def _thin(self, segment: Segment) -> None:
        async with self._lock(segment.name):
            if not (await self._for_old.manifest(segment.name)).thinned:
                await retention.thin(self._catalogue, self._for_old, self._shelf, segment)
                await asyncio.to_thread(self._shelf.promote, segment.name)
