"""An aircraft's flight as arrival times show it.

Two Kalman filters run side by side, one for steady flight and one for turns, and are weighed by
how well each predicts (Blom and Bar-Shalom's interacting multiple models). They take ranges and
not fixes, so a frame that only two receivers heard counts too. See journal/tracks-filter.md.
"""

import math
from typing import TypeAlias

from skywatch.base.exact import exp
from skywatch.base.geo import Point, east_north_up, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Float64, Row, Rows, dtype_of
from skywatch.core.engine.judging.timing import doubts, seams
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.tracking import kalman
from skywatch.core.engine.tracking.exposure import Exposure
from skywatch.core.engine.tracking.kalman import ACCELERATION, EAST, NORTH, SPEED, UP, Estimate


class Flight(Row):
    time: Float64  # of the last frame that it took; 0 if there is no flight
    x: Float64  # where it was then, which is also the origin of its estimates
    y: Float64
    z: Float64
    height_m: Float64
    turning_share: Float64  # the chance that it is turning
    misfit: Float64  # the recent chi-square for each degree of freedom
    pace: Float64  # frames a second, lately
    steady: Estimate
    turning: Estimate
    exposure: Exposure


FLIGHT = dtype_of(Flight)

_Line: TypeAlias = tuple[Point, float]
"""What `kalman.observe` takes."""

_STEADY_M2_S3 = 0.3
_TURNING_M2_S5 = 1.0
_TURN_M2_S4 = 9.0
_STEADY_LASTS_S, _TURN_LASTS_S = 30.0, 30.0
_ANY_SPEED_M2_S2 = 170.0**2
_PACE_S = 2.0
_MISFIT_GAIN = 0.03  # for each degree of freedom


@inner
def start(flight: Flight, place: Point, radius_m: float, height_m2: float, time: float) -> None:
    flight.x, flight.y, flight.z = place
    flight.time, flight.height_m, flight.pace = time, rg.altitude_m(place), 0.0
    flight.turning_share, flight.misfit = _TURN_LASTS_S / (_TURN_LASTS_S + _STEADY_LASTS_S), 1.0
    flight.exposure.frames = 0.0
    for estimate in (flight.steady, flight.turning):
        kalman.clear(estimate, UP, height_m2)
        for axis in (EAST, NORTH):
            kalman.clear(estimate, axis, radius_m * radius_m)
            kalman.clear(estimate, SPEED + axis, _ANY_SPEED_M2_S2)
            kalman.clear(estimate, ACCELERATION + axis, _TURN_M2_S4)


@inner
def fly_on(flight: Flight, time: float, climbed_m2: float) -> None:
    """Predict it at a later time, by which the variance of its height has grown so much."""
    step_s, share = max(time - flight.time, 1e-3), flight.turning_share
    begun = (1.0 - share) * step_s / (step_s + _STEADY_LASTS_S)
    ended = share * step_s / (step_s + _TURN_LASTS_S)
    flight.time, flight.turning_share = max(time, flight.time), share + begun - ended
    flight.pace = (_PACE_S * flight.pace + 1.0) / (_PACE_S + step_s)
    steady, turning = flight.steady, flight.turning
    kalman.exchange(
        steady, turning, ended / (1.0 - flight.turning_share), begun / flight.turning_share
    )
    for axis in (EAST, NORTH):
        speed, acceleration = SPEED + axis, ACCELERATION + axis
        for estimate in (steady, turning):
            kalman.add(estimate, axis, speed, step_s)
            kalman.shake(estimate, axis, speed, _STEADY_M2_S3, step_s)
        kalman.clear(steady, acceleration, _TURN_M2_S4)  # a turn may begin either way
        turning.covariance[acceleration, acceleration] += _TURNING_M2_S5 * step_s
        kalman.add(turning, axis, acceleration, 0.5 * step_s * step_s)
        kalman.add(turning, speed, acceleration, step_s)
        kalman.add(turning, acceleration, acceleration, -step_s / (step_s + _TURN_LASTS_S))
    steady.covariance[UP, UP] += climbed_m2
    turning.covariance[UP, UP] += climbed_m2
    _recentre(flight)


