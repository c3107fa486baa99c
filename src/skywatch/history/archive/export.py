"""What a cluster has stored of one kind, from the archive and the logs."""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial
from typing import Final, Literal, NamedTuple

import numpy as np
import pyarrow as pa

from skywatch.cluster import logs
from skywatch.cluster.config import Layout, Role
from skywatch.core.intake.records import RECEPTION
from skywatch.formats.receptions import decode_header, first_id_of
from skywatch.history.archive import heard
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.ends import together
from skywatch.history.archive.heard import Heard
from skywatch.history.archive.lining_up import SAME_WITHIN_S
from skywatch.history.archive.opening import Query, has_any
from skywatch.history.archive.past import History, Past
from skywatch.history.archive.recording import Recording
from skywatch.history.archive.selection import ALWAYS, EVERYTHING, Period, Selection, Spells
from skywatch.history.archive.tables.frames import Aircraft, heads_of
from skywatch.history.archive.tables.parts import decode_part, decode_verdicts
from skywatch.history.archive.trimming import shards_of
from skywatch.storage.log import Entry, Store

_GAP_S: Final = 10.0  # between two verdicts in an area, over which the aircraft is taken to stay


class Extent(NamedTuple):
    """How much there was to export, at one moment."""

    archived: Segment  # the last to read from the archive
    shards: dict[str, int]  # by log: the last entry
    heard: dict[str, int]
    receptions: int  # the rows of the reception logs, however many of them are the same reception


async def judged_extent(store: Store, layout: Layout, aircraft: Aircraft = None) -> Extent:
    """Of the verdicts and tracks of the shards that have these aircraft, with no receptions."""

    async def last_tick(name: str) -> int:
        return await (await store.log(name)).last()

    every = (s for n in range(len(layout.shard_counts)) for s in shards_of(layout, n))
    names = [shard.log for shard in every if has_any(aircraft, shard.index, shard.count)]
    catalogue = await Catalogue.open(store)
    archived = await catalogue.get((await catalogue.newest()).archived)
    shards = dict(zip(names, await together(map(last_tick, names)), strict=True))
    return Extent(archived, shards, {}, 0)


async def extent_of(store: Store, layout: Layout) -> Extent:
    """Verdicts are counted first, so every reception that they name is inside it."""

    async def last_heard(name: str) -> Entry | None:
        if name not in archived.ends and not await store.has_log(name):
            return None  # its node has never run, and there may be no room to create it
        return await (await store.log(name)).latest()

    archived, shards, *_ = await judged_extent(store, layout)
    ingests = {logs.reception_log(n.index): n.index for n in layout.with_role(Role.INGEST)}
    latest = await together(map(last_heard, ingests))
    heard, count = {}, 0
    for (name, index), entry in zip(ingests.items(), latest, strict=True):
        if entry:
            header, heard[name] = decode_header(entry.data), entry.number
            count += header.first_id + header.count - first_id_of(index)
    return Extent(archived, shards, heard, count)


async def rows_within(store: Store, extent: Extent, period: Period) -> int:
    """Roughly: those of the segments that were listed then, and of any that are still to be."""
    catalogue, count = await Catalogue.open(store), extent.archived.number
    first = await catalogue.bisect(count, lambda segment: segment.through >= period.since)
    end = await catalogue.bisect(count, lambda segment: segment.through >= period.until)
    through_end = _rows_through(await catalogue.get(end)) if end <= count else 0
    return (through_end or extent.receptions) - _rows_through(await catalogue.get(first - 1))


def _rows_through(segment: Segment) -> int:
    """0 if an early release listed it."""
    return sum(next_id % first_id_of(1) for next_id in segment.next_ids.values())


async def traffic(
    history: History,
    extent: Extent,
    period: Period = ALWAYS,
    aircraft: Aircraft = None,
    *,
    other_frames: bool = False,
) -> AsyncIterator[Heard]:
    """What was sent in the period, in no order. Other frames come as receptions with `NO_ID`."""
    query = Query("both", "", aircraft, *period, other_frames)
    decode = partial(heard.in_part, aircraft=aircraft, period=period)
    async for found in history.archive.scan(extent.archived.number, query, decode):
        yield found
    for name, first, last in _logged(extent, extent.heard):
        async for batch in (await history.log(name)).batches(first, last, aircraft):
            others = (batch.squitters, batch.unplaced) if other_frames else ()
            yield heard.of(batch.receptions, None, others, period)
    for name, first, last in _logged(extent, extent.shards):
        async for table in (await history.log(name)).verdicts(first, last, aircraft, period):
            yield heard.of(np.zeros(0, RECEPTION), table, (), period)


async def gather(
    history: History,
    extent: Extent,
    selection: Selection,
    recording: Recording,
    advance: Callable[[int], None] = lambda rows: None,
) -> None:
    """Gives the recording the selected frames, and all that may be twins of them."""
    period, aircraft = with_twins(selection), selection.aircraft
    async for found in traffic(history, extent, period, aircraft, other_frames=True):
        await asyncio.to_thread(recording.add, found)
        advance(len(found.receptions))


