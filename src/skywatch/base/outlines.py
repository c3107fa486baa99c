"""Circles and rings as GeoJSON geometries."""

from collections.abc import Sequence
from typing import Any

import numpy as np
import shapely

from skywatch.base.sphere import travelled


def circle(lat: float, lon: float, radius_km: float) -> dict[str, Any]:
    lats, lons = travelled(lat, lon, np.linspace(360, 0, 48, endpoint=False), max(radius_km, 1.0))
    return area(np.column_stack([lons, lats]).round(4).tolist())


def area(ring: Sequence[Sequence[float]]) -> dict[str, Any]:
    """From an anticlockwise ring. It is cut at the antimeridian, as RFC 7946 asks."""
    lons = [lon for lon, _ in ring]
    if max(lons) - min(lons) < 180 and max(map(abs, lons)) <= 180:
        return {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
    closed = np.array([*ring, ring[0]])
    closed[:, 0] = np.unwrap(closed[:, 0], period=360)
    if abs(closed[-1, 0] - closed[0, 0]) > 180:  # it goes round a pole
        pole = np.copysign(90, closed[:, 1].mean())
        closed = np.vstack([closed, [closed[-1, 0], pole], [closed[0, 0], pole]])
    copies = [shapely.Polygon(closed + np.array([by, 0])).buffer(0) for by in (-360, 0, 360)]
    within = shapely.union_all(copies).intersection(shapely.box(-180, -90, 180, 90))
    return dict(shapely.orient_polygons(within).__geo_interface__)
