"""Spells, as they are saved, served and tabulated. See docs/events.md."""

from collections.abc import Iterable
from enum import IntEnum
from typing import Any, Final, Literal, Self, TypeAlias

import msgspec
import pyarrow as pa
from msgspec.structs import asdict, replace

from skywatch.formats.alerts import Alert
from skywatch.formats.reports import Flight, Place

Effect: TypeAlias = Literal["spoofed", "no_fix", "degraded"]

LAPSES_S: Final = 240.0
"""A spell that is not heard under its effect for this long has ended, whatever was saved of it."""

PLACES_START_S: Final = 120.0
"""A position from later than this does not say where an aircraft was struck."""
TIMED_TO_S: Final = 1.0
"""A position's time, or a spell's, may be this far out."""

_FASTEST_KM_S: Final = 0.3
_PLACES_END_S: Final = 5.0
_COLUMNS: Final = pa.schema(
    [
        *((name, pa.string()) for name in ("aircraft", "callsign", "incident", "area_event")),
        ("effect", pa.string()),
        *((name, pa.float64()) for name in ("since", "until", "last_seen")),
        ("ending", pa.string()),
        *((name, pa.float64()) for name in ("lat", "lon", "radius_km")),
        ("altitude_ft", pa.int64()),
        *((f"recovered_{name}", pa.float64()) for name in ("lat", "lon", "radius_km")),
        ("dated", pa.bool_()),
    ]
)


class Sign(IntEnum):
    """What was heard of an aircraft, at a time when it was not under some effect."""

    HEARD = 0  # nothing that tells
    ACQUITTED = 1  # a message that was not suspect, though a far spoof would have shown in it
    CLEAN = 2  # a verdict
    SOUND = 3  # its fix, or its good figures, came back
    CLEARED = 4  # its incident closed as that
    GONE = 5  # the effect is over, but nobody heard it end


