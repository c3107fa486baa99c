"""Parcels that the log is slow to take, on this node's disk, so that a crash does not lose them.

Unless storage is in trouble, the folder has only the reserve, which takes them if the trouble is
a full disk. An old copy of it is harmless: the log's last entry says which parcels it lacks.
Each is in two files while there is room, so one damaged file loses nothing.
"""

import contextlib
import errno
import shutil
import time
from itertools import chain
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import numpy as np
import structlog
import zstandard

from skywatch.base import edition
from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.core.intake.records import RECEPTION, Batch
from skywatch.formats.receptions import Header, decode_batch, encode_entry
from skywatch.live.ingest.recording.reserve import RESERVE_BYTES, Reserve

FORMAT: Final = "held/2"
LASTING_S: Final = 30.0
"""A disk that fails to give a file for this long will never give it."""
AT_ONCE_BYTES: Final = 4 << 20
"""To decompress. After each piece, a thread must wait for the interpreter's lock."""

_LONGEST_TRY_S = 2.0  # of the time between two failures, since it may have worked meanwhile
_SUFFIXES = (".parcel", ".spare")
_NO_ROOM = (errno.ENOSPC, errno.EDQUOT)
_SLACK_BYTES = 64 << 10  # for the file system's own records
_PASSING_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOMEM)  # any other is the file's own fault
_T = TypeVar("_T")
_log = structlog.get_logger()


class _FirstCut(NamedTuple):
    """A file of `held/1` is a list of these."""

    through: float
    batch: tuple[Array, Array]
    relayed: bytes
    thawing: bool


class Holding:
    """Every method blocks on the disk."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._reserve = folder, Reserve(folder / "reserve")
        self._failing: dict[Path, tuple[float, float]] = {}  # when last, and for how long

    def reserve(self) -> bool:
        """Set room aside. False if the disk has too little to spare."""
        with contextlib.suppress(OSError):
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            if self.free_bytes() > 2 * RESERVE_BYTES:
                self._reserve.allocate()
                return True
        return False

    def free_bytes(self) -> int:
        """0 if it cannot tell."""
        with contextlib.suppress(OSError):
            return shutil.disk_usage(self._folder).free
        return 0

    def room(self) -> int:
        """Returns how many more bytes of parcels the disk would take, were it sound."""
        with contextlib.suppress(OSError):
            return self.free_bytes() + self._reserve.room()
        return 0

    def hold(self, number: int, batch: Batch) -> None:
        """Raises OSError if the disk refuses. A spare copy is not synced, so it costs no wait."""
        entry = encode_entry(Header(0.0, 0.0, 0, 0), batch, 1)
        data = zstandard.ZstdCompressor(-1, write_checksum=True).compress(pack(FORMAT, entry))
        path, spare = self._paths(number)
        while True:
            try:
                write_private(path, data)
                break
            except OSError as error:
                if error.errno not in _NO_ROOM:
                    raise
                if self._put_in_reserve(number, data):
                    return
                if not self._make_room(len(data) + _SLACK_BYTES):
                    raise
        with contextlib.suppress(OSError):
            if self.free_bytes() > 2 * RESERVE_BYTES:
                spare.touch(0o600)
                spare.write_bytes(data)

    def read(self, number: int) -> Batch | None:
        """None if both files are damaged or gone. Raises OSError if one may yet be read."""
        passing: OSError | None = None
        with contextlib.suppress(zstandard.ZstdError, FormatError):
            if data := self._reserve.get(number):
                return decode_batch(_opened(data, FORMAT, bytes))
        for path in self._paths(number):
            try:
                if (entry := self._load(path, FORMAT, bytes)) is not None:
                    return decode_batch(entry)
            except OSError as error:
                passing = error
        if passing:
            raise passing
        return None

    def numbers(self) -> list[int]:
        """Raises OSError if it cannot tell, since a number that is used again replaces a file."""
        try:
            paths = [path for path in self._folder.iterdir() if path.suffix in _SUFFIXES]
        except FileNotFoundError:
            return []
        in_files = {int(path.stem) for path in paths if path.stem.isdecimal()}
        return sorted(in_files.union(self._in_reserve()))

    def release(self, numbers: list[int]) -> None:
        self._reserve.release(numbers)
        for path in chain.from_iterable(map(self._paths, numbers)):
            with contextlib.suppress(OSError):
                path.unlink()

    def has_first_format(self) -> bool:
        return any(self._folder.glob("*.held"))

    def convert_first_format(self, through: float, number: int) -> None:
        """Make parcels, from this number on, of what `held/1` files hold beyond this time."""
        for path in sorted(self._folder.glob("*.held")):
            for cut in self._load_waiting(path, "held/1", list[_FirstCut]) or []:
                if cut.through > through:
                    old, uptimes = cut.batch
                    receptions = np.zeros(len(old), RECEPTION)
                    receptions[list(old.dtype.names or ())] = old
                    self.hold(number, Batch(receptions, uptimes))
                    through, number = cut.through, number + 1
            path.unlink(missing_ok=True)

    def _paths(self, number: int) -> list[Path]:
        return [self._folder / f"{number}{suffix}" for suffix in _SUFFIXES]

    def _in_reserve(self) -> list[int]:
        """A reserve that cannot be read is given up like any other file, after a while."""
        while True:
            try:
                return self._reserve.find_parcels()
            except OSError as error:
                if not self._may_pass(path := self._folder / "reserve", error):
                    _set_aside(path, error)
                    return []
            time.sleep(0.2)

    def _put_in_reserve(self, number: int, data: bytes) -> bool:
        """A file system that copies on writing may refuse this too."""
        with contextlib.suppress(OSError):
            return edition.in_force >= 3 and self._reserve.put(number, data)
        return False

    def _make_room(self, size: int) -> bool:
        """From the reserve, and then from spares. A little at a time, or others would take it."""
        if self._reserve.give_up(size):
            return True
        for spare in self._folder.glob("*.spare"):
            if spare.with_suffix(".parcel").exists():
                spare.unlink(missing_ok=True)
                return True
        return False

    def _load(self, path: Path, form: str, kind: type[_T]) -> _T | None:
        """None if the file is damaged or gone. A damaged one is renamed, and not read again."""
        try:
            data = path.read_bytes()
            self._failing.pop(path, None)
            return _opened(data, form, kind)
        except FileNotFoundError:
            return None
        except (OSError, zstandard.ZstdError, FormatError) as error:
            if isinstance(error, OSError) and self._may_pass(path, error):
                raise
            _set_aside(path, error)
            return None

    def _load_waiting(self, path: Path, form: str, kind: type[_T]) -> _T | None:
        while True:
            with contextlib.suppress(OSError):
                return self._load(path, form, kind)
            time.sleep(0.2)

    def _may_pass(self, path: Path, error: OSError) -> bool:
        if error.errno in _PASSING_ERRORS:
            return True
        now = time.monotonic()
        before, failed_s = self._failing.get(path, (now, 0.0))
        failed_s += min(now - before, _LONGEST_TRY_S)
        self._failing[path] = now, failed_s
        return failed_s < LASTING_S


def _opened(data: bytes, form: str, kind: type[_T]) -> _T:
    stream = zstandard.ZstdDecompressor().decompressobj(AT_ONCE_BYTES)  # it trusts no length
    content = stream.decompress(data)
    if not stream.eof:
        raise FormatError("it ends before its checksum")
    return unpack(form, content, kind)


def _set_aside(path: Path, error: Exception) -> None:
    _log.error("held receptions are damaged", file=path.name, error=str(error))
    with contextlib.suppress(OSError):
        path.replace(path.with_suffix(".damaged"))
