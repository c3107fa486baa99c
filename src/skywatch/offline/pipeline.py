"""Intake, engine and learning in one loop, on the recording's own clock."""

import math
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.engine.engine import Engine
from skywatch.engine.outcome import Outcome
from skywatch.intake.intake import Intake
from skywatch.intake.records import FRAME, TICK_S
from skywatch.learning.teacher import Calibrator, Learner
from skywatch.model.model import Model

_NO_FRAMES = np.zeros(0, FRAME)


class Pipeline:
    def __init__(self, model: Model) -> None:
        self.model = model
        self._intake, self._engine = Intake(), Engine()
        self._teachers = Calibrator(model), Learner(model)
        self._published: dict[str, Any] = {}
        self._tick = -1

    def run(self, chunks: Iterable[Array]) -> Iterator[Outcome]:
        """Judge frames, given in the order that the server saw them, until nothing is left."""
        for tick, frames in _by_tick(chunks):
            while (idle := self._next_idle_tick()) < tick:
                yield self._step(int(idle), _NO_FRAMES)
            yield self._step(tick, frames)
        while self._engine.unsettled:
            yield self._step(self._tick + 1, _NO_FRAMES)

    def final_model(self) -> Model:
        """With all that has been learned, whether it was due or not."""
        calibrator, learner = self._teachers
        now = self._tick * TICK_S
        return self.model.with_parts(**calibrator.publish(now), **learner.publish(now))

    def _next_idle_tick(self) -> float:
        """In a silence, time leaps to the next thing that is due."""
        due = self._engine.due
        return max(self._tick + 1, math.ceil(due / TICK_S)) if due < math.inf else math.inf

    def _step(self, tick: int, frames: Array) -> Outcome:
        self._tick, now = tick, round(tick * TICK_S, 3)
        outcome, lessons = self._engine.tick(self._intake.take(frames, now), self.model, now, now)
        # In the cluster a version must be saved before use, so it misses the next tick. Here too.
        if self._published:
            self.model, self._published = self.model.with_parts(**self._published), {}
        for teacher in self._teachers:
            teacher.observe(lessons, self._engine.listening.spans, self.model)
            if now >= teacher.due:
                self._published |= teacher.publish(now)
        return outcome


def _by_tick(chunks: Iterable[Array]) -> Iterator[tuple[int, Array]]:
    """Regroup frames by the tick that ends at or after their time. Time never runs backwards."""
    current = -1
    held: list[Array] = []
    for frames in filter(len, chunks):
        ticks = np.ceil(frames["server_time"] / TICK_S).astype(np.int64)
        ticks[0] = max(ticks[0], current)
        ticks = np.maximum.accumulate(ticks)
        starts = np.flatnonzero(np.diff(ticks, prepend=-2))
        for tick, part in zip(ticks[starts].tolist(), np.split(frames, starts[1:]), strict=True):
            if held and tick != current:
                yield current, join(held)
                held = []
            current = tick
            held.append(part)
    if held:
        yield current, join(held)
