"""Sets this machine's share of cluster time, and keeps it near the machines' median wall clock.

Only the machines that store are asked, so the cost to each machine does not grow with their number.
"""

import asyncio
import math
import statistics
import sys
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Final

import structlog
from msgspec.structs import replace

from skywatch.base.children import dying_with_parent
from skywatch.cluster.clock import SKEW_ALARM_S, Clock, is_synchronised, uptime
from skywatch.cluster.config import Config, Machine
from skywatch.cluster.health import Clocks
from skywatch.cluster.supervision.peers import Supervisors
from skywatch.cluster.supervision.time_bound import TimeBound

EVERY_S: Final = 2.0
EXCHANGES: Final = 5
GOOD_ROUND_TRIP_S: Final = 0.005
"""Over the last reading's, so that a far machine too is usually asked once."""
LONGEST_ROUND_TRIP_S: Final = 0.5
LEAST_STEP_S: Final = LONGEST_ROUND_TRIP_S / 2  # which a reading can be out by
DISPUTE_S: Final = 1800.0
"""Time does not start again so much later than a clock that may be right. It could not go back."""
SETTLED_S: Final = 10.0
"""A machine that disputed it must be silent this long, so that a lost answer settles nothing."""
BOOTING_S: Final = 60.0
"""Until so long after a boot, time starts only from a synchronised clock. NTP may be on its way."""
_POLL_S: Final = 0.1

_log = structlog.get_logger()


async def time_in_logs(folder: Path) -> float:
    """Waits for a majority of storage."""
    while True:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-P", "-m", "skywatch.formats.reached", folder),
            stdout=asyncio.subprocess.PIPE,
            process_group=0,  # Ctrl-C is for the supervisor
            preexec_fn=dying_with_parent(),
        )
        try:
            output, _ = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
        if not process.returncode:
            return float(output.splitlines()[-1])
        await asyncio.sleep(EVERY_S)


