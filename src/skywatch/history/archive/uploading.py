"""Puts the archive in the object store, and says which segments the machines need keep no longer.

Every archiver makes sure of every segment, in order, and sends those that fall to it. Nothing
waits for this: while the store fails, the machines just keep their copies.
"""

import asyncio
import contextlib
import itertools
from collections import deque
from collections.abc import Awaitable, Callable
from functools import cached_property
from typing import TYPE_CHECKING, Final

import msgspec

from skywatch.base.private import write_private
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change, ObjectStore
from skywatch.history.archive.backlog import Backlog
from skywatch.history.archive.bucket import Bucket, address_of, in_thread
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.expiry import Expiry
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import Manifest
from skywatch.history.archive.s3 import StoreError
from skywatch.history.archive.shelf import put
from skywatch.history.archive.sources import Sources, Unavailable

if TYPE_CHECKING:
    from skywatch.history.archive.retention import Thinner

LATE_S: Final = 300.0
"""A segment that is not in the store by then raises an alarm."""
_STAND_IN_S: Final = 30.0
SCRUB_PAUSE_S: Final = 20.0
"""After each segment that is read again."""
_LOOK_S: Final = 5.0
_AT_ONCE: Final = 8
_SCRUB: Final = -1  # its place among the troubles
_ALARM: Final = "object store"


class _Progress(msgspec.Struct):
    """Only saves looking again. No copy is dropped on its word."""

    place: str
    stored: int = 0  # each segment up to this one has been read back from there
    listed: float = 0.0  # that one's time, which is another if the catalogue has been put back
    thinned: int = 0
    scrubbed: int = 0  # the last that was read again
    lost: set[int] = set()  # found damaged there, with no copy to mend them from


class _NoLongerExpired(Exception):
    """The retention was lengthened while a segment waited for the store."""


