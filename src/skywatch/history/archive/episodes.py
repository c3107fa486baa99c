"""Reads the alert log for an export: all of a time, or what some incidents and area events held."""

import math
import re
from collections.abc import AsyncGenerator, Collection
from contextlib import aclosing
from typing import Final, NamedTuple

from skywatch.base.errors import InputError
from skywatch.cluster.logs import ALERTS
from skywatch.core.engine.judging.incidents import CLEARING_S
from skywatch.formats.alerts import Alert, AreaEvent, Jam
from skywatch.formats.spells import Spell, whole_spells
from skywatch.formats.steps import Step, decode_step
from skywatch.history.archive.selection import Circles, Period, Selection, Spells
from skywatch.storage.log import Store
from skywatch.storage.log.search import bisect_log

INCIDENT: Final = re.compile(r"[0-9a-f]{6}-[0-9]{1,10}")
AREA_EVENT: Final = re.compile(r"area-[0-9a-f]{6}-[0-9]{1,10}")
MARGIN_S: Final = 30.0
"""Of an aircraft's data before an episode, and after it."""
_SKEW_S: Final = 60.0  # between the clocks that date an alert and its step


class Episodes(NamedTuple):
    incidents: set[str]
    spells: list[tuple[int, Period]]  # of their aircraft, and of any that were jammed
    events: dict[str, AreaEvent]  # as last known, with those that merged into them

    def holds(self, spell: Spell) -> bool:
        if spell.area_event in self.events:
            return True
        return spell.incident in self.incidents

    def surroundings(self, within: Selection) -> Selection:
        """Returns a selection of every aircraft in or near the events' areas, while they lasted."""
        since = min(each.spoofed_from for each in self.events.values())
        until = max(
            e.spoofed_until if e.state == "ended" else math.inf for e in self.events.values()
        )
        circles = [
            (e.struck_lat, e.struck_lon, 2 * e.struck_radius_km) for e in self.events.values()
        ]
        period = Period(since, until).widened(MARGIN_S).within(within.period)
        return within._replace(period=period, areas=(*within.areas, Circles(circles)))


async def steps_from(store: Store, since: float, last: int) -> AsyncGenerator[Step[object], None]:
    """From before the first that can hold anything issued then. That log is never trimmed."""
    log = await store.log(ALERTS)
    first = await bisect_log(log.get, 1, last, lambda e: decode_step(e).time >= since - _SKEW_S)
    async with aclosing(log.read(first, last)) as entries:
        async for entry in entries:
            yield decode_step(entry.data)


async def find(store: Store, names: Collection[str], last: int) -> Episodes:
    """Each name is an incident's or an area event's, and ends with the time that it began."""
    found = Episodes(set(), [], {})
    for name in names:
        reader = await _read(store, name, _began(name), last)
        if not (reader.incidents or reader.jams or reader.members):
            kind = "area event" if AREA_EVENT.fullmatch(name) else "incident"
            raise InputError(f"there is no {kind} {name}")
        found.incidents.update(reader.incidents)
        found.events.update({n: reader.events[n] for n in reader.names if n in reader.events})
        found.spells.extend(reader.spells())
    return found


async def traffic_of(
    store: Store, names: Collection[str], last: int, within: Selection
) -> list[Selection]:
    """Each event's surroundings, and each incident's aircraft. They may overlap."""
    each = [await find(store, [name], last) for name in names]
    own = [spell for found in each if not found.events for spell in found.spells]
    incidents = [within._replace(spells=(*within.spells, Spells(own)))] if own else []
    return [found.surroundings(within) for found in each if found.events] + incidents or [within]


async def _read(store: Store, name: str, since: int, last: int) -> "_Reader":
    """An event that merged into this one may be any older, and then the reading begins again."""
    reader = _Reader(name)
    async with aclosing(steps_from(store, since, last)) as steps:
        async for step in steps:
            if reader.ends_with(step):
                break
    earliest = min(map(_began, reader.names))
    return await _read(store, name, earliest, last) if earliest < since else reader


class _Reader:
    def __init__(self, name: str) -> None:
        self.names = {name}  # and those of the area events that turned out to be part of it
        self._name = self._heir = name  # its jammed aircraft last as long as what it merged into
        self.events: dict[str, AreaEvent] = {}  # every one that it has met
        self._until = math.inf
        self._mergers: dict[str, str] = {}
        self._alerts: dict[str, list[Alert]] = {}  # by incident
        self._jams: list[Jam] = []  # editions 1 and 2 name jammed aircraft in these
        self._members: list[Spell] = []

    @property
    def incidents(self) -> dict[str, list[Alert]]:
        return {
            name: alerts
            for name, alerts in self._alerts.items()
            if name == self._name or any(alert.area_event in self.names for alert in alerts)
        }

    @property
    def jams(self) -> list[Jam]:
        return [jam for jam in self._jams if jam.area_event in self.names]

    @property
    def members(self) -> list[Spell]:
        return [each for each in whole_spells(self._members) if each.area_event in self.names]

    def ends_with(self, step: Step[object]) -> bool:
        is_event = self._name.startswith("area-")
        for alert in (delivery.alert for delivery in step.deliveries):
            if is_event or alert.incident == self._name:
                self._alerts.setdefault(alert.incident, []).append(alert)
        self._jams += step.jams
        self._members += (each for each in step.spells or () if is_event and each.area_event)
        self.events |= {news.summary.area_event: news.summary for news in step.events}
        self.events |= {notice.event.area_event: notice.event for notice in step.notices}
        told: list[Jam | AreaEvent] = [*step.jams, *(notice.event for notice in step.notices)]
        self._mergers |= {news.area_event: news.merged_into for news in told if news.merged_into}
        while more := {n for n, heir in self._mergers.items() if heir in self.names} - self.names:
            self.names |= more
        for event in (notice.event for notice in step.notices):
            if (event.area_event, event.state) == (self._heir, "ended"):
                if event.merged_into and (self.jams or self.members):
                    self._heir = event.merged_into
                else:
                    self._until = event.spoofed_until
        if self._until == math.inf if is_event else not self._alerts:
            return False
        return all(_closed(alerts) < math.inf for alerts in self.incidents.values())

    def spells(self) -> list[tuple[int, Period]]:
        spells = [(a, Period(jam.since, self._until)) for jam in self.jams for a in jam.aircraft]
        for each in self.members:
            until = max(each.last_seen, self._until) if each.until is None else each.until
            spells.append((each.aircraft, Period(each.since, until)))
        for name, alerts in self.incidents.items():
            since = min(_began(name), *(alert.spoofed_from or alert.time for alert in alerts))
            spells.append((alerts[0].aircraft, Period(since, _closed(alerts))))
        return [(int(aircraft, 16), period.widened(MARGIN_S)) for aircraft, period in spells]


def _closed(alerts: list[Alert]) -> float:
    """When the message was sent that cleared it. With no positions, it is tracked to the last."""
    closings = (each for each in alerts if each.state == "closed")
    if not (closing := next(closings, None)):
        return math.inf
    # One that a second look found to be over closes in the name of a false message.
    cleared = max(closing.time, (closing.spoofed_until or 0.0) + CLEARING_S)
    return closing.issued if closing.ending == "unheard" else cleared


def _began(name: str) -> int:
    return int(name.rpartition("-")[2])
