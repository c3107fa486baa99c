"""Airspace in which aircraft are struck together. Scattered lone attacks must not make an area."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.zones.circles import Circle
from skywatch.core.learning.zones.sightings import independent, within
from skywatch.core.model.zones import FEWEST_AIRCRAFT

_RADIUS_M: Final = 150e3
_TOGETHER_S: Final = 10.0
_SHARE_TOGETHER: Final = 1 / 3
"""Of the aircraft there: struck within seconds of each other, or else struck at all."""
_SHARE_STRUCK: Final = 0.6
_LASTS_S: Final = 60.0


def follow(areas: list[Circle], struck: Array, everyone: Array, now: float) -> list[Circle]:
    """Renew the areas that still qualify, and add new ones round the aircraft outside them."""
    places, crowd = struck["place"].copy(), everyone["place"].copy()
    free = np.ones(len(struck), bool)
    for area in areas:
        near = within(places, area.middle, _RADIUS_M)
        if count := _victims(struck.compress(near), crowd, area.middle):
            area.aircraft, area.until = count, now + _LASTS_S
            free &= ~near
    neighbours, found = within(places, places, _RADIUS_M), []
    counts = neighbours.sum(axis=1)
    for seed in np.argsort(-counts, kind="stable")[: np.count_nonzero(counts >= FEWEST_AIRCRAFT)]:
        near = neighbours[seed]
        if free[seed] and (count := _victims(struck.compress(near), crowd, places[seed])):
            found.append(Circle(places[seed], _RADIUS_M, count, now, now + _LASTS_S))
            free &= ~near
    return areas + found


def _victims(struck: Array, crowd: Array, middle: Array) -> int:
    """How many aircraft make this an area, or 0 if they are too few."""
    if len(struck) < FEWEST_AIRCRAFT:
        return 0
    present = np.count_nonzero(within(crowd, middle, _RADIUS_M))
    if len(struck) < _SHARE_TOGETHER * present:
        return 0
    if len(struck) >= _SHARE_STRUCK * present and independent(struck) > FEWEST_AIRCRAFT:
        return len(struck)
    after_s = struck["struck"] - struck["struck"][:, None]
    runs = (after_s >= 0) & (after_s < _TOGETHER_S)
    together = struck.compress(runs[runs.sum(axis=1).argmax()])
    enough = len(together) >= _SHARE_TOGETHER * present
    return len(struck) if enough and independent(together) >= FEWEST_AIRCRAFT else 0
