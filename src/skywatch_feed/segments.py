"""A file of the spool: pieces one after another, each with a checksum.

Damage costs only the pieces that it touches, since each begins with bytes that can be searched for.
Only a bad checksum, or a fault of the disk that lasts, is damage. Any other error is waited out.
"""

import contextlib
import errno
import functools
import itertools
import logging
import math
import os
import struct
import time
import zlib
from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

from skywatch_feed.moments import Moment

LASTING_S: Final = 30.0
"""A disk that fails to give a file for this long will never give it."""

_LONGEST_TRY_S: Final = 2.0  # of the time between two failures, since it may have worked meanwhile
_FILE_FAULTS: Final = (errno.EIO, errno.ENOENT, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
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
        self._failed_at, self._failed_s = -math.inf, 0.0
        self._device: int | None = None
        with contextlib.suppress(OSError):
            self._device = path.parent.stat().st_dev
            self.bytes = path.stat().st_size

    @property
    def is_deleted(self) -> bool:
        """And not just out of reach, as on a disk that has been unplugged."""
        with contextlib.suppress(OSError):
            return self.path.parent.stat().st_dev == self._device and not self.path.exists()
        return False

    @property
    def counted_bytes(self) -> int:
        """Towards the spool's limit."""
        return self.bytes

    def after(self, number: int, count: int) -> list[Held]:
        """Raises OSError if they cannot be read just now."""
        later = [piece for piece in self.pieces if piece.number > number and piece.data]
        self.is_unread |= any(piece.number > self.last for piece in later)
        return [piece for piece in later if piece.number <= self.last][:count]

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
                self._set_aside()
            else:
                self.path.unlink()

    def _set_aside(self) -> Path:
        names = (Path(f"{self.path}.damaged-{n}") for n in itertools.count(int(time.time())))
        aside = self.path.rename(next(name for name in names if not name.exists()))
        _log.error("%s could not be read in full, and is now %s", self.path, aside.name)
        return aside

    def _take_for_damage(self, error: OSError) -> None:
        """Raises it again, unless it is the file's own fault and has lasted."""
        if error.errno not in _FILE_FAULTS:
            raise error
        before, self._failed_at = self._failed_at, time.monotonic()
        self._failed_s += min(self._failed_at - before, _LONGEST_TRY_S)
        if self._failed_s < LASTING_S + _LONGEST_TRY_S:  # the first failure took no time
            raise error
        self.is_unread = True

    def _read(self) -> bytes:
        """With zeros for each block that the disk cannot read."""
        try:
            with self.path.open("rb", buffering=0) as file:
                self.bytes = os.fstat(file.fileno()).st_size
                starts = range(0, min(self.bytes, _LONGEST_BYTES), _BLOCK_BYTES)
                data = b"".join(self._block(file.fileno(), start) for start in starts)
        except OSError as error:
            if self.last or self.bytes or error.errno != errno.ENOENT:
                self._take_for_damage(error)
            return b""
        if not self.is_unread:
            self._failed_at, self._failed_s = -math.inf, 0.0
        return data

    def _block(self, file: int, start: int) -> bytes:
        try:
            return os.pread(file, _BLOCK_BYTES, start)
        except OSError as error:
            self._take_for_damage(error)
            return bytes(_BLOCK_BYTES)


def _encode(piece: Held) -> bytes:
    checked = _HEAD.pack(piece.number, *piece.heard, len(piece.data)) + piece.data
    return _CHECK.pack(_START, zlib.crc32(checked)) + checked
