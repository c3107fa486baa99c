"""Verdicts, tracks, incidents and area events as GeoJSON. The property `position` says which."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import shapely
from aiohttp import web

from skywatch.live.delivery.stories import EARTH_KM
from skywatch.live.gateway.gateway import json_response


def response(head: dict[str, Any], records: Iterable[dict[str, Any]]) -> web.Response:
    features = [feature for record in records for feature in _features(record)]
    collection = {"type": "FeatureCollection", **head, "features": features}
    return json_response(collection, "application/geo+json")


def _features(record: dict[str, Any]) -> Iterator[dict[str, Any]]:
    if "struck_lat" in record:
        struck = circle(record["struck_lat"], record["struck_lon"], record["struck_radius_km"])
        yield feature(struck, record | {"position": "struck"})
        if record["sent_to_lat"] is not None:
            spot = record["sent_to_lon"], record["sent_to_lat"]
            yield point(*spot, record | {"position": "sent_to"})
        return
    if "track_deg" in record:
        yield point(record["lon"], record["lat"], record | {"position": "tracked"})
        return
    if record.get("state") == "closed":  # its last alert is of a position that was true again
        record = record | record["worst"]
    yield point(record["lon"], record["lat"], record | {"position": "claimed"})
    if record.get("true_lat") is not None:
        yield point(record["true_lon"], record["true_lat"], record | {"position": "true"})


def point(lon: float | None, lat: float | None, properties: dict[str, Any]) -> dict[str, Any]:
    geometry = None if lat is None else {"type": "Point", "coordinates": [lon, lat]}
    return feature(geometry, properties)


def feature(geometry: object, properties: dict[str, Any]) -> dict[str, Any]:
    return {"type": "Feature", "geometry": geometry, "properties": properties}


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
