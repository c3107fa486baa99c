"""A scorer that is not its shard's writer runs each committed tick again, ready to take over.

One that cannot get the committed result has diverged, and starts again from a later checkpoint.
During an upgrade the writer may have another engine. The standby then keeps a salvage current.
A shard's third scorer is in reserve: it runs nothing until one of the other two has failed.
"""

import asyncio
from contextlib import aclosing
from typing import Final

from prometheus_client import Counter

from skywatch.base.errors import FormatError
from skywatch.cluster.logs import Shard
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import LATE_S
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.formats.tick import Bookmark, Progress, decode_progress, decode_tick
from skywatch.history.models.parts import Models
from skywatch.live.scoring import succession
from skywatch.live.scoring.checkpoints import FEWEST_TICKS, ask_for_checkpoint, load_local
from skywatch.live.scoring.effort import Effort
from skywatch.live.scoring.handover import warn_writer
from skywatch.live.scoring.lacks import Lacks, lent_logs
from skywatch.live.scoring.pacer import BEHIND_S
from skywatch.live.scoring.reserve import keep_a_copy
from skywatch.live.scoring.salvage import Salvage
from skywatch.live.scoring.state import Diverged, ShardState
from skywatch.storage.log import Duty, Log, Trimmed
from skywatch.storage.log.duty import BEAT_S

CAUGHT_UP_TICKS: Final = 5
OUTPACING_S: Final = 0.8
"""With this much input that the writer has yet to decide, a standby could do better."""
_GAIN_S: Final = 0.1  # in one tick
_LOSING_TICKS: Final = 4
_PAUSED_S: Final = 1.0
_PATIENCE_S: Final = 5.0
_REST_S: Final = 60.0  # then it runs a few ticks, to see if it is still strained
_POLL_S: Final = 0.02
_RETRY_S: Final = 2.0
_SALVAGE_TICKS: Final = 10_000  # then it is made again, since it never forgets an aircraft

_DIVERGENCES = Counter("skywatch_divergences", "Times that committed ticks could not be run again")
_LOADS = Counter("skywatch_checkpoints_loaded", "Checkpoints that this scorer loaded")


class Sealed(Exception):
    """A later generation of shards has taken this one's aircraft."""


def check_open(progress: Progress) -> Progress:
    if progress.successors:
        raise Sealed
    return progress


