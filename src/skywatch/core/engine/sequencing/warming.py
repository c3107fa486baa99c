"""Fetches the rows that grouping will need. `judging.warming` says why."""

import numpy as np

from skywatch.base.cache import LINE, offset_of, prefetch
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows, dtype_of
from skywatch.core.engine.copies import COPY, Copy
from skywatch.core.engine.sequencing.context import BLOCK, Feed, Sky
from skywatch.core.engine.sequencing.records import MESSAGE, NONE, Aircraft, Message, bit_of

MESSAGE_BYTES, COPY_BYTES = MESSAGE.itemsize, COPY.itemsize
_GROUPED_BYTES = offset_of(dtype_of(Aircraft), "last_seq")
_RECEPTIONS, _DEPTH, _PAGES = 256, 6, 10
_FEEDS_AHEAD = 8


@inner
def warm_receptions(sky: Sky, receptions: Array, slots: Array, scratch: Array) -> int:
    """The open messages that the next few aircraft's copies are of. Returns how many copies."""
    cursors, sought, opening = scratch, scratch[BLOCK:], scratch[2 * BLOCK :]
    row = count = new = 0
    while count < BLOCK and row < min(len(slots), _RECEPTIONS):
        slot, bits = slots[row], 0
        prefetch(sky.aircraft[slot], 0, _GROUPED_BYTES)
        while row < len(slots) and slots[row] == slot:
            bits, row = bits | bit_of(int(np.int64(receptions[row].body))), row + 1
        cursors[count], sought[count], count = slot, bits, count + 1
    spare = sky.spare_messages[0]
    for place in range(count):
        aircraft = sky.aircraft[cursors[place]]
        if sought[place] & ~aircraft.open_bits:
            prefetch(sky.messages[sky.spare_messages[spare]], 0, MESSAGE_BYTES)
            prefetch(aircraft.pages, 0, 1)
            spare, opening[new], new = max(spare - 1, 1), cursors[place], new + 1
        cursors[place], sought[place] = aircraft.newest, sought[place] & aircraft.open_bits
        prefetch(sky.messages[max(aircraft.newest, 0)], 0, 1)
    for _ in range(_DEPTH):
        for place in range(count):
            if sought[place] and cursors[place] != NONE:
                message = sky.messages[cursors[place]]
                if sought[place] & bit_of(message.body):
                    sought[place] ^= bit_of(message.body)
                    _warm_joining(sky, message)
                cursors[place] = message.older
                prefetch(sky.messages[max(message.older, 0) if sought[place] else 0], 0, 1)
    _warm_histories(sky, opening[:new])
    return row


@inner
def warm_next_feed(receptions: Array, row: int, feeds: Rows[Feed]) -> None:
    """One for each reception, so that the wait for its address passes during that one's work."""
    receiver = receptions[min(row + _FEEDS_AHEAD, len(receptions) - 1)].receiver
    if receiver < len(feeds):
        prefetch(feeds[receiver], 0, 1)
    prefetch(receptions[min(row + 2 * _RECEPTIONS, len(receptions) - 1)], 0, 1)


@inner
def warm_copies(message: Message, copies: Rows[Copy]) -> None:
    prefetch(copies[message.copies], 0, message.count * COPY_BYTES)


@inner
def warm_feeds(copies: Rows[Copy], feeds: Rows[Feed]) -> None:
    """A loop that branches on each feed would wait for them one at a time."""
    for copy in copies:
        if copy.receiver < len(feeds):
            prefetch(feeds[copy.receiver], 0, 1)


@inner
def _warm_histories(sky: Sky, cursors: Array) -> None:
    """New bytes are tried against the head of every page. The cursors begin as slots."""
    for place, slot in enumerate(cursors):
        cursors[place] = sky.aircraft[slot].pages[0]
        prefetch(sky.pages[max(cursors[place], 0)], 0, 1)
    for _ in range(_PAGES):
        for place, index in enumerate(cursors):
            cursors[place] = sky.pages[max(index, 0)].older if index != NONE else NONE
            prefetch(sky.pages[max(cursors[place], 0)], 0, 1)


@inner
def _warm_joining(sky: Sky, message: Message) -> None:
    prefetch(message, LINE, MESSAGE_BYTES)
    prefetch(sky.copies[message.copies + message.count - 1], COPY_BYTES, COPY_BYTES + 2 * LINE)
    prefetch(sky.tags[message.copies :], 0, sky.tags.itemsize * message.count + LINE // 2)