class Respite(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Evidence that a spell may be over."""

    sign: Sign
    since: float
    until: float
    place: Place | None = None  # the first that is known of it


class Spell(msgspec.Struct, array_like=True, gc=False):
    """One aircraft's unbroken time under one effect. Evidence of such a time has the same form.

    It is saved several times, and any of its facts but its key may change from one version to the
    next. Fields are only ever added at the end, where an earlier release passes over them.
    """

    aircraft: str
    effect: Effect
    named_at: float  # its `since` when it was first known
    last_seen: float  # when it was last heard under this effect
    ending: Literal["recovered", "unheard"] | None = None
    callsign: str | None = None
    incident: str | None = None
    area_event: str | None = None
    struck: Place | None = None  # where it really was at `since`
    last: Place | None = None  # the newest place that is known of it under this effect
    levels_ft: tuple[int, int] | None = None  # the lowest and the highest
    operators: frozenset[str] = frozenset()  # who were sent its aircraft meanwhile
    seen_to_begin: bool = False  # else `since` is only when it was first heard so
    witnessed: bool = False  # it is more than one feeder's word, and so counts as evidence
    heard: tuple[float, float] = (0.0, 0.0)  # roughly, when it began; never published
    since: float = 0.0  # `named_at` unless it is given
    is_whole: bool = False  # it replaces earlier versions. Until 0.6 each only added to them.
    merged_into: str | None = None  # it was no spell of its own, but part of the one with this key
    dated: bool = True  # else its times are those at which a backlog arrived
    gave_way: bool = False  # it ended as the fix was lost, so it recovered later and elsewhere
    is_provisional: bool = False  # it has stopped all ADS-B, so this is a spell only in an event
    callsign_at: float = 0.0  # when that was heard
    respites: tuple[Respite, ...] = ()  # those after it that a successor needs to end it
    unseen_s: float = 0.0  # for which a spoof may have crept on before `since`

    def __post_init__(self) -> None:
        self.since = self.since or self.named_at

    @classmethod
    def of(cls, alert: Alert, operators: Iterable[str] = ()) -> Self:
        """All that one alert tells of its incident's spell."""
        since = min(alert.spoofed_from or alert.time, alert.last_suspect)
        spell = cls(alert.aircraft, "spoofed", since, alert.last_suspect, None, alert.callsign)
        spell.incident, spell.area_event = alert.incident, alert.area_event
        spell.operators, spell.heard = frozenset(operators), (alert.heard_lat, alert.heard_lon)
        spell.seen_to_begin = spell.witnessed = True
        if alert.state == "closed":
            spell.ending = "unheard" if alert.ending == "unheard" else "recovered"
            return spell
        spell.flew_at(alert.altitude_ft)
        if alert.true_lat is not None and alert.true_lon is not None:
            where = alert.true_lat, alert.true_lon, alert.true_radius_km
            spell.was_at(Place(alert.time, *where, alert.altitude_ft))
        return spell

    @property
    def key(self) -> str:
        """The same in every version of the spell. It begins with the aircraft's address."""
        return f"{self.aircraft}-{self.effect}-{self.named_at:.3f}"

    @property
    def until(self) -> float | None:
        return self.last_seen if self.ending else None

    def has_lapsed(self, now: float) -> bool:
        """Whether it must count as unheard, though no version has ended it."""
        return not self.ending and self.last_seen < now - LAPSES_S

    def as_of(self, now: float) -> Self:
        return replace(self, ending="unheard") if self.has_lapsed(now) else self

    def after(self, earlier: Self) -> Self:
        """The spell as this version leaves it."""
        if self.is_whole:
            return self
        whole = replace(
            earlier,
            last_seen=max(self.last_seen, earlier.last_seen),
            ending=self.ending,
            callsign=self.callsign or earlier.callsign,
            area_event=self.area_event or earlier.area_event,
            operators=self.operators | earlier.operators,
            witnessed=self.witnessed or earlier.witnessed,
            struck=sharpest(earlier.struck, self.struck),
            respites=(),
        )
        if self.last:
            whole.was_at(self.last)
        for altitude_ft in self.levels_ft or ():
            whole.flew_at(altitude_ft)
        return whole

    def was_at(self, place: Place) -> None:
        """Take in a true position. One near the start also says where it was struck."""
        if not self.last or place.time >= self.last.time:
            self.last = place
        self.began_near(place)
        self.flew_at(place.altitude_ft)

    def began_near(self, place: Place) -> None:
        """Take in a true position, which says where it was struck if it is from near that time."""
        if abs(place.time - self.since) <= PLACES_START_S:
            self.struck = sharpest(self.struck, moved(place, self.since, TIMED_TO_S))

    def flew_at(self, altitude_ft: int | None) -> None:
        if altitude_ft is not None:
            lowest, highest = self.levels_ft or (altitude_ft, altitude_ft)
            self.levels_ft = min(lowest, altitude_ft), max(highest, altitude_ft)

    def flight(self) -> Flight:
        """The spell as a part of a report's flight."""
        flight = Flight(self.aircraft, self.since, self.last_seen, self.callsign)
        flight.no_fix, flight.spoofed = self.effect == "no_fix", self.effect == "spoofed"
        flight.levels_ft, flight.operators = self.levels_ft, self.operators
        for place in filter(None, (self.struck, self.last)):
            flight.was_at(place)
        return flight

    def told(self) -> dict[str, Any]:
        """The fields that an operator is shown."""
        struck, last = self.struck, self.last
        is_near_end = last and self.last_seen - last.time <= _PLACES_END_S and not self.gave_way
        if struck and self.unseen_s:
            struck = moved(struck, struck.time, self.unseen_s)
        recovered = last if self.ending == "recovered" and is_near_end else None
        told = asdict(self) | {"until": self.until}
        for name in ("lat", "lon", "radius_km", "altitude_ft"):
            told[name] = getattr(struck, name, None)
            told[f"recovered_{name}"] = getattr(recovered, name, None)
        return {name: told[name] for name in _COLUMNS.names}


def moved(place: Place, time: float, unsure_s: float = 0.0) -> Place:
    """The same place at another time, with a radius that allows for the flight between."""
    radius_km = (place.radius_km or 0.0) + _FASTEST_KM_S * (abs(time - place.time) + unsure_s)
    return Place(time, place.lat, place.lon, round(radius_km, 2), place.altitude_ft)


def sharpest(one: Place | None, other: Place | None) -> Place | None:
    """The one that says more about any time that is no later than either."""
    return min(one, other, key=_vagueness) if one and other else one or other


def _vagueness(place: Place) -> tuple[float, ...]:
    radius_km = (place.radius_km or 0.0) + _FASTEST_KM_S * place.time
    return radius_km, place.time, place.lat, place.lon, -(place.altitude_ft or 0)


def whole_spells(versions: Iterable[Spell]) -> list[Spell]:
    """Each spell once, from its versions in the order that they were saved."""
    spells: dict[str, Spell] = {}
    for spell in versions:
        key = spell.key
        spells[key] = spell.after(spells[key]) if key in spells else spell
    return [each for each in spells.values() if not each.merged_into]


def spell_table(versions: Iterable[Spell]) -> pa.Table:
    """One row for each spell, as last known."""
    return pa.Table.from_pylist([spell.told() for spell in whole_spells(versions)], _COLUMNS)
