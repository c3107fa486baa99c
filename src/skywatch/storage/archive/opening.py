"""Finds the parts that hold a log's entries, and opens them on threads ahead of their readers."""

import asyncio
from collections import defaultdict
from collections.abc import AsyncGenerator
from typing import Final, NamedTuple, TypeAlias

from skywatch.core.engine.snapshot import Keep
from skywatch.storage.archive.catalogue import Catalogue, Segment
from skywatch.storage.archive.parts import File, Kind, Part, Tables, rows_of
from skywatch.storage.archive.receptions import OpenReceptions
from skywatch.storage.archive.sources import Sources
from skywatch.storage.archive.verdicts import OpenVerdicts
from skywatch.storage.log import Store, Trimmed
from skywatch.storage.log.search import bisect_numbers

_AHEAD: Final = 3
_OPEN_PARTS: Final = 6  # of each kind; readers of several logs move through the same few together


class View(NamedTuple):
    """How much of a part to open."""

    entries_only: bool = False
    keep: Keep | None = None  # the aircraft whose receptions are wanted, if not all


FULL: Final = View()
ENTRIES: Final = View(entries_only=True)


class _OpenEntries:
    def __init__(self, tables: Tables) -> None:
        self.rows = rows_of(tables["entries"])

    def payload(self, index: int) -> bytes:
        return self.rows[index].data


Open: TypeAlias = OpenReceptions | OpenVerdicts | _OpenEntries


class Archive:
    def __init__(self, store: Store, sources: Sources) -> None:
        self._store, self._sources = store, sources
        self._segments = {0: Segment()}  # a listed segment never changes
        self._open: dict[tuple[Kind, View], dict[File, asyncio.Task[Open]]] = defaultdict(dict)

    async def read(
        self, log: str, first: int, last: int, view: View
    ) -> AsyncGenerator[tuple[Open, int], None]:
        """For each of these trimmed entries, its part and its place there."""
        async for segment in self._holding(log, first, last):
            parts = (await self._sources.manifest(segment.name)).parts
            parts = [part for part in parts if _overlaps(part, log, first, last)]
            for place in range(len(parts)):
                tasks = [self._opening(segment.name, p, view) for p in parts[place:][: 1 + _AHEAD]]
                opened = await asyncio.shield(tasks[0])
                for index, row in enumerate(opened.rows):
                    if row.log == log and row.number == first:
                        yield opened, index
                        if (first := first + 1) > last:
                            return
            if segment.ends.get(log, 0) >= first:
                break
        raise Trimmed(log, first, first + 1)

    async def _holding(self, log: str, first: int, last: int) -> AsyncGenerator[Segment, None]:
        """The segments from the one that has entry `first` to one that has `last`."""

        async def reached(number: int) -> bool:
            return (await self._segment(number)).ends.get(log, 0) >= first

        count = max(self._segments)
        for surely in (False, True):
            if (await self._segment(count)).ends.get(log, 0) < last:
                count = await (await Catalogue.open(self._store)).count(surely=surely)
        for number in range(await bisect_numbers(1, count, reached), count + 1):
            yield await self._segment(number)

    async def _segment(self, number: int) -> Segment:
        if number not in self._segments:
            self._segments[number] = await (await Catalogue.open(self._store)).get(number)
        return self._segments[number]

    def _opening(self, name: str, part: Part, view: View) -> asyncio.Task[Open]:
        recent, key = self._open[part.kind, view], part.files["entries"]

        def forget_failure(task: asyncio.Task[Open]) -> None:
            if task.cancelled() or task.exception():
                recent.pop(key, None)

        if not (task := recent.pop(key, None)):
            task = asyncio.create_task(self._load(name, part, view))
            task.add_done_callback(forget_failure)
        recent[key] = task
        if len(recent) > _OPEN_PARTS:
            del recent[next(iter(recent))]
        return task

    async def _load(self, name: str, part: Part, view: View) -> Open:
        if view.entries_only or part.kind == "whole":
            return _OpenEntries({"entries": await self._sources.table(name, part.files["entries"])})
        tables = await self._sources.tables(name, part)
        if part.kind == "verdicts":
            return await asyncio.to_thread(OpenVerdicts, tables)
        return await asyncio.to_thread(OpenReceptions, tables, view.keep)


def _overlaps(part: Part, log: str, first: int, last: int) -> bool:
    low, high = part.ranges.get(log, (0, 0))
    return low <= last and first <= high
