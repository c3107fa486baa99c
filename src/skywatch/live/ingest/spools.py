"""Waits for the `skywatch feed`s that left this node while it could not record.

They keep what they hear, and dial at growing intervals. So if no other node took them, they hold
frames for some seconds after every node is well again.
"""

import math
from collections.abc import Iterable
from typing import Final

import numpy as np

from skywatch.live.ingest.peers import Report

REDIAL_S: Final = 15.0
"""From when this node can record again. One may have been switched off, and nothing may be
`partial` 20 s after a repair."""


class Spools:
    def __init__(self) -> None:
        self._left: set[int] = set()
        self._unwell_at = -math.inf

    def are_awaited(self, closed: Iterable[int], now: float, *, records: bool) -> bool:
        """Call it each tick, with the receivers whose relays have just closed."""
        if not records:
            self._left.update(closed)
            self._unwell_at = now
        elif now > self._unwell_at + REDIAL_S:
            self._left.clear()
        return bool(self._left)

    def hear(self, reports: Iterable[Report]) -> None:
        """One that is sending live frames to any node has delivered its spool."""
        for report in reports if self._left else ():
            self._left.difference_update(np.flatnonzero(np.unpackbits(report.connected)).tolist())
