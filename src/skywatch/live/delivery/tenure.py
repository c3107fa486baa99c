"""One dispatcher's tenure of duty: from where the alert log ends, until it is deposed.

Its own loop only reads outcomes, makes alerts and saves steps. All else is a side job.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Awaitable, Callable
from copy import deepcopy
from functools import partial

from prometheus_client import Counter

from skywatch.cluster.node import Node
from skywatch.core.intake.records import TICK_S
from skywatch.formats import coverage
from skywatch.formats.reports import Passes
from skywatch.formats.steps import UNSAVED_S, Position, Watched
from skywatch.formats.warnings import AircraftWarning
from skywatch.live.delivery import heartbeat, passes, steps
from skywatch.live.delivery.alerting import Alerting
from skywatch.live.delivery.excerpts import Excerpt
from skywatch.live.delivery.forecasts import addressed
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.reading import POSITION_STEP_S, Reading
from skywatch.live.delivery.region_cells import RegionCells
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.saved import SavedAlerts, tell_saved
from skywatch.live.delivery.side_jobs import SideJobs
from skywatch.live.delivery.watcher import Report
from skywatch.live.delivery.watcher_link import Hosts, WatcherLink, opens_incidents
from skywatch.storage.log import Writer

MAX_UNSAVED = 2000
"""Reading pauses while this many deliveries wait for the log."""
NEWS_S = 1.0
"""Between steps that hold no alert and no notice."""
_MOST_PASSES = 120  # entries that wait for their ledger: an hour's

_ALERTS = Counter("skywatch_alerts", "Alerts saved", ["state"])
_EVENTS = Counter("skywatch_area_events", "Area events that opened or ended", ["kind", "state"])
_GAPS = Counter("skywatch_gap_notices", "Notices of gaps in coverage saved", ["state"])


class Tenure:
    def __init__(self, node: Node, hosts: Hosts) -> None:
        self._node, self._hosts, self._jobs = node, hosts, SideJobs(node)
        self._reading: Reading | None = None
        self._forecasts: dict[str, AircraftWarning] = {}  # by aircraft, yet to be addressed
        self._passes = deque[Passes](maxlen=_MOST_PASSES)
        self._news, self._room = asyncio.Event(), asyncio.Event()

    @property
    def issued(self) -> float:
        """When the newest tick that has been read was issued."""
        return self._reading.issued if self._reading else 0.0

    async def run(
        self, alerts: SavedAlerts, writer: Writer, page: Callable[[], Awaitable[None]]
    ) -> None:
        """The caller keeps `alerts` following the log."""
        node, jobs = self._node, self._jobs
        with writer.working():
            await alerts.reach(writer.last)
            state, step = alerts.state.copy(), alerts.step
        state.number_above(node.registry.seq_floor)
        start = Position(0, [0] * node.layout.shard_counts[0])
        position, time = deepcopy(step.position) if step else start, alerts.time
        earlier = [max(number - round(UNSAVED_S / TICK_S), 0) for number in position.numbers]
        first = Watched(Position(position.generation, earlier), time - UNSAVED_S, time, time)
        self._alerting = Alerting(state, alerts.watched or first)
        self._reading = reading = Reading(node, position, self._wait, self._take)
        self._watcher = WatcherLink(node, self._alerting, reading, jobs, self._take_report)
        async with asyncio.TaskGroup() as group:
            group.create_task(reading.run())
            for job, run in (
                (Job.EVENTS, partial(self._watcher.run, self._hosts)),
                (Job.WARNINGS, self._address_warnings),
                (Job.MAP, partial(passes.save, node.store, self._passes)),
                (Job.MAP, partial(passes.add_up_days, node.store)),
                (Job.GAPS, self._watch_coverage),
                (Job.PAGING, page),
            ):
                group.create_task(jobs.keep(job, run))
            await self._save(writer, reading, time)

    async def _wait(self, shard: int, excerpt: Excerpt) -> None:
        while len(self._alerting.unsaved.deliveries) >= MAX_UNSAVED:
            self._room.clear()
            await self._room.wait()
        if opens_incidents(excerpt):
            await self._watcher.let_name(shard, excerpt.last)

    def _take(self, excerpt: Excerpt) -> None:
        for part in excerpt.parts:
            self._alerting.take(part.outcome, part.routes)
        if any(part.outcome.incidents for part in excerpt.parts):
            self._alerting.tell()
        self._wake()

    def _take_report(self, report: Report) -> None:
        self._alerting.tell()
        self._forecasts |= {each.aircraft: each for each in report.findings.warnings}
        self._passes += report.passes
        self._wake()

    def _wake(self) -> None:
        unsaved = self._alerting.unsaved
        if unsaved.deliveries or unsaved.notices or unsaved.gaps:
            self._news.set()

    async def _address_warnings(self) -> None:
        regions, version = Regions([]), -1
        while True:
            await asyncio.sleep(NEWS_S)
            if not (warnings := [*self._forecasts.values()]):
                continue
            with self._jobs.owing(Job.WARNINGS):
                registry = self._node.registry
                if version != registry.version:
                    version, operators = registry.version, [*registry.operators.values()]
                    regions = await asyncio.to_thread(Regions, operators, regions)
                self._alerting.warn(await asyncio.to_thread(addressed, warnings, regions))
            done = set(warnings)  # newer ones may have come meanwhile
            self._forecasts = {n: each for n, each in self._forecasts.items() if each not in done}

    async def _watch_coverage(self) -> None:
        gaps, regions = self._alerting.state.gaps, RegionCells()
        async with self._node.store.bus.subscribe(coverage.SUBJECT) as inbox:
            async for message in inbox:
                with self._jobs.owing(Job.GAPS):
                    newest = coverage.decode_coverage([message, *inbox.drain()][-1].data)
                    operators = [*self._node.registry.operators.values()]
                    for told in await asyncio.to_thread(gaps.news, newest, operators, regions):
                        self._alerting.tell_gap(*told)
                self._wake()

    async def _save(self, writer: Writer, reading: Reading, time: float) -> None:
        saved, jobs = self._positions(reading), self._jobs.reached()
        while True:
            now, through = self._node.now(), reading.through
            has_news, has_moved = self._alerting.has_news, self._positions(reading) != saved
            is_due = self._news.is_set() or (has_news and abs(now - time) >= NEWS_S)
            is_due |= has_moved and now > time + POSITION_STEP_S
            if is_due or not has_news:  # so all that the jobs have done will be in the log
                jobs = self._jobs.reached()
            if is_due:
                saved = self._positions(reading)
                await self._save_step(writer, time := max(time, now), saved[0])
            self._jobs.raise_alarms(through)
            await heartbeat.Heartbeat(writer.last, through).send(self._node.store.bus, jobs)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(heartbeat.EVERY_S):
                    await self._news.wait()

    def _positions(self, reading: Reading) -> tuple[Position, Position | None]:
        watched = self._alerting.watched
        return deepcopy(reading.position), watched.position if watched else None

    async def _save_step(self, writer: Writer, time: float, position: Position) -> None:
        # Nothing is awaited before the append, so state, positions and alerts agree.
        step = self._alerting.step(time, position)
        self._news.clear()
        self._room.set()
        with writer.working():
            data = steps.encode(step, self._alerting.state, writer.last + 1)
            await writer.append(data)
        await tell_saved(self._node.store.bus, writer.last, data)
        for delivery in step.deliveries:
            _ALERTS.labels(delivery.alert.state).inc(not delivery.repeat)
        for notice in step.notices:
            is_new = not (notice.repeat or notice.event.merged_into)
            _EVENTS.labels(notice.event.kind, notice.event.state).inc(is_new)
        for told in step.gaps:
            _GAPS.labels(told.gap.state).inc()
