"""Places that several aircraft claim at once: a spoofer's false airport, or the circle round it.

Honest aircraft gather too, at airports and in thermals. So only doubted aircraft make a spot, and
unless they claim nearly one point, only those that are known to be somewhere else. A glider is
doubted with no evidence against it, so one of them at least must be suspect or have jumped.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.zones.circles import Circle, middle_of
from skywatch.core.learning.zones.sightings import EARTH_M, independent, within
from skywatch.core.model.zones import FEWEST_AIRCRAFT

_POINT_M: Final = 1_000.0
_CIRCLE_M: Final = 12_000.0
_MARGIN_M: Final = 1_500.0
_SURROUNDINGS_M: Final = 100e3
_SLOW_M_S: Final = 100.0
_TOO_MANY_FOR_CHANCE: Final = 5
_AT_ONCE_S: Final = 4.0
_LASTS_S: Final = 180.0


def follow(spots: list[Circle], doubted: Array, now: float) -> list[Circle]:
    """Renew and widen the known spots, and add new ones.

    Only a displaced aircraft renews a spot, so that those it convicts cannot keep it alive.
    """
    doubted = doubted.compress(doubted["time"] > now - _AT_ONCE_S)
    for spot in spots:
        near = within(doubted["claim"], spot.middle, spot.radius_m)
        displaced = doubted.compress(near & doubted["displaced"])
        for sighting in displaced:
            _widen(spot, sighting["claim"])
            spot.until = now + _LASTS_S
        if len(displaced) >= FEWEST_AIRCRAFT and not _are_scattered(displaced, 0.0):
            spot.until = now
        spot.aircraft = max(int(near.sum()), FEWEST_AIRCRAFT)
        doubted = doubted.compress(~near)
    return spots + _find(doubted, now)


def _find(doubted: Array, now: float) -> list[Circle]:
    claims, found = doubted["claim"], []
    at_point = within(claims, claims, _POINT_M)
    on_circle = within(claims, claims, _CIRCLE_M) & doubted["displaced"]
    free = np.ones(len(doubted), bool)
    for seed in np.flatnonzero((at_point | on_circle).sum(axis=1) >= FEWEST_AIRCRAFT).tolist():
        members = (at_point[seed] | on_circle[seed]) & free
        if free[seed] and _is_spot(doubted, seed, members):
            middle = middle_of(claims[members])
            radius_m = _away_m(claims[members], middle).max() + _MARGIN_M
            found.append(Circle(middle, radius_m, int(members.sum()), now, now + _LASTS_S))
            free &= ~within(claims, middle, radius_m)
    return found


def _is_spot(doubted: Array, seed: int, members: Array) -> bool:
    group = doubted[members]
    count, claims = independent(group), doubted["claim"]
    if count < FEWEST_AIRCRAFT or not group["struck"].any():
        return False
    around = within(claims, claims[seed], _SURROUNDINGS_M) & doubted["displaced"]
    stands_out = 2 * len(group) > around.sum()
    lingers = np.median(group["speed_m_s"]) < _SLOW_M_S or count >= _TOO_MANY_FOR_CHANCE
    return bool(stands_out and lingers and _are_scattered(group, group["error_m"]))


def _are_scattered(group: Array, error_m: Array | float) -> bool:
    """Aircraft that only share an offset are as close together as their claims."""
    counted = group["located"] | (group["located"].sum() < 2)
    away_m = _away_m(group["place"], middle_of(group["place"][counted])) - error_m
    return bool(away_m[counted].max() > 2 * _CIRCLE_M)


def _widen(spot: Circle, claim: Array) -> None:
    """Grow towards a claim near the edge, so that the spot comes to hold the whole circle."""
    away_m = float(_away_m(claim, spot.middle))
    growth_m = min((away_m + _MARGIN_M - spot.radius_m) / 2, _CIRCLE_M - spot.radius_m)
    if growth_m > 0 and away_m > growth_m:
        spot.middle = middle_of(spot.middle + (claim - spot.middle) * growth_m / away_m)
        spot.radius_m += growth_m


def _away_m(points: Array, middle: Array) -> Array:
    return np.asarray(EARTH_M * np.linalg.norm(points - middle, axis=-1))
