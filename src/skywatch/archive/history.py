"""Reads any log's entries by number: from the log while it has them, else from the archive."""

import asyncio
import itertools
import sys
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from typing import Final, TypeAlias

from skywatch.archive.catalogue import Catalogue
from skywatch.archive.parts import File, Part, Tables, rows_of
from skywatch.archive.receptions import OpenReceptions
from skywatch.archive.shelf import Shelf
from skywatch.archive.sources import Sources
from skywatch.archive.verdicts import OpenVerdicts
from skywatch.cluster.config import Config, Role
from skywatch.ingest.entry import Header, decode_batch, decode_header
from skywatch.intake.records import Batch
from skywatch.log import Entry, Store, Trimmed
from skywatch.log.log import Readable
from skywatch.log.search import bisect_log

_OPEN_PARTS: Final = 6  # readers of several logs move through the same few parts together


class _OpenWhole:
    def __init__(self, tables: Tables) -> None:
        self.rows = rows_of(tables["entries"])

    def payload(self, index: int) -> bytes:
        return self.rows[index].data


_Open: TypeAlias = OpenReceptions | OpenVerdicts | _OpenWhole
_OPENERS: Final[dict[str, type[_Open]]] = {
    "receptions": OpenReceptions,
    "verdicts": OpenVerdicts,
    "whole": _OpenWhole,
}


class History:
    """Stands in for a Store, for reading. What neither has any more raises Trimmed."""

    def __init__(self, config: Config, store: Store) -> None:
        archivers = config.layout.with_role(Role.ARCHIVER)
        folders = (config.data_dir(node) for node in archivers if node in config.local_nodes)
        shelves = [Shelf(folder) for folder in folders if folder]
        self._store = store
        self._sources = Sources(store.bus, shelves, [node.name for node in archivers])
        self._open: dict[File, asyncio.Task[_Open]] = {}

    async def log(self, name: str) -> "Past":
        return Past(self, await self._store.log(name))

    async def ledger(self, name: str) -> "Past":
        return Past(self, await self._store.ledger(name))

    async def archived(
        self, log: str, first: int, last: int
    ) -> AsyncGenerator[tuple[_Open, int], None]:
        """For each of these trimmed entries, its part and its place there."""
        catalogue = await Catalogue.open(self._store)
        count = await catalogue.count()
        if (await catalogue.get(count)).ends.get(log, 0) < last:
            count = await catalogue.count(surely=True)
        start = await catalogue.bisect(count, lambda segment: segment.ends.get(log, 0) >= first)
        for number in range(start, count + 1):
            segment = await catalogue.get(number)
            if segment.ends[log] < first:
                continue
            for part in (await self._sources.manifest(segment.name)).parts:
                low, high = part.ranges.get(log, (0, 0))
                if not low <= first <= high:
                    continue
                opened = await self._opened(segment.name, part)
                for index, row in enumerate(opened.rows):
                    if row.log == log and row.number == first:
                        yield opened, index
                        if (first := first + 1) > last:
                            return
            if segment.ends[log] >= first:
                break
        raise Trimmed(log, first, first + 1)

    async def _opened(self, name: str, part: Part) -> _Open:
        async def load() -> _Open:
            tables = await self._sources.tables(name, part)
            return await asyncio.to_thread(_OPENERS[part.kind], tables)

        key = part.files["entries"]
        task = self._open.pop(key, None) or asyncio.create_task(load())
        self._open[key] = task
        for stale in list(itertools.islice(self._open, max(len(self._open) - _OPEN_PARTS, 0))):
            del self._open[stale]
        try:
            return await asyncio.shield(task)
        except Exception:
            self._open.pop(key, None)
            raise


class Past:
    """One log, from its first entry. An archived entry decodes alike, but its bytes may differ."""

    def __init__(self, history: History, log: Readable) -> None:
        self._history, self._log = history, log
        self.last, self.last_hint = log.last, log.last_hint

    async def first(self) -> int:
        return 1

    async def bisect(self, last: int, reached: Callable[[bytes], bool]) -> int:
        """As `bisect_log` does, but leaving the archive alone if the log has the answer."""
        kept = await self._log.first()
        found = await bisect_log(self.get, kept, last, reached)
        return found if found > kept else await bisect_log(self.get, 1, kept - 1, reached)

    def follow(self, first: int) -> AsyncGenerator[Entry, None]:
        return self.read(first, sys.maxsize)

    async def get(self, number: int) -> Entry:
        async with aclosing(self.read(number, number)) as entries:
            return await anext(entries)

    async def read(self, first: int, last: int) -> AsyncGenerator[Entry, None]:
        async with aclosing(self._find(first, last)) as found:
            async for each in found:
                if isinstance(each, Entry):
                    yield each
                else:
                    part, index = each
                    yield Entry(part.rows[index].number, part.payload(index), epoch=0)

    async def batches(self, first: int, last: int) -> AsyncGenerator[tuple[Header, Batch], None]:
        """A reception log's entries, decoded. Much quicker from the archive than `read`."""
        async with aclosing(self._find(first, last)) as found:
            async for each in found:
                if isinstance(each, Entry):
                    yield decode_header(each.data), decode_batch(each.data)
                else:
                    part, index = each
                    assert isinstance(part, OpenReceptions)
                    yield part.batch(index)

    async def _find(self, first: int, last: int) -> AsyncGenerator[Entry | tuple[_Open, int], None]:
        while first <= last:
            try:
                async with aclosing(self._log.read(first, last)) as entries:
                    async for entry in entries:
                        yield entry
                        first = entry.number + 1
            except Trimmed as trimmed:
                end = min(trimmed.first - 1, last)
                async with aclosing(self._history.archived(self._log.name, first, end)) as places:
                    async for place in places:
                        yield place
                first = end + 1
