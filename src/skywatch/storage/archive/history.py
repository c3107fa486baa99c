"""Reads any log's entries by number: from the log while it has them, else from the archive."""

import sys
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from typing import TypeVar

from skywatch.cluster.config import Config, Role
from skywatch.core.engine.snapshot import Keep
from skywatch.core.intake.records import Batch
from skywatch.formats.receptions import Header, decode_aircraft, decode_header
from skywatch.formats.tick import Progress, Tick, decode_progress, decode_tick
from skywatch.storage.archive.opening import ENTRIES, FULL, Archive, Open, View
from skywatch.storage.archive.receptions import OpenReceptions
from skywatch.storage.archive.shelf import Shelf
from skywatch.storage.archive.sources import Sources
from skywatch.storage.archive.verdicts import progress_of
from skywatch.storage.log import Entry, Store, Trimmed
from skywatch.storage.log.log import Readable
from skywatch.storage.log.search import bisect_numbers

_T = TypeVar("_T")


class History:
    """Stands in for a Store, for reading. What neither has any more raises Trimmed."""

    def __init__(self, config: Config, store: Store) -> None:
        archivers = config.layout.with_role(Role.ARCHIVER)
        folders = (config.data_dir(node) for node in archivers if node in config.local_nodes)
        shelves = [Shelf(folder) for folder in folders if folder]
        sources = Sources(store.bus, shelves, archivers)
        self._store, self._archive = store, Archive(store, sources)
        self._pasts: dict[str, Past] = {}

    async def log(self, name: str) -> "Past":
        return self._pasts.setdefault(name, Past(self._archive, await self._store.log(name)))

    async def ledger(self, name: str) -> "Past":
        return self._pasts.setdefault(name, Past(self._archive, await self._store.ledger(name)))


class Past:
    """One log, from its first entry. An archived entry decodes alike, but its bytes may differ."""

    def __init__(self, archive: Archive, log: Readable) -> None:
        self._archive, self._log = archive, log
        self._kept = 1  # the log is known to be trimmed up to here
        self._issued: dict[int, float] = {}  # searches begin with the same few entries
        self.last, self.last_hint = log.last, log.last_hint

    def follow(self, first: int) -> AsyncGenerator[Entry, None]:
        return self.read(first, sys.maxsize)

    async def get(self, number: int) -> Entry:
        return await _first(self.read(number, number))

    async def holds(self, number: int) -> bool:
        """Whether a committed entry can still be read."""
        self._kept = max(self._kept, await self._log.first())
        try:
            return number >= self._kept or bool(await self.get(number))
        except Trimmed:
            return False

    def read(self, first: int, last: int) -> AsyncGenerator[Entry, None]:
        def archived(part: Open, index: int) -> Entry:
            return Entry(part.rows[index].number, part.payload(index), epoch=0)

        return self._read(first, last, FULL, lambda entry: entry, archived)

    def batches(
        self, first: int, last: int, keep: Keep | None = None
    ) -> AsyncGenerator[tuple[Header, Batch], None]:
        """A reception log's entries, decoded. Much quicker from the archive than `read`."""

        def logged(entry: Entry) -> tuple[Header, Batch]:
            return decode_header(entry.data), decode_aircraft(entry.data, keep)

        def archived(part: Open, index: int) -> tuple[Header, Batch]:
            assert isinstance(part, OpenReceptions)
            return part.batch(index)

        return self._read(first, last, View(keep=keep), logged, archived)

    def progress(self, first: int, last: int) -> AsyncGenerator[tuple[int, Progress], None]:
        """A shard log's entries by number, without the cost of their verdicts."""
        return self._read(
            first,
            last,
            ENTRIES,
            lambda entry: (entry.number, decode_progress(entry.data)),
            lambda part, index: (part.rows[index].number, progress_of(part.rows[index])),
        )

    async def progress_at(self, number: int) -> Progress:
        return (await _first(self.progress(number, number)))[1]

    async def ticks_from(self, issued: float) -> AsyncGenerator[tuple[int, Tick], None]:
        """A shard log's entries by number, from the first that was issued at this time or later."""

        async def reached(number: int) -> bool:
            if number not in self._issued:
                self._issued[number] = (await self.progress_at(number)).issued
            return self._issued[number] >= issued

        kept, last = await self._log.first(), await self.last_hint()
        first = await bisect_numbers(kept, last, reached)  # the log is quicker than the archive
        if first == kept:
            first = await bisect_numbers(1, kept - 1, reached)
        async with aclosing(self.read(first, last)) as entries:
            async for entry in entries:
                yield entry.number, decode_tick(entry.data)

    async def _read(
        self,
        first: int,
        last: int,
        view: View,
        logged: Callable[[Entry], _T],
        archived: Callable[[Open, int], _T],
    ) -> AsyncGenerator[_T, None]:
        while first <= last:
            if first < self._kept:
                end = min(self._kept - 1, last)
                async with aclosing(self._archive.read(self._log.name, first, end, view)) as places:
                    async for place in places:
                        yield archived(*place)
                first = end + 1
                continue
            try:
                async with aclosing(self._log.read(first, last)) as entries:
                    async for entry in entries:
                        yield logged(entry)
                        first = entry.number + 1
            except Trimmed as trimmed:
                self._kept = max(self._kept, trimmed.first)


async def _first(source: AsyncGenerator[_T, None]) -> _T:
    async with aclosing(source):
        return await anext(source)
