"""What a cluster's dispatcher does, for the outcomes of one recording."""

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.routes import Routes
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step
from skywatch.formats.warnings import WarningNotice
from skywatch.live.delivery import dispatching, source
from skywatch.live.delivery.dispatch import Dispatcher


class Dispatching:
    def __init__(self, *, locates: bool = True) -> None:
        """Unless it `locates` sources, which takes most of its time, it gives no warnings."""
        self.steps: list[Step[None]] = []
        self._own, self._locates = dispatching.Dispatching(Dispatcher()), locates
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
        self._look_ahead()
        if own.is_urgent or self._now >= self._saved + 1:
            self._save()

    def finish(self) -> list[Notice]:
        """Ends the area events that go on, and returns every notice."""
        self._own.finish()
        self._save()
        return [each for step in self.steps for each in step.notices]

    def _look_ahead(self) -> None:
        watch = self._own.watch
        while self._locates and watch.outlooks.unfitted:
            name, flights = watch.outlooks.unfitted.popitem()
            watch.place_source(name, source.fit(flights()))
        while watch.outlooks.forecasts:
            self._own.warn((each, ()) for each in watch.outlooks.forecasts.popitem()[1]())

    def _save(self) -> None:
        step, self._saved = self._own.step(self._now, Position(0, [])), self._now
        if step.deliveries or step.notices or step.spells or step.events or step.warnings:
            self.steps.append(step)
