"""Cluster time: Unix seconds that never go back, and that one machine's wrong clock cannot move.

It is the machine's uptime plus an offset. The machine's supervisor steers the offset and shares it
through a small mapped file, so all of a machine's nodes agree, also across their own restarts.
"""

import asyncio
import ctypes
import math
import mmap
import statistics
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Final

SLEW_S_PER_S: Final = 0.001
SKEW_ALARM_S: Final = 0.5
_TIMEX_BYTES: Final = 256  # room for the kernel's `struct timex`
_TIME_ERROR: Final = 5


def uptime() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def is_synchronised() -> bool:
    """Whether NTP or the like keeps the wall clock. Setting it by hand clears the kernel's flag."""
    only_reading = ctypes.create_string_buffer(_TIMEX_BYTES)
    return 0 <= int(ctypes.CDLL(None).adjtimex(only_reading)) < _TIME_ERROR


class Clock:
    def __init__(self, folder: Path) -> None:
        path = folder / "run" / "clock"
        path.parent.mkdir(exist_ok=True)
        with path.open("a+b") as file:
            file.truncate(16)
            shared = memoryview(mmap.mmap(file.fileno(), 16)).cast("d")
        self._offset, self._leapt_at = shared[:1], shared[1:]

    def now(self) -> float:
        return uptime() + self._offset[0]

    def leapt_at(self) -> float:
        """When wall clocks last set it anew. Times from before then are on another scale."""
        return self._leapt_at[0]

    def note_leap(self, time: float) -> None:
        self._leapt_at[0] = time

    @property
    def is_set(self) -> bool:
        return not math.isnan(self._offset[0])

    def unset(self) -> None:
        self._offset[0] = math.nan

    async def wait_until_set(self) -> None:
        while not self.is_set:
            await asyncio.sleep(0.05)

    def adopt(self, now: float) -> None:
        """Once nodes run, only ever a later time."""
        self._offset[0] = now - uptime()

    def steer(self, errors_s: Sequence[float], elapsed_s: float) -> None:
        """Slew towards the median of the machines' wall clocks, each given as its lead over us."""
        middle = (statistics.median_low(errors_s), statistics.median_high(errors_s))
        limit = SLEW_S_PER_S * elapsed_s
        self._offset[0] += max(-limit, min(limit, min(middle, key=abs)))
