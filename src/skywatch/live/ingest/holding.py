"""Batches that the log is slow to take, on this node's disk, so that a crash does not lose them.

Unless storage is in trouble, the folder has only a file that keeps room for them, since the trouble
may be a full disk. An old copy of it is harmless: the log's last entry says which ticks it holds.
"""

import contextlib
import errno
import os
import shutil
from pathlib import Path
from typing import Final

import structlog
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.live.ingest.cutter import Cut

FORMAT: Final = "held/1"
RESERVE_BYTES: Final = 32 << 20
"""For the few seconds that a node reads before its feeders have left, were it to have them all."""

_SLACK_BYTES = 64 << 10  # for the file system's own records
_log = structlog.get_logger()


class Holding:
    """Every method blocks on the disk."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._reserve = folder, folder / "reserve"
        self._refused: list[Cut] = []

    def reserve(self) -> bool:
        """Set room aside. False if the disk has too little to spare."""
        with contextlib.suppress(OSError):
            self._folder.mkdir(mode=0o700, parents=True, exist_ok=True)
            if shutil.disk_usage(self._folder).free > 2 * RESERVE_BYTES:
                with self._reserve.open("ab") as file:
                    os.posix_fallocate(file.fileno(), 0, RESERVE_BYTES)
                return True
        return False

    def hold(self, cuts: list[Cut]) -> None:
        """What the disk refuses goes with the next: a later batch acknowledges relays for it."""
        cuts, self._refused = self._refused + cuts, []
        data = zstandard.ZstdCompressor(1, write_checksum=True).compress(pack(FORMAT, cuts))
        try:
            self._write(self._folder / f"{cuts[-1].through:.1f}.held", data)
        except OSError as error:
            self._refused = cuts
            _log.error("cannot hold unrecorded receptions on disk", error=str(error))

    def _write(self, path: Path, data: bytes) -> None:
        """The reserve is given up a little at a time, or other writers would take the rest."""
        while True:
            try:
                return write_private(path, data)
            except OSError as error:
                left = self._reserve.stat().st_size if self._reserve.exists() else 0
                if error.errno != errno.ENOSPC or not left:
                    raise
                os.truncate(self._reserve, max(left - len(data) - _SLACK_BYTES, 0))

    def release(self, through: float) -> None:
        """The log holds everything up to this time."""
        self._refused = [cut for cut in self._refused if cut.through > through]
        for path in self._folder.glob("*.held"):
            with contextlib.suppress(OSError):
                if float(path.stem) <= round(through, 1):
                    path.unlink()

    def after(self, through: float) -> list[Cut]:
        """What an earlier run held and the log lacks, in order."""
        cuts: list[Cut] = []
        for path in self._folder.glob("*.held"):
            try:
                cuts += unpack(FORMAT, zstandard.decompress(path.read_bytes()), list[Cut])
            except (zstandard.ZstdError, FormatError) as error:
                _log.error("held receptions are damaged", file=path.name, error=str(error))
        lacking = {cut.through: cut for cut in cuts if cut.through > through}
        return [lacking[time] for time in sorted(lacking)]
