"""A shard's engine, as it stands after one entry of the shard's log.

A standby, a restart and a change of shards all move it on in the same way: by running a
committed tick again on the input that the tick names. Only the writer decides a new one.
"""

import asyncio
from collections.abc import Callable
from typing import Self

from msgspec.structs import replace

from skywatch.base.errors import SkywatchError
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.samples import Training
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import empty_batch
from skywatch.core.model.model import Model
from skywatch.formats.checkpoint import Checkpoint, decode_checkpoint
from skywatch.formats.tick import Bookmark, Progress, Tick, encode_tick
from skywatch.live.delivery.regions import Regions
from skywatch.live.scoring.agreement import agree, everyone
from skywatch.live.scoring.history import Shard
from skywatch.live.scoring.inputs import Inputs, joined
from skywatch.live.scoring.models import Models
from skywatch.live.scoring.pacer import Cut
from skywatch.storage.log import Store, Writer


class Diverged(SkywatchError):
    """A committed tick came out differently when it was run again."""


class Replica:
    """Holds only the aircraft that `keep` picks. Close it to stop its reading ahead."""

    def __init__(
        self, store: Store, shard: Shard, start: Checkpoint, keep: Keep = everyone
    ) -> None:
        self.number, self.progress = start.tick, start.progress
        self.spoiled = False  # the engine has taken in something that the log may not hold
        self.engine = Engine.restore([start.snapshot], keep)
        self.models = Models(store)
        self.inputs = Inputs(store, shard, start.progress)
        self._shard, self._keep, self._owed = shard, keep, start.owed

    @classmethod
    async def load(
        cls, store: Store, shard: Shard, bookmark: Bookmark, keep: Keep = everyone
    ) -> Self:
        entry = await (await store.ledger(shard.checkpoints)).get(bookmark.number)
        start = await asyncio.to_thread(decode_checkpoint, entry.data)
        return cls(store, shard, start, keep)

    def close(self) -> None:
        self.inputs.close()

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self.number, self.progress, self.engine.snapshot(), self._owed)

    async def rerun(self, progress: Progress) -> Outcome:
        """Run the log's next entry again. It must not be a seal."""
        self.spoiled = True
        cuts = await self.inputs.retake(progress.now, progress.consumed)
        model = await self.models.at(progress.calibration)
        outcome, _ = await asyncio.to_thread(self._run, cuts, model, progress)
        self._reach(progress)
        return outcome

    async def verify(self, tick: Tick) -> None:
        if not agree(tick.outcome, await self.rerun(tick.progress), self._keep):
            self.spoiled = True
            raise Diverged(f"entry {self.number} of {self._shard.log} came out differently")

    async def decide(
        self,
        writer: Writer,
        clock: Callable[[], float],
        regions: Callable[[], Regions],
        bookmark: Callable[[], Bookmark],
        *,
        upgraded: bool,
    ) -> tuple[Tick, Training]:
        """Wait until a tick is due, run it and commit it. `upgraded`: every machine is."""
        step = await self.inputs.step(clock)
        self.spoiled = True
        calibration, _, model = self.models.current
        issued = max(clock(), step.now, self.progress.issued)
        progress = Progress(step.now, issued, step.consumed, calibration, bookmark())
        rules = 3 if upgraded else self.progress.rules
        if rules >= 2:
            progress = replace(progress, stalled_at=step.stalled_at, rules=rules)

        def work(regions: Regions) -> tuple[Tick, Training, bytes]:
            outcome, training = self._run(step.cuts, model, progress)
            tick = Tick(progress, outcome, regions.route(outcome))
            return tick, training, encode_tick(tick)

        tick, training, entry = await asyncio.to_thread(work, regions())
        await writer.append(entry)
        self._reach(progress)
        return tick, training

    def _run(self, cuts: list[Cut], model: Model, progress: Progress) -> tuple[Outcome, Training]:
        batch = joined([self._owed, *(cut.batch for cut in cuts)])
        self._owed = empty_batch()
        if self._keep is not everyone:
            batch = batch.only(self._keep)
        return self.engine.tick(batch, model, *progress.conditions)

    def _reach(self, progress: Progress) -> None:
        self.number, self.progress, self.spoiled = self.number + 1, progress, False
