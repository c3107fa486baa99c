"""Finds the segments that hold a log's entries, and opens them ahead of their readers."""

import asyncio
import math
import os
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable
from contextlib import aclosing
from typing import Final, Literal, NamedTuple, TypeVar

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import RECEPTION, SQUITTER, UPTIME, Batch
from skywatch.history.archive.blocks import reaching_before
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.manifest import OTHER_FRAMES, Manifest, Part
from skywatch.history.archive.sources import Fetched, Sources
from skywatch.history.archive.tables.contents import Contents
from skywatch.history.archive.tables.entries import Row, span_of
from skywatch.history.archive.tables.frames import Aircraft
from skywatch.history.archive.tables.parts import decode_part, decode_verdicts, stored_verdicts
from skywatch.history.archive.tables.records import records_of
from skywatch.storage.log import Store, Trimmed
from skywatch.storage.log.search import bisect_numbers

_UNTIMED_S: Final = 600.0  # an earlier release's blocks do not count other frames in `earliest`
_TRAFFIC: Final = ("verdicts", "entries", "receptions")
_MIXED: Final = ("traffic", "receptions", "verdicts")  # the kinds of part that have either
THREADS: Final = min(len(os.sched_getaffinity(0)), 6)  # each needs up to 0.4 GB
_SEGMENTS_AHEAD: Final = 4
_OPEN_QUERIES: Final = 32
_OPEN_SEGMENTS: Final = 4  # for each query; readers of several logs move through the same few
_T = TypeVar("_T")


def has_any(aircraft: Aircraft, shard: int, shards: int) -> bool:
    return aircraft is None or shard in shard_of(np.array(list(aircraft), np.uint32), shards)


class Query(NamedTuple):
    """How much of a segment to open."""

    wanted: Literal["entries", "receptions", "verdicts", "both", "tracks"]
    log: str = ""  # receptions are opened for every log together
    aircraft: Aircraft = None
    since: float = -math.inf  # parts whose messages were all sent and judged outside are skipped
    until: float = math.inf
    other_frames: bool = False  # with "both"
    lists: bool = True  # verdicts come with their `receptions`
    keep: Callable[[pa.Table], Array] | None = None  # of verdicts, before their text is made
    receivers: frozenset[int] | None = None  # others' receptions may be left out

    def tables_of(self, part: Part) -> Iterable[str]:
        times = part.times_of_all if self.other_frames else part.times
        if times and (times[1] < self.since or times[0] >= self.until):
            return []
        if self.wanted == "entries":
            return ["entries"] if self.log in part.ranges else []
        if not has_any(self.aircraft, *part.shard):
            return []
        if self.wanted == "tracks":
            return part.files.keys() & {"tracks"} if not self.log or self.log in part.ranges else []
        if self.wanted == "both":
            names = (*_TRAFFIC, *(OTHER_FRAMES if self.other_frames else ()))
            return [name for name in part.files if name in names] if part.kind in _MIXED else []
        if self.wanted == "verdicts":
            own = "verdicts" in part.files and (not self.log or self.log in part.ranges)
            return [name for name in _TRAFFIC if own and (self.lists or name != "receptions")]
        heard = any(name.startswith("receptions") for name in (*part.ranges, *part.files))
        return part.files if heard or part.files.keys() & OTHER_FRAMES else []

    def lacks_the_aircraft(self, fetched: Fetched) -> bool:
        """Verdicts come first, and their lists take receptions that are ten times their size."""
        part, files = fetched
        can_tell = part.kind == "traffic" and [*files] == ["verdicts"]
        return can_tell and not stored_verdicts(files, self.aircraft, ["aircraft"])


class Opened:
    """The answer to a query from one segment."""

    def __init__(self, parts: list[Contents]) -> None:
        self.rows = {(row.log, row.number): row for part in parts for row in part.entries}
        self.verdicts = [part.verdicts for part in parts if part.verdicts]
        self.tracks = [*filter(None, (part.others.get("tracks") for part in parts))]
        self._heard = [_by_id(part.receptions) for part in parts if len(part.receptions)]
        self._ids = [receptions["id"].copy() for receptions in self._heard]
        self._uptimes = _by_entry(parts, "uptimes", UPTIME)
        self._squitters = _by_entry(parts, "squitters", SQUITTER)
        self._unplaced = _by_entry(parts, "unplaced", RECEPTION)

    def batch(self, row: Row) -> Batch:
        """An entry of a reception log."""
        span, key = span_of(row), (row.log, row.number)
        ends = [span.first_id, span.first_id + span.count]
        pairs = zip(self._heard, self._ids, strict=True)
        heard = join([rows[slice(*ids.searchsorted(ends))] for rows, ids in pairs], RECEPTION)
        uptimes, squitters = join(self._uptimes[key], UPTIME), join(self._squitters[key], SQUITTER)
        unplaced = join(self._unplaced[key], RECEPTION)
        return Batch(_by_id(heard), uptimes, squitters, unplaced)


