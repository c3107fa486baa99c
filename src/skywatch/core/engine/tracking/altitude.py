"""A tracked aircraft's pressure altitude, which is only a claim: an encoder can stick.

| it is not used | until |
| --- | --- |
| while it is low, has never changed, and follows no fix | it changes |
| once a false one would explain a suspect's ranges | four ranges no longer say so |
| once it leaps, or five ranges keep fitting another height far better | the track ends |
"""

import math
from typing import Final

from skywatch.base.geo import Point
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.judging.timing.honest import FREE_M2
from skywatch.core.engine.judging.timing.ranges import USUAL_CEILING_M, Range
from skywatch.core.engine.tracking.records import Belief, Frame

ANY_M: Final = 7000.0
ANY_SIGMA_M: Final = 4000.0

_WEATHER_M, _WEATHER_SHARE = 100.0, 0.03  # one sigma between pressure altitude and height
_WEATHER_M2_S = 20.0
_CLIMB_M_S, _STEEPEST_M_S, _CLIMB_LASTS_S = 6.0, 100.0, 60.0
_LEANS = 2.0  # the freest fit is drawn towards `ANY_M`, and so shows only a part
_HIGH_AIRFIELD_M = 2000.0  # an encoder that is stuck from the start gives no more
_MOST_MISFIT, _LOUDEST_CHI2, _MISFIT_GAIN = 4.0, 20.0, 0.1


@inner
def note(belief: Belief, frame: Frame) -> None:
    """Height follows the altitude's changes."""
    if math.isnan(frame.altitude_m) or is_doubted(belief) or _may_be_stuck(belief, frame):
        return
    climbed_m, step_s = frame.altitude_m - belief.altitude_m, frame.time - belief.altitude_time
    belief.altitude_m, belief.altitude_time = frame.altitude_m, frame.time
    if step_s > _CLIMB_LASTS_S:
        belief.flights[0].time = belief.flights[1].time = 0.0  # it will be found at this height
    elif is_leap(climbed_m, step_s):
        belief.has_false_altitude, belief.altitude_time = True, 0.0
    else:
        for flight in belief.flights:
            flight.height_m += climbed_m


@inner
def is_leap(climbed_m: float, step_s: float) -> bool:
    return abs(climbed_m) > _STEEPEST_M_S * (1.0 + abs(step_s))


@inner
def weigh(belief: Belief, place: Point, ranges: Rows[Range], count: int, time: float) -> None:
    """Try it against a frame from near this place. That takes a range to spare."""
    belief.has_spare_range = count > 3
    if belief.has_spare_range and sigma_m(belief, time) < ANY_SIGMA_M:
        told = rg.sums_at(ranges, count, place, belief.altitude_m, sigma_m(belief, time))
        free = rg.sums_at(ranges, count, place, ANY_M, ANY_SIGMA_M)
        _note_lean(belief, told, free)
        told_chi2, free_chi2 = rg.solve(told, FREE_M2)[2], rg.solve(free, FREE_M2)[2]
        against = min(told_chi2 - free_chi2, _LOUDEST_CHI2) * (free_chi2 < 0.5 * told_chi2)
        belief.altitude_misfit += _MISFIT_GAIN * (against - belief.altitude_misfit)
        if belief.altitude_misfit > _MOST_MISFIT and count > 4:  # of four, one may be mistimed
            refute(belief)


@inner
def _note_lean(belief: Belief, told: rg.Sums, free: rg.Sums) -> None:
    """How far its altitude moves its place, and how much surer it makes that."""
    gain = _MISFIT_GAIN if belief.lean_east_m else 1.0
    with_it, without = rg.solve(told, FREE_M2), rg.solve(free, FREE_M2)
    belief.lean_east_m += gain * (with_it[0] - without[0] - belief.lean_east_m)
    belief.lean_north_m += gain * (with_it[1] - without[1] - belief.lean_north_m)
    surer_m = min(math.sqrt(max(rg.blur_m2(free) - rg.blur_m2(told), 0.0)), ANY_SIGMA_M)
    belief.surer_m += gain * (surer_m - belief.surer_m)


