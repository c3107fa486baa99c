"""Adds up what was saved of an area event."""

from collections.abc import Iterable
from typing import Any, Final

import numpy as np
from msgspec.structs import asdict

from skywatch.core.engine.tracking.no_fix import STANDS_S
from skywatch.formats.alerts import AreaEvent
from skywatch.formats.reports import Account, Flight, Footprint
from skywatch.live.delivery.stories import circle, length, points
from skywatch.live.gateway.reports.notam import draft_notam
from skywatch.live.gateway.reports.source import locate

NEW_FLIGHT_S: Final = 1800.0
"""An aircraft that is affected again after this long is taken to be on another flight."""

_CIRCLE = "lat", "lon", "radius_km"


def make_report(event: AreaEvent, account: Account, operator: str) -> dict[str, Any]:
    """All regions' flights give its area, levels and source. Only the operator's are listed."""
    flights = _whole(account.flights)
    places = [at for each in flights for at in _affected_at(each, event, account.footprint)]
    area = event.struck_lat, event.struck_lon, event.struck_radius_km
    if len(places) >= max(len(flights), 1):  # half of them were placed
        area = circle(points(places))
    levels_ft = np.array([each.levels_ft for each in flights if each.levels_ft])
    source = account.footprint and locate(account.footprint)._asdict()
    report = {
        "event": asdict(event),
        "since": min(
            [event.spoofed_from, *(f.since for f in flights if f.spoofed and not f.no_fix)]
        ),
        "until": max([event.spoofed_until, *(f.until for f in flights if _dates(f, event))]),
        "area": dict(zip(_CIRCLE, area, strict=True)),
        "lowest_ft": int(levels_ft.min()) if len(levels_ft) else None,
        "highest_ft": int(levels_ft.max()) if len(levels_ft) else None,
        "source": source,
        "flights": [_told(each) for each in flights if operator in each.operators],
    }
    return report | {"notam": draft_notam(report)}


def _affected_at(
    flight: Flight, event: AreaEvent, footprint: Footprint | None
) -> list[tuple[float, float]]:
    """Its first place and its last, unless it has flown on with no fix, past others with theirs."""
    places = [(at.lat, at.lon) for at in (flight.first, flight.last) if at]
    if flight.spoofed or not (places and footprint and footprint.spared):
        return places

    def nearest_km(others: list[tuple[float, float]]) -> float:
        return float(length(points(others) - points(places[-1:])).min())

    beyond_km = nearest_km([(event.struck_lat, event.struck_lon)]) - event.struck_radius_km
    return places[:1] if nearest_km(footprint.spared) < beyond_km else places


def _dates(flight: Flight, event: AreaEvent) -> bool:
    """A flight may be saved a moment after its event. One whose fix stays lost dates nothing."""
    return flight.spoofed or flight.until <= event.spoofed_until + STANDS_S


def _whole(parts: Iterable[Flight]) -> list[Flight]:
    flights, latest = list[Flight](), dict[str, Flight]()
    for part in sorted(parts, key=lambda each: (each.since, each.aircraft)):
        if (flight := latest.get(part.aircraft)) and part.since < flight.until + NEW_FLIGHT_S:
            flight.add(part)
        else:
            flights.append(part)
            latest[part.aircraft] = part
    return flights


def _told(flight: Flight) -> dict[str, Any]:
    told = asdict(flight)
    told["lowest_ft"], told["highest_ft"] = told.pop("levels_ft") or (None, None)
    del told["operators"]
    return told | {end: told[end] and asdict(told[end]) for end in ("first", "last")}
