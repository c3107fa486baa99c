"""Judged messages, packed without loss into pages of about three bytes each.

A hash as small would now and then mistake a new message for an old one, and leave it unjudged. An
aircraft's next position is nearly known from its last, so the exact bytes cost less.

A record is a byte of flags, then signed varints:

| part | when | holds |
| --- | --- | --- |
| flags | always | parity, which parts follow, `decided`, and eighths of a second since the last |
| time | if that is not 0 to 14 | the same |
| latitude, longitude | always | CPR fields, less their prediction from this parity's last |
| top | if it changed | the rest of the key, which holds the altitude |
| context | if it changed | the step in `seq`, the standing, and a place to decode near |

Each page starts from a blank cursor, so it can be read and dropped alone. A search passes over
most pages by their boxes. Those overlap if many aircraft share an address, so the pages of a long
chain also end with a Bloom filter of their keys.
"""

from typing import Annotated, Final

import numpy as np

from skywatch.base.jit import inner
from skywatch.base.rows import (
    Float64,
    Int16,
    Int32,
    Int64,
    Row,
    Rows,
    UInt8,
    UInt16,
    UInt32,
    dtype_of,
)
from skywatch.core.intake.frames import hash_of

_DATA_BYTES: Final = 467
_FILTER_BYTES, _PROBES = 96, 4
_LONGEST_RECORD: Final = 32
MOST_ENTRIES: Final = _DATA_BYTES // 3
FEWEST_ENTRIES: Final = (_DATA_BYTES - _FILTER_BYTES) // _LONGEST_RECORD
"""In a full page."""


class Page(Row):
    older: Int32  # the chain's previous page
    used: UInt16
    count: UInt16
    least: Annotated[
        Rows[UInt16], 4
    ]  # by parity: the box of its keys' CPR fields, to spare reading it
    most: Annotated[Rows[UInt16], 4]
    written: Float64  # the engine's time at its last record
    began: Float64  # the time of its first message
    serial: UInt32  # counts its aircraft's pages
    filtered: bool
    data: Annotated[Rows[UInt8], _DATA_BYTES]


PAGE = dtype_of(Page)


class Entry(Row):
    key: Int64  # the frame's first byte, then its body
    time: Float64
    seq: UInt32  # 0 for a late verdict
    lat: Int16  # whole degrees, near enough to decode the key by
    lon: Int16
    standing: UInt8  # of its track
    decided: bool  # its own verdict was that standing, and not insufficient coverage


ENTRY = dtype_of(Entry)


class Cursor(Row):
    """What the next record is measured from. Writer and reader move theirs alike."""

    tick: Int64
    at: Annotated[Rows[Int64], 2]  # by parity, as are the CPR fields
    y: Annotated[Rows[Int32], 2]
    x: Annotated[Rows[Int32], 2]
    y_speed: Int32  # sixteenths of a CPR step in a tick
    x_speed: Int32
    top: Int32
    seq: UInt32
    lat: Int16
    lon: Int16
    standing: UInt8


CURSOR = dtype_of(Cursor)


class Bookmark(Row):
    """A few records before the one that was last searched for."""

    cursor: Annotated[Rows[Cursor], 1]
    serial: UInt32
    at: Int32


_BEHIND, _AHEAD = 3, 24  # records
_BLANK_CURSOR, _BLANK_PAGE = np.zeros(1, CURSOR), np.zeros(1, PAGE)
_BLANK_PAGE["least"] = 0xFFFF
_ODD, _TOP, _CONTEXT, _DECIDED = 1, 2, 4, 8
_LONG_STEP = 15
_TICKS_PER_S = 8
_FIELD = 0x1FFFF
_PREDICTED_TICKS, _SMOOTHING_TICKS, _JUMP = 256, 24, 2048


@inner
def may_hold(page: Page, key: int) -> bool:
    """Seldom true of a new message, as an aircraft keeps leaving the box of its past positions."""
    inside = True
    for side, field in enumerate(_corner(key), 2 * (key >> 34 & 1)):
        inside &= page.least[side] <= field <= page.most[side]
    for probe in range(_PROBES * (inside and page.filtered)):
        place, bit = _filter_bit(key, probe)
        if not page.data[place] & bit:
            return False
    return inside


