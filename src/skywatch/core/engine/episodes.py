"""The times that closed incidents cover, so that a second look neither repeats nor hides one."""

from collections.abc import Iterable
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.judging import arrears
from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.core.engine.outcome import IncidentChange, began_of, incident_id

LATEST_ALERT_S: Final = arrears.OLDEST_S
"""No finding is taken later than this after its message."""

EPISODE = np.dtype(
    [("since", "f8"), ("until", "f8"), ("end", "f8"), ("aircraft", "u4"), ("began", "u4")]
)
"""`until` is that of its spoof, and `end` that of the time which it covers."""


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
        """One that is widened gets a further row."""
        if closed := [each for each in changes if each.state == "closed" or each.ending]:
            kept = self.rows["end"] > closed[-1].issued - LATEST_ALERT_S
            self.rows = join([self.rows.compress(kept), np.array([*map(_row, closed)], EPISODE)])

    def meeting(
        self, aircraft: int, since: float, until: float, name: str | None
    ) -> tuple[str, float, float] | None:
        """The name and times of the incident with this name, or else of the first in this time."""
        rows = self.rows.compress(self.rows["aircraft"] == aircraft)
        names = [incident_id(aircraft, began) for began in rows["began"].tolist()]
        met = np.flatnonzero((rows["since"] <= until) & (rows["end"] >= since))
        if not name and len(met):
            name = names[met[rows["since"][met].argmin()]]
        own = rows.compress([each == name for each in names])
        if name and len(own):
            return name, float(own["since"].min()), float(own["until"].max())
        return None


def span_of(change: IncidentChange) -> tuple[float, float]:
    return change.spoofed_from or change.time, change.spoofed_until or change.time


def _row(closed: IncidentChange) -> tuple[float, float, float, int, int]:
    (since, until), began = span_of(closed), began_of(closed)
    return since, until, covered_until(began, until, closed.time), int(closed.aircraft, 16), began
