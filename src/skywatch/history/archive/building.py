"""Writes one listed segment: reads its ranges from the logs, and encodes them on a thread.

Each reception entry is read once, and held as it is until every shard's part has been written.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from functools import partial
from typing import Final

import pyarrow as pa

from skywatch.base.background import to_background
from skywatch.cluster import logs
from skywatch.cluster.logs import Shard
from skywatch.cluster.node import Node
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.manifest import Manifest, Part, encode_manifest
from skywatch.history.archive.tables import contents
from skywatch.history.archive.tables.contents import Contents
from skywatch.history.archive.tables.entries import Row, ranges_of, tick_row
from skywatch.history.archive.tables.parts import encode_part
from skywatch.history.archive.trimming import shards_of

READ_BYTES_PER_S: Final = 25e6
"""Unless the archive is behind. A burst would fill the machine's link, ahead of commits."""
_PART_BYTES: Final = 48 << 20  # of entries as they are in the log


class Builder:
    def __init__(
        self, node: Node, folder: Folder, segment: Segment, is_behind: Callable[[], bool]
    ) -> None:
        self._node, self._folder, self._segment = node, folder, segment
        self._is_behind = is_behind
        self._parts: list[Part] = []
        self._ticks: list[Row] = []  # without their verdicts
        self._suspects: set[int] = set()
        self._read_by = node.now()  # when the bytes read so far were due

    async def build(self, before: Segment) -> None:
        """Returns once the segment is synced. Raises Trimmed if others have archived it."""
        pa.set_memory_pool(pa.system_memory_pool())  # Arrow's own keeps what is freed
        ranges, heard = self._segment.ranges(before), []
        for name in sorted(filter(logs.is_reception_log, ranges)):
            heard += [row async for row in self._read(name, *ranges[name])]
        for shard in shards_of(self._node.newest_layout, before.generation):
            await self._add_shard(shard, ranges.get(shard.log, (1, 0)), heard)
        index = Part("index", ranges_of(heard + self._ticks))
        await self._add(index, partial(contents.index, heard, self._ticks))
        del heard
        for name in (logs.CALIBRATION, logs.CELLS):
            async for rows in _groups(self._read(name, *ranges.get(name, (1, 0)))):
                await self._add(Part("whole", ranges_of(rows)), partial(Contents, rows))
        for name, numbers in self._segment.checkpoints.items():
            ledger = await self._node.store.ledger(name)
            for number in numbers:
                rows = [Row(name, number, (await ledger.get(number)).data)]
                await self._add(Part("whole", ranges_of(rows)), partial(Contents, rows))
        async for rows in _groups(self._read(logs.ALERTS, *ranges.get(logs.ALERTS, (1, 0)))):
            await self._add(Part("alerts", ranges_of(rows)), partial(contents.alerts, rows))
        manifest = encode_manifest(Manifest(self._parts, suspects=sorted(self._suspects)))
        await asyncio.to_thread(self._folder.finish, self._segment.name, manifest)
        pa.system_memory_pool().release_unused()

    async def _add_shard(self, shard: Shard, ticks: tuple[int, int], heard: list[Row]) -> None:
        """One part, unless the shard worked through a backlog. The first has the receptions."""

        async def add(rows: list[Row], heard: list[Row]) -> None:
            part = Part("traffic", ranges_of(rows), shard=(shard.index, shard.count))
            await self._add(part, partial(contents.traffic, heard, rows, *part.shard))

        async for rows in _groups(self._read(shard.log, *ticks)):
            self._ticks += map(tick_row, rows)
            await add(rows, heard)
            heard = []
        if heard:
            await add([], heard)

    async def _add(self, part: Part, gather: Callable[[], Contents]) -> None:
        receivers = [receiver.id for receiver in self._node.registry.receivers]

        def encode() -> tuple[Part, dict[str, bytes]]:
            gathered = gather()
            self._suspects |= gathered.suspects()
            place = self._segment.number, len(self._parts)
            return encode_part(part, place, gathered, receivers)

        await self._node.way.give(unless=self._is_behind)
        part, files = await (asyncio.to_thread if self._is_behind() else to_background)(encode)
        await asyncio.to_thread(self._folder.stage, self._segment.name, files)
        self._parts += [part] if files else []

    async def _read(self, name: str, first: int, last: int) -> AsyncIterator[Row]:
        if first > last:
            return
        async for entry in (await self._node.store.log(name)).read(first, last):
            yield Row(name, entry.number, entry.data)
            now = self._node.now()
            self._read_by = max(self._read_by, now - 0.1) + len(entry.data) / READ_BYTES_PER_S
            if self._read_by > now and not self._is_behind():
                await asyncio.sleep(self._read_by - now)


async def _groups(source: AsyncIterator[Row]) -> AsyncIterator[list[Row]]:
    rows, size = [], 0
    async for row in source:
        rows.append(row)
        if (size := size + len(row.data)) >= _PART_BYTES:
            yield rows
            rows, size = [], 0
    if rows:
        yield rows
