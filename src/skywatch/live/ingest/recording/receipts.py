"""Proof that another node has recorded a run of a receiver's stream.

A receiver's connections all carry one stream. A *receipt* names the receptions of one read by the
key of the first, their number, and the sum of their keys. It is made only after their commit, so
whoever finds the same run in its own connection may drop it, but for copies that it read sooner.
See journal/spares.md.
"""

from itertools import accumulate, pairwise
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.cache import prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake import keyed
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.records import CLOCKED, EXCESS, TURN

UNWELL, SECOND, FIRST, FASTER, JUST_FASTER = range(1, 6)
"""The rank of a receipt's maker for its receiver. A node waits only for a higher one. The last two
are claimed by a node that has found its path to be the faster, so that a new claim beats an old."""

RECEIPT = np.dtype(
    [
        ("key", "i8"),
        ("sum", "i8"),
        ("receiver", "i4"),
        ("count", "i2"),  # 0 once it is used
        ("rank", "u1"),
        ("age", "u1"),  # see `Receipts.age`
        ("time", "f8"),  # its run's server time
        ("second", "i8"),  # in which its first reception was heard, however late that was read
    ],
    align=True,
)

_KEY_BITS: Final = (1 << 62) - 1  # the compiler assumes that no sum overflows
_LONGEST_RUN: Final = 4096
_LONGEST_RUN_S: Final = 1.0
_SOONER_S: Final = 0.1  # half a tick: nodes read at the same ticks, so this tells an earlier read
_SMALLEST_TABLE: Final = 1 << 12
_ROWS_PER_BYTE: Final = 2  # so at most one bit in eight is set
_TWINS_S: Final = 2.0  # longer than any copy waits
_AHEAD: Final = 16
_NO_ROW = _UNFINISHED = -1

_LINK = np.dtype(
    [("key", "i8"), ("time", "f8"), ("receiver", "i4"), ("next", "i4"), ("connection", "i4")],
    align=True,
)
"""A reception, with the row of its connection's next."""


class Matches(NamedTuple):
    """For each reception."""

    ranks: Array  # of the receipt that covers it, or 0
    begun: Array  # the same, of one whose run starts with it and has yet to end
    ahead: Array  # 1 if it was read before the recorded copy, -1 if after, and otherwise 0

    @property
    def sooner(self) -> Array:
        """Such a copy has the reception's first time."""
        return self.ahead > 0


def receipts_for(receptions: Array, wanted: Array, twinned: Array) -> Array:
    """For the receivers that are `wanted`. Each connection's receptions must be in its order.

    With no counter, equal runs may be two sendings. And a copy that is not judged stands for none.
    Nor does a receiver get any for what was read just before its time in `twinned`.
    """
    receipts, latest = np.empty(len(receptions), RECEIPT), np.full((len(wanted), 2), -1, np.int32)
    receipts = receipts[: _make(receptions, wanted, latest, receipts)]
    twinned = np.append(twinned, -np.inf).take(receipts["receiver"], mode="clip")
    before_s = twinned - receipts["time"]
    is_proof = receipts["rank"] & (CLOCKED | EXCESS) == CLOCKED
    return receipts.compress(is_proof & ((before_s < 0.0) | (before_s > _TWINS_S)))


