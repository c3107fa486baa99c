"""All that a dispatcher decides, with no logs or clocks: a cluster and `score` both run this.

Outcomes go in. What they changed comes out as a step of the alert log, from which `steps.advance`
rebuilds the state. No alert waits for an event: it names the one that is known when it is made.
"""

import contextlib
import math
from collections.abc import Callable, Iterable
from typing import Final, TypeAlias

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Alert, Delivery
from skywatch.formats.reports import Account
from skywatch.formats.routes import Routes
from skywatch.formats.steps import Position, Step
from skywatch.formats.warnings import AircraftWarning, WarningNotice
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.spells import Spells
from skywatch.live.delivery.strays import DOUBTED_S
from skywatch.live.delivery.traffic import STALLED_S, Traffic
from skywatch.live.delivery.watch import Watch

Guard: TypeAlias = Callable[[], contextlib.AbstractContextManager[None]]

LOOK_EVERY_S: Final = 0.95
_SPELLS_PER_S: Final = 2000.0  # of a scene; so in a storm most alerts get only a glance


class Dispatching:
    def __init__(self, state: Dispatcher, guard: Guard = contextlib.nullcontext) -> None:
        """All work on spells and events runs under the `guard`, which may swallow its errors."""
        self._guard = guard
        self.state, self.spells = state, Spells(state.spells.values())
        self.watch, self._traffic = Watch(state), Traffic()
        self.deliveries: list[Delivery] = []  # yet to be saved
        self._warnings: list[WarningNotice] = []
        self._now = self._judged = 0.0
        self._grouped = self._looked = -math.inf
        for name, incident in (state.closed | state.open).items():
            if each := self.spells.of_incident(name):
                each.take_alert(incident.opened)
                each.take_alert(incident.worst if name in state.closed else incident.latest)
                event = state.areas.going_on(each.spell.area_event)
                if each.claims and event:  # it was no stray then, or it is saved as one
                    decided = incident.opened.issued + 2 * DOUBTED_S
                    each.claims.is_shown_alike = event.summary.issued > decided

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        """Each shard's outcomes must come in order. Without routes, alerts go to nobody."""
        self._now = max(self._now, outcome.issued)
        with self._guard():
            self._follow(outcome, routes)
        self._deliver(self.state.dispatch(outcome, routes, self._event_of))
        self._tell_joined()

    def review(self, now: float, judged: float) -> None:
        """Some shard has issued a tick at `now`, and all have judged what was sent by `judged`."""
        self._now, self._judged = max(self._now, now), judged
        if self._now + judged < self._looked + 2 * LOOK_EVERY_S:
            return
        self._looked = self._now + judged
        self.spells.review(judged, self.state.spent)
        self._traffic.forget_old(max(judged, self._now - STALLED_S))
        if self.spells.followed or any(map(self.state.areas.going_on, self.state.areas.events)):
            with self._guard():
                self.watch.group(scene := self._scene(), self._now)
                self.watch.review(scene, self._now, judged)
            self._tell_joined()

    def warn(self, warnings: Iterable[tuple[AircraftWarning, Iterable[str]]]) -> None:
        """Takes a forecast's warnings, each with its operators.

        The last release's dispatcher would forget their numbers, so none is issued in its time.
        """
        state = self.state
        for warning, operators in warnings if edition.in_force >= 3 else ():
            event = state.areas.going_on(warning.area_event)
            if event and event.told is not None and state.warnings.is_new(warning):
                self._warnings.append(state.warnings.notify(warning, operators, state.floor))

    def finish(self) -> None:
        """For the end of a recording, so that the last of each spell and event tells the whole."""
        self.watch.end_all(self._scene(), self._now)
        self._judged = math.inf  # so every spell is quiet

    @property
    def is_urgent(self) -> bool:
        """Whether an alert or a notice is waiting to be saved."""
        return bool(self.deliveries or self.watch.notices)

    def has_news(self) -> bool:
        """Of spells and events. Unlike alerts and notices, that may wait a moment to be saved."""
        is_due = self.watch.news or self._warnings or self.watch.footprints.new
        return bool(is_due) or self.spells.is_any_due(self._judged)

    def step(self, time: float, position: Position) -> Step[None]:
        """Returns all that is yet to be saved."""
        state, watch, spells = self.state, self.watch, self.spells.save(self._judged)
        state.save(spells, time)
        step = Step(time, position, self.deliveries, state.seqs, None, watch.notices, spells=spells)
        accounts = [Account(name, [], each) for name, each in watch.footprints.new.items()]
        step = replace(step, notice_seqs=state.areas.seqs, events=watch.news, accounts=accounts)
        step = replace(step, warnings=self._warnings, warning_seqs=state.warnings.seqs)
        self.deliveries, watch.notices, watch.news, watch.footprints.new = [], [], [], {}
        self._warnings = []
        return step

    def _follow(self, outcome: Outcome, routes: Routes | None) -> None:
        alone = []
        for change in outcome.incidents:
            is_new = change.state == "opened" and not self.state.find(change.incident)
            is_known = change.state != "opened" and self.spells.of_incident(change.incident)
            if is_new or (is_known and change.incident not in self.state.closed):
                each = self.spells.take_alert(Alert.of(change, None))
                alone += [each] * (not (each.spell.area_event or each.spell.ending))
        self.spells.take(outcome, routes)
        self._traffic.take(outcome)
        wait_s = len(self.spells.followed) // 100 * 100 / _SPELLS_PER_S
        if alone and self._now >= self._grouped + wait_s:
            self._grouped = self._now
            self.watch.group(self._scene(), self._now)
        elif alone:
            self.watch.promise(alone, self._now)

    def _scene(self) -> Scene:
        judged = max(self._judged, self._now - STALLED_S)
        census, is_counted = self._traffic.census(), self._traffic.has_counted_all(self._now)
        return Scene([*self.spells.followed.values()], census, judged, is_counted)

    def _event_of(self, alert: Alert) -> str | None:
        """An incident stays in its event, unless it is renewed after that has ended."""
        each, known = self.spells.of_incident(alert.incident), self.state.find(alert.incident)
        name = (each and (each.spell.area_event or each.promised)) or (
            known and known.latest.area_event
        )
        event = self.state.areas.events.get(name) if name else None
        ended = event.ended.issued if event and event.ended else math.inf if event else 0.0
        return name if name and (alert.renewed or 0.0) <= ended else None

    def _tell_joined(self) -> None:
        """Send an alert for each open incident whose event has changed, or that has strayed."""
        joined, self.watch.joined = self.watch.joined, []
        latest = (self.state.open.get(each.incident or "") for each in joined)
        events = {each.opened.incident: self._event_of(each.latest) for each in latest if each}
        self._deliver(self.state.move(events, self._now))
        strayed, self.watch.strayed = self.watch.strayed, []
        self._deliver(self.state.renew(strayed, self._now))

    def _deliver(self, deliveries: list[Delivery]) -> None:
        self.deliveries += deliveries
        for delivery in deliveries:
            each = self.spells.of_incident(delivery.alert.incident)
            if each and not each.spell.operators.issuperset(delivery.seqs):
                each.spell.operators = each.spell.operators.union(delivery.seqs)
