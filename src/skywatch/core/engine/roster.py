"""Storage for the sky: a slot for each aircraft being heard, and pools for what it has open."""

import numpy as np
from numpy.typing import ArrayLike

from skywatch.base.cache import lined_zeros, prefetch
from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Int32, Row, Rows, dtype_of
from skywatch.core.engine.carryover import CARRYOVER
from skywatch.core.engine.copies import COPY
from skywatch.core.engine.departed import Departed
from skywatch.core.engine.judging.incidents import LEAST_OFFSET_KM
from skywatch.core.engine.judging.records import AIRCRAFT, TRACK, Sky
from skywatch.core.engine.sequencing import pools
from skywatch.core.engine.sequencing.history.aging import aging_at
from skywatch.core.engine.sequencing.history.pages import FEWEST_ENTRIES, PAGE
from skywatch.core.engine.sequencing.identity import memos
from skywatch.core.engine.sequencing.records import GONE, MESSAGE, NONE, ROUTE
from skywatch.core.engine.sequencing.tags import MOST_AT_ONCE
from skywatch.core.intake.keyed import home_of


class _Entry(Row):
    address: Int32
    slot: Int32


_ENTRY = dtype_of(_Entry)
_BLANK_AIRCRAFT, _BLANK_TRACK = np.zeros(1, AIRCRAFT), np.zeros(1, TRACK)
_BLANK_AIRCRAFT["newest"], _BLANK_AIRCRAFT["pages"], _BLANK_AIRCRAFT["lost"] = NONE, NONE, True
for _name in ROUTE.names or ():
    _BLANK_AIRCRAFT["route"][_name] = np.nan
_SMALL_ROWS = 1 << 14  # a table of this many is not worth shrinking