class Standby:
    def __init__(self, node: Node, shard: Shard, log: Log) -> None:
        self._node, self._shard, self._log = node, shard, log
        self.state: ShardState | None = None
        self.diverged: Diverged | FormatError | None = None
        self.salvage: Salvage | None = None
        self.lacks = Lacks(node.registry)
        rank = node.group.index(node.spec)
        self.duty = Duty(
            node.store.bus,
            log,
            rank,
            lambda: self._is_caught_up() and not self.salvage,  # a change of engine is a pause
            self._outpaces_writer,
            hands_back=node.hands_back,
            prepare=self._prepare,
            is_awaited=lambda: self.salvage is not None and self.salvage.is_all_but_saved,
        )
        self._losing_ticks = 0  # in a row, in which the writer gained nothing on the clock
        self._looked_at = 0.0
        self._effort = Effort()
        self._loaded = Bookmark(0, 0)

    def hold(self, state: ShardState | None) -> None:
        if held := self.state or self.salvage:
            held.close()
        self.state = state
        self.diverged = self.salvage = None
        self._node.is_last_resort = False

    def stands_at(self, number: int) -> bool:
        return self.state is not None and self.state.number == number and not self.state.dirty

    def problem(self) -> str | None:
        if self.duty.is_in_reserve:
            return "its shard has no writer" if self.duty.rival_last is None else None
        if self.diverged and not self._node.is_last_resort:
            return "got another result than the writer; waiting for a checkpoint"
        if not (held := self.state or self.salvage) or not held.number:
            return "loading its shard"
        if self.duty.rival_last is None:
            return "its shard has no writer"
        if not self._is_caught_up():
            return f"{self.duty.rival_last - held.number} ticks behind the writer"
        return None

    async def follow(self) -> None:
        """Runs until it is cancelled."""
        while True:
            try:
                if self.duty.is_in_reserve:
                    await self._wait_in_reserve()
                    await self._load(asking=False)  # it has a recent one, and the writer is busy
                if self.diverged and (await self._newest()).engine != ENGINE_VERSION:
                    await self._keep_salvage()
                else:
                    await self._verify_entries()
            except Trimmed:
                self.hold(None)
                await asyncio.sleep(_RETRY_S)
            except (Diverged, FormatError) as error:
                _DIVERGENCES.inc()
                self._node.log.warning("diverged", cause=str(error))
                failed_at = self.state.number if self.state else 0
                since = max(failed_at, self._loaded.tick + FEWEST_TICKS)
                self.hold(None)
                self.diverged = error.with_traceback(None)
                while await self._needs_checkpoint(since):
                    await asyncio.sleep(_RETRY_S)

    async def _wait_in_reserve(self) -> None:
        node = self._node
        self.hold(None)
        node.facts["in_reserve"] = "yes"
        async with asyncio.TaskGroup() as tasks:
            copying = tasks.create_task(keep_a_copy(node.store.bus, self._shard, node.data_dir))
            try:
                await self.duty.until_needed()
            finally:
                copying.cancel()
                del node.facts["in_reserve"]

    async def _needs_checkpoint(self, since: int) -> bool:
        is_ours = (await self._newest()).engine == ENGINE_VERSION
        return is_ours and await self._checkpoint(since) == self._loaded

    async def _keep_salvage(self) -> None:
        """Returns once the writer has this engine."""
        store, first = self._node.store, await self._log.last_hint()
        self._node.is_last_resort = True
        salvage = await Salvage.of(store, self._shard, first)
        if self.salvage:
            self.salvage.close()
        self.salvage = salvage
        leaving = store.bus.subscribe(succession.notices_subject(self._shard))
        async with leaving as notices, aclosing(self._log.follow(first + 1)) as entries:
            until = first + _SALVAGE_TICKS
            async for entry in entries:
                if self.duty.is_in_reserve:
                    return
                await salvage.take(entry.data)
                if check_open(salvage.progress).engine == ENGINE_VERSION or entry.number > until:
                    return
                if succession.is_called_for(notices, entry.number):
                    salvage.begin_saving()
                    until = entry.number + _SALVAGE_TICKS
                await store.bus.publish(succession.offers_subject(self._shard), b"")

    async def _prepare(self, last: int) -> None:
        """Catch up before fencing. A writer that only seemed dead can go on meanwhile."""
        while last and not (self.diverged or self._is_near(last)):
            await asyncio.sleep(_POLL_S)
        if self.duty.rival_last is not None:
            await warn_writer(self._node.store.bus, self._shard, self.duty.is_relieving)

    def _is_caught_up(self) -> bool:
        return self._is_near(self.duty.rival_last or 0)

    def _is_near(self, last: int) -> bool:
        held = self.state or self.salvage
        return held is not None and held.number >= last - CAUGHT_UP_TICKS

    def _could_take_over(self) -> bool:
        """Soon, or at need. One that could not lets a late writer on its machine go first."""
        last = self.duty.rival_last
        return not (self.state and last and self.state.number < last - FEWEST_TICKS)

    def _outpaces_writer(self) -> bool:
        """Whether a writer is not gaining on its backlog, and this would be twice as quick."""
        looked_at, self._looked_at = self._looked_at, self._node.now()
        if self._looked_at - looked_at > _PAUSED_S:
            # This process was paused. If the writer was too, its backlog does not show it slow.
            self._losing_ticks = 0
        if (state := self.state) is None or self._losing_ticks < _LOSING_TICKS:
            return False
        idle = not state.dirty and state.number >= (self.duty.rival_last or 0)
        return idle and state.inputs.pacer.ready_s > OUTPACING_S and not self._effort.is_strained

    async def _verify_entries(self) -> None:
        """Returns once it has had to load a checkpoint, or that was the quicker way to catch up.

        It then asks for no newer one. Between data centres each would be old before it arrived.
        """
        state = self.state
        if state is None or state.dirty:
            state = await self._load(asking=True)
        ahead = state.models.reading_ahead(state.progress.calibration)
        async with ahead, aclosing(self._log.follow(state.number + 1)) as entries:
            async for entry in entries:
                if self.duty.is_in_reserve:
                    return
                tick, before = decode_tick(entry.data), state.progress
                named = check_open(tick.progress).checkpoint
                # A writer has started from a state that was not ours.
                restarted = named.fresh and named not in (before.checkpoint, state.bookmark)
                if restarted or await self._is_overtaken(state, await self._rest()):
                    state.dirty = True
                    break
                gained = tick.progress.lag_s < before.lag_s - _GAIN_S
                self._losing_ticks = 0 if gained else self._losing_ticks + 1
                await self._node.way.give(_PATIENCE_S, unless=self._could_take_over)
                await state.verify(tick)
                self._effort.note(before, tick.progress, state.rerun_s)
                logs = state.inputs.pacer.standings(tick.progress)
                self.lacks.note(tick.progress.now, logs, lent_logs(self._node.newest_layout))
                self.lacks.note_suspects(tick.outcome)
        await self._load(asking=False)

    async def _rest(self) -> bool:
        """Leave an overloaded machine to its writers, if this shard is late anyway.

        Returns whether it did. What it misses is mostly never run, as a checkpoint overtakes it.
        """
        if not self._is_crowded() or (await self._newest()).lag_s <= BEHIND_S:
            return False
        for _ in range(round(_REST_S / BEAT_S)):
            if not self._is_way_claimed():
                break
            await asyncio.sleep(BEAT_S)
        self._effort.forget()
        return True

    def _is_crowded(self) -> bool:
        is_late = self.state is not None and self.state.progress.lag_s > LATE_S
        return is_late and self._effort.is_strained and self._is_way_claimed()

    def _is_way_claimed(self) -> bool:
        """With no other writer it is about to lead, and asking would end its own claim."""
        return self.duty.rival_last is not None and self._node.way.is_claimed()

    async def _is_overtaken(self, state: ShardState, has_rested: bool) -> bool:
        """Whether a checkpoint lies well ahead. It seldom looks, as that downloads an entry."""
        worth_it = state.number + FEWEST_TICKS
        is_due = (self.duty.rival_last or 0) > worth_it and not state.number % FEWEST_TICKS
        return (is_due or has_rested) and (await self._newest()).checkpoint.tick > worth_it

    async def _load(self, *, asking: bool) -> ShardState:
        models = self.state.models if self.state else Models(self._node.store)
        self.hold(None)
        if self.duty.rival_last is None:
            await asyncio.sleep(2 * BEAT_S)  # long enough to hear a writer
        since = (self.duty.rival_last or 0) - FEWEST_TICKS if asking else 0
        self._loaded = await self._checkpoint(since)
        store, last = self._node.store, await self._log.last_hint()
        if local := await load_local(self._node.data_dir, self._log, self._loaded, last):
            state = ShardState(store, self._shard, local, self._loaded)
        else:
            state = await ShardState.load(store, self._shard, self._loaded)
        state.models = models
        self.hold(state)
        _LOADS.inc()
        self._node.log.info("loaded a checkpoint", after_entry=state.number)
        return state

    async def _checkpoint(self, since: int) -> Bookmark:
        """The newest. If that is from before this entry, a writer is asked for a newer one."""
        named = (await self._newest()).checkpoint
        if named.tick >= since or self.duty.rival_last is None:
            return named
        return await ask_for_checkpoint(self._node.store.bus, self._shard, since) or named

    async def _newest(self) -> Progress:
        entry = await self._log.get(max(await self._log.last_hint(), 1))
        return check_open(decode_progress(entry.data))
