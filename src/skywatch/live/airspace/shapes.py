"""Reads GeoJSON as people draw it. Shapes come back valid, and split at the antimeridian."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
import shapely
from shapely.affinity import translate
from shapely.geometry.base import BaseGeometry

from skywatch.base.errors import InputError
from skywatch.base.sphere import apart_km, course, travelled

_WORLD_DEGREES, _CONTINENT_DEGREES, _COUNTRY_DEGREES = 120.0, 90.0, 30.0
_STEP_KM = 150.0  # at the equator; a straight step is then within 0.5 km of the great circle
_PACIFIC_WEST, _PACIFIC_EAST = 100.0, -65.0
_WORLD = shapely.box(-180, -90, 180, 90)

_T = TypeVar("_T")


def read_features(path: Path, read: Callable[[dict[str, Any], Any], _T]) -> list[_T]:
    """Returns `read(properties, geometry)` of each. The properties' names are in lower case."""
    try:
        document = json.loads(path.read_bytes())
    except (ValueError, RecursionError) as error:
        raise InputError(f"{path}: not JSON: {error}") from error
    if type_of(document) == "Feature":
        document = {"features": [document]}
    if not isinstance(document, dict) or not isinstance(document.get("features"), list):
        raise InputError(f"{path}: expected a GeoJSON FeatureCollection")
    found = []
    for number, feature in enumerate(document["features"], 1):
        try:
            found.append(read(_properties(feature), feature.get("geometry")))
        except InputError as error:
            raise InputError(f"{path}: feature {number}: {error}") from error
    return found


def _properties(feature: Any) -> dict[str, Any]:
    if not isinstance(feature, dict):
        raise InputError("expected a GeoJSON Feature")
    properties = feature.get("properties")
    named = {k.lower(): v for k, v in properties.items()} if isinstance(properties, dict) else {}
    own = feature.get("id")  # GIS programs put the row's number there, which changes with the order
    return {"id": None if str(own).isdigit() else own} | named


def text_of(properties: dict[str, Any], name: str, longest: int) -> str:
    value = properties.get(name)
    text = str(value).strip() if type(value) in (str, int) else ""
    if not 0 < len(text) <= longest or not text.isprintable():
        raise InputError(f"it needs the property `{name}`: 1 to {longest} printable characters")
    return text


def type_of(geometry: Any) -> Any:
    return geometry.get("type") if isinstance(geometry, dict) else None


def line_of(geometry: Any) -> BaseGeometry:
    """Each leg is a great circle, as an airway's is."""
    if (kind := type_of(geometry)) not in ("LineString", "MultiLineString"):
        raise InputError(f"the geometry must be a LineString or a MultiLineString, not {kind}")
    try:
        lines = [geometry["coordinates"]] if kind == "LineString" else geometry["coordinates"]
        whole = [_flown(*_positions(line)) for line in lines]
    except (KeyError, TypeError, ValueError, IndexError, shapely.errors.GEOSException) as error:
        raise InputError(f"a {kind} needs 2 or more [lon, lat] positions") from error
    cut = [translate(line, shift) & _WORLD for line in whole for shift in (-360, 0, 360)]
    parts = [part for part in shapely.get_parts(cut) if part.length > 0]
    if not parts:
        raise InputError("the line has no length")
    return shapely.line_merge(shapely.MultiLineString(parts))


def _flown(lon: np.ndarray, lat: np.ndarray) -> shapely.LineString:
    legs, places = np.c_[lat[:-1], lon[:-1], lat[1:], lon[1:]], [(lat[0], lon[0])]
    for leg, length_km in zip(legs, apart_km(*legs.T), strict=True):
        step_km = max(_STEP_KM * np.cos(np.radians(np.abs(leg[::2]).max())), _STEP_KM / 20)
        between_km = np.arange(step_km, length_km, step_km)
        places += [*zip(*travelled(leg[0], leg[1], course(*leg), between_km), strict=True), leg[2:]]
    lat, lon = np.transpose(places)
    return shapely.LineString(np.c_[np.unwrap(lon, period=360), lat])


