"""The aircraft that have a fix, from the census that each shard takes every few seconds.

None of this is saved: a successor listens for a while.
"""

import math
from collections import deque
from dataclasses import dataclass
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.outcome import FIXED, Outcome
from skywatch.core.engine.tracking.no_fix import STANDS_S
from skywatch.core.engine.tracking.tracker import CENSUS_S
from skywatch.live.delivery.stories import points

COUNTED_S: Final = CENSUS_S + 1.0
"""Every aircraft that is well heard is counted within this."""
STALLED_S: Final = 30.0
"""A shard that is further behind than this is done without."""
_REMEMBERED_S: Final = 600.0  # a silence is, from its start


@dataclass(slots=True)
class Silence:
    """Of an aircraft that has left the census."""

    since: float
    place: Array  # one of `points`, and then its altitude
    until: float = math.inf

    def before(self, time: float) -> float:
        """Returns how long it had lasted by then, or 0 if the aircraft was being heard."""
        return max(time - self.since, 0.0) * (
            self.since + COUNTED_S < time <= self.until + COUNTED_S
        )


class Census:
    """Each aircraft that has been counted of late, in the order of their addresses."""

    def __init__(self, counts: list[tuple[float, Array]], silences: dict[int, Silence]) -> None:
        self.silences = silences
        self._rows = rows = join([each for _, each in reversed(counts)], FIXED)
        times = np.repeat([time for time, _ in reversed(counts)], [len(e) for _, e in counts[::-1]])
        # Sorting plain numbers is several times quicker than sorting rows by them.
        keys = np.sort(rows["aircraft"].astype(np.int64) << 32 | np.arange(len(rows)))
        firsts = np.flatnonzero(np.diff(keys >> 32, prepend=-1))
        lasts = np.append(firsts, len(keys))[1:] - 1
        new, self._old = keys[firsts] & 0xFFFFFFFF, keys[lasts] & 0xFFFFFFFF
        self.aircraft, self.time, self._newest = keys[firsts] >> 32, times[new], rows.take(new)
        self._flown_s, newest = np.maximum(self.time - times[self._old], 1.0), self._newest
        self.places, self.altitude_m = _points(newest["lat"], newest["lon"]), _altitudes_m(newest)
        self.callsigns = newest["callsign"]
        self.is_clean = newest["clean"] | (newest["heard_lat"] == 0)  # earlier engines did not say

    def motion(self, rows: Array) -> Array:
        """Returns how these aircraft's places and altitudes change each second."""
        old = self._rows.take(self._old[rows])
        flown = self.places[rows] - _points(old["lat"], old["lon"])
        climbed_m = np.nan_to_num(self.altitude_m[rows] - _altitudes_m(old))
        return np.asarray(np.c_[flown, climbed_m] / self._flown_s[rows, None])

    def heard(self, rows: Array) -> Array:
        """Returns where a hearer of each of these aircraft is, or NaN."""
        own = self._newest.take(rows)
        heard = _points(own["heard_lat"], own["heard_lon"])
        return np.where(own["heard_lat"][:, None] == 0, np.nan, heard)


class Traffic:
    def __init__(self) -> None:
        self._counts: deque[tuple[float, Array]] = deque()  # FIXED rows, and when they were issued
        self._began = math.inf
        self._census: Census | None = None
        self.silences: dict[int, Silence] = {}  # by address, the oldest first

    def take(self, outcome: Outcome) -> None:
        self._began = min(self._began, now := outcome.issued)
        if len(outcome.fixed):
            if self._counts and self._counts[-1][0] < now - STANDS_S:  # all was paused
                self._note_silent(now)
            self._counts.append((now, outcome.fixed))
            self._census = None
            for address in self.silences.keys() & outcome.fixed["aircraft"].tolist():
                self.silences[address].until = min(self.silences[address].until, now)

    def has_counted_all(self, now: float) -> bool:
        self._began = min(self._began, now)
        return now >= self._began + COUNTED_S

    def forget_old(self, judged: float) -> None:
        # Those with a fix must lapse last, or receivers that fall silent would leave only the rest.
        before = judged - STANDS_S - COUNTED_S
        if self._counts and self._counts[0][0] < before:
            self._note_silent(before)
        while self._counts and self._counts[0][0] < before:
            self._counts.popleft()
            self._census = None
        while self.silences and next(iter(self.silences.values())).since < judged - _REMEMBERED_S:
            del self.silences[next(iter(self.silences))]

    def census(self) -> Census:
        self._census = self._census or Census([*self._counts], self.silences)
        return self._census

    def _note_silent(self, before: float) -> None:
        census = self.census()
        for row in np.flatnonzero(census.time < before).tolist():
            self.silences.pop(address := int(census.aircraft[row]), None)
            self.silences[address] = Silence(
                census.time[row], np.append(census.places[row], census.altitude_m[row])
            )


def _points(lat: Array, lon: Array) -> Array:
    return points(np.column_stack([lat, lon]))


def _altitudes_m(rows: Array) -> Array:
    return np.where(rows["altitude_m"] == 0, np.nan, rows["altitude_m"])
