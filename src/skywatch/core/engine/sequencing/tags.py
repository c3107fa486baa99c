"""Finds a message's copy by its receiver or its counter, without reading the copies.

Each copy has a *tag*: 16 bits of each. A cache line of tags is searched in one step, and only a
copy whose tag matches is looked at.
"""

from typing import Final

import numpy as np

from skywatch.base.bits import LANES, lowest_bit, matching
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import Feed, Sky
from skywatch.core.engine.sequencing.records import NONE, Message
from skywatch.core.intake.records import GPS_CLOCK, HEARSAY

MOST_AT_ONCE: Final = 4 * LANES
"""A search may read this far past the last tag."""

_RECEIVER, _COUNTER = 0xFFFF, 0xFFFF_0000


@inner
def receiver_of(row: int, feeds: Rows[Feed]) -> int:
    """The same for all rows of one receiver. It gets another when its site is corrected."""
    return int(feeds[row].first_row if row < len(feeds) else row)


@inner
def tag_of(receiver: int, clock: int) -> int:
    return receiver & _RECEIVER | clock << 16 & _COUNTER


@inner
def own_copy(sky: Sky, message: Message, reception: Record, feeds: Rows[Feed]) -> int:
    """The row of the message's copy from this receiver, or NONE."""
    receiver = receiver_of(reception.receiver, feeds)
    end, tag = message.copies + message.count, tag_of(receiver, 0)
    row = _next(sky.tags, int(np.int64(message.copies)), end, _RECEIVER, tag)
    while row < end:
        if receiver_of(sky.copies[row].receiver, feeds) == receiver:
            return row
        row = _next(sky.tags, row + 1, end, _RECEIVER, tag)
    return NONE


@inner
def is_same_radio(sky: Sky, message: Message, reception: Record) -> bool:
    """One radio under two ids gives equal counters. So may two neighbours' GPS clocks."""
    end, tag = message.copies + message.count, tag_of(0, reception.clock)
    row = _next(sky.tags, int(np.int64(message.copies)), end, _COUNTER, tag)
    while row < end:
        copy = sky.copies[row]
        alike = copy.signal == reception.signal or not reception.flags & GPS_CLOCK
        if alike and copy.counter == reception.clock & 0xFFFF_FFFF and not copy.flags & HEARSAY:
            return True
        row = _next(sky.tags, row + 1, end, _COUNTER, tag)
    return False


@inner
def _next(tags: Array, row: int, end: int, mask: int, tag: int) -> int:
    """The first row from this one whose tag matches. At least `end` if none before that does."""
    while row < end:
        found, step = matching(tags, row, mask, tag), LANES
        if end - row > 2 * LANES:  # the end of a longer loop would mostly be guessed wrong
            for first in range(LANES, MOST_AT_ONCE, LANES):
                found |= matching(tags, row + first, mask, tag) << first
            step = MOST_AT_ONCE
        if found:
            return row + lowest_bit(found)
        row += step
    return end
