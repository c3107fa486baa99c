"""Finds spells that are too many, too close and too alike to be chance.

Chance allows each aircraft a spell of its own once an hour, and 15% of all to be in one at any
time. journal/spells-and-events.md has the figures behind the test.
"""

import math
from collections.abc import Iterator
from typing import Final

import numpy as np
import scipy  # its parts load when first used, which spares the nodes that only read alerts

from skywatch.base.jit import Array
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import EARTH_KM, length

OPENING_CHANCE: Final = 1e-5
SPELLS_PER_S: Final = 1 / 3600
STEADY_SHARE: Final = 0.15
LEAST_SHARE: Final = 0.1
"""Of the aircraft in a circle. Fewer are no event, however unlikely, unless their spoofs agree."""
REACH_KM: Final = 400.0
"""The radio horizon of an airliner."""
BURST_S: Final = 5.0

_WITHIN_S = np.array([3.0, 15.0, 60.0, 180.0, 450.0])  # of one another, that several may have begun
_CHANCES = 2 * SPELLS_PER_S * np.append(3.0 / np.array([1000, 100, 16, 4]), _WITHIN_S)
_SPOOFS_PER_HOUR = 0.4  # unless the sky shows more; lone spoofs are rarer than lost fixes
_FEWER_TRIES = 30.0  # those that stand change slowly, so chance has fewer tries at a crowd of them
_OF_ALTITUDE = 0.5
_MANOEUVRES = np.array([1.0, 5.0, 20.0])  # by effect, how much commoner brief spells are
_PRACTICE_KM, _PRACTICE_M = 80.0, 6000.0  # across an area where trainers mask antennas; its top
_PRIOR_SPELLS = 3.0
_PAST_S = 100.0  # for which the spells that are over stand, as few of each aircraft's are kept
_TROUBLED = 8.0  # chance is up to this many times likelier, if the rest of the sky shows that
_FORMATION_KM = 2.5  # aircraft that fly together meet the same trouble, and so count as one
_NARROWEST_KM = 15.0
_HEARD_BLUR_KM = 50.0  # the middle of several hearers scatters less than one hearer does
_NEAR = math.cos(1000 / EARTH_KM)  # no aircraft that is further from a spell is heard near it
_UNHEARD_BLUR_KM = 300.0  # as far as an aircraft may be from its receivers


def crowd_around(scene: Scene, seed: int, free: Array) -> Array:
    """Returns the rows of the least likely crowd round this spell, or none if it may be chance.

    `free` masks the spells that may be part of it.
    """
    found = min(_trials(scene, seed, free), key=lambda each: each[0], default=(1.0, free))
    return found[1] if found[0] < OPENING_CHANCE else np.zeros(0, int)


def _trials(scene: Scene, seed: int, free: Array) -> Iterator[tuple[float, Array]]:
    free = free & scene.is_witnessed & (scene.is_spoofed | scene.is_counted)
    # A source holds its victims all at once, and aircraft's own faults come and go in turn.
    then = scene.judged if scene.is_open[seed] else scene.last_seen[seed]
    free &= scene.is_open | (scene.last_seen >= then - _WITHIN_S[0])
    free &= (scene.is_open[seed] | (scene.since <= then)) & ~scene.is_repeated
    if not free[seed] or _is_alone(scene, seed, free):
        return
    census, spared = scene.census, scene.spared
    is_near = np.zeros(len(census.aircraft), bool)
    for place in scene.struck[seed], scene.present[seed], scene.heard[seed]:
        is_near |= census.places @ place > _NEAR * (place @ place)
    may_manoeuvre = scene.is_brief & (length(scene.struck - scene.struck[seed]) < _PRACTICE_KM)
    may_manoeuvre &= scene.is_degraded | (scene.altitude_m < _PRACTICE_M)
    is_dated = scene.is_news | scene.is_spoofed
    if is_dated[seed]:
        # A source may have the lower aircraft under its horizon.
        lowest_m = _OF_ALTITUDE * scene.altitude_m[seed]
        is_high = ~(scene.altitude_m < lowest_m)
        high = spared[~(census.altitude_m[spared] < lowest_m)]
        others_km = length(census.places[high[is_near[high]]] - scene.struck[seed])
        circles = _Circles(scene, seed, scene.struck, others_km, len(high))
        apart_s = np.maximum(abs(scene.since - scene.since[seed]), _WITHIN_S[0])
        times = np.where(may_manoeuvre, _MANOEUVRES[scene.effects], 1)
        apart_s = np.maximum(apart_s, np.maximum(scene.unheard_s, scene.unheard_s[seed]))
        chances = 2 * SPELLS_PER_S * apart_s * times
        if scene.is_spoofed[seed]:
            rarity = max(_SPOOFS_PER_HOUR, scene.lone_spoofs_per_hour) / (3600 * SPELLS_PER_S)
            chances *= np.where(scene.is_spoofed, rarity * scene.falsehoods.chances(seed), 1.0)
        for chance in _CHANCES if scene.is_spoofed[seed] else _CHANCES[-len(_WITHIN_S) :]:
            yield circles.densest(free & is_high & is_dated & (chances <= 1.001 * chance), chance)
    if not scene.is_counted:
        return
    free &= scene.goes_on & ~may_manoeuvre
    count, spared = len(spared), spared[is_near[spared]]
    if (is_known := scene.is_placed | scene.is_tracked)[seed]:
        others_km = length(census.places[spared] - scene.present[seed])
        circles = _Circles(scene, seed, scene.present, others_km, count)
        chance, rows = circles.densest(free & is_known, STEADY_SHARE)
        yield chance / _FEWER_TRIES, rows
    # Receivers crowd in towns, so those that are only heard are set against where others are heard.
    heard_km = length(census.heard(spared) - scene.heard[seed]) - _HEARD_BLUR_KM
    unheard_km = length(census.places[spared] - scene.heard[seed]) - _UNHEARD_BLUR_KM
    others_km = np.where(np.isnan(heard_km), unheard_km, heard_km)
    yield _Circles(scene, seed, scene.heard, others_km, count).densest(free, STEADY_SHARE)


