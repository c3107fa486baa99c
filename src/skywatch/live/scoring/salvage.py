"""Follows a shard whose ticks this engine cannot run again, and makes a state to carry on from.

What the ticks said gives every `seq` and incident, and which messages have been judged. A rehearsal
on their input gives the evidence, and the messages that are still waiting.
"""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, suppress
from functools import reduce
from typing import Final, Self

from skywatch.cluster.logs import Shard
from skywatch.core.engine.carryover import carryover_after
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.sequencing.history.chains import KEPT_S
from skywatch.core.intake.records import empty_batch
from skywatch.formats.checkpoint import Checkpoint, decode_carryover
from skywatch.formats.tick import Bookmark, Progress, SavedTick, decode_progress, decode_tick
from skywatch.live.scoring.rehearsal import Rehearsal
from skywatch.storage.log import Log, Store, Trimmed
from skywatch.storage.log.search import bisect_log

_REHEARSED_S: Final = 15.0  # to begin with: longer than an aircraft stays unlost
_TICKS_AT_ONCE: Final = 300


class Salvage:
    """Close it to stop its reading ahead."""

    def __init__(
        self, log: Log, engine: Engine, rehearsal: Rehearsal, number: int, progress: Progress
    ) -> None:
        self.number, self.progress = number, progress  # of the last entry taken
        self.models = rehearsal.models
        self._log, self._engine, self._rehearsal = log, engine, rehearsal
        self._taking: asyncio.Task[None] | None = None

    @classmethod
    async def of(cls, store: Store, shard: Shard, last: int) -> Self:
        log = await store.log(shard.log)
        progress = decode_progress((await log.get(last)).data)
        bookmark = progress.checkpoint
        saved = await (await store.ledger(shard.checkpoints)).get(bookmark.number)
        carryover = await asyncio.to_thread(decode_carryover, saved.data)
        async for outcomes in _outcomes(log, bookmark.tick + 1, last):
            carryover = await asyncio.to_thread(reduce, carryover_after, outcomes, carryover)
        engine = await asyncio.to_thread(Engine.from_carryover, carryover)
        first = min(await _first_after(log, progress.now - KEPT_S, last), bookmark.tick + 1)
        async for outcomes in _outcomes(log, first, last):
            await asyncio.to_thread(engine.take_up, outcomes)

        before = await _first_after(log, progress.now - _REHEARSED_S, last) - 1
        start = Progress(0.0, 0.0, {}, 0, Bookmark(0, 0))
        if before or shard.generation:  # otherwise the cluster is so new that all its input counts
            before = max(before, await log.first())
            start = decode_progress((await log.get(before)).data)
        rehearsal = await Rehearsal.between(store, shard, start, progress, carryover)
        try:
            async with AsyncExitStack() as stack:
                with suppress(Trimmed):
                    ahead = rehearsal.models.reading_ahead(start.calibration)
                    await stack.enter_async_context(ahead)
                async for entry in log.read(before + 1, last):
                    await rehearsal.run(decode_progress(entry.data))
        except BaseException:
            rehearsal.close()
            raise
        return cls(log, engine, rehearsal, last, progress)

    def close(self) -> None:
        self._rehearsal.close()
        if self._taking:
            self._taking.cancel()

    async def take(self, tick: SavedTick) -> None:
        """The next entry. It is taken whole, even if a takeover cancels this call."""
        self._taking = asyncio.create_task(self._take(tick))
        await asyncio.shield(self._taking)

    async def checkpoint(self, last: int) -> Checkpoint:
        """The state after that entry. This uses the salvage up."""
        if self._taking:
            await self._taking
        async for entry in self._log.read(self.number + 1, last):
            await self._take(decode_tick(entry.data))
        engine, rehearsal = self._engine, self._rehearsal
        await asyncio.to_thread(engine.succeed, rehearsal.engine, rehearsal.last_receptions)
        snapshot = await asyncio.to_thread(engine.snapshot)
        return Checkpoint(last, self.progress, snapshot, empty_batch())

    async def _take(self, tick: SavedTick) -> None:
        await self._rehearsal.run(tick.progress)
        self._engine.keep_up(tick.outcome)
        self.number, self.progress = self.number + 1, tick.progress


async def _first_after(log: Log, time: float, last: int) -> int:
    first = await log.first()
    return await bisect_log(log.get, first, last, lambda data: decode_progress(data).now > time)


async def _outcomes(log: Log, first: int, last: int) -> AsyncIterator[list[Outcome]]:
    for start in range(first, last + 1, _TICKS_AT_ONCE):
        entries = log.read(start, min(start + _TICKS_AT_ONCE - 1, last))
        yield [decode_tick(entry.data).outcome async for entry in entries]
