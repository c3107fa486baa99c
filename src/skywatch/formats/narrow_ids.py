"""Receptions' ids in three or four bytes each, at a tenth of the cost of compressing them.

A tick's ids come from a few runs of each log's counter, so their upper bits take few values.
"""

from typing import Final, Self

import msgspec
import numpy as np

from skywatch.base.jit import Array, kernel

_LOW_BITS: Final = 16
_SLOTS, _SLOTS_A_LOG, _LOG_SHIFT = 8192, 128, 28  # a poor spread only makes `highs` longer


class NarrowIds(msgspec.Struct, frozen=True, array_like=True):
    """Any int64 values. Each is one of `highs`, and its own low bits."""

    highs: Array  # int64
    picks: Array  # uint8: a row for each byte of the indices into `highs`
    lows: Array  # uint16

    @classmethod
    def of(cls, ids: Array) -> Self:
        highs, lows = np.empty(len(ids), np.int64), np.empty(len(ids), np.uint16)
        picks = np.empty(len(ids), "<u4")
        count = _narrow(np.ascontiguousarray(ids), np.zeros(_SLOTS, np.int32), highs, picks, lows)
        width = max(-(-(count - 1).bit_length() // 8), 1)
        planes = [(picks >> 8 * byte if byte else picks).astype(np.uint8) for byte in range(width)]
        return cls(highs[:count].copy(), np.stack(planes), lows)

    def widened(self) -> Array:
        ids = np.empty(len(self.lows), np.int64)
        if self.picks.shape[1:] != ids.shape or not _widen(self.highs, self.picks, self.lows, ids):
            raise ValueError("the ids' parts do not belong together")
        return ids


@kernel
def _narrow(ids: Array, slots: Array, highs: Array, picks: Array, lows: Array) -> int:
    """Returns how many `highs` there are."""
    count = 0
    for index, each in enumerate(ids):
        high = each >> _LOW_BITS
        slot = np.uint64((high + (high >> _LOG_SHIFT) * _SLOTS_A_LOG) & _SLOTS - 1)
        if not count or highs[np.uint64(slots[slot])] != high:
            slots[slot], highs[count] = count, high
            count += 1
        picks[index], lows[index] = slots[slot], each & (1 << _LOW_BITS) - 1
    return count


@kernel
def _widen(highs: Array, picks: Array, lows: Array, ids: Array) -> bool:
    """Returns whether every pick is one of `highs`."""
    for index, low in enumerate(lows):
        pick = np.uint64(picks[0, index])
        for byte in range(1, len(picks)):
            pick |= np.uint64(picks[byte, index]) << np.uint64(8 * byte)
        if pick >= np.uint64(len(highs)):
            return False
        ids[index] = highs[pick] << _LOW_BITS | low
    return True
