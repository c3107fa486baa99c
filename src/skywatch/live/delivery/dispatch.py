"""The pure dispatcher: outcomes in, numbered alerts and notices of area events out.

Its invariants:
- Each operator's `seq` runs 1, 2, 3, ... with no gap, but for the leap after a restore.
- An operator's first alert of an incident is `opened`, and it gets that once. One who joins later
  gets the original `opened` and then the latest alert. Nothing follows `closed`.
- The whole state follows from the jams, deliveries and notices, so `areas.strike`, `apply` and
  `areas.note` can rebuild it from the log. Within one step they may be taken in that order.
"""

import math
from collections.abc import Iterable, Mapping

import msgspec
from msgspec.structs import replace

from skywatch.core.engine.outcome import IncidentChange, Outcome
from skywatch.formats.alerts import Alert, Delivery, Notice, next_seqs
from skywatch.formats.routes import Routes
from skywatch.live.delivery.area_events import AreaEvents
from skywatch.live.delivery.audiences import audiences_of
from skywatch.live.delivery.gaps import Gaps
from skywatch.live.delivery.respites import FAR_KM, Respites
from skywatch.live.delivery.stories import Story

REMEMBER_CLOSED_S = 600.0
"""A late revision may still name a closed incident, to an operator who has not heard of it."""


class Incident(Story, kw_only=True):
    operators: list[str]


class Dispatcher(msgspec.Struct):
    """A struct, so that it is its own checkpoint."""

    seqs: dict[str, int] = {}  # each operator's last
    open: dict[str, Incident] = {}  # oldest first
    closed: dict[str, Incident] = {}  # in order of closing
    areas: AreaEvents = msgspec.field(default_factory=AreaEvents)
    floor: int = 0  # see `next_seqs`
    gaps: Gaps = msgspec.field(default_factory=Gaps)

    def number_above(self, floor: int) -> None:
        self.floor = self.areas.floor = floor

    def dispatch(self, outcome: Outcome, routes: Routes | None = None) -> list[Delivery]:
        """Each shard's outcomes must come in order. Without routes, alerts go to nobody."""
        audiences = audiences_of(outcome, routes) if routes else {}
        deliveries = [
            self._send(alert, self._audience(alert, audiences)) for alert in self._alerts(outcome)
        ]
        for name, audience in audiences.items():
            incident = self.find(name)
            if incident and (joined := audience.difference(incident.operators)):
                missed = dict.fromkeys([incident.opened, incident.latest])
                deliveries += [self._send(alert, joined, repeat=True) for alert in missed]
        return deliveries

    def review(
        self,
        through: float,
        behind_s: float = 0.0,
        newest: float = 0.0,
        respites: Respites | None = None,
    ) -> list[Notice]:
        """The notices that are due, now that every shard has been dispatched up to this time.

        The slowest shard's watermark was then `behind_s` earlier. The quickest is at `newest`.
        """
        freed = {
            name
            for name in (respites.incidents(through) & self.open.keys() if respites else ())
            if (self.open[name].latest.largest_offset_km or 0.0) >= FAR_KM
        }
        judged, newest = through - behind_s, max(newest, through)
        return self.areas.review(through, judged, newest, self.incidents, freed)

    def end_events(self, now: float) -> list[Notice]:
        """For the end of a recording, so that each event's last notice tells the whole of it."""
        return self.areas.review(now, math.inf, now, self.incidents)

    def move(self, events: Mapping[str, str], now: float) -> list[Delivery]:
        """Put these open incidents into these area events."""
        alerts = self._renamed(events, now)
        return [self._send(alert, self.open[alert.incident].operators) for alert in alerts]

    def apply(self, delivery: Delivery) -> None:
        """Take in a delivery that this dispatcher or an earlier one made."""
        alert, name = delivery.alert, delivery.alert.incident
        self.seqs |= delivery.seqs
        known = self.find(name)
        incident = known or self.open.setdefault(name, Incident(alert, alert, operators=[]))
        if alert.state == "opened":
            incident.operators += delivery.seqs
        if not delivery.repeat:
            self.areas.enrol(incident, alert, known.latest.area_event if known else None)
            incident.take(alert)
            if alert.state == "closed":
                self._forget(before=alert.issued - REMEMBER_CLOSED_S)
                self.closed[name] = self.open.pop(name)
        self.areas.reach(incident.latest.area_event, delivery.seqs)

    def find(self, name: str) -> Incident | None:
        return self.open.get(name) or self.closed.get(name)

    def incidents(self) -> list[Incident]:
        return [*self.closed.values(), *self.open.values()]

    def _alerts(self, outcome: Outcome) -> Iterable[Alert]:
        """The engine's changes, then updates for other incidents whose area event they alter."""
        if not outcome.incidents:
            return
        events = self._events(outcome.incidents)
        for change in outcome.incidents:
            name, known = change.incident, self.open.get(change.incident)
            if name in self.closed or (known is None) != (change.state == "opened"):
                continue
            event = known.latest.area_event if known else None
            if event and change.state == "updated" and self.areas.was_over(event, change.time):
                event = None
            yield Alert.of(change, events.pop(name, event))
        yield from self._renamed(events, outcome.issued)

    def _renamed(self, events: Mapping[str, str], now: float) -> Iterable[Alert]:
        for name, event in events.items():
            if name in self.open:
                latest = self.open[name].latest
                issued = max(now, latest.issued)
                yield replace(latest, state="updated", area_event=event, issued=issued)

    def _events(self, changes: list[IncidentChange]) -> dict[str, str]:
        """The new event of each incident whose event these changes alter."""
        moved = {
            change.incident: Alert.of(change, None)
            for change in changes
            if change.incident not in self.closed
            and change.state == ("updated" if change.incident in self.open else "opened")
        }
        if not moved:
            return {}
        since = min(alert.time for alert in moved.values())  # long ago, if their shard is behind
        stories = dict[str, Story](self.open) | {
            name: each
            for name, each in self.closed.items()
            if each.latest.time > since
            and self.areas.going_on(self.areas.heir(each.latest.area_event or ""))
        }
        for name, alert in moved.items():
            stories[name] = Story(self.open[name].opened if name in self.open else alert, alert)
        return self.areas.regroup(stories, moved)

    def _audience(self, alert: Alert, audiences: dict[str, set[str]]) -> Iterable[str]:
        if alert.state == "opened":
            return audiences.get(alert.incident, ())
        return self.open[alert.incident].operators

    def _send(self, alert: Alert, operators: Iterable[str], *, repeat: bool = False) -> Delivery:
        delivery = Delivery(alert, next_seqs(self.seqs, operators, self.floor), repeat)
        self.apply(delivery)
        return delivery

    def _forget(self, before: float) -> None:
        while self.closed and (oldest := next(iter(self.closed.values()))).latest.issued < before:
            if (event := self.areas.going_on(oldest.latest.area_event)) and not event.open:
                return  # `review` still needs this incident to describe its event
            del self.closed[oldest.latest.incident]
