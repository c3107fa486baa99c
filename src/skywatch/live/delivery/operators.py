"""The operators' file: a GeoJSON FeatureCollection with one region for each operator."""

import json
from pathlib import Path
from typing import Any

import numpy as np
import shapely
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from skywatch.base.errors import InputError
from skywatch.cluster.registry import COARSEST_RESOLUTION_KM, Operator, pack_region

MAX_ID_LENGTH = 100
MAX_VERTICES = 1_000_000
"""In one file. Each costs every process 19 bytes."""
_CONTINENT_DEGREES, _COUNTRY_DEGREES = 90.0, 30.0
_PACIFIC_WEST, _PACIFIC_EAST = 100.0, -65.0
_WORLD = shapely.box(-180, -90, 180, 90)


def read_operators(path: Path) -> list[Operator]:
    """Regions come back split at the antimeridian. Features that share an `id` make one."""
    try:
        document = json.loads(path.read_bytes())
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: not JSON: {error}") from error
    if not isinstance(document, dict) or not isinstance(document.get("features"), list):
        raise InputError(f"{path}: expected a GeoJSON FeatureCollection")
    shapes: dict[str, list[BaseGeometry]] = {}
    limits: dict[str, float] = {}
    for number, feature in enumerate(document["features"], 1):
        try:
            name, limit_km = _properties(feature)
            shapes.setdefault(name, []).append(_shape(feature.get("geometry")))
            limits[name] = min(limit_km, limits.get(name, limit_km))
        except InputError as error:
            raise InputError(f"{path}: feature {number}: {error}") from error
    vertices = sum(shapely.count_coordinates(parts) for parts in shapes.values())
    if vertices > MAX_VERTICES:
        raise InputError(f"{path}: {vertices:,} vertices; simplify them to {MAX_VERTICES:,}")
    return [
        Operator(name, pack_region(json.loads(shapely.to_geojson(_polygons(parts)))), limits[name])
        for name, parts in shapes.items()
    ]


def _properties(feature: Any) -> tuple[str, float]:
    if not isinstance(feature, dict):
        raise InputError("expected a GeoJSON Feature")
    properties = feature.get("properties")
    named = {k.lower(): v for k, v in properties.items()} if isinstance(properties, dict) else {}
    own = feature.get("id")  # GIS programs put the row's number there, which changes with the order
    value = named.get("id", None if str(own).isdigit() else own)
    name = str(value).strip() if type(value) in (str, int) else ""
    if not 0 < len(name) <= MAX_ID_LENGTH or not name.isprintable():
        raise InputError(f"it needs the property `id`: 1 to {MAX_ID_LENGTH} printable characters")
    limit_km = named.get("resolution_km")
    if limit_km is None:
        return name, COARSEST_RESOLUTION_KM
    if type(limit_km) not in (int, float):
        found = f"the text {limit_km!r}" if isinstance(limit_km, str) else json.dumps(limit_km)
        raise InputError(f"`resolution_km` must be a number without quotes, not {found:.60}")
    if not 0 < limit_km <= COARSEST_RESOLUTION_KM:
        raise InputError(f"`resolution_km` must be above 0 and at most {COARSEST_RESOLUTION_KM:g}")
    return name, float(limit_km)


def _shape(geometry: Any) -> BaseGeometry:
    kind = geometry.get("type") if isinstance(geometry, dict) else None
    if kind not in ("Polygon", "MultiPolygon"):
        raise InputError(f"the geometry must be a Polygon or a MultiPolygon, not {kind}")
    try:
        polygons = [geometry["coordinates"]] if kind == "Polygon" else geometry["coordinates"]
        areas = [[_inside(ring) for ring in rings] for rings in polygons]
        shape = _polygons([outer - _polygons(holes) for outer, *holes in areas])
    except (KeyError, TypeError, ValueError, IndexError) as error:
        raise InputError(f"a {kind} needs rings of 3 or more [lon, lat] positions") from error
    if shape.is_empty:
        raise InputError("the region has no area")
    return shape


def _inside(ring: list[list[float]]) -> BaseGeometry:
    """What one ring encloses, within longitudes -180 to 180."""
    lon, lat = np.array([position[:2] for position in [*ring, ring[0]]], float).T
    if not ((np.abs(lat) <= 90) & (np.abs(lon) <= 360)).all():
        raise InputError("a position is off the globe; the order is [lon, lat], in degrees")
    if _crosses_antimeridian(lon, lat):
        lon = np.unwrap(lon, period=360)
        if abs(lon[-1] - lon[0]) > 180:  # the ring goes round a pole
            lon, lat = np.r_[lon, lon[-1], lon[0]], np.r_[lat, [np.copysign(90, lat.mean())] * 2]
    area = _polygons([shapely.make_valid(shapely.Polygon(np.c_[lon, lat]))])
    return _polygons([translate(area, shift) & _WORLD for shift in (-360, 0, 360)])


def _crosses_antimeridian(lon: np.ndarray, lat: np.ndarray) -> bool:
    """Whether edges that span over 180 degrees go the short way, as people who draw them mean.

    RFC 7946 reads them the long way. Winding cannot settle it, since files wind both ways. So the
    short way is taken where the long way makes no region, and a ring that is plausible both ways
    is refused.
    """
    steps = np.abs(np.diff(lon))
    if steps.max() <= 180:
        return False
    if not (as_written := shapely.LinearRing(np.c_[lon, lat])).is_simple:
        return True
    longest = 360 - steps[steps > 180].min()  # of those edges, going the short way
    width, height = np.ptp(np.unwrap(lon, period=360)), np.ptp(lat)
    sliver = height >= 20 * width or height > max(_CONTINENT_DEGREES, 3 * width)
    if longest == 0 or sliver:  # the ring spans the map, or all but its margins
        return False
    pacific = (np.abs(lon) <= 180) & ((lon >= _PACIFIC_WEST) | (lon <= _PACIFIC_EAST))
    if longest > _CONTINENT_DEGREES and not pacific.all():
        return False
    if longest <= (_COUNTRY_DEGREES if as_written.is_ccw else _CONTINENT_DEGREES):
        return True
    edge = np.flatnonzero(np.isclose(steps, 360 - longest))[0]
    west, east = sorted(lon[edge : edge + 2])
    raise InputError(
        f"the edge between longitudes {west:g} and {east:g} could go either way round the globe. "
        f"Give each such edge a vertex in its middle: at {(west + east) / 2:g} if it should not "
        "cross the antimeridian, or at 180"
    )


def _polygons(shapes: list[BaseGeometry]) -> BaseGeometry:
    """The union, without the lines and points that cutting leaves behind."""
    parts = shapely.get_parts(shapely.union_all(shapes))
    return shapely.MultiPolygon([part for part in shapely.get_parts(parts) if part.area > 0])
