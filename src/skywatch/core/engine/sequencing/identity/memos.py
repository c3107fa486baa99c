"""Small numbers that are kept for ten minutes, in one hash table for all of a shard's aircraft.

A key begins with its aircraft's address, so a snapshot can be split by aircraft. A memo that has
lapsed reads as 0, whether or not it has been swept out, so no result depends on the table's size.
"""

from typing import Final

import numpy as np
from numpy.lib.recfunctions import repack_fields

from skywatch.base.cache import lined_zeros
from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Int64, Row, Rows, UInt32, dtype_of

KEPT_S: Final = 610
"""After a memo was last written: ten minutes, and room for rough times."""


class Memo(Row):
    """`until` is a whole second of the engine's time, and 0 in a row that was never used."""

    key: Int64
    check: UInt32  # 16 more bits of its hash
    value: UInt32
    until: UInt32


MEMO = repack_fields(dtype_of(Memo))

MOST_AT_ONCE: Final = 6144
"""That one reception may write."""

_HASH_BITS: Final = 40
_MIXER: Final = 0x2545F4914F6CDD1D


def addresses_of(memos: Array) -> Array:
    return np.asarray(memos["key"] >> _HASH_BITS & 0xFFFFFF, np.uint32)


def current(memos: Rows[Memo], now: float) -> Array:
    return np.compress(memos["until"] > max(now, 0.0), memos)


def table_of(now: float, *parts: Rows[Memo]) -> tuple[Array, Array]:
    """A table of those that are current, and its count of rows that may yet be used.

    After ten minutes it is a scorer's largest array, so it has room for only a third more.
    """
    count = sum(int(np.count_nonzero(part["until"] > max(now, 0.0))) for part in parts)
    most = count + count // 3 + 8 * MOST_AT_ONCE
    table = lined_zeros((most * 5 // 4,), MEMO)
    for part in parts:
        _fill(table, part, max(now, 0.0))
    return table, np.array([most - count])


@inner
def under(hashed: int, name: int) -> int:
    """The hash of something that belongs to what this one stands for."""
    mixed = (hashed * _MIXER ^ name) * _MIXER
    return (mixed ^ mixed >> 32 & 0xFFFF_FFFF) * _MIXER


@inner
def read(table: Rows[Memo], head: int, hashed: int, now: float) -> int:
    memo = _row_for(table, *_key_of(head, hashed))
    return int(np.int64(memo.value)) if memo.until > now else 0


@inner
def write(table: Rows[Memo], spare: Array, head: int, hashed: int, value: int, now: float) -> None:
    key, check = _key_of(head, hashed)
    memo = _row_for(table, key, check)
    spare[0] -= not memo.until
    memo.key, memo.check, memo.value, memo.until = key, check, value, int(now) + KEPT_S


@inner
def _key_of(head: int, hashed: int) -> tuple[int, int]:
    address = (head & 0x7FFFFF) - (head & 0x800000)  # signed, as a key is
    return address << _HASH_BITS | hashed >> 24 & (1 << _HASH_BITS) - 1, hashed >> 8 & 0xFFFF


@inner
def _row_for(table: Rows[Memo], key: int, check: int) -> Memo:
    """The row that holds a key, or else the unused one that would. Rows go in order of hash."""
    place = (key >> _HASH_BITS - 31 & 0x7FFF_FFFF) * len(table) >> 31
    while table[place].until and (table[place].key != key or table[place].check != check):
        place = place + 1 if place + 1 < len(table) else 0
    return table[place]


@kernel
def _fill(table: Rows[Memo], memos: Rows[Memo], now: float) -> None:
    for memo in memos:
        if memo.until > now:
            row = _row_for(table, memo.key, memo.check)
            row.key, row.check, row.value, row.until = memo.key, memo.check, memo.value, memo.until
