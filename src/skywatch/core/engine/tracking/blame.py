"""Clocks that a tracked aircraft's own frames show to be wrong, before any other aircraft does.

A frame that does not fit blames a clock that is already known to be that far out. Failing that it
blames each that could alone be the cause, or else all of them. A clock that is blamed twice is
doubted by as much as it would have to be out. So a track that cannot tell which clock is wrong has
a radius that holds the place without each of them.
"""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.honest import FREE_M2
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.tracking import flight as flights
from skywatch.core.engine.tracking.flight import Flight
from skywatch.core.engine.tracking.kalman import EAST, NORTH, UP
from skywatch.core.engine.tracking.records import Blamed

_DOUBTED, _MOST_STRIKES = 2, 5  # strikes; some decoders mistime one frame in ten
_FITS_CHI2 = 2.5  # and one for each degree of freedom
_GROWN = 1.25  # times the error that it was blamed for, beyond which others are in question again
_REMEMBERED_S = 60.0  # by when other aircraft have either mended the clock or ceased to vouch
_LASTING = 9.0  # on the variance, since the filter would average the error away


@inner
def doubt_m2(blamed: Rows[Blamed], receiver: int, time: float) -> float:
    """What to add to the variance of this receiver's ranges."""
    for seat in blamed:
        if _holds(seat, receiver, time) and seat.strikes >= _DOUBTED:
            return _LASTING * float(seat.error_m) * float(seat.error_m)
    return 0.0


@inner
def weigh(blamed: Rows[Blamed], ranges: Rows[Range], ahead: Flight, time: float) -> None:
    """Take in the ranges of a frame, as they were aimed at this prediction of its place.

    They are first tried only against each other, since a wrong clock may have led the prediction.
    """
    height_m = math.sqrt(flights.covariance(ahead, UP, UP))
    for entry in ranges:
        entry.weight = 1.0 / (1.0 / entry.weight - doubt_m2(blamed, entry.receiver, time))
        entry.tilt_m = entry.up * height_m
    sums, centre = rg.total(ranges, len(ranges))
    agree = _fits(sums)
    if agree:
        sums = rg.add(sums, _as_sums(ahead), 1.0)
    causes, known, strikes = 0, 0, 1
    for index, entry in enumerate(ranges[: 0 if _fits(sums) else len(ranges)]):
        if _fits(rg.add(sums, rg.share(ranges, index, centre), -1.0)):
            error_m = _error_m(ranges, index, sums, centre)
            causes |= 1 << index
            if not agree and doubt_m2(blamed, entry.receiver, time):
                strikes = _DOUBTED  # if it has outgrown its blame, that may never have been its own
            known |= (error_m < _GROWN * _known_m(blamed, entry.receiver, time)) << index
    if not (causes or agree):
        causes = -1
    for index, entry in enumerate(ranges):
        if (known or causes) >> index & 1:
            error_m = 0.0 if known else _error_m(ranges, index, sums, centre)
            _strike(blamed, entry.receiver, 1 if known else strikes, error_m, time)
        elif not causes >> index & 1:
            for seat in blamed:
                is_cleared = len(ranges) > 3 or seat.strikes < _DOUBTED
                seat.strikes -= is_cleared and _holds(seat, entry.receiver, time)


@inner
def _as_sums(ahead: Flight) -> rg.Sums:
    """A prediction, as two more measurements of the offset from it."""
    ee, nn = flights.covariance(ahead, EAST, EAST), flights.covariance(ahead, NORTH, NORTH)
    en = flights.covariance(ahead, EAST, NORTH)
    scale = 1.0 / (ee * nn - en * en)
    return nn * scale, -en * scale, ee * scale, 0.0, 0.0, 0.0, 2.0


@inner
def _fits(sums: rg.Sums) -> bool:
    """Loosely, since it takes two strikes. Two degrees of freedom go to the place."""
    return rg.solve(sums, FREE_M2)[2] < _FITS_CHI2 + max(sums[6] - 2.0, 0.0)


@inner
def _error_m(ranges: Rows[Range], index: int, sums: rg.Sums, centre: rg.Centre) -> float:
    """By how much one range is out, at the place that the rest of these sums give."""
    east_m, north_m, _ = rg.solve(rg.add(sums, rg.share(ranges, index, centre), -1.0), FREE_M2)
    own_m = others_m = weight = 0.0
    for place, entry in enumerate(ranges):
        left_m = entry.residual_m - entry.east * east_m - entry.north * north_m
        if place == index:
            own_m = left_m
        else:
            others_m, weight = others_m + entry.weight * left_m, weight + entry.weight
    return abs(own_m - others_m / weight)


@inner
def _known_m(blamed: Rows[Blamed], receiver: int, time: float) -> float:
    """The error that it has been blamed for, or 0."""
    known_m = 0.0
    for seat in blamed:
        known_m += seat.error_m * _holds(seat, receiver, time)
    return known_m


@inner
def _strike(blamed: Rows[Blamed], receiver: int, strikes: int, error_m: float, time: float) -> None:
    """It takes its own seat, or else that of whoever was blamed least lately."""
    own, oldest = blamed[0], math.inf
    for seat in blamed:
        since = -1.0 if _holds(seat, receiver, time) else seat.time * (seat.strikes > 0)
        if since < oldest:
            own, oldest = seat, since
    if not _holds(own, receiver, time):
        own.receiver, own.strikes, own.error_m = receiver, 0, 0.0
    own.time, own.strikes = time, min(own.strikes + strikes, _MOST_STRIKES)
    own.error_m = error_m or own.error_m


@inner
def _holds(seat: Blamed, receiver: int, time: float) -> bool:
    return seat.receiver == receiver and seat.strikes > 0 and time < seat.time + _REMEMBERED_S