class Archive:
    def __init__(self, store: Store, sources: Sources) -> None:
        self._store, self._sources = store, sources
        self.threads = 1
        """For the parts of a segment that is `read`. A node has better uses for its cores."""
        self.open_segments = _OPEN_SEGMENTS
        self._segments = {0: Segment()}  # a listed segment never changes
        self._open: dict[Query, dict[int, asyncio.Task[Opened]]] = {}  # the last used is last

    async def read(
        self, log: str, first: int, last: int, query: Query
    ) -> AsyncGenerator[tuple[Opened, range], None]:
        """Each segment that has some of these trimmed entries, and their numbers."""
        number = await self._holding(log, first, last)
        while first <= last:
            segment = await self._segment(number := number + 1)
            if (end := min(segment.ends.get(log, 0), last)) >= first:
                task = self._opening(segment, query)
                for further in range(1, 2 + (self.threads > 1)):
                    if segment.ends.get(log, 0) < last:
                        self._opening(segment := await self._segment(number + further), query)
                yield await asyncio.shield(task), range(first, end + 1)
                first = end + 1

    async def scan(
        self, last: int, query: Query, decode: Callable[[Fetched], _T]
    ) -> AsyncGenerator[_T, None]:
        """Every part of the segments up to this one, with only a few in memory at once."""

        async def segments() -> AsyncGenerator[Awaitable[list[Fetched]], None]:
            catalogue = await Catalogue.open(self._store)
            first = await catalogue.bisect(last, lambda segment: segment.time >= query.since)
            first = max(first - 1, 1)  # see `Segment.time`
            until = query.until + _UNTIMED_S * query.other_frames
            for numbers in await reaching_before(catalogue, until, first, last):
                async for segment in catalogue.read(numbers.start, numbers.stop - 1):
                    yield self._sources.fetch(segment, query.tables_of, is_useless)

        is_narrow = query.wanted == "verdicts" and query.lists and query.aircraft is not None
        is_useless = query.lacks_the_aircraft if is_narrow else None

        async def parts() -> AsyncGenerator[Awaitable[_T], None]:
            async with aclosing(_ahead(segments(), _SEGMENTS_AHEAD)) as fetching:
                async for fetched in fetching:
                    while fetched:
                        yield asyncio.to_thread(decode, fetched.pop(0))

        async with aclosing(_ahead(parts(), THREADS)) as decoding:
            async for decoded in decoding:
                yield decoded

    def forget(self) -> None:
        """Let go of the segments that are open."""
        self._open.clear()

    async def holds_through(self, log: str) -> int:
        """The last of its entries that is known to be in a segment that has been written."""
        newest = await (await Catalogue.open(self._store)).newest()
        self._segments[newest.number] = newest
        return (await self._segment(newest.archived)).ends.get(log, 0)

    async def whole_from(self) -> float:
        """About when thinning ends. In a restored archive, only `replays` can tell."""
        catalogue = await Catalogue.open(self._store)

        async def is_whole(number: int) -> bool:
            return not (await self._manifest(number)).has_expired

        newest = await catalogue.newest()
        if not newest.archived or await is_whole(1):
            return 0.0
        last_thinned = await self._segment(await bisect_numbers(1, newest.archived, is_whole) - 1)
        return (await catalogue.first_independent_of(last_thinned, newest.number) or newest).time

    async def replays(self, log: str, first: int, last: int) -> bool:
        """Whether nothing is thinned that these ticks of a shard's log replay from."""
        catalogue = await Catalogue.open(self._store)
        newest = await catalogue.newest()
        holding = await catalogue.bisect(newest.number, lambda s: s.ends.get(log, 0) >= last)
        anchor, later = None, Segment()
        for number in range(min(holding, newest.number), 0, -1):
            segment = await self._segment(number)
            if anchor and anchor.is_independent_of(segment.ends):
                break
            if number <= newest.archived and (await self._manifest(number)).thinned:
                return False
            if (segment.anchor or later.anchors_before) and segment.ends.get(log, 0) < first:
                anchor = anchor or segment
            later = segment
        return True

    async def _manifest(self, number: int) -> Manifest:
        return await self._sources.manifest(await self._segment(number))

    async def _holding(self, log: str, first: int, last: int) -> int:
        """The number of the segment before the one that has entry `first`."""

        async def reached(number: int) -> bool:
            return (await self._segment(number)).ends.get(log, 0) >= first

        count = max(self._segments)
        for surely in (False, True):
            if (await self._segment(count)).ends.get(log, 0) < last:
                count = await (await Catalogue.open(self._store)).count(surely=surely)
        if (await self._segment(count)).ends.get(log, 0) < last:
            raise Trimmed(log, last, last + 1)
        return await bisect_numbers(1, count, reached) - 1

    async def _segment(self, number: int) -> Segment:
        if number not in self._segments:
            self._segments[number] = await (await Catalogue.open(self._store)).get(number)
        return self._segments[number]

    def _opening(self, segment: Segment, query: Query) -> asyncio.Task[Opened]:
        recent = self._open[query] = self._open.pop(query, {})
        if len(self._open) > _OPEN_QUERIES:
            del self._open[next(iter(self._open))]

        def forget_failure(task: asyncio.Task[Opened]) -> None:
            if task.cancelled() or task.exception():
                recent.pop(segment.number, None)

        if not (task := recent.pop(segment.number, None)):
            task = asyncio.create_task(self._load(segment, query))
            task.add_done_callback(forget_failure)
        recent[segment.number] = task
        if len(recent) > self.open_segments + (self.threads > 1):
            del recent[next(iter(recent))]
        return task

    async def _load(self, segment: Segment, query: Query) -> Opened:
        fetched = await self._sources.fetch(segment, query.tables_of)

        def decode(each: Fetched) -> Contents:
            if query.wanted == "verdicts":
                return Contents(
                    verdicts=decode_verdicts(each, query.aircraft, query.lists, query.keep)
                )
            return decode_part(each, query.aircraft, query.receivers, query.wanted != "receptions")

        async def jobs() -> AsyncGenerator[Awaitable[Contents], None]:
            for each in fetched:
                yield asyncio.to_thread(decode, each)

        async with aclosing(_ahead(jobs(), self.threads)) as decoding:
            return await asyncio.to_thread(Opened, [part async for part in decoding])


