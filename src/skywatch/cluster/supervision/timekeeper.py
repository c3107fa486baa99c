"""Sets this machine's share of cluster time, and keeps it near the machines' median wall clock."""

import asyncio
import statistics
import time
from collections.abc import Callable
from typing import Final

from skywatch.cluster.clock import SKEW_ALARM_S, Clock, uptime
from skywatch.cluster.config import Config, Machine
from skywatch.cluster.health import Clocks
from skywatch.cluster.supervision.peers import Supervisors

EVERY_S: Final = 1.0
STEERS_PER_READING: Final = 10  # a reading asks every machine, and clocks drift slowly
WAIT_FOR_UMPIRE_S: Final = 30.0
EXCHANGES: Final = 5
GOOD_ROUND_TRIP_S: Final = 0.005
LONGEST_ROUND_TRIP_S: Final = 0.5


class Timekeeper:
    def __init__(self, config: Callable[[], Config], peers: Supervisors) -> None:
        self._config = config
        self._peers = peers
        self._clock = Clock(config().folder)
        self._is_set = False

    def read(self) -> Clocks:
        return Clocks(time.time(), self._clock.now() if self._is_set else None)

    async def set(self) -> None:
        """Take the time of machines that are running already, or else agree on one."""
        began = uptime()
        while True:
            offsets = await self._offsets()
            running = [each.cluster for each in offsets if each.cluster is not None]
            walls = [each.wall for each in offsets]
            agreed = len(walls) > 2 or (len(walls) == 2 and abs(walls[0] - walls[1]) < SKEW_ALARM_S)
            waited = len(walls) == 2 and uptime() - began > WAIT_FOR_UMPIRE_S
            if running or agreed or waited or self._config().machine is None:
                self._clock.adopt(uptime() + statistics.median_low(running or walls))
                self._is_set = True
                return
            await asyncio.sleep(EVERY_S / 4)

    async def steer(self) -> None:
        while True:
            offsets = await self._offsets()
            for _ in range(STEERS_PER_READING):
                await asyncio.sleep(EVERY_S)
                own = self._clock.now() - uptime()
                self._clock.steer([each.wall - own for each in offsets], EVERY_S)

    async def _offsets(self) -> list[Clocks]:
        """The clocks of every machine that answers, this one's too, less this one's uptime."""
        answers = await asyncio.gather(*map(self._offset, self._config().other_machines))
        return [Clocks(time.time() - uptime(), None), *filter(None, answers)]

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
                best = Clocks(clocks.wall - middle, clocks.cluster and clocks.cluster - middle)
            if best_trip_s < GOOD_ROUND_TRIP_S:
                break
        return best
