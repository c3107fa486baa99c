"""Writes the next segment: what each log has gained, as parts on this archiver's shelf."""

import asyncio
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Final, TypeVar

from skywatch.archive import receptions, verdicts
from skywatch.archive.catalogue import Segment
from skywatch.archive.needs import needed_by
from skywatch.archive.parts import (
    Kind,
    Manifest,
    Part,
    Row,
    Tables,
    encode_manifest,
    encode_part,
    entries_table,
)
from skywatch.archive.shelf import MANIFEST, Shelf, new_name
from skywatch.cluster import logs
from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.ingest.entry import decode_header
from skywatch.scoring.history import Shard
from skywatch.scoring.tick import Progress, Tick, decode_progress, decode_tick

MOST_ENTRIES: Final = 1200
"""Of one log in one segment. A backlog is archived a piece at a time, and trimmed as it goes."""
ANCHOR_EVERY: Final = 4
"""Segments from one archived checkpoint to the next, which is how far a replay must run."""

_PART_RECEPTIONS, _PART_VERDICTS, _PART_BYTES = 500_000, 100_000, 16 << 20
_PART_ROWS_PER_RECEIVER = 30  # each receiver's run of rows has a fixed cost, in time and in bytes
_RECEIVERS_PER_THREAD = 12_500
_T = TypeVar("_T")


class Builder:
    """Builds one segment."""

    def __init__(self, node: Node, shelf: Shelf, before: Segment) -> None:
        self._node, self._shelf, self._before = node, shelf, before
        self._layout = node.newest_layout
        self.name = new_name(before.number + 1, node.now())
        self.behind = False  # some log has more than this segment could take
        self._ends = dict(before.ends)
        self._suspects: set[int] = set()
        self._parts: list[asyncio.Task[Part]] = []
        receivers = len(node.registry.receivers)
        self._part_receptions = max(_PART_RECEPTIONS, _PART_ROWS_PER_RECEIVER * receivers)
        self._threads = asyncio.Semaphore(1 + receivers // _RECEIVERS_PER_THREAD)

    async def build(self) -> Segment:
        """Stage the segment. Raises Trimmed if another archiver has got there first."""
        generation, number = self._before.generation, self._before.number + 1
        count = self._layout.shard_counts[generation]
        shards = [Shard(generation, index, count) for index in range(count)]
        anchor = number % ANCHOR_EVERY == 0
        lasts = [await self._last(shard.log) for shard in shards]  # first, so their input is in
        try:
            await self._add_receptions()
            for name in (logs.CALIBRATION, logs.CELLS):
                await self._add_whole(self._rows(name, await self._last(name)))
            reached = [
                await self._add_shard(*each, anchor) for each in zip(shards, lasts, strict=True)
            ]
        finally:
            await asyncio.gather(*self._parts, return_exceptions=True)
        manifest = encode_manifest(Manifest([part.result() for part in self._parts]))
        await asyncio.to_thread(self._shelf.stage, self.name, {MANIFEST: manifest})
        needed = await needed_by(self._node.store, self._layout, shards, reached)
        return Segment(
            number,
            self.name,
            self._node.now(),
            self._node.name,
            self._ends,
            generation + all(progress and progress.successors for progress in reached),
            needed or self._before.needed,
            anchor and bool(needed),
            sorted(self._suspects),
        )

    async def _last(self, name: str) -> int:
        last = await (await self._node.store.log(name)).last_hint()
        most = self._ends.get(name, 0) + MOST_ENTRIES
        self.behind |= last > most
        return min(last, most)

    async def _rows(self, name: str, last: int) -> AsyncIterator[Row]:
        log = await self._node.store.log(name)
        async for entry in log.read(self._ends.get(name, 0) + 1, last):
            yield Row(name, entry.number, entry.data)

    async def _add_receptions(self) -> None:
        names = [logs.reception_log(node.index) for node in self._layout.with_role(Role.INGEST)]
        sources = [self._rows(name, await self._last(name)) for name in names]
        merged = receptions.merge_by_time(sources, lambda row: decode_header(row.data).through)
        async for rows in _groups(merged, self._part_receptions, _count_receptions):
            ids = [receiver.id for receiver in self._node.registry.receivers]
            await self._add("receptions", rows, partial(receptions.to_tables, rows, ids))

    async def _add_whole(self, source: AsyncIterator[Row]) -> None:
        async for rows in _groups(source, _PART_BYTES, lambda row: len(row.data)):
            await self._add("whole", rows, partial(dict, entries=entries_table(rows)))

    async def _add_shard(self, shard: Shard, last: int, anchor: bool) -> Progress | None:
        """Returns where the shard stood at its last archived entry, if it has one."""
        checkpoints: set[int] = set()
        async for group in _groups(self._ticks(shard, last), _PART_VERDICTS, _count_verdicts):
            rows, ticks = map(list, zip(*group, strict=True))
            for tick in ticks:
                found, bookmark = tick.outcome.verdicts, tick.progress.checkpoint
                self._suspects.update((found["head"][found["incident"] != 0] & 0xFFFFFF).tolist())
                checkpoints.update([bookmark.number] if bookmark.fresh else [])
            await self._add("verdicts", rows, partial(verdicts.to_tables, rows, ticks))
        if not (end := self._ends.get(shard.log)):
            return None
        progress = decode_progress((await (await self._node.store.log(shard.log)).get(end)).data)
        if anchor:
            checkpoints.add(progress.checkpoint.number)
        await self._add_whole(self._checkpoints(shard.checkpoints, sorted(checkpoints)))
        return progress

    async def _ticks(self, shard: Shard, last: int) -> AsyncIterator[tuple[Row, Tick]]:
        async for row in self._rows(shard.log, last):
            tick = decode_tick(row.data)
            if not self._holds_input_of(tick.progress):
                return
            yield row, tick

    async def _checkpoints(self, name: str, numbers: list[int]) -> AsyncIterator[Row]:
        ledger = await self._node.store.ledger(name)
        for number in numbers:
            if number > self._ends.get(name, 0):
                yield Row(name, number, (await ledger.get(number)).data)

    def _holds_input_of(self, progress: Progress) -> bool:
        """A verdict is never archived ahead of what replays it. Retention relies on that."""
        used = {logs.reception_log(i): read.number for i, read in progress.consumed.items()}
        used[logs.CALIBRATION] = progress.calibration
        return all(number <= self._ends.get(name, 0) for name, number in used.items())

    async def _add(self, kind: Kind, rows: list[Row], tables: Callable[[], Tables]) -> None:
        """Start writing a part, as soon as a thread is free."""

        def write(index: int) -> Part:
            part, contents = encode_part(kind, index, tables())
            self._shelf.stage(self.name, contents)
            return part

        await self._threads.acquire()
        self._parts.append(asyncio.create_task(asyncio.to_thread(write, len(self._parts))))
        self._parts[-1].add_done_callback(lambda _: self._threads.release())
        self._ends.update((row.log, row.number) for row in rows)


def _count_receptions(row: Row) -> int:
    return decode_header(row.data).count


def _count_verdicts(entry: tuple[Row, Tick]) -> int:
    return len(entry[1].outcome.verdicts)


async def _groups(
    source: AsyncIterator[_T], size: int, size_of: Callable[[_T], int]
) -> AsyncIterator[list[_T]]:
    rows, total = [], 0
    async for row in source:
        rows.append(row)
        if (total := total + size_of(row)) >= size:
            yield rows
            rows, total = [], 0
    if rows:
        yield rows
