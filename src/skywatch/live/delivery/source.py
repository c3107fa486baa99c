"""Where an event's transmitter is, from the flights that it struck and those that it spared.

A population of transmitters is drawn at random: of any reach, with a sharp or a soft edge, all
round or in a beam, and behind hills or not. It is then bred to explain the flights. Each has a
receiver that bears some level. So a spared flight never met more, and a struck one first met more
just where it was struck. Where nothing flies there is no evidence, so over a sea the region stays
wide. journal/locating-sources.md has the figures.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.reports import Footprint
from skywatch.live.delivery.stories import compass, length, place_of, points

INDEPENDENT_AIRCRAFT: Final = 60.0
"""Terrain and antennas bend an edge for all the aircraft near it. So many count as this few."""
BEAM_CHANCE: Final = 0.25
"""Flights can make a beam likelier for the region, and never less likely: they seldom show one."""
WIDENING, LEAST_KM = 1.1, 40.0
"""For what no number of aircraft would show, such as refraction."""
WIDEST_KM: Final = 570.0
"""The radio horizon between an airliner at 13 km and a hill of 600 m."""
SPARED_AT: Final = 3
"""The places of one flight, at which it is known to have been spared."""

_TRANSMITTERS, _MOVES = 300, 8  # of each kind; and the steps that each takes between two drawings
_KEPT = 24  # of the transmitters, to say who is next
_MOST, _NEAR_KM = (200, 250, 40), 60.0  # of the struck flights, the spared near them, and the rest
_STRAYS = 0.015  # of the aircraft out of reach, which are in the event all the same
_REACHED = 0.85  # of the struck flights, or the fit is of no one transmitter
_FADING = 0.1  # lets a flight be struck at a level that it has borne before
HORIZON_KM = 4.12  # times the root of a height in metres
_BEYOND_KM, _EDGE_KM = 15.0, 10.0  # a mast and diffraction move the horizon out, and blur it
_FROM_A_PEAK_KM = 400.0  # one transmitter in ten stands so high that it sees low aircraft too
_BELLY = 1.0  # nepers that an airframe hides of a transmitter 35 degrees or more below it
_USUAL_SHARPNESS = 3.5
USUAL_M = 9000.0  # of an aircraft that gives no altitude

# A transmitter is these numbers, each of which is drawn from a standard normal distribution.
_EAST, _NORTH, _REACH, _SHARPNESS, _SHARE, _HILLS, _GROUND, _NARROWNESS, _AIR = range(9)
_AIM, _LOBE, _SLOPE, _RIDGE = (slice(first, first + 2) for first in range(9, 17, 2))  # directions
_NUMBERS = 17


class Region(NamedTuple):
    lat: float
    lon: float
    radius_km: float  # within which it is 95% likely to be, beamed or not
    all_round_radius_km: float  # the same, if it is known not to be beamed


class Flights(NamedTuple):
    """By flight. A place is one of `points` and then a height in metres, and is NaN if unknown."""

    spared: Array  # SPARED_AT places each
    struck: Array  # where it was struck after those, if it was

    @classmethod
    def of(cls, footprint: Footprint) -> "Flights":
        count, at = (
            len(footprint.struck),
            np.reshape([*footprint.struck, *footprint.spared], (-1, 2)),
        )
        places = np.c_[points(at), np.array(footprint.heights_m or [None] * len(at), float)]
        flights = cls(np.full((len(at), SPARED_AT, 4), np.nan), np.full((len(at), 4), np.nan))
        flights.struck[:count], flights.spared[count:, 0] = places[:count], places[count:]
        return flights


class _Plane(NamedTuple):
    """Touches the Earth in the middle of the struck flights."""

    middle: Array
    axes: Array  # east and north
    within_km: float  # of its middle, that a transmitter is likely to be

    def places(self, transmitters: Array) -> Array:
        return np.asarray(self.within_km * transmitters[:, [_EAST, _NORTH]])

    def exposure(self, transmitters: Array, is_beamed: bool, places: Array) -> Array:
        """By place and transmitter, the share of the receivers that can be struck, that are."""
        own, (x, y) = transmitters.T.astype("f4"), self.places(transmitters).T.astype("f4")
        flat = (places[:, :3] @ self.axes.T).astype("f4")
        is_unknown = np.isnan(places[:, 3:])
        heights_m = np.where(is_unknown, USUAL_M, places[:, 3:]).astype("f4")
        east, north = flat[:, :1] - x, flat[:, 1:] - y
        far_km = np.sqrt(east * east + north * north + 400)
        east, north = east / far_km, north / far_km

        def towards(numbers: Array) -> Array:
            return np.asarray(numbers[0] * east + numbers[1] * north)

        # In nepers over the level that half of all receivers can bear.
        level = math.log(220) + own[_REACH] - np.log(far_km) + towards(0.1 * own[_LOBE])
        level -= np.minimum(_BELLY * heights_m / far_km / 700, _BELLY)
        if is_beamed:
            off_aim = 1 - towards(own[_AIM] / np.hypot(*own[_AIM]))
            level -= np.minimum(1.6 * np.exp(0.7 * own[_NARROWNESS]) * off_aim, 2.5)
        ridge = (0.4 * own[_RIDGE][0]) * (east * east - north * north)
        ridge += (0.8 * own[_RIDGE][1]) * east * north
        # Hills hide as much as if the Earth's bulge began this much nearer.
        hills_km = np.exp(math.log(20) + 1.1 * own[_HILLS] + towards(0.5 * own[_SLOPE]) + ridge)
        above_m = np.maximum(heights_m - 200 * np.exp(own[_GROUND]), 50)
        seen_km = (
            np.sqrt(hills_km**2 + HORIZON_KM**2 * (1 + 0.1 * own[_AIR]) * above_m)
            - hills_km
            + _BEYOND_KM
        )
        seen_km = np.maximum(seen_km, np.float32(_FROM_A_PEAK_KM) * (own[_GROUND] < -1.3))
        edges_km = np.where(is_unknown, 6 * _EDGE_KM, _EDGE_KM).astype("f4") + 0.25 * hills_km
        in_view = _rising((seen_km - far_km) / edges_km)
        return np.asarray(
            in_view * _rising(_USUAL_SHARPNESS * np.exp(0.7 * own[_SHARPNESS]) * level)
        )


class Fit(NamedTuple):
    region: Region
    plane: _Plane
    transmitters: tuple[Array, Array]  # some that explain the flights: all round, and beamed
    is_borne_out: bool  # from the region's middle, one could reach nearly all that were struck

    def exposure(self, places: Array) -> tuple[Array, Array]:
        """Returns that of `_Plane`, and for each transmitter the share that can be struck."""
        kinds = zip(self.transmitters, (False, True), strict=True)
        exposures = [self.plane.exposure(each, is_beamed, places) for each, is_beamed in kinds]
        return np.hstack(exposures), _shares(np.concatenate(self.transmitters))


def locate(footprint: Footprint) -> Region:
    return fit(Flights.of(footprint)).region


def fit(flights: Flights) -> Fit:
    sky, rng = _Sky(flights), np.random.default_rng(0)
    (all_round, plain_fit), (beamed, beam_fit) = (_bred(sky, each, rng) for each in (False, True))
    odds = BEAM_CHANCE / (1 - BEAM_CHANCE) * math.exp(np.clip(beam_fit - plain_fit, -20, 20))
    plane, beam_chance = sky.plane, odds / (1 + odds)
    places = plane.places(np.concatenate([all_round, beamed]))
    mean = np.average(places, axis=0, weights=_weights(beam_chance))
    weights = _weights(max(beam_chance, BEAM_CHANCE))
    away_km = length(places - mean)
    plain_km = np.quantile(away_km[:_TRANSMITTERS], 0.95)
    either_km = np.quantile(away_km, 0.95, weights=weights, method="inverted_cdf")
    lat, lon = place_of(plane.middle + mean @ plane.axes)
    radii_km = (math.hypot(WIDENING * km, LEAST_KM) for km in (max(either_km, plain_km), plain_km))
    region = Region(round(lat, 2), round(lon, 2), *(float(math.ceil(km)) for km in radii_km))
    beams = round(_KEPT * beam_chance)
    kept = rng.permutation(all_round)[: _KEPT - beams], rng.permutation(beamed)[:beams]
    struck = flights.struck[np.isfinite(flights.struck[:, 0]), :3]
    is_reached = length(struck - points([(lat, lon)])) <= WIDEST_KM
    return Fit(region, plane, kept, bool(is_reached.mean() >= _REACHED))


def _weights(beam_chance: float) -> Array:
    return np.repeat([1 - beam_chance, beam_chance], _TRANSMITTERS)


class _Sky:
    def __init__(self, flights: Flights) -> None:
        is_struck = np.isfinite(flights.struck[:, 0])
        struck = flights.struck[is_struck, :3]
        middle = points([place_of(struck.mean(axis=0))])
        struck_km = length(struck - middle)
        within_km = 150.0 + float(np.quantile(struck_km, 0.95)) / 2
        self.plane = _Plane(middle[0], np.concatenate(compass(middle)), within_km)
        # Where there are too many, some stand for the rest. Far spared ones say the least.
        away_km = np.linalg.norm(flights.spared[:, :, :3] - middle, axis=2)
        is_near = (away_km <= struck_km.max() + _NEAR_KM).any(axis=1)
        kinds = [*map(np.flatnonzero, (is_struck, ~is_struck & is_near, ~is_struck & ~is_near))]
        steps = [-(-len(rows) // most) or 1 for rows, most in zip(kinds, _MOST, strict=True)]
        kept = [each[::step] for each, step in zip(kinds, steps, strict=True)]
        rows, self._struck = np.concatenate(kept), len(kept[0])
        every = np.concatenate([flights.struck[rows, None], flights.spared[rows]], axis=1)
        is_known = np.isfinite(every[:, :, 0])
        self._places = every[is_known]
        self._rows = np.where(is_known, is_known.cumsum().reshape(is_known.shape) - 1, -1)
        worth = 1 / (1 + len(struck) / INDEPENDENT_AIRCRAFT)
        self._weights = (worth * np.repeat(steps, [*map(len, kept)])).astype("f4")

    def fits(self, transmitters: Array, is_beamed: bool) -> Array:
        """Returns the log of the chance that each transmitter strikes just those that were."""
        exposure = np.zeros((len(self._places) + 1, len(transmitters)), "f4")
        exposure[:-1] = self.plane.exposure(transmitters, is_beamed, self._places)
        borne, shares = exposure[self._rows[:, 1:]].max(axis=1), _shares(transmitters)
        chances = 1 - shares * borne
        before, then = borne[: self._struck], exposure[self._rows[: self._struck, 0]]
        reached = np.maximum(then - before, 0) + _FADING * np.minimum(then, before) * (1 - before)
        chances[: self._struck] = _STRAYS + shares * reached
        return np.asarray(self._weights @ np.log(chances), float)


def _shares(transmitters: Array) -> Array:
    return (1 - 2 * _STRAYS) * _rising(1.5 + transmitters[:, _SHARE].astype("f4"))


def _bred(sky: _Sky, is_beamed: bool, rng: np.random.Generator) -> tuple[Array, float]:
    """Returns transmitters that fit, and the log of how well their kind does.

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
    return every, log_fit


def _rising(values: Array) -> Array:
    """From 0 to 1: the logistic function, with no overflow."""
    return np.asarray(0.5 + 0.5 * np.tanh(0.5 * values))