@inner
def _filter_bit(key: int, probe: int) -> tuple[int, int]:
    """Its byte of a page's data, and its mask."""
    bit = (hash_of(0, key ^ key >> 29) >> 52 - 12 * probe & 0xFFF) * 8 * _FILTER_BYTES >> 12
    return _DATA_BYTES - 1 - (bit >> 3), 1 << (bit & 7)


@inner
def has_room(page: Page) -> bool:
    return page.used <= _DATA_BYTES - _FILTER_BYTES * page.filtered - _LONGEST_RECORD


@inner
def start(pages: Rows[Page], index: int, cursors: Rows[Cursor], chain: int, time: float) -> None:
    pages[index], cursors[chain] = _BLANK_PAGE[0], _BLANK_CURSOR[0]
    pages[index].began = time


@inner
def write(page: Page, cursor: Cursor, entry: Entry) -> None:
    key, tick = entry.key, int(entry.time * _TICKS_PER_S + 0.5)
    odd, top, step = key >> 34 & 1, key >> 35, tick - cursor.tick
    skipped = entry.seq - _next_seq(cursor)
    moved = entry.lat != cursor.lat or entry.lon != cursor.lon
    context = skipped != 0 or moved or entry.standing != cursor.standing
    short = step if 0 <= step < _LONG_STEP else _LONG_STEP
    flags = odd | _TOP * (top != cursor.top) | _CONTEXT * context | _DECIDED * entry.decided
    data, at = page.data, page.used + 1
    data[page.used] = flags | short << 4
    if short == _LONG_STEP:
        at = _put(data, at, step)
    y, x = _predict(cursor, odd, tick)
    y_miss, x_miss = _wrapped((key >> 17) - y), _wrapped(key - x)
    at = _put(data, _put(data, at, y_miss), x_miss)
    if flags & _TOP:
        at = _put(data, at, top - cursor.top)
    if context:
        at = _put(data, _put(data, at, skipped), int(np.int64(entry.standing)))
        at = _put(data, _put(data, at, entry.lat - cursor.lat), entry.lon - cursor.lon)
    _advance(cursor, odd, tick, y_miss, x_miss)
    cursor.top, cursor.seq, cursor.standing = top, entry.seq, entry.standing
    cursor.lat, cursor.lon = entry.lat, entry.lon
    page.used, page.count = at, page.count + 1
    for side, field in enumerate(_corner(key), 2 * odd):
        page.least[side] = min(page.least[side], field)
        page.most[side] = max(page.most[side], field)
    for probe in range(_PROBES * page.filtered):
        place, bit = _filter_bit(key, probe)
        data[place] |= bit


@inner
def read(page: Page, cursors: Rows[Cursor], entries: Rows[Entry]) -> None:
    """Fill the first `page.count` entries. `cursors` is scratch space."""
    cursors[0], at = _BLANK_CURSOR[0], 0
    for entry in entries[: page.count]:
        at = _read_one(page.data, cursors[0], at, entry)


@inner
def search(
    page: Page, key: int, bookmark: Bookmark, cursors: Rows[Cursor], found: Rows[Entry]
) -> int:
    """Put the entries with this key in `found`, as far as they fit. Returns their count."""
    cursors[0], at, count, hit = _BLANK_CURSOR[0], 0, 0, 0
    for place in range(page.count):
        if count < len(found):
            at = _read_one(page.data, cursors[0], at, found[count])
            if found[count].key == key:
                count, hit = count + 1, place
    if 0 < count < len(found):
        bookmark.cursor[0], bookmark.serial, bookmark.at = _BLANK_CURSOR[0], page.serial, 0
        _skip(page, bookmark, hit - _BEHIND, found[count])
    return count


@inner
def search_on(
    page: Page, key: int, bookmark: Bookmark, cursors: Rows[Cursor], found: Rows[Entry]
) -> bool:
    """Look for one entry just after the bookmark, where a late stream's next copy will be."""
    cursors[0], at = bookmark.cursor[0], int(bookmark.at)
    for step in range(_AHEAD * (bookmark.serial == page.serial and len(found) > 1)):
        if at < page.used:
            at = _read_one(page.data, cursors[0], at, found[0])
            if found[0].key == key:
                _skip(page, bookmark, step - _BEHIND, found[1])
                return True
    return False


