"""Reads any log's past: from the log while it has the entries, and else from the archive."""

import asyncio
import sys
from collections.abc import AsyncGenerator, Callable, Iterator
from contextlib import aclosing, suppress
from typing import Final, TypeVar

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Registry
from skywatch.core.engine.outcome import VERDICT, Outcome, with_verdicts
from skywatch.core.intake.records import Batch
from skywatch.formats.receptions import decode_aircraft, decode_batch
from skywatch.formats.tick import Progress, decode_tick, decode_without_verdicts
from skywatch.history.archive.opening import Archive, Opened, Query
from skywatch.history.archive.selection import ALWAYS, Period
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.history.archive.tables.entries import Row, Summary, summarize, summary_of
from skywatch.history.archive.tables.frames import Aircraft, among
from skywatch.history.archive.tables.verdicts import points_table, ticks_table
from skywatch.storage.log import Entry, Store, Trimmed
from skywatch.storage.log.log import Readable
from skywatch.storage.log.search import bisect_numbers

_TICKS_A_TABLE: Final = 50
_T = TypeVar("_T")


class History:
    """Stands in for a Store, for reading. What neither has any more raises Trimmed."""

    def __init__(
        self,
        config: Config,
        store: Store,
        registry: Registry | None = None,
        *,
        insists: bool = False,
    ) -> None:
        sources = Sources.of_cluster(config, store, registry, insists=insists)
        self.store, self.archive = store, Archive(store, sources)
        self._pasts: dict[str, Past] = {}

    async def log(self, name: str) -> "Past":
        return self._pasts.setdefault(name, Past(self.archive, await self.store.log(name)))

    async def ledger(self, name: str) -> "Past":
        return self._pasts.setdefault(name, Past(self.archive, await self.store.ledger(name)))


