"""Runs the engine from a checkpoint up to each stored verdict, for the aircraft asked about alone.

The stored verdicts are used for nothing but comparison. Runs that overlap move through time
together, so that the receptions and models that several shards need are read once.
"""

import asyncio
import heapq
import math
from collections.abc import AsyncIterator, Iterator, Mapping, Sequence
from contextlib import aclosing
from itertools import groupby
from operator import itemgetter
from typing import Any, Final, NamedTuple, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

from skywatch.cluster.logs import Shard
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.restamping import restamped
from skywatch.core.intake.records import Batch, empty_batch, joined
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.formats.checkpoint import decode_checkpoint
from skywatch.formats.tick import Bookmark
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.entries import Summary
from skywatch.history.archive.tables.frames import among
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.history.replay.choosing import Stored
from skywatch.history.replay.old_release import OldRelease, OldRun
from skywatch.history.replay.tape import Tape
from skywatch.migrations.verdict_columns import FROM_EDITION_3
from skywatch.storage.log import Trimmed

_TICKS_A_TABLE: Final = 100  # since even a table of one row takes a millisecond
_Timed: TypeAlias = tuple[float, list[Stored]]
"""A run, and when its first tick was issued."""


class Replayed(NamedTuple):
    stored: dict[str, Any]
    computed: dict[str, Any] | None  # None if the tick no longer gives that verdict at all

    @property
    def identical(self) -> bool:
        unstored = () if self.stored.get("time_basis") else FROM_EDITION_3
        stored = {name: value for name, value in self.stored.items() if name not in unstored}
        return self.computed is not None and stored.items() <= self.computed.items()


class _Tick(NamedTuple):
    wanted: list[Stored]
    outcome: Outcome


class _Run:
    """Today's engine, from one checkpoint on."""

    def __init__(self, tape: Tape, checkpoint: bytes, aircraft: frozenset[int]) -> None:
        start = decode_checkpoint(checkpoint)
        self.consumed = {ingest: read.number for ingest, read in start.progress.consumed.items()}
        self._tape, self._owed = tape, start.owed.only(among(aircraft))
        self._engine = start.engine(among(aircraft))

    async def tick(self, batch: Batch, summary: Summary) -> Outcome:
        batch, self._owed, progress = joined([self._owed, batch]), empty_batch(), summary.progress
        model = await self._tape.model(progress.calibration)
        batch = restamped(batch, model.radios, progress.restamps)
        await asyncio.sleep(0)  # so that reading ahead goes on
        return self._engine.tick(
            batch, model, progress.now, progress.issued, progress.review, progress.held_from
        )[0]


async def replay(
    history: History, verdicts: Sequence[Stored], old: Mapping[str, OldRelease]
) -> AsyncIterator[Replayed]:
    """In the order in which they were issued. `old` has the earlier engines, by version."""
    named = {(stored.shard, stored.checkpoint) for stored in verdicts}
    kept = {each: await _kept_checkpoint(history, *each) for each in named}
    runs = _runs([s._replace(checkpoint=kept[s.shard, s.checkpoint]) for s in verdicts])
    starts = []
    for run in runs:
        log = await history.log(run[0].shard.log)
        starts.append(((await log.progress_at(run[0].checkpoint.tick + 1)).issued, run))
    for together in _overlapping(starts):
        aircraft = frozenset(stored.aircraft for _, run in together for stored in run)
        async with aclosing(Tape(history, aircraft)) as tape:
            steps = [_steps(history, tape, run, old) for _, run in together]
            waiting = [(start, place) for place, (start, _) in enumerate(together)]
            ticks: list[_Tick] = []
            while waiting:
                _, place = heapq.heappop(waiting)
                if step := await anext(steps[place], None):
                    heapq.heappush(waiting, (step[0], place))
                    ticks += [step[1]] if step[1].wanted else []
                if len(ticks) == _TICKS_A_TABLE or not waiting:
                    for result in _compare(ticks):
                        yield result
                    ticks.clear()