@inner
def _skip(page: Page, bookmark: Bookmark, count: int, entry: Entry) -> None:
    for _ in range(count):
        bookmark.at = _read_one(page.data, bookmark.cursor[0], int(bookmark.at), entry)


@inner
def _read_one(data: Rows[int], cursor: Cursor, at: int, entry: Entry) -> int:
    """Returns where the next record begins."""
    flags, at = np.int64(data[at]), at + 1
    odd, step = int(flags & _ODD), int(flags >> 4)
    if step == _LONG_STEP:
        step, at = _get(data, at)
    y_miss, at = _get(data, at)
    x_miss, at = _get(data, at)
    _advance(cursor, odd, cursor.tick + step, y_miss, x_miss)
    cursor.seq = _next_seq(cursor)
    if flags & _TOP:
        change, at = _get(data, at)
        cursor.top += change
    if flags & _CONTEXT:
        skipped, at = _get(data, at)
        cursor.standing, at = _get(data, at)
        north, at = _get(data, at)
        east, at = _get(data, at)
        cursor.seq += skipped
        cursor.lat, cursor.lon = cursor.lat + north, cursor.lon + east
    entry.key = cursor.top << 35 | odd << 34 | cursor.y[odd] << 17 | cursor.x[odd]
    entry.time, entry.seq = cursor.tick / _TICKS_PER_S, cursor.seq
    entry.lat, entry.lon = cursor.lat, cursor.lon
    entry.standing, entry.decided = cursor.standing, flags & _DECIDED != 0
    return at


@inner
def cpr_steps(key: int, other: int) -> int:
    """How far apart two keys of one parity are, in steps of about 5 m."""
    return max(abs(_wrapped((key >> 17) - (other >> 17))), abs(_wrapped(key - other)))


@inner
def _corner(key: int) -> tuple[int, int]:
    return key >> 18 & 0xFFFF, key >> 1 & 0xFFFF


@inner
def _next_seq(cursor: Cursor) -> int:
    return int(cursor.seq + 1) if cursor.seq else 0


@inner
def _predict(cursor: Cursor, odd: int, tick: int) -> tuple[int, int]:
    ticks = tick - cursor.at[odd]
    ticks = ticks if abs(ticks) < _PREDICTED_TICKS else 0
    return (
        cursor.y[odd] + (cursor.y_speed * ticks >> 4),
        cursor.x[odd] + (cursor.x_speed * ticks >> 4),
    )


@inner
def _advance(cursor: Cursor, odd: int, tick: int, y_miss: int, x_miss: int) -> None:
    y, x = _predict(cursor, odd, tick)
    ticks = tick - cursor.at[odd]
    if 0 < ticks < _PREDICTED_TICKS and max(abs(y_miss), abs(x_miss)) < _JUMP:
        gain = 16.0 / (ticks + _SMOOTHING_TICKS)
        cursor.y_speed += int(y_miss * gain)
        cursor.x_speed += int(x_miss * gain)
    cursor.y[odd], cursor.x[odd] = y + y_miss & _FIELD, x + x_miss & _FIELD
    cursor.at[odd] = cursor.tick = tick


@inner
def _wrapped(steps: int) -> int:
    return (steps + 0x10000 & _FIELD) - 0x10000


@inner
def _put(data: Rows[int], at: int, value: int) -> int:
    rest = value << 1 ^ value >> 63
    while rest > 0x7F:
        data[at] = rest & 0x7F | 0x80
        at, rest = at + 1, rest >> 7
    data[at] = rest
    return at + 1


@inner
def _get(data: Rows[int], at: int) -> tuple[int, int]:
    folded = shift = 0
    while True:
        byte = int(np.int64(data[at]))
        folded, shift, at = folded | (byte & 0x7F) << shift, shift + 7, at + 1
        if byte < 0x80:
            return folded >> 1 ^ -(folded & 1), at
