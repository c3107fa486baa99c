"""Fetches the sky's rows ahead of their use. Nothing here changes a result.

At peak the sky is several times the size of the cache, and following its lists one row at a time
left the engine waiting on memory for two thirds of its time. Following many aircraft's lists in
step lets those waits overlap.
"""

from typing import Any

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.base.prefetch import LINE, prefetch
from skywatch.engine.copies import COPY
from skywatch.engine.state import AIRCRAFT, MESSAGE, NONE, TRACK, Sky

BLOCK = 16
"""Aircraft that are warmed together."""


def _offset(kind: Any, field: str) -> int:
    return int(kind.fields[field][1])


_AIRCRAFT_BYTES, _MESSAGE_BYTES, _COPY_BYTES = AIRCRAFT.itemsize, MESSAGE.itemsize, COPY.itemsize
_REMEMBERED_AT = _offset(AIRCRAFT, "remembered")
_TRACK_BYTES = _offset(TRACK, "fingerprint") + LINE
_DEPTH = 8


@inner
def warm_receptions(sky: Sky, receptions: Array, slots: Array, row: int) -> None:
    """Four stages ahead of grouping this row, each needing what the one before fetched."""
    if row + 24 >= len(slots):
        return
    prefetch(sky.aircraft[slots[row + 24]], 0, LINE)
    prefetch(sky.messages[max(sky.aircraft[slots[row + 16]].newest, 0)], 0, LINE)
    aircraft = sky.aircraft[slots[row + 8]]
    message = sky.messages[max(aircraft.newest, 0)]
    if message.body == np.int64(receptions[row + 8].body):
        prefetch(message, LINE, 2 * LINE)
        prefetch(sky.copies[message.copies + message.count - 1], _COPY_BYTES, 2 * _COPY_BYTES)
    else:
        spare = sky.spare_messages[max(sky.spare_messages[0] - 4, 1)]
        prefetch(sky.messages[spare], 0, _MESSAGE_BYTES)
        prefetch(aircraft, _REMEMBERED_AT, _AIRCRAFT_BYTES)
        prefetch(sky.messages[max(message.older, 0)], 0, LINE)
    message = sky.messages[max(sky.aircraft[slots[row + 4]].newest, 0)]
    if message.body != np.int64(receptions[row + 4].body):
        second = sky.messages[max(message.older, 0)]
        prefetch(sky.messages[max(second.older, 0)], 0, LINE)


@inner
def warm_visits(sky: Sky, slots: Array, cursors: Array) -> None:
    """The aircraft's tracks and open messages, and the copies of their oldest and newest two."""
    for slot in slots:
        prefetch(sky.aircraft[slot], 0, _REMEMBERED_AT)
        prefetch(sky.tracks[slot, 0], 0, _TRACK_BYTES)
        prefetch(sky.tracks[slot, 1], 0, 2 * LINE)
    for place, slot in enumerate(slots):
        cursors[place] = sky.aircraft[slot].newest
        prefetch(sky.messages[max(cursors[place], 0)], 0, _MESSAGE_BYTES)
    for depth in range(_DEPTH):
        for place in range(len(slots)):
            if cursors[place] != NONE:
                message = sky.messages[cursors[place]]
                cursors[place] = message.older
                prefetch(sky.messages[max(message.older, 0)], 0, _MESSAGE_BYTES)
                if depth < 2 or message.older == NONE:
                    _warm_copies(message, sky.copies)


@inner
def _warm_copies(message: Record, copies: Array) -> None:
    prefetch(copies[message.copies], 0, message.count * _COPY_BYTES)
