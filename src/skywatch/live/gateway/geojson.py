"""Verdicts and incidents as GeoJSON: a point for each claim, and one for each true position."""

from collections.abc import Iterable, Iterator
from typing import Any

from aiohttp import web

from skywatch.live.gateway.gateway import json_response


def response(head: dict[str, Any], records: Iterable[dict[str, Any]]) -> web.Response:
    features = [feature for record in records for feature in _features(record)]
    collection = {"type": "FeatureCollection", **head, "features": features}
    return json_response(collection, "application/geo+json")


def _features(record: dict[str, Any]) -> Iterator[dict[str, Any]]:
    yield _point(record["lon"], record["lat"], record | {"position": "claimed"})
    if record.get("true_lat") is not None:
        yield _point(record["true_lon"], record["true_lat"], record | {"position": "true"})


def _point(lon: float | None, lat: float | None, properties: dict[str, Any]) -> dict[str, Any]:
    geometry = None if lat is None else {"type": "Point", "coordinates": [lon, lat]}
    return {"type": "Feature", "geometry": geometry, "properties": properties}