def _overlapping(runs: list[_Timed]) -> list[list[_Timed]]:
    """Groups that share no time, each in the order of its runs' starts."""
    groups: list[list[_Timed]] = []
    end = -math.inf
    for start, run in sorted(runs, key=itemgetter(0)):
        if start > end:
            groups.append([])
        groups[-1].append((start, run))
        end = max(end, run[-1].verdict["issued"])
    return groups


async def _steps(
    history: History, tape: Tape, verdicts: list[Stored], old: Mapping[str, OldRelease]
) -> AsyncIterator[tuple[float, _Tick]]:
    """Each tick's time of issue, and what it gave."""
    shard, bookmark = verdicts[0].shard, verdicts[0].checkpoint
    log = await history.log(shard.log)
    aircraft = frozenset(stored.aircraft for stored in verdicts)
    wanted = {tick: list(group) for tick, group in groupby(verdicts, lambda stored: stored.tick)}
    bookmark, checkpoint = await _load(history, shard, bookmark)
    run: _Run | OldRun
    if (engine := verdicts[0].engine) == ENGINE_VERSION:
        run = await asyncio.to_thread(_Run, tape, checkpoint, aircraft)
    else:
        run = await old[engine].start(checkpoint, aircraft)
    del checkpoint
    consumed = run.consumed
    async for summary in log.summaries(bookmark.tick + 1, verdicts[-1].tick):
        reached = {ingest: read.number for ingest, read in summary.progress.consumed.items()}
        batch = joined(await tape.taken(consumed, reached)).only(among(aircraft))
        outcome, consumed = await run.tick(batch, summary), reached
        yield summary.progress.issued, _Tick(wanted.get(summary.number, []), outcome)


async def _kept_checkpoint(history: History, shard: Shard, bookmark: Bookmark) -> Bookmark:
    """The archive keeps only some checkpoints, so an earlier one may have to do."""
    log, checkpoints = await history.log(shard.log), await history.ledger(shard.checkpoints)
    while not (bookmark.fresh or await checkpoints.holds(bookmark.number)):
        bookmark = (await log.progress_at(bookmark.tick)).checkpoint
    return bookmark


async def _load(history: History, shard: Shard, bookmark: Bookmark) -> tuple[Bookmark, bytes]:
    """Trimming goes on, so the checkpoint may have gone since it was chosen."""
    checkpoints = await history.ledger(shard.checkpoints)
    while True:
        try:
            return bookmark, (await checkpoints.get(bookmark.number)).data
        except Trimmed:
            if bookmark.fresh:
                raise
            bookmark = await _kept_checkpoint(history, shard, bookmark)


def _runs(verdicts: Sequence[Stored]) -> Iterator[list[Stored]]:
    """Groups that are quicker to reach in one pass than each from its own checkpoint."""
    run: list[Stored] = []
    for stored in sorted(verdicts, key=lambda stored: (stored.shard.log, stored.tick)):
        if run and not _leads_to(run[-1], stored):
            yield run
            run = []
        run.append(stored)
    if run:
        yield run


def _leads_to(before: Stored, stored: Stored) -> bool:
    restarts = stored.checkpoint.fresh and stored.checkpoint != before.checkpoint
    return stored.shard == before.shard and stored.checkpoint.tick < before.tick and not restarts


def _compare(ticks: list[_Tick]) -> list[Replayed]:
    wanted = [each for tick in ticks for each in tick.wanted]
    rows = ticks_table([(tick.wanted[0].tick, tick.outcome) for tick in ticks])
    ids = pa.array([each.verdict["id"] for each in wanted], pa.string())
    found = rows.filter(pc.is_in(rows["id"], ids)).to_pylist()
    computed = {(row["tick"], row["id"]): row for row in found}
    return [Replayed(s.verdict, computed.get((s.tick, s.verdict["id"]))) for s in wanted]
