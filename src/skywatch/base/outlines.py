"""Circles and rings as GeoJSON geometries."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import shapely

from skywatch.base.sphere import EARTH_KM


def circle(lat: float, lon: float, radius_km: float) -> dict[str, Any]:
    angles = np.linspace(0, 2 * np.pi, 48, endpoint=False)
    degrees = np.degrees(max(radius_km, 1.0) / EARTH_KM)
    lats = np.clip(lat + degrees * np.sin(angles), -89.9, 89.9)
    lons = lon + np.clip(degrees * np.cos(angles) / np.cos(np.radians(lats)), -180, 180)
    return area(np.column_stack([lons, lats]).round(4).tolist())


def area(ring: Sequence[Sequence[float]]) -> dict[str, Any]:
    """From an anticlockwise ring. It is cut at the antimeridian, as RFC 7946 asks."""
    lons = [lon for lon, _ in ring]
    if max(lons) - min(lons) < 180 and max(map(abs, lons)) <= 180:
        return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    closed = np.array([*ring, ring[0]])
    closed[:, 0] = np.unwrap(closed[:, 0], period=360)
    if abs(closed[-1, 0] - closed[0, 0]) > 180:  # it goes round a pole
        pole = np.copysign(90, closed[0, 1])
        closed = np.vstack([closed, [closed[-1, 0], pole], [closed[0, 0], pole]])
    copies = [shapely.Polygon(closed + np.array([by, 0])).buffer(0) for by in (-360, 0, 360)]
    within = shapely.union_all(copies).intersection(shapely.box(-180, -90, 180, 90))
    return dict(shapely.orient_polygons(within).__geo_interface__)
