"""Verdicts, tracks, incidents and area events as GeoJSON. The property `position` says which."""

from collections.abc import Iterable, Iterator
from typing import Any

from aiohttp import web

from skywatch.base.outlines import circle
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
