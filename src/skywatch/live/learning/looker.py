"""Takes the second looks that the shards are owed. Learners share many by their regions.

It saves nothing. What is owed is a part of each shard's state, and stays so until a tick has
committed the look's report on that aircraft. So after any failure, the rest is simply taken again.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing, suppress
from datetime import UTC, datetime
from typing import Final, TypeAlias, TypeVar

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from prometheus_client import Counter

from skywatch.base.errors import SkywatchError
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.cluster.logs import Shard, reception_log
from skywatch.cluster.node import Node
from skywatch.core.engine.sharding import shard_of
from skywatch.core.model.model import Model
from skywatch.core.second_look.case import encode_case, timeless
from skywatch.core.second_look.extents import Extents
from skywatch.core.second_look.look import Result, Taker, take
from skywatch.core.second_look.planning import Look, plan
from skywatch.core.second_look.reordering import extent
from skywatch.core.second_look.telling import bearing_on
from skywatch.formats.tick import Consumed, Finding, Report
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.opening import THREADS
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.history.archive.trimming import shards_of
from skywatch.history.models.parts import Models
from skywatch.live.scoring.desk import OVERDUE_S, Owed, hand_in
from skywatch.storage.log import Trimmed

WORTH_SHARING: Final = 500
"""Aircraft. To judge so many takes about as long as to read a very large network's record."""
_ASK_EVERY_S: Final = 1.0
_THREADS: Final = min(THREADS, 3)  # with one, a large network is read only as fast as it is heard
_OLD_S: Final = 1800.0
_OVERDUE, _MISSED = "overdue looks", "missed looks"
_ATTEMPTS: Final = 5  # to hand a report in, which outlasts a change of writer
_T = TypeVar("_T")
_Extents: TypeAlias = dict[int, Extents]  # by ingest node

_LOOKS = Counter("skywatch_second_looks", "Second looks that this learner finished")
_SECONDS = Counter("skywatch_second_look_seconds", "Time spent on second looks")


async def take_looks(node: Node, holds: Callable[[Array], Array]) -> None:
    """Runs until it is cancelled. Old spans have a lane of their own, and hold up no new one.

    `holds` tells which receivers are of this node's regions.
    """
    lanes: dict[bool, asyncio.Task[None]] = {}
    try:
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_ASK_EVERY_S)
                idle = [old for old in (False, True) if old not in lanes or lanes[old].done()]
                answers = _share_of(await _ask(node), holds)
                _raise_alarms(node, [*answers.values()])
                for old in idle:
                    if owing := _of_lane(answers, old):
                        lanes[old] = group.create_task(_Round(node, owing).run(old))
    finally:
        _raise_alarms(node, [])


def _share_of(answers: dict[Shard, Owed], holds: Callable[[Array], Array]) -> dict[Shard, Owed]:
    """Each sharer must read the whole record, so a few aircraft all go with the first receiver."""
    is_shared = sum(len(owed.spans) for owed in answers.values()) > WORTH_SHARING
    return {
        shard: replace(owed, spans=owed.spans[holds(owed.spans["receiver"] * is_shared)])
        for shard, owed in answers.items()
    }


def _raise_alarms(node: Node, answers: list[Owed]) -> None:
    node.alarms.pop(_OVERDUE, None)
    node.alarms.pop(_MISSED, None)
    waits_s = np.concatenate([[], *(owed.now - owed.spans["at"] for owed in answers)])
    if count := np.count_nonzero(waits_s > OVERDUE_S):
        node.alarms[_OVERDUE] = (
            f"{count} aircraft have waited up to {waits_s.max():.0f} s for a second look, "
            "so their alerts may be held up"
        )
    if missed := [owed.missed for owed in answers if owed.missed]:
        ends = min(each.since for each in missed), max(each.until for each in missed)
        since, until = (f"{datetime.fromtimestamp(max(end, 0), UTC):%F %T}" for end in ends)
        node.alarms[_MISSED] = (
            f"some backlogs from {since} to {until} UTC were too old for a second look, "
            "so spoofs in them have no alerts"
        )


