"""Files from other archivers' folders, a chunk for each request.

A request goes to the storage server on the holder's own machine. So the bytes cross the network
once, on the reader's connection, and never share a route with commits.
"""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import Final, TypeAlias

import msgspec

from skywatch.base.errors import FormatError
from skywatch.cluster.config import NodeSpec
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import MANIFEST, Folder
from skywatch.history.archive.manifest import decode_manifest
from skywatch.storage.log import Bus, Inbox

MOST_CHUNKS: Final = 8  # asked of one archiver at once
LONGEST_SILENCE_S: Final = 60.0  # of an archiver that may be only busy, or restarting

_CHUNK_BYTES: Final = 1 << 20  # every release must agree, since a shorter chunk ends a file
_ASK_S: Final = 2.0
_CHUNK_S: Final = 10.0
_CHECK_S: Final = 30.0
_DOUBT_S: Final = 30.0
_REMEMBERED: Final = 16
_SOUND: Final = b"sound"

Pace: TypeAlias = Callable[[str, int], Awaitable[None]]
"""Is told of each chunk's machine and size, and returns once the next may be fetched."""


class _Request(msgspec.Struct, frozen=True):
    segment: str
    file: str
    offset: int


async def serve(bus: Bus, archiver: str, folder: Folder) -> None:
    async def answer(inbox: Inbox) -> None:
        async for message in inbox:
            request = msgspec.msgpack.decode(message.data, type=_Request)
            place = request.segment, request.file, request.offset
            chunk = await asyncio.to_thread(folder.read, *place, _CHUNK_BYTES)
            await bus.publish(message.reply, chunk)

    async def check() -> None:
        async with bus.subscribe(_check_subject(archiver)) as inbox:
            async for message in inbox:
                size = await asyncio.to_thread(folder.sound_bytes, message.data.decode())
                await bus.publish(message.reply, b"lacking" if size is None else _SOUND)

    async with bus.subscribe(_subject(archiver)) as inbox, asyncio.TaskGroup() as group:
        group.create_task(check())
        for _ in range(MOST_CHUNKS):
            group.create_task(answer(inbox))


class Remote:
    """Another archiver's folder.

    Asks for more chunks at once while they come within `patience_s`, and for fewer if not. A slow
    chunk means a queue, on the network or the disk, that commits may be in too.
    """

    def __init__(self, bus: Bus, spec: NodeSpec, patience_s: float) -> None:
        self._bus, self._spec, self._patience_s = bus, spec, patience_s
        self._gave: dict[str, bool] = {}  # by segment, when it was last asked
        self._window = 1.0
        self._asked = self._files = 0
        self._answered = asyncio.Event()
        self._failed_at, self._silent_since = -math.inf, math.inf

    @property
    def failed_lately(self) -> bool:
        return _now() < self._failed_at + _DOUBT_S

    @property
    def has_failed(self) -> bool:
        return self._failed_at > -math.inf

    @property
    def load(self) -> float:
        return self._files / self._window

    def has_just_lacked(self, segment: str) -> bool:
        return not self._gave.get(segment, True)

    def may_yet_give(self, segment: str) -> bool:
        is_gone = _now() > self._silent_since + LONGEST_SILENCE_S
        return self.failed_lately and not is_gone and not self.has_just_lacked(segment)

    async def has(self, segment: Segment) -> bool:
        """By its manifest alone."""
        try:
            return decode_manifest(await self.read(segment.name, MANIFEST)).fits(segment.ends)
        except FormatError:
            return False

    async def has_sound_copy(self, segment: str) -> bool:
        """It reads the whole segment against its checksums before it answers."""
        try:
            subject = _check_subject(self._spec.name)
            return await self._bus.request(subject, segment.encode(), _CHECK_S) == _SOUND
        except TimeoutError:
            return False

    async def read(
        self, segment: str, file: str, *, slowly: bool = False, pace: Pace | None = None
    ) -> bytes:
        """Empty if it cannot be had."""
        chunks: list[bytes] = []
        self._files += 1
        try:
            while not chunks or len(chunks[-1]) == _CHUNK_BYTES:
                await self._wait_for_room()
                request = _Request(segment, file, len(chunks) * _CHUNK_BYTES)
                chunks.append(await self._ask(request, _CHUNK_S if chunks or slowly else _ASK_S))
                self._silent_since = math.inf
                if pace:
                    await pace(self._spec.machine, len(chunks[-1]))
        except TimeoutError:
            return b""
        finally:
            self._files -= 1
        self._gave[segment] = bool(chunks[0])
        if len(self._gave) > _REMEMBERED:
            del self._gave[next(iter(self._gave))]
        return b"".join(chunks)

    async def _wait_for_room(self) -> None:
        failed_at = self._failed_at
        while self._asked + 1 > self._window:
            self._answered.clear()
            await self._answered.wait()
            if self._failed_at > failed_at:  # or each would wait out a dead archiver in turn
                raise TimeoutError

    async def _ask(self, request: _Request, wait_s: float) -> bytes:
        subject, data = _subject(self._spec.name), msgspec.msgpack.encode(request)
        began = _now()
        self._asked += 1
        try:
            return await self._bus.request(subject, data, wait_s, at=self._spec.machine)
        except TimeoutError:
            self._failed_at, self._silent_since = _now(), min(self._silent_since, began)
            raise
        finally:
            step = 1 / self._window if _now() - began < self._patience_s else -0.5
            self._window = min(max(self._window + step, 1), MOST_CHUNKS)
            self._asked -= 1
            self._answered.set()


def _now() -> float:
    return asyncio.get_running_loop().time()


def _subject(archiver: str) -> str:
    return f"archive.read.{archiver}"


def _check_subject(archiver: str) -> str:
    return f"archive.check.{archiver}"
