"""What each of a busy pipeline's processes does with a second of the recording."""

import asyncio
import math
from collections import deque
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import dealt, join
from skywatch.core.engine import samples
from skywatch.core.engine.backlogs import Review
from skywatch.core.engine.outcome import Found, Outcome
from skywatch.core.engine.samples import Training
from skywatch.core.engine.sharding import shard_of
from skywatch.core.engine.snapshot import Snapshot
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import Batch
from skywatch.core.learning.regions.together import Calibrators, Learners
from skywatch.core.model.model import Model
from skywatch.offline.looking_back import Looks, Reviewed
from skywatch.offline.pipeline import Input, Logged
from skywatch.offline.workers import Parcel

Frames: TypeAlias = Parcel[list[Input]]
Ticks: TypeAlias = Parcel[list[tuple[float, Batch]]]
Outcomes: TypeAlias = Parcel[list[Outcome]]
Parts: TypeAlias = Parcel[dict[str, Any]]
"""New parts for the model, if any."""
Lesson: TypeAlias = Parcel[tuple[Training, Array]]
"""Samples, and who was listening."""


def take_in(intake: Intake, frames: Frames, ticks: Ticks) -> None:
    own = frames.get()
    ticks.put([(t, it.batch if isinstance(it, Logged) else intake.take(it, t)) for t, it in own])


class Dealer:
    """Shares out the aircraft. As it sees all their input, it also takes the second looks."""

    def __init__(self, looks: Parcel[Looks]) -> None:
        self._looks, self._unjudged = looks.get(), deque[tuple[float, Batch]]()

    def deal(self, ticks: Ticks, shares: list[Ticks]) -> None:
        self._unjudged += (whole := ticks.get())
        split = [(now, _shares(batch, len(shares))) for now, batch in whole]
        for index, share in enumerate(shares):
            share.put([(now, batches[index]) for now, batches in split])

    def keep(self, outcomes: Outcomes) -> None:
        for outcome in outcomes.get():
            self._looks.keep(*self._unjudged.popleft(), outcome)

    def look(self, owed: Array, model: Parcel[Model]) -> list[Found]:
        return asyncio.run(self._looks.take(owed, model.get()))


def _shares(batch: Batch, count: int) -> list[Batch]:
    kinds = (
        dealt(rows, shard_of(rows["head"], count), count)
        for rows in (batch.receptions, batch.squitters, batch.unplaced)
    )
    return [Batch(own, batch.uptimes, *others) for own, *others in zip(*kinds, strict=True)]


class Standing(NamedTuple):
    due: float = math.inf
    unsettled: int = 0
    owed: Array | None = None


class Holder:
    """Of a model that is kept the same in every process."""

    def __init__(self, model: Parcel[Model]) -> None:
        self.model = model.get()

    def adopt(self, news: list[Parts]) -> None:
        if parts := {name: part for each in news for name, part in each.get().items()}:
            self.model = self.model.with_parts(**parts)


class Shard(Holder):
    def __init__(self, model: Parcel[Model], all_: Parcel[Snapshot], index: int, count: int):
        super().__init__(model)
        self._engine = Reviewed.restore([all_.get()], lambda each: shard_of(each, count) == index)

    def judge(
        self, ticks: Ticks, held: list[float], review: Review, outcomes: Outcomes, lesson: Lesson
    ) -> Standing:
        engine, engine.review = self._engine, review
        results = [
            engine.tick(batch, self.model, now, now, held_from=held_from)
            for (now, batch), held_from in zip(ticks.get(), held, strict=True)
        ]
        lesson.put((samples.joined([training for _, training in results]), engine.listening.spans))
        outcomes.put([outcome for outcome, _ in results])
        owed = engine.owed_looks()
        return Standing(engine.due, engine.unsettled, owed if len(owed) else None)


class Gatherer:
    """Puts the shards' results together."""

    def lessons(self, shares: list[Lesson], whole: Lesson) -> None:
        trainings, spans = zip(*(share.get() for share in shares), strict=True)
        whole.put((samples.joined(trainings), spans[-1]))

    def outcomes(self, shares: list[Outcomes], whole: Outcomes) -> None:
        whole.put([*map(_joined, *(share.get() for share in shares))])


def _joined(*outcomes: Outcome) -> Outcome:
    """Of one tick."""
    first = outcomes[0]
    names = [n for n in first.__struct_fields__ if isinstance(getattr(first, n), np.ndarray)]
    rows = {name: join([getattr(each, name) for each in outcomes]) for name in names}
    incidents = [change for each in outcomes for change in each.incidents]
    return Outcome(first.issued, first.model, incidents=incidents, **rows)


class Teacher(Holder):
    def __init__(
        self, model: Parcel[Model], teacher: Parcel[Calibrators | Learners], parts: frozenset[str]
    ) -> None:
        super().__init__(model)
        self._teacher = teacher.get()
        if isinstance(self._teacher, Calibrators):
            self._teacher.parts = parts

    def study(self, lesson: Lesson, now: float, on_probation: Array | None, parts: Parts) -> None:
        if on_probation is not None and isinstance(self._teacher, Calibrators):
            self._teacher.set_probation(on_probation)
        self._teacher.observe(*lesson.get(), self.model)
        parts.put(self.publish(now) if now >= self._teacher.due else {})

    def publish(self, now: float) -> dict[str, Any]:
        return self._teacher.publish(now)
