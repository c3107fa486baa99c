"""Keeps one archiver's folder to its share of the archive: copies, checks, thins and drops."""

import asyncio
import contextlib
from collections import defaultdict, deque
from datetime import timedelta
from functools import cached_property, partial
from typing import TYPE_CHECKING, Final
from weakref import WeakValueDictionary

from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change
from skywatch.history.archive.backlog import Backlog
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.expiry import Expiry
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.placement import holders
from skywatch.history.archive.ration import Ration
from skywatch.history.archive.shelf import put
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.history.archive.uploading import Uploader

if TYPE_CHECKING:
    from skywatch.history.archive.retention import Thinner

LINK_BYTES_PER_S: Final = 220e6
"""That a data centre's archivers take from each other one. With live traffic it makes 3 Gbit/s."""
NEW_BYTES_PER_S: Final = 30e6
"""Of a new segment, unless the archive is behind. A burst would queue ahead of live traffic."""
SCRUB_BYTES_PER_S: Final = 32e6
SCRUB_PAUSE_S: Final = 3600.0
_RETRY_S: Final = 2.0
_FRESH_S: Final = 120.0
_REFILLS_AT_ONCE: Final = 4
_REFILL_PATIENCE_S: Final = 0.2  # old segments can wait, so they give way first
_ESTIMATED_FROM: Final = 100  # segments


