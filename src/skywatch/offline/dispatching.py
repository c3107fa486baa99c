"""What a cluster's dispatcher and its watcher do, in turn, for the outcomes of one recording."""

from copy import deepcopy

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.routes import Routes
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step
from skywatch.formats.warnings import WarningNotice
from skywatch.live.delivery.alerting import Alerting
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.delivery.watching import Watching


class BothLoops:
    """As if the watcher always answered at once."""

    def __init__(self, state: Dispatcher) -> None:
        self.watching, self.alerting = Watching(deepcopy(state)), Alerting(state)

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        self.watching.take(outcome, routes)
        if outcome.incidents:
            self.watching.group()
            self._learn()
        self.alerting.take(outcome, routes)
        self.alerting.tell()

    def review(self, now: float, judged: float) -> None:
        if self.watching.reach(now, judged):
            self.watching.look()
            self._learn()
            self.alerting.tell()

    def step(self, time: float, position: Position) -> Step[None]:
        self._learn()
        self.alerting.tell()
        return self.alerting.step(time, position)

    def _learn(self) -> None:
        self.alerting.learn(findings := self.watching.findings())
        self.alerting.warn((each, ()) for each in findings.warnings)


class Dispatching:
    def __init__(self, *, locates: bool = True) -> None:
        """Unless it `locates` sources, which takes most of its time, it gives no warnings."""
        self.steps: list[Step[None]] = []
        self._own, self._locates = BothLoops(Dispatcher()), locates
        self._now = self._saved = 0.0

    @property
    def deliveries(self) -> list[Delivery]:
        return [each for step in self.steps for each in step.deliveries]

    @property
    def spells(self) -> list[Spell]:
        """Every version that has been saved."""
        return [each for step in self.steps for each in step.spells or ()]

    @property
    def warnings(self) -> list[WarningNotice]:
        return [each for step in self.steps for each in step.warnings]

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        own, self._now = self._own, outcome.issued
        own.take(outcome, routes)
        own.review(self._now, self._now)
        if self._locates:
            own.watching.look_ahead()
        if self._now >= self._saved + 1:
            self._save()

    def finish(self) -> list[Notice]:
        """Ends the area events that go on, and returns every notice."""
        self._own.watching.finish()
        self._save()
        return [each for step in self.steps for each in step.notices]

    def _save(self) -> None:
        step, self._saved = self._own.step(self._now, Position(0, [])), self._now
        if step.deliveries or step.notices or step.spells or step.events or step.warnings:
            self.steps.append(step)
