"""All that the watcher decides, with no logs or clocks: a cluster and `score` both run this.

It follows spells and area events, fits sources and forecasts. It works on its own copy of the
dispatcher's state, and reads the outcomes at its own pace, so that no alert depends on it.
"""

import math
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, Final, NamedTuple, TypeAlias, TypeVar

import msgspec

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Alert, EventNews, Notice
from skywatch.formats.reports import Account
from skywatch.formats.routes import Routes
from skywatch.formats.spells import Spell
from skywatch.formats.warnings import AircraftWarning
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.spells import Followed, Spells
from skywatch.live.delivery.strays import DOUBTED_S
from skywatch.live.delivery.traffic import STALLED_S, Traffic
from skywatch.live.delivery.watch import Watch

LOOK_EVERY_S: Final = 0.95
_SPELLS_PER_S: Final = 2000.0  # of a scene; so in a storm most alerts get only a glance

Submit: TypeAlias = Callable[[Callable[[], Any]], Future[Any]]
_T = TypeVar("_T")


class Findings(msgspec.Struct):
    """What is new since the last."""

    now: float
    spells: list[Spell] = []
    events: list[EventNews] = []
    notices: list[Notice] = []
    accounts: list[Account] = []
    incidents: dict[str, str] = {}  # the area event of each
    strayed: list[str] = []  # incidents that have been sent elsewhere than their event's
    warnings: list[AircraftWarning] = []


class _Job(NamedTuple):
    event: str
    work: object
    result: Future[Any]
    since: float


def at_once(job: Callable[[], Any]) -> Future[Any]:
    done = Future[Any]()
    try:
        done.set_result(job())
    except Exception as error:
        done.set_exception(error)
    return done


class Watching:
    def __init__(self, state: Dispatcher, judged: float = 0.0, looked: float = 0.0) -> None:
        """It changes `state`, which an earlier one left as it had `judged`, and last `looked`."""
        self._state, self.spells = state, Spells(state.spells.values(), judged)
        self.watch, self._traffic = Watch(state), Traffic()
        state.spells = {}
        self.now, self.judged, self._inherited = 0.0, 0.0, looked
        self._grouped = self._looked = -math.inf
        self._alone: list[Followed] = []  # just alerted, and in no event
        self._alerted = set(state.open)
        self._jobs: dict[str, _Job] = {}  # a fit and a forecast, at most
        self._warnings: list[AircraftWarning] = []
        for name, incident in (state.closed | state.open).items():
            if each := self.spells.of_incident(name):
                each.take_alert(incident.opened)
                each.take_alert(incident.worst if name in state.closed else incident.latest)
                event = state.areas.going_on(each.spell.area_event)
                if each.claims and event:  # it was no stray then, or it is saved as one
                    decided = incident.opened.issued + 2 * DOUBTED_S
                    each.claims.is_shown_alike = event.summary.issued > decided

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        """Each shard's outcomes must come in order. Any may have been taken before."""
        self.now, state = max(self.now, outcome.issued), self._state
        told = {each.alert.incident for each in state.dispatch(outcome, routes)}
        for change in outcome.incidents:
            operators = known.operators if (known := state.find(change.incident)) else ()
            if each := self.spells.take_alert(Alert.of(change, None), operators):
                self._alerted.add(change.incident)
                self._alone += [each] * (not (each.spell.area_event or each.spell.ending))
        for name in told:
            if known := state.find(name):
                self.spells.take_audience(name, known.operators)
        self.spells.take(outcome, routes)
        self._traffic.take(outcome)

    def group(self) -> None:
        """Find the events of the aircraft that have just been alerted, for their alerts to name."""
        alone, self._alone = [each for each in self._alone if not each.spell.merged_into], []
        if not alone or self.now <= self._inherited:
            return
        if self.now >= self._grouped + len(self.spells.followed) // 100 * 100 / _SPELLS_PER_S:
            self._grouped = self.now
            self.watch.group(self._scene(), self.now)
        else:
            self.watch.promise(alone, self.now)

    def reach(self, now: float, judged: float) -> bool:
        """Some shard has issued a tick at `now`, and all have judged what was sent by `judged`.

        Returns whether it is time for a `look`.
        """
        self.now, self.judged = max(self.now, now), judged
        if self.now + judged < self._looked + 2 * LOOK_EVERY_S:
            return False
        self._looked = self.now + judged
        self.spells.note_events(self.watch.joined)
        self.spells.review(judged, self._state.spent)
        self._traffic.forget_old(max(judged, self.now - STALLED_S))
        return self.now > self._inherited

    def look(self) -> None:
        areas = self._state.areas
        if self.spells.followed or any(map(areas.going_on, areas.events)):
            self.watch.group(scene := self._scene(), self.now)
            self.watch.review(scene, self.now, self.judged)

    def look_ahead(self, submit: Submit = at_once) -> float:
        """Fits sources and makes forecasts. Returns when the oldest unfinished job was begun.

        A job stays owed until it has succeeded, or a newer one has taken its place.
        """
        outlooks = self.watch.outlooks
        self._work_off("fit", outlooks.unfitted, self.watch.place_source, submit)
        self._work_off("forecast", outlooks.forecasts, lambda _, new: self._warn(new), submit)
        return min((each.since for each in self._jobs.values()), default=math.inf)

    def finish(self) -> None:
        """For the end of a recording, so that the last of each spell and event tells the whole."""
        self.watch.end_all(self._scene(), self.now)
        self.judged = math.inf  # so every spell is quiet

    def findings(self) -> Findings:
        watch, spells = self.watch, self.spells
        spells.note_events(watch.joined)
        found = Findings(self.now, spells.save(self.judged), watch.news, watch.notices)
        found.accounts = [Account(name, [], each) for name, each in watch.footprints.new.items()]
        for name in [*filter(None, (e.incident for e in watch.joined)), *sorted(self._alerted)]:
            if (each := spells.of_incident(name)) and (
                event := each.spell.area_event or each.promised
            ):
                found.incidents[name] = event
        found.strayed, found.warnings = watch.strayed, self._warnings
        watch.news, watch.notices, watch.joined, watch.strayed = [], [], [], []
        watch.footprints.new, self._alerted, self._warnings = {}, set(), []
        return found

    def _work_off(
        self,
        kind: str,
        owed: dict[str, Callable[[], _T]],
        take: Callable[[str, _T], None],
        submit: Submit,
    ) -> None:
        while kind in self._jobs or owed:
            if kind not in self._jobs:
                name, work = next(iter(owed.items()))
                self._jobs[kind] = _Job(name, work, submit(work), self.now)
            if not self._jobs[kind].result.done():
                return
            job = self._jobs.pop(kind)
            if job.event in owed:
                owed[job.event] = owed.pop(job.event)  # behind the other events', should it fail
            take(job.event, job.result.result())
            if owed.get(job.event) is job.work:
                del owed[job.event]

    def _warn(self, warnings: list[AircraftWarning]) -> None:
        self._warnings += warnings

    def _scene(self) -> Scene:
        judged = max(self.judged, self.now - STALLED_S)
        census, is_counted = self._traffic.census(), self._traffic.has_counted_all(self.now)
        return Scene([*self.spells.followed.values()], census, judged, is_counted)
