"""Sorts a tracked aircraft's timed copies into frames.

Most frames of an aircraft with no fix repeat their bytes. So two copies are of one frame only if
their calibrated times are as close as light needs between their receivers.
"""

import math

from skywatch.base.geo import LIGHT_M_S, distance_m
from skywatch.base.jit import Array, inner
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.tracking.records import MOST_COPIES, Frame, Pursuit, Timed
from skywatch.core.intake.frames import hash_of
from skywatch.core.model.clocks import arrival_m, clock_in, is_usable_in, region_of

_CLOCK_SLACK_M = 3000.0
_OTHER_SCALE_S = 2.0
_SKEW_COPIES = 100
_MOST_LEAD, _STRANGER = 60, 3


@inner
def is_usable(copy: Timed, clocks: Array) -> bool:
    is_timed = copy.receiver < len(clocks) and not math.isnan(copy.reading_s)
    return is_timed and bool(clocks[copy.receiver].island)


@inner
def gather(pursuit: Pursuit, copy: Timed, clocks: Array) -> None:
    if not _follows_region(pursuit, copy.receiver, clocks):
        return
    clock = clock_in(clocks, copy.receiver, pursuit.region)
    arrived_m, content = arrival_m(clock, copy.reading_s), hash_of(copy.head, copy.body)
    time = _dated(pursuit, arrived_m / LIGHT_M_S, copy.time)
    if time <= pursuit.settled:
        return
    for frame in pursuit.frames[: pursuit.open]:
        if frame.content == content:
            first = clock_in(clocks, frame.receivers[0], pursuit.region)
            between_m = distance_m((first.x, first.y, first.z), (clock.x, clock.y, clock.z))
            if abs(arrived_m - arrival_m(first, frame.readings_s[0])) < between_m + _CLOCK_SLACK_M:
                _add(frame, copy)
                return
    frame = _open(pursuit, time)
    frame.time, frame.content, frame.count = time, content, 0
    frame.altitude_m = pressure_altitude_m(copy.head, copy.body)
    _add(frame, copy)


@inner
def close(pursuit: Pursuit, first: int, count: int) -> None:
    """Drop so many of the open frames."""
    pursuit.open -= count
    for index in range(first, pursuit.open if count else 0):
        pursuit.frames[index] = pursuit.frames[index + count]


@inner
def pressure_altitude_m(head: int, body: int) -> float:
    """NaN if the frame gives none. A satellite height is no better than the position."""
    type_code = cpr.type_code(body)
    gives_one = head >> 27 != 11 and (type_code == 0 or 9 <= type_code <= 18)
    return cpr.altitude_m(body) if gives_one else math.nan


@inner
def _follows_region(pursuit: Pursuit, receiver: int, clocks: Array) -> bool:
    """Keep to one region's time while it has most hearers. Returns whether it has this one."""
    if is_usable_in(clock_in(clocks, receiver, pursuit.region), pursuit.region):
        pursuit.region_lead = min(pursuit.region_lead + 1, _MOST_LEAD)
    elif pursuit.region_lead >= _STRANGER:
        pursuit.region_lead -= _STRANGER
        return False
    else:
        pursuit.region, pursuit.region_lead = region_of(clocks[receiver].island), _MOST_LEAD // 2
        pursuit.skew_copies = 0
    return True


@inner
def _dated(pursuit: Pursuit, island_s: float, rough_time: float) -> float:
    """A feed's delay varies by more than an aircraft's speed allows, so date by the clocks."""
    error_s = rough_time - island_s - pursuit.skew_s
    is_same_scale = abs(error_s) < _OTHER_SCALE_S
    pursuit.skew_copies = min(pursuit.skew_copies + 1, _SKEW_COPIES) if is_same_scale else 1
    pursuit.skew_s += error_s / pursuit.skew_copies
    return island_s + pursuit.skew_s


@inner
def _open(pursuit: Pursuit, time: float) -> Frame:
    """A row in the order of time. If none is free, the frame with fewest copies gives way."""
    frames = pursuit.frames
    if pursuit.open == len(frames):
        weakest = 0
        for index in range(len(frames)):
            weakest = index if frames[index].count < frames[weakest].count else weakest
        close(pursuit, weakest, 1)
    index, pursuit.open = pursuit.open, pursuit.open + 1
    while index and frames[index - 1].time > time:
        frames[index] = frames[index - 1]
        index -= 1
    return frames[index]


@inner
def _add(frame: Frame, copy: Timed) -> None:
    for index in range(frame.count):
        if frame.receivers[index] == copy.receiver:
            return
    if frame.count < MOST_COPIES:
        frame.receivers[frame.count], frame.readings_s[frame.count] = copy.receiver, copy.reading_s
        frame.count += 1
