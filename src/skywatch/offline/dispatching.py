"""What a cluster's dispatcher does, for the outcomes of one recording."""

from typing import Final

from skywatch.core.engine.outcome import Outcome
from skywatch.formats.alerts import Delivery, Notice
from skywatch.formats.routes import Routes
from skywatch.formats.spells import Spell
from skywatch.formats.steps import Position, Step
from skywatch.live.delivery import dispatching, source
from skywatch.live.delivery.dispatch import Dispatcher

_LOCATE_EVERY_S: Final = 30.0


class Dispatching:
    def __init__(self, *, locates: bool = True) -> None:
        """Unless it `locates` them, which takes most of its time, events have no sources."""
        self.steps: list[Step[None]] = []
        self._own, self._locates = dispatching.Dispatching(Dispatcher()), locates
        self._now = self._saved = self._located = 0.0

    @property
    def deliveries(self) -> list[Delivery]:
        return [each for step in self.steps for each in step.deliveries]

    @property
    def spells(self) -> list[Spell]:
        """Every version that has been saved."""
        return [each for step in self.steps for each in step.spells or ()]

    def take(self, outcome: Outcome, routes: Routes | None = None) -> None:
        own, self._now = self._own, outcome.issued
        own.take(outcome, routes)
        own.review(self._now, self._now)
        if self._now >= self._located + _LOCATE_EVERY_S:
            self._locate()
        if own.is_urgent or self._now >= self._saved + 1:
            self._save()

    def finish(self) -> list[Notice]:
        """Ends the area events that go on, and returns every notice."""
        self._locate()
        self._own.finish()
        self._save()
        return [each for step in self.steps for each in step.notices]

    def _locate(self) -> None:
        watch, self._located = self._own.watch, self._now
        while self._locates and watch.footprints.unlocated:
            name, footprint = watch.footprints.unlocated.popitem()
            watch.place_source(name, source.locate(footprint))

    def _save(self) -> None:
        step, self._saved = self._own.step(self._now, Position(0, [])), self._now
        if step.deliveries or step.notices or step.spells or step.events or step.accounts:
            self.steps.append(step)
