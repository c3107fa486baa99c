"""Which receivers make up each region. Every process works that out alike, from the sites.

Planes cut the network where fewest receivers stand near them, so a border follows an ocean if there
is one, and never crosses a hub. It is all done in whole numbers, which no processor rounds.
"""

import functools
import itertools
import math
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.regions.region import Region
from skywatch.core.model.clocks import ISLAND_BITS
from skywatch.core.model.sites import Sites

MOST_RECEIVERS = 16_000
"""At home in a region. Its calibrator then takes about a quarter of a core."""
GUESTS_WITHIN_KM = 500
"""Of a border. So an aircraft's hearers are all members of the region that most of them are in."""

_REDRAWINGS: Final = 8  # while the network grows by one region
_MOST_REGIONS, _DRAWINGS = 64, 31  # that an island's number tells apart
_SAMPLED: Final = 2000  # receivers, that a border is drawn among
_HARDLY_SMALLER: Final = 0.9
_NORMALS: Final = np.array(
    [
        normal
        for normal in itertools.product(range(-3, 4), repeat=3)
        if normal > (0, 0, 0) and math.gcd(*normal) == 1
    ]
)


class Division:
    """A model has a clock for each receiver, as its home learns it, and a row of `guests` for
    each other region that it is a member of. Those are in order of receiver, and then of region."""

    def __init__(self, drawing: int, homes: Array, memberships: Array) -> None:
        self.drawing = drawing
        """It changes when the borders do, and is 0 while there are none."""
        self.homes = homes
        self.regions = [*map(Region.among, memberships)]
        visits = memberships.T & (homes[:, None] != np.arange(len(memberships)))
        self.guests, self.hosts = visits.nonzero()

    @staticmethod
    @functools.lru_cache(4)
    def whole(receivers: int) -> "Division":
        return Division(0, np.zeros(receivers, np.int64), np.ones((1, receivers), bool))

    def is_at_home(self, index: int) -> Array:
        """For each member of this region."""
        return np.asarray(self.homes[self.regions[index].rows] == index)

    def first_island(self, index: int) -> int:
        """The model's islands of this region are numbered after this."""
        return ((self.drawing % _DRAWINGS + 1) * _MOST_REGIONS + index) << ISLAND_BITS


class _Border(NamedTuple):
    normal: Array
    at: int
    regions_below: int


_recent: list[tuple[Array, tuple[int, int], Division]] = []


def division_of(sites: Sites) -> Division:
    """Receivers that join move no border, until they are an eighth of a region."""
    places, sizes = sites.places, (MOST_RECEIVERS, GUESTS_WITHIN_KM)
    if not is_large(len(places)):
        return Division.whole(len(places))
    for known, then, division in _recent:
        if known is places and then == sizes:
            return division
    alike = (d for known, then, d in _recent if then == sizes and np.array_equal(known, places))
    division = next(alike, None) or _divided(places)
    _recent[:] = [(places, sizes, division), *_recent[:3]]
    return division


def is_large(receivers: int) -> bool:
    """Whether so many may have more than one region."""
    return receivers > MOST_RECEIVERS


def _divided(places: Array) -> Division:
    step = max(MOST_RECEIVERS // _REDRAWINGS, 1)
    drawing = (len(places) - 1) // step
    count = min(drawing * step // MOST_RECEIVERS + 1, _MOST_REGIONS)
    points_km = np.column_stack([places[axis] // 1000 for axis in "xyz"]).astype(np.int64)
    drawn, everyone = np.arange(len(places)) < drawing * step, np.ones(len(places), bool)
    homes, memberships = np.stack([*_cut(points_km, drawn, everyone, everyone, count)], axis=1)
    if len(homes) == 1:
        return Division.whole(len(places))
    return Division(drawing, homes.argmax(axis=0), memberships)


def _cut(
    points_km: Array, drawn: Array, at_home: Array, members: Array, count: int
) -> Iterator[tuple[Array, Array]]:
    """Who is at home in each of up to `count` regions, and who is a member."""
    if count > 1 and (border := _best_border(points_km[drawn & at_home], count)):
        above = points_km @ border.normal - border.at
        near = np.abs(above) < _reach(border.normal)
        counts = border.regions_below, count - border.regions_below
        for side, regions in zip((above < 0, above >= 0), counts, strict=True):
            yield from _cut(points_km, drawn, at_home & side, members & (side | near), regions)
    else:
        yield at_home, members


def _best_border(points_km: Array, count: int) -> _Border | None:
    """The one with the fewest guests, of those that leave each region half full or more.

    None if they all stand so close together that each side would have nearly all as members.
    """
    sample = points_km[:: 1 + len(points_km) // _SAMPLED]
    ranks = np.arange(1, len(sample))
    below = np.clip((ranks * count + len(sample) // 2) // len(sample), 1, count - 1)
    loads = [
        each * len(points_km) // (len(sample) * regions)
        for each, regions in ((ranks, below), (len(sample) - ranks, count - below))
    ]
    misfit = np.abs(np.array(loads) - 3 * MOST_RECEIVERS // 4).max(axis=0) - MOST_RECEIVERS // 4
    fitting = misfit <= max(misfit.min(initial=MOST_RECEIVERS), 0)
    best, least = None, math.inf
    for normal in _NORMALS if fitting.any() else ():
        along = np.sort(sample @ normal)
        at = (along[:-1] + along[1:] + 1)[fitting] // 2
        first, end = (along.searchsorted(at + sign * _reach(normal)) for sign in (-1, 1))
        useful = np.maximum(end, len(sample) - first) < _HARDLY_SMALLER * len(sample)
        guests = np.where(useful, end - first, math.inf)
        if guests[place := guests.argmin()] < least:
            best, least = _Border(normal, at[place], below[fitting][place]), guests[place]
    return best


def _reach(normal: Array) -> int:
    """`GUESTS_WITHIN_KM`, in the units of a point's product with this."""
    return math.isqrt(GUESTS_WITHIN_KM**2 * int(normal @ normal))
