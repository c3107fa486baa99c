"""Whether arrival times bear out the claimed altitude.

Height shows only in the ranges of receivers that look steeply up at the aircraft, and the nearest
of them says far more than the rest. So it is estimated twice, with and without each message's
steepest receiver, and both estimates must agree that it is wrong. Or else the claim itself is the
second witness, by an impossible step.
"""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.timing import ranges as rg

HEIGHT = np.dtype(
    [
        ("time", "f8"),
        ("confirmed", "f8"),  # when it was last shown to be about right
        ("claimed", "f8"),  # when `alt_m` was
        ("stepped", "f8"),  # when the claim last changed faster than an aircraft can
        ("alt_m", "f4"),
        ("before_step_m", "f4"),
        # Fading sums: with every receiver, and without the steepest.
        *((name, "f4", 2) for name in ("messages", "information", "pull")),
    ],
    align=True,
)

_ALL, _REST = 0, 1
_MEMORY_S = 8.0
_LEVEL_M2 = 250.0**2  # an honest horizontal error, which can pass for one of height
_WEATHER_M = 1000.0  # pressure altitude can be this far from height
_LEAST_ERROR_M = 3000.0
_INDEPENDENT = 2.0  # the most messages that the sums are worth, since errors last
_LEAST_MESSAGES = 4.0
_SIGMAS, _SIGMAS_OF_REST, _SIGMAS_AFTER_STEP = 4.0, 2.0, 2.5
_STEP_M, _CLIMB_M_S = 2000.0, 100.0
_STEP_TELLS_S = 120.0


@inner
def note_claim(height: Record, alt_m: float, time: float) -> None:
    most_m = _STEP_M + _CLIMB_M_S * (time - height.claimed)
    if abs(alt_m - height.alt_m) > most_m:
        undone = has_stepped(height, time) and abs(alt_m - height.before_step_m) < most_m
        height.stepped, height.before_step_m = 0.0 if undone else time, height.alt_m
        height.time = 0.0  # which fades the sums to nothing
    height.alt_m, height.claimed = alt_m, time


@inner
def has_stepped(height: Record, time: float) -> bool:
    """Whether the altitude has lately made an impossible step, and has not been confirmed since."""
    return bool(time - height.stepped < _STEP_TELLS_S and height.confirmed <= height.stepped)


@inner
def weigh(height: Record, ranges: Array, count: int, time: float) -> float:
    """Add a message's aimed ranges. Returns the error of height if that is proved, or else 0."""
    if count < 3 or time < height.stepped:
        return 0.0
    fade = 1.0 / (1.0 + max(time - height.time, 0.0) / _MEMORY_S)
    height.time = max(height.time, time)
    for row in range(2):
        height.messages[row] *= fade
        height.information[row] *= fade
        height.pull[row] *= fade
    if not _add(height, _ALL, ranges, count, -1):
        return 0.0
    error_m, sigma_m = _estimate(height, _ALL)
    if abs(error_m) + 2.0 * sigma_m < _LEAST_ERROR_M:
        height.confirmed = time
    if abs(error_m) < _LEAST_ERROR_M or height.messages[_ALL] < _LEAST_MESSAGES:
        return 0.0
    if has_stepped(height, time):
        stayed = error_m * (height.before_step_m - height.alt_m) > 0.0
        return abs(error_m) if stayed and abs(error_m) > _SIGMAS_AFTER_STEP * sigma_m else 0.0
    steepest = 0
    for index in range(count):
        steepest = index if ranges[index].up > ranges[steepest].up else steepest
    if not _add(height, _REST, ranges, count, steepest):
        return 0.0
    rest_m, rest_sigma_m = _estimate(height, _REST)
    rest_m *= math.copysign(1.0, error_m)
    proved = abs(error_m) - _WEATHER_M > _SIGMAS * sigma_m
    seconded = rest_m > max(_LEAST_ERROR_M, _WEATHER_M + _SIGMAS_OF_REST * rest_sigma_m)
    return abs(error_m) if proved and seconded and height.messages[_REST] > _LEAST_MESSAGES else 0.0


@inner
def _estimate(height: Record, row: int) -> tuple[float, float]:
    information, messages = height.information[row] + 1e-12, float(height.messages[row])
    worth = min(_INDEPENDENT / messages, 1.0)
    return height.pull[row] / information, 1.0 / math.sqrt(information * worth)


@inner
def _add(height: Record, row: int, ranges: Array, count: int, left_out: int) -> bool:
    """Fit the time of sending, a level offset and the height. False if even that does not fit."""
    weight = east = north = up = residual_m = 0.0
    for index in range(count):
        entry = ranges[index]
        w = (index != left_out) / entry.variance_m2
        weight, east, north = weight + w, east + w * entry.east, north + w * entry.north
        up, residual_m = up + w * entry.up, residual_m + w * entry.residual_m
    ee = en = nn = er = nr = rr = eu = nu = uu = ur = 0.0
    for index in range(count):
        entry = ranges[index]
        w = (index != left_out) / entry.variance_m2
        e, n = entry.east - east / weight, entry.north - north / weight
        u, r = entry.up - up / weight, entry.residual_m - residual_m / weight
        ee, en, nn = ee + w * e * e, en + w * e * n, nn + w * n * n
        er, nr, rr = er + w * e * r, nr + w * n * r, rr + w * r * r
        eu, nu, uu, ur = eu + w * e * u, nu + w * n * u, uu + w * u * u, ur + w * u * r
    as_east, as_north, information = rg.solve((ee, en, nn, eu, nu, uu, 0.0), _LEVEL_M2)
    pull = ur - as_east * er - as_north * nr
    chi2 = rg.solve((ee, en, nn, er, nr, rr, 0.0), _LEVEL_M2)[2]
    if not information > 0.0 or chi2 - pull * pull / information > 4.0 + 2.0 * count:
        return False
    if abs(pull) > 20e3 * information + 4.0 * math.sqrt(information):  # no aircraft is that high
        return False
    height.messages[row] += 1.0
    height.information[row] += information
    height.pull[row] += pull
    return True
