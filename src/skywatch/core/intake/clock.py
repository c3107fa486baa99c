"""What the 48 bits of a Beast timestamp can mean."""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.core.intake.records import CLOCKED, GPS_CLOCK

COUNTS_PER_S: Final = 12_000_000
_DUMP_FILE: Final = 0xFFFF_FFFF_FFFF
_MARKER_PREFIX: Final = 0xFF_004D_4C41  # "MLA", then a byte for MLAT, UAT or do-not-forward


@inner
def clock_seconds(clock: int, flags: int) -> float:
    """A reception's clock in seconds since its own zero. NaN if it has no steady clock."""
    if not flags & CLOCKED:
        return math.nan
    return gps_seconds(clock) if flags & GPS_CLOCK else clock / COUNTS_PER_S


@inner
def gps_seconds(clock: int) -> float:
    """A Radarcape puts the second of the day in the upper 18 bits, and nanoseconds below."""
    return (clock >> 30) + (clock & 0x3FFF_FFFF) * 1e-9


@inner
def could_be_gps(clock: int) -> bool:
    """A 12 MHz count fails this for at least 6 s in every 89."""
    return clock & 0x3FFF_FFFF < 1_000_000_000 and clock >> 30 <= 86_400


@inner
def is_marker(clock: int) -> bool:
    """The decoder says that its own radio did not hear this frame."""
    return clock >> 8 == _MARKER_PREFIX


@inner
def is_time(clock: int) -> bool:
    return 0 < clock < _DUMP_FILE and not is_marker(clock)
