"""A shard's engine, as it stands after one entry of the shard's log.

A standby, a restart and a change of shards all move it on in the same way: by running a
committed tick again on the input that the tick names. Only the writer decides a new one.

The writer's place in the input and its progress move only with a commit. The engine has to move
before it, so the state is `dirty` from then until the commit, and is thrown away if none comes.
"""

import asyncio
from collections import deque
from typing import Final, Self

import msgspec
from prometheus_client import Counter

from skywatch.base import edition
from skywatch.base.errors import SkywatchError
from skywatch.cluster.logs import Shard
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.restamping import early_sweeps, restamped
from skywatch.core.engine.samples import Training
from skywatch.core.engine.sequencing.ordering import LONGEST_HOLD_S
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import empty_batch, joined
from skywatch.core.model.model import ENGINE_VERSION, Model
from skywatch.formats.checkpoint import Checkpoint, decode_checkpoint
from skywatch.formats.tick import Bookmark, Lack, Progress, Report, SavedTick, encode_tick
from skywatch.history.models.parts import Models
from skywatch.live.delivery.routing import Routing
from skywatch.live.scoring import desk
from skywatch.live.scoring.agreement import agree, everyone
from skywatch.live.scoring.inputs import Inputs
from skywatch.live.scoring.pacer import BEHIND_S, Slice, TickInput
from skywatch.storage.log import Store, Writer

DOUBT_S: Final = LONGEST_HOLD_S + 0.6
"""After a log last lagged. The next tick takes the end of its backlog, which may then wait.
Also after a log was last lent: by then it lags, unless its owner has written to it."""
VERIFIED_TICKS: Final = 25

_BROKEN_TICKS = Counter("skywatch_broken_ticks", "Ticks that broke an invariant of the engine")


class Diverged(SkywatchError):
    """A committed tick came out differently when it was run again."""


