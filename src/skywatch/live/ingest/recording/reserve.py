"""A file that keeps room for parcels on a disk that others may fill.

Parcels are written inside it, since room that it gave up would go to whatever is filling the disk.
Each is found again by the mark before it, so a damaged one hides no other.
"""

import contextlib
import os
import re
import struct
import threading
from pathlib import Path
from typing import Final
from zlib import crc32

from skywatch.base.private import sync

RESERVE_BYTES: Final = 32 << 20

_MARK: Final = b"reserved/1\n"
_PLACE = struct.Struct("<QI")  # a parcel's number and length
_HEAD = struct.Struct(f"<{len(_MARK)}s{_PLACE.size}sI")  # the mark, the place and its checksum


class Reserve:
    """Every method blocks on the disk, and may be called from several threads."""

    def __init__(self, path: Path) -> None:
        self._path, self._lock = path, threading.Lock()
        self._places: dict[int, slice] = {}  # of each parcel's bytes, by its number
        self._end = 0  # of all that was written since it was last empty
        self._was_allocated = False  # by this run, so that it has no holes

    def allocate(self) -> None:
        """Give it its whole size. Raises OSError if the disk refuses. It must hold no parcel."""
        if self._was_allocated and self._size() == RESERVE_BYTES:
            return
        try:
            with self._path.open("ab") as file:
                os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
            if self._path.stat().st_blocks * 512 < RESERVE_BYTES:  # as on ZFS
                self._path.write_bytes(os.urandom(RESERVE_BYTES))
            sync(self._path, self._path.parent)
            self._was_allocated = True
        except OSError:
            self._path.unlink(missing_ok=True)  # so that the next try has a sound file
            raise

    def find_parcels(self) -> list[int]:
        """Returns the numbers of those that an earlier run left in it."""
        with self._lock:
            with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
                self._places = _places_in(file.read())
            self._end = max((each.stop for each in self._places.values()), default=0)
            return [*self._places]

    def room(self) -> int:
        """Returns how many bytes are left. Those of released parcels count once all are."""
        return max(self._size() - self._end, 0)

    def put(self, number: int, data: bytes) -> bool:
        """Returns False if it has no room. Raises OSError if the disk refuses."""
        place = _PLACE.pack(number, len(data))
        record = _HEAD.pack(_MARK, place, crc32(place)) + data
        with self._lock:
            if len(record) > self.room():
                return False
            self._write(self._end, record)
            end = self._end = self._end + len(record)
        sync(self._path)
        with self._lock:
            self._places[number] = slice(end - len(data), end)
        return True

    def get(self, number: int) -> bytes | None:
        if not (place := self._places.get(number)):
            return None
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            file.seek(place.start)
            return file.read(place.stop - place.start)
        return None

    def release(self, numbers: list[int]) -> None:
        with self._lock:
            for place in filter(None, (self._places.pop(number, None) for number in numbers)):
                with contextlib.suppress(OSError):
                    self._write(place.start - _HEAD.size, bytes(_HEAD.size))
            if not self._places:
                self._end = 0

    def give_up(self, size: int) -> bool:
        """Free so many of its unused bytes for other files. Returns False if it has none."""
        with self._lock:
            if room := self.room():
                os.truncate(self._path, self._end + max(room - size, 0))
            return room > 0

    def _size(self) -> int:
        try:
            return self._path.stat().st_size
        except FileNotFoundError:
            return 0

    def _write(self, start: int, data: bytes) -> None:
        with self._path.open("r+b") as file:
            file.seek(start)
            file.write(data)


def _places_in(content: bytes) -> dict[int, slice]:
    places = {}
    for mark in re.finditer(re.escape(_MARK), content[: -_HEAD.size + len(_MARK)]):
        _, place, checksum = _HEAD.unpack_from(content, mark.start())
        if crc32(place) == checksum:
            (number, length), start = _PLACE.unpack(place), mark.start() + _HEAD.size
            places[number] = slice(start, start + length)
    return places