class Uploader:
    def __init__(self, node: Node, folder: Folder, catalogue: Catalogue, backlog: Backlog) -> None:
        self._node, self._catalogue, self._backlog = node, catalogue, backlog
        self._path = node.data_dir / "object-store.json"
        self._sources = Sources.of_archiver(node, folder, lambda: self.bucket, 0.2, backlog.doubt)
        self._place: ObjectStore | None = None
        self._progress = _Progress("")
        self._troubles: dict[int, str] = {}  # by segment
        self._changed = asyncio.Event()
        self.bucket: Bucket | None = None
        self.released = 0  # the segments up to this one are the store's to keep

    async def start(self) -> None:
        """Follows the registry's setting as it is now. Needs no answer from the store."""
        place = self._node.registry.settings.object_store
        self._progress = _Progress(address_of(place))
        with contextlib.suppress(OSError, msgspec.DecodeError):
            saved = msgspec.json.decode(
                await asyncio.to_thread(self._path.read_bytes), type=_Progress
            )
            if saved.place == self._progress.place and await self._is_current(saved):
                self._progress = saved
            else:
                self._path.unlink()
        self._troubles.clear()
        self._node.alarms.pop(_ALARM, None)
        self._node.facts.pop("in_store", None)
        self.released, self._place = await self._releasable(place), place
        self.bucket = Bucket.at(place, self._node.layout.cluster_id) if place else None

    async def run(self) -> None:
        self._node.registry.on_change(self._on_change)
        while True:
            async with asyncio.TaskGroup() as group:
                jobs = (self._send, self._thin, self._scrub, self._watch) if self.bucket else ()
                tasks = [group.create_task(job()) for job in jobs]
                while self._place == self._node.registry.settings.object_store:
                    await self._changed.wait()
                    self._changed.clear()
                for task in tasks:
                    task.cancel()
            await self.start()

    async def make_sure_of(self, segment: Segment) -> bool:
        """Reads the store's copy against its checksums, and mends it. False if that fails."""
        if not (bucket := self.bucket):
            return False
        try:
            await self._check(segment, bucket)
        except (StoreError, Unavailable) as error:
            self._troubles[0] = str(error)
            return False
        self._troubles.pop(0, None)
        return bucket is self.bucket

    def is_released(self, number: int) -> bool:
        """Under the registry's setting at this moment."""
        return number <= self.released and self._place == self._node.registry.settings.object_store

    async def _check(self, segment: Segment, bucket: Bucket) -> None:
        for _ in range(2):  # a thinner version may replace it while it is read
            if await in_thread(bucket.sound_bytes, bucket.name_of(segment)) is not None:
                return
        self._node.log.warning("mending the object store's copy", segment=segment.name)
        await self._sources.copy(segment, bucket)

    async def _scrub(self) -> None:
        """The first archiver in line reads the store round and round. Losses are tried again.

        A round goes backwards, so it ends however fast new segments come.
        """
        progress = self._progress
        for turn in itertools.count():
            await asyncio.sleep(SCRUB_PAUSE_S)
            try:
                if lost := sorted(progress.lost):
                    await self._scrub_one(lost[turn % len(lost)])
                if progress.stored and not self._backlog.place():
                    number = progress.scrubbed - 1 if progress.scrubbed > 1 else progress.stored
                    await self._scrub_one(number)
                    progress.scrubbed = number
                self._troubles.pop(_SCRUB, None)
            except StoreError as error:
                self._troubles[_SCRUB] = str(error)

    async def _scrub_one(self, number: int) -> None:
        bucket = self.bucket
        assert bucket
        await self._node.way.give()
        try:
            await self._check(await self._catalogue.get(number), bucket)
            self._progress.lost.discard(number)
        except Unavailable:
            self._progress.lost.add(number)

    async def _is_current(self, progress: _Progress) -> bool:
        if progress.stored > await self._catalogue.count():
            return False
        return (await self._catalogue.get(progress.stored)).time == progress.listed

    def _on_change(self, _change: Change) -> None:
        self._changed.set()

    async def _send(self) -> None:
        """A few at once, since they fall to different archivers."""
        begun = deque[asyncio.Task[None]]()
        async with asyncio.TaskGroup() as group:
            while True:
                number = self._progress.stored + len(begun) + 1
                if len(begun) < _AT_ONCE and number <= self._backlog.archived:
                    job = self._see_to(number, lambda manifest: True, self._sources.copy)
                    begun.append(group.create_task(job))
                elif begun:
                    await begun.popleft()
                    done = await self._catalogue.get(self._progress.stored + 1)
                    self._progress.stored, self._progress.listed = done.number, done.time
                else:
                    await self._backlog.news()

    async def _thin(self) -> None:
        expiry = Expiry(self._node, self._catalogue, self._backlog)
        while True:
            number = self._progress.thinned + 1
            if number <= self._progress.stored and await expiry.anchor_after(number):
                with contextlib.suppress(_NoLongerExpired):
                    await self._thin_one(number, expiry)
                    self._progress.thinned = number
            else:
                await asyncio.sleep(4 * _LOOK_S)

    @cached_property
    def _thinner(self) -> "Thinner":
        from skywatch.history.archive.retention import Thinner  # with the encoder

        return Thinner(self._node, self._catalogue, self._sources)

    async def _thin_one(self, number: int, expiry: Expiry) -> None:
        async def thin(segment: Segment, bucket: Bucket) -> None:
            if not (anchor := await expiry.anchor_after(number)):
                self._troubles.pop(number, None)
                raise _NoLongerExpired
            manifest, files = await self._thinner.thin(segment, anchor)
            await in_thread(put, bucket, bucket.name_of(segment), manifest, files.__getitem__)

        await self._see_to(number, lambda manifest: manifest.has_expired, thin)

    async def _see_to(
        self,
        number: int,
        will_do: Callable[[Manifest], bool],
        send: Callable[[Segment, Bucket], Awaitable[object]],
    ) -> None:
        """Returns once the store has a version that will do, whoever has sent it."""
        segment, bucket, looks = await self._catalogue.get(number), self.bucket, 0
        assert bucket
        name = bucket.name_of(segment)
        while True:
            try:
                if (manifest := await in_thread(bucket.manifest, name)) and will_do(manifest):
                    break
                if looks * _LOOK_S >= _STAND_IN_S * self._backlog.place(number):
                    await self._node.way.give()
                    await send(segment, bucket)
                    break
                looks += 1
            except (StoreError, Unavailable) as error:
                self._troubles[number] = str(error)
            await asyncio.sleep(_LOOK_S)
        self._troubles.pop(number, None)

    async def _watch(self) -> None:
        saved = b""
        while True:
            self.released = await self._releasable(self._place)
            self._node.facts["in_store"] = self._progress.stored
            self._node.alarms.pop(_ALARM, None)
            if alarm := await self._alarm():
                self._node.alarms[_ALARM] = alarm
            if (progress := msgspec.json.encode(self._progress)) != saved:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_private, self._path, progress)
                    saved = progress
            await asyncio.sleep(_LOOK_S)

    async def _releasable(self, place: ObjectStore | None) -> int:
        if not place or place.local_hours is None:
            return 0
        since = self._node.now() - 3600 * place.local_hours
        return (
            await self._catalogue.bisect(self._progress.stored, lambda each: each.time > since) - 1
        )

    async def _alarm(self) -> str | None:
        if lost := self._progress.lost:
            first = (await self._catalogue.get(min(lost))).name
            return (
                f"the object store has lost or damaged {len(lost):,} segments that no machine "
                f"within reach has, from {first}: put them back from a backup, or `give-up` each"
            )
        waiting = self._backlog.archived - self._progress.stored
        lacks = f"the object store lacks {waiting:,} segments, which stay on the machines"
        if trouble := next(iter(self._troubles.values()), None):
            return f"{lacks}: {trouble}" if waiting > 0 else trouble
        if waiting > 0:
            age_s = self._node.now() - (await self._catalogue.get(self._progress.stored + 1)).time
            return f"{lacks}: the oldest is {age_s:,.0f} s old" if age_s > LATE_S else None
        return None
