"""Computes stored verdicts again, from a checkpoint and the receptions and models after it.

Only the aircraft asked about are run. The stored verdicts are used for nothing but comparison.
"""

import bisect
import random
import re
from collections.abc import AsyncIterator, Iterator, Sequence
from contextlib import closing
from functools import partial
from itertools import groupby
from typing import Any, Final, NamedTuple

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.engine.outcome import Outcome, with_verdicts
from skywatch.engine.sharding import shard_of
from skywatch.engine.tables import verdict_table
from skywatch.log import Trimmed
from skywatch.log.search import bisect_log
from skywatch.scoring.agreement import agree
from skywatch.scoring.checkpoint import decode_checkpoint
from skywatch.scoring.history import History, Shard
from skywatch.scoring.replica import Replica
from skywatch.scoring.tick import Bookmark, Tick, decode_progress, decode_tick

STRETCHES: Final = 10
"""A sample comes from about this many random stretches of the logs, however long those are."""
STRETCH_TICKS: Final = 100

_ID: Final = re.compile(r"([0-9a-f]{6})-(\d{1,10})-(\d{1,3})-(\d{1,12})")


class Stored(NamedTuple):
    shard: Shard
    tick: int
    checkpoint: Bookmark
    outcome: Outcome  # the one verdict alone

    @property
    def key(self) -> tuple[int, int, int]:
        row = self.outcome.verdicts[0]
        return int(row["head"]) & 0xFFFFFF, int(row["seq"]), int(row["revision"])


class Replayed(NamedTuple):
    stored: dict[str, Any]
    computed: dict[str, Any] | None  # None if the tick no longer gives that verdict at all
    identical: bool


async def find(history: History, counts: Sequence[int], verdict_id: str) -> Stored | None:
    """`counts` has each generation's number of shards."""
    if not (match := _ID.fullmatch(verdict_id.lower())):
        raise InputError(f"{verdict_id!r} is not a verdict's id, such as 4ca1fa-17-0-1799150000")
    key, second = (int(match[1], 16), int(match[2]), int(match[3])), int(match[4])
    for generation, count in enumerate(counts):
        shard = Shard(generation, int(shard_of(np.array(key[:1]), count)[0]), count)
        log = await history.log(shard.log)
        first, last = await log.first(), await log.last_hint()
        first = await bisect_log(
            log.get, first, last, lambda e: decode_progress(e).issued >= second
        )
        async for entry in log.read(first, last):
            tick = decode_tick(entry.data)
            if tick.progress.issued >= second + 1:
                break
            for row in _rows_of(tick.outcome, key):
                return _stored(shard, entry.number, tick, row)
    return None


async def sample(history: History, counts: Sequence[int], size: int) -> list[Stored]:
    """Random verdicts: this many, or all that there are."""
    stretches: list[tuple[Shard, int, int]] = []
    for generation, count in enumerate(counts):
        for shard in (Shard(generation, index, count) for index in range(count)):
            log = await history.log(shard.log)
            last = await log.last_hint()
            firsts = range(await log.first(), last + 1, STRETCH_TICKS)
            stretches += [(shard, first, min(first + STRETCH_TICKS - 1, last)) for first in firsts]
    random.shuffle(stretches)
    share = -(-size // STRETCHES)
    chosen: list[Stored] = []
    spare: list[Stored] = []
    while stretches and len(chosen) < size:
        found = await _draw(history, *stretches.pop(), size)
        chosen += found[:share]
        spare += found[share:]
    return (chosen + spare)[:size]


async def replay(history: History, verdicts: Sequence[Stored]) -> AsyncIterator[Replayed]:
    """In the order of each shard's log."""
    named = {(stored.shard, stored.checkpoint) for stored in verdicts}
    kept = {each: (await _kept_checkpoint(history, *each))[0] for each in named}
    for run in _runs([s._replace(checkpoint=kept[s.shard, s.checkpoint]) for s in verdicts]):
        shard = run[0].shard
        keep = partial(np.isin, test_elements=np.array([stored.key[0] for stored in run]))
        wanted = {tick: list(group) for tick, group in groupby(run, lambda stored: stored.tick)}
        _, saved = await _kept_checkpoint(history, shard, run[0].checkpoint)  # trimming goes on
        with closing(Replica(history, shard, decode_checkpoint(saved), keep)) as replica:
            log = await history.log(shard.log)
            async for entry in log.read(replica.number + 1, run[-1].tick):
                outcome = await replica.rerun(decode_progress(entry.data))
                for stored in wanted.get(entry.number, []):
                    yield _compare(stored, outcome)


async def _kept_checkpoint(
    history: History, shard: Shard, mark: Bookmark
) -> tuple[Bookmark, bytes]:
    """The archive keeps only some checkpoints, so an earlier one may have to do."""
    log, checkpoints = await history.log(shard.log), await history.ledger(shard.checkpoints)
    while True:
        try:
            return mark, (await checkpoints.get(mark.number)).data
        except Trimmed:
            if mark.fresh:
                raise
            mark = decode_progress((await log.get(mark.tick)).data).checkpoint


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
    computed = _only(outcome, _rows_of(outcome, stored.key))
    rows = verdict_table(stored.outcome, computed).to_pylist()
    return Replayed(rows[0], rows[1] if len(rows) > 1 else None, agree(stored.outcome, computed))


def _rows_of(outcome: Outcome, key: tuple[int, int, int]) -> Array:
    rows, (aircraft, seq, revision) = outcome.verdicts, key
    same_message = (rows["head"] & 0xFFFFFF == aircraft) & (rows["seq"] == np.int64(seq))
    return np.flatnonzero(same_message & (rows["revision"] == np.int64(revision)))


def _only(outcome: Outcome, rows: Array) -> Outcome:
    picked = with_verdicts(outcome, rows)
    return Outcome(
        picked.issued, picked.model, picked.verdicts, picked.receptions, picked.lost[:0], []
    )


def _stored(shard: Shard, number: int, tick: Tick, row: int) -> Stored:
    return Stored(shard, number, tick.progress.checkpoint, _only(tick.outcome, np.array([row])))


async def _draw(history: History, shard: Shard, first: int, last: int, most: int) -> list[Stored]:
    log = await history.log(shard.log)
    ticks = [decode_tick(entry.data) async for entry in log.read(first, last)]
    starts = np.cumsum([0, *(len(tick.outcome.verdicts) for tick in ticks)]).tolist()
    drawn = []
    for place in random.sample(range(starts[-1]), min(most, starts[-1])):
        index = bisect.bisect_right(starts, place) - 1
        drawn.append(_stored(shard, first + index, ticks[index], place - starts[index]))
    return drawn
