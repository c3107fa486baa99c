"""Intake, engine and learning in one loop, on the recording's own clock."""

import math
from collections.abc import Iterable, Iterator
from itertools import chain, groupby, starmap
from operator import itemgetter
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.base.records import join
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.samples import Training
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.quarantine import Reason
from skywatch.core.intake.records import FRAME, TICK_S, Batch
from skywatch.core.learning.regions.together import Calibrators, Learners
from skywatch.core.model.model import Model
from skywatch.offline.looking_back import LookingBack

NO_FRAMES = np.zeros(0, FRAME)


class Logged(NamedTuple):
    """The input of one of a cluster's ticks, which has been through intake."""

    batch: Batch
    held_from: float
    on_probation: Array  # rows of the sites


Input: TypeAlias = tuple[float, Array | Logged]
"""A tick's time, and its frames or what a cluster made of them."""


class Pipeline:
    """All in this thread."""

    def __init__(self, model: Model) -> None:
        self.model, self.intake, self._engine, self._tick = model, Intake(), LookingBack(), -1
        self._calibrator, self._learner = Calibrators(model), Learners(model)
        self._unstudied: list[Training] = []
        self._published: dict[str, Any] = {}

    def run(self, chunks: Iterable[Array]) -> Iterator[Outcome]:
        """Judge frames, given in the order that the server saw them, until nothing is left."""
        for burst in _bursts(self._ticks_of(chunks)):
            first = next(burst)
            while (idle := self._next_idle_tick()) < first[0]:
                yield from self._steps([(int(idle), NO_FRAMES)])
            yield from self._steps(chain([first], burst))
        while not self._is_settled:
            yield from self._steps([(self._tick + 1, NO_FRAMES)])

    def final_model(self) -> Model:
        """With all that has been learned, whether it was due or not."""
        parts = self._calibrate(self._now) | self._learner.publish(self._now)
        return self.model.with_parts(**parts)

    def quarantined(self) -> dict[int, Reason]:
        return self.intake.quarantined()

    def close(self) -> None:
        """Ends any processes."""

    @property
    def _due(self) -> float:
        """The next time at which a tick with no input could have something to say."""
        return self._engine.due

    @property
    def _is_settled(self) -> bool:
        return not self._engine.unsettled

    @property
    def _now(self) -> float:
        return round(self._tick * TICK_S, 3)

    def _next_idle_tick(self) -> float:
        """In a silence, time leaps to the next thing that is due."""
        due = self._due
        return max(self._tick + 1, math.ceil(due / TICK_S)) if due < math.inf else math.inf

    def _ticks_of(self, chunks: Iterable[Array]) -> Iterator[tuple[int, Array]]:
        return _by_tick(chunks)

    def _steps(self, ticks: Iterable[tuple[int, Array]]) -> Iterator[Outcome]:
        return self.judge_all(starmap(self._reach, ticks))

    def _reach(self, tick: int, frames: Array) -> tuple[float, Array]:
        self._tick = tick
        return self._now, frames

    def judge_all(self, ticks: Iterable[Input]) -> Iterator[Outcome]:
        for now, rows in ticks:
            if isinstance(rows, Logged):
                self._calibrator.set_probation(rows.on_probation)
                yield self.judge(rows.batch, now, rows.held_from)
            else:
                yield self.judge(self.intake.take(rows, now), now)

    def judge(self, batch: Batch, now: float, held_from: float = math.inf) -> Outcome:
        """One tick of the engine and of learning."""
        outcome, training = self._engine.tick(batch, self.model, now, now, held_from=held_from)
        # In the cluster a version must be saved before use, so it misses the next tick. Here too.
        if self._published:
            self.model, self._published = self.model.with_parts(**self._published), {}
        self._unstudied.append(training)
        if now >= self._calibrator.due:
            self._published |= self._calibrate(now)
        self._learner.observe(training, self._engine.listening.spans, self.model)
        if now >= self._learner.due:
            self._published |= self._learner.publish(now)
        return outcome

    def _calibrate(self, now: float) -> dict[str, Any]:
        self._study()
        return self._calibrator.publish(now)

    def _study(self) -> None:
        """A second's samples are studied together, while the calibrator's tables are in cache."""
        for training in self._unstudied:
            self._calibrator.observe(training, self._engine.listening.spans, self.model)
        self._unstudied.clear()


def _bursts(ticks: Iterable[tuple[int, Array]]) -> Iterator[Iterator[tuple[int, Array]]]:
    """Runs of ticks with none missing between them."""
    for _, burst in groupby(enumerate(ticks), lambda each: each[1][0] - each[0]):
        yield map(itemgetter(1), burst)


def _by_tick(chunks: Iterable[Array]) -> Iterator[tuple[int, Array]]:
    """Regroup frames by the tick that ends at or after their time. Time never runs backwards."""
    current = -1
    held: list[Array] = []
    for frames in chunks:
        while True:
            end, following = _end_of_tick(frames, current)
            if end:
                held.append(frames[:end])
            if end == len(frames):
                break
            if held:
                yield current, held[0] if len(held) == 1 else join(held)
            frames, current, held = frames[end:], following, []
    if held:
        yield current, join(held)


@kernel
def _end_of_tick(frames: Array, tick: int) -> tuple[int, int]:
    """The first row that belongs to a later tick, and that tick."""
    for row, frame in enumerate(frames):
        if frame.server_time / TICK_S > tick:
            return row, math.ceil(frame.server_time / TICK_S)
    return len(frames), tick
