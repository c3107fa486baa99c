"""Why intake sets a feed aside. Its frames are still recorded, but as hearsay."""

from enum import IntEnum
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner

QUARANTINE_S: Final = 30.0
"""After the last sign of the trouble."""


class Reason(IntEnum):
    NONE = 0
    MERGED = 1
    TWO_STATIONS = 2
    ADDRESS_FLOOD = 3
    COPY_FLOOD = 4


ADVICE: Final = {
    Reason.MERGED: "Its stream merges several radios. Give each its own UUID and connection.",
    Reason.TWO_STATIONS: "Two different stations use its UUID. Give each its own.",
    Reason.ADDRESS_FLOOD: "It reports more new aircraft than a radio can hear.",
    Reason.COPY_FLOOD: "It reports far more positions than aircraft transmit.",
}

QUARANTINE = np.dtype([("until", "f8"), ("reason", "i8")], align=True)


@inner
def impose(quarantine: Record, reason: Reason, time: float) -> None:
    quarantine.until, quarantine.reason = max(quarantine.until, time + QUARANTINE_S), reason.value
