"""Where the crowd puts an aircraft, whatever it claims."""

import math
from typing import Final

from skywatch.base.exact import exp
from skywatch.base.geo import Point, dot, east_north_up, moved
from skywatch.base.jit import inner
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.engine.judging.fingerprint.likelihood import aim, fit
from skywatch.core.engine.judging.fingerprint.panel import Place, Scratch

_SIDE: Final = 5
_STEPS_KM: Final = (110.0, 50.0, 20.0)
_RADIUS_IN_SPREADS: Final = 2.4  # 1.7 if the model had no errors of its own
_LOW_KM, _CRUISE_KM = 7.0, 10.0
_FALSE_HEIGHT: Final = 4.0  # nats
_TEMPER: Final = 0.8
"""Receivers' errors are not quite independent, so their product overstates what is known."""


@inner
def put(place: Place, origin: Point, east_km: float, north_km: float) -> None:
    """Set a place this far along the ground from the origin, at the same height."""
    east, north, _ = east_north_up(origin)
    flat = moved(moved(origin, east, 1000 * east_km), north, 1000 * north_km)
    scale = math.sqrt(dot(origin, origin) / dot(flat, flat))
    place.x, place.y, place.z = flat[0] * scale, flat[1] * scale, flat[2] * scale


@inner
def locate(
    scratch: Scratch, hearers: int, size: int, near: Point, height_km: float, crowd: Crowd
) -> tuple[Point, float, float]:
    """The likely place, its height and a 95% radius, in km. A low height may be false too."""
    place, radius_km, best = search(scratch, hearers, size, near, height_km, crowd)
    if height_km < _LOW_KM:
        high, high_radius_km, high_best = search(scratch, hearers, size, near, _CRUISE_KM, crowd)
        if high_best > best + _FALSE_HEIGHT:
            return high, _CRUISE_KM, high_radius_km
    return place, height_km, radius_km


@inner
def search(
    scratch: Scratch, hearers: int, size: int, near: Point, height_km: float, crowd: Crowd
) -> tuple[Point, float, float]:
    """The mean of the likely places on ever finer grids, its radius, and the best fit."""
    places, spread_km, best = scratch.places[: _SIDE * _SIDE], 0.0, -math.inf
    for finest_km in _STEPS_KM:
        step_km = max(finest_km, 0.9 * spread_km)
        for index in range(len(places)):
            column, row = index % _SIDE - _SIDE // 2, index // _SIDE - _SIDE // 2
            put(places[index], near, column * step_km, row * step_km)
        shift = aim(scratch.panel, size, near, height_km, crowd)
        fit(scratch, hearers, size, len(places), height_km, shift, crowd)
        best = -math.inf
        for place in places:
            best = max(best, place.fit)
        mass = east = north = squares = 0.0
        for index in range(len(places)):
            column, row = index % _SIDE - _SIDE // 2, index // _SIDE - _SIDE // 2
            weight = exp(_TEMPER * (places[index].fit - best))
            mass, east, north = mass + weight, east + weight * column, north + weight * row
            squares += weight * (column * column + row * row)
        east, north = east / mass, north / mass
        spread_km = step_km * math.sqrt(max(squares / mass - east * east - north * north, 0) + 0.3)
        put(places[0], near, east * step_km, north * step_km)
        near = places[0].x, places[0].y, places[0].z
    return near, _RADIUS_IN_SPREADS * spread_km, best
