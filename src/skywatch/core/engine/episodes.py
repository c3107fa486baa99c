"""The times that closed incidents cover, so that a second look neither repeats nor hides one."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.judging import arrears
from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.outcome import IncidentChange, began_of

LATEST_ALERT_S: Final = arrears.OLDEST_S
"""No finding is taken later than this after its message."""

EPISODE = np.dtype([("since", "f8"), ("until", "f8"), ("aircraft", "u4")], align=True)


def covered_until(began: int, spoofed_until: float, closed: float) -> float:
    """One that opened only when its spoof was long over says nothing of the time between."""
    cleared = spoofed_until + CLEARING_S
    return max(closed, cleared) if cleared > began else cleared


class Episodes:
    """They are kept for as long as a look can reach them."""

    def __init__(self) -> None:
        self.rows: Array = np.zeros(0, EPISODE)

    def restore(self, rows: Array) -> None:
        self.rows = join([self.rows, rows])

    def note(self, changes: Iterable[IncidentChange]) -> None:
        if closed := [each for each in changes if each.state == "closed"]:
            kept = self.rows["until"] > closed[-1].issued - LATEST_ALERT_S
            self.rows = join([self.rows.compress(kept), np.array([*map(_row, closed)], EPISODE)])

    def absorb(self, aircraft: int, since: float, until: float, reach: float) -> bool:
        """Widen those that this spoof meets by `reach`, and return whether there are any."""
        rows = self.rows
        met = (rows["aircraft"] == aircraft) & (rows["since"] <= reach) & (rows["until"] >= since)
        rows["since"][met] = np.minimum(rows["since"][met], since)
        rows["until"][met] = np.maximum(rows["until"][met], until + CLEARING_S)
        return bool(met.any())


def _row(closed: IncidentChange) -> tuple[float, float, int]:
    since, until = closed.spoofed_from or closed.time, closed.spoofed_until or closed.time
    return since, covered_until(began_of(closed), until, closed.time), int(closed.aircraft, 16)
