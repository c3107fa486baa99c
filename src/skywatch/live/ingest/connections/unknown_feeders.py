"""Keeps what strangers send while no majority can say whether they have been enrolled.

They have no row in the registry yet, so no parcel can name them. What they send waits in memory,
and its copy on the disk is read only after a restart.
"""

import asyncio
import contextlib
import math
import socket
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Final, NamedTuple

import structlog
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.base.records import join
from skywatch.core.intake.records import FRAME
from skywatch.live.ingest.connections.connection import Connection

MOST_BYTES: Final = 64 << 20

_FORMAT = "doubted/1"
_log = structlog.get_logger()


class _Kept(NamedTuple):
    frames: list[tuple[str, Array]]  # with their hub
    streams: list[tuple[bytes, int, float, bytes]]  # a UUID's digest, its socket, when, and what


class UnknownFeeders:
    def __init__(self) -> None:
        self.registry_is_current = True
        self.room, self.has_overflowed = MOST_BYTES, False
        self.now = math.inf  # of the last sweep
        self._by_hub: defaultdict[Connection, list[Array]] = defaultdict(list)
        self._inherited = defaultdict[tuple[bytes, int], list[tuple[float, bytes]]](list)
        self._named: list[Connection] = []
        self._unsaved = _Kept([], [])
        self._files: list[Path] = []
        self._next = 0

    @property
    def is_safe(self) -> bool:
        """Whether all would outlast this process."""
        return not any(self._unsaved)

    @property
    def files(self) -> list[Path]:
        return [*self._files]

    def keep(self, hub: Connection, frames: Array) -> None:
        """Those of these FRAMEs that have an id, but no feed."""
        if not self.registry_is_current and self.room > 0:
            frames = frames.compress((frames["receiver"] < 0) & (frames["id"] != 0))
            if len(frames):
                self._by_hub[hub].append(frames)
                self._unsaved.frames.append((str(hub.sender), frames))
                self.room -= frames.nbytes
                self.has_overflowed |= self.room <= 0

    def copy(self, digest: bytes, link: socket.socket, time: float, data: bytes) -> None:
        """For the disk. The greeter that read it hands it over itself."""
        if data and self.room > 0:
            self._unsaved.streams.append((digest, link.fileno(), time, data))
            self.room -= len(data)
            self.has_overflowed |= self.room <= 0

    def settle(self, sender_of: Callable[[bytes], int | str | None]) -> None:
        """Call it once the registry is proved current."""
        self.registry_is_current, self.room = True, MOST_BYTES
        for (digest, _), pieces in self._inherited.items():
            if (sender := sender_of(digest)) is not None:
                self._named.append(named := _closed(sender))
                named.early, named.is_stale = pieces, named.is_hub
        self._inherited.clear()

    def release_named(self) -> list[Connection]:
        """What an earlier run kept of those that have proved enrolled."""
        named, self._named = self._named, []
        return named

    def release(self) -> dict[Connection, Array]:
        """Once the doubt is over, as if each hub had left them unread on a closed connection."""
        if not self.registry_is_current:
            return {}
        released = {_closed(hub.sender): join(parts, FRAME) for hub, parts in self._by_hub.items()}
        self._by_hub.clear()
        return released

    async def save(self, folder: Path) -> None:
        """If the disk refuses, the next call tries again."""
        if not self.is_safe:
            kept = _Kept([*self._unsaved.frames], [*self._unsaved.streams])
            data = zstandard.ZstdCompressor(-1, write_checksum=True).compress(pack(_FORMAT, kept))
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_private, path := folder / f"{self._next}.doubt", data)
                del self._unsaved.frames[: len(kept.frames)]
                del self._unsaved.streams[: len(kept.streams)]
                self._files.append(path)
                self._next += 1

    def load(self, folder: Path) -> None:
        hubs: dict[str, Connection] = {}
        for path in sorted(folder.glob("[0-9]*.doubt"), key=lambda each: int(each.stem)):
            self._next, self.registry_is_current = int(path.stem) + 1, False
            try:
                data = zstandard.ZstdDecompressor().decompressobj().decompress(path.read_bytes())
                kept = unpack(_FORMAT, data, _Kept)
            except (OSError, zstandard.ZstdError, FormatError) as error:
                _log.error("cannot read what strangers had sent", file=path.name, error=str(error))
                continue
            self._files.append(path)
            for hub, frames in kept.frames:
                self._by_hub[hubs.setdefault(hub, _closed(hub))].append(frames)
            for digest, number, time, piece in kept.streams:
                self._inherited[digest, number].append((time, piece))

    async def forget(self, files: list[Path]) -> None:
        """The oldest of `files`, once all that they hold is recorded or refused."""
        del self._files[: len(files)]
        for path in files:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(path.unlink)


def _closed(sender: int | str) -> Connection:
    unopened = socket.socket.__new__(socket.socket)
    return Connection(unopened, sender, closed=True, is_stale=True)
