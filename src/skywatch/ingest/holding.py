"""Batches that the log is slow to take, on this node's disk, so that a crash does not lose them.

The folder is empty unless storage is in trouble. An old copy of it is harmless: the log's last
entry says which ticks it already holds.
"""

import contextlib
from pathlib import Path
from typing import Final

import structlog
import zstandard

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.ingest.cutter import Cut

FORMAT: Final = "held/1"

_log = structlog.get_logger()


class Holding:
    """Every method blocks on the disk."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._refused: list[Cut] = []

    def hold(self, cuts: list[Cut]) -> None:
        """What the disk refuses goes with the next: a later batch acknowledges relays for it."""
        cuts, self._refused = self._refused + cuts, []
        data = zstandard.ZstdCompressor(1, write_checksum=True).compress(pack(FORMAT, cuts))
        try:
            write_private(self._folder / f"{cuts[-1].through:.1f}.held", data)
        except OSError as error:
            self._refused = cuts
            _log.error("cannot hold unrecorded receptions on disk", error=str(error))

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
