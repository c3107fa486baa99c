"""The bytes in which two tables differ, laid out to compress well and to be applied quickly.

Each column of bytes has a bit for every row, set where that byte changed. The changed bytes,
XORed with what they were, follow column by column. A reader thus touches only those.
"""

from typing import NamedTuple

import numpy as np

from skywatch.base.bits import lowest_bit, without_lowest
from skywatch.base.errors import FormatError
from skywatch.base.jit import Array, jit, kernel

_WORD = 64  # rows


class Changes(NamedTuple):
    columns: Array  # those with any change
    flags: Array  # int64, by those columns and words of rows
    flips: Array  # uint8


def between(before: Array, after: Array) -> Changes:
    flipped = before ^ after
    columns = np.flatnonzero(np.bitwise_or.reduce(flipped)).astype(np.uint32)
    flags = np.zeros((len(columns), -(-len(flipped) // _WORD)), np.int64)
    _flag(flipped, columns, flags)
    starts = _starts(flags)
    changes = Changes(columns, flags, np.zeros(starts[-1], np.uint8))
    _exchange(flipped, changes, starts, flipped[:0].ravel())
    return changes


def apply(changes: Changes, before: Array, table: Array) -> None:
    """Fill the table with what `before` becomes."""
    columns, flags, flips = changes
    starts, (words, rest) = _starts(flags), divmod(len(table), _WORD)
    outside = (flags[:, words:] >> rest).any() or flags[:, words + 1 :].any()
    outside |= before.shape != table.shape or flags.shape[1] < words + (rest > 0)
    if starts[-1] != len(flips) or outside or (columns >= table.shape[1]).any():
        raise FormatError("damaged model version: its changes do not fit the one before")
    _exchange(table, changes, starts, before.ravel())


def _starts(flags: Array) -> Array:
    """Of each column's flips, and then their end."""
    return np.append(0, np.bitwise_count(flags.view(np.uint64)).sum(1, np.int64).cumsum())


@kernel
def _flag(flipped: Array, columns: Array, flags: Array) -> None:
    for word in range(flags.shape[1]):
        rows = flipped[word * _WORD : (word + 1) * _WORD]
        for place, column in enumerate(columns):
            bits = 0
            for row in range(len(rows)):
                bits |= (rows[row, column] != 0) << row
            flags[place, word] = bits


@jit
def _exchange(table: Array, changes: Changes, cursors: Array, before: Array) -> None:
    """Into the table if there are bytes from `before`, and otherwise out of it.

    It goes a word of rows at a time, so that those are changed while their copy is in the cache.
    """
    flat, size, into_table = table.reshape(-1), _WORD * table.shape[1], len(before) > 0
    for word in range(changes.flags.shape[1]):
        rows, old, new = table[word * _WORD :], before[word * size :][:size], flat[word * size :]
        for place in range(len(old)):
            new[place] = old[place]
        for place, column in enumerate(changes.columns):
            bits, cursor = changes.flags[place, word], cursors[place]
            while bits:
                row = lowest_bit(bits)
                if into_table:
                    rows[row, column] ^= changes.flips[cursor]
                else:
                    changes.flips[cursor] = rows[row, column]
                bits, cursor = without_lowest(bits), cursor + 1
            cursors[place] = cursor