class Receipts:
    """Those that other nodes have sent."""

    def __init__(self) -> None:
        self._table: Array = np.zeros(_SMALLEST_TABLE, RECEIPT)
        self._filled = 0  # rows, with the used ones
        self._marks: Array = np.zeros(_SMALLEST_TABLE // _ROWS_PER_BYTE, np.uint8)
        """A bit for each key, by its hash. It fits the processor's cache, as the table does not."""
        self._latest: Array = np.zeros(0, np.int32)  # by receiver; only `match` uses it

    def add(self, receipts: Array) -> None:
        if 2 * (self._filled + len(receipts)) > len(self._table):
            self._rebuild(self._filled + len(receipts))
        keyed.move(receipts, self._table)
        _mark(receipts, self._marks)
        self._filled += len(receipts)

    def age(self) -> None:
        """An unused one outlasts one call, but not two."""
        self._table["age"] += 1
        self._rebuild(0, self._table["age"] < 2)

    def forget_before(self, seconds: Array, room: int) -> None:
        """`seconds` are by receiver. It leaves `room` for more."""
        self._rebuild(room, self._table["second"] >= seconds[self._table["receiver"]])

    def match(self, parts: list[Array]) -> list[Matches]:
        """Each connection's receptions must be in its order. Each receipt is used once."""
        edges = [*pairwise(accumulate(map(len, parts), initial=0))]
        links = np.empty(edges[-1][1], _LINK)
        most = max(
            _link(part, links[start:end]) for part, (start, end) in zip(parts, edges, strict=True)
        )
        if most >= len(self._latest):
            self._latest = np.full(2 * most + 1, _NO_ROW, np.int32)
        whole = Matches(*(np.zeros(len(links), kind) for kind in (np.uint8, np.uint8, np.int8)))
        _chain(links, self._latest)
        firsts = np.empty(len(links), np.uint32)
        _match(links, firsts[: _list_marked(links, self._marks, firsts)], self._table, *whole)
        return [Matches(*(each[start:end] for each in whole)) for start, end in edges]

    def _rebuild(self, more: int, is_useful: Array | bool = True) -> None:
        kept = self._table.compress((self._table["count"] > 0) & is_useful)
        size = max(2 << (len(kept) + more).bit_length(), _SMALLEST_TABLE)
        self._table, self._filled = np.zeros(size, RECEIPT), 0
        self._marks = np.zeros(size // _ROWS_PER_BYTE, np.uint8)
        self.add(kept)


@kernel
def _make(receptions: Array, wanted: Array, latest: Array, receipts: Array) -> int:
    """`latest` has the first row of each receiver's last run, and its receipt.

    `rank` gathers a run's flags.
    """
    count = 0
    for row, copy in enumerate(receptions):
        if copy.receiver >= len(wanted) or not wanted[copy.receiver]:
            continue
        first, place, key = latest[copy.receiver, 0], latest[copy.receiver, 1], _key_of(copy)
        goes_on = first >= 0 and _follows(receptions[first], copy)
        if not goes_on or receipts[place].count == _LONGEST_RUN:
            place, new, count = count, receipts[count], count + 1
            new.key, new.receiver, new.time = key, copy.receiver, copy.server_time
            new.sum = new.count = new.rank = new.age = 0
            new.second = copy.server_time - copy.lag_s
            latest[copy.receiver, 0], latest[copy.receiver, 1] = row, place
        receipt = receipts[place]
        receipt.sum = (receipt.sum + key) & _KEY_BITS
        receipt.count += 1
        receipt.rank |= copy.flags
    return count


@kernel
def _link(receptions: Array, links: Array) -> int:
    """Returns the highest receiver."""
    most = 0
    for row, copy in enumerate(receptions):
        link, most = links[row], max(most, copy.receiver)
        link.key, link.time, link.next = _key_of(copy), copy.server_time, _NO_ROW
        link.receiver, link.connection = copy.receiver, copy.connection
    return most


@kernel
def _chain(links: Array, latest: Array) -> None:
    """`latest` may be left from other links. A run is verified by its sum, however it is found."""
    for row, link in enumerate(links):
        before, latest[link.receiver] = latest[link.receiver], row
        if 0 <= before < row and _share_connection(links[before], link):
            links[before].next = row


@kernel
def _mark(receipts: Array, marks: Array) -> None:
    for receipt in receipts:
        marks[receipt.key >> 8 & len(marks) - 1] |= 1 << (receipt.key >> 4 & 7)


@kernel
def _list_marked(links: Array, marks: Array, rows: Array) -> int:
    """Lists those that may be the first of a receipt's run, and returns how many they are."""
    count = 0
    for row, link in enumerate(links):
        rows[np.uint64(count)] = row
        count += marks[link.key >> 8 & len(marks) - 1] >> (link.key >> 4 & 7) & 1
    return count


@kernel
def _match(
    links: Array, firsts: Array, table: Array, ranks: Array, begun: Array, ahead: Array
) -> None:
    for place, first in enumerate(firsts):
        link, coming = links[first], links[firsts[min(place + _AHEAD, len(firsts) - 1)]]
        prefetch(table[keyed.home_of(table, coming.key)], 0, 1)
        if ranks[first]:
            continue
        receipt = table[keyed.find(table, link.key)]
        if not receipt.count or receipt.receiver != link.receiver:
            continue
        total = _sum_of(links, np.int64(first).item(), receipt.count)
        if total == receipt.sum:
            row = np.int64(first).item()
            for _ in range(receipt.count):
                ranks[row], ahead_s = receipt.rank, receipt.time - links[row].time
                ahead[row] = (ahead_s > _SOONER_S) - (ahead_s < -_SOONER_S)
                row = links[row].next
            receipt.count = 0
        elif total == _UNFINISHED:
            begun[first] = receipt.rank


@inner
def _sum_of(links: Array, row: int, count: int) -> int:
    total = 0
    for _ in range(count):
        if row == _NO_ROW:
            return _UNFINISHED
        total, row = (total + links[row].key) & _KEY_BITS, links[row].next
    return total


@inner
def _share_connection(one: Record, other: Record) -> bool:
    return bool(one.receiver == other.receiver and one.connection == other.connection)


@inner
def _follows(first: Record, copy: Record) -> bool:
    """A long read is several runs, since another node finds a run only if it has all in hand."""
    apart_s = abs(copy.lag_s - first.lag_s)
    is_same_read = copy.server_time == first.server_time
    return _share_connection(first, copy) and is_same_read and apart_s < _LONGEST_RUN_S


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
