"""The pieces that are not yet known to be recorded.

They are usually acknowledged within a second, and never leave memory. Only those that wait longer
go to the disk, since volunteers have SD cards that wear out. They are added to one file, which is
renamed when it has grown and deleted when it is recorded, so a full disk can always be emptied.
Once it is open, no fault of the disk stops the spool. A file goes only when it has been read.
"""

import contextlib
import errno
import fcntl
import logging
import math
import os
import shutil
from collections import deque
from itertools import accumulate, islice
from pathlib import Path
from typing import Final

from skywatch_feed import first_spool
from skywatch_feed.moments import Clock, Moment
from skywatch_feed.segments import Held, Segment

SEGMENT_BYTES: Final = 1_000_000
MOST_UNSAVED_BYTES: Final = 16_000_000
"""Kept in memory while the disk refuses them."""

_LEAST_DEFAULT_BYTES = 10**9
_UNREAD_NUMBERS = 1 << 40  # left for the pieces of a file that could not be read at the start
_LEAP = ".from-"  # and a number names an empty file: pieces have been numbered from there on
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
_DISK_FAULTS = (*_NO_ROOM, errno.EIO, errno.EROFS)
_log = logging.getLogger(__name__)


class SpoolError(Exception):
    """The message is for the volunteer."""


class Spool:
    def __init__(self, path: Path, most_bytes: int | None = None) -> None:
        """By default it may fill half of the room that the disk would have without it."""
        self._path, self._most_bytes = path, most_bytes or _LEAST_DEFAULT_BYTES
        self._recent: deque[Held] = deque()  # all newer than those on the disk
        self._recent_bytes, self._is_refused = 0, False
        self._sealed: deque[Segment] = deque()
        self._is_waiting = False  # for a file that cannot be read just now
        self._unlisted: OSError | None = None  # why it does not know which files there are
        self._recorded = self._noted = 0  # the second as the open file says
        self._leap = first_spool.LAST_NUMBER  # the furthest that a file's name records
        self._closing = contextlib.ExitStack()
        try:
            self._take_over()
        except OSError as error:
            self._go_on_despite(error)
        try:
            self._leap = max([self._leap, *_leaps_beside(path)])
            self._sealed += _sealed_beside(path)
        except OSError as error:
            self._go_on_despite(error)
            self._unlisted = error
        self._open = Segment(path)
        self._resume()
        self._last = max(self._recorded, self._highest())
        self.clock = Clock(self._newest())
        self.recorded(0)
        if not most_bytes:
            with contextlib.suppress(OSError):
                room = shutil.disk_usage(path.parent).free + self.bytes
                self._most_bytes = max(self._most_bytes, room // 2)

    @property
    def _segments(self) -> list[Segment]:
        return [*self._sealed, self._open]

    def close(self) -> None:
        with self._closing:
            self.save()

    def add(self, data: bytes) -> bool:
        """False if the spool is full."""
        room = self._most_bytes - sum(segment.counted_bytes for segment in self._segments)
        if self._recent_bytes + len(data) > (
            min(room, MOST_UNSAVED_BYTES) if self._is_refused else room
        ):
            return False
        self._last += 1
        self._recent.append(Held(self._last, self.clock.now(), data))
        self._recent_bytes += len(data)
        return True

    @property
    def bytes(self) -> int:
        return self._recent_bytes + sum(segment.bytes for segment in self._segments)

    def waited_s(self) -> float:
        """The age of the oldest piece, which is infinite if that is on the disk."""
        if self._sealed or self._open.last:
            return math.inf
        return self._recent[0].heard.until(self.clock.now()) if self._recent else 0.0

    def save(self) -> None:
        """Write how far the cluster has got, and every piece that is in memory."""
        try:
            while self._recent:
                sizes = accumulate(len(piece.data) for piece in self._recent)
                self._write(max(sum(size <= self._segment_bytes for size in sizes), 1))
            if self._noted < self._recorded and (self._sealed or self._open.last):
                self._write(0)
                self._noted = self._recorded
        except OSError as error:
            self._note_refusal(error)
            if error.errno not in _NO_ROOM:  # a new file may do better
                with contextlib.suppress(OSError):
                    self._seal()

    def after(self, number: int, count: int) -> list[Held]:
        """No pieces while the next cannot be read, since a later one's Ack would cover them."""
        number = max(number, self._recorded)
        for segment in self._segments:
            if segment.last > number:
                try:
                    pieces = segment.after(number, count)
                except OSError as error:
                    if not self._is_waiting:
                        _log.error("cannot read %s, and will try again: %s", segment.path, error)
                    self._is_waiting = True
                    return []
                self._is_waiting = False
                if pieces:
                    return pieces
                segment.last = number  # the rest of it is damaged
                if segment.is_deleted:  # so that one wait serves for all that went with it
                    for gone in (each for each in self._sealed if each.is_deleted):
                        gone.last = min(gone.last, number)
            segment.close()
        self.recorded(0)
        return list(islice((piece for piece in self._recent if piece.number > number), count))

    def recorded(self, number: int) -> None:
        """Drop every piece up to this one."""
        self._recorded = max(self._recorded, number)
        while self._sealed and self._sealed[0].last <= self._recorded:
            self._sealed.popleft().remove()
        if self._open.bytes and not self._sealed and self._open.last <= self._recorded:
            self._start_afresh()
        while self._recent and self._recent[0].number <= number:
            self._recent_bytes -= len(self._recent.popleft().data)

    @property
    def _segment_bytes(self) -> int:
        return min(SEGMENT_BYTES, self._most_bytes // 8)

    def _go_on_despite(self, error: OSError) -> None:
        """A full disk may also have left it with no folder."""
        if error.errno not in _DISK_FAULTS and not (
            self._is_refused and error.errno == errno.ENOENT
        ):
            self._closing.close()
            raise SpoolError(f"cannot use {self._path} as a spool: {error}") from error
        self._note_refusal(error)

    def _resume(self) -> None:
        """From the open file. If that cannot be read yet, it is sealed, to be read in its turn."""
        try:
            left = self._open.pieces
        except OSError:
            self._open.last = max(self._highest(), self._leap) + _UNREAD_NUMBERS
            with contextlib.suppress(OSError):
                self._seal()
            return
        self._open.last = max((piece.number for piece in left if piece.data), default=0)
        self._recorded = self._noted = max((p.number for p in left if not p.data), default=0)
        if self._open.is_unread and not left:
            self._start_afresh()

    def _highest(self) -> int:
        return max(first_spool.LAST_NUMBER, *(each.last for each in self._segments))

    def _take_over(self) -> None:
        path, lock = self._path, Path(f"{self._path}-lock")
        path.parent.mkdir(parents=True, exist_ok=True)
        start = b""
        with contextlib.suppress(OSError), path.open("rb") as file:
            start = file.read(64)
        if start and not lock.exists() and start.isascii() and b"\0" not in start:
            raise FileExistsError("it is a text file")
        if start.startswith(first_spool.SIGNATURE):
            try:
                first_spool.take_over(path, Path(f"{path}.sqlite"))
            except OSError as error:  # going on would take it for a damaged file
                raise SpoolError(f"cannot use {path} as a spool: {error}") from error
        held = os.open(lock, os.O_RDONLY | os.O_CREAT, 0o644)
        self._closing.callback(os.close, held)
        try:
            fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BlockingIOError("another feeder is using it") from None
        if not path.exists():
            path.touch()

    def _newest(self) -> Moment | None:
        for segment in reversed(self._segments):
            if not isinstance(segment, first_spool.FirstSpool):
                with contextlib.suppress(OSError):
                    for piece in reversed(segment.pieces):
                        if piece.data:
                            return piece.heard
        return None

    def _write(self, count: int) -> None:
        if self._unlisted:  # its numbers may be those of files that it has not seen
            raise self._unlisted.with_traceback(None)
        if self._last >= self._leap + _UNREAD_NUMBERS:
            self._note_leap()
        pieces = list(islice(self._recent, count))
        if pieces and self._open.last and self._open.bytes >= self._segment_bytes:
            self._seal()
        is_new = not self._open.bytes
        self._open.append(pieces or [Held(self._recorded, self.clock.now(), b"")])
        for piece in pieces:
            self._recent_bytes -= len(self._recent.popleft().data)
            self._open.last = piece.number
        if is_new:
            _sync(self._path.parent)
        self._is_refused = False

    def _note_leap(self) -> None:
        """In a name, so that a start which can read no file still knows a bound on the numbers."""
        Path(f"{self._path}{_LEAP}{self._last}").touch()
        _sync(self._path.parent)
        Path(f"{self._path}{_LEAP}{self._leap}").unlink(missing_ok=True)
        self._leap = self._last

    def _seal(self) -> None:
        if self._unlisted:
            return
        if self._open.last:
            self._open.path = self._path.rename(f"{self._path}.{self._open.last}")
            self._sealed.append(self._open)
        else:
            self._open.remove()
        self._begin_file()

    def _start_afresh(self) -> None:
        self._open.remove()
        self._begin_file()

    def _begin_file(self) -> None:
        with contextlib.suppress(OSError):
            self._path.touch()
        self._open, self._noted = Segment(self._path), 0

    def _note_refusal(self, error: OSError) -> None:
        if not self._is_refused:
            _log.error("cannot write the spool, so frames are kept in memory alone: %s", error)
        self._is_refused = True


def _sealed_beside(path: Path) -> list[Segment]:
    """Oldest first. Each is named for the number of its last piece."""
    prefix = f"{path.name}."
    ends = {
        each.name.removeprefix(prefix): each
        for each in path.parent.iterdir()
        if each.name.startswith(prefix)
    }
    numbers = sorted(int(end) for end in ends if end.isdecimal())
    first = [first_spool.FirstSpool(ends["sqlite"])] if "sqlite" in ends else []
    return [*first, *(Segment(ends[str(n)], n) for n in numbers if n > first_spool.LAST_NUMBER)]


def _leaps_beside(path: Path) -> list[int]:
    names = (each.name.rpartition(_LEAP) for each in path.parent.iterdir())
    return [int(end) for start, _, end in names if start == path.name and end.isdecimal()]


def _sync(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
