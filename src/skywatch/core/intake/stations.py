"""Recognises one UUID at two stations, on one ingest node or several.

Each feed is described by a fingerprint of its station: where its counter stands, and an aircraft
that it has just heard. A station's other connection agrees with both.
"""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.floods import find, key_of
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.quarantine import Reason, impose

STATION = np.dtype([("floor", "f8"), ("time", "f8"), ("address", "i4")], align=True)
"""`floor` is NaN without a steady counter. `address` was heard at `time`, or is -1."""

_FRESH_S = 5.0
_SAME_FLOOR_S = 10.0
_MISMATCHES, _FORGIVEN = 3.0, 0.25  # a restart, or an aircraft heard once, gives one mismatch


@kernel
def describe(feeds: Array, rows: Array, now: float, stations: Array) -> None:
    for row, station in zip(rows, stations):  # noqa: B905
        feed = feeds[row]
        live = now - feed.live < _FRESH_S and feed.live >= feed.seen.time
        station.floor, station.time = _floor(feed, now), feed.seen.time
        station.address = feed.seen.address if live and now - station.time < _FRESH_S else -1


@kernel
def compare(feeds: Array, sightings: Array, rows: Array, stations: Array, now: float) -> None:
    """Hold each of these feeds against another connection's description of the same receiver."""
    for row, station in zip(rows, stations):  # noqa: B905
        feed = feeds[row]
        differs = abs(station.floor - _floor(feed, now)) > _SAME_FLOOR_S
        if station.address >= 0 and feed.connected + LIVE_S < station.time < feed.live:
            differs |= not sightings[find(sightings, key_of(row, station.address))].key
        change = 1.0 if differs else -_FORGIVEN
        feed.mismatches = min(max(feed.mismatches + change, 0.0), _MISMATCHES + 1.0)
        if differs and feed.mismatches >= _MISMATCHES:
            impose(feed.quarantine, Reason.TWO_STATIONS, now)


@inner
def _floor(feed: Record, now: float) -> float:
    steady = feed.rate.proven and now - feed.track.seen < _FRESH_S
    return float(feed.track.floor if steady else math.nan)
