"""What an incident's alerts add up to, and what an area event's incidents add up to."""

import math
from collections.abc import Sequence
from typing import Any

import msgspec
import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.alerts import Alert, AreaEvent

EARTH_KM = 6371.0
SPOT_KM = 20.0
"""Claims this close together are one place: a spoofer's victims circle it."""


class Story(msgspec.Struct):
    """The few alerts that tell an incident. Closing it changes only the last."""

    opened: Alert
    latest: Alert
    worse: Alert | None = None  # the one with the largest offset, unless that is `opened`
    proof: str | None = None  # the evidence that confirmed it, if it opened unconfirmed

    @property
    def worst(self) -> Alert:
        return self.worse or self.opened

    @property
    def spoofed_from(self) -> float:
        return self.latest.spoofed_from or self.opened.spoofed_from or self.opened.time

    def take(self, alert: Alert) -> None:
        if alert.confidence != self.latest.confidence:
            self.proof = alert.evidence
        self.latest = alert
        if alert.state == "updated" and _severity(alert) > _severity(self.worst):
            self.worse = alert

    def told(self) -> dict[str, Any]:
        """The latest alert's fields, with why it opened and how bad it got."""
        latest, worst = self.latest, self.worst
        offsets = (latest.largest_offset_km, _offset_km(worst))
        return msgspec.structs.asdict(latest) | {
            "callsign": latest.callsign or worst.callsign or self.opened.callsign,
            "spoofed_from": self.spoofed_from,
            "largest_offset_km": max(filter(None, offsets), default=None),
            "why": self.proof or self.opened.evidence,
            "worst": {name: getattr(worst, name) for name in _PLACING},
        }


_PLACING = (
    "time",
    "lat",
    "lon",
    "altitude_ft",
    "true_lat",
    "true_lon",
    "true_radius_km",
    "heard_lat",
    "heard_lon",
)


def falsehood(stories: Sequence[Story]) -> dict[str, Any]:
    """An area event's fields for the place or the offset that most of these incidents share."""
    going_on = [story for story in stories if story.latest.state != "closed"]
    worst = [story.worst for story in (going_on if len(going_on) > 1 else stories)]
    claims, truths = points([(a.lat, a.lon) for a in worst]), points([*map(heard, worst)])
    nothing = dict.fromkeys(["sent_to_lat", "sent_to_lon", "shift_km", "shift_bearing"])
    return nothing | (_shared_spot(claims, truths) or _shared_shift(shifts(claims, truths)))


def summarise(name: str, stories: Sequence[Story], now: float) -> AreaEvent:
    """An area event, from nothing but its incidents."""
    lat, lon, radius_km = circle(points([heard(story.opened) for story in stories]))
    return AreaEvent(
        area_event=name,
        state="opened",
        issued=now,
        spoofed_from=min(story.spoofed_from for story in stories),
        spoofed_until=max(story.latest.last_suspect for story in stories),
        incident_count=len(stories),
        aircraft_count=len({story.opened.aircraft for story in stories}),
        struck_lat=lat,
        struck_lon=lon,
        struck_radius_km=radius_km,
        **falsehood(stories),
    )


def circle(places: Array) -> tuple[float, float, float]:
    """The latitude and longitude of the middle of these `points`, and the km that hold 95%."""
    lat, lon = place_of(places.mean(axis=0))
    radius_km = np.percentile(length(places - points([(lat, lon)])), 95).item()
    return round(lat, 2), round(lon, 2), round(radius_km, 1)


def heard(alert: Alert) -> tuple[float, float]:
    """The best that is known of where the aircraft was."""
    if alert.true_lat is None or alert.true_lon is None:
        return alert.heard_lat, alert.heard_lon
    return alert.true_lat, alert.true_lon


def points(places: Sequence[tuple[float | None, float | None]] | Array) -> Array:
    """Latitudes and longitudes as kilometres from the Earth's centre. None gives NaN."""
    lat, lon = np.radians(np.array(places, float)).T
    across = EARTH_KM * np.cos(lat)
    return np.column_stack([across * np.cos(lon), across * np.sin(lon), EARTH_KM * np.sin(lat)])


def length(vectors: Array) -> Array:
    return np.asarray(np.sqrt(np.einsum("ij,ij->i", vectors, vectors)))


def shifts(claims: Array, truths: Array) -> Array:
    """Kilometres east and north, from each true position to its claim."""
    return np.column_stack([((claims - truths) * axis).sum(axis=1) for axis in compass(truths)])


def compass(places: Array) -> tuple[Array, Array]:
    """Unit vectors east and north, at each of these `points`."""
    east = np.cross([0, 0, 1], places)
    east /= np.maximum(length(east), 1e-9)[:, None]
    return east, np.cross(places, east) / EARTH_KM


def _shared_spot(claims: Array, truths: Array) -> dict[str, Any]:
    spot, away = _consensus(claims)
    # Honest neighbours claim nearly one place too, so the offset must dwarf the spread.
    if not _most((away <= SPOT_KM) & (length(claims - truths) > 2 * SPOT_KM), away):
        return {}
    lat, lon = place_of(spot)
    return {"sent_to_lat": round(lat, 3), "sent_to_lon": round(lon, 3)}


def _shared_shift(offsets: Array) -> dict[str, Any]:
    (east, north), away = _consensus(offsets)
    if not _most(away < 0.25 * math.hypot(east, north), away):
        return {}
    bearing = math.degrees(math.atan2(east, north)) % 360
    return {"shift_km": round(math.hypot(east, north), 1), "shift_bearing": round(bearing, 0)}


def _consensus(vectors: Array) -> tuple[Array, Array]:
    """The median of those that are known, and how far each vector is from it."""
    known = vectors[~np.isnan(vectors[:, 0])]
    median = np.median(known, axis=0) if len(known) else vectors[0]
    return median, length(vectors - median)


def _most(agreeing: Array, away: Array) -> bool:
    return bool(agreeing.sum() > max(np.isfinite(away).sum() / 2, 1))


def place_of(point: Array) -> tuple[float, float]:
    x, y, z = point.tolist()
    return math.degrees(math.atan2(z, math.hypot(x, y))), math.degrees(math.atan2(y, x))


def _severity(alert: Alert) -> tuple[bool, float]:
    return alert.lat is not None, _offset_km(alert) or 0.0


def _offset_km(alert: Alert) -> float | None:
    """From the two positions if both are known, so that it agrees with a map of them."""
    if alert.lat is None or alert.true_lat is None:
        return alert.offset_km
    claim, truth = points([(alert.lat, alert.lon), heard(alert)])
    chord = min(math.dist(claim, truth) / (2 * EARTH_KM), 1.0)
    return round(2 * EARTH_KM * math.asin(chord), 1)
