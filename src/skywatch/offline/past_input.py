"""What a cluster's engine was given, tick by tick, so that it can be judged again.

It follows the first shard, and takes every aircraft's rows with their sites, lags and flags.
"""

import math
from collections.abc import AsyncIterator, Iterable
from contextlib import aclosing

import numpy as np

from skywatch.base.errors import InputError
from skywatch.cluster.logs import shard_log
from skywatch.core.engine.restamping import restamped
from skywatch.core.intake.records import joined
from skywatch.core.learning.teacher import on_probation
from skywatch.formats.tick import Progress
from skywatch.history.archive.export import Extent, issued_in
from skywatch.history.archive.past import History
from skywatch.history.archive.selection import Period
from skywatch.history.replay.tape import Tape
from skywatch.offline.pipeline import Logged

THINNED = "the retention has deleted most frames of that time, or a segment of it was given up"


async def logged_ticks(
    history: History, extent: Extent, spans: Iterable[Period], sites: int
) -> AsyncIterator[tuple[float, Logged]]:
    """Those that were issued in these spans. Of `sites`, any that came later count for nothing."""
    now = -math.inf
    async with aclosing(Tape(history, None)) as tape:
        for span in spans:
            taken: dict[int, int] | None = None
            async for progress, is_first_ever in _progress(history, extent, span):
                reached = {ingest: each.number for ingest, each in progress.consumed.items()}
                if taken is None:
                    taken = {} if is_first_ever else reached
                batch = joined(await tape.taken(taken, reached))
                # After a reshard, the new shard may begin a little behind the old.
                taken |= {each: max(n, taken.get(each, 0)) for each, n in reached.items()}
                now = max(now, progress.now)
                radios = (await tape.model(progress.calibration)).radios
                waiting = np.append(on_probation(radios), np.arange(len(radios), sites))
                batch = restamped(batch, radios, progress.restamps)
                yield now, Logged(batch, progress.held_from, waiting)


async def _progress(
    history: History, extent: Extent, span: Period
) -> AsyncIterator[tuple[Progress, bool]]:
    generation = 0
    while (name := shard_log(generation, 0)) in extent.shards:
        log = await history.log(name)
        first, last = await issued_in(log, 1, extent.shards[name], span)
        if first <= last and not await history.archive.replays(name, first, last):
            raise InputError(THINNED)
        async for each in log.summaries(first, last):
            if not each.progress.successors:
                yield each.progress, (generation, each.number) == (0, 1)
        generation += 1
