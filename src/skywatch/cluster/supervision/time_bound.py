"""A time that the cluster has not reached, kept on a machine's disk in case it loses power.

Every commit needs a majority of the machines that store, so no log is later than the latest bound
of any majority. That is known long before the logs can be read.
See journal/bugs/restart-refuses-feeders.md.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

import msgspec

from skywatch.base.private import write_private
from skywatch.cluster.clock import Clock

AHEAD_S: Final = 10.0
RENEWED_S: Final = 4.0


class TimeBound:
    def __init__(self, folder: Path) -> None:
        self._path = folder / "run" / "time-bound"
        self.inherited: float | None = None  # from a run that broke off
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self.inherited = msgspec.json.decode(self._path.read_bytes(), type=float)

    async def keep_ahead_of(self, clock: Clock) -> None:
        """An orderly stop leaves none, since a release that does not renew it may run next."""
        try:
            await clock.wait_until_set()
            while True:
                await asyncio.to_thread(self._renew, clock.now() + AHEAD_S)
                await asyncio.sleep(RENEWED_S)
        finally:
            self._withdraw()

    def _renew(self, bound: float) -> None:
        try:
            write_private(self._path, msgspec.json.encode(bound))
        except OSError:
            self._withdraw()

    def _withdraw(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()