def _of_lane(answers: dict[Shard, Owed], old: bool) -> dict[Shard, Owed]:
    owing = {}
    for shard, owed in answers.items():
        if len(spans := owed.spans[(owed.spans["since"] < owed.now - _OLD_S) == old]):
            owing[shard] = replace(owed, spans=spans)
    return owing


async def _ask(node: Node) -> dict[Shard, Owed]:
    shards = shards_of(node.newest_layout, node.newest_layout.generation)
    answers = await asyncio.gather(*(_hand_in(node, shard, None) for shard in shards))
    return {shard: owed for shard, owed in zip(shards, answers, strict=True) if owed}


async def _report(node: Node, shard: Shard, report: Report) -> None:
    for _ in range(_ATTEMPTS):
        if await _hand_in(node, shard, report):
            return
    raise TimeoutError(f"{shard.log} has no writer")


async def _hand_in(node: Node, shard: Shard, report: Report | None) -> Owed | None:
    with suppress(TimeoutError):
        return await hand_in(node.store.bus, shard, report)
    return None


class _Round:
    """The looks that are owed at one time. Each serves all the shards, since they share hearers."""

    def __init__(self, node: Node, owing: dict[Shard, Owed]) -> None:
        self._node, self._owing = node, owing
        self._models, self._extents = Models(node.store), defaultdict[int, Extents](Extents)
        self._looks = deque(plan(join([owed.spans for owed in owing.values()])))
        self._aircraft = frozenset[int]().union(*(look.aircraft for look in self._looks))

    async def run(self, old: bool) -> None:
        while self._looks:
            try:
                await self._take(look := self._looks.popleft())
            except* (SkywatchError, TimeoutError) as errors:
                self._node.log.warning("a second look must be taken again", cause=repr(errors))
            if not old and look.until < self._node.now() - _OLD_S:
                return  # the rest is now the other lane's

    async def _take(self, look: Look) -> None:
        node, owing = self._node, self._owing
        began, found = node.now(), 0
        calibration = max(owed.calibration for owed in owing.values())
        model = await self._models.at(calibration)
        node.log.info("looking again", since=look.since, aircraft=len(look.aircraft))
        logged = _Logged(node, look, timeless(model), self._aircraft, self._extents)
        await logged.locate(owing)

        async def report(shard: Shard, owed: Owed, result: Result) -> None:
            if own := result.aircraft.intersection(owed.spans["aircraft"].tolist()):
                alerts = [each for each in result.found if int(each.aircraft, 16) in own]
                findings = [Finding(each, calibration, logged.entries, b"") for each in alerts]
                if findings and result.case:
                    case = await asyncio.to_thread(encode_case, result.case.against(own))
                    findings[0] = replace(findings[0], case=case)
                await _report(node, shard, Report(findings, owed.now, look.taken(own)))

        async for result in take(look, logged, model):
            await asyncio.gather(*(report(*each, result) for each in owing.items()))
            found += len(result.found)
        _LOOKS.inc()
        _SECONDS.inc(max(node.now() - began, 0.0))
        node.log.info("looked again", span_s=look.until - look.since, found=found)


