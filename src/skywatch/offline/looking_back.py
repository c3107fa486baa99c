"""An engine that takes its own second looks, from the recent input that it keeps in memory."""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import Final, NamedTuple, TypeVar

import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.core.engine.backlogs import NO_REVIEW, Review
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.arrears import OLDEST_S
from skywatch.core.engine.outcome import Found, Outcome
from skywatch.core.engine.samples import Training
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import Model
from skywatch.core.second_look.look import Taker, take
from skywatch.core.second_look.planning import LEAD_S, plan
from skywatch.history.archive.tables.verdicts import ticks_table

KEPT_RECEPTIONS: Final = 20_000_000
"""With their verdicts, about 1.4 GB. A look reaches back no further."""
_TICK_RECEPTIONS: Final = 40  # that take as much memory as an empty tick

_T = TypeVar("_T")


class _Past(NamedTuple):
    now: float
    batch: Batch
    outcome: Outcome


class _Recent(NamedTuple):
    ticks: list[_Past]

    async def read(self, _receivers: frozenset[int] | None, take: Taker) -> None:
        for each in self.ticks:
            await take(each.batch)

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        return ticks_table([*enumerate(each.outcome for each in self.ticks)], aircraft)

    async def work(self, step: Callable[[], _T]) -> _T:
        return step()


class Looks:
    """As in the cluster, a look sees only what has come, and a later tick takes its result."""

    def __init__(self) -> None:
        self._past = deque[_Past]()
        self._kept = 0  # receptions

    def keep(self, now: float, batch: Batch, outcome: Outcome) -> None:
        self._past.append(_Past(now, batch, outcome))
        self._kept += len(batch.receptions) + _TICK_RECEPTIONS
        while len(self._past) > 1 and (
            self._kept > KEPT_RECEPTIONS or self._past[0].now < now - OLDEST_S - LEAD_S
        ):
            self._kept -= len(self._past.popleft().batch.receptions) + _TICK_RECEPTIONS

    async def take(self, owed: Array, model: Model) -> list[Found]:
        alerts = []
        for look in plan(owed):
            recent = _Recent([each for each in self._past if each.now >= look.since])
            alerts += [each async for result in take(look, recent, model) for each in result.found]
        return alerts


class Reviewed(Engine):
    """An engine whose next tick takes `review`, and which is not done until it has."""

    review = NO_REVIEW

    def tick(
        self,
        batch: Batch,
        model: Model,
        now: float,
        issued: float,
        review: Review | None = None,
        held_from: float = math.inf,
    ) -> tuple[Outcome, Training]:
        review, self.review = review or self.review, NO_REVIEW
        return super().tick(batch, model, now, issued, review, held_from)

    @property
    def due(self) -> float:
        return 0.0 if self.review.looked else super().due

    @property
    def unsettled(self) -> int:
        """Also counts a look that may yet be owed."""
        return super().unsettled + (self._backlogs.due < math.inf)


class LookingBack(Reviewed):
    def __init__(self) -> None:
        super().__init__()
        self.looks = Looks()

    def tick(
        self,
        batch: Batch,
        model: Model,
        now: float,
        issued: float,
        review: Review | None = None,
        held_from: float = math.inf,
    ) -> tuple[Outcome, Training]:
        outcome, training = super().tick(batch, model, now, issued, review, held_from)
        self.looks.keep(now, batch, outcome)
        if len(owed := self.owed_looks()):
            self.review = Review(now, asyncio.run(self.looks.take(owed, model)))
        return outcome, training