def _is_alone(scene: Scene, seed: int, free: Array) -> bool:
    """Whether no circle round it holds another. That spares most spells a look at the traffic."""
    others = free & (np.arange(len(free)) != seed)
    every = scene.struck, scene.present, scene.heard
    return not any((length(places[others] - places[seed]) <= REACH_KM).any() for places in every)


class _Circles:
    """Those round one spell. `spared_km` has the distances of the near ones among the `spared`."""

    def __init__(
        self, scene: Scene, seed: int, places: Array, spared_km: Array, spared: int
    ) -> None:
        self._scene, self._seed = scene, seed
        away_km = length(places - places[seed])
        self._is_wingman = (away_km < _FORMATION_KM) & scene.is_placed & ~scene.is_spoofed
        self._away_km = np.maximum(away_km, _NARROWEST_KM)
        self._away_km[seed] = 0.0
        # Those that an event already explains could have had spells of their own too.
        taken = scene.affected[~scene.is_free[scene.affected]]
        others = np.concatenate([scene.present[taken], scene.silent[:, :3]])
        spared_km = np.append(spared_km, length(others - places[seed]))
        self._spared = spared + len(others)
        self._spared_km = np.sort(spared_km[spared_km <= REACH_KM])
        self._is_past = scene.is_free & scene.has_recovered & ~scene.is_spoofed

    def densest(self, chosen: Array, chance: float) -> tuple[float, Array]:
        """Returns how likely the densest is, if each aircraft has this chance, and its rows."""
        scene, chosen = self._scene, chosen & ~self._is_wingman
        chosen[self._seed] = True
        rows = np.flatnonzero(chosen & (self._away_km <= REACH_KM))
        if len(rows) == 1:
            return 1.0, rows
        rows = rows[np.argsort(self._away_km[rows], kind="stable")]
        away_km = self._away_km[scene.one_each(rows)]
        struck = np.arange(1, len(away_km) + 1)
        every = struck + self._spared_km.searchsorted(away_km, "right")
        # The one in the middle was picked for being struck, so it is left out of the sum.
        elsewhere = len(scene.one_each(np.flatnonzero(chosen))) - struck
        beyond = elsewhere + self._spared - (every - struck)
        # The rest of the sky shows what chance is here, as far as it has enough aircraft to.
        seen = (2 * elsewhere + _PRIOR_SPELLS) / (beyond + _PRIOR_SPELLS / chance)
        usual = np.clip(seen, chance / 3, min(_TROUBLED * chance, max(chance, 2 * STEADY_SHARE)))
        # So do the spells that have come and gone in the circle itself.
        past = np.sort(self._away_km[self._is_past & ~chosen]).searchsorted(away_km, "right")
        times = (past - 1) / (every * _PAST_S * SPELLS_PER_S)
        usual = np.maximum(usual, np.minimum(times * chance, 2 * STEADY_SHARE))
        least = 2 * chance if chance == STEADY_SHARE else min(LEAST_SHARE, 60 * chance)
        chances = np.append(1.0, scipy.special.bdtrc(struck[1:] - 2, every[1:] - 1, usual[1:]))
        chances[struck < np.maximum(least, 2 * usual) * every] = 1.0
        widest_km = away_km[len(away_km) - 1 - np.argmin(chances[::-1])]
        return float(chances.min()), rows[self._away_km[rows] <= widest_km]
