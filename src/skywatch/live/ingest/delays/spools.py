"""Waits for the `skywatch feed`s that left this node while it could not record.

They keep what they hear, and dial at growing intervals. So if no other node took them, they hold
frames for some seconds after every node is well again. The disk says which a restarted node had.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from pathlib import Path
from typing import Final

import numpy as np

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.base.private import write_private
from skywatch.live.ingest.peers.reports import Report

REDIAL_S: Final = 15.0
"""From when this node can record again. One may have been switched off, and nothing may be
`partial` 20 s after a repair."""

_FORMAT = "spools/1"


class Spools:
    def __init__(self, folder: Path, now: float) -> None:
        self._file, self._saved = folder / "spools", set[int]()
        with contextlib.suppress(OSError, FormatError):
            self._saved = unpack(_FORMAT, self._file.read_bytes(), set[int])
        self.left, self._unwell_at = {*self._saved}, now

    async def save(self, connected: set[int]) -> None:
        """For the next run, to which those that are `connected` will have left too."""
        if (receivers := self.left | connected) != self._saved:
            with contextlib.suppress(OSError):
                await asyncio.to_thread(write_private, self._file, pack(_FORMAT, receivers))
                self._saved = receivers

    def are_awaited(self, closed: Iterable[int], now: float, *, records: bool) -> bool:
        """Call it each tick, with the receivers whose relays have just closed."""
        if not records:
            self.left.update(closed)
            self._unwell_at = now
        elif now > self._unwell_at + REDIAL_S:
            self.left.clear()
        return bool(self.left)

    def hear(self, reports: Iterable[Report]) -> None:
        """One that is sending live frames to any node has delivered its spool."""
        for report in reports if self.left else ():
            self.left.difference_update(np.flatnonzero(np.unpackbits(report.connected)).tolist())
