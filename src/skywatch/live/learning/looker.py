"""Takes the second looks that the shards are owed. It runs in the active learner's process.

It saves nothing. What is owed is a part of each shard's state, and stays so until a tick has
committed the look's last report. So after any failure, a look is simply taken again.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from typing import Final, TypeVar

import numpy as np
import pyarrow as pa
from prometheus_client import Counter

from skywatch.base.errors import SkywatchError
from skywatch.base.records import join
from skywatch.cluster.logs import Shard, reception_log
from skywatch.cluster.node import Node
from skywatch.core.engine.sharding import shard_of
from skywatch.core.intake.records import Batch
from skywatch.core.second_look.case import encode_case
from skywatch.core.second_look.look import take
from skywatch.core.second_look.planning import Look, plan
from skywatch.formats.tick import Consumed, Finding, Report
from skywatch.history.archive.past import History
from skywatch.history.archive.tables.frames import Aircraft
from skywatch.history.archive.tables.verdicts import ticks_table
from skywatch.history.archive.trimming import shards_of
from skywatch.history.models.parts import Models
from skywatch.live.scoring.desk import Owed, hand_in

_ASK_EVERY_S: Final = 1.0
_ATTEMPTS: Final = 5  # to hand a report in, which outlasts a change of writer
_T = TypeVar("_T")

_LOOKS = Counter("skywatch_second_looks", "Second looks that this learner finished")
_SECONDS = Counter("skywatch_second_look_seconds", "Time spent on second looks")


async def take_looks(node: Node) -> None:
    """Runs until it is cancelled."""
    while True:
        await asyncio.sleep(_ASK_EVERY_S)
        layout = node.newest_layout
        shards = shards_of(layout, layout.generation)
        answers = await asyncio.gather(*(_ask(node, shard) for shard in shards))
        owing = {s: o for s, o in zip(shards, answers, strict=True) if o and len(o.spans)}
        try:
            if owing:
                await _settle(node, shards, owing)
        except (SkywatchError, TimeoutError) as error:
            node.log.warning("a second look must be taken again", cause=repr(error))


async def _ask(node: Node, shard: Shard) -> Owed | None:
    with suppress(TimeoutError):
        return await hand_in(node.store.bus, shard, None)
    return None


async def _report(node: Node, shard: Shard, report: Report) -> None:
    for _ in range(_ATTEMPTS):
        with suppress(TimeoutError):
            await hand_in(node.store.bus, shard, report)
            return
    raise TimeoutError(f"{shard.log} has no writer")


async def _settle(node: Node, shards: list[Shard], owing: dict[Shard, Owed]) -> None:
    """One look serves all the shards, since their aircraft share hearers."""
    calibration = max(owed.calibration for owed in owing.values())
    model = await Models(node.store).at(calibration)
    for look in plan(join([owed.spans for owed in owing.values()])):
        began, found = node.now(), 0
        node.log.info("looking again", since=look.since, aircraft=len(look.aircraft))
        logged = _Logged(node, look)
        await logged.locate(owing)
        async for alert, case in take(look, logged, model):
            finding = Finding(alert, calibration, logged.entries, encode_case(case))
            (index,) = shard_of(np.array([int(alert.aircraft, 16)]), len(shards))
            await _report(node, shards[index], Report(findings=[finding]))
            found += 1
        _LOOKS.inc()
        _SECONDS.inc(max(node.now() - began, 0.0))
        node.log.info("looked again", span_s=look.until - look.since, found=found)
    await asyncio.gather(*(_report(node, s, Report(looked=o.now)) for s, o in owing.items()))


class _Logged:
    """The logs and the archive, as a look reads them."""

    def __init__(self, node: Node, look: Look) -> None:
        self._node, self._since = node, look.since
        self._history = History(node.config, node.store, node.registry)  # caches end with the look
        self.entries: dict[int, tuple[int, int]] = {}  # by ingest node: the first and the last

    async def locate(self, owing: dict[Shard, Owed]) -> None:
        before = await self._consumed_before()
        for owed in owing.values():
            for ingest, read in owed.consumed.items():
                span = before.get(ingest, Consumed()).number + 1, read.number
                self.entries[ingest] = max(span, self.entries.get(ingest, span))

    async def work(self, step: Callable[[], _T]) -> _T:
        await self._node.way.give()
        return await asyncio.to_thread(step)

    async def batches(self, aircraft: Aircraft) -> AsyncIterator[Batch]:
        for ingest, (first, last) in self.entries.items():
            log = await self._history.log(reception_log(ingest))
            async for batch in log.batches(first, last, aircraft):
                yield batch
                await self._node.way.give()
                await asyncio.sleep(0)  # the learner's duty must go on beating

    async def verdicts(self, aircraft: frozenset[int]) -> pa.Table:
        tables = [ticks_table([])]
        for generation, count in enumerate(self._node.newest_layout.shard_counts):
            for index in np.unique(shard_of(np.array([*aircraft]), count)).tolist():
                shard = Shard(generation, index, count)
                log, first = await self._history.log(shard.log), await self._first_tick(shard)
                tables += [t async for t in log.verdicts(first, await log.last_hint(), aircraft)]
        return pa.concat_tables(tables, promote_options="default")

    async def _consumed_before(self) -> dict[int, Consumed]:
        """What a shard had read before its watermark reached the span holds nothing of it."""
        for generation, count in reversed([*enumerate(self._node.newest_layout.shard_counts)]):
            shard = Shard(generation, 0, count)
            if before := await self._first_tick(shard) - 1:
                return (await (await self._history.log(shard.log)).progress_at(before)).consumed
        return {}

    async def _first_tick(self, shard: Shard) -> int:
        log = await self._history.log(shard.log)
        return await log.first_where(lambda summary: summary.progress.now >= self._since)
