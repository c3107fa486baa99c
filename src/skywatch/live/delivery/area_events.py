"""Area events, from their forming to their end. They are part of the dispatcher's state.

An event goes on while one of its aircraft is suspect, or while it jams. Silence does not end it:
it waits until its end has been heard, and is given up only when an unheard incident would be.
An operator who is sent its aircraft gets one notice that it opened and one that it ended, unless it
merges into another first.
"""

import math
from collections.abc import Callable, Container, Iterable, Mapping
from typing import Any

import msgspec
from msgspec.structs import replace

from skywatch.core.engine.judging.incidents import UNHEARD_S
from skywatch.formats.alerts import Alert, AreaEvent, Jam, Notice, next_seqs
from skywatch.live.delivery.areas import QUIET_S, linked
from skywatch.live.delivery.stories import Story, summarise

REMEMBER_ENDED_S = 2400.0
"""Outlasts the incidents of an area event whose aircraft went unheard."""
SETTLE_S = 5.0
"""A wide attack begins as several events that soon merge, so its first notice waits this long."""
JAM_SETTLE_S = 1.0
"""Jamming waits less, since no alert has gone before its notice."""
JAM_UNHEARD_S = 35.0
"""After its last sign. By then jamming that has stopped in earshot is known to be `calm`."""
_CALM_S = 60.0  # as receivers return, aircraft with a fix are counted before the rest are listed
_CROSSING_S = 600.0  # an aircraft that fell silent earlier would have left the area anyway


class Event(msgspec.Struct):
    """An area event. Once it has `ended` it takes no more incidents."""

    founder: Alert | None  # the first alert that named this event
    spoofed_from: float
    incident_count: int = 0
    aircraft: set[str] = set()  # none in an event that an earlier release began
    open: dict[str, float] = {}  # when each of its open incidents was last suspect
    operators: set[str] = set()  # who were sent its alerts, or its aircraft with no fix
    told: list[str] | None = None  # who were sent a notice; None before the first
    merged_into: str | None = None
    ended: AreaEvent | None = None
    closed_count: int = 0  # of its incidents
    jam: Jam | None = None  # the latest, without its lists; None in an event of spoofing
    jammed_at: float = 0.0  # when the first was issued
    no_fix: set[str] = set()
    widest_km: float = 0.0  # the largest radius of its jamming
    spoofed_until: float = 0.0
    closings: list[tuple[float, bool]] = []  # the last few: when each was suspect, and if cleared

    @property
    def last_seen(self) -> float:
        """Leaving out the incidents that have closed."""
        return max([self.jam.until if self.jam else -math.inf, *self.open.values()])

    def has_recovered(self, freed: Container[str] = ()) -> bool:
        """Whether its area has been heard with no jamming, and its last victims with no spoof.

        That is so of the `freed` incidents, though they are open.
        """
        if self.jam and not self.jam.calm:
            return False
        if self.jam and self.jam.calm and self.jam.calm > self.spoofed_until:
            return True
        fates = [*self.closings, *((time, name in freed) for name, time in self.open.items())]
        cleared = sum(ok and time > self.spoofed_until - QUIET_S for time, ok in fates)
        silent = sum(not ok and time > self.spoofed_until - _CROSSING_S for time, ok in fates)
        return cleared > silent or not silent

    def is_over(self, judged: float, freed: Container[str]) -> bool:
        calm = self.jam and self.jam.calm
        if self.last_seen >= judged - QUIET_S or (calm and calm >= judged - _CALM_S):
            return False
        if not (self.open or self.jam):
            return judged >= self.spoofed_until  # a shard that is behind may have more of it
        is_given_up = max(self.last_seen, self.spoofed_until) < judged - UNHEARD_S
        return is_given_up or self.has_recovered(freed)

    def is_unheard(self, now: float) -> bool:
        is_jamming = self.jam and self.jam.until > now - JAM_UNHEARD_S
        is_spoofing = max(self.open.values(), default=-math.inf) > now - QUIET_S
        return not (is_jamming or is_spoofing or self.merged_into or self.has_recovered())

    @property
    def renewed(self) -> float | None:
        """A person's mark lapses when jamming turns to spoofing, and at no other time."""
        return self.founder.issued if self.jam and self.founder else None

    @property
    def settled(self) -> float:
        """When it is old enough to be announced."""
        if self.founder and not self.jam:
            return self.founder.issued + SETTLE_S
        return self.jammed_at + JAM_SETTLE_S


