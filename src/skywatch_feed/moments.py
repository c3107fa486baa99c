"""How long ago a frame was heard, by a clock that cannot step.

A volunteer's computer often has no clock of its own, so its wall clock jumps when NTP answers.
That clock is used only across a reboot, and an age that rests on it is not sure.
"""

import secrets
import time
import uuid
from pathlib import Path
from typing import NamedTuple

_UPTIME = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)  # Linux's runs on in a suspend


class Moment(NamedTuple):
    boot: int
    uptime_s: float
    wall: float

    def until(self, later: "Moment") -> float:
        same = self.boot == later.boot
        return max(later.uptime_s - self.uptime_s if same else later.wall - self.wall, 0.0)


class Clock:
    def __init__(self, resumed: Moment | None = None) -> None:
        """`resumed` is when the newest piece that an earlier run left was heard."""
        try:
            self._boot = uuid.UUID(Path("/proc/sys/kernel/random/boot_id").read_text().strip()).int
        except OSError:
            self._boot = secrets.randbits(64)
        self._boot &= (1 << 64) - 1
        self._resumed, self._began_s = resumed, self.now().uptime_s

    def now(self) -> Moment:
        return Moment(self._boot, time.clock_gettime(_UPTIME), time.time())

    def age_s(self, heard: Moment, now: Moment) -> float:
        """Pieces of an earlier boot keep their spacing, whatever the wall clock says."""
        if heard.boot == now.boot:
            return heard.until(now)
        running_s, newest = now.uptime_s - self._began_s, self._resumed or heard
        began = Moment(now.boot, self._began_s, now.wall - running_s)
        return heard.until(newest) + newest.until(began) + running_s
