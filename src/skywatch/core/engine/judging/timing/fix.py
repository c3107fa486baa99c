"""Multilateration: where one message was really sent from, at its reported height."""

import math

from skywatch.base.geo import (
    Point,
    distance_m,
    dot,
    east_north_up,
    minus,
    moved,
    to_lat_lon,
    to_point,
)
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.judging.timing.ranges import Range

_STEP_PRIOR_M2 = 1e5**2
_MAX_STEP_M = 8e4
_MAX_RANGE_M = 7e5
_AFAR_M = (8e3, 16e3, 40e3, 150e3)
_AFAR_SPREADS, _AFAR_SLACK = 4.0, 0.2
_HEIGHT_STEPS, _WRONG_HEIGHT_CHI2 = 6, 6.0
_STRAIGHT_M = 1000.0  # a straight line understates a longer slide


@inner
def locate(
    ranges: Rows[Range], count: int, guess: Point, alt_m: float, height_m: float
) -> tuple[Point, float, int]:
    """The place, its 95% radius in metres, and how many ranges agree on it (0 if none does).

    Three ranges always agree on somewhere, so it takes four, and five to spare a mistimed one.
    The radius is infinite if they would agree on a distant place too.
    """
    middle = middle_of(ranges, count)
    for attempt in range(2 + count if count >= 5 else 2 if count == 4 else 0):
        used = count if attempt < 2 else count - 1
        if attempt >= 2:
            rg.swap(ranges, attempt - 2, count - 1)
        place, radius_m = descend(ranges, used, middle if attempt else guess, alt_m, height_m)
        agreed = radius_m < math.inf
        if agreed and fits_afar(ranges, used, place, radius_m, alt_m, height_m):
            radius_m = math.inf
        if attempt >= 2:
            rg.swap(ranges, attempt - 2, count - 1)
        if agreed:
            return place, radius_m, used
    return guess, math.inf, 0


@inner
def slide_m(ranges: Rows[Range], count: int, found: Point, alt_m: float, height_m: float) -> float:
    """How far a place that was `found` would move, at any other height that the ranges allow.

    Outside its hearers' hull, a false altitude passes for another place.
    """
    told = rg.solve(rg.sums_at(ranges, count, found, alt_m, height_m), _STEP_PRIOR_M2)
    most_m = 0.0
    for step in range(_HEIGHT_STEPS + 1):
        other_m = rg.USUAL_CEILING_M * math.sqrt(step / _HEIGHT_STEPS)  # even steps of range
        other = rg.solve(rg.sums_at(ranges, count, found, other_m, height_m), _STEP_PRIOR_M2)
        moved_m = math.sqrt(square(other[0] - told[0], other[1] - told[1]))
        if other[2] < told[2] + _WRONG_HEIGHT_CHI2:
            most_m = max(most_m, moved_m)
        if moved_m > _STRAIGHT_M:
            place, radius_m = descend(ranges, count, found, other_m, height_m)
            if radius_m < math.inf:
                most_m = max(most_m, _level_m(place, found))
    return most_m


@inner
def _level_m(place: Point, other: Point) -> float:
    (east, north, _), apart = east_north_up(place), minus(other, place)
    return math.sqrt(square(dot(apart, east), dot(apart, north)))


@inner
def middle_of(ranges: Rows[Range], count: int) -> Point:
    middle = (0.0, 0.0, 0.0)
    for entry in ranges[:count]:
        middle = moved(middle, (entry.x, entry.y, entry.z), 1.0 / count)
    return middle


@inner
def fits_afar(
    ranges: Rows[Range], count: int, found: Point, radius_m: float, alt_m: float, height_m: float
) -> bool:
    """Whether a place outside the radius fits too, on the bearing that the signal came from.

    A town's receivers tell the bearing of a distant aircraft, but not its range. A place at the
    edge of the town can then fit by chance, and is the only one that a search settles on.
    """
    middle = middle_of(ranges, count)
    bearing, spread_m = _bearing(ranges, count, middle)
    ambiguous = False
    for away_m in _AFAR_M:
        if away_m > _AFAR_SPREADS * spread_m:
            lat, lon = to_lat_lon(moved(middle, bearing, away_m))
            place, slack_m = to_point(lat, lon, alt_m), _AFAR_SLACK * away_m
            if distance_m(place, found) > radius_m + 2.0 * slack_m:
                rg.aim(ranges, count, place, height_m)
                ambiguous |= rg.fits(rg.total(ranges, count)[0], slack_m * slack_m)
    rg.aim(ranges, count, found, height_m)
    return ambiguous


@inner
def _bearing(ranges: Rows[Range], count: int, middle: Point) -> tuple[Point, float]:
    """Towards the source of the plane wave that fits best, and how widely the receivers stand."""
    east, north, _ = east_north_up(middle)
    spread_m2 = 0.0
    for entry in ranges[:count]:
        back = minus(middle, (entry.x, entry.y, entry.z))
        entry.east, entry.north = dot(back, east), dot(back, north)
        entry.residual_m, entry.tilt_m = entry.range_m, 0.0
        spread_m2 += dot(back, back) / count
    e, n, _ = rg.solve(rg.total(ranges, count)[0], 1.0)
    length = math.sqrt(e * e + n * n) + 1e-9
    return moved(moved((0.0, 0.0, 0.0), east, e / length), north, n / length), math.sqrt(spread_m2)


@inner
def descend(
    ranges: Rows[Range], count: int, place: Point, alt_m: float, height_m: float
) -> tuple[Point, float]:
    for _ in range(14):
        lat, lon = to_lat_lon(place)
        place = to_point(lat, lon, alt_m)
        rg.aim(ranges, count, place, height_m)
        sums = rg.total(ranges, count)[0]
        east_m, north_m, chi2 = rg.solve(sums, _STEP_PRIOR_M2)
        step_m = math.sqrt(east_m * east_m + north_m * north_m)
        east, north, _ = east_north_up(place)
        scale = min(1.0, _MAX_STEP_M / (step_m + 1.0))
        place = moved(moved(place, east, east_m * scale), north, north_m * scale)
        if step_m < 200.0:
            in_sight = ranges[0].distance_m < _MAX_RANGE_M
            if in_sight and chi2 < 8.0 + 3.0 * (count - 3):
                radius_m = 2.5 * math.sqrt(rg.blur_m2(sums) * max(1.0, chi2 / max(count - 3, 1)))
                return place, rg.unbent_m(radius_m, rg.typical_m(ranges, count))
            break
    return place, math.inf
