"""The pure dispatcher: outcomes in, numbered alerts out. It also holds the rest of the state.

Its invariants:
- Each operator's `seq` runs 1, 2, 3, ... with no gap, but for the leap after a restore.
- An operator's first alert of an incident is `opened`, and it gets that once. One who joins later
  gets the original `opened` and then the latest alert. Nothing follows `closed`.
- The whole state follows from the steps of the alert log: see `steps.advance`.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping

import msgspec
from msgspec.structs import replace

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Alert, Delivery, next_seqs
from skywatch.formats.routes import Routes
from skywatch.formats.spells import Spell
from skywatch.formats.warnings import Warnings
from skywatch.live.delivery.area_events import AreaEvents
from skywatch.live.delivery.audiences import audiences_of
from skywatch.live.delivery.gaps import Gaps
from skywatch.live.delivery.stories import Story

REMEMBER_CLOSED_S = 600.0
"""A late revision may still name a closed incident, to an operator who has not heard of it."""
REMEMBER_MEMBERS_S = 1800.0
"""An area event's area is that of its spells which go on, or ended no longer ago than this."""
LATELY_S = 15.0
"""An aircraft's older spells still count for this long after their end, so as to find an event."""
_THIN_S = 10
_WIDENED = "issued", "spoofed_from", "spoofed_until", "largest_offset_km"
_MOST_EVENTS = 4  # in which one aircraft still counts: the latest that struck it


class Incident(Story, kw_only=True):
    operators: list[str]


class Dispatcher(msgspec.Struct):
    """A struct, so that it is its own checkpoint."""

    seqs: dict[str, int] = {}  # each operator's last
    open: dict[str, Incident] = {}  # oldest first
    closed: dict[str, Incident] = {}  # in order of closing
    areas: AreaEvents = msgspec.field(default_factory=AreaEvents, name="area_events")
    floor: int = 0  # see `next_seqs`
    gaps: Gaps = msgspec.field(default_factory=Gaps)
    spells: dict[str, Spell] = {}  # by key, as saved
    warnings: Warnings = msgspec.field(default_factory=Warnings)
    thinned: float = 0.0  # when old spells were last dropped

    def copy(self) -> "Dispatcher":
        return msgspec.msgpack.decode(msgspec.msgpack.encode(self), type=Dispatcher)

    def number_above(self, floor: int) -> None:
        self.floor = self.areas.floor = floor

    def dispatch(
        self,
        outcome: Outcome,
        routes: Routes | None = None,
        event_of: Callable[[Alert], str | None] = lambda _: None,
    ) -> list[Delivery]:
        """Each shard's outcomes must come in order. Without routes, alerts go to nobody."""
        audiences = audiences_of(outcome, routes) if routes else {}
        deliveries = [
            self._send(replace(alert, area_event=event_of(alert)), self._audience(alert, audiences))
            for alert in self._alerts(outcome)
        ]
        for name, audience in audiences.items():
            incident = self.find(name)
            if incident and (joined := audience.difference(incident.operators)):
                missed = dict.fromkeys([incident.opened, incident.latest])
                deliveries += [self._send(alert, joined, repeat=True) for alert in missed]
        return deliveries

    def move(self, events: Mapping[str, str | None], now: float) -> list[Delivery]:
        """Put these open incidents into these area events, if they are not there yet."""
        return [
            self._repeat(name, now, area_event=event)
            for name, event in events.items()
            if self.open[name].latest.area_event != event
        ]

    def renew(self, names: Iterable[str], now: float) -> list[Delivery]:
        """Make the marks on these incidents lapse, if they are open."""
        return [self._repeat(name, now, renewed=now) for name in names if name in self.open]

    def save(self, spells: Iterable[Spell]) -> None:
        """Take in the spells of a step that this dispatcher or an earlier one made."""
        for spell in spells:
            key = spell.key
            self.spells[key] = spell.after(self.spells[key]) if key in self.spells else spell
            if spell.merged_into:
                del self.spells[key]

    def thin(self, time: float) -> None:
        """No tick from before that time will be read again."""
        if (thinned := time // _THIN_S * _THIN_S) > self.thinned:
            spent = self.spent(self.spells, time)
            self.spells = {key: each for key, each in self.spells.items() if key not in spent}
            self.thinned = thinned

    def spent(self, spells: Mapping[str, Spell], now: float) -> set[str]:
        """Returns the keys of those that no area event needs any more.

        A source that pulses gives each victim a spell every few seconds. The first says where it
        was struck and the newest says how it fares, so the work on events follows the number of
        aircraft, and not that of their spells. Each incident keeps its own first, since its later
        alerts name that start.
        """
        needed = defaultdict[tuple[str, str], dict[str | None, list[str]]](dict)
        for key, spell in sorted(spells.items(), key=lambda item: item[1].since):
            is_member = self.areas.going_on(spell.area_event)
            kept_s = REMEMBER_MEMBERS_S if is_member else REMEMBER_CLOSED_S
            if not spell.ending or spell.incident in self.open or spell.last_seen > now - kept_s:
                by_event = needed[spell.aircraft, spell.incident or spell.effect]
                by_event[spell.area_event] = [by_event.pop(spell.area_event, [key])[0], key]
        ends = (own for each in needed.values() for own in [*each.values()][-_MOST_EVENTS:])
        old = {key for key, e in spells.items() if e.ending and e.last_seen <= now - LATELY_S}
        return old.difference(*ends)

    def apply(self, delivery: Delivery) -> None:
        """Take in a delivery that this dispatcher or an earlier one made."""
        alert, name = delivery.alert, delivery.alert.incident
        self.seqs |= delivery.seqs
        known = self.find(name)
        incident = known or self.open.setdefault(name, Incident(alert, alert, operators=[]))
        if alert.state == "opened":
            incident.operators += delivery.seqs
        if not delivery.repeat:
            incident.take(alert)
            if alert.state == "closed":
                self._forget(before=alert.issued - REMEMBER_CLOSED_S)
                self.closed[name] = self.open.pop(name)

    def find(self, name: str) -> Incident | None:
        return self.open.get(name) or self.closed.get(name)

    def incidents(self) -> list[Incident]:
        return [*self.closed.values(), *self.open.values()]

    def _alerts(self, outcome: Outcome) -> Iterable[Alert]:
        """Each must be applied before the next is asked for."""
        for change in (each for each in outcome.incidents if each.state != "paused"):
            is_new = change.incident not in self.open
            latest = None if is_new else self.open[change.incident].latest
            renewed = max((latest and latest.renewed) or 0.0, change.renewed or 0.0) or None
            if latest and change.state == "widened":
                wider = {name: getattr(change, name) for name in _WIDENED}
                yield replace(latest, state="updated", renewed=renewed, **wider)
            elif change.incident not in self.closed and is_new == (change.state == "opened"):
                yield replace(Alert.of(change, None), renewed=renewed)

    def _repeat(self, name: str, now: float, **changes: object) -> Delivery:
        latest = self.open[name].latest
        alert = replace(latest, state="updated", issued=max(now, latest.issued), **changes)
        return self._send(alert, self.open[name].operators)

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
            del self.closed[oldest.latest.incident]
