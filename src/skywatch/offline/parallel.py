"""A pipeline that moves into processes, like a cluster's, once a large network is busy.

The work goes through `stages` a second at a time. It is ordered several seconds ahead, and each
stage waits only for its own input. What runs, and when each model takes effect, depends only on the
recording. So the cores change nothing but the time taken. See journal/score-in-parallel.md.
"""

import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, groupby
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.backlogs import NO_REVIEW, Review
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.sharding import shard_of
from skywatch.core.engine.snapshot import Snapshot
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.quarantine import Reason
from skywatch.core.learning.regions.together import Calibrators, Learners
from skywatch.core.model.model import Model
from skywatch.offline.looking_back import LookingBack, Looks
from skywatch.offline.pipeline import NO_FRAMES, Input, Logged, Pipeline
from skywatch.offline.stages import (
    Dealer,
    Frames,
    Gatherer,
    Holder,
    Lesson,
    Outcomes,
    Parts,
    Shard,
    Standing,
    Teacher,
    Ticks,
    take_in,
)
from skywatch.offline.workers import Parcel, Worker, Workers

_SMALL_NETWORK: Final = 700  # receivers, whose ticks are too short to be worth handing over
_BUSY_FRAMES: Final = 15  # in a second, for each of that many receivers
_MOST_SHARDS: Final = 8  # with more, the clocks' calibrator sets the pace
_TEACHERS: Final = {
    frozenset({"clocks"}): 1.0,
    frozenset({"radios", "zones"}): 1.0,
    frozenset({"cells"}): 5.0,
}
"""The parts that each learns, and how much of the recording's time it takes to publish them."""
_OTHER_STAGES: Final = 3 + len(_TEACHERS)
_SECONDS_AHEAD: Final = 5
_BRIDGED_TICKS: Final = 50

_Second: TypeAlias = list[Input]


