"""The engine's memory, as rows that compiled code updates in place.

Nothing here is shared between aircraft but storage. That is what lets a replay run one aircraft
alone, and lets shards be split and merged.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.cache import whole_lines
from skywatch.base.jit import Array, inner
from skywatch.core.engine.copies import CLAIM
from skywatch.core.engine.track_state import INCIDENT, STILL

NONE: Final = -1
"""The end of a list, or no track."""
GONE: Final = -1.0
"""The `due` of an aircraft whose slot can be freed."""

MAX_OPEN: Final = 2048
"""Unsettled messages of one aircraft: 17 minutes of backlog at once. More take no `seq`."""
MAX_COPIES: Final = 1024
"""Copies of one message that the engine looks at."""
REMEMBERED: Final = 128
"""The latest judged messages of one aircraft, whose late copies are still recognised."""

SETTLE_S: Final = 2.3
"""By this long after it was sent, a message has all the copies that count as evidence."""
UNKNOWN_AGE_S: Final = 5.0
"""The `spread_s` of a message from a backlog that no clock dates."""

ROUTE = np.dtype([(name, "f4") for name in ("lat", "lon", "true_lat", "true_lon")], align=True)

STAMP = np.dtype([("receiver", "i8"), ("clock", "i8")], align=True)
"""A message's first copy, on its receiver's raw counter. It still orders a feed with no time."""

MESSAGE = whole_lines(
    [
        ("body", "i8"),
        ("older", "i4"),  # the aircraft's previous open message, in order of arrival
        ("copies", "i4"),  # the first row of its block
        ("kept_until", "f8"),  # it is not settled before this
        ("spread_s", "f4"),  # one sigma of `claim.time`
        ("share", "f4"),  # the most that calibration wants of any of its copies
        ("witness", "i4"),  # the first receiver to hear it with its own radio
        ("count", "u2"),
        ("placed", "?"),  # its order and time are fixed, and it is decoded if it can be
        ("corroborated", "?"),  # another receiver did too
        ("judged", "?"),
        ("missed", "?"),  # it came after a later message's verdict, and so takes no seq
        ("head", "u4"),
        ("claim", CLAIM),  # all but the time is NaN until it is decoded
        ("rank", "f8"),  # of the copy that gave `claim.time`; lower is better
        ("earliest", "f8"),  # time of sending that any copy has suggested
        ("arrived", "f8"),
        ("stamp", STAMP),
        ("track", "i1"),
        ("verdict", "u1"),
        ("count_judged", "u2"),
        ("hurried", "?"),  # it followed its track's last sooner than a transponder can
        ("generation", "u4"),  # of that track
        ("seq", "u4"),
        ("route", ROUTE),
    ]
)
"""A search of the open messages needs only the first line, which ends with `claim.time`."""

AIRCRAFT = whole_lines(
    [
        ("remembered", "u4", REMEMBERED),
        ("newest", "i8"),  # open message
        ("open", "i8"),
        ("open_bits", "i8"),  # `bit_of` each open message, to spare a search of them
        ("hovering", "?"),
        ("repeated", "i8", 2),  # by parity: the last position that it was seen to send twice
        ("repeated_at", "f8"),
        ("last_time", "f8"),  # of the last verdict's message
        ("last_dated", "f8"),  # the same, leaving out those of unknown age
        ("last_spread_s", "f8"),
        ("last_stamp", STAMP),
        ("last_issued", "f8"),
        ("last_heard", "f8"),
        ("last_body", "i8", 2),  # by parity
        ("loose_body", "i8", 2),  # the last message of each parity that joined no track
        ("loose_time", "f8", 2),
        ("loose_clock", "i8", 2),
        ("loose_corroborated", "u1", 2),
        ("next_seq", "u4"),
        ("generations", "u4"),
        ("lost", "?"),
        ("route", ROUTE),
        ("still", STILL),
        ("incident", INCIDENT),
    ]
)


class Sky(NamedTuple):
    aircraft: Array  # AIRCRAFT, by slot
    tracks: Array  # TRACK, by slot and 0 or 1
    addresses: Array  # by slot; NONE for a free slot
    due: Array  # by slot: when it next needs a visit
    messages: Array  # MESSAGE pool
    copies: Array  # COPY pool
    spare_messages: Array  # a count, then that many free rows of the pool
    spare_copies: Array  # free blocks


@inner
def digest_of(body: int) -> np.uint32:
    return np.uint32(body * 0x2545F4914F6CDD1D >> 32)


@inner
def bit_of(body: int) -> int:
    return 1 << (int(digest_of(body)) >> 26)


BLANK_MESSAGE = np.zeros(1, MESSAGE)
BLANK_MESSAGE["witness"] = BLANK_MESSAGE["track"] = NONE
BLANK_MESSAGE["rank"] = BLANK_MESSAGE["earliest"] = np.inf
for _name in CLAIM.names or ():
    BLANK_MESSAGE["claim"][_name] = np.nan
