"""The work that a dispatcher does beside alerts. None of it may end a tenure, or fail unseen."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from typing import Final

from prometheus_client import Counter

from skywatch.cluster.node import Node
from skywatch.live.delivery.heartbeat import Job

LATE_S: Final = 20.0
"""A job that is this far behind the alerts raises an alarm. Its answers say `delayed` sooner."""
ALARM_S: Final = 60.0
"""After a failure."""
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.5, 15.0

_FAILURES = Counter("skywatch_area_event_failures", "Errors in the dispatcher's side jobs")


class SideJobs:
    def __init__(self, node: Node) -> None:
        self._node, self._began = node, node.now()
        self.through: dict[Job, float] = {}  # how far the watcher has got with each of its jobs
        self._owed: dict[Job, float] = {}  # since when each has had work in hand here
        self._failed: dict[Job, tuple[float, str]] = {}

    async def keep(self, job: Job, run: Callable[[], Awaitable[None]]) -> None:
        """Runs it, and again after each failure."""
        pause_s = _FIRST_PAUSE_S
        try:
            while True:
                began = self._node.now()
                try:
                    await run()
                except* Exception as errors:
                    self._node.log.exception("a side job failed", job=job.value)
                    self.fail(job, repr(errors.exceptions[0]))
                has_lasted = self._node.now() - began > 2 * ALARM_S
                pause_s = _FIRST_PAUSE_S if has_lasted else min(2 * pause_s, _LONGEST_PAUSE_S)
                await asyncio.sleep(pause_s)
        finally:
            self._node.alarms.pop(job.value, None)

    @contextlib.contextmanager
    def owing(self, job: Job) -> Iterator[None]:
        """The job is behind from now on, until such a block ends without an error."""
        self._owed.setdefault(job, self._node.now())
        yield
        self._owed.pop(job, None)

    def reached(self) -> dict[Job, float]:
        """Until when each has done its work. One that is left out owes none."""
        return self.through | {j: min(t, self.through.get(j, t)) for j, t in self._owed.items()}

    def fail(self, job: Job, why: str) -> None:
        _FAILURES.inc()
        self._failed[job] = self._node.now(), why

    def raise_alarms(self, through: float) -> None:
        """Alerts have got as far as `through`."""
        reached = self.reached()
        for job in Job:
            when, why = self._failed.get(job, (0.0, ""))
            behind_s = through - max(reached.get(job, through), self._began)
            if when > self._node.now() - ALARM_S:
                self._node.alarms[job.value] = f"the work on {job.value} has failed: {why}"
            elif behind_s > LATE_S:
                self._node.alarms[job.value] = f"the work on {job.value} is {behind_s:.0f} s behind"
            else:
                self._node.alarms.pop(job.value, None)