async def _ahead(jobs: AsyncGenerator[Awaitable[_T], None], count: int) -> AsyncGenerator[_T, None]:
    """Their results in order, with this many under way."""
    begun = deque[asyncio.Future[_T]]()
    try:
        async with aclosing(jobs):
            async for job in jobs:
                begun.append(asyncio.ensure_future(job))
                if len(begun) >= count:
                    yield await begun.popleft()
        while begun:
            yield await begun.popleft()
    finally:
        for future in begun:
            future.cancel()
        await asyncio.gather(*begun, return_exceptions=True)


def _by_id(receptions: Array) -> Array:
    """They usually are already, and a segment's are too many to copy."""
    ids = receptions["id"]
    is_sorted = (ids[1:] >= ids[:-1]).all()
    return receptions if is_sorted else receptions.take(np.argsort(ids, kind="stable"))


def _by_entry(
    parts: list[Contents], name: str, dtype: np.dtype[np.void]
) -> dict[tuple[str, int], list[Array]]:
    found: dict[tuple[str, int], list[Array]] = defaultdict(list)
    for table in filter(None, (part.others.get(name) for part in parts)):
        logs = table["log"].cast(pa.string()).combine_chunks().dictionary_encode()
        keys = logs.indices.to_numpy().astype(np.int64) << 48 | table["entry"].to_numpy()
        order = np.argsort(keys, kind="stable")
        distinct, starts = np.unique(keys[order], return_index=True)
        groups = np.split(records_of(table, dtype).take(order), starts[1:])
        for key, records in zip(distinct.tolist(), groups, strict=True):
            found[logs.dictionary[key >> 48].as_py(), key % (1 << 48)].append(records)
    return found
