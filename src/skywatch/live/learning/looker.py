"""Takes the second looks that the shards are owed. Each learner takes those of its regions.

It saves nothing. What is owed is a part of each shard's state, and stays so until a tick has
committed the look's report on that aircraft. So after any failure, the rest is simply taken again.
"""

import asyncio
from collections import defaultdict, deque
from collections.abc import AsyncGenerator, AsyncIterator, Callable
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
from skywatch.core.intake.records import Batch
from skywatch.core.model.model import Model
from skywatch.core.second_look.case import encode_case
from skywatch.core.second_look.extents import Extents
from skywatch.core.second_look.look import Result, take
from skywatch.core.second_look.planning import Look, plan
from skywatch.core.second_look.reordering import extent
from skywatch.core.second_look.telling import bearing_on
from skywatch.formats.tick import Consumed, Finding, Report
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.frames import Aircraft
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.history.archive.trimming import shards_of
from skywatch.history.models.parts import Models
from skywatch.live.scoring.desk import OVERDUE_S, Owed, hand_in

_ASK_EVERY_S: Final = 1.0
_OLD_S: Final = 1800.0
_OVERDUE, _MISSED = "overdue looks", "missed looks"
_ATTEMPTS: Final = 5  # to hand a report in, which outlasts a change of writer
_T = TypeVar("_T")
_Receivers: TypeAlias = frozenset[int] | None

_LOOKS = Counter("skywatch_second_looks", "Second looks that this learner finished")
_SECONDS = Counter("skywatch_second_look_seconds", "Time spent on second looks")


async def take_looks(node: Node, is_ours: Callable[[Array], Array]) -> None:
    """Of the spans whose late hearers `is_ours` picks, until it is cancelled.

    Old spans have a lane of their own, and hold up no new one.
    """
    lanes: dict[bool, asyncio.Task[None]] = {}
    try:
        async with asyncio.TaskGroup() as group:
            while True:
                await asyncio.sleep(_ASK_EVERY_S)
                idle = [old for old in (False, True) if old not in lanes or lanes[old].done()]
                answers = {
                    shard: replace(owed, spans=owed.spans[is_ours(owed.spans["receiver"])])
                    for shard, owed in (await _ask(node)).items()
                }
                _raise_alarms(node, [*answers.values()])
                for old in idle:
                    if owing := _of_lane(answers, old):
                        lanes[old] = group.create_task(_Round(node, owing).run(old))
    finally:
        _raise_alarms(node, [])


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


async def abreast(
    sources: list[AsyncGenerator[tuple[float, _T], None]],
) -> AsyncGenerator[_T, None]:
    """All their items, each from the source that tells of having got least far."""
    reached = dict.fromkeys(sources, 0.0)
    try:
        while reached:
            behind = min(reached, key=reached.__getitem__)
            if found := await anext(behind, None):
                reached[behind] = found[0]
                yield found[1]
            else:
                del reached[behind]
    finally:
        for source in reached:
            await source.aclose()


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

    async def run(self, old: bool) -> None:
        while self._looks:
            try:
                await self._take(look := self._looks.popleft())
            except (SkywatchError, TimeoutError) as error:
                self._node.log.warning("a second look must be taken again", cause=repr(error))
            if not old and look.until < self._node.now() - _OLD_S:
                return  # the rest is now the other lane's

    async def _take(self, look: Look) -> None:
        node, owing = self._node, self._owing
        began, found = node.now(), 0
        calibration = max(owed.calibration for owed in owing.values())
        model = await self._models.at(calibration)
        node.log.info("looking again", since=look.since, aircraft=len(look.aircraft))
        logged = _Logged(node, look, model, self._extents, is_last=not self._looks)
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
        self, node: Node, look: Look, model: Model, extents: dict[int, Extents], is_last: bool
    ) -> None:
        self._node, self._look, self._model, self._extents = node, look, model, extents
        self._is_last = is_last  # of its round, so that no other would gain by the extents
        self._history = History(node.config, node.store, node.registry)  # caches end with the look
        self._history.archive.open_segments = 2  # each can take a gigabyte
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

    async def batches(self, aircraft: Aircraft, receivers: _Receivers) -> AsyncIterator[Batch]:
        """Of all logs abreast, since a segment of the archive is opened for them all at once."""
        aircraft = aircraft if self._is_last else None  # so as to note the extents
        logs = [self._batches_of(ingest, aircraft, receivers) for ingest in self.entries]
        async with aclosing(abreast(logs)) as batches:
            async for batch in batches:
                yield batch
                await self._node.way.give()
                await asyncio.sleep(0)  # the learner's duty must go on beating
        self._history.archive.forget()

    async def _batches_of(
        self, ingest: int, aircraft: Aircraft, receivers: _Receivers
    ) -> AsyncGenerator[tuple[float, Batch], None]:
        """Each with the share of this log's entries that it reaches."""
        (first, last), extents = self.entries[ingest], self._extents[ingest]
        log = await self._history.log(reception_log(ingest))
        for number, end in extents.runs(first, last, self._look):
            async with aclosing(log.batches(number, end, aircraft, receivers)) as batches:
                async for batch in batches:
                    if aircraft is receivers is None:
                        extents.note(number, *extent(batch, self._model))
                    number += 1
                    yield (number - first) / (last + 1 - first), batch

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        tables = [bearing_on(ticks_table([]), 0.0)]
        for generation, count in enumerate(self._node.newest_layout.shard_counts):
            for index in np.unique(shard_of(np.array([*aircraft]), count)).tolist():
                shard = Shard(generation, index, count)
                log = await self._history.log(shard.log)
                first = await self._first_tick(shard, self._look.since)
                async for table in log.verdicts(first, await log.last_hint(), aircraft):
                    tables.append(bearing_on(table, self._look.until))
        return pa.concat_tables(tables, promote_options="default")

    async def _consumed_before(self) -> dict[int, Consumed]:
        """What a shard had read before its watermark reached the span holds nothing of it."""
        for generation, count in reversed([*enumerate(self._node.newest_layout.shard_counts)]):
            shard = Shard(generation, 0, count)
            if before := await self._first_tick(shard, self._look.since) - 1:
                return (await (await self._history.log(shard.log)).progress_at(before)).consumed
        return {}

    async def _first_tick(self, shard: Shard, now: float) -> int:
        log = await self._history.log(shard.log)
        return await log.first_where(lambda summary: summary.progress.now >= now)