class ShardState:
    """Holds only the aircraft that `keep` picks. Close it to stop its reading ahead."""

    def __init__(
        self, store: Store, shard: Shard, start: Checkpoint, saved: Bookmark, keep: Keep = everyone
    ) -> None:
        self.number, self.progress = start.tick, start.progress
        self._announced = start.progress  # ahead of `progress` while ticks are skipped
        self.bookmark = saved  # the newest checkpoint that leads to this state
        self.dirty = False  # the engine has taken in something that the log may not hold
        self.has_lent_log = False  # a lost machine may hold input, though its log goes on
        self.judged_s = 0.0  # the uptime at which the last new tick was ready to commit
        self.rerun_s = 0.0  # how long the engine took over the last tick that was run again
        self.verified = deque[SavedTick](maxlen=VERIFIED_TICKS)
        """The latest, which readers may have yet to get when it takes over."""
        self.engine = start.engine(keep)
        self.models = Models(store)
        self.inputs = Inputs(store, shard, start.progress)
        self._shard, self._keep, self._owed = shard, keep, start.owed

    @classmethod
    async def load(
        cls, store: Store, shard: Shard, bookmark: Bookmark, keep: Keep = everyone
    ) -> Self:
        entry = await (await store.ledger(shard.checkpoints)).get(bookmark.number)
        start = await asyncio.to_thread(decode_checkpoint, entry.data)
        return cls(store, shard, start, bookmark, keep)

    def close(self) -> None:
        self.inputs.close()

    def checkpoint(self) -> Checkpoint:
        return Checkpoint(self.number, self.progress, self.engine.snapshot(), self._owed)

    def can_skip(self, due: TickInput) -> bool:
        """Whether a tick would change nothing."""
        return not any(any(map(len, each.batch)) for each in due.slices) and (
            due.now < self.engine.due
        )

    def skip(self, due: TickInput, clock: float) -> Progress:
        """Pass such a tick with no commit. Its input is empty, so no later tick can miss it."""
        self._announced = self._progress_after(due, clock, None)
        self.inputs.advance(due.now, due.consumed)
        return self._announced

    async def rerun(self, progress: Progress) -> Outcome:
        """Run the log's next entry again. It must not be a seal."""
        self.dirty, self.engine.teaches = True, False
        slices = await self.inputs.retake(progress.now, progress.consumed)
        model = await self.models.at(progress.calibration)
        began = (uptime_s := asyncio.get_running_loop().time)()
        outcome, _ = await asyncio.to_thread(self._run, slices, model, progress)
        self.rerun_s = uptime_s() - began
        self._reach(progress)
        return outcome

    async def verify(self, tick: SavedTick) -> None:
        if not agree(tick.outcome, await self.rerun(tick.progress), self._keep):
            self.dirty = True
            raise Diverged(f"entry {self.number} of {self._shard.log} came out differently")
        self.verified.append(tick)

    def _progress_after(self, due: TickInput, clock: float, report: Report | None) -> Progress:
        last, judged_by = self._announced, due.now + DOUBT_S
        held_from = min([due.now, *(read.through for read in due.consumed.values())])
        lent_until = judged_by if self.has_lent_log else last.lent_until
        is_held = due.lagging or due.now < lent_until
        lacks = [
            each for each in last.lacking if each.places != due.lacking and due.now < each.until
        ]
        lacks += [Lack(judged_by, due.lacking)] * bool(due.lacking)
        issued, radios = max(clock, due.now, self.progress.issued), self.models.current.model.radios
        receptions = (each.batch.receptions for each in due.slices if edition.in_force >= 4)
        is_behind = issued - due.now > BEHIND_S
        return Progress(
            due.now,
            issued,
            due.consumed,
            self.models.current[0],
            self.bookmark,
            partial_until=judged_by if due.lagging > 0 else last.partial_until,
            overdue_until=judged_by if due.lacking else last.overdue_until,
            engine=ENGINE_VERSION,
            report=report,
            held_from=min(held_from, last.held_from) if is_held else held_from,
            lent_until=lent_until,
            lacks=lacks if edition.in_force >= 4 else [],
            restamps=early_sweeps(receptions, radios, issued, last.restamps, is_behind),
            unlooked=desk.unlooked(self.engine, due.now, self.models.current.model.sites),
            missed=desk.missed(self.engine, due.now, last.missed),
        )

    async def decide(
        self, writer: Writer, due: TickInput, clock: float, routing: Routing, report: Report | None
    ) -> tuple[SavedTick, Training]:
        """Run a new tick and commit it."""
        self.dirty = self.engine.teaches = True
        progress, model = self._progress_after(due, clock, report), self.models.current.model

        def route(outcome: Outcome) -> tuple[SavedTick, bytes]:
            tick = routing.tick(progress, outcome)
            return tick, encode_tick(tick)

        def work() -> tuple[Outcome, Training, tuple[SavedTick, bytes] | None]:
            outcome, training = self._run(due.slices, model, progress)
            return outcome, training, route(outcome) if routing.is_ready_for(outcome) else None

        outcome, training, routed = await asyncio.to_thread(work)
        if not routed:
            await routing.finish_recalling()
        tick, entry = routed or await asyncio.to_thread(route, outcome)
        self.judged_s = asyncio.get_running_loop().time()
        await writer.append(entry)
        self.inputs.advance(due.now, due.consumed)
        self._reach(tick.progress)
        return tick, training

    def _run(
        self, slices: list[Slice], model: Model, progress: Progress
    ) -> tuple[Outcome, Training]:
        batch = joined([self._owed, *(each.batch for each in slices)])
        self._owed = empty_batch()
        if self._keep is not everyone:
            batch = batch.only(self._keep)
        batch, broken = restamped(batch, model.radios, progress.restamps), self.engine.broken_ticks
        results = self.engine.tick(
            batch, model, progress.now, progress.issued, progress.review, progress.held_from
        )
        _BROKEN_TICKS.inc(self.engine.broken_ticks - broken)
        return results

    def _reach(self, progress: Progress) -> None:
        self.number, self.progress, self.dirty = self.number + 1, progress, False
        self._announced = progress
        self.bookmark = max(self.bookmark, progress.checkpoint, key=msgspec.structs.astuple)
