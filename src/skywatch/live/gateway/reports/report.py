"""Adds up what was saved of an area event."""

from collections.abc import Iterable
from typing import Any, Final

from msgspec.structs import asdict

from skywatch.formats.alerts import AreaEvent
from skywatch.formats.reports import Account, Flight
from skywatch.formats.spells import Spell
from skywatch.live.airspace.chart import Chart
from skywatch.live.delivery.source import Region, locate
from skywatch.live.gateway.reports.notam import draft_notam

NEW_FLIGHT_S: Final = 1800.0
"""An aircraft that is affected again after this long is taken to be on another flight."""

_CIRCLE = "lat", "lon", "radius_km"


def make_report(
    event: AreaEvent, spells: list[Spell], account: Account, operator: str, chart: Chart
) -> dict[str, Any]:
    """All regions' spells give its area, levels and source. Only the operator's are listed.

    The account has the flights and the footprint that editions 1 and 2 saved.
    """
    area = event.struck_lat, event.struck_lon, event.struck_radius_km
    levels_ft = [level for each in spells for level in _struck_at_ft(each)]
    own: dict[str, list[Spell]] = {}
    for spell in spells:
        own.setdefault(spell.aircraft, []).append(spell)
    flights = _whole([*account.flights, *(each.flight() for each in spells)])
    report = {
        "event": asdict(event),
        "since": event.spoofed_from,
        "until": event.spoofed_until,
        "area": dict(zip(_CIRCLE, area, strict=True)),
        "lowest_ft": min(levels_ft, default=None),
        "highest_ft": max(levels_ft, default=None),
        "source": _source(event, account),
        "flights": [_told(f, own.get(f.aircraft, [])) for f in flights if operator in f.operators],
    }
    report |= chart.event_names(operator, event, spells)
    sent = chart.event_names(operator, event, [s for s in spells if operator in s.operators])
    firs = [each["id"] for each in sent["airspace"] if each["kind"] == "fir"]
    return report | {"notam": draft_notam(report, chart.codes_of_one_state(operator, firs))}


def _source(event: AreaEvent, account: Account) -> dict[str, float] | None:
    if event.source_all_round_radius_km is not None:
        return {name: getattr(event, f"source_{name}") for name in Region._fields}
    return locate(account.footprint)._asdict() if account.footprint else None


def _struck_at_ft(spell: Spell) -> tuple[int, ...]:
    """A victim may stay wrong until it lands, far away. So its later levels are a last resort."""
    altitude_ft = spell.struck.altitude_ft if spell.struck else None
    return (spell.levels_ft or ()) if altitude_ft is None else (altitude_ft,)


def _whole(parts: Iterable[Flight]) -> list[Flight]:
    flights, latest = list[Flight](), dict[str, Flight]()
    for part in sorted(parts, key=lambda each: (each.since, each.aircraft)):
        if (flight := latest.get(part.aircraft)) and part.since < flight.until + NEW_FLIGHT_S:
            flight.add(part)
        else:
            flights.append(part)
            latest[part.aircraft] = part
    return flights


def _told(flight: Flight, spells: list[Spell]) -> dict[str, Any]:
    """`spells` are its aircraft's, on any flight."""
    spells = [each for each in spells if flight.since <= each.since <= flight.until]
    last = max(spells, key=lambda each: each.last_seen, default=None)
    told: dict[str, Any] = asdict(flight) | {
        "degraded": any(each.effect == "degraded" for each in spells),
        "ending": last.ending if last else "unheard",
    }
    told["lowest_ft"], told["highest_ft"] = told.pop("levels_ft") or (None, None)
    del told["operators"]
    return told | {end: told[end] and asdict(told[end]) for end in ("first", "last")}
