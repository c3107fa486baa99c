"""Counts the flights through each cell, and those of them that were in a spell there.

A flight counts each time that it enters a cell, and anew each hour, so that counts can be added.
They have a ledger of their own, with two entries a minute. A change of dispatcher loses up to a
minute, since the new one counts no aircraft in a cell where the old one may have counted it.
"""

import asyncio
from typing import Final, TypeAlias

import numpy as np

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.cluster.logs import INTERFERENCE
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tracking.tracker import CENSUS_S
from skywatch.formats.reports import Passes, Place, encode_passes, total
from skywatch.storage.log import Store

ENTRY_S: Final = 30
HOUR_S: Final = 3600
KEPT_ENTRIES: Final = 31 * 24 * HOUR_S // ENTRY_S

_CENSUSES = 3  # an aircraft is looked at in one of this many, in which it flies under 4 km
_TRIM_ENTRIES = 1000

_Row: TypeAlias = tuple[int, bool, bool]  # a cell, and what to add to its counts


class PassCounter:
    def __init__(self, inherited_until: float = 0.0) -> None:
        """An earlier dispatcher may have counted the ticks that were issued until then."""
        self._inherited_until = inherited_until
        self._inherited = set[int]()  # affected aircraft of those ticks that are not yet placed
        self._affected = np.zeros(0, int)
        self._began = 0.0  # of this entry
        self._within: dict[int, tuple[int, bool]] = {}  # by aircraft: its cell, and if affected
        self._rows: list[_Row] = []
        self._full = asyncio.Queue[Passes]()

    def take(self, outcome: Outcome) -> None:
        fixed = outcome.fixed
        if outcome.issued <= self._inherited_until:
            self._enter(fixed["aircraft"].tolist(), fixed["lat"], fixed["lon"], affected=False)
            self._inherited.update(outcome.no_fix["aircraft"].tolist())
            self._inherited.update(outcome.degraded["aircraft"].tolist())
            self._inherited.update((outcome.verdicts["head"] & 0xFFFFFF).tolist())
        elif len(fixed):
            due = fixed[(fixed["aircraft"] + int(outcome.issued / CENSUS_S)) % _CENSUSES == 0]
            due = due[~np.isin(due["aircraft"], self._affected)]  # degraded ones have a fix
            entered = self._enter(due["aircraft"].tolist(), due["lat"], due["lon"], affected=False)
            self._rows += entered.values()

    def take_affected(self, places: dict[int, Place], now: float) -> None:
        """Call this about once a second, even with none."""
        if (began := now // ENTRY_S * ENTRY_S) > self._began:
            if self._rows and self._began:
                rows, self._rows = np.array(self._rows, np.int64), []
                self._full.put_nowait(Passes(self._began, rows[:, 0], rows[:, 1:]))
            if self._began and began // HOUR_S != self._began // HOUR_S:
                self._within, self._inherited, self._inherited_until = {}, set(), 0.0
            self._began = began
        self._affected = np.array([*places], int)
        lat, lon = np.reshape([(each.lat, each.lon) for each in places.values()], (-1, 2)).T
        entered = self._enter([*places], lat, lon, affected=True)
        self._rows += (row for address, row in entered.items() if address not in self._inherited)
        self._inherited -= places.keys()

    async def save(self, store: Store) -> None:
        ledger = await store.ledger(INTERFERENCE)
        while True:
            passes = await self._full.get()
            number = await ledger.append(encode_passes(total(passes.time, [passes])))
            if number > KEPT_ENTRIES and number % _TRIM_ENTRIES == 0:
                await ledger.trim(number - KEPT_ENTRIES)

    def _enter(
        self, aircraft: list[int], lat: Array, lon: Array, *, affected: bool
    ) -> dict[int, _Row]:
        """Note where these are. Returns a row for each that is new there, or newly affected."""
        rows = {}
        for address, cell in zip(aircraft, hexagons.cells_at(lat, lon).tolist(), strict=True):
            before, was_affected = self._within.get(address, (0, False))
            if cell != before or affected > was_affected:
                self._within[address] = cell, affected
                rows[address] = cell, cell != before, affected
        return rows