class AreaEvents(msgspec.Struct):
    events: dict[str, Event] = {}
    seqs: dict[str, int] = {}  # each operator's last notice
    floor: int = 0  # see `next_seqs`

    def regroup(self, stories: Mapping[str, Story], moved: Mapping[str, Alert]) -> dict[str, str]:
        """The new event of each open incident whose event changes, given these new alerts.

        An event never splits. When events meet, one of jamming keeps its ID, or else one that has
        been announced, and otherwise the largest, so that few incidents are renamed.
        """
        before = {member: name for name, event in self.events.items() for member in event.open}
        closed = {
            name: event
            for name, story in stories.items()
            if story.latest.state == "closed" and (event := story.latest.area_event)
        }
        before |= {name: self.heir(event) for name, event in closed.items()}
        after: dict[str, str] = {}
        for group in linked(stories, before, moved):
            if met := [before[member] for member in group if member in before]:
                event = max(dict.fromkeys(met), key=self._seniority)
            else:
                founder = next(moved[member] for member in group if member in moved)
                event = f"area-{founder.aircraft}-{int(founder.issued)}"
            after |= {member: event for member in group if before.get(member) != event}
        return {member: event for member, event in after.items() if member not in closed}

    def review(
        self,
        through: float,
        judged: float,
        newest: float,
        stories: Callable[[], Iterable[Story]],
        freed: Container[str] = (),
    ) -> list[Notice]:
        """Ticks issued up to `through` are in, which have judged messages sent up to `judged`.

        Some shards' are in up to `newest`. Any shard can show jamming, so that waits for no other.
        """
        notices = []
        # Mergers come first, so that an heir is described with all that it inherits.
        for name, event in sorted(self.events.items(), key=lambda each: not each[1].merged_into):
            if event.ended:
                continue
            over = bool(event.merged_into) or event.is_over(judged, freed)
            # A backlog can take an event from its forming to its end in less than the wait.
            now = newest if event.jam else through
            due = not event.merged_into if over else now >= event.settled
            joined = event.operators.difference(event.told or ())
            if due and (event.told is None or joined):
                opened = self.describe(name, stories(), now)
                notices.append(self._notify(opened, joined, repeat=event.told is not None))
            if over:
                ended = replace(self.describe(name, stories(), now), state="ended")
                if not event.merged_into:
                    heard = event.has_recovered(freed)
                    ended = replace(
                        ended, unheard=not heard, ending="recovered" if heard else "unheard"
                    )
                notices.append(self._notify(ended, event.told or ()))
        return notices

    def describe(self, name: str, stories: Iterable[Story], now: float) -> AreaEvent:
        """An event as it ended, or as it stands. Its places come from those of these stories."""
        event, heir = self.events[name], self.heir(name)
        if event.ended:
            return event.ended
        members = [each for each in stories if each.latest.area_event in (name, heir)]
        # In a backlog every member can close and be forgotten first, leaving only the founder.
        if event.founder and not members:
            members = [Story(event.founder, event.founder)]
        spoofed = event.aircraft | {each.opened.aircraft for each in members if name == heir}
        summary = _jamming(event.jam, members, now) if event.jam else summarise(name, members, now)
        return replace(
            summary,
            spoofed_from=event.spoofed_from,
            spoofed_until=max(summary.spoofed_until, event.spoofed_until),
            unheard=event.is_unheard(now),
            incident_count=event.incident_count,
            aircraft_count=len(spoofed | event.no_fix) or None,
            no_fix_count=len(event.no_fix),
            spoofed_count=len(spoofed),
            renewed=event.renewed,
            merged_into=heir if event.merged_into else None,
        )

    def going_on(self, name: str | None) -> Event | None:
        event = self.events.get(name) if name else None
        return event if event and not event.ended else None

    def was_over(self, name: str, time: float) -> bool:
        """Whether a spoof at that time is too late to be part of this event."""
        event = self.events.get(name)
        return not event or bool(event.ended and time > event.ended.issued)

    def jams(self) -> list[tuple[Event, Jam]]:
        """The events of jamming that go on, oldest first."""
        return [(e, e.jam) for e in self.events.values() if e.jam and not e.merged_into]

    def strike(self, jam: Jam) -> None:
        """Take in news of jamming that this dispatcher or an earlier one found."""
        event = self.events.setdefault(jam.area_event, Event(None, jam.since, jammed_at=jam.issued))
        event.jam = replace(jam, aircraft=[], operators=[])
        event.widest_km = max(event.widest_km, jam.radius_km)
        event.no_fix.update(jam.aircraft)
        event.operators.update(jam.operators)
        event.merged_into = jam.merged_into

    def enrol(self, story: Story, alert: Alert, before: str | None) -> None:
        """Keep the events' members in step with an incident's newest alert."""
        name = alert.area_event
        if name and name != before:
            joined = self.events.setdefault(name, Event(alert, story.spoofed_from))
            joined.founder = joined.founder or alert
            joined.incident_count += 1
            joined.aircraft.add(alert.aircraft)
            joined.spoofed_from = min(joined.spoofed_from, story.spoofed_from)
            if left := self.going_on(before):
                left.open.pop(alert.incident, None)
                left.merged_into = name
        if event := self.going_on(name):
            event.open[alert.incident] = alert.last_suspect
            event.spoofed_until = max(event.spoofed_until, alert.last_suspect)
            if alert.state == "closed":
                del event.open[alert.incident]
                event.closed_count += 1
                closings = [*event.closings, (alert.last_suspect, alert.ending != "unheard")]
                event.closings = [c for c in closings if c[0] > event.spoofed_until - _CROSSING_S]

    def reach(self, name: str | None, operators: Iterable[str]) -> None:
        """These operators have been sent an alert of that event."""
        if event := self.going_on(name):
            event.operators.update(operators)

    def note(self, notice: Notice) -> None:
        """Take in a notice that this dispatcher or an earlier one made."""
        self.seqs |= notice.seqs
        summary, event = notice.event, self.events[notice.event.area_event]
        if summary.state == "opened":
            event.told = [*(event.told or []), *notice.seqs]
            return
        if heir := self.going_on(summary.merged_into):  # the open ones have moved by their alerts
            heir.incident_count += event.closed_count
            heir.closed_count += event.closed_count
            heir.spoofed_from = min(heir.spoofed_from, event.spoofed_from)
            heir.aircraft |= event.aircraft
            heir.no_fix |= event.no_fix
            heir.operators |= event.operators
            heir.spoofed_until = max(heir.spoofed_until, event.spoofed_until)
        # An ended event keeps only its summary, so members added since then can be dropped.
        over = Event(event.founder, summary.spoofed_from, told=event.told, ended=summary)
        self.events[summary.area_event] = over
        self.events = {
            name: each
            for name, each in self.events.items()
            if not each.ended or each.ended.issued > summary.issued - REMEMBER_ENDED_S
        }

    def _seniority(self, name: str) -> tuple[bool, bool, int]:
        event = self.events[name]
        return event.jam is not None, event.told is not None, len(event.open)

    def heir(self, name: str) -> str:
        """The event that this one's incidents now belong to."""
        while name in self.events and (heir := self.events[name].merged_into):
            name = heir
        return name

    def _notify(self, event: AreaEvent, operators: Iterable[str], repeat: bool = False) -> Notice:
        notice = Notice(event, next_seqs(self.seqs, operators, self.floor), repeat)
        self.note(notice)
        return notice


def _jamming(jam: Jam, spoofed: list[Story], now: float) -> AreaEvent:
    """Its circle is that of the lost fixes. Any incidents say where it sends aircraft."""
    circle: dict[str, Any] = {
        "struck_lat": jam.lat,
        "struck_lon": jam.lon,
        "struck_radius_km": jam.radius_km,
    }
    if spoofed:
        summary = summarise(jam.area_event, spoofed, now)
        until = max(jam.until, summary.spoofed_until)
        return replace(summary, kind="jamming", spoofed_until=until, **circle)
    return AreaEvent(
        area_event=jam.area_event,
        kind="jamming",
        state="opened",
        issued=now,
        spoofed_from=jam.since,
        spoofed_until=jam.until,
        incident_count=0,
        **circle,
    )
