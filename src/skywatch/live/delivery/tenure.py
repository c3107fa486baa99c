"""One dispatcher's tenure of duty: from where the alert log ends, until it is deposed."""

import asyncio
import contextlib

from msgspec.structs import replace
from prometheus_client import Counter

from skywatch.base.errors import FormatError
from skywatch.cluster.logs import shard_log
from skywatch.cluster.node import Node
from skywatch.core.intake.records import TICK_S
from skywatch.formats import coverage
from skywatch.formats.alerts import Delivery, Jam, Notice
from skywatch.formats.reports import Account
from skywatch.formats.steps import Position, Step, encode_step
from skywatch.live.delivery import heartbeat
from skywatch.live.delivery.excerpts import DELAYED_S, Excerpt, Query
from skywatch.live.delivery.fixes import Fixes
from skywatch.live.delivery.flights import UNSAVED_S, Flights
from skywatch.live.delivery.jamming import JamWatch
from skywatch.live.delivery.passes import PassCounter
from skywatch.live.delivery.region_cells import RegionCells
from skywatch.live.delivery.shards import ShardReader
from skywatch.live.delivery.steps import CHECKPOINT_STEPS, recover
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
"""Between looks at the flights that are affected."""

_ALERTS = Counter("skywatch_alerts", "Alerts saved", ["state"])


class Tenure:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._unsaved: list[Delivery] = []
        self._notices: list[Notice] = []
        self._jams: list[Jam] = []
        self._gaps: list[coverage.GapNotice] = []
        self._accounts: list[Account] = []
        self._watch = JamWatch()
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
        self._state, step = await recover(log, writer.last)
        self._state.number_above(self._node.registry.seq_floor)
        start = Position(0, [0] * self._node.layout.shard_counts[0])
        self._position = step.position if step else start
        self._passes = PassCounter(step.time + POSITION_STEP_S if step else 0.0)
        going_on = self._state.areas.going_on
        members = [each for each in self._state.incidents() if going_on(each.latest.area_event)]
        self._flights = Flights(members)
        async with asyncio.TaskGroup() as group:
            if step and any(map(going_on, self._state.areas.events)):
                for shard, last in enumerate(step.position.numbers):
                    reader = self._reader(shard)
                    group.create_task(self._recall(Flights(members), reader, last, step.time))
            group.create_task(self._read())
            group.create_task(self._keep_accounts())
            group.create_task(self._passes.save(self._node.store))
            group.create_task(self._watch_coverage())
            await self._save(writer, step.time if step else 0.0)

    async def _recall(self, flights: Flights, reader: ShardReader, last: int, time: float) -> None:
        """Account for what the predecessor had read, up to that tick, and not yet accounted for."""
        after = max(last - round(UNSAVED_S / TICK_S), 0)
        while after < last:
            try:
                excerpt = await reader.read(Query(after, incidents=True))
            except Trimmed as trimmed:
                excerpt = Excerpt(trimmed.first - 1)
            except FormatError:  # no alert needs these ticks
                break
            for part in excerpt.parts:
                flights.take(part.outcome, part.routes)
            after = excerpt.last
        self._accounts += flights.review(self._state.areas, Fixes(), time)

    def _reader(self, shard: int) -> ShardReader:
        log = shard_log(self._position.generation, shard)
        return ShardReader(self._node.store, log, self._node.machine)

    async def _keep_accounts(self) -> None:
        while True:
            await asyncio.sleep(REVIEW_S)
            if judged := max(self._judged):
                self._accounts += self._flights.review(self._state.areas, self._watch, judged)
                self._passes.take_affected(self._flights.places(judged), judged)
            if self._accounts:
                self._news.set()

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
            while len(self._unsaved) >= MAX_UNSAVED:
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
            self._deliver(self._state.dispatch(part.outcome, part.routes))
            self._flights.take(part.outcome, part.routes)
            self._passes.take(part.outcome)
            self._watch.take(part.outcome, part.routes)
        self._moved |= excerpt.last > self._position.numbers[shard]
        self._position.numbers[shard] = excerpt.last
        before = min(self._reached)
        self._reached[shard] = max(excerpt.watermark.issued, self._reached[shard])
        self._judged[shard] = max(excerpt.watermark.now, self._judged[shard])
        (self._behind.add if excerpt.more else self._behind.discard)(shard)
        self._took.set()
        if self.issued:
            jams, moved = self._watch.look(self._state, self.issued, min(self._judged))
            self._jams += jams
            self._deliver(moved)
        if (through := min(self._reached)) and (excerpt.parts or int(through) > int(before)):
            behind_s, respites = through - min(self._judged), self._watch.respites
            self._notices += self._state.review(through, behind_s, self.issued, respites)
        if self._unsaved or self._notices or self._jams:
            self._news.set()

    def _deliver(self, deliveries: list[Delivery]) -> None:
        self._unsaved += deliveries
        self._flights.take_alerts(deliveries)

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
        deliveries, self._unsaved = self._unsaved, []
        notices, self._notices = self._notices, []
        jams, self._jams = self._jams, []
        state = None if (writer.last + 1) % CHECKPOINT_STEPS else self._state
        seqs, notice_seqs = self._state.seqs, self._state.areas.seqs
        step = Step(time, self._position, deliveries, seqs, state, notices, notice_seqs, jams)
        step = replace(
            step, gaps=self._gaps, gap_seqs=self._state.gaps.seqs, accounts=self._accounts
        )
        self._gaps, self._accounts = [], []
        self._moved = False
        self._news.clear()
        self._room.set()
        await writer.append(encode_step(step))
        for delivery in deliveries:
            _ALERTS.labels(delivery.alert.state).inc(not delivery.repeat)
