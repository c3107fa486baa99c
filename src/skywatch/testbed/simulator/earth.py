"""The simulator's own geodesy, so that a mistake in the detector's cannot cancel out."""

import math
from typing import Any, NamedTuple

import numpy as np

from skywatch.base.jit import Array, inner

RADIUS_M = 6_371_008.8
DEGREE_M = RADIUS_M * math.pi / 180
_MAJOR_M, _MINOR_M = 6_378_137.0, 6_356_752.314245


@inner
def cartesian(lat: Any, lon: Any, alt_m: Any) -> tuple[Any, Any, Any]:
    """WGS 84 to Earth-centred metres. Like its neighbours, it takes numbers or arrays."""
    cos, sin = np.cos(np.radians(lat)), np.sin(np.radians(lat))
    scale = 1.0 / np.sqrt((_MAJOR_M * cos) ** 2 + (_MINOR_M * sin) ** 2)
    across = (_MAJOR_M**2 * scale + alt_m) * cos
    up = (_MINOR_M**2 * scale + alt_m) * sin
    return across * np.cos(np.radians(lon)), across * np.sin(np.radians(lon)), up


@inner
def wrapped(degrees: Any) -> Any:
    return degrees - 360.0 * np.floor(degrees / 360.0 + 0.5)


@inner
def shifted(lat: Any, lon: Any, east_m: Any, north_m: Any) -> tuple[Any, Any]:
    to_lat = np.minimum(np.maximum(lat + north_m / DEGREE_M, -89.0), 89.0)
    return to_lat, wrapped(lon + east_m / (DEGREE_M * np.cos(np.radians((lat + to_lat) / 2))))


@inner
def towards(lat: Any, lon: Any, bearing: Any, distance_m: Any) -> tuple[Any, Any]:
    """`bearing` is in radians, clockwise from north."""
    return shifted(lat, lon, distance_m * np.sin(bearing), distance_m * np.cos(bearing))


@inner
def east_north_m(lat: Any, lon: Any, to_lat: Any, to_lon: Any) -> tuple[Any, Any]:
    """The inverse of `shifted`."""
    east_m = wrapped(to_lon - lon) * DEGREE_M * np.cos(np.radians((lat + to_lat) / 2))
    return east_m, (to_lat - lat) * DEGREE_M


@inner
def apart_m(lat: Any, lon: Any, to_lat: Any, to_lon: Any) -> Any:
    """Along the ground. Within 0.5% up to 1,000 km."""
    east_m, north_m = east_north_m(lat, lon, to_lat, to_lon)
    return np.sqrt(east_m * east_m + north_m * north_m)


class Box(NamedTuple):
    """`east` is above `west`, so one of them may lie beyond the antimeridian."""

    south: float
    north: float
    west: float
    east: float

    @classmethod
    def around(cls, lat: float, lon: float, area_km2: float) -> "Box":
        """As square as it can be while it keeps out of the polar regions."""
        height = min(math.sqrt(area_km2) * 1000 / DEGREE_M, 110.0)
        north = max(min(lat + height / 2, 66.0), height - 66.0)
        band = math.sin(math.radians(north)) - math.sin(math.radians(north - height))
        width = min(math.degrees(area_km2 * 1e6 / RADIUS_M**2 / band), 360.0)
        return cls(north - height, north, lon - width / 2, lon + width / 2)

    def scatter(self, rng: np.random.Generator, count: int) -> tuple[Array, Array]:
        low, high = np.sin(np.radians([self.south, self.north]))
        lat = np.degrees(np.arcsin(rng.uniform(low, high, count)))
        return lat, wrapped(rng.uniform(self.west, self.east, count))


def ground_m(world_seed: int, lat: Array, lon: Array) -> Array:
    """Rolling land, mostly low, with uplands of up to 900 m some hundreds of kilometres across."""
    rng = np.random.default_rng([world_seed, 0])
    points = np.stack(cartesian(lat, lon, 0.0), axis=-1)
    waves = np.sin(points @ rng.normal(0, 1 / 200e3, (3, 6)) + rng.uniform(0, math.tau, 6))
    return np.asarray(900 * (0.5 + waves.mean(axis=-1) / 2) ** 2.5)
