"""Finds the stored verdicts to replay: by id, or at random."""

import asyncio
import random
import re
from collections import defaultdict
from collections.abc import Collection, Sequence
from functools import partial
from itertools import chain, starmap
from operator import itemgetter
from typing import Any, Final, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from skywatch.base.errors import InputError
from skywatch.cluster.logs import Shard
from skywatch.core.engine.sharding import shard_of
from skywatch.formats.tick import Bookmark
from skywatch.history.archive.past import History, Past
from skywatch.history.archive.tables.entries import Summary

STRETCHES: Final = 10
"""A sample comes from about this many random stretches of the logs, however long those are."""
STRETCH_TICKS: Final = 100

_SEARCHES: Final = 6  # at once, since each is mostly round trips
_ID: Final = re.compile(r"([0-9a-f]{6})-(?:late)?\d{1,10}-\d{1,3}-(\d{1,12})")


class Stored(NamedTuple):
    shard: Shard
    checkpoint: Bookmark
    engine: str  # the version that made it
    verdict: dict[str, Any]  # a row of `ticks_table`

    @property
    def tick(self) -> int:
        return int(self.verdict["tick"])

    @property
    def aircraft(self) -> int:
        return int(self.verdict["aircraft"], 16)


async def find_all(
    history: History, counts: Sequence[int], verdict_ids: Sequence[str]
) -> dict[str, Stored | None]:
    """`counts` has each generation's number of shards."""
    searches = asyncio.Semaphore(_SEARCHES)
    wanted = frozenset(_parse(verdict_id)[1] for verdict_id in verdict_ids)
    places: dict[tuple[int, Shard], list[str]] = defaultdict(list)
    for verdict_id in verdict_ids:
        second, aircraft = _parse(verdict_id)
        for generation, count in enumerate(counts):
            shard = Shard(generation, int(shard_of(np.array([aircraft]), count)[0]), count)
            places[second, shard].append(verdict_id.lower())

    async def search(second: int, shard: Shard) -> list[Stored]:
        async with searches:
            log, found = await history.log(shard.log), []
            first, end = await log.first_issued(second), await log.first_issued(second + 1)
            async for table in log.verdicts(first, end - 1, wanted):
                if named := table.filter(pc.field("id").isin(places[second, shard])):
                    found += await _stored(history, shard, named)
            return found

    ordered = sorted(places, key=itemgetter(0))  # neighbours in time share archived segments
    found = chain(*await asyncio.gather(*starmap(search, ordered)))
    by_id = {stored.verdict["id"]: stored for stored in found}
    return {verdict_id: by_id.get(verdict_id.lower()) for verdict_id in verdict_ids}


async def sample(
    history: History, counts: Sequence[int], size: int, engines: Collection[str]
) -> list[Stored]:
    """Random verdicts of these engines: this many, or all. None has had its input thinned."""
    since = await history.archive.whole_from()
    stretches: list[tuple[Shard, int, int]] = []
    for shard in _shards(counts):
        log = await history.log(shard.log)
        whole = await log.first_issued(since)
        for engine, ticks in (await _ticks_by_engine(log)).items():
            if engine in engines:
                firsts = range(max(ticks.start, whole), ticks.stop, STRETCH_TICKS)
                stretches += [(shard, n, min(n + STRETCH_TICKS, ticks.stop) - 1) for n in firsts]
    random.shuffle(stretches)
    pool: list[tuple[Shard, pa.Table]] = []
    count = 0
    while stretches and (count < size or len(pool) < min(size, STRETCHES)):
        lacking = min(max(min(size, STRETCHES) - len(pool), 1), _SEARCHES, len(stretches))
        drawn = [stretches.pop() for _ in range(lacking)]
        tables = await asyncio.gather(*(_replayable(history, engines, *each) for each in drawn))
        pool += [(each[0], table) for each, table in zip(drawn, tables, strict=True) if table]
        count = sum(len(verdicts) for _, verdicts in pool)
    # From all at once. Equal shares would favour quiet stretches, such as a feed's first second.
    rows = np.random.default_rng().choice(count, min(size, count), replace=False)
    chosen: list[Stored] = []
    for shard, verdicts in pool:
        if len(own := rows[(rows >= 0) & (rows < len(verdicts))]):
            chosen += await _stored(history, shard, verdicts.take(own))
        rows -= len(verdicts)
    return chosen


async def engines_used(history: History, counts: Sequence[int]) -> set[str]:
    logs = [await history.log(shard.log) for shard in _shards(counts)]
    return {engine for log in logs for engine in await _ticks_by_engine(log)}


async def _ticks_by_engine(log: Past) -> dict[str, range]:
    """Roughly: where an upgrade was undone for a while, a range has some of another's ticks."""
    found, first, last = {}, 1, await log.last_hint()
    while first <= last:
        if (summary := await log.summary_from(first)).progress.successors:
            break  # a seal, which no engine decided
        engine = summary.engine
        end = await log.bisect(first, last, partial(_is_later_than, engine))
        found[engine], first = range(first, end), end
    return found


def _is_later_than(engine: str, summary: Summary) -> bool:
    return int(summary.engine) > int(engine)


def _shards(counts: Sequence[int]) -> list[Shard]:
    return [Shard(generation, i, n) for generation, n in enumerate(counts) for i in range(n)]


def _parse(verdict_id: str) -> tuple[int, int]:
    """The second of issue, and the aircraft."""
    if not (match := _ID.fullmatch(verdict_id.lower())):
        raise InputError(f"{verdict_id!r} is not a verdict's id, such as 4ca1fa-17-0-1799150000")
    return int(match[2]), int(match[1], 16)


async def _replayable(
    history: History, engines: Collection[str], shard: Shard, first: int, last: int
) -> pa.Table | None:
    if not await history.archive.replays(shard.log, first, last):
        return None
    log = await history.log(shard.log)
    ticks = [each.number async for each in log.summaries(first, last) if each.engine in engines]
    tables = [each.filter(np.isin(each["tick"], ticks)) async for each in log.verdicts(first, last)]
    return pa.concat_tables(tables, promote_options="default") if tables else None


async def _stored(history: History, shard: Shard, verdicts: pa.Table) -> list[Stored]:
    log, ticks = await history.log(shard.log), verdicts["tick"].to_pylist()
    summaries = {each.number: each async for each in log.summaries(min(ticks), max(ticks))}
    return [
        Stored(shard, summaries[tick].progress.checkpoint, summaries[tick].engine, verdict)
        for tick, verdict in zip(ticks, verdicts.to_pylist(), strict=True)
    ]