class Past:
    """One log, from its first entry."""

    def __init__(self, archive: Archive, log: Readable) -> None:
        self._archive, self._log = archive, log
        self._kept = 1  # the log is known to be trimmed up to here
        self._summaries: dict[int, Summary] = {}  # searches begin with the same few entries
        self.last, self.last_hint = log.last, log.last_hint

    def read(self, first: int, last: int) -> AsyncGenerator[Entry, None]:
        """Model versions and checkpoints, which are archived whole."""

        def archived(opened: Opened, numbers: range) -> Iterator[Entry]:
            return (Entry(row.number, row.data, epoch=0) for row in self._rows(opened, numbers))

        return self._read(first, last, Query("entries", self._log.name), lambda e: e, archived)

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

    def batches(
        self,
        first: int,
        last: int,
        aircraft: Aircraft = None,
        receivers: frozenset[int] | None = None,
    ) -> AsyncGenerator[Batch, None]:
        """A reception log's entries. Other receivers' receptions may be left out."""
        own = None if aircraft is None else (among(aircraft), np.array([*aircraft], np.uint32))
        return self._read(
            first,
            last,
            Query("receptions", aircraft=aircraft, receivers=receivers),
            lambda entry: decode_aircraft(entry.data, *own) if own else decode_batch(entry.data),
            lambda opened, numbers: map(opened.batch, self._rows(opened, numbers)),
        )

    def summaries(self, first: int, last: int) -> AsyncGenerator[Summary, None]:
        """A shard log's entries, without the cost of their verdicts."""
        return self._read(
            first,
            last,
            Query("entries", self._log.name),
            lambda entry: summarize(entry.number, entry.data),
            lambda opened, numbers: map(summary_of, self._rows(opened, numbers)),
        )

    async def summary_at(self, number: int) -> Summary:
        if number not in self._summaries:
            self._summaries[number] = await _first(self.summaries(number, number))
        return self._summaries[number]

    async def summary_from(self, number: int) -> Summary:
        """Of that entry, or of the next that is left if its segment was given up."""
        while True:
            try:
                return await self.summary_at(number)
            except Trimmed as lost:
                number = lost.first

    async def bisect(self, first: int, last: int, holds: Callable[[Summary], bool]) -> int:
        """The first of those entries from which this holds, or `last + 1`. It skips lost ones."""

        async def reached(number: int) -> bool:
            return holds(await self.summary_from(number))

        if (found := await bisect_numbers(first, last, reached)) > last:
            return found
        return min((await self.summary_from(found)).number, last + 1)

    async def progress_at(self, number: int) -> Progress:
        return (await self.summary_at(number)).progress

    def verdicts(
        self, first: int, last: int, aircraft: Aircraft = None, sent: Period = ALWAYS
    ) -> AsyncGenerator[pa.Table, None]:
        """The verdicts of a shard log's entries, as `ticks_table` gives them, in order.

        Those on messages that were not `sent` in that period may be left out.
        """

        def table_of(ticks: list[tuple[int, Outcome]]) -> pa.Table:
            if sent != ALWAYS:
                ticks = [tick for tick in ticks if sent.has(tick[1].verdicts["time"]).any()]
            return ticks_table(ticks, aircraft)

        return self._tables(first, last, Query("verdicts", self._log.name, aircraft), table_of)

    def brief_verdicts(
        self,
        first: int,
        last: int,
        aircraft: Aircraft = None,
        keep: Callable[[pa.Table], Array] | None = None,
        keep_rows: Callable[[Array], Array] | None = None,
    ) -> AsyncGenerator[pa.Table, None]:
        """Without `receptions`. Those that `keep` does not pick may be left out.

        So may those that `keep_rows` does not pick, which is given a tick's own rows.
        """

        def table_of(ticks: list[tuple[int, Outcome]]) -> pa.Table:
            if keep_rows:
                picked = keep_rows(join([each.verdicts for _, each in ticks], VERDICT))
                own = np.split(picked, np.cumsum([len(each.verdicts) for _, each in ticks]))
                pairs = zip(ticks, map(np.flatnonzero, own), strict=False)
                ticks = [(number, with_verdicts(each, rows)) for (number, each), rows in pairs]
            return ticks_table(ticks, aircraft).drop_columns("receptions")

        query = Query("verdicts", self._log.name, aircraft, lists=False, keep=keep)
        return self._archive_first(first, last, query, table_of)

    def tracks(self, first: int, last: int) -> AsyncGenerator[pa.Table, None]:
        """And their track points, as `points_table` gives them."""
        return self._archive_first(first, last, Query("tracks", self._log.name), points_table)

    async def _archive_first(
        self,
        first: int,
        last: int,
        query: Query,
        table_of: Callable[[list[tuple[int, Outcome]]], pa.Table],
    ) -> AsyncGenerator[pa.Table, None]:
        """For a few columns or rows the archive is much quicker than the log."""
        if (end := min(await self._archive.holds_through(query.log), last)) >= first:
            with suppress(Unavailable):
                async with aclosing(self._archive.read(query.log, first, end, query)) as found:
                    async for opened, numbers in found:
                        for table in _of_ticks(getattr(opened, query.wanted), numbers):
                            yield table
                        first = numbers.stop
        async with aclosing(self._tables(first, last, query, table_of)) as tables:
            async for table in tables:
                yield table

    async def _tables(
        self,
        first: int,
        last: int,
        query: Query,
        table_of: Callable[[list[tuple[int, Outcome]]], pa.Table],
    ) -> AsyncGenerator[pa.Table, None]:
        def logged(entry: Entry) -> tuple[int, Outcome] | pa.Table:
            if query.wanted == "tracks":
                return entry.number, decode_without_verdicts(entry.data)
            return entry.number, decode_tick(entry.data).outcome

        def archived(opened: Opened, numbers: range) -> Iterator[pa.Table]:
            return _of_ticks(getattr(opened, query.wanted), numbers)

        ticks = []
        async with aclosing(self._read(first, last, query, logged, archived)) as source:
            async for found in source:
                await asyncio.sleep(0)  # in a gateway, the streams come first
                is_tick = isinstance(found, tuple)
                ticks += [found] if is_tick else []
                if ticks and (not is_tick or len(ticks) == _TICKS_A_TABLE):
                    yield await asyncio.to_thread(table_of, ticks)
                    ticks = []
                if not is_tick:
                    yield found
        if ticks:
            yield await asyncio.to_thread(table_of, ticks)

    async def first_issued(self, issued: float) -> int:
        """A shard log's first entry that was issued at this time or later."""
        return await self.first_where(lambda summary: summary.progress.issued >= issued)

    async def first_where(self, holds: Callable[[Summary], bool]) -> int:
        """A shard log's first entry from which this holds, or else the one after the last."""
        kept, last = max(await self._log.first(), 1), await self.last_hint()
        first = await self.bisect(kept, last, holds)  # the log is quicker than the archive
        return await self.bisect(1, kept - 1, holds) if first == kept else first

    def _rows(self, opened: Opened, numbers: range) -> Iterator[Row]:
        for number in numbers:
            if not (row := opened.rows.get((self._log.name, number))):
                raise Trimmed(self._log.name, number, number + 1)
            yield row

    async def _read(
        self,
        first: int,
        last: int,
        query: Query,
        logged: Callable[[Entry], _T],
        archived: Callable[[Opened, range], Iterator[_T]],
    ) -> AsyncGenerator[_T, None]:
        while first <= last:
            if first < self._kept:
                end = min(self._kept - 1, last)
                async with aclosing(self._archive.read(self._log.name, first, end, query)) as found:
                    async for opened, numbers in found:
                        for each in archived(opened, numbers):
                            yield each
                first = end + 1
                continue
            try:
                async with aclosing(self._log.read(first, last)) as entries:
                    async for entry in entries:
                        yield logged(entry)
                        first = entry.number + 1
            except Trimmed as trimmed:
                self._kept = max(self._kept, trimmed.first)


def _of_ticks(tables: list[pa.Table], numbers: range) -> Iterator[pa.Table]:
    for table in tables:
        ticks = table["tick"].to_numpy()
        yield table.filter((ticks >= numbers.start) & (ticks < numbers.stop))


async def _first(source: AsyncGenerator[_T, None]) -> _T:
    async with aclosing(source):
        return await anext(source)
