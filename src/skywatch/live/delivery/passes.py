"""Counts the flights through each cell, and those of them that were in a spell there.

A flight counts each time that it enters a cell, and anew each hour, so that counts can be added.
They have a ledger of their own, with two entries a minute. A change of dispatcher loses up to a
minute of spared flights, since the new one counts none where the old one may have counted it.
Each day's total goes to a second ledger, which is never trimmed.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Iterable
from typing import Final, TypeAlias

import numpy as np

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.cluster.logs import INTERFERENCE, INTERFERENCE_DAYS
from skywatch.core.coverage.grades import Grade
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tracking.tracker import CENSUS_S
from skywatch.formats import coverage
from skywatch.formats.reports import (
    BAND_FLOORS_FL,
    COLUMNS,
    Passes,
    Place,
    decode_passes,
    encode_passes,
    time_of_passes,
    total,
)
from skywatch.formats.spells import Spell
from skywatch.storage.log import Conflict, Ledger, Store, Trimmed
from skywatch.storage.log.search import bisect_log

ENTRY_S: Final = 30
HOUR_S: Final = 3600
DAY_S: Final = 24 * HOUR_S
KEPT_ENTRIES: Final = 31 * 24 * HOUR_S // ENTRY_S

_CENSUSES = 3  # an aircraft is looked at in one of this many, in which it flies under 4 km
_TRIM_ENTRIES = 1000
_UNSAVED_S = 20.0  # a step is due every 15 s, and a full entry is sent a moment after it

_LOOK_S = 300.0  # for a day that has ended
_PIECE_ENTRIES = 120
_FOOT_M = 0.3048

_Row: TypeAlias = tuple[int, int, bool, bool]  # a cell, a band or 0, and what to add to its counts


class PassCounter:
    def __init__(self, inherited_until: float = 0.0, spells: Iterable[Spell] = ()) -> None:
        """An earlier dispatcher, which saved these, may have counted the ticks issued until then.

        A spell whose count it may not have saved counts again, or the map could read as clear.
        """
        self._inherited_until = inherited_until
        saved_until = (inherited_until - _UNSAVED_S) // ENTRY_S * ENTRY_S
        newest = {int(e.aircraft, 16): e.since for e in sorted(spells, key=lambda e: e.since)}
        self._inherited = {address for address, since in newest.items() if since < saved_until}
        self._affected = np.zeros(0, int)
        self._began = 0.0  # of this entry
        self._within: dict[int, tuple[int, bool]] = {}  # by aircraft: its cell, and if affected
        self._rows: list[_Row] = []
        self._full: list[Passes] = []

    def take(self, outcome: Outcome) -> None:
        fixed = outcome.fixed
        if outcome.issued <= self._inherited_until:
            self._enter_fixed(fixed)
        elif len(fixed):
            due = fixed[(fixed["aircraft"] + int(outcome.issued / CENSUS_S)) % _CENSUSES == 0]
            due = due[~np.isin(due["aircraft"], self._affected)]  # degraded ones have a fix
            self._rows += self._enter_fixed(due).values()

    def take_affected(self, places: dict[int, Place], now: float) -> None:
        """Call this about once a second, even with none."""
        if (began := now // ENTRY_S * ENTRY_S) > self._began:
            if self._rows and self._began:
                rows, self._rows = np.array(self._rows, np.int64), []
                counts = np.zeros((len(rows), COLUMNS // 2, 2), np.int32)
                counts[:, 0] = counts[np.arange(len(rows)), rows[:, 1]] = rows[:, 2:]
                passes = Passes(self._began, rows[:, 0], counts.reshape(-1, COLUMNS))
                self._full.append(total(self._began, [passes]))
            if self._began and began // HOUR_S != self._began // HOUR_S:
                self._within, self._inherited, self._inherited_until = {}, set(), 0.0
            self._began = began
        self._affected = np.array([*places], int)
        where = [(each.lat, each.lon, each.altitude_ft) for each in places.values()]
        entered = self._enter([*places], *np.array(where, float).reshape(-1, 3).T, affected=True)
        self._rows += (row for address, row in entered.items() if address not in self._inherited)
        self._inherited -= places.keys()

    def finished(self) -> list[Passes]:
        """Returns the entries that have become full since the last call."""
        full, self._full = self._full, []
        return full

    def _enter_fixed(self, fixed: Array) -> dict[int, _Row]:
        altitude_ft = np.where(fixed["altitude_m"], (fixed["altitude_m"] / _FOOT_M).round(), np.nan)
        where = fixed["lat"], fixed["lon"], altitude_ft
        return self._enter(fixed["aircraft"].tolist(), *where, affected=False)

    def _enter(
        self, aircraft: list[int], lat: Array, lon: Array, altitude_ft: Array, *, affected: bool
    ) -> dict[int, _Row]:
        """Note where these are. Returns a row for each that is new there, or newly affected."""
        rows, cells = {}, hexagons.cells_at(lat, lon).tolist()
        bands = np.searchsorted(BAND_FLOORS_FL, altitude_ft.clip(0) / 100, "right")
        bands[np.isnan(altitude_ft)] = 0
        for address, cell, band in zip(aircraft, cells, bands.tolist(), strict=True):
            before, was_affected = self._within.get(address, (0, False))
            if cell != before or affected > was_affected:
                self._within[address] = cell, affected
                rows[address] = cell, band, cell != before, affected
        return rows


async def save(store: Store, entries: deque[Passes]) -> None:
    """Each leaves the queue as it is sent, since one that was saved twice would count twice."""
    ledger, newest = await store.ledger(INTERFERENCE), b""
    async with store.bus.subscribe(coverage.SUBJECT) as maps:
        while True:
            await asyncio.sleep(1)
            newest = [newest, *(each.data for each in maps.drain())][-1]
            while entries:
                passes = await asyncio.to_thread(_with_blind, entries.popleft(), newest)
                number = await ledger.append(encode_passes(passes))
                if number > KEPT_ENTRIES and number % _TRIM_ENTRIES == 0:
                    await ledger.trim(number - KEPT_ENTRIES)


def _with_blind(passes: Passes, newest_map: bytes) -> Passes:
    """One receiver can place a flight, but cannot show that it was spared."""
    found = coverage.decode_coverage(newest_map) if newest_map else coverage.UNKNOWN
    found = found if found.time >= passes.time else coverage.UNKNOWN
    flights = passes.counts[:, :COLUMNS:2]
    is_heard = hexagons.rows_for(passes.cells, found.cells, found.grades) >= Grade.THIN
    blind = flights[:, 1:] * ~is_heard
    of_no_level = (flights[:, 0] - flights[:, 1:].sum(axis=1)) * ~is_heard[:, 0]
    counts = [passes.counts[:, :COLUMNS], blind.sum(axis=1) + of_no_level, blind]
    return passes._replace(counts=np.column_stack(counts).astype(np.int32))


async def add_up_days(store: Store) -> None:
    """Save the total of each day once a later day has an entry. A day with no count has none."""
    entries, days = await store.ledger(INTERFERENCE), await store.ledger(INTERFERENCE_DAYS)
    while True:
        with contextlib.suppress(Conflict, Trimmed):
            while await _add_up_next_day(entries, days):
                pass
        await asyncio.sleep(_LOOK_S)


async def _add_up_next_day(entries: Ledger, days: Ledger) -> bool:
    """Returns whether there was one."""
    done, last = await days.last_hint(), await entries.last_hint()
    since = time_of_passes((await days.get(done)).data) + DAY_S if done else 0.0
    if not last or (newest := time_of_passes((await entries.get(last)).data)) < since + DAY_S:
        return False
    first = await first_entry_from(entries, max(await entries.first(), 1), last, since)
    day = time_of_passes((await entries.get(first)).data) // DAY_S * DAY_S
    if newest < day + DAY_S:
        return False
    passes, end = total(day, []), await first_entry_from(entries, first, last, day + DAY_S)
    for start in range(first, end, _PIECE_ENTRIES):
        piece = entries.read(start, min(start + _PIECE_ENTRIES, end) - 1)
        passes = await asyncio.to_thread(with_entries, passes, [it.data async for it in piece])
    await days.append(await asyncio.to_thread(encode_passes, passes), after=done)
    return True


async def first_entry_from(ledger: Ledger, first: int, last: int, time: float) -> int:
    """Of those from `first` to `last`. Returns `last + 1` if all are earlier."""
    return await bisect_log(ledger.get, first, last, lambda data: time_of_passes(data) >= time)


def with_entries(passes: Passes, entries: list[bytes]) -> Passes:
    return total(passes.time, [passes, *map(decode_passes, entries)])
