"""Where an event's transmitter is, from the aircraft that it struck and those that it spared.

Each place on a grid is weighed by how well some transmitter there explains both: of any reach, with
a sharp or a soft edge, all round or in a beam. Where nothing flies there is no evidence, so over a
sea the region stays wide. journal/locating-sources.md has the figures.
"""

import functools
import itertools
import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.reports import Footprint
from skywatch.live.delivery.crowds import REACH_KM
from skywatch.live.delivery.stories import circle, compass, place_of, points

INDEPENDENT_AIRCRAFT: Final = 25.0
"""Terrain and antennas bend an edge for all the aircraft near it. So many count as this few."""
BEAM_CHANCE: Final = 0.3
"""For the best guess. The region holds either way, since aircraft seldom show which it is."""
LOPSIDED: Final = 0.1
"""Of the struck area's radius: allowed for what no number of aircraft would show."""

_RINGS_KM = np.geomspace(8, 800, 30)
_SECTORS = 12
_GRID = np.sinh(np.linspace(-3.5, 3.5, 51)) / np.sinh(3.5)  # finest in the middle
_STRAYS = 0.002  # of the aircraft out of reach, which are in the event all the same


class Region(NamedTuple):
    lat: float
    lon: float
    radius_km: float  # within which it is 95% likely to be, beamed or not
    all_round_radius_km: float  # the same, if it is known not to be beamed


def locate(footprint: Footprint) -> Region:
    lat, lon, struck_km = circle(points(footprint.struck))
    middle = points([(lat, lon)])
    axes = np.concatenate(compass(middle))
    flat = [
        points(np.reshape(places, (-1, 2))) @ axes.T @ [1, 1j]
        for places in (footprint.struck, footprint.spared)
    ]
    steps = _GRID * (struck_km + REACH_KM)
    grid, area = steps + 1j * steps[:, None], np.outer(np.gradient(steps), np.gradient(steps))
    worth = 1 / (1 + len(footprint.struck) / INDEPENDENT_AIRCRAFT)
    fits = np.zeros((2, *grid.shape))
    for row, line in enumerate(grid):
        counts = worth * np.hstack([_counts(line, aircraft) for aircraft in flat])
        for beamed in range(2):
            each = counts @ _transmitters(beamed)
            best = each.max(axis=1)
            rest = np.exp(np.maximum(each - best[:, None], -50)).mean(axis=1)
            fits[beamed, row] = best + np.log(rest)
    weights = area * np.exp(np.maximum(fits - fits.max(), -500))
    mean = np.average(grid, weights=np.tensordot([1 - BEAM_CHANCE, BEAM_CHANCE], weights, 1))
    all_round_km, beamed_km = (
        np.quantile(abs(grid - mean), 0.95, weights=each, method="inverted_cdf")
        + LOPSIDED * struck_km
        for each in weights
    )
    lat, lon = place_of(middle[0] + np.array([mean.real, mean.imag]) @ axes)
    radii_km = math.ceil(max(all_round_km, beamed_km)), math.ceil(all_round_km)
    return Region(round(lat, 2), round(lon, 2), *map(float, radii_km))


def _counts(sources: Array, aircraft: Array) -> Array:
    """For each source, the aircraft in each ring and sector. Places are east + i north."""
    away = (aircraft - sources[:, None]).astype(np.complex64)
    rings = np.searchsorted(np.sqrt(_RINGS_KM[1:] * _RINGS_KM[:-1]), abs(away))
    sectors = (np.angle(away) * (_SECTORS / 2 / np.pi)).round().astype(int) % _SECTORS
    size = len(_RINGS_KM) * _SECTORS
    bins = size * np.arange(len(sources))[:, None] + _SECTORS * rings + sectors
    return np.bincount(bins.ravel(), None, size * len(sources)).reshape(-1, size).astype(np.float32)


@functools.cache
def _transmitters(beamed: int) -> Array:
    """A column for each: the log chances of being struck in each bin, then of being spared."""
    angles = 2 * np.pi * np.arange(_SECTORS) / _SECTORS
    beams = [
        behind + (1 - behind) * ((1 + np.cos(angles - aim)) / 2) ** narrowness
        for aim in angles
        for behind, narrowness in ((0.5, 1), (0.15, 2), (0.15, 8))
    ]
    chances = []
    for shape, reach_km, sharpness, share in itertools.product(
        beams if beamed else [np.ones(_SECTORS)],
        np.geomspace(20, 560, 18),
        (6, 20),
        (0.35, 0.7, 0.97),
    ):
        within = 1 / (1 + (_RINGS_KM[:, None] / (reach_km * shape)) ** sharpness)
        chances.append(_STRAYS + share * within.ravel())
    struck = np.array(chances, np.float32).T
    return np.log(np.vstack([struck, 1 - struck]))
