"""Follows a shard whose ticks this engine cannot run again, and makes a state to carry on from."""

import asyncio
from collections import deque
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, suppress
from functools import reduce
from typing import Final, Self

from skywatch.cluster.logs import Shard
from skywatch.core.engine.carryover import carryover_after
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.sequencing.history.chains import KEPT_S
from skywatch.core.engine.understudy import Prelude, Understudy
from skywatch.core.intake.records import empty_batch
from skywatch.formats.checkpoint import Checkpoint, decode_carryover
from skywatch.formats.tick import Bookmark, Progress, SavedTick, decode_progress, decode_tick
from skywatch.live.scoring.checkpoints import save
from skywatch.live.scoring.rehearsal import Rehearsal, forewarned
from skywatch.live.scoring.state import VERIFIED_TICKS, ShardState
from skywatch.live.scoring.succession import Succession
from skywatch.storage.log import Log, Store, Trimmed
from skywatch.storage.log.search import bisect_log

_REHEARSED_S: Final = 15.0  # to begin with: longer than an aircraft stays unlost
_TICKS_AT_ONCE: Final = 300


class Salvage:
    """Close it to stop its reading ahead."""

    def __init__(
        self,
        store: Store,
        shard: Shard,
        engine: Understudy,
        rehearsal: Rehearsal,
        number: int,
        progress: Progress,
    ) -> None:
        self.number, self.progress = number, progress  # of the last entry taken
        self._store, self._shard, self._engine, self._rehearsal = store, shard, engine, rehearsal
        self._taken = deque[SavedTick](maxlen=VERIFIED_TICKS)
        self._taking: asyncio.Task[None] | None = None
        self._succession: Succession | None = None

    @classmethod
    async def of(cls, store: Store, shard: Shard, last: int) -> Self:
        log = await store.log(shard.log)
        progress = decode_progress((await log.get(last)).data)
        bookmark = progress.checkpoint
        saved = await (await store.ledger(shard.checkpoints)).get(bookmark.number)
        carryover = await asyncio.to_thread(decode_carryover, saved.data)
        async for outcomes in _outcomes(log, bookmark.tick + 1, last):
            carryover = await asyncio.to_thread(reduce, carryover_after, outcomes, carryover)
        engine = await asyncio.to_thread(Understudy.from_carryover, carryover)
        first = min(await _first_after(log, progress.now - KEPT_S, last), bookmark.tick + 1)
        async for outcomes in _outcomes(log, first, last):
            await asyncio.to_thread(engine.take_up, outcomes)

        before = await _first_after(log, progress.now - _REHEARSED_S, last) - 1
        start = Progress(0.0, 0.0, {}, 0, Bookmark(0, 0))
        if before or shard.generation:  # otherwise the cluster is so new that all its input counts
            before = max(before, await log.first())
            start = decode_progress((await log.get(before)).data)
        engine.rehearsal = forewarned(carryover, start)
        rehearsal = await Rehearsal.between(store, shard, start, progress)
        try:
            async with AsyncExitStack() as stack:
                with suppress(Trimmed):
                    ahead = rehearsal.models.reading_ahead(start.calibration)
                    await stack.enter_async_context(ahead)
                async for entry in log.read(before + 1, last):
                    await rehearsal.run(engine, (tick := decode_tick(entry.data)).progress)
                    engine.rehearsal.defer_to(tick.outcome)
        except BaseException:
            rehearsal.close()
            raise
        return cls(store, shard, engine, rehearsal, last, progress)

    def close(self) -> None:
        self._rehearsal.close()
        if self._taking:
            self._taking.cancel()
        if self._succession:
            self._succession.close()

    async def take(self, entry: bytes) -> None:
        """The next. It is taken whole, even if a takeover cancels this call."""
        self._taking = asyncio.create_task(self._take(entry))
        await asyncio.shield(self._taking)

    def begin_saving(self) -> None:
        """Between two entries, unless it is doing so already."""
        if not (self._succession and self._succession.is_open):
            prelude = Prelude(self._engine.rehearsal.snapshot(), [])
            start = self._checkpoint_of(self._engine)._replace(prelude=prelude)
            self._succession = Succession(self._store, self._shard, start)

    @property
    def is_all_but_saved(self) -> bool:
        return self._succession is not None and self._succession.can_end_at(self.progress)

    async def reach(self, last: int) -> Progress:
        if self._taking:
            await self._taking
        log = await self._store.log(self._shard.log)
        async for entry in log.read(self.number + 1, last):
            await self._take(entry.data)
        return self.progress

    async def checkpoint(self) -> Checkpoint:
        """This uses the salvage up, as does `saved_state`."""
        await asyncio.to_thread(self._engine.take_over)
        return await asyncio.to_thread(self._checkpoint_of, self._engine)

    async def saved_state(self) -> ShardState:
        store, shard, engine, rehearsal = self._store, self._shard, self._engine, self._rehearsal
        _, saved = await asyncio.gather(asyncio.to_thread(engine.take_over), self._end_saving())
        if saved is None:
            whole = await asyncio.to_thread(self._checkpoint_of, engine)
            saved = await save(store, shard, whole, fresh=True)
        state = ShardState(store, shard, self._checkpoint_of(Engine()), saved)
        state.engine, state.models, state.verified = engine, rehearsal.models, self._taken
        state.inputs, rehearsal.inputs = rehearsal.inputs, state.inputs  # these have read ahead
        return state

    async def _end_saving(self) -> Bookmark | None:
        if self._succession and self.is_all_but_saved:
            return await self._succession.end()
        if self._succession:
            self._succession.close()
        return None

    def _checkpoint_of(self, engine: Engine) -> Checkpoint:
        return Checkpoint(self.number, self.progress, engine.snapshot(), empty_batch())

    async def _take(self, entry: bytes) -> None:
        tick = decode_tick(entry)
        await self._rehearsal.run(self._engine, tick.progress)
        self._engine.keep_up(tick.outcome)
        self._taken.append(tick)
        if self._succession:
            self._succession.add(entry)
        self.number, self.progress = self.number + 1, tick.progress


async def _first_after(log: Log, time: float, last: int) -> int:
    first = await log.first()
    return await bisect_log(log.get, first, last, lambda data: decode_progress(data).now > time)


async def _outcomes(log: Log, first: int, last: int) -> AsyncIterator[list[Outcome]]:
    for start in range(first, last + 1, _TICKS_AT_ONCE):
        entries = log.read(start, min(start + _TICKS_AT_ONCE - 1, last))
        yield [decode_tick(entry.data).outcome async for entry in entries]
