"""The dispatcher's side of its watcher: it reads the shards for it, and hands on its findings."""

import asyncio
import contextlib
import sys
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from copy import deepcopy
from typing import Final, Protocol, TypeAlias

from msgspec.structs import replace

from skywatch.base import edition
from skywatch.base.children import LENGTH, dying_with_parent
from skywatch.base.packing import pack, unpack
from skywatch.cluster.health import WATCHER
from skywatch.cluster.node import Node
from skywatch.formats.steps import Position
from skywatch.live.delivery.alerting import Alerting
from skywatch.live.delivery.excerpts import Excerpt, Part
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.reading import POSITION_STEP_S, Reading
from skywatch.live.delivery.side_jobs import SideJobs
from skywatch.live.delivery.spells import SAVED_WITHIN_S
from skywatch.live.delivery.watcher import FORMAT, Report, Start, Turn

NAMING_S: Final = 0.2
"""The most that an alert waits to name its area event. None waits for a turn that is overdue."""
HUNG_S: Final = 20.0
"""A watcher that takes longer over one turn is replaced. Its successor has twice as long."""
TURN_S: Final = 0.3
"""Between turns, unless an alert waits or a turn is full."""
TURN_BYTES: Final = 1 << 20
_MOST_MISSED: Final = 32
_WATCHERS_JOBS: Final = Job.EVENTS, Job.WARNINGS, Job.MAP

Ask: TypeAlias = Callable[[bytes], Awaitable[bytes]]


class Hosts(Protocol):
    async def prepare(self) -> object:
        """Get the next one ready."""

    def next(self) -> contextlib.AbstractAsyncContextManager[Ask]:
        """A new watcher, which ends with the block."""


class Processes:
    """Keeps one started, since loading takes seconds, and a takeover has none to spare."""

    def __init__(
        self, facts: dict[str, float | str], role: str = WATCHER, greeting: bytes = b""
    ) -> None:
        """`facts` are the node's, by which `status` lists it. Each is sent any `greeting` first."""
        self._facts, self._role, self._greeting = facts, role, greeting
        self._spare: asyncio.subprocess.Process | None = None
        self._starting, self._is_in_use = asyncio.Lock(), False

    def is_wanted(self) -> bool:
        return True

    async def prepare(self) -> asyncio.subprocess.Process:
        async with self._starting:
            if not self._spare or self._spare.returncode is not None:
                pipe = asyncio.subprocess.PIPE
                command = sys.executable, "-P", "-m", f"{__package__}.{self._role}"
                self._spare = await asyncio.create_subprocess_exec(
                    *command, stdin=pipe, stdout=pipe, preexec_fn=dying_with_parent()
                )
                self._facts[f"{self._role}_pid"] = str(self._spare.pid)
                if self._greeting:
                    _send(self._spare, self._greeting)
            return self._spare

    async def keep_spare(self) -> None:
        while True:
            if self.is_wanted() and not self._is_in_use:
                with contextlib.suppress(OSError):  # the job that needs it will raise the alarm
                    await self.prepare()
            await asyncio.sleep(1)

    @contextlib.asynccontextmanager
    async def next(self) -> AsyncIterator[Ask]:
        self._is_in_use = True
        process, self._spare = await self.prepare(), None

        async def ask(request: bytes) -> bytes:
            assert process.stdout
            _send(process, request)
            (length,) = LENGTH.unpack(await process.stdout.readexactly(LENGTH.size))
            return await process.stdout.readexactly(length)

        try:
            yield ask
        finally:
            self._facts.pop(f"{self._role}_pid", None)
            self._is_in_use = False
            await _end(process)

    async def aclose(self) -> None:
        if self._spare:
            await _end(self._spare)


def _send(process: asyncio.subprocess.Process, request: bytes) -> None:
    assert process.stdin
    process.stdin.write(LENGTH.pack(len(request)) + request)


