"""Takes and gives back the rows that hold open messages, their copies, and pages of history.

A message's copies lie side by side in one block, in order of arrival, and move to a block twice
the size when it is full. Free blocks of each size form a list, linked through their first `id`.
"""

from typing import Final

import numpy as np

from skywatch.base.cache import LINE, prefetch
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import COPY, Copy
from skywatch.core.engine.sequencing.context import Sky
from skywatch.core.engine.sequencing.identity.memos import MOST_AT_ONCE
from skywatch.core.engine.sequencing.records import (
    BLANK_MESSAGE,
    GATHERING_S,
    MAX_COPIES,
    NONE,
    Aircraft,
    Message,
    bit_of,
)
from skywatch.core.intake.records import YOUNG

_SMALLEST: Final = 8
_SMALLEST_BYTES: Final = _SMALLEST * COPY.itemsize
_SIZES: Final = (MAX_COPIES // _SMALLEST).bit_length()
_UNUSED: Final = _SIZES


def no_spare_copies() -> Array:
    """The first free block of each size, then the first row that has never been used."""
    return np.append(np.full(_SIZES, NONE), 0)


def most_rows(messages: int, copies: int) -> int:
    """The most unused rows that these can take, counting the blocks that they outgrow."""
    return _SMALLEST * messages + 4 * copies


@inner
def unused_rows(sky: Sky) -> int:
    return len(sky.copies) - int(sky.spare_copies[_UNUSED])


@inner
def has_room(sky: Sky) -> bool:
    """For one more reception, whatever it needs."""
    has_memos = sky.spare_memos[0] >= MOST_AT_ONCE
    return sky.spare_messages[0] and unused_rows(sky) >= MAX_COPIES and has_memos


@inner
def take(spare: Array) -> int:
    """A free row of a pool of messages or pages."""
    spare[0] -= 1
    return int(spare[spare[0] + 1])


@inner
def give(spare: Array, index: int) -> None:
    spare[0] += 1
    spare[spare[0]] = index


@inner
def open_message(aircraft: Aircraft, sky: Sky, reception: Record, now: float) -> int:
    index = take(sky.spare_messages)
    sky.messages[index] = BLANK_MESSAGE[0]
    message = sky.messages[index]
    message.body, message.head, message.arrived = reception.body, reception.head, now
    message.kept_until = now + GATHERING_S
    stamp = message.stamp
    stamp.receiver, stamp.connection = reception.receiver, reception.connection
    stamp.clock, message.young = reception.clock, reception.flags & YOUNG != 0
    message.older, aircraft.newest = aircraft.newest, index
    aircraft.open, aircraft.open_bits = aircraft.open + 1, aircraft.open_bits | bit_of(message.body)
    return index


@inner
def give_message(sky: Sky, index: int) -> None:
    """With its copies. It must already be out of its aircraft's list."""
    give(sky.spare_messages, index)
    _give_block(sky.messages[index], sky.copies, sky.spare_copies)


@inner
def add_copy(sky: Sky, message: Message, tag: int) -> int:
    """Returns the row to fill in."""
    count = message.count
    if not count & (count - 1 | _SMALLEST - 1):
        _move(message, sky.copies, sky.tags, sky.spare_copies)
    sky.tags[message.copies + count], message.count = tag, count + 1
    return int(message.copies + count)


@inner
def _move(message: Message, copies: Rows[Copy], tags: Array, spare: Array) -> None:
    """To a block with room for one more."""
    old, count = message.copies, message.count
    block = _take_block(copies, tags, spare, _size_for(count + 1))
    for place in range(count):
        copies[block + place], tags[block + place] = copies[old + place], tags[old + place]
    if count:
        _give_block(message, copies, spare)
    message.copies = block


@inner
def _size_for(count: int) -> int:
    size = 0
    while _SMALLEST << size < count:
        size += 1
    return size


@inner
def _take_block(copies: Rows[Copy], tags: Array, spare: Array, size: int) -> int:
    block = spare[size]
    if block == NONE:
        block = spare[_UNUSED]
        spare[_UNUSED] += _SMALLEST << size
    else:
        spare[size] = copies[block].id
        prefetch(copies[max(spare[size], 0)], 0, _SMALLEST_BYTES)
        prefetch(tags[max(spare[size], 0) :], 0, LINE)
    return int(block)


@inner
def _give_block(message: Message, copies: Rows[Copy], spare: Array) -> None:
    size = _size_for(int(message.count))
    copies[message.copies].id, spare[size] = spare[size], message.copies
