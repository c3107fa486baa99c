"""What the dispatcher saves for area events' reports, and for the map of interference."""

from typing import Final, NamedTuple, Self

import msgspec
import numpy as np
import zstandard

from skywatch.base import edition
from skywatch.base.jit import Array
from skywatch.base.packing import pack, unpack

BAND_FLOORS_FL: Final = 0, 100, 200, 300
"""A flight counts in the band in which it entered the cell, or was first affected there."""
COLUMNS: Final = 2 * (1 + len(BAND_FLOORS_FL))
WIDTH: Final = COLUMNS + COLUMNS // 2
_FORMAT, _EARLIER = "interference/3", ("interference/2", "interference/1")  # with fewer columns
_BY_EDITION = {4: (_FORMAT, WIDTH), 3: (_EARLIER[0], COLUMNS)}


class Place(msgspec.Struct, frozen=True, array_like=True):
    """Where an aircraft really was."""

    time: float
    lat: float
    lon: float
    radius_km: float | None  # None if this is where it was last placed before it lost its fix
    altitude_ft: int | None


class Flight(msgspec.Struct, array_like=True):
    """An aircraft, while it was jammed or spoofed. Accounts of one flight can be added together."""

    aircraft: str
    since: float
    until: float
    callsign: str | None = None
    no_fix: bool = False
    spoofed: bool = False
    first: Place | None = None
    last: Place | None = None
    levels_ft: tuple[int, int] | None = None  # the lowest and the highest
    operators: frozenset[str] = frozenset()

    def add(self, other: Self) -> None:
        self.since, self.until = min(self.since, other.since), max(self.until, other.until)
        self.callsign, self.operators = (
            other.callsign or self.callsign,
            self.operators | other.operators,
        )
        self.no_fix, self.spoofed = self.no_fix or other.no_fix, self.spoofed or other.spoofed
        for place in filter(None, (other.first, other.last)):
            self.was_at(place)
        for altitude_ft in other.levels_ft or ():
            self.flew_at(altitude_ft)

    def was_at(self, place: Place) -> None:
        if not self.first or place.time < self.first.time:
            self.first = place
        if not self.last or place.time > self.last.time:
            self.last = place
        self.flew_at(place.altitude_ft)

    def flew_at(self, altitude_ft: int | None) -> None:
        if altitude_ft is not None:
            lowest, highest = self.levels_ft or (altitude_ft, altitude_ft)
            self.levels_ft = min(lowest, altitude_ft), max(highest, altitude_ft)


class Footprint(msgspec.Struct, frozen=True, array_like=True):
    """Where an event's aircraft were at one time, and those around them that it spared."""

    struck: list[tuple[float, float]]
    spared: list[tuple[float, float]]
    heights_m: list[int | None] = []  # of the struck and then the spared, if they were saved


class Account(msgspec.Struct, array_like=True):
    """What has been learned of an area event since its last account."""

    area_event: str
    flights: list[Flight] = []
    footprint: Footprint | None = None


class Passes(NamedTuple):
    """The flights through each cell, from `time` on."""

    time: float
    cells: Array  # in rising order
    counts: Array
    """For each: all flights, and those affected there; then those two by band. After those COLUMNS
    come the flights that entered it while it was blind at their level: all, and then by band."""


def encode_passes(passes: Passes) -> bytes:
    steps = passes._replace(cells=np.diff(passes.cells, prepend=0))
    form, width = _BY_EDITION.get(edition.in_force, (_EARLIER[1], 2))
    steps = steps._replace(counts=steps.counts[:, :width])
    return pack(form, (passes.time, zstandard.compress(pack(form, steps))))


def time_of_passes(data: bytes) -> float:
    return unpack(_FORMAT, data, tuple[float, memoryview], _EARLIER)[0]


def decode_passes(data: bytes) -> Passes:
    _, packed = unpack(_FORMAT, data, tuple[float, memoryview], _EARLIER)
    time, steps, counts = unpack(_FORMAT, zstandard.decompress(packed), Passes, _EARLIER)
    return Passes(time, steps.cumsum(), counts)


def total(time: float, parts: list[Passes]) -> Passes:
    """A cell may come more than once in a part, and in any order. A part may lack later columns."""
    every = np.concatenate([np.zeros(0, np.int64), *(each.cells for each in parts)])
    counts, end = np.zeros((len(every), WIDTH), np.int32, "F"), 0
    for each in parts:
        counts[end : (end := end + len(each.cells)), : each.counts.shape[1]] = each.counts
    cells, rows = np.unique(every, return_inverse=True)
    sums = [np.bincount(rows, column, len(cells)) for column in counts.T]
    return Passes(time, cells, np.column_stack(sums).astype(np.int32))