async def _end(process: asyncio.subprocess.Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
    await process.communicate()


class WatcherLink:
    def __init__(
        self,
        node: Node,
        alerting: Alerting,
        alerts: Reading,
        jobs: SideJobs,
        take: Callable[[Report], None],
    ) -> None:
        """`take` is given each report once `alerting` has learned of its findings."""
        self._node, self._alerting, self._alerts = node, alerting, alerts
        self._jobs, self._take = jobs, take
        self._parts: list[Part] = []
        self._size, self._patience_s = 0, HUNG_S
        self._answered = Position(-1, [])
        self._asked_at: float | None = None  # while a turn goes on
        self._due, self._turned = asyncio.Event(), asyncio.Event()
        jobs.through |= dict.fromkeys(_WATCHERS_JOBS, 0.0)

    async def let_name(self, shard: int, number: int) -> None:
        """Gives it a moment to find the events of the alerts up to this tick."""
        generation = self._alerts.position.generation
        with contextlib.suppress(TimeoutError):
            began = self._asked_at or asyncio.get_running_loop().time()
            async with asyncio.timeout_at(began + NAMING_S):
                while not self._answered.has_passed(generation, shard, number):
                    await self._turned.wait()

    async def run(self, hosts: Hosts) -> None:
        """One watcher's life. It goes on from what has been saved, or is about to be."""
        watched, state = self._alerting.watched, self._alerting.state
        assert watched
        self._parts, self._size, self._answered = [], 0, Position(-1, [])
        reading = Reading(self._node, deepcopy(watched.position), self._wait, self._gather)
        reading.skips_trimmed = True
        counted = watched.looked and watched.looked + POSITION_STEP_S
        async with hosts.next() as ask, asyncio.TaskGroup() as group:
            await self._ask(ask, Start(state, watched.judged, watched.looked, counted))
            group.create_task(reading.run())
            marks = deque[tuple[float, Position]](maxlen=64)  # places that it may go on from
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(TURN_S):
                        await self._due.wait()
                await self._turn(ask, reading, marks)

    async def _turn(self, ask: Ask, reading: Reading, marks: deque[tuple[float, Position]]) -> None:
        turn = Turn(self._parts, reading.issued, reading.judged, edition.in_force)
        position, through, skipped = deepcopy(reading.position), reading.through, reading.skipped_to
        self._parts, self._size = [], 0
        self._due.clear()
        report = unpack(FORMAT, await self._ask(ask, turn), Report)
        if report.ahead_s > HUNG_S + self._patience_s:
            self._patience_s *= 2
            raise TimeoutError("a source's fit or a forecast has not ended")
        watched = self._alerting.watched
        assert watched
        if turn.now >= (marks[-1][0] + 1 if marks else 1):
            marks.append((turn.now, position))
        # A successor has only the incidents that alerts have opened, and must read the others.
        while marks and marks[0][0] <= min(turn.judged, self._alerts.judged) - SAVED_WITHIN_S:
            passed, settled = marks.popleft()
            watched = replace(watched, position=settled, passed=passed)
        if skipped > max([watched.judged, *(until for _, until in watched.missed)]):
            missed = [*watched.missed[1 - _MOST_MISSED :], (watched.judged, skipped)]
            watched = replace(watched, missed=missed)
            self._jobs.fail(Job.EVENTS, "ticks were trimmed before their spells were read")
        judged, looked = max(watched.judged, turn.judged), max(watched.looked, turn.now)
        self._alerting.watched = replace(watched, judged=judged, looked=looked)
        self._alerting.learn(report.findings)
        self._take(report)
        for job in report.failures:
            self._jobs.fail(job, "the watcher's log has the error")
        for job in _WATCHERS_JOBS:
            if not report.owed & {job, Job.EVENTS}:
                self._jobs.through[job] = through
        self._answered, turned, self._turned = position, self._turned, asyncio.Event()
        turned.set()

    async def _ask(self, ask: Ask, request: Start | Turn) -> bytes:
        self._asked_at = asyncio.get_running_loop().time()
        try:
            async with asyncio.timeout(self._patience_s):
                answer = await ask(pack(FORMAT, request))
        except TimeoutError:
            self._patience_s *= 2
            raise TimeoutError("the watcher has not answered") from None
        self._asked_at = None
        return answer

    async def _wait(self, _shard: int, _excerpt: Excerpt) -> None:
        while self._size >= TURN_BYTES:
            await self._turned.wait()

    def _gather(self, excerpt: Excerpt) -> None:
        self._parts += excerpt.parts
        self._size += excerpt.size
        if self._size >= TURN_BYTES or excerpt.more or opens_incidents(excerpt):
            self._due.set()


def opens_incidents(excerpt: Excerpt) -> bool:
    return any(e.state == "opened" for part in excerpt.parts for e in part.outcome.incidents)
