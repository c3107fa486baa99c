"""What two receivers' counters showed of the aircraft that both heard, and how two sites fit it."""

from typing import Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S, Point, distance_m
from skywatch.base.jit import Array, Record, inner

AIRCRAFT: Final = 24  # of each pair
_FEWEST_AIRCRAFT: Final = 3
_SHORTEST_RUN_S: Final = 0.8
_NOISE_M: Final = 300.0

_MOMENT: Final = np.dtype(
    [("time", "f8"), ("reading_s", "f8"), ("lead_m", "f8"), ("claim", "f4", 3)], align=True
)
_RUN: Final = np.dtype(
    [("aircraft", "u4"), ("first", _MOMENT), ("middle", _MOMENT), ("last", _MOMENT)], align=True
)
PAIR: Final = np.dtype([("peer", "i4"), ("count", "i4"), ("runs", _RUN, AIRCRAFT)], align=True)


@inner
def note_run(pair: Record, message: Record, reading_s: float, other_s: float) -> None:
    for place in range(min(pair.count + 1, AIRCRAFT)):
        run = pair.runs[place]
        if place == pair.count:
            run.aircraft, pair.count = message.aircraft, pair.count + 1
            _note_moment(run.first, message, reading_s, other_s)
            _note_moment(run.middle, message, reading_s, other_s)
        if run.aircraft == message.aircraft:
            _note_moment(run.last, message, reading_s, other_s)
            if run.middle.time == run.first.time:
                _note_moment(run.middle, message, reading_s, other_s)
            return


@inner
def _note_moment(moment: Record, message: Record, reading_s: float, other_s: float) -> None:
    moment.time, moment.reading_s = message.time, reading_s
    moment.lead_m = (reading_s - other_s) * LIGHT_M_S
    moment.claim[0], moment.claim[1], moment.claim[2] = message.x, message.y, message.z


@inner
def is_steady(runs: Array) -> bool:
    """Whether the clocks are good enough for a misfit to be the fault of the places."""
    steady = tried = 0
    for run in runs:
        first, middle, last = run.first, run.middle, run.last
        if _is_long(run) and middle.time < last.time:
            share = (middle.reading_s - first.reading_s) / (last.reading_s - first.reading_s)
            miss_m = middle.lead_m - first.lead_m - share * (last.lead_m - first.lead_m)
            steady, tried = steady + (abs(miss_m) < _NOISE_M), tried + 1
    return steady >= max(_FEWEST_AIRCRAFT, 0.7 * tried)


@inner
def _is_long(run: Record) -> bool:
    """Whether it shows a rate, on a counter that runs at about the right speed."""
    length_s, counted_s = run.last.time - run.first.time, run.last.reading_s - run.first.reading_s
    return bool(length_s > _SHORTEST_RUN_S and abs(counted_s - length_s) < 0.25 * length_s)


@inner
def majority(count: int) -> int:
    return max(_FEWEST_AIRCRAFT, count // 2 + 1)


@inner
def offset_spread_m(runs: Array, here: Point, there: Point, work: Array) -> float:
    """How closely most aircraft agree on the clocks' offset. Infinite if they are too few."""
    count, most, spread_m = 0, majority(len(runs)), np.inf
    for run in runs:
        if _is_long(run):
            gain_m = _left_m(run.last, here, there) - _left_m(run.first, here, there)
            work[count], count = gain_m / (run.last.reading_s - run.first.reading_s), count + 1
    if count:
        _sort(work[:count])
        rate_m_s = work[count // 2]
        for place, run in enumerate(runs):
            since_s = run.last.reading_s - runs[0].last.reading_s
            work[place] = _left_m(run.last, here, there) - rate_m_s * since_s
        _sort(work[: len(runs)])
        for low in range(len(runs) - most + 1):
            spread_m = min(spread_m, work[low + most - 1] - work[low])
    return spread_m


@inner
def _left_m(moment: Record, here: Point, there: Point) -> float:
    claim = as_point(moment.claim)
    return float(moment.lead_m) - distance_m(claim, here) + distance_m(claim, there)


@inner
def as_point(xyz: Array) -> Point:
    return float(xyz[0]), float(xyz[1]), float(xyz[2])


@inner
def _sort(values: Array) -> None:
    for end in range(1, len(values)):
        for place in range(end, 0, -1):
            if values[place - 1] > values[place]:
                values[place - 1], values[place] = values[place], values[place - 1]
