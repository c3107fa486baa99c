"""The model, arranged for compiled code: where receivers are, and which are near a place."""

import math
from typing import Final, NamedTuple, Protocol

import numpy as np

from skywatch.base.bundles import by_reference
from skywatch.base.cache import lined_zeros
from skywatch.base.exact import sin_cos
from skywatch.base.geo import Point, distance_m, east_north_up, to_point
from skywatch.base.jit import Array, inner, kernel
from skywatch.base.rows import Float32, Float64, Int32, Row, Rows, dtype_of
from skywatch.core.model.cells import Cells
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import Sites

RADIO_EARTH_KM: Final = 8495.0
"""Refraction bends 1090 MHz as if the Earth were a third larger."""

_SQUARE_DEG: Final = 2
_COLUMNS: Final = 360 // _SQUARE_DEG
_ROWS: Final = 180 // _SQUARE_DEG
# Receivers this near a square's middle may hear a rival of any claim in the square.
_LISTED_KM: Final = 740.0
MOST_LISTED: Final = 256


class Mast(Row):
    """A site with its compass, and how far its horizon dips below level, in radians.

    Receivers at one site share their terrain, their fading and their owner, so they share one
    `say`. Where there are too many receivers to weigh, those of highest priority are used. Priority
    favours isolated receivers and ignores what they heard, so the choice biases nothing.
    """

    x: Float64
    y: Float64
    z: Float64
    east_x: Float32
    east_y: Float32
    north_x: Float32
    north_y: Float32
    north_z: Float32
    height_km: Float32
    dip: Float32
    say: Float32
    priority: Int32


MAST = dtype_of(Mast)


@by_reference
class Crowd(NamedTuple):
    masts: Rows[Mast]
    starts: Array  # a square's neighbours are `listed[starts[square] : starts[square + 1]]`
    listed: Array  # receivers, in falling priority
    radios: Array  # RADIO
    coverage: Array  # COVERAGE
    log_odds: Array
    curve_db: Array
    stretch: Array
    margin: float
    lasting: float
    least_lasting: float  # a young network's `lasting` is a guess, which this may show too high


class ModelParts(Protocol):
    @property
    def sites(self) -> Sites: ...
    @property
    def radios(self) -> Array: ...
    @property
    def cells(self) -> Cells: ...


_recent_layouts: list[tuple[Array, Array, tuple[Array, Array, Array]]] = []


def crowd_of(model: ModelParts) -> Crowd:
    cells = model.cells
    layout = _layout(model.sites.places, model.radios["state"] != RadioState.PROBATION)
    return Crowd(
        *layout,
        model.radios,
        cells.coverage,
        cells.log_odds,
        cells.curve_db,
        cells.stretch,
        float(cells.margin[0]),
        float(cells.lasting[0]),
        float(cells.lasting.min()),
    )


def _layout(places: Array, admitted: Array) -> tuple[Array, Array, Array]:
    """Sites change far less often than the rest of the model, so the last few are kept.

    Those not admitted take no place in a list, and no share of a neighbour's say.
    """
    for known, then, layout in _recent_layouts:
        if (known is places or np.array_equal(known, places)) and np.array_equal(then, admitted):
            return layout
    masts = masts_at(places)
    masts["priority"] = _priorities(places)
    _, site = np.unique(_cubes(places, 1), return_inverse=True)
    masts["say"] = 1 / np.maximum(np.bincount(site, admitted), 1)[site]
    order = np.argsort(-masts["priority"])
    order = order[admitted[order]]
    counts = np.zeros(_ROWS * _COLUMNS, np.int64)
    _list_neighbours(places, order, counts, np.zeros(0, np.int64), np.zeros(0, np.int32))
    starts = np.append(0, np.cumsum(counts))
    listed = np.zeros(starts[-1], np.int32)
    _list_neighbours(places, order, np.zeros_like(counts), starts, listed)
    _recent_layouts[:] = [(places, admitted, (masts, starts, listed)), *_recent_layouts[:2]]
    return masts, starts, listed


def _priorities(places: Array) -> Array:
    """The first receiver in each cube of space gets the cube's size. Later rows change nothing."""
    isolation = np.ones(len(places), np.int64)
    for rank, size_km in enumerate((12, 24, 48, 96, 192), start=2):
        isolation[np.unique(_cubes(places, size_km), return_index=True)[1]] = rank
    shuffled = np.arange(len(places)) * 2654435761 % (1 << 24)
    priorities: Array = isolation << 24 | shuffled
    return priorities


def masts_at(places: Array) -> Array:
    masts = lined_zeros((len(places),), MAST)
    _erect(masts, places)
    return masts


def _cubes(places: Array, size_km: int) -> Array:
    x, y, z = (np.floor(places[axis] / (size_km * 1000)).astype(np.int64) for axis in "xyz")
    return np.asarray((x << 32) + (y << 16) + z)


@kernel
def _erect(masts: Rows[Mast], places: Array) -> None:
    for row in range(len(masts)):
        mast, place = masts[row], places[row]
        mast.x, mast.y, mast.z = place.x, place.y, place.z
        east, north, _ = east_north_up((place.x, place.y, place.z))
        mast.east_x, mast.east_y, _ = east
        mast.north_x, mast.north_y, mast.north_z = north
        mast.height_km = min(max(place.alt_m / 1000, 0.01), 5.0)
        mast.dip = math.sqrt(2 * mast.height_km / RADIO_EARTH_KM)


@kernel
def _list_neighbours(
    places: Array, order: Array, counts: Array, starts: Array, listed: Array
) -> None:
    """Count each square's neighbours, and list them too if there is room."""
    reach_deg = _LISTED_KM / 110.0
    for receiver in order:
        place = places[receiver]
        first = max(int((place.lat - reach_deg + 90) // _SQUARE_DEG), 0)
        last = min(int((place.lat + reach_deg + 90) // _SQUARE_DEG), _ROWS - 1)
        narrowing = sin_cos(min(abs(place.lat) + reach_deg, 89.0))[1]
        across = min(int(reach_deg / narrowing / _SQUARE_DEG) + 1, _COLUMNS // 2)
        middle = square_of(place.lat, place.lon) % _COLUMNS
        for row in range(first, last + 1):
            for step in range(-across, min(across + 1, _COLUMNS // 2)):
                square = row * _COLUMNS + (middle + step) % _COLUMNS
                if counts[square] == MOST_LISTED:
                    continue
                if distance_m(_middle(square), (place.x, place.y, place.z)) < _LISTED_KM * 1000:
                    if len(listed):
                        listed[starts[square] + counts[square]] = receiver
                    counts[square] += 1


@inner
def _middle(square: int) -> Point:
    lat = (square // _COLUMNS + 0.5) * _SQUARE_DEG - 90
    return to_point(lat, (square % _COLUMNS + 0.5) * _SQUARE_DEG - 180, 0.0)


@inner
def square_of(lat: float, lon: float) -> int:
    row = min(max(int((lat + 90) / _SQUARE_DEG), 0), _ROWS - 1)
    return row * _COLUMNS + math.floor((lon + 180) / _SQUARE_DEG) % _COLUMNS
