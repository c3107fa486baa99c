"""Where one transmitter strikes, as shown by its victims and by the aircraft that it spared.

It weighs a grid of places, and at each 168 ways in which the share of struck aircraft may
fall with distance. None reaches further than a transmitter on the ground can. This is far rougher
than `source.fit`, and takes a millisecond. journal/one-rule-for-events.md has the figures.
"""

import functools
import itertools
import math
from typing import Final, NamedTuple

import numpy as np
import scipy

from skywatch.base.jit import Array
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.source import HORIZON_KM, INDEPENDENT_AIRCRAFT, USUAL_M, WIDEST_KM
from skywatch.live.delivery.stories import compass, length

HEARD_WITHIN_KM: Final = 200.0
"""About as well as who heard an aircraft can place it when no clock is usable."""

_OWN_FAULTS = 0.005  # of the aircraft out of reach, which are among its victims all the same
_FRINGE = 0.015  # of the share that is usual among its victims
_FROM_A_PEAK = 0.1  # of transmitters, which stand so high that they see low aircraft too
_LATELY_S = 90.0  # before the last victim was seen, an earlier one still shows where it strikes
_ANYWHERE_KM2 = 1e6  # in which a second transmitter would be as much to be expected
_GRID = np.mgrid[-1.25:1.25:11j, -1.25:1.25:11j].reshape(2, -1).T  # in the victims' spreads
_NARROWEST_KM = 40.0  # of a spread
_MOST = 300  # of the struck, and of the near and the far spared; the rest are left to a sample
_RINGS = 29  # round a place, by the root of the distance in km
_ONLY_HEARD = 3  # a zone's kind, after those in view, on the horizon and under it


class _Aircraft(NamedTuple):
    places: Array
    altitude_m: Array
    is_placed: Array
    weights: Array

    def zones(self, transmitters: Array) -> Array:
        """By transmitter and aircraft, the column of `_profiles` in which it flies."""
        origin = transmitters[0]
        here, there = ((each - origin).astype("f4") for each in (transmitters, self.places))
        squares = (here**2).sum(axis=1)[:, None] + (there**2).sum(axis=1) - 2 * here @ there.T
        km = np.sqrt(np.maximum(squares, 0))
        horizon_km = HORIZON_KM * np.sqrt(np.nan_to_num(self.altitude_m, nan=USUAL_M).clip(300))
        view = (km > 0.85 * horizon_km).astype(int) + (km > 1.15 * horizon_km)
        rings = np.minimum(np.sqrt(km), _RINGS - 1).astype(int)
        return np.asarray(rings + _RINGS * np.where(self.is_placed, view, _ONLY_HEARD))

    def counts(self, transmitters: Array) -> Array:
        """By transmitter and zone."""
        count, zones = len(transmitters), 4 * _RINGS
        cells = self.zones(transmitters) + zones * np.arange(count)[:, None]
        weights = np.tile(self.weights, count)
        return np.bincount(cells.ravel(), weights, count * zones).reshape(count, zones)