@inner
def take(flight: Flight, ranges: Rows[Range], count: int) -> float:
    """Take in one frame's ranges, however badly they fit. Returns their chi-square."""
    rg.aim(ranges, count, place(flight), 0.0)
    doubts.allow_for_sites(ranges, count)
    seams.allow_for_clocks(ranges, count)
    rg.loosen(ranges, count, sigma(flight, EAST))
    lines, unexplained = _lines(ranges[:count])
    steady_chi2, steady_spread = _observe(flight.steady, lines)
    turning_chi2, turning_spread = _observe(flight.turning, lines)
    least = min(steady_chi2, turning_chi2)
    steady = (1.0 - flight.turning_share) * exp(0.5 * (least - steady_chi2)) / steady_spread
    turning = flight.turning_share * exp(0.5 * (least - turning_chi2)) / turning_spread
    flight.turning_share = turning / (steady + turning)
    flight.misfit += (
        _MISFIT_GAIN * min(count - 1, 5) * ((unexplained + least) / (count - 1) - flight.misfit)
    )
    _recentre(flight)
    return unexplained + least


@inner
def place(flight: Flight) -> Point:
    return flight.x, flight.y, flight.z


@inner
def mean(flight: Flight, state: int) -> float:
    steady = flight.steady.mean[state]
    return steady + flight.turning_share * (flight.turning.mean[state] - steady)


@inner
def sigma(flight: Flight, east: int) -> float:
    """Of its place, or with `SPEED` of its velocity, in the direction that is known worst."""
    ee, nn = covariance(flight, east, east), covariance(flight, east + 1, east + 1)
    en, half = covariance(flight, east, east + 1), 0.5 * (ee - nn)
    return math.sqrt(0.5 * (ee + nn) + math.sqrt(half * half + en * en))


@inner
def covariance(flight: Flight, row: int, column: int) -> float:
    steady, turning, share = flight.steady, flight.turning, flight.turning_share
    apart = (steady.mean[row] - turning.mean[row]) * (steady.mean[column] - turning.mean[column])
    within = (1.0 - share) * steady.covariance[row, column]
    return within + share * (turning.covariance[row, column] + (1.0 - share) * apart)


@inner
def _observe(estimate: Estimate, lines: tuple[_Line, _Line, _Line]) -> tuple[float, float]:
    """The chi-square, and the volume over which the prediction was spread."""
    total, volume = 0.0, 1.0
    for along, value in lines:
        chi2, variance = kalman.observe(estimate, along, value)
        total, volume = total + chi2, volume * variance
    return total, math.sqrt(volume)


@inner
def _lines(ranges: Rows[Range]) -> tuple[tuple[_Line, _Line, _Line], float]:
    """All that aimed ranges say of the position, as three independent measurements.

    The time of sending is taken out, and what is left is factored by Cholesky's method. Also
    returns the chi-square that no position explains.
    """
    weight = east = north = up = residual_m = 0.0
    for entry in ranges:
        w = entry.weight
        weight, east, north = weight + w, east + w * entry.east, north + w * entry.north
        up, residual_m = up + w * entry.up, residual_m + w * entry.residual_m
    ee = nn = uu = 1e-13  # so that a direction that no range sees divides nothing by zero
    en = eu = nu = er = nr = ur = rr = 0.0
    for entry in ranges:
        w, e, n = entry.weight, entry.east - east / weight, entry.north - north / weight
        u, r = entry.up - up / weight, entry.residual_m - residual_m / weight
        ee, en, eu, er = ee + w * e * e, en + w * e * n, eu + w * e * u, er + w * e * r
        nn, nu, nr = nn + w * n * n, nu + w * n * u, nr + w * n * r
        uu, ur, rr = uu + w * u * u, ur + w * u * r, rr + w * r * r
    a = math.sqrt(ee)
    an, au, ar = en / a, eu / a, er / a
    b = math.sqrt(nn - an * an)
    bu, br = (nu - an * au) / b, (nr - an * ar) / b
    c = math.sqrt(max(uu - au * au - bu * bu, 1e-13))
    cr = (ur - au * ar - bu * br) / c
    lines = ((a, an, au), ar), ((0.0, b, bu), br), ((0.0, 0.0, c), cr)
    return lines, max(rr - ar * ar - br * br - cr * cr, 0.0)


@inner
def _recentre(flight: Flight) -> None:
    """Move the origin to where the aircraft now seems to be."""
    east, north, up = east_north_up(place(flight))
    offsets = mean(flight, EAST), mean(flight, NORTH), mean(flight, UP)
    for axis, offset_m in enumerate(offsets):
        flight.steady.mean[axis] -= offset_m
        flight.turning.mean[axis] -= offset_m
    flight.height_m = min(max(flight.height_m + offsets[UP], 0.0), rg.HIGHEST_M)
    level = moved(moved(place(flight), east, offsets[EAST]), north, offsets[NORTH])
    flight.x, flight.y, flight.z = moved(level, up, flight.height_m - rg.altitude_m(level))
