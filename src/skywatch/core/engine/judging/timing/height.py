"""Whether arrival times bear out the claimed altitude.

Height shows only in the ranges of receivers that look steeply up at the aircraft, and the nearest
of them says far more than the rest. So it is estimated twice, with and without each message's
most damning range, and both estimates must agree that it is wrong. Or else the claim itself is the
second witness, by an impossible step.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, Annotated

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Row, Rows
from skywatch.core.engine.judging.timing import errors
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.honest import is_barometric
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.sequencing.position import cpr

if TYPE_CHECKING:  # its records contain those of this folder
    from skywatch.core.engine.judging.records import Track


class Altitude(Row):
    """What a track has claimed."""

    claimed: Float64  # when `alt_m` was
    stepped: Float64  # when it last changed faster than an aircraft can; 0 once confirmed
    alt_m: Float32
    before_step_m: Float32
    is_barometric: bool


class Height(Row):
    """What its arrival times say."""

    time: Float64
    confirmed: Float64  # when the altitude was last shown to be about right
    suspected: Float64  # when the claimed place last fitted only at another height
    doubted: Float64  # and by more than wrong heights of sites could feign
    refuted_s: Float32  # for how long both estimates have been against it
    # Fading sums: with every receiver, and without the most damning.
    messages: Annotated[Rows[Float32], 2]
    information: Annotated[Rows[Float32], 2]
    pull: Annotated[Rows[Float32], 2]


_ALL, _REST = 0, 1
_MEMORY_S = 8.0
_LEVEL_M2 = 250.0**2  # an honest horizontal error, which can pass for one of height
_WEATHER_M = 1000.0  # pressure altitude can be this far from height
_LEAST_ERROR_M, _LEAST_UNANNOUNCED_M = 3000.0, 4000.0
_SITE_HEIGHTS = 3.0  # the error that sites could feign, if all their heights were typed in feet
_BENT_M = 600.0  # a wrong site nearby can put clocks less than this apart, for minutes
_MOST_ERROR_M = 16_000.0
_INDEPENDENT = 2.0  # the most messages that the sums are worth, since errors last
_LEAST_MESSAGES = 3.5
_SIGMAS, _SIGMAS_OF_REST, _SIGMAS_AFTER_STEP = 4.0, 2.0, 2.5
_PATIENCE_S = 12.0  # a few hundred metres of clock error looks the same, and takes this to mend
_STEP_M, _CLIMB_M_S = 2000.0, 100.0
_STEP_TELLS_S = 120.0
_RULED_OUT_SIGMAS = 2.0


@inner
def note_claim(track: Track, body: int, time: float) -> None:
    """A GNSS height, whose scale is disputed, is followed only if the track gives no other."""
    altitude, alt_m, barometric = track.altitude, cpr.altitude_m(body), is_barometric(body)
    if math.isnan(alt_m) or (altitude.is_barometric and not barometric):
        return
    if barometric and not altitude.is_barometric:
        altitude.is_barometric, altitude.alt_m, altitude.stepped = True, alt_m, 0.0
    most_m = _STEP_M + _CLIMB_M_S * (time - altitude.claimed)
    if abs(alt_m - altitude.alt_m) > most_m:
        undone = has_stepped(track, time) and abs(alt_m - altitude.before_step_m) < most_m
        altitude.stepped, altitude.before_step_m = 0.0 if undone else time, altitude.alt_m
        track.height.time = 0.0  # which fades the sums to nothing
    altitude.alt_m, altitude.claimed = alt_m, time


@inner
def has_stepped(track: Track, time: float) -> bool:
    """Whether the altitude has lately made an impossible step, and has not been confirmed since."""
    return time - track.altitude.stepped < _STEP_TELLS_S


@inner
def is_suspected(track: Track, time: float) -> bool:
    """Whether a false altitude, at the true position, would give its latest arrival times."""
    return time - track.height.suspected < _MEMORY_S


@inner
def is_doubted(track: Track, time: float) -> bool:
    """Whether learning should do without its altitude, lest the clocks come to bear it out."""
    return time - track.height.doubted < _MEMORY_S


@inner
def resolution_m(track: Track, time: float) -> float:
    """The error of its claimed altitude that arrival times rule out, which may be infinite.

    A range grows as the square of the height, so a straight line understates an error downwards.
    """
    height, alt_m = track.height, max(float(track.altitude.alt_m), 0.0)
    age_s = max(time - height.time, 0.0)
    if not (track.altitude.is_barometric and height.messages[_ALL] > 0.5) or age_s > _MEMORY_S:
        return math.inf
    error_m, sigma_m = _estimate(height, _ALL)
    higher_m, lower_m = _RULED_OUT_SIGMAS * sigma_m + error_m, _RULED_OUT_SIGMAS * sigma_m - error_m
    lowest_m = math.sqrt(max(alt_m * (alt_m - 2.0 * lower_m), 0.0))
    most_m = max(higher_m, lower_m, alt_m - lowest_m) + _WEATHER_M
    most_m = max(most_m, _STEP_M)  # a smaller step shows only as the sums fade
    return float(most_m) if most_m < max(alt_m, rg.USUAL_CEILING_M - alt_m) else math.inf


@inner
def weigh(track: Track, ranges: Rows[Range], count: int, time: float) -> float:
    """Add a message's aimed ranges. Returns the least error of height if one is proved, else 0."""
    height, altitude = track.height, track.altitude
    if count < 3 or time < altitude.stepped:
        return 0.0
    step_s = max(time - height.time, 0.0)
    height.time, fade = max(height.time, time), 1.0 / (1.0 + step_s / _MEMORY_S)
    for row in range(2):
        height.messages[row] *= fade
        height.information[row] *= fade
        height.pull[row] *= fade
    if not _add(height, _ALL, ranges, count, -1):
        return 0.0
    error_m, sigma_m = _estimate(height, _ALL)
    if abs(error_m) + 2.0 * sigma_m < _LEAST_ERROR_M:
        height.confirmed, altitude.stepped = time, 0.0
    flyable = 0.0 < altitude.alt_m + error_m < rg.HIGHEST_M
    if flyable and abs(error_m) > _WEATHER_M + sigma_m and height.messages[_ALL] > _LEAST_MESSAGES:
        height.suspected = time
        if abs(error_m) > _SITE_HEIGHTS * _highest_site_m(ranges[:count]):
            height.doubted = time
    possible = _LEAST_ERROR_M < abs(error_m) < _MOST_ERROR_M
    if not possible or height.messages[_ALL] < _LEAST_MESSAGES:
        height.refuted_s = 0.0
        return 0.0
    if has_stepped(track, time):
        step_m = float(altitude.before_step_m - altitude.alt_m)
        stayed = error_m * step_m > 0.0 and abs(error_m) > _SIGMAS_AFTER_STEP * sigma_m
        return abs(step_m) if stayed else 0.0
    least_m = max(_WEATHER_M + _SIGMAS * sigma_m, _LEAST_UNANNOUNCED_M)
    clear = abs(error_m) > max(least_m, _SITE_HEIGHTS * _highest_site_m(ranges[:count]))
    clear &= -_LEAST_ERROR_M < altitude.alt_m + error_m < rg.HIGHEST_M  # else it is wrong sites
    clear = clear and _is_beyond_echoes(ranges[:count], abs(error_m))
    clear &= count > 3  # three fit some other place just as well
    if not (clear and _is_seconded(height, ranges, count, error_m)):
        return 0.0
    height.refuted_s += min(step_s, 2.0)
    if height.refuted_s <= _PATIENCE_S:
        return 0.0
    return _least_error_m(error_m, sigma_m, altitude.alt_m - _highest_site_m(ranges[:count]))


