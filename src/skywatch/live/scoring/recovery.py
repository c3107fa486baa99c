"""Builds the state that an empty shard log starts from, out of any earlier generation of shards."""

import asyncio
import random
from collections.abc import Sequence
from contextlib import closing, suppress
from typing import Final

import msgspec
import numpy as np

from skywatch.base.errors import FormatError
from skywatch.base.jit import Array
from skywatch.cluster.logs import Shard, reception_log
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import LOST, VERDICT, Outcome
from skywatch.core.engine.sharding import shard_of
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import Batch, empty_batch, joined
from skywatch.formats.checkpoint import Checkpoint
from skywatch.formats.tick import (
    Bookmark,
    Consumed,
    Progress,
    SavedTick,
    decode_progress,
    decode_tick,
    encode_tick,
)
from skywatch.live.delivery.regions import Regions
from skywatch.live.scoring.checkpoints import save
from skywatch.live.scoring.inputs import read_slice
from skywatch.live.scoring.salvage import Salvage
from skywatch.live.scoring.state import Diverged, ShardState
from skywatch.storage.log import Fenced, Store

_RIVALS_PAUSE_S: Final = 0.5


async def begin(store: Store, shard: Shard, counts: Sequence[int]) -> Checkpoint:
    """The state before a log's first entry. `counts` has each generation's number of shards."""
    if not shard.generation:
        progress = Progress(0.0, 0.0, {}, 0, Bookmark(0, 0))
        return Checkpoint(0, progress, Engine().snapshot(), empty_batch())

    def keep(addresses: Array) -> Array:
        return np.equal(shard_of(addresses, shard.count), shard.index)

    parents = shard.parents(counts[shard.generation - 1])
    seals = await asyncio.gather(*(_seal(store, parent, counts) for parent in parents))
    ends = [await _end_of(store, *each, keep) for each in zip(parents, seals, strict=True)]
    progress = _furthest([end.progress for end in ends])
    owed = []
    # The old shards stopped at different entries. Each is owed its input up to the furthest's.
    for parent, end in zip(parents, ends, strict=True):
        behind = end.progress.consumed
        owed += [end.owed, await _input_between(store, parent, behind, progress.consumed)]
    snapshot = Engine.restore([end.snapshot for end in ends], keep).snapshot()
    return Checkpoint(0, progress, snapshot, joined(owed).only(keep))


async def _input_between(
    store: Store, shard: Shard, start: dict[int, Consumed], end: dict[int, Consumed]
) -> Batch:
    """As far as the logs still hold it."""

    async def of_one(ingest: int) -> Batch:
        log = await store.log(reception_log(ingest))
        first = max(start.get(ingest, Consumed()).number + 1, await log.first())
        entries = log.read(first, end[ingest].number)
        return joined([read_slice(each.number, each.data, shard).batch async for each in entries])

    return joined(await asyncio.gather(*map(of_one, sorted(end))))


async def _seal(store: Store, shard: Shard, counts: Sequence[int]) -> int:
    """End an old shard's log, unless another new shard has. Returns the seal's number.

    Nothing slow may come between taking over and sealing, or rivals fence each other for ever.
    """
    log, at_start = await store.log(shard.log), None
    while True:
        latest = await log.latest()
        if latest and decode_progress(latest.data).successors:
            return latest.number
        if not (latest or at_start):
            start = await begin(store, shard, counts)
            bookmark = await save(store, shard, start, fresh=True)
            at_start = msgspec.structs.replace(start.progress, checkpoint=bookmark)
        with suppress(Fenced):
            writer = await log.take_over()
            progress = at_start
            if writer.last:
                progress = decode_progress((await log.get(writer.last)).data)
            assert progress
            if not progress.successors:
                await writer.append(_seal_after(progress, counts[shard.generation + 1]))
            writer.fenced = True
            return writer.last
        await asyncio.sleep(random.uniform(0, _RIVALS_PAUSE_S))


def _seal_after(progress: Progress, successors: int) -> bytes:
    nothing = np.zeros(0, VERDICT), np.zeros(0, np.int64), np.zeros(0, LOST)
    outcome = Outcome(progress.issued, "", *nothing, [])
    sealed = msgspec.structs.replace(progress, successors=successors)
    return encode_tick(SavedTick(sealed, outcome, Regions([]).route(outcome)))


async def _end_of(store: Store, shard: Shard, seal: int, keep: Keep) -> Checkpoint:
    log = await store.log(shard.log)
    bookmark = decode_progress((await log.get(seal)).data).checkpoint
    try:
        with closing(await ShardState.load(store, shard, bookmark, keep)) as state:
            async for entry in log.read(bookmark.tick + 1, seal - 1):
                await state.verify(decode_tick(entry.data))
            return state.checkpoint()
    except (Diverged, FormatError):
        with closing(await Salvage.of(store, shard, seal)) as salvage:
            await salvage.reach(seal)
            return await salvage.checkpoint()


def _furthest(ends: list[Progress]) -> Progress:
    consumed: dict[int, Consumed] = {}
    for end in ends:
        for ingest, read in end.consumed.items():
            if read.number >= consumed.get(ingest, Consumed()).number:
                consumed[ingest] = read
    now, issued = max(end.now for end in ends), max(end.issued for end in ends)
    return Progress(
        now,
        issued,
        consumed,
        max(end.calibration for end in ends),
        Bookmark(0, 0),
        held_from=min(end.held_from for end in ends),
        lent_until=max(end.lent_until for end in ends),
        partial_until=max(end.partial_until for end in ends),
        overdue_until=max(end.overdue_until for end in ends),
    )
