"""Recognises one UUID at two stations, on one ingest node or several.

Each feed is described by a fingerprint of its station: where its counter stands, and an aircraft
that it has just heard. A station's other connection agrees with both. If one connection is far
behind, its counter seems to stand elsewhere, but it then brings the same readings as the other did.
"""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.clock import COUNTS_PER_S, is_time
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.quarantine import Reason, impose
from skywatch.core.intake.sightings import find, key_of

STATION = np.dtype(
    [("floor", "f8"), ("time", "f8"), ("clock", "i8"), ("address", "i4")], align=True
)
"""`floor` is NaN without a steady counter. `address` was heard at `time`, or is -1. `clock` is
the counter in the last position."""

LIKENESS = np.dtype(
    [
        ("mismatches", "f8"),
        ("clock", "i8"),  # in its last position
        ("awaited", "i8"),  # a reading that a connection which is ahead has had; 0 if none
        ("missed", "i8"),  # how many of those running its counter has passed without giving
    ],
    align=True,
)

_FRESH_S = 5.0
_SAME_FLOOR_S, _LONGEST_DELAY_S = 10.0, 600.0
_MISMATCHES, _FORGIVEN = 3.0, 0.25  # a restart, or an aircraft heard once, gives one mismatch


@kernel
def describe(feeds: Array, rows: Array, now: float, stations: Array) -> None:
    for row, station in zip(rows, stations):  # noqa: B905
        feed = feeds[row]
        live = now - feed.live < _FRESH_S and feed.live >= feed.seen.time
        station.floor, station.time = _floor(feed, now), feed.seen.time
        station.clock = feed.likeness.clock
        station.address = feed.seen.address if live and now - station.time < _FRESH_S else -1


@kernel
def compare(
    feeds: Array, sightings: Array, regions: Array, rows: Array, stations: Array, now: float
) -> None:
    """Hold each of these feeds against another connection's description of the same receiver."""
    for row, station in zip(rows, stations):  # noqa: B905
        feed = feeds[row]
        likeness, behind_s = feed.likeness, _floor(feed, now) - station.floor
        differs = abs(behind_s) > _LONGEST_DELAY_S
        if _SAME_FLOOR_S < abs(behind_s) <= _LONGEST_DELAY_S:
            differs = behind_s > 0.0 and _misses_readings(likeness, station.clock)
        elif station.address >= 0 and feed.connected + LIVE_S < station.time < feed.live:
            differs |= not find(sightings, regions[row], key_of(station.address)).key
        change = 1.0 if differs else -_FORGIVEN
        likeness.mismatches = min(max(likeness.mismatches + change, 0.0), _MISMATCHES + 1.0)
        if differs and likeness.mismatches >= _MISMATCHES:
            impose(feed.quarantine, Reason.TWO_STATIONS, now)


@inner
def note_clock(likeness: Record, clock: int) -> None:
    """Take in a position's."""
    if is_time(clock):
        likeness.clock = clock
        if clock == likeness.awaited:
            likeness.awaited = likeness.missed = 0


@inner
def _misses_readings(likeness: Record, ahead: int) -> bool:
    """Wait for one reading of the connection that is ahead at a time."""
    is_missed = 0 < likeness.awaited < likeness.clock - COUNTS_PER_S
    likeness.missed += is_missed
    if is_missed or not 0 < likeness.awaited <= ahead:
        likeness.awaited = ahead
    return bool(likeness.missed >= _MISMATCHES)


@inner
def _floor(feed: Record, now: float) -> float:
    steady = feed.rate.proven and not feed.drift.wrong and now - feed.track.seen < _FRESH_S
    return float(feed.track.floor if steady else math.nan)
