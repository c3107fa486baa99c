"""Parcels that the log is slow to take, on this node's disk, so that a crash does not lose them.

Unless storage is in trouble, the folder has only a file that keeps room for them, since the trouble
may be a full disk. An old copy of it is harmless: the log's last entry says which parcels it lacks.
"""

import contextlib
import errno
import os
import shutil
from pathlib import Path
from typing import Final, NamedTuple, TypeVar

import numpy as np
import structlog
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.core.intake.records import RECEPTION, Batch
from skywatch.formats.receptions import Header, decode_batch, encode_entry

FORMAT: Final = "held/2"
RESERVE_BYTES: Final = 32 << 20
"""For the few seconds that a node reads before its feeders have left, were it to have them all."""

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
        self._folder, self._reserve = folder, folder / "reserve"

    def reserve(self) -> bool:
        """Set room aside. False if the disk has too little to spare."""
        try:
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            if shutil.disk_usage(self._folder).free > 2 * RESERVE_BYTES:
                with self._reserve.open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
                return True
        except OSError:
            with contextlib.suppress(OSError):
                self._reserve.unlink()  # so that the next try has a sound file
        return False

    def hold(self, number: int, batch: Batch) -> None:
        """Raises OSError if the disk refuses. The reserve is given up a little at a time, or other
        writers would take the rest."""
        entry = encode_entry(Header(0.0, 0.0, 0, 0), batch, 1)
        data = zstandard.ZstdCompressor(-1, write_checksum=True).compress(pack(FORMAT, entry))
        while True:
            try:
                return write_private(self._path(number), data)
            except OSError as error:
                left = self._reserve.stat().st_size if self._reserve.exists() else 0
                if error.errno != errno.ENOSPC or not left:
                    raise
                os.truncate(self._reserve, max(left - len(data) - _SLACK_BYTES, 0))

    def read(self, number: int) -> Batch | None:
        """None if the file is damaged or gone. Raises OSError if it cannot be read just now."""
        entry = _load(self._path(number), FORMAT, bytes)
        return None if entry is None else decode_batch(entry)

    def numbers(self) -> list[int]:
        stems = (path.stem for path in self._folder.glob("*.parcel"))
        return sorted(int(stem) for stem in stems if stem.isdecimal())

    def release(self, numbers: list[int]) -> None:
        for number in numbers:
            with contextlib.suppress(OSError):
                self._path(number).unlink()

    def convert_first_format(self, through: float, number: int) -> None:
        """Make parcels, from this number on, of what `held/1` files hold beyond this time."""
        for path in sorted(self._folder.glob("*.held")):
            for cut in _load(path, "held/1", list[_FirstCut]) or []:
                if cut.through > through:
                    old, uptimes = cut.batch
                    receptions = np.zeros(len(old), RECEPTION)
                    receptions[list(old.dtype.names or ())] = old
                    self.hold(number, Batch(receptions, uptimes))
                    through, number = cut.through, number + 1
            path.unlink(missing_ok=True)

    def _path(self, number: int) -> Path:
        return self._folder / f"{number}.parcel"


def _load(path: Path, form: str, kind: type[_T]) -> _T | None:
    """None if the file is damaged or gone. A damaged one is renamed, so it is not read again."""
    try:
        stream = zstandard.ZstdDecompressor().decompressobj()  # it believes no stated length
        data = stream.decompress(path.read_bytes())
        if not stream.eof:
            raise FormatError("it ends before its checksum")
        return unpack(form, data, kind)
    except (OSError, zstandard.ZstdError, FormatError) as error:
        if isinstance(error, OSError) and error.errno in _PASSING_ERRORS:
            raise
        _log.error("held receptions are damaged", file=path.name, error=str(error))
        with contextlib.suppress(OSError):
            path.replace(path.with_suffix(".damaged"))
        return None
