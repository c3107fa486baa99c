"""Gives an understudy the input of another engine's ticks."""

import asyncio
from contextlib import suppress
from typing import Self

import numpy as np
from msgspec.structs import replace

from skywatch.base.jit import Array
from skywatch.cluster.logs import Shard, reception_log
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.restamping import restamped
from skywatch.core.engine.understudy import UNJUDGED_S, Understudy
from skywatch.core.intake.records import joined
from skywatch.formats.tick import Consumed, Progress
from skywatch.history.models.parts import Models
from skywatch.live.scoring.inputs import Inputs
from skywatch.storage.log import Store, Trimmed


def forewarned(carryover: Array, start: Progress) -> Engine:
    """To rehearse with. The end of a spoof that it did not know of would look like a start."""
    warned = carryover[carryover["incident"] != 0]
    warned["last_time"] = np.minimum(warned["last_time"], max(start.now - UNJUDGED_S, 1.0))
    return Engine.from_carryover(warned)


class Rehearsal:
    """Close it to stop its reading ahead."""

    def __init__(self, store: Store, shard: Shard, start: Progress) -> None:
        self.models, self.inputs = Models(store), Inputs(store, shard, start)

    @classmethod
    async def between(cls, store: Store, shard: Shard, start: Progress, end: Progress) -> Self:
        """Ready to run the ticks after `start`, on as much of their input as the logs hold."""

        async def place_in(ingest: int) -> tuple[int, Consumed]:
            gone = await (await store.log(reception_log(ingest))).first() - 1
            read = start.consumed.get(ingest, Consumed())
            return ingest, replace(read, number=max(read.number, gone))

        consumed = dict(await asyncio.gather(*map(place_in, end.consumed)))
        return cls(store, shard, replace(start, consumed=consumed))

    def close(self) -> None:
        self.inputs.close()

    async def run(self, engine: Understudy, progress: Progress) -> None:
        """The next tick."""
        slices, model = await self.inputs.retake(progress.now, progress.consumed), None
        if progress.calibration:  # only the seal of a shard that never ticked names none
            with suppress(Trimmed):
                model = await self.models.at(progress.calibration)
        batch, times = joined(each.batch for each in slices), (progress.now, progress.issued)
        batch = restamped(batch, model.radios, progress.restamps) if model else batch
        await asyncio.to_thread(engine.rehearse, batch, model, *times, progress.review)
