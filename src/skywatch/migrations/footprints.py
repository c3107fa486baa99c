"""Where an event's aircraft are at one time, and the spared ones around them.

Editions 1 and 2 save this, since the last release's gateways fit a report's source to it.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.reports import Footprint
from skywatch.live.delivery.grouping import FEWEST
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import length, place_of

_GROWTH: Final = 1.15  # an event's footprint is taken anew when it has this many times more
_MOST_AIRCRAFT: Final = 3000
_AROUND_KM: Final = 300.0
_FRESH_S: Final = 60.0


class Footprints:
    def __init__(self) -> None:
        self.new: dict[str, Footprint] = {}  # by event: those that are yet to be saved
        self._struck: dict[str, int] = {}

    def take(self, scene: Scene, name: str, affected: Array) -> None:
        rows = affected[scene.last_placed[affected] > scene.judged - _FRESH_S]
        if scene.is_counted and len(rows) >= max(FEWEST, _GROWTH * self._struck.get(name, 0)):
            self._struck[name] = len(rows)
            self.new[name] = _footprint(scene, rows)

    def forget(self, name: str) -> None:
        self._struck.pop(name, None)


def _footprint(scene: Scene, rows: Array) -> Footprint:
    """A large one is thinned evenly, which keeps the share that was struck."""
    census, middle = scene.census, scene.present[rows].mean(axis=0)
    within_km = length(scene.present[rows] - middle).max() + _AROUND_KM
    spared = scene.just_spared[length(census.places[scene.just_spared] - middle) <= within_km]
    step = min(-(-(len(rows) + len(spared)) // _MOST_AIRCRAFT), max(len(rows) // 100, 1))
    rows, spared = rows[::step], spared[::step]
    heights_m = np.append(scene.last_altitude_m[rows], census.altitude_m[spared]).tolist()
    return Footprint(
        _degrees(scene.present[rows]),
        _degrees(census.places[spared]),
        [None if math.isnan(each) else round(each) for each in heights_m],
    )


def _degrees(places: Array) -> list[tuple[float, float]]:
    return [(round(lat, 2), round(lon, 2)) for lat, lon in map(place_of, places)]
