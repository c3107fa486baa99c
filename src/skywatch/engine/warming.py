"""Asks the processor for memory before it is needed. Nothing here changes a result.

At peak the sky is several times the size of the cache, and following its lists one row at a time
left the engine waiting on memory for two thirds of its time. Following many aircraft's lists in
step lets those waits overlap.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import extending, types

from skywatch.base.jit import Array, inner
from skywatch.engine.copies import COPY
from skywatch.engine.state import AIRCRAFT, MESSAGE, NONE, TRACK, Sky

BLOCK = 32
"""Aircraft that are warmed together. Their rows fit the second-level cache many times over."""

_LINE = 64
_AIRCRAFT_BYTES, _MESSAGE_BYTES, _COPY_BYTES = AIRCRAFT.itemsize, MESSAGE.itemsize, COPY.itemsize
_REMEMBERED_AT = int(np.dtype(AIRCRAFT).fields["remembered"][1])  # type: ignore[index]
_TRACK_BYTES = int(np.dtype(TRACK).fields["fingerprint"][1]) + _LINE  # type: ignore[index]
_DEPTH = 8


@extending.intrinsic  # type: ignore[untyped-decorator]
def _prefetch(_context: Any, record: Any, offset: Any) -> Any:
    def generate(_context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        byte, word = ir.IntType(8).as_pointer(), ir.IntType(32)
        kind = ir.FunctionType(ir.VoidType(), [byte, word, word, word])
        address = builder.gep(builder.bitcast(arguments[0], byte), [arguments[1]])
        prefetch = builder.module.declare_intrinsic("llvm.prefetch", [byte], kind)
        builder.call(prefetch, [address, word(0), word(3), word(1)])  # to read, soon, as data

    return types.void(record, types.int64), generate


@inner
def _fetch(record: Any, start: int, end: int) -> None:
    for offset in range(start, end + _LINE - 1, _LINE):
        _prefetch(record, min(offset, end - 1))


@inner
def warm_receptions(sky: Sky, receptions: Array, slots: Array, row: int) -> None:
    """Four stages ahead of grouping this row, each needing what the one before fetched."""
    if row + 24 >= len(slots):
        return
    _fetch(sky.aircraft[slots[row + 24]], 0, _LINE)
    _fetch(sky.copies[sky.spare_copies[max(sky.spare_copies[0] - 12, 1)]], 0, _COPY_BYTES)
    newest = sky.aircraft[slots[row + 16]].newest
    if newest != NONE:
        _fetch(sky.messages[newest], 0, _LINE)
    aircraft = sky.aircraft[slots[row + 8]]
    if aircraft.newest != NONE:
        message = sky.messages[aircraft.newest]
        if message.body != np.int64(receptions[row + 8].body):
            spare = sky.spare_messages[max(sky.spare_messages[0] - 4, 1)]
            _fetch(sky.messages[spare], 0, _MESSAGE_BYTES)
            _fetch(aircraft, _REMEMBERED_AT, _AIRCRAFT_BYTES)
            _fetch(sky.messages[max(message.older, 0)], 0, _LINE)
    newest = sky.aircraft[slots[row + 4]].newest
    if newest != NONE and sky.messages[newest].body != np.int64(receptions[row + 4].body):
        second = sky.messages[max(sky.messages[newest].older, 0)]
        _fetch(sky.messages[max(second.older, 0)], 0, _LINE)


@inner
def warm_visits(sky: Sky, slots: Array, cursors: Array) -> None:
    """The aircraft's tracks and open messages, and the copies of their oldest and newest two."""
    count = len(slots)
    for slot in slots:
        _fetch(sky.aircraft[slot], 0, _REMEMBERED_AT)
        _fetch(sky.tracks[slot, 0], 0, _TRACK_BYTES)
        _fetch(sky.tracks[slot, 1], 0, 2 * _LINE)
    for place in range(count):
        cursors[place] = sky.aircraft[slots[place]].newest
        cursors[count + place] = cursors[2 * count + place] = cursors[3 * count + place] = NONE
        _fetch(sky.messages[max(cursors[place], 0)], 0, _MESSAGE_BYTES)
    for depth in range(_DEPTH):
        for place in range(count):
            if cursors[place] != NONE:
                message = sky.messages[cursors[place]]
                cursors[(1 + min(depth, 2)) * count + place] = message.copies
                cursors[place] = message.older
                _fetch(sky.messages[max(message.older, 0)], 0, _MESSAGE_BYTES)
    for _ in range(_DEPTH):
        for place in range(count, 4 * count):
            if cursors[place] != NONE:
                _fetch(sky.copies[cursors[place]], 0, _COPY_BYTES)
        for place in range(count, 4 * count):
            if cursors[place] != NONE:
                cursors[place] = sky.copies[cursors[place]].next
