"""Multilateration: where one message was really sent from, at its reported height."""

import math

from skywatch.base.geo import Point, east_north_up, moved, to_lat_lon, to_point
from skywatch.base.jit import Array, inner
from skywatch.core.engine.timing import ranges as rg

_STEP_PRIOR_M2 = 1e5**2
_MAX_STEP_M = 8e4
_MAX_RANGE_M = 7e5


@inner
def locate(
    ranges: Array, count: int, guess: Point, alt_m: float, height_m: float
) -> tuple[Point, float, int]:
    """The place, its 95% radius in metres, and how many ranges agree on it (0 if none does).

    Three ranges always agree on somewhere, so it takes four, and five to spare a mistimed one.
    """
    middle = (0.0, 0.0, 0.0)
    for index in range(count):
        middle = moved(middle, (ranges[index].x, ranges[index].y, ranges[index].z), 1.0 / count)
    for attempt in range(2 + count if count >= 5 else 2 if count == 4 else 0):
        used = count if attempt < 2 else count - 1
        if attempt >= 2:
            rg.swap(ranges, attempt - 2, count - 1)
        place, radius_m = _descend(ranges, used, middle if attempt else guess, alt_m, height_m)
        if attempt >= 2:
            rg.swap(ranges, attempt - 2, count - 1)
        if radius_m < math.inf:
            return place, radius_m, used
    return guess, math.inf, 0


@inner
def _descend(
    ranges: Array, count: int, place: Point, alt_m: float, height_m: float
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
                radius_m = 2.5 * math.sqrt(rg.blur_m2(sums) * max(1.0, chi2 / (count - 3)))
                return place, rg.unbent_m(radius_m, rg.typical_m(ranges, count))
            break
    return place, math.inf
