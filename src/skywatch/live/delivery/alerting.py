"""All that the loop of alerts decides, with no logs or clocks: a cluster and `score` both run this.

Outcomes go in, and so do the watcher's findings, whenever they come. What they changed comes out
as a step of the alert log, from which `steps.advance` rebuilds the state. An alert names the area
event that is known when it is made, and an `updated` one follows if that changes.
"""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Alert
from skywatch.formats.coverage import Gap
from skywatch.formats.routes import Routes
from skywatch.formats.steps import Position, Step, Watched
from skywatch.formats.warnings import AircraftWarning
from skywatch.live.delivery.dispatch import REMEMBER_CLOSED_S, Dispatcher
from skywatch.live.delivery.watching import Findings


class Alerting:
    def __init__(self, state: Dispatcher, watched: Watched | None = None) -> None:
        self.state, self.watched = state, watched
        self.unsaved = _blank()
        self._events: dict[str, tuple[str, float]] = {}  # yet to be told, and since when
        self._strayed: list[str] = []
        self._now = 0.0

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        """Each shard's outcomes must come in order. Without routes, alerts go to nobody."""
        self._now = max(self._now, outcome.issued)
        self.unsaved.deliveries.extend(self.state.dispatch(outcome, routes, self._event_of))

    def learn(self, findings: Findings) -> None:
        """Alerts that are made from now on know of these. `tell` brings the rest up to date."""
        state, step, self._now = self.state, self.unsaved, max(self._now, findings.now)
        for news in findings.events:
            state.areas.take(news)
        for notice in findings.notices:
            state.areas.note(notice)
        state.save(findings.spells)
        step.events.extend(findings.events)
        step.notices.extend(findings.notices)
        step.accounts.extend(findings.accounts)
        assert step.spells is not None
        step.spells.extend(findings.spells)
        self._events |= {name: (event, self._now) for name, event in findings.incidents.items()}
        self._strayed += findings.strayed

    def tell(self) -> None:
        """Send an alert for each open incident whose event has changed, or that has strayed."""
        state, now = self.state, self._now
        moved = {n: self._event_of(state.open[n].latest) for n in self._events if n in state.open}
        self.unsaved.deliveries.extend([*state.move(moved, now), *state.renew(self._strayed, now)])
        self._strayed = []
        self._events = {
            name: (event, since)  # the watcher has read further, and knows of it already
            for name, (event, since) in self._events.items()
            if not state.find(name) and since > now - REMEMBER_CLOSED_S
        }

    def warn(self, warnings: Iterable[tuple[AircraftWarning, Iterable[str]]]) -> None:
        """Takes a forecast's warnings, each with its operators.

        The dispatcher of 0.5 would forget their numbers, so none is issued in its time.
        """
        state = self.state
        for warning, operators in warnings if edition.in_force >= 3 else ():
            event = state.areas.going_on(warning.area_event)
            if event and event.told is not None and state.warnings.is_new(warning):
                self.unsaved.warnings.append(state.warnings.notify(warning, operators, state.floor))

    def tell_gap(self, operator: str, gap: Gap) -> None:
        self.unsaved.gaps.append(self.state.gaps.notify(operator, gap, self.state.floor))

    @property
    def has_news(self) -> bool:
        step = self.unsaved
        kinds = step.deliveries, step.notices, step.spells, step.events, step.warnings, step.gaps
        return any(kinds) or bool(step.accounts)

    def step(self, time: float, position: Position) -> Step[None]:
        """Returns all that is yet to be saved."""
        state, step, self.unsaved = self.state, self.unsaved, _blank()
        step = replace(step, time=time, position=position, watched=self.watched, seqs=state.seqs)
        state.thin(step.settled_until)
        seqs = {"notice_seqs": state.areas.seqs, "gap_seqs": state.gaps.seqs}
        return replace(step, warning_seqs=state.warnings.seqs, **seqs)

    def _event_of(self, alert: Alert) -> str | None:
        """An incident stays in its event, unless it is renewed after that has ended."""
        known, (name, _) = (
            self.state.find(alert.incident),
            self._events.get(alert.incident, ("", 0)),
        )
        name = name or (known and known.latest.area_event) or ""
        event = self.state.areas.events.get(name)
        ended = event.ended.issued if event and event.ended else math.inf if event else 0.0
        return name if name and (alert.renewed or 0.0) <= ended else None


def _blank() -> Step[None]:
    return Step(0.0, Position(0, []), [], {}, None, spells=[])
