"""The columns that enter the system, and the batch that the engine takes."""

from collections.abc import Callable, Iterable
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join

TICK_S: Final = 0.1
"""Ingest cuts batches at whole multiples of this, and the engine advances by it."""

FRAME = np.dtype(
    [
        ("id", "i8"),  # in a recording, the row number
        ("server_time", "f8"),
        ("clock", "i8"),  # the raw 48-bit counter; 0 if there is none
        ("receiver", "i4"),  # row in the model's sites; never reused
        ("signal", "u1"),
        ("length", "u1"),  # 2, 7 or 14
        ("data", "u1", 14),
    ],
    align=True,
)
"""Any frame that a receiver sent."""

RECEPTION = np.dtype(
    [
        ("id", "i8"),  # below 2**53, so that it survives JSON
        ("server_time", "f8"),
        ("clock", "i8"),
        ("body", "u8"),  # the 56-bit ME field
        ("head", "u4"),  # the first byte, then the 24-bit address; parity follows from the rest
        ("receiver", "i4"),
        ("lag_s", "f4"),  # how much longer than its feed's fastest this copy took; 0 if unknown
        ("signal", "u1"),
        ("flags", "u1"),
        ("connection", "u2"),  # tells one receiver's connections apart; 0 in a recording
        ("stamp", "u4"),  # stands for what its connection sent just before (stamps.py); 0 if none
    ],
    align=True,
)
"""One receiver's copy of an airborne position message.

A receiver may send it on several connections, and each is recorded. Rows with equal `receiver`,
`clock`, `head` and `body` are one reception. Where there is no counter, a repeat on the same
`connection` is a new transmission.
"""

CLOCKED: Final = 1
"""`clock` runs steadily against server time, so `lag_s` is known."""
GPS_CLOCK: Final = 2
"""`clock` is a Radarcape's second of the day and nanosecond, not a 12 MHz count."""
BACKLOG: Final = 4
"""The copy came in a burst after a stall. Unless it is CLOCKED, its age is unknown."""
HEARSAY: Final = 8
"""Not this site's own radio: an MLAT or UAT marker, one of several merged radios, or an echo."""
YOUNG: Final = 16
"""`lag_s` is unsure: its connection or its counter's run is new, or its stream may hide a step."""
EXCESS: Final = 32
"""Beyond its feeder's limits on floods, or read after its revocation. It is not judged."""
TURN: Final = 64
MOST_TURNS: Final = 4
"""`flags // TURN + 1` is its *turn*: how many times running its connection has sent these bytes."""
AFTER_POSITION: Final = TURN
"""On an unplaced frame: it is the first sign of no fix that closely follows its feed's position."""
NO_NACP: Final = 2 * TURN
"""On an unplaced frame of type 29: its transponder has not said that it is of version 2."""

SQUITTER = np.dtype(
    [("server_time", "f8"), ("body", "u8"), ("head", "u4"), ("receiver", "i4")], align=True
)
"""An identification squitter. A node passes equal ones on from three feeds in each 20 s."""

UPTIME = np.dtype([("since", "f8"), ("through", "f8"), ("receiver", "i4")], align=True)
"""A receiver listened without a break over this span, and its copies from it are all delivered.

A long span is told in overlapping pieces.
"""


class Batch(NamedTuple):
    receptions: Array  # RECEPTION, each receiver's in the order that it sent them
    uptimes: Array  # UPTIME
    squitters: Array = np.zeros(0, SQUITTER)
    unplaced: Array = np.zeros(0, RECEPTION)
    """Copies of the other frames of airborne aircraft that are giving no position (fixes.py).

    They include the few frames that show a NACp to have fallen, or to be good.
    They have a reception's fields, but are no receptions: they get no `id` and no verdict. An
    all-call reply, which is short, has its parity at the top of `body`, and zeros after it.
    """

    def only(self, keep: Callable[[Array], Array]) -> "Batch":
        """The records of the addresses that `keep` picks, and all uptimes."""
        receptions, squitters, unplaced = (
            records.compress(keep(records["head"] & 0xFFFFFF))
            for records in (self.receptions, self.squitters, self.unplaced)
        )
        return Batch(receptions, self.uptimes, squitters, unplaced)


def empty_batch() -> Batch:
    return Batch(np.zeros(0, RECEPTION), np.zeros(0, UPTIME))


def joined(batches: Iterable[Batch]) -> Batch:
    return Batch(*(join(list(arrays)) for arrays in zip(empty_batch(), *batches, strict=True)))
