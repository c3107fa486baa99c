"""Finds the stored verdicts to replay: by id, or at random."""

import asyncio
import bisect
import random
import re
from collections.abc import Sequence
from contextlib import aclosing
from typing import Final, NamedTuple, TypeAlias

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.core.engine.outcome import Outcome, with_verdicts
from skywatch.core.engine.sharding import shard_of
from skywatch.formats.tick import Bookmark, Tick, decode_tick
from skywatch.live.scoring.history import Shard
from skywatch.storage.archive.history import History

STRETCHES: Final = 10
"""A sample comes from about this many random stretches of the logs, however long those are."""
STRETCH_TICKS: Final = 100

_SEARCHES: Final = 6  # at once, since each is mostly round trips
_ID: Final = re.compile(r"([0-9a-f]{6})-(\d{1,10})-(\d{1,3})-(\d{1,12})")

Key: TypeAlias = tuple[int, int, int]  # aircraft, seq and revision


class Stored(NamedTuple):
    shard: Shard
    tick: int
    checkpoint: Bookmark
    outcome: Outcome  # the one verdict alone

    @property
    def key(self) -> Key:
        row = self.outcome.verdicts[0]
        return int(row["head"]) & 0xFFFFFF, int(row["seq"]), int(row["revision"])


async def find_all(
    history: History, counts: Sequence[int], verdict_ids: Sequence[str]
) -> dict[str, Stored | None]:
    """`counts` has each generation's number of shards."""
    searches = asyncio.Semaphore(_SEARCHES)

    async def find(verdict_id: str) -> Stored | None:
        async with searches:
            return await _find(history, counts, *_parse(verdict_id))

    ordered = sorted(set(verdict_ids), key=_parse)  # neighbours in time share archived parts
    return dict(zip(ordered, await asyncio.gather(*map(find, ordered)), strict=True))


def _parse(verdict_id: str) -> tuple[int, Key]:
    if not (match := _ID.fullmatch(verdict_id.lower())):
        raise InputError(f"{verdict_id!r} is not a verdict's id, such as 4ca1fa-17-0-1799150000")
    return int(match[4]), (int(match[1], 16), int(match[2]), int(match[3]))


async def _find(history: History, counts: Sequence[int], second: int, key: Key) -> Stored | None:
    for generation, count in enumerate(counts):
        shard = Shard(generation, int(shard_of(np.array(key[:1]), count)[0]), count)
        async with aclosing((await history.log(shard.log)).ticks_from(second)) as ticks:
            async for number, tick in ticks:
                if tick.progress.issued >= second + 1:
                    break
                for row in rows_of(tick.outcome, key):
                    return _stored(shard, number, tick, row)
    return None


async def sample(history: History, counts: Sequence[int], size: int) -> list[Stored]:
    """Random verdicts: this many, or all that there are."""
    stretches: list[tuple[Shard, int, int]] = []
    for generation, count in enumerate(counts):
        for shard in (Shard(generation, index, count) for index in range(count)):
            last = await (await history.log(shard.log)).last_hint()
            firsts = range(1, last + 1, STRETCH_TICKS)
            stretches += [(shard, first, min(first + STRETCH_TICKS - 1, last)) for first in firsts]
    random.shuffle(stretches)
    share = -(-size // STRETCHES)
    chosen: list[Stored] = []
    spare: list[Stored] = []
    while stretches and len(chosen) < size:
        found = await _draw(history, *stretches.pop(), size - len(chosen))
        chosen += found[:share]
        spare += found[share:]
    return (chosen + spare)[:size]


def rows_of(outcome: Outcome, key: Key) -> Array:
    rows, (aircraft, seq, revision) = outcome.verdicts, key
    same_message = (rows["head"] & 0xFFFFFF == aircraft) & (rows["seq"] == np.int64(seq))
    return np.flatnonzero(same_message & (rows["revision"] == np.int64(revision)))


def only(outcome: Outcome, rows: Array) -> Outcome:
    picked = with_verdicts(outcome, rows)
    return Outcome(
        picked.issued, picked.model, picked.verdicts, picked.receptions, picked.lost[:0], []
    )


def _stored(shard: Shard, number: int, tick: Tick, row: int) -> Stored:
    return Stored(shard, number, tick.progress.checkpoint, only(tick.outcome, np.array([row])))


async def _draw(history: History, shard: Shard, first: int, last: int, most: int) -> list[Stored]:
    log = await history.log(shard.log)
    ticks = [decode_tick(entry.data) async for entry in log.read(first, last)]
    starts = np.cumsum([0, *(len(tick.outcome.verdicts) for tick in ticks)]).tolist()
    drawn = []
    for place in random.sample(range(starts[-1]), min(most, starts[-1])):
        index = bisect.bisect_right(starts, place) - 1
        drawn.append(_stored(shard, first + index, ticks[index], place - starts[index]))
    return drawn
