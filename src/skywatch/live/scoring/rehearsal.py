"""Runs this engine on the input of another's ticks, only to gather evidence. Nobody hears it."""

import asyncio
from collections import deque
from contextlib import suppress
from typing import Final, Self

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.cluster.logs import Shard, reception_log
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import RECEPTION, joined
from skywatch.formats.tick import Consumed, Progress
from skywatch.history.models.parts import Models
from skywatch.live.scoring.inputs import Inputs
from skywatch.storage.log import Store, Trimmed

UNJUDGED_S: Final = 5.0
"""No engine keeps a message waiting for this long, or it would miss every deadline."""


class Rehearsal:
    """Close it to stop its reading ahead."""

    def __init__(self, store: Store, shard: Shard, start: Progress, carryover: Array) -> None:
        # The end of a spoof that it had not been told of would look like the start of one.
        warned = carryover[carryover["incident"] != 0]
        warned["last_time"] = np.minimum(warned["last_time"], max(start.now - UNJUDGED_S, 1.0))
        self.engine, self.models = Engine.from_carryover(warned), Models(store)
        self._inputs = Inputs(store, shard, start)
        self._recent = deque[tuple[float, Array]]()

    @classmethod
    async def between(
        cls, store: Store, shard: Shard, start: Progress, end: Progress, carryover: Array
    ) -> Self:
        """Ready to run the ticks after `start`, on as much of their input as the logs hold."""

        async def place_in(ingest: int) -> tuple[int, Consumed]:
            gone = await (await store.log(reception_log(ingest))).first() - 1
            read = start.consumed.get(ingest, Consumed())
            return ingest, replace(read, number=max(read.number, gone))

        consumed = dict(await asyncio.gather(*map(place_in, end.consumed)))
        return cls(store, shard, replace(start, consumed=consumed), carryover)

    def close(self) -> None:
        self._inputs.close()

    @property
    def last_receptions(self) -> Array:
        """They include the first copy of each message that may still be waiting for a verdict."""
        return join([receptions for _, receptions in self._recent], RECEPTION)

    async def run(self, progress: Progress) -> None:
        """The next tick."""
        slices = await self._inputs.retake(progress.now, progress.consumed)
        batch = joined(each.batch for each in slices)
        self._recent.append((progress.now, batch.receptions))
        while self._recent[0][0] < progress.now - UNJUDGED_S:
            self._recent.popleft()
        if progress.calibration:  # only the seal of a shard that never ticked names none
            with suppress(Trimmed):
                model = await self.models.at(progress.calibration)
                times = progress.now, progress.issued
                await asyncio.to_thread(self.engine.tick, batch, model, *times, progress.review)
