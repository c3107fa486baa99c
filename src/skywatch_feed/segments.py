"""A file of the spool: pieces one after another, each with a checksum.

Damage costs only the pieces that it touches, since each begins with bytes that can be searched for.
"""

import contextlib
import functools
import logging
import os
import struct
import time
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

from skywatch_feed.moments import Moment

_START: Final = b"\x1asp2"
_CHECK: Final = struct.Struct("<4sI")  # the start, and the CRC-32 of the head and data
_HEAD: Final = struct.Struct("<QQddH")  # the number, the Moment, and the length of the data
_BLOCK_BYTES = 4096
_LONGEST_BYTES = 8_000_000  # a longer file is something else, and would not fit in memory

_log = logging.getLogger(__name__)


class Held(NamedTuple):
    number: int
    heard: Moment
    data: bytes  # with none, it says that every piece up to `number` is recorded


class Segment:
    def __init__(self, path: Path, last: int = 0) -> None:
        self.path, self.last = path, last  # no piece in it has a higher number
        self.is_unread = False  # some of it, which another program might yet recover
        self.bytes = 0
        with contextlib.suppress(OSError):
            self.bytes = path.stat().st_size

    @property
    def counted_bytes(self) -> int:
        """Towards the spool's limit."""
        return self.bytes

    def after(self, number: int, count: int) -> list[Held]:
        return [piece for piece in self.pieces if piece.number > number and piece.data][:count]

    @functools.cached_property
    def pieces(self) -> list[Held]:
        data, pieces, start, sound = self._read(), [], 0, 0
        while 0 <= (start := data.find(_START, start)) <= len(data) - _CHECK.size - _HEAD.size:
            head = start + _CHECK.size
            number, boot, uptime_s, wall, length = _HEAD.unpack_from(data, head)
            end = head + _HEAD.size + length
            if zlib.crc32(data[head:end]) == _CHECK.unpack_from(data, start)[1]:
                pieces.append(Held(number, Moment(boot, uptime_s, wall), data[end - length : end]))
                start, sound = end, sound + end - start
            else:
                start += 1
        if lost := len(data) - sound:
            _log.error("%d bytes of %s are damaged, and their frames are lost", lost, self.path)
            self.is_unread |= not pieces
        return pieces

    def append(self, pieces: Iterable[Held]) -> None:
        """All or none. Raises OSError."""
        with self.path.open("ab") as file:
            before = file.tell()
            data = b"".join(map(_encode, pieces))
            try:
                left = memoryview(data)
                while left:
                    left = left[os.write(file.fileno(), left) :]
                os.fsync(file.fileno())
            except OSError:
                file.truncate(before)
                raise
        self.bytes = before + len(data)
        self.close()

    def close(self) -> None:
        """Give its memory back."""
        vars(self).pop("pieces", None)

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            if self.is_unread:
                aside = self.path.with_name(f"{self.path.name}.damaged-{time.time():.0f}")
                self.path.rename(aside)
                _log.error("%s could not be read in full, and is now %s", self.path, aside.name)
            else:
                self.path.unlink()

    def _read(self) -> bytes:
        """With zeros for each block that the disk cannot read."""
        try:
            with self.path.open("rb", buffering=0) as file:
                starts = range(0, min(self.bytes, _LONGEST_BYTES), _BLOCK_BYTES)
                return b"".join(self._block(file.fileno(), start) for start in starts)
        except OSError:
            self.is_unread = bool(self.bytes)
            return b""

    def _block(self, file: int, start: int) -> bytes:
        try:
            return os.pread(file, _BLOCK_BYTES, start)
        except OSError:
            self.is_unread = True
            return bytes(_BLOCK_BYTES)


def _encode(piece: Held) -> bytes:
    checked = _HEAD.pack(piece.number, *piece.heard, len(piece.data)) + piece.data
    return _CHECK.pack(_START, zlib.crc32(checked)) + checked
