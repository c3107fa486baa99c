"""Writes the next segment: what each log has gained, as parts on this archiver's shelf."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing
from functools import partial
from typing import Final

from skywatch.cluster import logs
from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.formats.tick import Progress, Tick, decode_progress, decode_tick
from skywatch.live.scoring.history import Shard
from skywatch.storage.archive import verdicts
from skywatch.storage.archive.catalogue import Segment
from skywatch.storage.archive.needs import needed_by
from skywatch.storage.archive.parts import (
    Kind,
    Manifest,
    Row,
    Tables,
    encode_manifest,
    entries_table,
)
from skywatch.storage.archive.sharing import Crew
from skywatch.storage.archive.shelf import MANIFEST, Shelf, new_name
from skywatch.storage.archive.writing import Writing, announce, groups, read_rows

MOST_ENTRIES: Final = 1200
"""Of one log in one segment. A backlog is archived a piece at a time, and trimmed as it goes."""
ANCHOR_EVERY: Final = 4
"""Segments from one archived checkpoint to the next, which is how far a replay must run."""

_PART_VERDICTS, _PART_BYTES = 100_000, 16 << 20


class Builder:
    """Builds one segment."""

    def __init__(self, node: Node, shelf: Shelf, before: Segment) -> None:
        self._node, self._shelf, self._before = node, shelf, before
        self._layout = node.newest_layout
        self.name = new_name(before.number + 1, node.now())
        self.behind = False  # some log has more than this segment could take
        self._ends = dict(before.ends)
        self._suspects: set[int] = set()

    async def build(self) -> Segment:
        """Stage the segment, but for shares that are on other archivers' shelves.

        Raises Trimmed if another archiver has got there first.
        """
        await announce(self._node, self.name, [])  # at once, or another might begin meanwhile
        generation, number = self._before.generation, self._before.number + 1
        count = self._layout.shard_counts[generation]
        shards = [Shard(generation, index, count) for index in range(count)]
        anchor = number % ANCHOR_EVERY == 0
        # First, so that their input is in.
        lasts = await asyncio.gather(*(self._last(shard.log) for shard in shards))
        ranges = await self._claim_receptions()
        crew = Crew(self._node, self._shelf, self.name, ranges, overdue=self.behind)
        async with aclosing(crew):
            async with Writing(self._node, self._shelf, crew.rest) as self._writing:
                for name in (logs.CALIBRATION, logs.CELLS):
                    await self._add_whole(self._rows(name, await self._last(name)))
                reached = [
                    await self._add_shard(*each, anchor) for each in zip(shards, lasts, strict=True)
                ]
            needed = await needed_by(self._node.store, self._layout, shards, reached)
            manifest = encode_manifest(Manifest(await crew.finish() + self._writing.parts))
        await asyncio.to_thread(self._shelf.stage, self.name, {MANIFEST: manifest})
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

    def _rows(self, name: str, last: int) -> AsyncIterator[Row]:
        return read_rows(self._node, name, self._ends.get(name, 0) + 1, last)

    async def _claim_receptions(self) -> dict[str, tuple[int, int]]:
        ranges = {}
        names = [logs.reception_log(node.index) for node in self._layout.with_role(Role.INGEST)]
        for name, last in zip(names, await asyncio.gather(*map(self._last, names)), strict=True):
            if last > (end := self._ends.get(name, 0)):
                ranges[name], self._ends[name] = (end + 1, last), last
        return ranges

    async def _add_whole(self, source: AsyncIterator[Row]) -> None:
        async for rows in groups(source, _PART_BYTES, lambda row: len(row.data)):
            await self._add("whole", rows, partial(dict, entries=entries_table(rows)))

    async def _add_shard(self, shard: Shard, last: int, anchor: bool) -> Progress | None:
        """Returns where the shard stood at its last archived entry, if it has one."""
        checkpoints: set[int] = set()
        async for group in groups(self._ticks(shard, last), _PART_VERDICTS, _count_verdicts):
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
        await self._writing.add(kind, tables)
        self._ends.update((row.log, row.number) for row in rows)


def _count_verdicts(entry: tuple[Row, Tick]) -> int:
    return len(entry[1].outcome.verdicts)