@inner
def _least_error_m(error_m: float, sigma_m: float, above_sites_m: float) -> float:
    """A range grows as the square of the height, so a straight line overstates an error upwards."""
    least_m, above_m = abs(error_m) - 2.0 * sigma_m, max(above_sites_m, 0.0)
    if error_m > 0.0:
        least_m = math.sqrt(above_m * (above_m + 2.0 * least_m)) - above_m
    return max(least_m - _WEATHER_M, _WEATHER_M)


@inner
def _highest_site_m(ranges: Rows[Range]) -> float:
    highest_m = 0.0
    for entry in ranges:
        highest_m = max(highest_m, rg.altitude_m((entry.x, entry.y, entry.z)))
    return highest_m


@inner
def _is_beyond_echoes(ranges: Rows[Range], error_m: float) -> bool:
    """Whether this error of height parts the ranges by more than echoes at the steep ones would."""
    steepest, flattest = ranges[0], ranges[0]
    for entry in ranges:
        steepest = entry if entry.up > steepest.up else steepest
        flattest = entry if entry.up < flattest.up else flattest
    echo_m = errors.echo_m(steepest.clock, steepest.east, steepest.north)
    least_m = echo_m + errors.noise_m(steepest.variance_m2 + flattest.variance_m2)
    return error_m * (steepest.up - flattest.up) > max(least_m, _BENT_M)