class Reach:
    def __init__(self, scene: Scene, members: Array, among: Array | None = None) -> None:
        """Other spells' aircraft count neither as struck nor as spared.

        To compare the fits of some parts of a whole, give each that whole as `among`.
        """
        victims = _victims(scene, members)
        among = members if among is None else among
        self._worth = 1 / (1 + len(_victims(scene, among)) / INDEPENDENT_AIRCRAFT)
        self._struck = _spells(scene, victims[:: _step(len(victims))], victims)
        self._grid, cell_km2 = _grid(self._struck.places)
        self.middle = self._grid[len(_GRID) // 2]
        within_km = math.dist(self.middle, self._grid[0]) + WIDEST_KM
        exposed = scene.exposed(among, at_any_height=True)
        self._spared = _spared(scene, members, exposed, self.middle, within_km)
        spread_km = np.quantile(length(self._struck.places - self.middle), 0.9)
        self.unharmed = int((length(scene.census.places[exposed] - self.middle) < spread_km).sum())
        fits = self._fits(self._grid)
        log_sum = float(scipy.special.logsumexp(fits))
        self.log_fit = log_sum + math.log(cell_km2 / _ANYWHERE_KM2)
        self._shares = np.exp(fits - log_sum) @ _profiles()[0]

    def shares(self, scene: Scene, rows: Array) -> Array:
        """Returns the share of the aircraft that it strikes, where each of these spells began.

        It is none where that is so small, or so far off, that another source would be likelier.
        """
        shares = self._shares_of(_spells(scene, rows, rows))
        is_near = length(scene.met[rows] - self.middle) <= WIDEST_KM
        return np.asarray(shares * (is_near & (shares >= self._least)))

    @functools.cached_property
    def _least(self) -> float:
        return _FRINGE * float(np.median(self._shares_of(self._struck)))

    def _shares_of(self, aircraft: _Aircraft) -> Array:
        zones = aircraft.zones(self._grid)
        return np.asarray(np.take_along_axis(self._shares, zones, axis=1).sum(axis=0))

    def log_fit_with(self, other: "Reach") -> float:
        """Returns the `log_fit` of both, if they are from one place but of any two strengths."""
        grid, cell_km2 = _grid(np.concatenate([self._struck.places, other._struck.places]))
        both = sum(scipy.special.logsumexp(each._fits(grid), axis=1) for each in (self, other))
        return float(scipy.special.logsumexp(both)) + math.log(cell_km2 / _ANYWHERE_KM2)

    def _fits(self, transmitters: Array) -> Array:
        """By place and profile, the log of the chance that it strikes just those that it did."""
        _, if_struck, if_spared, log_priors = _profiles()
        fits = self._struck.counts(transmitters) @ if_struck
        fits += self._spared.counts(transmitters) @ if_spared
        return np.asarray(self._worth * fits + log_priors)


@functools.cache
def _profiles() -> tuple[Array, Array, Array, Array]:
    """Returns the share that each kind strikes in each zone.

    With it come logs: of the chance of being struck there, and spared, and of each kind's own.
    """
    km, shares, priors = (np.arange(_RINGS) + 0.5) ** 2, [], []
    radii_km, most, sharpness = np.geomspace(15, 800, 14), (0.15, 0.45, 0.9), (3.0, 9.0)
    for radius_km, share, sharp, is_high in itertools.product(radii_km, most, sharpness, (0, 1)):
        placed, heard = (
            share / (1 + (each / radius_km) ** sharp) * (each < WIDEST_KM)
            for each in (km, np.maximum(km - HEARD_WITHIN_KM / 2, 0))
        )
        views = (1, 1, 1) if is_high else (1, 0.5, 0.01)
        shares.append(np.concatenate([*(placed * each for each in views), heard]))
        priors.append(_FROM_A_PEAK if is_high else 1 - _FROM_A_PEAK)
    table, log_priors = np.array(shares), np.log(np.divide(priors, sum(priors)))
    return table, np.log(table + _OWN_FAULTS).T, np.log1p(-table).T, log_priors


def _victims(scene: Scene, members: Array) -> Array:
    lately = members[scene.last_seen[members] >= scene.last_seen[members].max() - _LATELY_S]
    witnessed = lately[scene.is_witnessed[lately]]
    return scene.one_each(witnessed if len(witnessed) else lately)


def _grid(places: Array) -> tuple[Array, float]:
    """Returns places round these for a transmitter, and the area for which each stands."""
    middle = places.mean(axis=0)
    spread_km = max(float(np.quantile(length(places - middle), 0.9)), _NARROWEST_KM)
    axes = np.concatenate(compass(middle[None]))
    return middle + spread_km * _GRID @ axes, (spread_km * math.dist(_GRID[0], _GRID[1])) ** 2


def _spells(scene: Scene, rows: Array, every: Array) -> _Aircraft:
    is_placed = scene.is_placed[rows] | scene.is_tracked[rows]
    weights = np.full(len(rows), len(every) / max(len(rows), 1))
    return _Aircraft(scene.met[rows], scene.altitude_m[rows], is_placed, weights)


def _spared(
    scene: Scene, members: Array, rows: Array, middle: Array, within_km: float
) -> _Aircraft:
    """A victim that has recovered is not spared, as the source may only have paused."""
    census = scene.census
    rows = rows[length(census.places[rows] - middle) < within_km]
    rows = rows[~np.isin(census.aircraft[rows], scene.aircraft[members])]
    silent = scene.silent[length(scene.silent[:, :3] - middle) < within_km]
    every = np.concatenate([np.c_[census.places[rows], census.altitude_m[rows]], silent])
    every = every[np.argsort(length(every[:, :3] - middle))]
    near, far = every[:_MOST], every[_MOST :: (step := _step(len(every) - _MOST))]
    every, weights = np.concatenate([near, far]), np.repeat([1, step], [len(near), len(far)])
    return _Aircraft(every[:, :3], every[:, 3], np.ones(len(every), bool), weights)


def _step(count: int) -> int:
    return max(math.ceil(count / _MOST), 1)
