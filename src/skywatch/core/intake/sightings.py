"""The last that each feed heard of each address.

Each feed has a hash table of its own, a *region* of one large array. A read of a feed then touches
a few pages of memory, and no table is too large to enlarge between two frames.
See journal/ingest-cost.md.
"""

from typing import Final

import numpy as np

from skywatch.base.cache import lined_zeros, prefetch
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.intake.floods import IN_VIEW_S, MOST_ADDRESSES
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.repeats import LAST_SENT

SIGHTING = np.dtype(
    [
        ("key", "i8"),
        *((name, "f8") for name in ("time", "spent", "free_spent", "unplaced_spent", "reading_s")),
        ("last", LAST_SENT, 2),
        ("placed", "?"),  # since its last sign of no fix
    ],
    align=True,
)
"""It is empty, and all zeros, if `key` is 0."""

_REGION = np.dtype([("first", "u4"), ("mask", "u4")], align=True)
"""`mask` is its size less one. A new feed's is the array's first row, which stays empty."""

_FEWEST_ROWS: Final = 16
_MOST_ROWS: Final = 2 << MOST_ADDRESSES.bit_length()
_PROBED_BYTES: Final = 2 * SIGHTING.itemsize


class Sightings:
    def __init__(self) -> None:
        self.table: Array = lined_zeros((1,), SIGHTING)
        self.regions: Array = np.zeros(0, _REGION)  # by feed
        self.used = np.ones(1, np.int64)  # rows, with the regions that feeds have outgrown
        self._tidied = 0.0

    def add_feeds(self, count: int) -> None:
        self.regions = np.append(self.regions, np.zeros(count, _REGION))

    def tidy(self, feeds: Array, now: float) -> None:
        """Now and then, forget the addresses that have left their feed's view."""
        if now - self._tidied > IN_VIEW_S / 2:
            self._tidied = now
            _forget_all(self.table, self.regions, feeds)
            if self.used[0] > 4 * _rows_needed(feeds) + _MOST_ROWS:
                self.repack(feeds)

    def repack(self, feeds: Array) -> None:
        """Into a new array, with room for any one region to grow. Unused pages cost nothing."""
        table = lined_zeros((3 * _rows_needed(feeds) + _MOST_ROWS,), SIGHTING)
        self.table, self.used[0] = table, _repack(self.table, self.regions, feeds, table)


@inner
def key_of(address: int) -> int:
    return 1 << 24 | address


@inner
def find(table: Array, region: Record, key: int) -> Record:
    """Returns the key's row, or the empty one that it would take."""
    return table[_row_of(table, region.first, region.mask, key)]


@inner
def warm(table: Array, region: Record, key: int) -> None:
    prefetch(table[np.uint64(region.first + _home_of(region.mask, key))], 0, _PROBED_BYTES)


@inner
def make_room(table: Array, used: Array, region: Record, view: Record) -> bool:
    """For one more address. Returns False if the array must first be repacked."""
    if 4 * view.addresses < 3 * region.mask:
        return True
    _forget(table, region, view)  # a spool may bring hours of addresses between two tidyings
    if 2 * view.addresses < region.mask:
        return True
    rows = max(2 * (region.mask + 1), _FEWEST_ROWS)
    if used[0] + rows > len(table):
        return False
    _move(table, region, table, used[0], rows)
    used[0] += rows
    return True


@inner
def _home_of(mask: int, key: int) -> int:
    return hash_of(0, key) >> 40 & mask


@inner
def _row_of(table: Array, first: int, mask: int, key: int) -> np.uint64:
    place = _home_of(mask, key)
    while True:
        row = np.uint64(first + place)
        if table[row].key == key or not table[row].key:
            return row
        place = place + 1 & mask


@inner
def _move(table: Array, region: Record, into: Array, first: int, rows: int) -> None:
    for row in range(region.first, region.first + region.mask + 1):
        if table[row].key:
            into[_row_of(into, first, rows - 1, table[row].key)] = table[row]
            table[row] = table[0]
    region.first, region.mask = first, rows - 1


@inner
def _rows_for(view: Record) -> int:
    rows = _FEWEST_ROWS
    while 8 * view.addresses > 5 * rows:
        rows *= 2
    return rows if view.addresses else 0


@kernel
def _rows_needed(feeds: Array) -> int:
    rows = 1
    for feed in feeds:
        rows += _rows_for(feed.seen)
    return rows


@kernel
def _repack(table: Array, regions: Array, feeds: Array, into: Array) -> int:
    used = 1
    for feed, region in enumerate(regions):
        rows = _rows_for(feeds[feed].seen)
        if rows:
            _move(table, region, into, used, rows)
        else:
            region.first = region.mask = 0
        used += rows
    return used


@kernel
def _forget_all(table: Array, regions: Array, feeds: Array) -> None:
    for feed, region in enumerate(regions):
        _forget(table, region, feeds[feed].seen)


@inner
def _forget(table: Array, region: Record, view: Record) -> None:
    """From an empty row on, each that stays closes up to its home."""
    start, before = 0, view.addresses
    while table[region.first + start].key:
        start += 1
    for place in range(start + 1, start + 1 + region.mask):
        row = region.first + (place & region.mask)
        if not table[row].key:
            continue
        if view.time - table[row].time > IN_VIEW_S:
            table[row], view.addresses = table[0], view.addresses - 1
        elif view.addresses < before:
            nearest = _row_of(table, region.first, region.mask, table[row].key)
            if not table[nearest].key:
                table[nearest] = table[row]
                table[row] = table[0]