def with_twins(selection: Selection) -> Period:
    """Nothing in a period shows whether a row has a twin outside it."""
    return selection.sent_within.widened(SAME_WITHIN_S)


async def spells_in(history: History, extent: Extent, selection: Selection) -> Spells:
    """When each aircraft's verdicts or track put it in the selection's areas."""
    sent = selection.period.widened(_GAP_S)
    issued = Period(sent.since, selection.period.until + SAME_WITHIN_S)
    judged = verdicts_on(history, extent, selection._replace(period=sent))
    sources = judged, tracks(history, extent, selection._replace(period=issued))
    return Spells([spell for each in sources async for table in each for spell in _spells(table)])


def verdicts_on(history: History, extent: Extent, sent: Selection) -> AsyncIterator[pa.Table]:
    """Those on the messages of a period, however late, and perhaps others. Without `receptions`."""
    issued = sent._replace(period=Period(sent.period.since))
    return verdicts(history, extent, issued, lists=False, sent=sent.period)


def _spells(table: pa.Table) -> Iterator[tuple[int, Period]]:
    heads, times = heads_of(table), table["time"].to_numpy()
    heads, times = (each[np.lexsort((times, heads))] for each in (heads, times))
    starts = np.flatnonzero(
        (np.diff(heads, prepend=-1) != 0) | (np.diff(times, prepend=0) > _GAP_S)
    )
    ends = np.append(starts, len(heads))[1:] - 1
    for head, since, until in zip(heads[starts].tolist(), times[starts], times[ends], strict=True):
        yield head, Period(since, until).widened(_GAP_S / 2)


async def verdicts(
    history: History,
    extent: Extent,
    selection: Selection = EVERYTHING,
    *,
    lists: bool = True,
    sent: Period = ALWAYS,
) -> AsyncIterator[pa.Table]:
    """Each aircraft's are in the order of issue. Any not `sent` in that period may be left out."""
    aircraft = selection.aircraft
    query = _query("verdicts", selection, sent)._replace(lists=lists)
    decode = partial(decode_verdicts, aircraft=aircraft, lists=lists, keep=selection.has)
    segments, logged = await _issued_within(history, extent, selection.period)
    async for table in history.archive.scan(segments, query, decode):
        yield table
    for log, first, last in logged:
        async for table in log.verdicts(first, last, aircraft, sent):
            yield table.filter(selection.has(table))


async def tracks(
    history: History, extent: Extent, selection: Selection = EVERYTHING
) -> AsyncIterator[pa.Table]:
    """Each aircraft's are in order."""
    query = _query("tracks", selection, ALWAYS)
    segments, logged = await _issued_within(history, extent, selection.period)
    async for part in history.archive.scan(segments, query, decode_part):
        if table := part.others.get("tracks"):
            yield table.filter(selection.has(table))
    for log, first, last in logged:
        async for table in log.tracks(first, last):
            yield table.filter(selection.has(table))


async def _issued_within(
    history: History, extent: Extent, period: Period
) -> tuple[int, list[tuple[Past, int, int]]]:
    """The last segment that may have a tick of the period, and any such ticks that follow it.

    A later segment may hold a backlog that was sent in the period, so its times do not rule it out.
    """

    async def is_over(segment: Segment, name: str) -> bool:
        if (end := segment.ends.get(name, 0)) >= extent.shards[name]:
            return True
        following = await (await history.log(name)).summary_from(end + 1)
        return following.progress.issued >= period.until

    async def span(name: str, first: int, last: int) -> tuple[Past, int, int]:
        log = await history.log(name)
        return log, *await issued_in(log, first, last, period)

    catalogue, count = await Catalogue.open(history.store), extent.archived.number
    for number in range(await catalogue.bisect(count, lambda s: s.through >= period.until), count):
        segment = await catalogue.get(number)
        if all(await asyncio.gather(*(is_over(segment, name) for name in extent.shards))):
            return number, []
    return count, await asyncio.gather(*(span(*each) for each in _logged(extent, extent.shards)))


async def issued_in(log: Past, first: int, last: int, period: Period) -> tuple[int, int]:
    """Those of these entries of a shard's log that were issued in the period."""

    async def first_from(time: float) -> int:
        if math.isinf(time):
            return first if time < 0 else last + 1
        return await log.bisect(first, last, lambda summary: summary.progress.issued >= time)

    return await first_from(period.since), await first_from(period.until) - 1


def _query(wanted: Literal["verdicts", "tracks"], selection: Selection, sent: Period) -> Query:
    """A part's times cover both when its messages were sent and when they were judged."""
    periods = [selection.period, sent, *(spells.period for spells in selection.spells)]
    since, until = max(each.since for each in periods), min(each.until for each in periods)
    return Query(wanted, "", selection.aircraft, since, until)


def _logged(extent: Extent, lasts: dict[str, int]) -> list[tuple[str, int, int]]:
    """Each log's first entry that is not read from the archive, and its last."""
    return [(name, extent.archived.ends.get(name, 0) + 1, last) for name, last in lasts.items()]
