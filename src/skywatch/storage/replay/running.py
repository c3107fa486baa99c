"""Runs the engine from a checkpoint up to each stored verdict, for the aircraft asked about alone.

The stored verdicts are used for nothing but comparison. All runs move through time together, so
that the receptions and models that several shards need are read once.
"""

import asyncio
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import aclosing
from itertools import groupby
from typing import NamedTuple

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import Outcome
from skywatch.core.intake.records import empty_batch, joined
from skywatch.formats.checkpoint import Checkpoint, decode_checkpoint
from skywatch.formats.tick import Bookmark
from skywatch.live.scoring.agreement import agree
from skywatch.live.scoring.history import Shard
from skywatch.storage.archive.history import History
from skywatch.storage.archive.receptions import merge_by_time
from skywatch.storage.log import Trimmed
from skywatch.storage.replay.choosing import Stored, only, rows_of
from skywatch.storage.replay.tape import Tape, among


class Replayed(NamedTuple):
    stored: Outcome  # the one verdict alone
    computed: Outcome  # with no verdict, if the tick no longer gives that one at all
    identical: bool


async def replay(history: History, verdicts: Sequence[Stored]) -> AsyncIterator[Replayed]:
    """In the order in which they were issued."""
    named = {(stored.shard, stored.checkpoint) for stored in verdicts}
    kept = {each: await _kept_checkpoint(history, *each) for each in named}
    runs = _runs([s._replace(checkpoint=kept[s.shard, s.checkpoint]) for s in verdicts])
    async with aclosing(Tape(history, among([stored.key[0] for stored in verdicts]))) as tape:
        steps = [_run(history, tape, run) for run in runs]
        async for _, results in merge_by_time(steps, lambda step: step[0]):
            for result in results:
                yield result


async def _run(
    history: History, tape: Tape, run: list[Stored]
) -> AsyncIterator[tuple[float, list[Replayed]]]:
    """Each tick's time of issue, with the wanted verdicts that it gave."""
    shard, mark = run[0].shard, run[0].checkpoint
    log = await history.log(shard.log)
    yield (await log.progress_at(mark.tick + 1)).issued, []  # load nothing until its turn comes
    keep = among([stored.key[0] for stored in run])
    wanted = {tick: list(group) for tick, group in groupby(run, lambda stored: stored.tick)}
    first, before, snapshot, owed = await _load(history, shard, mark)
    engine = Engine.restore([snapshot], keep)
    del snapshot
    async for number, progress in log.progress(first + 1, run[-1].tick):
        batch = joined([owed, *await tape.taken(before, progress)]).only(keep)
        model = await tape.model(progress.calibration)
        outcome, _ = engine.tick(batch, model, progress.now, progress.issued)
        before, owed = progress, empty_batch()
        await asyncio.sleep(0)  # so that reading ahead goes on
        yield progress.issued, [_compare(stored, outcome) for stored in wanted.get(number, [])]


async def _kept_checkpoint(history: History, shard: Shard, mark: Bookmark) -> Bookmark:
    """The archive keeps only some checkpoints, so an earlier one may have to do."""
    log, checkpoints = await history.log(shard.log), await history.ledger(shard.checkpoints)
    while not (mark.fresh or await checkpoints.holds(mark.number)):
        mark = (await log.progress_at(mark.tick)).checkpoint
    return mark


async def _load(history: History, shard: Shard, mark: Bookmark) -> Checkpoint:
    """Trimming goes on, so the checkpoint may have gone since it was chosen."""
    checkpoints = await history.ledger(shard.checkpoints)
    while True:
        try:
            entry = await checkpoints.get(mark.number)
        except Trimmed:
            if mark.fresh:
                raise
            mark = await _kept_checkpoint(history, shard, mark)
        else:
            return await asyncio.to_thread(decode_checkpoint, entry.data)


def _runs(verdicts: Sequence[Stored]) -> Iterator[list[Stored]]:
    """Groups that are quicker to reach in one pass than each from its own checkpoint."""
    run: list[Stored] = []
    for stored in sorted(verdicts, key=lambda stored: (stored.shard.log, stored.tick)):
        if run and (stored.shard != run[-1].shard or stored.checkpoint.tick >= run[-1].tick):
            yield run
            run = []
        run.append(stored)
    if run:
        yield run


def _compare(stored: Stored, outcome: Outcome) -> Replayed:
    computed = only(outcome, rows_of(outcome, stored.key))
    return Replayed(stored.outcome, computed, agree(stored.outcome, computed))
