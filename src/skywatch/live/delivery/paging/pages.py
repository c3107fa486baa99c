"""A page tells a person of one area event, gap or lone incident, in NM and flight levels."""

from typing import Any, Final, Literal, NamedTuple, TypeAlias

from skywatch.base.sphere import KM_PER_NM
from skywatch.formats.alerts import Alert, AreaEvent
from skywatch.formats.coverage import Gap

Kind: TypeAlias = Literal["incident", "area_event", "gap"]

FOLDED: Final = "It goes on as part of an area event."
UNFOLLOWED: Final = "This address is no longer told of it, and it may be going on."

_MOST_NAMED: Final = 8
_INCIDENT_ENDINGS: Final = {
    "cleared": "Its position is sound again.",
    "unheard": "It is no longer heard, and may still be spoofed.",
}
_GAP_ENDINGS: Final = {
    "restored": "It is heard again.",
    "lapsed": "It is still blind: its receivers have not come back.",
}


class Page(NamedTuple):
    kind: Kind
    id: str
    since: float
    title: str
    details: str
    until: float | None = None
    ending: str = ""  # in words, once it is over


def of_incident(alert: Alert, near: str | None) -> Page:
    """`near` is where it is heard."""
    who = alert.callsign or alert.aircraft.upper()
    level = "" if alert.altitude_ft is None else f" at FL{max(alert.altitude_ft, 0) / 100:03.0f}"
    where = near or _degrees(alert.heard_lat, alert.heard_lon)
    out = (
        alert.largest_offset_km and f" Out by {alert.largest_offset_km / KM_PER_NM:.1f} NM or more."
    )
    title = f"{who} is probably spoofed ({alert.confidence})"
    details = f"{alert.aircraft.upper()}{level}, heard {where}.{out or ''} {alert.evidence}"
    page = Page("incident", alert.incident, alert.spoofed_from or alert.time, title, details)
    if alert.state != "closed":
        return page
    return page._replace(until=alert.issued, ending=_INCIDENT_ENDINGS.get(alert.ending or "", ""))


def of_event(event: AreaEvent, names: dict[str, Any]) -> Page:
    where = names["near"] or _degrees(event.struck_lat, event.struck_lon)
    counts = {
        "spoofed": event.spoofed_count,
        "with no fix": event.no_fix_count,
        "with a degraded fix": event.degraded_count,
    }
    kinds = ", ".join(f"{count} {how}" for how, count in counts.items() if count)
    details = (
        f"{event.aircraft_count or event.incident_count} aircraft within "
        f"{event.struck_radius_km / KM_PER_NM:.0f} NM{kinds and ': '}{kinds}.{_named(names)}"
    )
    is_both = event.kind == "jamming" and event.spoofed_count
    title = f"GNSS {event.kind}{' and spoofing' if is_both else ''} {where}"
    page = Page("area_event", event.area_event, event.spoofed_from, title, details)
    if event.state != "ended":
        return page
    ending = "It is no longer heard, and may be going on." if event.unheard else "It has stopped."
    ending = f"It goes on as part of {event.merged_into}." if event.merged_into else ending
    return page._replace(until=event.issued, ending=ending)


def of_gap(gap: Gap, names: dict[str, Any]) -> Page:
    levels = f"below FL{gap.below_ft // 100:03d}" if gap.below_ft else "in part at every level"
    details = (
        f"No spoof can be alerted in parts within {gap.radius_km / KM_PER_NM:.0f} NM, "
        f"{levels}.{_named(names)}"
    )
    title = f"Skywatch is blind {names['near'] or _degrees(gap.lat, gap.lon)}"
    page = Page("gap", gap.gap, gap.since, title, details)
    return page._replace(until=gap.issued, ending=_GAP_ENDINGS[gap.ending]) if gap.ending else page


def _degrees(lat: float, lon: float) -> str:
    return f"at {abs(lat):.1f}°{'NS'[lat < 0]} {abs(lon):.1f}°{'EW'[lon < 0]}"


def _named(names: dict[str, Any]) -> str:
    groups = {
        title: [each["id"] for each in names["airspace"] if each["kind"] == kind]
        for kind, title in {"fir": "FIRs", "sector": "Sectors", "route": "Routes"}.items()
    }
    groups["Aerodromes"] = [each["icao"] for each in names["aerodromes"]]
    return "".join(
        f" {title}: {', '.join(ids[:_MOST_NAMED])}{' and more' * (len(ids) > _MOST_NAMED)}."
        for title, ids in groups.items()
        if ids
    )