class Timekeeper:
    def __init__(self, config: Callable[[], Config], peers: Supervisors) -> None:
        self._config = config
        self._peers = peers
        self._clock = Clock(config().folder)
        self._last_offset = self._clock.now() - uptime()  # means nothing if it has booted since
        self._clock.unset()
        self._has_guessed = False  # it started the time with no majority of clocks that agreed
        self._bound = TimeBound(config().folder)
        self.problem: str | None = None  # why it waits for an administrator
        self._disputed_at = -math.inf
        self._last_trips_s: dict[str, float] = {}  # of the last reading of each machine

    @property
    def _stores(self) -> bool:
        config = self._config()
        return config.machine in (None, *config.layout.servers)

    def _counted(self, offsets: list[Clocks]) -> list[Clocks]:
        """Without this machine's own, if the others do not count it and any of them answers."""
        return offsets if self._stores else offsets[1:] or offsets

    def read(self) -> Clocks:
        cluster = self._clock.now() if self._clock.is_set else None
        facts = self._bound.inherited, is_synchronised(), self._clock.leapt_at()
        return Clocks(time.time(), cluster, *facts)

    async def keep(self, in_logs: Callable[[Path], Awaitable[float]] = time_in_logs) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._bound.keep_ahead_of(self._clock))
            await self._set(in_logs)
            await self._follow()

    async def _follow(self) -> None:
        while True:
            offsets = await self._offsets()
            self._catch_up(offsets)
            self._mend_guess([uptime() + wall for wall in _walls(offsets)])
            own = self._clock.now() - uptime()
            self._clock.steer([wall - own for wall in _walls(self._counted(offsets))], EVERY_S)
            await asyncio.sleep(EVERY_S)

    async def _set(self, in_logs: Callable[[Path], Awaitable[float]]) -> None:
        """Take the time of machines that are running already, or else start it again."""
        reached: asyncio.Future[float] | None = None
        try:
            while not self._clock.is_set:
                offsets = await self._offsets()
                if running := [each.cluster for each in offsets if each.cluster is not None]:
                    self._clock.note_leap(max(each.leapt_at for each in offsets))
                    self._clock.adopt(uptime() + statistics.median_low(running))
                    self._catch_up(offsets)
                    return
                reached = reached or asyncio.ensure_future(in_logs(self._config().folder))
                is_due = uptime() > BOOTING_S or any(each.is_synchronised for each in offsets)
                if self._config().machine is None or (len(offsets) > 1 and is_due and self._stores):
                    walls = [uptime() + wall for wall in _walls(offsets)]
                    if reached.done():
                        self._start_unless_disputed(walls, reached.result())
                    else:
                        self._start_if_logs_cannot_matter(walls, [each.bound for each in offsets])
                await asyncio.sleep(_POLL_S)
        finally:
            self.problem = None
            if reached:
                reached.cancel()

    def _start_if_logs_cannot_matter(self, walls: list[float], bounds: list[float | None]) -> None:
        """Storage may take a minute after a power cut, and ingest nodes take no feeders till then.

        This starts only at the time that any logs within these bounds would lead to. A majority
        whose clocks agree will do: one of them took each commit, and the rest cannot outvote them.
        """
        config, start = self._config(), statistics.median_low(walls)
        all_answer = config.machine is None or len(walls) >= len(config.layout.servers)
        is_past_logs = all(bound is not None and bound <= start for bound in bounds)
        is_settled = all_answer or self._agreed(walls) is not None
        if is_settled and is_past_logs and start - min(walls) <= DISPUTE_S:
            self._start(start, walls)

    def _start_unless_disputed(self, walls: list[float], reached: float) -> None:
        """One clock that stood still through a long stop reads like two that leapt in a short one.

        A new cluster has no logs to tell a clock that may be right from one that cannot be.
        """
        start = _starting_time(walls, reached)
        earliest = min((wall for wall in walls if wall >= reached > 0), default=start)
        all_answer = len(walls) >= len(self._config().layout.servers)
        if start - earliest > DISPUTE_S:
            if not self.problem:
                self.problem = (
                    f"the machines' clocks disagree by {(start - earliest) / 3600:.1f} hours about "
                    "how long the cluster was stopped. It starts once you set the wrong clocks, "
                    "or stop the machine whose clock is slow"
                )
                _log.error("waiting for an administrator", problem=self.problem)
            self._disputed_at = uptime()
        elif all_answer or uptime() > self._disputed_at + SETTLED_S:
            self._start(start, walls)

    def _start(self, start: float, walls: list[float]) -> None:
        if not abs(start - uptime() - self._last_offset) < LEAST_STEP_S:
            self._clock.note_leap(start)
        self._clock.adopt(start)
        self._last_offset, self._has_guessed = start - uptime(), self._agreed(walls) is None

    def _mend_guess(self, walls: list[float]) -> None:
        """Start it again, as the clocks would have that now agree. The others then catch up."""
        if self._has_guessed and (agreed := self._agreed(walls)) is not None:
            self._has_guessed = False
            if SKEW_ALARM_S < agreed - self._clock.now() <= DISPUTE_S:
                self._start(agreed, walls)

    def _agreed(self, walls: list[float]) -> float | None:
        """The time on which a majority of the machines that store agree."""
        walls, others = sorted(walls), len(self._config().layout.servers) // 2
        spans = zip(walls, walls[others:], strict=False)
        return next((first for first, last in spans if last - first < SKEW_ALARM_S), None)

    def _catch_up(self, offsets: list[Clocks]) -> None:
        """A machine that was paused steps to a time that another has, and a majority bear out."""
        own, *others = offsets
        now = self._clock.now() - uptime()
        running = [(each.wall, each.cluster) for each in others if each.cluster]
        running += [(own.wall, now)] * self._stores
        latest = sorted(map(max, running), reverse=True)
        majority = len(self._config().layout.servers) // 2 + 1
        if len(running) >= majority:
            target = min(max(cluster for _, cluster in running), latest[majority - 1])
            if target > now + LEAST_STEP_S:
                self._clock.adopt(uptime() + target)
        leaps = (each.leapt_at for each in others if each.leapt_at < self._clock.now())
        self._clock.note_leap(max([self._clock.leapt_at(), *leaps]))

    async def _offsets(self) -> list[Clocks]:
        """The clocks of every machine that answers, this one's too, less this one's uptime.

        Their bounds stay as they are.
        """
        config = self._config()
        storing = (each for each in config.other_machines if each.name in config.layout.servers)
        answers = await asyncio.gather(*map(self._offset, storing))
        own = Clocks(time.time() - uptime(), None, self._bound.inherited, is_synchronised())
        return [own, *filter(None, answers)]

    async def _offset(self, machine: Machine) -> Clocks | None:
        """From the quickest of a few exchanges: a slow one, as with a handshake, is lopsided."""
        best, best_trip_s = None, LONGEST_ROUND_TRIP_S
        for _ in range(EXCHANGES):
            asked = uptime()
            clocks = await self._peers.ask_machine(machine, "/clocks", Clocks)
            if clocks is None:
                break
            if (trip_s := uptime() - asked) < best_trip_s:
                middle, best_trip_s = asked + trip_s / 2, trip_s
                cluster = clocks.cluster and clocks.cluster - middle
                best = replace(clocks, wall=clocks.wall - middle, cluster=cluster)
            if best_trip_s < self._last_trips_s.get(machine.name, 0.0) + GOOD_ROUND_TRIP_S:
                break
        self._last_trips_s[machine.name] = best_trip_s if best else 0.0
        return best


def _walls(clocks: list[Clocks]) -> list[float]:
    """If any is synchronised, those that are not count as agreeing with the ones that are."""
    kept = [each.wall for each in clocks if each.is_synchronised]
    return [
        statistics.median_low(kept) if kept and not each.is_synchronised else each.wall
        for each in clocks
    ]


def _starting_time(walls: list[float], reached: float) -> float:
    """Never before the logs. Of two clocks the earlier is safer: time can only slew back.

    If most clocks are before the logs, either they are wrong or the logs are ahead. Then another
    clock is believed only if it is nearer to the logs than they are.
    """
    middle = statistics.median_low(walls)
    if middle >= reached:
        return middle
    possible = min((wall for wall in walls if wall >= reached), default=reached)
    return possible if len(walls) == 2 or possible - reached < reached - middle else reached
