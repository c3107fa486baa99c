"""One dispatcher's tenure of duty: from where the alert log ends, until it is deposed."""

import asyncio
import contextlib
from collections.abc import Iterator

import structlog
from msgspec.structs import replace
from prometheus_client import Counter

from skywatch.base.errors import FormatError
from skywatch.cluster.logs import shard_log
from skywatch.cluster.node import Node
from skywatch.core.intake.records import TICK_S
from skywatch.formats import coverage
from skywatch.formats.steps import Position
from skywatch.live.delivery import heartbeat, source, steps
from skywatch.live.delivery.dispatching import Dispatching
from skywatch.live.delivery.excerpts import DELAYED_S, Excerpt, Query
from skywatch.live.delivery.forecasts import addressed
from skywatch.live.delivery.passes import PassCounter, add_up_days
from skywatch.live.delivery.region_cells import RegionCells
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.shards import ShardReader
from skywatch.live.delivery.spells import QUIET_S, Spells
from skywatch.storage.log import Log, Trimmed, Writer

POSITION_STEP_S = 15.0
"""With no alert to save, a position that has moved is saved this often. So a successor's alerts
wait for at most this much to be read again, which the shards' writers still have in memory."""
MAX_UNSAVED = 2000
"""Reading pauses while this many deliveries wait for the log."""
ABREAST_S = 3.0
"""A shard that is being caught up on waits this long after each excerpt for those further back.
Otherwise its incidents could close before the rest of their attack has opened."""
REVIEW_S = 1.0
"""Between looks at what is to be saved of spells and area events."""
UNSAVED_S = 2 * QUIET_S
"""A spell that fell silent this long before a step was saved in it, or before it."""

_ALERTS = Counter("skywatch_alerts", "Alerts saved", ["state"])
_EVENTS = Counter("skywatch_area_events", "Area events that opened or ended", ["kind", "state"])
_GAPS = Counter("skywatch_gap_notices", "Notices of gaps in coverage saved", ["state"])
_FAILURES = Counter("skywatch_area_event_failures", "Errors in following spells and area events")


@contextlib.contextmanager
def _sparing_alerts() -> Iterator[None]:
    """A successor would meet the same input, so an error here would stop every alert."""
    try:
        yield
    except Exception:
        _FAILURES.inc()
        structlog.get_logger().exception("could not follow spells and area events")