class _Logged:
    """The logs and the archive, as a look reads them."""

    def __init__(
        self, node: Node, look: Look, start: Model, aircraft: frozenset[int], extents: _Extents
    ) -> None:
        """The `extents` are of the copies of these `aircraft`, which are those of the round."""
        self._node, self._look, self._start = node, look, start
        self._aircraft, self._extents = aircraft, extents
        self._history = History(node.config, node.store, node.registry)  # caches end with the look
        self._history.archive.open_segments, self._history.archive.threads = 1, _THREADS
        self.entries: dict[int, tuple[int, int]] = {}  # by ingest node: the first and the last

    async def locate(self, owing: dict[Shard, Owed]) -> None:
        before = await self._consumed_before()
        for shard, owed in owing.items():
            consumed = owed.consumed
            if owed.now > self._look.came_by:
                log = await self._history.log(shard.log)
                tick = await self._first_tick(shard, self._look.came_by)
                if tick <= await log.last_hint():  # a tick with nothing to say is not written
                    consumed = (await log.progress_at(tick)).consumed
            for ingest, read in consumed.items():
                span = before.get(ingest, Consumed()).number + 1, read.number
                self.entries[ingest] = max(span, self.entries.get(ingest, span))

    async def work(self, step: Callable[[], _T]) -> _T:
        await self._node.way.give()
        return await asyncio.to_thread(step)

    async def read(self, receivers: frozenset[int] | None, take: Taker) -> None:
        """A segment of the archive at a time, since it is opened for all logs at once."""
        firsts, turn = {n: first for n, (first, _) in self.entries.items()}, asyncio.Lock()
        aircraft = self._aircraft if receivers is None else None

        async def read_log(ingest: int, last: int) -> None:
            log, extents = await self._history.log(reception_log(ingest)), self._extents[ingest]
            for number, end in extents.runs(firsts[ingest], last, self._look):
                with suppress(Trimmed):  # the segment was given up, and the look must still end
                    async with aclosing(log.batches(number, end, aircraft, receivers)) as batches:
                        async for batch in batches:
                            if aircraft:
                                extents.note(number, *extent(batch, self._start))
                            async with turn:
                                await self._node.way.give()
                                await asyncio.sleep(0)  # the learner's duty must go on beating
                                await take(batch)
                            number += 1
            firsts[ingest] = last + 1

        async with aclosing(self._segments()) as segments:
            async for ends in segments:
                async with asyncio.TaskGroup() as tasks:
                    for ingest in (each for each in ends if ends[each] >= firsts[each]):
                        tasks.create_task(read_log(ingest, ends[ingest]))
        self._history.archive.forget()

    async def _segments(self) -> AsyncGenerator[dict[int, int], None]:
        """For each, the last of each log's entries that the look needs. The rest come last."""

        def ends_of(segment: Segment) -> dict[int, int]:
            return {n: min(segment.ends.get(reception_log(n), 0), lasts[n]) for n in lasts}

        def is_reached(segment: Segment) -> bool:
            return any(end >= self.entries[n][0] for n, end in ends_of(segment).items())

        catalogue = await Catalogue.open(self._node.store)
        lasts = {ingest: last for ingest, (first, last) in self.entries.items() if first <= last}
        number = await catalogue.bisect(await catalogue.count(), is_reached)
        while number <= await catalogue.count():
            if (ends := ends_of(await catalogue.get(number))) == lasts:
                break
            yield ends
            number += 1
        yield lasts

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        tables = [bearing_on(ticks_table([]), 0.0)]
        for generation, count in enumerate(self._node.newest_layout.shard_counts):
            for index in np.unique(shard_of(np.array([*aircraft]), count)).tolist():
                shard = Shard(generation, index, count)
                log = await self._history.log(shard.log)
                first, last = await self._first_tick(shard, self._look.since), await log.last_hint()
                while first <= last:
                    try:
                        async for table in log.verdicts(first, last, aircraft):
                            tables.append(bearing_on(table, self._look.until))
                        break
                    except Trimmed as lost:
                        first = lost.first
        return pa.concat_tables(tables, promote_options="default")

    async def _consumed_before(self) -> dict[int, Consumed]:
        """What a shard had read before its watermark reached the span holds nothing of it."""
        for generation, count in reversed([*enumerate(self._node.newest_layout.shard_counts)]):
            shard = Shard(generation, 0, count)
            if before := await self._first_tick(shard, self._look.since) - 1:
                log = await self._history.log(shard.log)
                return (await log.summary_from(before)).progress.consumed
        return {}

    async def _first_tick(self, shard: Shard, now: float) -> int:
        log = await self._history.log(shard.log)
        return await log.first_where(lambda summary: summary.progress.now >= now)
