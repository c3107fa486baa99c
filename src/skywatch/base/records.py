"""Arrays of records."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import DTypeLike

from skywatch.base.jit import Array, kernel


def join(arrays: Sequence[Array], dtype: DTypeLike | None = None) -> Array:
    """Concatenate records as plain bytes, which NumPy copies many times faster than fields.

    `dtype` is needed only if there may be no arrays.
    """
    return np.frombuffer(bytearray().join(arrays), arrays[0].dtype if dtype is None else dtype)  # type: ignore[arg-type]


def dealt(records: Array, hands: Array, count: int) -> list[Array]:
    """For each number below `count`, the records whose hand that is, in order."""
    words = records.view(np.uint32).reshape(-1, records.itemsize // 4)
    counts = np.bincount(hands := hands.astype(np.int64), minlength=count)
    ends, ordered = counts.cumsum() - counts, np.empty_like(records)
    _deal(words, hands, ends, ordered.view(np.uint32).reshape(words.shape))
    return [ordered[start:end] for start, end in pairwise([0, *ends.tolist()])]


@kernel
def _deal(rows: Array, hands: Array, ends: Array, ordered: Array) -> None:
    for row in range(len(rows)):
        place = ends[hands[row]]
        ends[hands[row]] += 1
        for word in range(rows.shape[1]):
            ordered[place, word] = rows[row, word]


def runs(starts: Array, counts: Array) -> Array:
    """The rows of these runs, one run after another."""
    counts = counts.astype(np.int64)
    rows: Array = np.repeat(starts - (np.cumsum(counts) - counts), counts) + np.arange(counts.sum())
    return rows


def stable_order(*keys: Array) -> Array:
    """Like `np.lexsort` of integers, but in linear time: NumPy sorts 16 bits by radix."""
    digits = []
    for key in keys:
        above = key - key.min()
        shifts = range(0, max(int(above.max()).bit_length(), 1), 16)
        digits += [(above >> shift).astype(np.uint16) for shift in shifts]
    return np.asarray(np.lexsort(digits))
