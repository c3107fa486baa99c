"""How far errors that last could have moved a flight, with its frames fitting as they do.

A filter averages noise away, but takes a range that errs lastingly for a move. Other hearers show
that error only if they look from a like direction, which among three is never. So the mean of the
latest frames is fitted afresh, with each hearer's error left free in turn, as in a satellite
receiver's integrity monitor. An error that they cannot show is bounded by what calibration can
miss. See journal/bugs/sick-clock-misplaces-tracks.md.
"""

import math
from typing import Annotated

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Int32, Row, Rows
from skywatch.core.engine.judging.timing import errors
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.judging.timing.honest import FREE_M2
from skywatch.core.engine.judging.timing.ranges import Range


class Lever(Row):
    """What one hearer does to the fit. The last four are means over the latest frames."""

    receiver: Int32
    unseen_m: Float32  # the error that it can have, although calibration vouches for it
    lasting_m2: Float32  # the stated variance of its line and its site
    east: Float32  # the pull on the place, for each metre of its error
    north: Float32
    information: Float32  # about its error, if the place were known
    pull: Float32  # on that error


class Exposure(Row):
    frames: Float64  # a fading count of those in the means
    sums: Annotated[Rows[Float64], 5]  # the information and pull of `Sums`
    levers: Annotated[Rows[Lever], 10]


_MEMORY_S = 3.0
_SHOWN_SIGMAS = 0.7  # of one frame, which is about two of a mean
_STATED_SIGMAS = 2.45
_MOST_STATED_M2 = 500.0**2  # a vaguer range, as across a seam, is weighed as lasting already


@inner
def note(
    exposure: Exposure, ranges: Rows[Range], higher_m: float, sigma_m: float, step_s: float
) -> None:
    """Add a frame's ranges, whose aim is below the height's prior by `higher_m`, to `sigma_m`.

    The filter's own height will not do, since a wrong range may have led it.
    """
    for entry in ranges:
        entry.tilt_m = _rise(entry, higher_m) * sigma_m
        entry.residual_m -= _rise(entry, higher_m) * higher_m
    sums, centre = rg.total(ranges, len(ranges))
    newness = _fade(exposure, step_s)
    for index, value in enumerate(sums[:5]):
        exposure.sums[index] += newness * (value - exposure.sums[index])
    for index, entry in enumerate(ranges):
        east, north, residual_m, weight = rg.against_others(ranges, index, centre)
        lever, share = _lever_of(exposure, entry.receiver), newness * entry.weight
        lever.unseen_m = errors.unseen_m(entry.clock, entry.east, entry.north)
        lever.lasting_m2 = 1.0 / entry.weight - entry.variance_m2 + entry.clock.bias_m**2
        lever.east, lever.north = lever.east + share * east, lever.north + share * north
        lever.information += share * entry.weight / weight
        lever.pull += share * residual_m
        entry.residual_m += _rise(entry, higher_m) * higher_m


@inner
def radius_m(exposure: Exposure) -> float:
    """What stated errors may have moved it by, with the most that any one hearer may have."""
    ee, en, nn, east_pull, north_pull = exposure.sums
    east_m, north_m, _ = rg.solve((ee, en, nn, east_pull, north_pull, 0.0, 0.0), FREE_M2)
    most_m = stated_m2 = 0.0
    for lever in exposure.levers:
        own = ee, en, nn, float(lever.east), float(lever.north), 0.0, 0.0
        east, north, less = rg.solve(own, FREE_M2)  # the move, for each metre of its error
        sigma_m = 1.0 / math.sqrt(max(lever.information + less, 1e-12))
        shown_m = abs(lever.pull - east * east_pull - north * north_pull) * sigma_m * sigma_m
        error_m = shown_m + sigma_m
        if shown_m < _SHOWN_SIGMAS * sigma_m:
            error_m = min(error_m, lever.unseen_m)
        most_m = max(most_m, error_m * math.sqrt(square(east, north)))
        stated_m2 += min(lever.lasting_m2, _MOST_STATED_M2) * square(east, north)
    most_m += math.sqrt(square(east_m, north_m))  # from the filter's place to that of the means
    return math.sqrt(most_m * most_m + _STATED_SIGMAS * _STATED_SIGMAS * stated_m2)


@inner
def _fade(exposure: Exposure, step_s: float) -> float:
    """Make room in the levers for another frame. Returns its share of the means."""
    exposure.frames = 1.0 + exposure.frames / (1.0 + step_s / _MEMORY_S)
    kept = 1.0 - 1.0 / exposure.frames
    for lever in exposure.levers:
        lever.east, lever.north = kept * lever.east, kept * lever.north
        lever.information, lever.pull = kept * lever.information, kept * lever.pull
    return 1.0 - kept


@inner
def _rise(entry: Range, higher_m: float) -> float:
    """What each metre of this climb adds to the range, which grows as the square of the height."""
    return entry.up + 0.5 * higher_m / entry.distance_m


@inner
def _lever_of(exposure: Exposure, receiver: int) -> Lever:
    """Its own, or else that of whoever matters least."""
    least = exposure.levers[0]
    for lever in exposure.levers:
        if lever.receiver == receiver:
            return lever
        least = lever if lever.information < least.information else least
    least.receiver, least.east, least.north, least.information, least.pull = receiver, 0, 0, 0, 0
    return least