class Roster:
    def __init__(self) -> None:
        table, spare_memos = memos.table_of(0.0)
        self.sky: Sky = Sky(
            aircraft=np.zeros(0, AIRCRAFT),
            tracks=np.zeros((0, 2), TRACK),
            addresses=np.zeros(0, np.int32),
            due=np.zeros(0),
            messages=np.zeros(0, MESSAGE),
            copies=np.zeros(0, COPY),
            pages=np.zeros(0, PAGE),
            tags=np.zeros(MOST_AT_ONCE, np.uint32),
            spare_pages=np.zeros(1, np.int32),
            spare_messages=np.zeros(1, np.int32),
            spare_copies=pools.no_spare_copies(),
            memos=table,
            spare_memos=spare_memos,
            aging=np.zeros(1),
        )
        self._index = np.full(1, NONE, _ENTRY)  # open addressing, and not by the shards' hash
        self._present = 0
        self.departed = Departed()
        self.reserve(1, 1)  # prefetching names row 0 where a list is empty
        self.reserve_pages(1)

    @property
    def open_messages(self) -> int:
        return len(self.sky.messages) - int(self.sky.spare_messages[0])

    @property
    def written_pages(self) -> int:
        return len(self.sky.pages) - int(self.sky.spare_pages[0])

    @property
    def is_oversized(self) -> bool:
        """Whether a burst has left the slots or the pools far larger than they need be."""
        if len(self.sky.due) > max(8 * self._present, _SMALL_ROWS):
            return True
        return len(self.sky.messages) > max(8 * self.open_messages, _SMALL_ROWS)

    def slots_for(self, heads: Array) -> Array:
        """The slot for each address or `head`. Admits new aircraft."""
        heads, slots = np.ascontiguousarray(heads), np.empty(len(heads), np.int32)
        if _look_up(self._index, heads, slots, False):
            self.admit(np.unique(heads[slots == NONE] & 0xFFFFFF))
            _look_up(self._index, heads, slots, True)
        return slots

    def known_slots(self, heads: Array) -> Array:
        """The same, with NONE for an aircraft that has none."""
        slots = np.empty(len(heads), np.int32)
        _look_up(self._index, np.ascontiguousarray(heads), slots, False)
        return slots

    def admit(self, addresses: Array) -> Array:
        slots = np.flatnonzero(self.sky.addresses == NONE)[: len(addresses)]
        if len(slots) < len(addresses):
            self._add_slots(len(addresses) - len(slots) + len(self.sky.due) // 4)
            return self.admit(addresses)
        _clear(self.sky, slots, self.departed.next_seqs(addresses))
        self.sky.addresses[slots], self.sky.due[slots] = addresses, 0.0
        self._present += len(slots)
        _enter(self._index, self.sky.addresses, slots)
        return slots

    def release_gone(self) -> None:
        sky = self.sky
        slots = np.flatnonzero(sky.due == GONE)
        self.departed.note(sky.addresses[slots], sky.aircraft["next_seq"][slots])
        sky.addresses[slots], sky.due[slots] = NONE, np.inf
        self._present -= len(slots)
        self._index_afresh()

    def reserve(self, messages: int, copy_rows: int) -> None:
        """Make sure that the pools have this much to spare."""
        sky = self.sky
        if sky.spare_messages[0] < messages:
            pool, spare = _grown(sky.messages, sky.spare_messages, messages)
            self.sky = self.sky._replace(messages=pool, spare_messages=spare)
        if pools.unused_rows(sky) < copy_rows:
            more = copy_rows + len(sky.copies)
            copies, tags = _extended(sky.copies, more), _extended(sky.tags, more)
            self.sky = self.sky._replace(copies=copies, tags=tags)

    def age(self, now: float, held_from: float) -> None:
        before, self.sky.aging[0] = self.sky.aging[0], aging_at(now, held_from)
        if self.sky.aging[0] < before:  # lapsed memos would come back, which no snapshot has
            self.sweep_memos(before)

    def sweep_memos(self, now: float, *more: Array) -> None:
        """Drop those that have lapsed, add these, and make room."""
        table, spare = memos.table_of(float(now), self.sky.memos, *more)
        self.sky = self.sky._replace(memos=table, spare_memos=spare)

    def reserve_pages(self, pages: int) -> None:
        if self.sky.spare_pages[0] < pages:
            pool, spare = _grown(self.sky.pages, self.sky.spare_pages, pages)
            self.sky = self.sky._replace(pages=pool, spare_pages=spare)

    def reserve_for_visits(self, aircraft: int) -> None:
        """Enough pages for every open message, if only so many aircraft are visited."""
        chains, messages = len(_BLANK_AIRCRAFT["pages"][0]), self.open_messages
        self.reserve_pages(1 + min(messages, chains * aircraft + messages // FEWEST_ENTRIES))

    def carryover(self) -> Array:
        """Of the aircraft that have a slot."""
        slots = np.flatnonzero(self.sky.addresses != NONE)
        aircraft, rows = self.sky.aircraft, np.zeros(len(slots), CARRYOVER)
        rows["aircraft"] = self.sky.addresses[slots]
        for name in ("next_seq", "last_time", "last_issued"):
            rows[name] = aircraft[name][slots]
        rows["incident"] = aircraft["incident"]["began"][slots]
        for name in ("offset_km", "confirmed"):
            rows[name] = aircraft["incident"][name][slots]
        return rows

    def resume(self, carryover: Array) -> None:
        """Carry on from carryover rows of aircraft that have no slot."""
        self.departed.note(carryover["aircraft"], carryover["next_seq"])
        recent = carryover[carryover["last_time"] > 0]
        slots = self.admit(recent["aircraft"])
        aircraft = self.sky.aircraft
        for name in ("last_time", "last_heard", "last_judged"):
            aircraft[name][slots] = recent["last_time"]
        aircraft["last_issued"][slots] = recent["last_issued"]
        aircraft["last_seq"][slots] = recent["next_seq"] - 1
        aircraft["incident"]["began"][slots] = recent["incident"]
        aircraft["incident"]["confirmed"][slots] = recent["confirmed"]
        aircraft["incident"]["offset_km"][slots] = np.maximum(recent["offset_km"], LEAST_OFFSET_KM)
        aircraft["incident"]["level_km"][slots] = np.inf  # unknown, unless an alert is taken up

    def _add_slots(self, count: int) -> None:
        sky = self.sky
        self.sky = sky._replace(
            aircraft=_extended(sky.aircraft, count),
            tracks=_extended(sky.tracks, count),
            addresses=np.append(sky.addresses, np.full(count, NONE, np.int32)),
            due=np.append(sky.due, np.full(count, np.inf)),
        )
        self._index_afresh()

    def _index_afresh(self) -> None:
        addresses = self.sky.addresses
        self._index = np.full(1 << (2 * len(addresses)).bit_length(), NONE, np.int64).view(_ENTRY)
        _enter(self._index, addresses, np.flatnonzero(addresses != NONE))


def _extended(old: ArrayLike, count: int) -> Array:
    rows = np.asarray(old)
    longer = lined_zeros((len(rows) + count, *rows.shape[1:]), rows.dtype)
    longer[: len(rows)].view(np.uint8)[:] = rows.view(np.uint8)
    return longer


def _grown(pool: Rows[Row], spare: Array, needed: int) -> tuple[Array, Array]:
    """New rows go under the spare ones, so that they stay untouched until they are needed."""
    grown = _extended(pool, needed + len(pool) // 2)
    rows = np.append(np.arange(len(pool), len(grown))[::-1], spare[1 : 1 + spare[0]])
    spare = np.zeros(1 + len(grown), np.int32)
    spare[0], spare[1 : 1 + len(rows)] = len(rows), rows
    return grown, spare


@kernel
def _clear(sky: Sky, slots: Array, seqs: Array) -> None:
    for place, slot in enumerate(slots):
        sky.aircraft[slot] = _BLANK_AIRCRAFT[0]
        sky.tracks[slot, 0] = sky.tracks[slot, 1] = _BLANK_TRACK[0]
        sky.aircraft[slot].next_seq = seqs[place]


@inner
def _entry_for(index: Array, address: int) -> _Entry:
    """The entry that holds an address, or else the empty one that would."""
    place = home_of(index, address)
    while index[place].address != address and index[place].address != NONE:
        place = place + 1 & len(index) - 1
    entry: _Entry = index[place]
    return entry


@kernel
def _look_up(index: Array, heads: Array, slots: Array, again: bool) -> int:
    """Returns how many have no slot. A second look is only at those."""
    unknown = 0
    for row in range(len(heads)):
        prefetch(index[home_of(index, heads[min(row + 16, len(heads) - 1)] & 0xFFFFFF)], 0, 1)
        if not again or slots[row] == NONE:
            slots[row] = _entry_for(index, heads[row] & 0xFFFFFF).slot
            unknown += slots[row] == NONE
    return unknown


@kernel
def _enter(index: Array, addresses: Array, slots: Array) -> None:
    for slot in slots:
        entry = _entry_for(index, int(addresses[slot]))
        entry.address, entry.slot = addresses[slot], slot
