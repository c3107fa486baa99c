"""Which aircraft, places and times an export is of."""

import math
from collections.abc import Iterable
from itertools import product
from typing import Final, NamedTuple, Protocol

import numpy as np
import pyarrow as pa

from skywatch.base.jit import Array
from skywatch.base.sphere import apart_km
from skywatch.history.archive.tables.frames import Aircraft, heads_of

_PLACES: Final = (("lat", "lon"), ("true_lat", "true_lon"))


class Period(NamedTuple):
    since: float = -math.inf
    until: float = math.inf  # not included

    def has(self, times: Array) -> Array:
        inside: Array = (times >= self.since) & (times < self.until)
        return inside

    def widened(self, margin_s: float) -> "Period":
        return Period(self.since - margin_s, self.until + margin_s)

    def within(self, other: "Period") -> "Period":
        return Period(max(self.since, other.since), min(self.until, other.until))


ALWAYS: Final = Period()


class Area(Protocol):
    def has(self, table: pa.Table) -> Array:
        """For each verdict, track point or alert."""


class Box(NamedTuple):
    """In degrees. It crosses the antimeridian if `west` is above `east`."""

    west: float
    south: float
    east: float
    north: float

    def has(self, table: pa.Table) -> Array:
        inside = np.zeros(len(table), bool)
        for lat, lon in places_in(table):
            east_of, west_of = lon >= self.west, lon <= self.east
            between = east_of & west_of if self.west <= self.east else east_of | west_of
            inside |= between & (lat >= self.south) & (lat <= self.north)
        return inside


class Circles(NamedTuple):
    circles: list[tuple[float, float, float]]  # latitude, longitude and radius in kilometres

    def has(self, table: pa.Table) -> Array:
        inside = np.zeros(len(table), bool)
        for (lat, lon), (*middle, radius_km) in product(places_in(table), self.circles):
            inside |= apart_km(lat, lon, *middle) <= radius_km
        return inside


def places_in(table: pa.Table) -> list[tuple[Array, Array]]:
    """Where each row claims to be, and where the crowd puts it. NaN if it is not known."""
    known = (names for names in _PLACES if names[0] in table.column_names)
    return [(table[lat].to_numpy(), table[lon].to_numpy()) for lat, lon in known]


class Spells:
    """Some aircraft, each for some periods."""

    def __init__(self, spells: Iterable[tuple[int, Period]]) -> None:
        edges: list[complex] = []  # NumPy orders these by aircraft, and then by time
        for aircraft, (since, until) in sorted(spells):
            if edges and edges[-1].real == aircraft and edges[-1].imag >= since:
                edges[-1] = complex(aircraft, max(until, edges[-1].imag))
            else:
                edges += [complex(aircraft, since), complex(aircraft, until)]
        self._edges = np.array(edges, complex)
        self.aircraft = frozenset(int(edge.real) for edge in edges)
        times = self._edges.imag
        self.period = Period(times.min(initial=math.inf), times.max(initial=-math.inf))

    def has(self, heads: Array, times: Array) -> Array:
        keys = (heads & 0xFFFFFF).astype(complex)
        keys.imag = times
        inside: Array = np.searchsorted(self._edges, keys, "right") % 2 == 1
        return inside


class Selection(NamedTuple):
    """A row must meet all of it."""

    period: Period = ALWAYS  # of issue; for receptions, of sending
    spells: tuple[Spells, ...] = ()  # by when a message was sent
    areas: tuple[Area, ...] = ()

    @property
    def aircraft(self) -> Aircraft:
        return frozenset.intersection(*(s.aircraft for s in self.spells)) if self.spells else None

    @property
    def sent_within(self) -> Period:
        period = self.period
        for spells in self.spells:
            period = period.within(spells.period)
        return period

    def has(self, table: pa.Table) -> Array:
        """For each verdict or track point."""
        inside = self.period.has(table["issued"].to_numpy())
        for area in self.areas:
            inside &= area.has(table)
        if self.spells:
            inside &= self.in_spells(heads_of(table), table["time"].to_numpy())
        return inside

    def in_spells(self, heads: Array, times: Array) -> Array:
        inside = np.ones(len(heads), bool)
        for spells in self.spells:
            inside &= spells.has(heads, times)
        return inside


EVERYTHING: Final = Selection()
