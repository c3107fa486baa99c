"""An engine that follows another's ticks, ready to carry on from any of them.

What the ticks said gives every `seq` and incident, and which messages have been judged. A rehearsal
on their input, which nobody hears, gives the evidence and the messages that are still waiting.
"""

import math
from collections import deque
from typing import Final, NamedTuple, Self

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.backlogs import NO_REVIEW, Review
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.samples import Training, no_training
from skywatch.core.engine.snapshot import Keep, Snapshot
from skywatch.core.intake.records import RECEPTION, Batch
from skywatch.core.model.model import Model

UNJUDGED_S: Final = 5.0
"""No engine keeps a message waiting for this long, or it would miss every deadline."""


class Prelude(NamedTuple):
    """With an understudy's own snapshot, this leads to the state in which it took over."""

    rehearsal: Snapshot
    outcomes: list[Outcome]  # of the ticks in between, which must span over `UNJUDGED_S`


class Understudy(Engine):
    def __init__(self) -> None:
        super().__init__()
        self.rehearsal = Engine()
        self._recent = deque[tuple[float, Array]]()
        self._foretold = deque[Outcome]()

    @classmethod
    def before(cls, prelude: Prelude, snapshot: Snapshot, keep: Keep) -> Self:
        """Its first ticks follow the prelude's. After the last of those it takes over."""
        engine = cls.restore([snapshot], keep)
        engine.rehearsal = Engine.restore([prelude.rehearsal], keep)
        engine._foretold += prelude.outcomes
        return engine

    def tick(
        self,
        batch: Batch,
        model: Model,
        now: float,
        issued: float,
        review: Review = NO_REVIEW,
        held_from: float = math.inf,
    ) -> tuple[Outcome, Training]:
        if not self._foretold:
            return super().tick(batch, model, now, issued, review, held_from)
        self.rehearse(batch, model, now, issued, review)
        self.keep_up(outcome := self._foretold.popleft())
        if not self._foretold:
            self.take_over()
        return outcome, no_training()

    def rehearse(
        self, batch: Batch, model: Model | None, now: float, issued: float, review: Review
    ) -> None:
        self._recent.append((now, batch.receptions))
        while self._recent[0][0] < now - UNJUDGED_S:
            self._recent.popleft()
        if model is not None:
            self.rehearsal.tick(batch, model, now, issued, review)

    def keep_up(self, outcome: Outcome) -> None:
        super().keep_up(outcome)
        self.rehearsal.defer_to(outcome)

    def take_over(self) -> None:
        """From here on it is an engine like any other."""
        self.succeed(self.rehearsal, join([each for _, each in self._recent], RECEPTION))
        self.rehearsal = Engine()
        self._recent.clear()