def pipeline_for(model: Model) -> Pipeline:
    if (receivers := len(model.sites.ids)) <= _SMALL_NETWORK:
        return Pipeline(model)
    return ParallelPipeline(model, min(2 * receivers // _SMALL_NETWORK, _MOST_SHARDS))


class ParallelPipeline(Pipeline):
    def __init__(self, model: Model, shards: int) -> None:
        self._workers, self._shards = Workers(shards + _OTHER_STAGES), shards
        self._line: _Line | None = None
        super().__init__(model)

    def final_model(self) -> Model:
        return self._line.final_model(self._now) if self._line else super().final_model()

    def quarantined(self) -> dict[int, Reason]:
        return self._line.intake.call(Intake.quarantined)() if self._line else super().quarantined()

    def close(self) -> None:
        self._workers.close()

    @property
    def _due(self) -> float:
        return self._line.due if self._line else super()._due

    @property
    def _is_settled(self) -> bool:
        return self._line.is_settled if self._line else super()._is_settled

    def _ticks_of(self, chunks: Iterable[Array]) -> Iterator[tuple[int, Array]]:
        """Running through a short silence is quicker than stopping to ask what is due in it."""
        last = -1
        for tick, frames in super()._ticks_of(chunks):
            if self._line and tick - last <= _BRIDGED_TICKS:
                yield from ((idle, NO_FRAMES) for idle in range(last + 1, tick))
            yield (last := tick), frames

    def judge_all(self, ticks: Iterable[Input]) -> Iterator[Outcome]:
        seconds = (list(second) for _, second in groupby(ticks, lambda tick: math.ceil(tick[0])))
        for second in seconds:
            rows = (it.batch.receptions if isinstance(it, Logged) else it for _, it in second)
            is_busy = sum(map(len, rows)) > _BUSY_FRAMES * _SMALL_NETWORK
            if is_busy and not (self._line or self._engine.review.looked):
                self._study()
                model = self.model.with_parts(**self._published)
                state = self.intake, self._engine, self._calibrator, self._learner
                self._line = _Line(self._workers, self._shards, model, *state)
            if self._line:
                yield from self._line.judge_all(chain([second], seconds))
                self.model = self._line.holder.model
            else:
                yield from super().judge_all(second)


class _Begun(NamedTuple):
    now: float
    news: list[Parts]
    standings: list[Callable[[], Standing]]
    gathered: Callable[[], None]
    outcomes: Outcomes


class _Line:
    """The stages, which carry on from where one thread has got to."""

    def __init__(
        self,
        workers: Workers,
        shards: int,
        model: Model,
        intake: Intake,
        engine: LookingBack,
        calibrator: Calibrators,
        learner: Learners,
    ) -> None:
        first, snapshot = Parcel[Model]().put(model), Parcel[Snapshot]().put(engine.snapshot())
        self._shards = [workers.house(Shard, first, snapshot, i, shards) for i in range(shards)]
        self.intake = workers.house(Parcel[Intake]().put(intake).get)
        self._dealer = workers.house(Dealer, Parcel[Looks]().put(engine.looks))
        self._gatherer = workers.house(Gatherer)
        states = [Parcel[Calibrators | Learners]().put(each) for each in (calibrator, learner)]
        self._teachers = [
            workers.house(Teacher, first, states["cells" in parts], parts) for parts in _TEACHERS
        ]
        self.holder = Holder(first)
        self._standings, self._reviews = [Standing()] * shards, [NO_REVIEW] * shards
        self._coming = list[tuple[float, Parts]]()

    @property
    def due(self) -> float:
        is_reviewed = any(review.looked for review in self._reviews)
        return 0.0 if is_reviewed else min(standing.due for standing in self._standings)

    @property
    def is_settled(self) -> bool:
        return not any(standing.unsettled for standing in self._standings)

    def final_model(self, now: float) -> Model:
        model = self.holder.model
        for parts in [teacher.call(Teacher.publish, now) for teacher in self._teachers]:
            model = model.with_parts(**parts())
        return model

    def judge_all(self, seconds: Iterable[_Second]) -> Iterator[Outcome]:
        begun = deque[_Begun]()
        for second in seconds:
            begun.append(self._begin(second))
            yield from self._collect(begun, _SECONDS_AHEAD)
        yield from self._collect(begun, 0)

    def _begin(self, second: _Second) -> _Begun:
        news, (now, last) = self._news(second[0][0]), second[-1]
        self.intake.call(take_in, Frames("frames").put(second), ticks := Ticks("ticks"))
        shares = [Ticks("share") for _ in self._shards]
        judged, samples = [Outcomes("judged") for _ in shares], [Lesson("samples") for _ in shares]
        self._dealer.call(Dealer.deal, ticks, shares)
        reviews, self._reviews = self._reviews, [NO_REVIEW] * len(shares)
        held = [it.held_from if isinstance(it, Logged) else math.inf for _, it in second]
        on_probation = last.on_probation if isinstance(last, Logged) else None
        standings = [
            shard.call(Shard.judge, shares[i], held, reviews[i], judged[i], samples[i])
            for i, shard in enumerate(self._shards)
        ]
        self._gatherer.call(Gatherer.lessons, samples, lesson := Lesson("lesson"))
        gathered = self._gatherer.call(Gatherer.outcomes, judged, outcomes := Outcomes("outcomes"))
        for teacher, takes_s in zip(self._teachers, _TEACHERS.values(), strict=True):
            teacher.call(Teacher.study, lesson, now, on_probation, parts := Parts("parts"))
            self._coming.append((now + takes_s, parts))
        return _Begun(now, news, standings, gathered, outcomes)

    def _news(self, now: float) -> list[Parts]:
        news = [parts for ready, parts in self._coming if ready <= now]
        self._coming = [each for each in self._coming if each[0] > now]
        holders: list[Worker[Any]] = [*self._shards, *self._teachers]
        for holder in holders if news else ():
            holder.call(Holder.adopt, news)
        return news

    def _collect(self, begun: deque[_Begun], leaving: int) -> Iterator[Outcome]:
        """Leaves none if a second look is owed, as that is taken while the shards stand still."""
        while len(begun) > leaving or (begun and self._owed()):
            now, news, standings, gathered, outcomes = begun.popleft()
            self._standings = [standing() for standing in standings]
            gathered()
            self._dealer.call(Dealer.keep, outcomes)
            self.holder.adopt(news)
            yield from outcomes.get()
            if not begun and (owed := self._owed()):
                self._look(owed, now)

    def _owed(self) -> dict[int, Array]:
        return {i: each.owed for i, each in enumerate(self._standings) if each.owed is not None}

    def _look(self, owed: dict[int, Array], now: float) -> None:
        """One look serves all the shards, since their aircraft share hearers."""
        model = Parcel[Model]().put(self.holder.model)
        alerts = self._dealer.call(Dealer.look, join([*owed.values()]), model)()
        addresses = np.array([int(each.aircraft, 16) for each in alerts], np.uint32)
        shards = shard_of(addresses, len(self._shards))
        for index in owed:
            self._reviews[index] = Review(now, [alerts[i] for i in np.flatnonzero(shards == index)])
