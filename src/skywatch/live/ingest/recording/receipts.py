"""Proof that another node has recorded a run of a receiver's stream.

A receiver's connections all carry one stream. A *receipt* names the receptions of one read by the
key of the first, their number, and the sum of their keys. It is made only after their commit, so
whoever finds the same run in its own connection may drop it, but for copies that it read sooner.
See journal/second-copies.md.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.records import stable_order
from skywatch.core.intake import keyed
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.records import CLOCKED, EXCESS, TURN

KEPT_MINUTES: Final = 12
"""For a node that is cut off, and at least as long by that node, until its backlog gets to them."""
MOST_KEPT: Final = 8_000_000
"""Receipts (540 MB) that have yet to find their runs."""

UNWELL, SECOND, FIRST = range(1, 4)
"""The rank of a receipt's maker for its receiver. A node waits only for a higher one."""

UNDATED_RECEIPT = np.dtype(
    [
        ("key", "i8"),
        ("sum", "i8"),
        ("receiver", "i4"),
        ("count", "i2"),  # 0 once it is used
        ("rank", "u1"),
        ("age", "u1"),  # see `Receipts.age`
    ],
    align=True,
)
RECEIPT = np.dtype([*UNDATED_RECEIPT.descr, ("time", "f8")], align=True)
"""With its run's server time, or 0 from an older node."""

_KEY_BITS: Final = (1 << 62) - 1  # the compiler assumes that no sum overflows
_LONGEST_RUN: Final = 4096
_BREAK_S: Final = 1.0
_SOONER_S: Final = 0.1  # half a tick: nodes read at the same ticks, so this tells an earlier read
_SMALLEST_TABLE: Final = 1 << 12


class Matches(NamedTuple):
    """For each reception."""

    ranks: Array  # of the receipt that covers it, or 0
    begun: Array  # it is in the first part of a receipt's run, and the rest has yet to come
    sooner: Array  # it was read before the recorded copy, and so has the reception's first time


def receipts_for(receptions: Array, wanted: Array) -> Array:
    """For the receivers that are `wanted`. Each connection's receptions must be in its order.

    With no counter, equal runs may be two sendings. And a copy that is not judged stands for none.
    """
    receipts, latest = np.empty(len(receptions), RECEIPT), np.full((len(wanted), 2), -1, np.int32)
    receipts = receipts[: _make(receptions, wanted, latest, receipts)]
    return receipts.compress(receipts["rank"] & (CLOCKED | EXCESS) == CLOCKED)


def by_connection(receptions: Array) -> Array:
    """The order that `Receipts.match` needs."""
    keys = receptions["connection"], receptions["receiver"]
    return stable_order(*keys) if len(receptions) else np.zeros(0, np.int64)


class Receipts:
    """Those that other nodes have sent."""

    def __init__(self) -> None:
        self._table: Array = np.zeros(_SMALLEST_TABLE, RECEIPT)
        self._filled = 0  # rows, with the used ones

    def __bool__(self) -> bool:
        return self._filled > 0

    def add(self, receipts: Array) -> None:
        if self._filled + len(receipts) <= MOST_KEPT:
            if 4 * (self._filled + len(receipts)) > 3 * len(self._table):
                self._rebuild(len(receipts))
            keyed.move(receipts, self._table)
            self._filled += len(receipts)

    def match(self, receptions: Array) -> Matches:
        """Each receipt is used once."""
        matches = Matches(*(np.zeros(len(receptions), kind) for kind in (np.uint8, bool, bool)))
        _match(receptions, self._table, *matches)
        return matches

    def age(self) -> None:
        """Forget those that came before the last call."""
        self._table["age"] += 1
        self._rebuild(0)

    def _rebuild(self, more: int) -> None:
        table = self._table
        kept = table.compress((table["count"] > 0) & (table["age"] < 2))
        size = max(2 << (len(kept) + more).bit_length(), _SMALLEST_TABLE)
        self._table, self._filled = np.zeros(size, RECEIPT), len(kept)
        keyed.move(kept, self._table)


@inner
def end_of_connection(receptions: Array, start: int) -> int:
    end = start + 1
    while end < len(receptions) and _share_connection(receptions[start], receptions[end]):
        end += 1
    return end


@kernel
def _make(receptions: Array, wanted: Array, latest: Array, receipts: Array) -> int:
    """`latest` has each receiver's last row and receipt. `rank` gathers a run's flags."""
    count = 0
    for row, copy in enumerate(receptions):
        if copy.receiver >= len(wanted) or not wanted[copy.receiver]:
            continue
        before, place, key = latest[copy.receiver, 0], latest[copy.receiver, 1], _key_of(copy)
        goes_on = before >= 0 and _follows(receptions[before], copy)
        if not goes_on or receipts[place].count == _LONGEST_RUN:
            place, new, count = count, receipts[count], count + 1
            new.key, new.receiver, new.time = key, copy.receiver, copy.server_time
            new.sum = new.count = new.rank = new.age = 0
        receipt = receipts[place]
        receipt.sum = (receipt.sum + key) & _KEY_BITS
        receipt.count += 1
        receipt.rank |= copy.flags
        latest[copy.receiver, 0], latest[copy.receiver, 1] = row, place
    return count


@kernel
def _match(receptions: Array, table: Array, ranks: Array, begun: Array, sooner: Array) -> None:
    row = end = 0
    while row < len(receptions):
        if row == end:
            end = end_of_connection(receptions, row)
        receipt = table[keyed.find(table, _key_of(receptions[row]))]
        after = row + (receipt.count if receipt.receiver == receptions[row].receiver else 0)
        if after > end:
            begun[row:end], row = True, end
        elif after > row and _sum_of(receptions[row:after]) == receipt.sum:
            for each in range(row, after):
                ranks[each] = receipt.rank
                sooner[each] = receptions[each].server_time < receipt.time - _SOONER_S
            receipt.count, row = 0, after
        else:
            row += 1


@inner
def _share_connection(one: Record, other: Record) -> bool:
    return bool(one.receiver == other.receiver and one.connection == other.connection)


@inner
def _follows(before: Record, copy: Record) -> bool:
    """The backlog of a read and its live receptions may be in one entry, and are no run."""
    apart_s = abs(copy.lag_s - before.lag_s)
    is_same_read = copy.server_time == before.server_time
    return _share_connection(before, copy) and is_same_read and apart_s < _BREAK_S


@inner
def _sum_of(run: Array) -> int:
    total = 0
    for copy in run:
        total = (total + _key_of(copy)) & _KEY_BITS
    return total


@inner
def _key_of(copy: Record) -> int:
    """The turn keeps a stuck counter's repeats apart. No key is 0."""
    key = _mixed(np.int64(copy.receiver).item() << 32 | copy.head)
    key = _mixed(key ^ (copy.clock << 8 | copy.signal) << 2 ^ copy.flags // TURN)
    return _mixed(_mixed(key ^ np.int64(copy.body).item())) | 1


@inner
def _mixed(value: int) -> int:
    value = hash_of(0, value) & _KEY_BITS
    return value ^ value >> 31
