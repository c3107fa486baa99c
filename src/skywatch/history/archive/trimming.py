"""Which entries are still needed in the logs, and trimming the rest."""

import asyncio
import sys
from typing import Final

from skywatch.cluster import logs
from skywatch.cluster.config import Layout
from skywatch.cluster.logs import Shard
from skywatch.formats.steps import decode_step
from skywatch.formats.tick import Progress, decode_progress
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.facts import Facts
from skywatch.history.models.versions import decode_stamp
from skywatch.storage.log import Ledger, Log, Store

VERDICTS_KEPT_S: Final = 3600.0 + 120.0
"""An operator's event id is good for an hour."""
ENTRIES_FED_AGAIN: Final = 100
"""Of a reception log, before a checkpoint. A scorer that cannot use the checkpoint reads them."""
_AT_ONCE: Final = 8  # logs. A trim is five round trips, and holds up its writer for one


async def needed_by(
    facts: Facts, layout: Layout, shards: list[Shard], reached: list[Progress | None]
) -> dict[str, int]:
    """The first entry of each log that scorers need, to go on from the checkpoints these name.

    A log that is left out is needed whole.
    """
    needed: dict[str, int] = {}
    for shard, progress in zip(shards, reached, strict=True):
        if not progress or not (bookmark := progress.checkpoint).tick:
            return {}
        needed |= {shard.log: bookmark.tick, shard.checkpoints: bookmark.number}
    ticks = (facts.of(decode_progress, shard.log, needed[shard.log]) for shard in shards)
    starts = await asyncio.gather(*ticks)
    for ingest in set.intersection(*(set(start.consumed) for start in starts)):
        taken = min(start.consumed[ingest].number for start in starts)
        needed[logs.reception_log(ingest)] = taken + 1
    if calibration := min(start.calibration for start in starts):
        stamp = await facts.of(decode_stamp, logs.CALIBRATION, calibration)
        cells = await facts.of(decode_stamp, logs.CELLS, stamp.cells)
        needed |= {logs.CALIBRATION: stamp.whole, logs.CELLS: cells.whole}
    for shard in _shards_before(layout, shards[0].generation):
        needed |= {shard.log: sys.maxsize, shard.checkpoints: sys.maxsize}
    return needed


async def trim(
    store: Store,
    layout: Layout,
    catalogue: Catalogue,
    archived: Segment,
    listed: Segment,
    floors: dict[str, int],
) -> None:
    """Drop what is archived, unless scorers, the dispatcher or operators may yet read it.

    `archived`, and every segment before it, must have been synced on enough machines. `listed` is
    the newest. `floors` remembers how far each log has been trimmed.
    """
    since = archived.time - VERDICTS_KEPT_S
    old = await catalogue.get(await catalogue.bisect(archived.number, lambda s: s.time > since) - 1)
    dispatched = await _dispatched(store, layout)
    shards, at_once = _shards_before(layout, len(layout.shard_counts)), asyncio.Semaphore(_AT_ONCE)

    async def trim_one(name: str, before: int) -> None:
        if any(name == shard.checkpoints for shard in shards):
            log: Log | Ledger = await store.ledger(name)
        else:
            log = await store.log(name)
            if logs.is_reception_log(name):  # scorers go on from their newest checkpoints
                before = listed.needed.get(name, 0) - ENTRIES_FED_AGAIN
            before = min(before, archived.ends.get(name, 0))
        if any(name == shard.log for shard in shards):
            before = min(before, old.ends.get(name, 0), dispatched.get(name, 0))
        async with at_once:
            if before > floors.get(name, 1) < (floor := await log.reached(before)):
                await log.trim(floor)
                floors[name] = floor

    await asyncio.gather(*map(trim_one, archived.needed, archived.needed.values()))


async def _dispatched(store: Store, layout: Layout) -> dict[str, int]:
    """By shard log, the last entry whose alerts are saved."""
    alerts = await store.log(logs.ALERTS)
    if not (last := await alerts.last_hint()):
        return {}
    position = decode_step((await alerts.get(last)).data).position
    done = {shard.log: sys.maxsize for shard in _shards_before(layout, position.generation)}
    numbers = enumerate(position.numbers)
    return done | {logs.shard_log(position.generation, index): n for index, n in numbers}


def shards_of(layout: Layout, generation: int) -> list[Shard]:
    count = layout.shard_counts[generation]
    return [Shard(generation, index, count) for index in range(count)]


def _shards_before(layout: Layout, generation: int) -> list[Shard]:
    earlier = range(len(layout.shard_counts))[:generation]
    return [shard for each in earlier for shard in shards_of(layout, each)]
