"""Where the crowd puts an aircraft, whatever it claims."""

import math
from typing import Final

from skywatch.base.exact import exp
from skywatch.base.geo import Point, dot, east_north_up, moved
from skywatch.base.jit import Array, inner
from skywatch.engine.fingerprint.crowd import Crowd
from skywatch.engine.fingerprint.panel import fit

_HALF_GRID: Final = 4
_FIRST_STEP_KM: Final = 80.0
_TEMPER: Final = 0.7
"""Receivers' errors are not quite independent, so their product overstates what is known."""


@inner
def displaced(point: Point, east: Point, north: Point, east_km: float, north_km: float) -> Point:
    """The place this far along the ground from a point, at the same height."""
    flat = moved(moved(point, east, 1000 * east_km), north, 1000 * north_km)
    scale = math.sqrt(dot(point, point) / dot(flat, flat))
    return flat[0] * scale, flat[1] * scale, flat[2] * scale


@inner
def locate(
    panel: Array, hearers: int, size: int, near: Point, height_km: float, crowd: Crowd
) -> tuple[Point, float]:
    """The mean of the likely places, on a coarse grid and then a finer one, and a 95% radius."""
    step_km, spread_km = _FIRST_STEP_KM, 0.0
    for _ in range(2):
        east, north, _up = east_north_up(near)
        best, mass, east_sum, north_sum, square_sum = -math.inf, 0.0, 0.0, 0.0, 0.0
        for row in range(-_HALF_GRID, _HALF_GRID + 1):
            for column in range(-_HALF_GRID, _HALF_GRID + 1):
                point = displaced(near, east, north, column * step_km, row * step_km)
                total = _TEMPER * fit(panel, hearers, size, point, height_km, crowd)[0]
                kept, weight = exp(min(best - total, 0.0)), exp(min(total - best, 0.0))
                best = max(best, total)
                mass = mass * kept + weight
                east_sum = east_sum * kept + weight * column
                north_sum = north_sum * kept + weight * row
                square_sum = square_sum * kept + weight * (column * column + row * row)
        column_mean, row_mean = east_sum / mass, north_sum / mass
        variance = square_sum / mass - column_mean * column_mean - row_mean * row_mean
        near = displaced(near, east, north, column_mean * step_km, row_mean * step_km)
        spread_km = step_km * math.sqrt(max(variance, 0.0) + 1 / 6)
        step_km = max(0.6 * spread_km, 20.0)
    return near, 1.9 * spread_km