def area_of(geometry: Any) -> BaseGeometry:
    kind = type_of(geometry)
    if kind not in ("Polygon", "MultiPolygon"):
        raise InputError(f"the geometry must be a Polygon or a MultiPolygon, not {kind}")
    try:
        polygons = [geometry["coordinates"]] if kind == "Polygon" else geometry["coordinates"]
        areas = [[_inside(ring) for ring in rings] for rings in polygons]
        shape = union([outer - union(holes) for outer, *holes in areas])
    except (KeyError, TypeError, ValueError, IndexError) as error:
        raise InputError(f"a {kind} needs rings of 3 or more [lon, lat] positions") from error
    if shape.is_empty:
        raise InputError("the region has no area")
    return shape


def _positions(line: list[list[float]]) -> tuple[np.ndarray, np.ndarray]:
    lon, lat = np.array([position[:2] for position in line], float).T
    if not ((np.abs(lat) <= 90) & (np.abs(lon) <= 360)).all():
        raise InputError("a position is off the globe; the order is [lon, lat], in degrees")
    return lon, lat


def _inside(ring: list[list[float]]) -> BaseGeometry:
    """What one ring encloses, within longitudes -180 to 180."""
    lon, lat = _positions([*ring, ring[0]])
    if _crosses_antimeridian(lon, lat):
        lon = np.unwrap(lon, period=360)
        if abs(lon[-1] - lon[0]) > 180:  # the ring goes round a pole
            lon, lat = np.r_[lon, lon[-1], lon[0]], np.r_[lat, [np.copysign(90, lat.mean())] * 2]
    area = union([shapely.make_valid(shapely.Polygon(np.c_[lon, lat]))])
    return union([translate(area, shift) & _WORLD for shift in (-360, 0, 360)])


def _crosses_antimeridian(lon: np.ndarray, lat: np.ndarray) -> bool:
    """Whether edges that span over 180 degrees go the short way, as people who draw them mean.

    RFC 7946 reads them the long way. Winding alone cannot settle it, since files wind both ways. So
    the short way is taken where the long way makes no region. The long way is taken where the
    short one makes a strip taller than any airspace, or the ring runs past 180. Else it is refused.
    """
    steps = np.abs(np.diff(lon))
    if steps.max() <= 180:
        return False
    if not (as_written := shapely.LinearRing(np.c_[lon, lat])).is_simple:
        return True
    longest = 360 - steps[steps > 180].min()  # of those edges, going the short way
    width, height = np.ptp(np.unwrap(lon, period=360)), np.ptp(lat)
    if longest == 0 or height >= 20 * width:  # the ring spans the map, or all but its margins
        return False
    pacific = (np.abs(lon) <= 180) & ((lon >= _PACIFIC_WEST) | (lon <= _PACIFIC_EAST))
    is_odd = height > max(_CONTINENT_DEGREES, 3 * width)
    is_odd |= longest > _CONTINENT_DEGREES and not pacific.all()
    is_world = as_written.is_ccw and height >= max(_WORLD_DEGREES, 3 * width)
    if is_odd and (is_world or np.abs(lon).max() > 180):  # running past is not jumping
        return False
    if not is_odd and longest <= (_COUNTRY_DEGREES if as_written.is_ccw else _CONTINENT_DEGREES):
        return True
    edge = np.flatnonzero(np.isclose(steps, 360 - longest))[0]
    west, east = sorted(lon[edge : edge + 2])
    raise InputError(
        f"the edge between longitudes {west:g} and {east:g} could go either way round the globe. "
        f"Give each such edge a vertex in its middle: at {(west + east) / 2:g} if it should not "
        "cross the antimeridian, or at 180"
    )


def union(shapes: list[BaseGeometry]) -> BaseGeometry:
    """The union, without the lines and points that cutting leaves behind."""
    parts = shapely.get_parts(shapely.union_all(shapes))
    return shapely.MultiPolygon([part for part in shapely.get_parts(parts) if part.area > 0])
