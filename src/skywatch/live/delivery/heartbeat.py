"""The dispatcher's signs of life. They go by the bus, so that an idle cluster writes nothing."""

import asyncio
import math
from collections import deque
from enum import Enum
from typing import Final, NamedTuple

from skywatch.base import edition
from skywatch.base.packing import pack, unpack
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.storage.log import Bus

FORMAT: Final = "heartbeat/1"
EVERY_S: Final = 0.5
SUBJECT: Final = "alerts.heartbeat"
_JOBS_FORMAT, _JOBS_SUBJECT = "side-jobs/1", "alerts.side-jobs"
_KEPT: Final = 64


class Job(Enum):
    """What a dispatcher does beside alerts."""

    EVENTS = "spells and area events"
    WARNINGS = "sources and warnings"
    MAP = "the map of interference"
    GAPS = "gaps in coverage"
    PAGING = "webhooks and pages"


class Heartbeat(NamedTuple):
    step: int  # the alert log holds, up to this step,
    through: float  # the alerts of every tick that was issued by this time, less any undue lag

    async def send(self, bus: Bus, jobs: dict[Job, float]) -> None:
        """`jobs` has the same time for those that may be further behind."""
        through = {job.name: time for job, time in jobs.items()}
        await bus.publish(_JOBS_SUBJECT, pack(_JOBS_FORMAT, _JobsBeat(*self, through)))
        await bus.publish(SUBJECT, pack(FORMAT, self))


class _JobsBeat(NamedTuple):
    step: int
    through: float
    jobs: dict[str, float]


class Heartbeats:
    def __init__(self, alerts: SavedAlerts) -> None:
        self._alerts = alerts
        self._heard: deque[Heartbeat] = deque(maxlen=_KEPT)
        self._jobs: deque[_JobsBeat] = deque(maxlen=_KEPT)
        self._known: dict[Job | None, float] = {}
        self._known_at = -1  # the step for which that holds

    async def follow(self, bus: Bus) -> None:
        async def follow_jobs() -> None:
            async with bus.subscribe(_JOBS_SUBJECT) as inbox:
                async for message in inbox:
                    self._jobs.append(unpack(_JOBS_FORMAT, message.data, _JobsBeat))
                    self._known_at = -1

        async with asyncio.TaskGroup() as group, bus.subscribe(SUBJECT) as inbox:
            group.create_task(follow_jobs())
            group.create_task(self._alerts.listen(bus))
            async for message in inbox:
                self._heard.append(unpack(FORMAT, message.data, Heartbeat))
                self._known_at = -1

    def through(self, job: Job | None = None) -> float:
        """This process has the alerts, or that job's work, for every tick issued by this time."""
        if self._known_at != (number := self._alerts.number):
            self._known, self._known_at = {}, number
        if job not in self._known:
            self._known[job] = self._work_through(job) if job else self._alerts_through()
        return self._known[job]

    def _alerts_through(self) -> float:
        held = (each.through for each in self._heard if each.step <= self._known_at)
        return max(held, default=-math.inf)

    def _work_through(self, job: Job) -> float:
        """A dispatcher of 0.6 tells of no jobs, as it does them all in step with its alerts."""
        told = max((each.through for each in self._jobs), default=-math.inf)
        if edition.in_force < 4 and told < self.through() - 2 * EVERY_S:
            return self.through()
        held = (each for each in self._jobs if each.step <= self._known_at)
        times = (min(each.through, each.jobs.get(job.name, math.inf)) for each in held)
        return max(times, default=-math.inf)