@inner
def note_slide(belief: Belief, place: Point, ranges: Rows[Range], count: int, time: float) -> None:
    """Three ranges fit a place at every height. A filter soon believes one, with no good reason."""
    is_told = time - belief.altitude_time < _CLIMB_LASTS_S and not belief.is_spoofed
    if count > 3 or is_told:
        belief.height_seen, belief.slide_m = time, 0.0
    elif count == 3:
        height_m, climbed_m = rg.altitude_m(place), 2.0 * _CLIMB_M_S * (time - belief.height_seen)
        belief.slide_m = 0.0
        for other_m in max(height_m - climbed_m, 0.0), min(height_m + climbed_m, USUAL_CEILING_M):
            east_m, north_m, _ = rg.solve(rg.sums_at(ranges, count, place, other_m, 0.0), FREE_M2)
            belief.slide_m = max(belief.slide_m, math.sqrt(east_m * east_m + north_m * north_m))
        belief.slide_m = rg.unbent_m(belief.slide_m, rg.typical_m(ranges, count))


@inner
def doubt_m(belief: Belief) -> float:
    """What its radius needs for its height. A spoofed altitude can pass for another place."""
    lean_m = math.sqrt(square(belief.lean_east_m, belief.lean_north_m))
    return max(belief.slide_m, (_LEANS * lean_m + belief.surer_m) * belief.is_spoofed)


@inner
def suspect(belief: Belief, is_suspected: bool) -> None:
    belief.is_spoofed = True
    if is_suspected and not is_doubted(belief):
        _forget(belief)
    if is_suspected or belief.has_spare_range:
        belief.has_suspect_altitude = is_suspected


@inner
def refute(belief: Belief) -> None:
    belief.has_false_altitude = True
    _forget(belief)


@inner
def highest_m(belief: Belief, height_m: float, unsure_m: float) -> float:
    """For ruling out places beyond the horizon, which a spoofed altitude must not do."""
    return max(height_m + 2.0 * unsure_m, USUAL_CEILING_M * belief.is_spoofed)


@inner
def is_doubted(belief: Belief) -> bool:
    return belief.has_false_altitude or belief.has_suspect_altitude


@inner
def _forget(belief: Belief) -> None:
    """So the aircraft is found afresh without it."""
    belief.altitude_time = belief.height_seen = 0.0
    belief.lean_east_m = belief.lean_north_m = belief.surer_m = 0.0
    belief.flights[0].time = belief.flights[1].time = 0.0


@inner
def sigma_m(belief: Belief, time: float) -> float:
    """Of its height at this time, going by the last altitude that was used."""
    unreported_s = abs(time - belief.altitude_time)
    return float(_WEATHER_M + _WEATHER_SHARE * belief.altitude_m + _CLIMB_M_S * unreported_s)


@inner
def prior_m(belief: Belief, height_m: float, time: float) -> tuple[float, float]:
    """How far above this height its altitude alone puts it, and the sigma of that."""
    if sigma_m(belief, time) < ANY_SIGMA_M:
        return belief.altitude_m - height_m, sigma_m(belief, time)
    return ANY_M - height_m, ANY_SIGMA_M


@inner
def climb_m2_s(belief: Belief, time: float) -> float:
    """How fast the variance of its height grows."""
    unreported_s = min(abs(time - belief.altitude_time), _CLIMB_LASTS_S)
    return float(_WEATHER_M2_S + 2.0 * _CLIMB_M_S * _CLIMB_M_S * unreported_s)


@inner
def _may_be_stuck(belief: Belief, frame: Frame) -> bool:
    if belief.altitude_time or frame.altitude_m > _HIGH_AIRFIELD_M:
        return False
    if not belief.has_given_altitude:
        belief.has_given_altitude, belief.first_altitude_m = True, frame.altitude_m
    return bool(frame.altitude_m == belief.first_altitude_m)
