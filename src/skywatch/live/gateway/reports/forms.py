"""A report for a spreadsheet, and for a GIS."""

import csv
import io
from datetime import UTC, datetime
from typing import Any

from skywatch.base import outlines
from skywatch.formats.reports import Place
from skywatch.live.gateway import geojson

_ENDS = "first", "last"
_OWN = "aircraft", "callsign", "no_fix", "spoofed", "since", "until", "lowest_ft", "highest_ft"
_LATER = "degraded", "ending"  # these come last, so that the other columns keep their places
_OF_ENDS = {f"{end}_{name}": (end, name) for end in _ENDS for name in Place.__struct_fields__}
_TIMES = "since", "until", "first_time", "last_time"


def as_csv(report: dict[str, Any]) -> str:
    """A row for each flight. No cell can be a formula: a callsign has only letters and digits."""
    text = io.StringIO()
    writer = csv.DictWriter(text, ["area_event", *_OWN, *_OF_ENDS, *_LATER], extrasaction="ignore")
    writer.writeheader()
    for flight in report["flights"]:
        row = flight | {"area_event": report["event"]["area_event"]}
        row |= {column: (flight[end] or {}).get(name) for column, (end, name) in _OF_ENDS.items()}
        writer.writerow(row | {name: row[name] and _iso(row[name]) for name in _TIMES})
    return text.getvalue()


def as_geojson(report: dict[str, Any]) -> dict[str, Any]:
    head = {name: value for name, value in report.items() if name != "flights"}
    event, features = report["event"], []
    for name in ("area", "source"):
        if found := report[name]:
            shape = outlines.circle(found["lat"], found["lon"], found["radius_km"])
            features.append(geojson.feature(shape, found | {"position": name}))
    if event["sent_to_lat"] is not None:
        spot = event["sent_to_lon"], event["sent_to_lat"]
        features.append(geojson.point(*spot, {"position": "sent_to"}))
    for flight in report["flights"]:
        own = {name: flight[name] for name in (*_OWN, *_LATER)}
        for end in _ENDS:
            at = flight[end] or dict.fromkeys(Place.__struct_fields__)
            features.append(geojson.point(at["lon"], at["lat"], own | at | {"position": end}))
    return {"type": "FeatureCollection", **head, "features": features}


def _iso(seconds: float) -> str:
    return f"{datetime.fromtimestamp(seconds, UTC):%Y-%m-%dT%H:%M:%SZ}"
