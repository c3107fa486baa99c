"""An aircraft's verdicts round the start of its incident, with who did and did not hear it."""

import asyncio
from collections.abc import Sequence
from contextlib import aclosing
from typing import Any

import numpy as np

from skywatch.cluster.logs import shard_log
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.sharding import shard_of
from skywatch.storage.archive.history import History

BEFORE_S, AFTER_S = 30, 90

_FIELDS = ["time", "verdict", "witnesses", "unexpected", "missing"]


async def read_evidence(
    history: History, shard_counts: Sequence[int], aircraft: int, began: int
) -> list[dict[str, Any]]:
    """One sample for each second in which the aircraft had a verdict."""
    samples = {}
    for generation, shards in enumerate(shard_counts):
        log = await history.log(shard_log(generation, shard_of(np.array([aircraft]), shards)[0]))
        async with aclosing(log.ticks_from(began - BEFORE_S)) as ticks:
            async for _, tick in ticks:
                if tick.progress.issued > began + AFTER_S:
                    break
                await asyncio.sleep(0)  # the streams come first
                rows = tick.outcome.verdicts
                rows = rows[(rows["head"] & 0xFFFFFF == aircraft) & (rows["revision"] == 0)]
                rows = rows[~(rows["late"] | rows["outvoted"])]
                for time, verdict, heard, unexpected, missing in rows[_FIELDS].tolist():
                    samples[int(time)] = {
                        "time": int(time),
                        "verdict": Verdict(verdict).name.lower(),
                        "heard": heard,
                        "unexpected": unexpected,
                        "missing": missing,
                    }
    return [*samples.values()]