class Mirror:
    """New segments are copied at once. Old ones that it lacks are refilled behind them."""

    def __init__(self, node: Node, folder: Folder, catalogue: Catalogue, backlog: Backlog) -> None:
        self._node, self._folder, self._catalogue, self._backlog = node, folder, catalogue, backlog
        self._uploader = uploader = Uploader(node, folder, catalogue, backlog)
        self._released = 0  # as the uploader last said
        sources = partial(Sources.of_archiver, node, folder, lambda: uploader.bucket)
        self.for_new = sources(1.0, backlog.doubt)
        self._for_old = sources(_REFILL_PATIENCE_S, backlog.doubt)
        self._locks = WeakValueDictionary[int, asyncio.Lock]()
        self._lacking: set[int] = set()
        self._usual = Ration(lambda: 1, NEW_BYTES_PER_S)
        self._links = defaultdict[str, Ration](lambda: Ration(backlog.sharers, LINK_BYTES_PER_S))
        self._refills = asyncio.Queue[int]()  # those of them that are not being copied now
        self._surplus: set[int] = set()  # held here, though they belong elsewhere
        self._refilled = deque[tuple[float, int]](maxlen=_ESTIMATED_FROM)  # when begun, and bytes
        self._trouble = ""
        self._surveyed = 0  # it knows, up to this segment, which it lacks and which are surplus
        self._listed = backlog.newest.number  # when that survey began
        self._new_layout = asyncio.Event()

    def problem(self) -> str | None:
        if self._surveyed < self._listed:
            return f"checking {self._listed - self._surveyed:,} segments"
        if not (count := len(self._lacking)):
            return None
        return f"lacks {count:,} of the archive's segments: {self._trouble or self._estimate()}"

    async def run(self) -> None:
        self._node.registry.on_change(self._on_change)
        await self._uploader.start()
        self._released = self._uploader.released
        async with asyncio.TaskGroup() as group:
            group.create_task(self._uploader.run())
            refills = (self._refill() for _ in range(_REFILLS_AT_ONCE))
            for job in (*refills, self._drop_surplus(), self._scrub(), self._expire()):
                group.create_task(job)
            while True:
                survey = group.create_task(self._survey())
                await self._new_layout.wait()
                self._new_layout.clear()
                survey.cancel()

    def lock(self, segment: Segment) -> asyncio.Lock:
        """One change at a time to a segment."""
        return self._locks.setdefault(segment.number, asyncio.Lock())

    async def copy(self, segment: Segment, *, is_behind: bool) -> None:
        """A new segment. Raises Unavailable or OSError."""
        async with self.lock(segment):
            if not await asyncio.to_thread(self._folder.has_sound, segment):
                pace = self._share_link if is_behind else self._take_usual
                await self.for_new.copy(segment, self._folder, pace=pace)
            if segment.number <= self._surveyed and not self._belongs_here(segment.number):
                self._surplus.add(segment.number)

    async def _take_usual(self, _machine: str, size: int) -> None:
        await self._usual.take(size)

    async def _share_link(self, machine: str, size: int) -> None:
        places = self._node.newest_layout.places
        if (place := places.get(machine, machine)) != places.get(self._node.machine):
            await self._links[place].take(size)

    async def _after_replicas(self, machine: str, size: int) -> None:
        """Verdicts depend on those, and their copy takes the same share of the links."""
        while await self._backlog.are_replicas_coming():
            await asyncio.sleep(_RETRY_S)
        await self._share_link(machine, size)

    def _on_change(self, change: Change) -> None:
        if change.layout:
            self._survey_again()

    def _survey_again(self) -> None:
        self._surveyed, self._listed = 0, self._backlog.newest.number
        self._new_layout.set()

    def _places(self) -> dict[str, str]:
        return self._node.newest_layout.places

    def _belongs_here(self, number: int) -> bool:
        rightful = holders(self._backlog.archivers(), number, self._places())
        return number > self._released and any(each.name == self._node.name for each in rightful)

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
            self._backlog.update(refilling=True)

    async def _survey(self) -> None:
        async for segment in self._catalogue.follow(1):
            while self._backlog.archived < segment.number:
                await self._backlog.news()
            async with self.lock(segment):
                if not self._belongs_here(segment.number):
                    if await asyncio.to_thread(self._folder.has_any, segment.name):
                        self._surplus.add(segment.number)
                elif not await self._holds(segment):
                    self._lack(segment.number)
            if not self._new_layout.is_set():
                self._surveyed = segment.number

    async def _holds(self, segment: Segment) -> bool:
        """A new one is copied first, so that `status` does not fail for every segment."""
        if await asyncio.to_thread(self._folder.has, segment):
            await asyncio.to_thread(self._folder.discard_staged, segment.name)
            return True
        if segment.number > self._listed and segment.time > self._node.now() - _FRESH_S:
            with contextlib.suppress(Unavailable, OSError):
                await self.for_new.copy(segment, self._folder, pace=self._after_replicas)
                return True
        return False

    async def _refill(self) -> None:
        while True:
            number = await self._refills.get()
            began = self._node.now()
            await self._node.way.give()
            segment = await self._catalogue.get(number)
            try:
                async with self.lock(segment):
                    if self._belongs_here(number):
                        pace = self._after_replicas
                        size = await self._for_old.copy(segment, self._folder, pace=pace)
                        self._surplus |= set() if self._belongs_here(number) else {number}
                        self._refilled.append((began, size))
            except (Unavailable, OSError) as error:
                self._trouble = str(error)
                await asyncio.sleep(_RETRY_S)
                self._refills.put_nowait(number)
                continue
            self._trouble = ""
            self._lacking.remove(number)
            if not self._lacking:
                self._refilled.clear()
                self._backlog.update(refilling=False)

    async def _drop_surplus(self) -> None:
        while True:
            self._follow_the_store()
            for number in sorted(self._surplus):
                await self._node.way.give()
                segment = await self._catalogue.get(number)
                if number > self._released:
                    await self._drop(segment)
                elif not await self._leave_to_the_store(segment):
                    break
            await asyncio.sleep(2 * _RETRY_S)

    def _follow_the_store(self) -> None:
        before, self._released = self._released, self._uploader.released
        self._surplus.update(range(before + 1, self._released + 1))
        if self._released < before:
            self._survey_again()

    async def _leave_to_the_store(self, segment: Segment) -> bool:
        """Each archiver reads the store's copy for itself, just before it drops its own."""
        if await asyncio.to_thread(self._folder.has_any, segment.name):
            if not await self._uploader.make_sure_of(segment):
                return False
            async with self.lock(segment):
                if not self._uploader.is_released(segment.number):
                    return False
                await asyncio.to_thread(self._folder.remove, segment.name)
        self._surplus.discard(segment.number)
        return True

    async def _drop(self, segment: Segment) -> None:
        """A copy goes only once three archivers that rank above this one have checked theirs.

        So the three highest that hold a segment never drop it, whichever layout each believes in.
        A leaver drops none: others may not know yet that it has lost its rank.
        """
        if self._node.machine in self._node.newest_layout.leavers:
            return
        specs = holders(self._backlog.archivers(), segment.number, self._places())
        rightful = [*map(self._for_old.remote, specs)]
        if not self._belongs_here(segment.number):
            if any(self._backlog.is_silent(spec.name) for spec in specs):
                return
            for remote in rightful:  # this costs them little, unlike the check
                if remote.failed_lately or not await remote.has(segment):
                    return
            checks = (remote.has_sound_copy(segment.name) for remote in rightful)
            if not all(await asyncio.gather(*checks)):
                return
            async with self.lock(segment):
                await asyncio.to_thread(self._folder.remove, segment.name)
                if self._belongs_here(segment.number):  # the layout has changed again
                    self._lack(segment.number)
        self._surplus.discard(segment.number)

    async def _scrub(self) -> None:
        """Read every file against its checksum, again and again."""
        while True:
            for number in range(1, max(self._listed, self._surveyed) + 1):
                while self._surveyed < number:
                    await asyncio.sleep(_RETRY_S)
                if not self._belongs_here(number) or number in self._lacking:
                    continue
                await self._node.way.give()
                segment = await self._catalogue.get(number)
                async with self.lock(segment):
                    size = await asyncio.to_thread(self._folder.sound_bytes, segment.name)
                if size is None and self._belongs_here(number):
                    self._node.log.warning("mending a damaged segment", segment=segment.name)
                    self._lack(number)
                await asyncio.sleep((size or 0) / SCRUB_BYTES_PER_S)
            await asyncio.sleep(SCRUB_PAUSE_S)

    async def _expire(self) -> None:
        number, expiry = 1, Expiry(self._node, self._catalogue, self._backlog)
        while True:
            number = min(number, self._surveyed + 1)  # a new layout may bring thick copies
            while self._is_settled(number) and (anchor := await expiry.anchor_after(number)):
                try:
                    if self._belongs_here(number):
                        await self._thin(await self._catalogue.get(number), anchor)
                except (Unavailable, OSError) as error:
                    self._node.log.warning("cannot thin", segment=number, error=str(error))
                    break
                number += 1
            await asyncio.sleep(10 * _RETRY_S)

    def _is_settled(self, number: int) -> bool:
        return number <= self._surveyed and number not in self._lacking

    @cached_property
    def _thinner(self) -> "Thinner":
        from skywatch.history.archive.retention import Thinner  # with the encoder, which is large

        return Thinner(self._node, self._catalogue, self._for_old)

    async def _thin(self, segment: Segment, anchor: Segment) -> None:
        async with self.lock(segment):
            if not (await self._for_old.manifest(segment)).has_expired:
                manifest, files = await self._thinner.thin(segment, anchor)
                await asyncio.to_thread(
                    put, self._folder, segment.name, manifest, files.__getitem__
                )
