"""Where an event's transmitter is, from the aircraft that it struck and those that it spared.

A population of transmitters is drawn at random: of any reach, with a sharp or a soft edge, all
round or in a beam, and behind hills or not. It is then bred to explain both kinds of aircraft, each
at its height over the radio horizon. Where nothing flies there is no evidence, so over a sea the
region stays wide. journal/locating-sources.md has the figures.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.reports import Footprint
from skywatch.live.delivery.stories import circle, compass, length, place_of, points

INDEPENDENT_AIRCRAFT: Final = 60.0
"""Terrain and antennas bend an edge for all the aircraft near it. So many count as this few."""
BEAM_CHANCE: Final = 0.15
"""For the best guess. The region holds either way, since aircraft seldom show which it is."""
WIDENING, LEAST_KM = 1.15, 40.0
"""For what no number of aircraft would show, such as refraction."""

_TRANSMITTERS, _MOVES = 500, 6  # of each kind; and the steps that each takes between two drawings
_MOST, _NEAR_KM = (250, 400, 60), 60.0  # of the struck, the spared near them, and the rest
_STRAYS = 0.01  # of the aircraft out of reach, which are in the event all the same
_HORIZON_KM = 4.12  # times the root of a height in metres
_BEYOND_KM, _EDGE_KM = 15.0, 10.0  # a mast and diffraction move the horizon out, and blur it
_FROM_A_PEAK_KM = 400.0  # one transmitter in ten stands so high that it sees low aircraft too
_USUAL_SHARPNESS = 5.0
_USUAL_M = 9000.0  # of an aircraft that gives no altitude

# A transmitter is these numbers, each of which is drawn from a standard normal distribution.
_EAST, _NORTH, _REACH, _SHARPNESS, _SHARE, _HILLS, _GROUND, _NARROWNESS = range(8)
_AIM, _LOBE, _SLOPE, _RIDGE = (slice(first, first + 2) for first in range(8, 16, 2))  # directions
_NUMBERS = 16


class Region(NamedTuple):
    lat: float
    lon: float
    radius_km: float  # within which it is 95% likely to be, beamed or not
    all_round_radius_km: float  # the same, if it is known not to be beamed


def locate(footprint: Footprint) -> Region:
    lat, lon, struck_km = circle(points(footprint.struck))
    middle = points([(lat, lon)])
    axes = np.concatenate(compass(middle))
    sky, rng = _Sky(footprint, axes, struck_km), np.random.default_rng(0)
    (all_round, plain_fit), (beamed, beam_fit) = (_bred(sky, each, rng) for each in (False, True))
    odds = BEAM_CHANCE / (1 - BEAM_CHANCE) * math.exp(np.clip(beam_fit - plain_fit, -20, 20))
    mean = (all_round.mean(axis=0) + odds * beamed.mean(axis=0)) / (1 + odds)
    plain_km, beam_km = (np.quantile(length(each - mean), 0.95) for each in (all_round, beamed))
    radii_km = max(plain_km, beam_km), plain_km
    lat, lon = place_of(middle[0] + mean @ axes)
    widened = (float(math.ceil(math.hypot(WIDENING * each, LEAST_KM))) for each in radii_km)
    return Region(round(lat, 2), round(lon, 2), *widened)


class _Sky:
    """The aircraft, in kilometres east and north of the middle of those that were struck."""

    def __init__(self, footprint: Footprint, axes: Array, struck_km: float) -> None:
        places = np.reshape([*footprint.struck, *footprint.spared], (-1, 2))
        flat, count = points(places) @ axes.T, len(footprint.struck)
        heights_m = np.array(footprint.heights_m or [None] * len(places), float)
        # Where there are too many, some stand for the rest. Far spared ones say the least.
        is_near = length(flat[count:]) <= length(flat[:count]).max() + _NEAR_KM
        kinds = np.arange(count), *(count + np.flatnonzero(each) for each in (is_near, ~is_near))
        steps = [-(-len(rows) // most) or 1 for rows, most in zip(kinds, _MOST, strict=True)]
        kept = [each[::step] for each, step in zip(kinds, steps, strict=True)]
        rows = np.concatenate(kept)
        self._east, self._north = flat[rows].T.astype(np.float32)
        self._heights_m = np.nan_to_num(heights_m[rows], nan=_USUAL_M).astype(np.float32)
        self._edges_km = np.where(np.isnan(heights_m[rows]), 6 * _EDGE_KM, _EDGE_KM).astype("f4")
        self._is_struck = rows < count
        worth = 1 / (1 + count / INDEPENDENT_AIRCRAFT)
        self._weights = (worth * np.repeat(steps, [*map(len, kept)])).astype(np.float32)
        self._within_km = 150.0 + struck_km / 2

    def places(self, transmitters: Array) -> Array:
        return np.asarray(self._within_km * transmitters[:, [_EAST, _NORTH]])

    def fits(self, transmitters: Array, is_beamed: bool) -> Array:
        """Returns the log of the chance that each transmitter strikes just those that were."""
        own, (x, y) = transmitters.T[:, :, None].astype(np.float32), self.places(transmitters).T
        east, north = self._east - x[:, None].astype("f4"), self._north - y[:, None].astype("f4")
        far_km = np.sqrt(east * east + north * north + 100)
        east, north = east / far_km, north / far_km

        def towards(numbers: Array) -> Array:
            return np.asarray(numbers[0] * east + numbers[1] * north)

        # In nepers over the level that half of all receivers can bear.
        level = math.log(220) + own[_REACH] - np.log(far_km) + 0.1 * towards(own[_LOBE])
        if is_beamed:
            off_aim = 1 - towards(own[_AIM] / np.hypot(*own[_AIM]))
            level -= np.minimum(1.6 * np.exp(0.7 * own[_NARROWNESS]) * off_aim, 2.5)
        twice = own[_RIDGE][0] * (east * east - north * north) + own[_RIDGE][1] * 2 * east * north
        # Hills hide as much as if the Earth's bulge began this much nearer.
        hills_km = 20 * np.exp(1.1 * own[_HILLS] + 0.5 * towards(own[_SLOPE]) + 0.4 * twice)
        above_m = np.maximum(self._heights_m - 200 * np.exp(1.0 * own[_GROUND]), 50)
        seen_km = np.sqrt(hills_km**2 + _HORIZON_KM**2 * above_m) - hills_km + _BEYOND_KM
        seen_km = np.maximum(seen_km, _FROM_A_PEAK_KM * (own[_GROUND] < -1.3))
        in_view = _rising((seen_km - far_km) / (self._edges_km + 0.25 * hills_km))
        in_reach = _rising(_USUAL_SHARPNESS * np.exp(own[_SHARPNESS]) * level)
        struck = _STRAYS + (1 - 2 * _STRAYS) * _rising(1.5 + own[_SHARE]) * in_reach * in_view
        return np.asarray(
            np.log(np.where(self._is_struck, struck, 1 - struck)) @ self._weights, float
        )


def _bred(sky: _Sky, is_beamed: bool, rng: np.random.Generator) -> tuple[Array, float]:
    """Returns the places of transmitters that fit, and the log of how well their kind does.

    This is sequential Monte Carlo. The evidence is let in by steps, each of which leaves about half
    of the population. The survivors then move by the differences between one another.
    """
    every = rng.standard_normal((_TRANSMITTERS, _NUMBERS))
    fits, left, log_fit = sky.fits(every, is_beamed), 1.0, 0.0
    while left > 0:
        step = left
        while (weights := np.exp(step * (fits - fits.max()))).sum() ** 2 < (
            _TRANSMITTERS / 2 * (weights**2).sum()
        ):
            step *= 0.7
        log_fit, left = log_fit + step * fits.max() + math.log(weights.mean()), left - step
        chosen = np.searchsorted(weights.cumsum(), (np.arange(len(fits)) + 0.5) * weights.mean())
        every, fits = every[chosen], fits[chosen]
        for _ in range(_MOVES):
            apart = rng.permutation(every) - rng.permutation(every)
            is_moved = rng.random(every.shape) < rng.uniform(0.2, 1.0, (len(every), 1))
            tried = every + is_moved * apart * rng.uniform(0.1, 0.6, (len(every), 1))
            tried_fits = sky.fits(tried, is_beamed)
            gain = (1 - left) * (tried_fits - fits) - ((tried**2 - every**2).sum(axis=1)) / 2
            is_taken = np.log(rng.random(len(fits))) < gain
            every[is_taken], fits[is_taken] = tried[is_taken], tried_fits[is_taken]
    return sky.places(every), log_fit


def _rising(values: Array) -> Array:
    """From 0 to 1: the logistic function, with no overflow."""
    return np.asarray(0.5 + 0.5 * np.tanh(0.5 * values))
