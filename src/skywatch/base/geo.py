"""WGS 84 geometry for compiled code, exact on every processor. Points are ECEF, in metres."""

import math
from typing import TypeAlias

from skywatch.base.exact import atan2_degrees, sin_cos
from skywatch.base.jit import inner

Point: TypeAlias = tuple[float, float, float]

EQUATOR_RADIUS_M = 6_378_137.0
LIGHT_M_S = 299_792_458.0 / 1.0002  # in air, averaged along a slant path
_ECCENTRICITY2 = 6.69437999014e-3


@inner
def to_point(lat: float, lon: float, alt_m: float) -> Point:
    sin_lat, cos_lat = sin_cos(lat)
    sin_lon, cos_lon = sin_cos(lon)
    normal = EQUATOR_RADIUS_M / math.sqrt(1.0 - _ECCENTRICITY2 * sin_lat * sin_lat)
    across = (normal + alt_m) * cos_lat
    return across * cos_lon, across * sin_lon, (normal * (1.0 - _ECCENTRICITY2) + alt_m) * sin_lat


@inner
def to_lat_lon(point: Point) -> tuple[float, float]:
    """Good to a few centimetres at the heights where aircraft fly (Bowring's formula)."""
    x, y, z = point
    across = math.sqrt(x * x + y * y)
    squash = math.sqrt(1.0 - _ECCENTRICITY2)
    radius = math.sqrt(z * z + across * across * squash * squash)
    s, c = z / radius, across * squash / radius
    bulge = _ECCENTRICITY2 * EQUATOR_RADIUS_M
    lat = atan2_degrees(z + bulge / squash * s * s * s, across - bulge * c * c * c)
    return lat, atan2_degrees(y, x)


@inner
def east_north_up(point: Point) -> tuple[Point, Point, Point]:
    """Unit vectors of the local frame. Up is from the Earth's centre, 0.2 degrees off at most."""
    x, y, z = point
    across = max(math.sqrt(x * x + y * y), 1e-6)
    radius = math.sqrt(across * across + z * z)
    cos_lon, sin_lon, sin_lat, cos_lat = x / across, y / across, z / radius, across / radius
    return (
        (-sin_lon, cos_lon, 0.0),
        (-sin_lat * cos_lon, -sin_lat * sin_lon, cos_lat),
        (cos_lat * cos_lon, cos_lat * sin_lon, sin_lat),
    )


@inner
def minus(a: Point, b: Point) -> Point:
    return a[0] - b[0], a[1] - b[1], a[2] - b[2]


@inner
def moved(point: Point, direction: Point, by: float) -> Point:
    return point[0] + direction[0] * by, point[1] + direction[1] * by, point[2] + direction[2] * by


@inner
def dot(a: Point, b: Point) -> float:
    return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]


@inner
def distance_m(a: Point, b: Point) -> float:
    between = minus(a, b)
    return math.sqrt(dot(between, between))
