"""Which entries are still needed in the logs, and trimming the rest."""

import sys
from typing import Final

from skywatch.cluster import logs
from skywatch.cluster.config import Layout
from skywatch.cluster.logs import Shard
from skywatch.formats.steps import decode_step
from skywatch.formats.tick import Progress, decode_progress
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.models.versions import decode_stamp
from skywatch.storage.log import Ledger, Log, Store

VERDICTS_KEPT_S: Final = 3600.0 + 120.0
"""An operator's event id is good for an hour."""
ENTRIES_FED_AGAIN: Final = 100
"""Of a reception log, before a checkpoint. A scorer that cannot use the checkpoint reads them."""


async def needed_by(
    store: Store, layout: Layout, shards: list[Shard], reached: list[Progress | None]
) -> dict[str, int]:
    """The first entry of each log that scorers need, to go on from the checkpoints these name.

    A log that is left out is needed whole.
    """
    needed: dict[str, int] = {}
    starts = []
    for shard, progress in zip(shards, reached, strict=True):
        if not progress or not (bookmark := progress.checkpoint).tick:
            return {}
        needed |= {shard.log: bookmark.tick, shard.checkpoints: bookmark.number}
        starts.append(decode_progress(await entry_of(store, shard.log, bookmark.tick)))
    for ingest in set.intersection(*(set(start.consumed) for start in starts)):
        taken = min(start.consumed[ingest].number for start in starts)
        needed[logs.reception_log(ingest)] = taken + 1
    if calibration := min(start.calibration for start in starts):
        stamp = decode_stamp(await entry_of(store, logs.CALIBRATION, calibration))
        cells = decode_stamp(await entry_of(store, logs.CELLS, stamp.cells))
        needed |= {logs.CALIBRATION: stamp.whole, logs.CELLS: cells.whole}
    for shard in _shards_before(layout, shards[0].generation):
        needed |= {shard.log: sys.maxsize, shard.checkpoints: sys.maxsize}
    return needed


async def trim(
    store: Store, layout: Layout, catalogue: Catalogue, newest: Segment, floors: dict[str, int]
) -> None:
    """Drop what is archived, unless scorers, the dispatcher or operators may yet read it.

    `newest`, and every segment before it, must have been synced on two machines. `floors` remembers
    how far each log has been trimmed, since asking the log reads its large last entry.
    """
    since = newest.time - VERDICTS_KEPT_S
    old = await catalogue.get(await catalogue.bisect(newest.number, lambda s: s.time > since) - 1)
    dispatched = await _dispatched(store, layout)
    shards = _shards_before(layout, len(layout.shard_counts))
    for name, before in newest.needed.items():
        if any(name == shard.checkpoints for shard in shards):
            log: Log | Ledger = await store.ledger(name)
        else:
            log = await store.log(name)
            before -= ENTRIES_FED_AGAIN * logs.is_reception_log(name)
            before = min(before, newest.ends.get(name, 0))
        if any(name == shard.log for shard in shards):
            before = min(before, old.ends.get(name, 0), dispatched.get(name, 0))
        if before > floors.get(name, 1):
            floor = min(before, await log.last_hint())
            if floor > floors.get(name, 1):
                await log.trim(floor)
                floors[name] = floor


async def _dispatched(store: Store, layout: Layout) -> dict[str, int]:
    """By shard log, the last entry whose alerts are saved."""
    if not (last := await (await store.log(logs.ALERTS)).last_hint()):
        return {}
    position = decode_step(await entry_of(store, logs.ALERTS, last)).position
    done = {shard.log: sys.maxsize for shard in _shards_before(layout, position.generation)}
    numbers = enumerate(position.numbers)
    return done | {logs.shard_log(position.generation, index): n for index, n in numbers}


def shards_of(layout: Layout, generation: int) -> list[Shard]:
    count = layout.shard_counts[generation]
    return [Shard(generation, index, count) for index in range(count)]


def _shards_before(layout: Layout, generation: int) -> list[Shard]:
    earlier = range(len(layout.shard_counts))[:generation]
    return [shard for each in earlier for shard in shards_of(layout, each)]


async def entry_of(store: Store, name: str, number: int) -> bytes:
    return (await (await store.log(name)).get(number)).data