@inner
def _is_seconded(height: Height, ranges: Rows[Range], count: int, error_m: float) -> bool:
    """Add the message without its most damning range, and say whether the rest show the error."""
    sign, damning, least = math.copysign(1.0, error_m), 0, math.inf
    for index in range(count):
        pull, information, _ = _fit(ranges, count, index)
        sigmas = sign * pull / math.sqrt(max(information, 1e-15))
        if sigmas < least:
            damning, least = index, sigmas
    if not _add(height, _REST, ranges, count, damning):
        return False
    rest_m, sigma_m = _estimate(height, _REST)
    return sign * rest_m > max(_LEAST_ERROR_M, _WEATHER_M + _SIGMAS_OF_REST * sigma_m)


@inner
def _estimate(height: Height, row: int) -> tuple[float, float]:
    information, messages = height.information[row] + 1e-12, float(height.messages[row])
    worth = min(_INDEPENDENT / messages, 1.0)
    return height.pull[row] / information, 1.0 / math.sqrt(information * worth)


@inner
def _add(height: Height, row: int, ranges: Rows[Range], count: int, left_out: int) -> bool:
    """Add a message to these sums. Returns False if no height makes it fit."""
    pull, information, chi2 = _fit(ranges, count, left_out)
    if not information > 0.0 or chi2 - pull * pull / information > 4.0 + 2.0 * count:
        return False
    if abs(pull) > _MOST_ERROR_M * information + 3.0 * math.sqrt(information):
        return False  # a mistimed copy
    height.messages[row] += 1.0
    height.information[row] += information
    height.pull[row] += pull
    return True


@inner
def _fit(ranges: Rows[Range], count: int, left_out: int) -> tuple[float, float, float]:
    """The pull on the height, the information about it, and the chi-square at the claimed one.

    The time of sending and a level offset are fitted first.
    """
    weight = east = north = up = residual_m = 0.0
    for index in range(count):
        entry = ranges[index]
        w = (index != left_out) * entry.weight
        weight, east, north = weight + w, east + w * entry.east, north + w * entry.north
        up, residual_m = up + w * entry.up, residual_m + w * entry.residual_m
    ee = en = nn = er = nr = rr = eu = nu = uu = ur = 0.0
    for index in range(count):
        entry = ranges[index]
        w = (index != left_out) * entry.weight
        e, n = entry.east - east / weight, entry.north - north / weight
        u, r = entry.up - up / weight, entry.residual_m - residual_m / weight
        ee, en, nn = ee + w * e * e, en + w * e * n, nn + w * n * n
        er, nr, rr = er + w * e * r, nr + w * n * r, rr + w * r * r
        eu, nu, uu, ur = eu + w * e * u, nu + w * n * u, uu + w * u * u, ur + w * u * r
    as_east, as_north, information = rg.solve((ee, en, nn, eu, nu, uu, 0.0), _LEVEL_M2)
    pull = ur - as_east * er - as_north * nr
    return pull, information, rg.solve((ee, en, nn, er, nr, rr, 0.0), _LEVEL_M2)[2]