class Tenure:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._gaps: list[coverage.GapNotice] = []
        self._reached = [0.0]  # by shard, the time of the last tick taken
        self._judged = [0.0]  # and how far its input had got by then
        self._moved = False  # whether the position differs from the saved one
        self._behind: set[int] = set()  # shards that may have more ticks than have been taken
        self._news, self._room, self._took = asyncio.Event(), asyncio.Event(), asyncio.Event()

    @property
    def issued(self) -> float:
        """When the newest tick that has been read was issued."""
        return max(self._reached)

    async def run(self, log: Log, writer: Writer) -> None:
        self._state, step = await steps.recover(log, writer.last)
        self._state.number_above(self._node.registry.seq_floor)
        start = Position(0, [0] * self._node.layout.shard_counts[0])
        self._position = step.position if step else start
        self._passes = PassCounter(step.time + POSITION_STEP_S if step else 0.0)
        self._dispatching = Dispatching(self._state, _sparing_alerts)
        async with asyncio.TaskGroup() as group:
            if step and any(not each.ending for each in self._state.spells.values()):
                for shard, last in enumerate(step.position.numbers):
                    earlier = Spells(self._state.spells.values())
                    group.create_task(self._recall(earlier, self._reader(shard), last))
            group.create_task(self._read())
            group.create_task(self._review())
            group.create_task(self._locate_sources())
            group.create_task(self._forecast())
            group.create_task(self._passes.save(self._node.store))
            group.create_task(add_up_days(self._node.store))
            group.create_task(self._watch_coverage())
            await self._save(writer, step.time if step else 0.0)

    async def _recall(self, earlier: Spells, reader: ShardReader, last: int) -> None:
        """Add to the spells what the predecessor had read, up to that tick, and not yet saved."""
        after = max(last - round(UNSAVED_S / TICK_S), 0)
        while after < last:
            try:
                excerpt = await reader.read(Query(after, incidents=True))
            except Trimmed as trimmed:
                excerpt = Excerpt(trimmed.first - 1)
            except FormatError:  # no alert needs these ticks
                break
            for part in excerpt.parts:
                earlier.take(part.outcome, part.routes)
            after = excerpt.last
        self._dispatching.spells.recall(earlier)

    def _reader(self, shard: int) -> ShardReader:
        log = shard_log(self._position.generation, shard)
        return ShardReader(self._node.store, log, self._node.machine)

    async def _review(self) -> None:
        while True:
            await asyncio.sleep(REVIEW_S)
            if judged := max(self._judged):
                self._passes.take_affected(self._dispatching.spells.places(judged), judged)
            if self._dispatching.has_news():
                self._news.set()

    async def _locate_sources(self) -> None:
        watch = self._dispatching.watch
        while True:
            await asyncio.sleep(REVIEW_S)
            if name := next(iter(watch.outlooks.unfitted), None):
                with _sparing_alerts():
                    flights = await asyncio.to_thread(watch.outlooks.unfitted.pop(name))
                    watch.place_source(name, await asyncio.to_thread(source.fit, flights))

    async def _forecast(self) -> None:
        jobs, regions, version = self._dispatching.watch.outlooks.forecasts, Regions([]), -1
        while True:
            await asyncio.sleep(REVIEW_S)
            while name := next(iter(jobs), None):
                with _sparing_alerts():
                    warnings, registry = (
                        await asyncio.to_thread(jobs.pop(name)),
                        self._node.registry,
                    )
                    if warnings and version != registry.version:
                        version, operators = registry.version, [*registry.operators.values()]
                        regions = await asyncio.to_thread(Regions, operators, regions)
                    self._dispatching.warn(addressed(warnings, regions))

    async def _watch_coverage(self) -> None:
        gaps, regions = self._state.gaps, RegionCells()
        async with self._node.store.bus.subscribe(coverage.SUBJECT) as inbox:
            async for message in inbox:
                newest = coverage.decode_coverage([message, *inbox.drain()][-1].data)
                operators = [*self._node.registry.operators.values()]
                for operator, gap in await asyncio.to_thread(gaps.news, newest, operators, regions):
                    self._gaps.append(gaps.notify(operator, gap, self._state.floor))
                    self._news.set()

    async def _read(self) -> None:
        """Each shard at its own pace, but all of one generation before any of the next."""
        while True:
            shards = range(len(self._position.numbers))
            self._reached = [min(self._reached) for _ in shards]
            self._judged = [min(self._judged) for _ in shards]
            self._behind = set(shards)
            async with asyncio.TaskGroup() as group:
                readers = [group.create_task(self._read_to_seal(shard)) for shard in shards]
            self._position = self._position.successor(readers[0].result())

    async def _read_to_seal(self, shard: int) -> int:
        """Returns the next generation's number of shards."""
        reader, position = self._reader(shard), self._position
        while True:
            excerpt = await reader.read(Query(position.numbers[shard], incidents=True))
            while len(self._dispatching.deliveries) >= MAX_UNSAVED:
                self._room.clear()
                await self._room.wait()
            self._take(shard, excerpt)
            if excerpt.watermark.successors:
                return excerpt.watermark.successors
            if excerpt.more and self._node.now() - self._reached[shard] > DELAYED_S:
                await self._let_others_catch_up(self._reached[shard])

    async def _let_others_catch_up(self, time: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ABREAST_S):
                while any(self._reached[other] < time for other in self._behind):
                    self._took.clear()
                    await self._took.wait()

    def _take(self, shard: int, excerpt: Excerpt) -> None:
        for part in excerpt.parts:
            self._dispatching.take(part.outcome, part.routes)
            self._passes.take(part.outcome)
        self._moved |= excerpt.last > self._position.numbers[shard]
        self._position.numbers[shard] = excerpt.last
        self._reached[shard] = max(excerpt.watermark.issued, self._reached[shard])
        self._judged[shard] = max(excerpt.watermark.now, self._judged[shard])
        (self._behind.add if excerpt.more else self._behind.discard)(shard)
        self._took.set()
        if self.issued:
            self._dispatching.review(self.issued, min(self._judged))
        if self._dispatching.is_urgent:
            self._news.set()

    async def _save(self, writer: Writer, time: float) -> None:
        while True:
            now = self._node.now()
            through = min(*self._reached, min(self._judged) + DELAYED_S)
            if self._news.is_set() or (self._moved and now > time + POSITION_STEP_S):
                await self._save_step(writer, time := max(time, now))
            await heartbeat.Heartbeat(writer.last, through).send(self._node.store.bus)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(heartbeat.EVERY_S):
                    await self._news.wait()

    async def _save_step(self, writer: Writer, time: float) -> None:
        # Nothing is awaited before the append, so state, position and alerts agree.
        step = self._dispatching.step(time, self._position)
        step, self._gaps = replace(step, gaps=self._gaps, gap_seqs=self._state.gaps.seqs), []
        self._moved = False
        self._news.clear()
        self._room.set()
        await writer.append(steps.encode(step, self._state, writer.last + 1))
        for delivery in step.deliveries:
            _ALERTS.labels(delivery.alert.state).inc(not delivery.repeat)
        for notice in step.notices:
            is_new = not (notice.repeat or notice.event.merged_into)
            _EVENTS.labels(notice.event.kind, notice.event.state).inc(is_new)
        for told in step.gaps:
            _GAPS.labels(told.gap.state).inc()
