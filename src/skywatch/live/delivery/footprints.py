"""Where an event's aircraft are at one time, and the spared ones around them."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.formats.reports import Footprint
from skywatch.live.delivery.crowds import REACH_KM
from skywatch.live.delivery.grouping import FEWEST
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import length, place_of

_GROWTH: Final = 1.15  # an event's footprint is taken anew when it has this many times more
_MOST_AIRCRAFT: Final = 3000
_FRESH_S: Final = 60.0


class Footprints:
    def __init__(self) -> None:
        self.new: dict[str, Footprint] = {}  # by event: those that are yet to be saved
        self.unlocated: dict[str, Footprint] = {}  # and those that have given no source yet
        self._struck: dict[str, int] = {}

    def take(self, scene: Scene, name: str, affected: Array) -> None:
        rows = affected[scene.last_placed[affected] > scene.judged - _FRESH_S]
        if scene.is_counted and len(rows) >= max(FEWEST, _GROWTH * self._struck.get(name, 0)):
            self._struck[name] = len(rows)
            spared = scene.census.places[scene.spared]
            self.new[name] = self.unlocated[name] = _footprint(scene.present[rows], spared)

    def forget(self, name: str) -> None:
        self._struck.pop(name, None)
        self.unlocated.pop(name, None)


def _footprint(struck: Array, spared: Array) -> Footprint:
    """A large one is thinned evenly, which keeps the share that was struck."""
    middle = struck.mean(axis=0)
    spared = spared[length(spared - middle) <= length(struck - middle).max() + REACH_KM]
    step = min(-(-(len(struck) + len(spared)) // _MOST_AIRCRAFT), max(len(struck) // 100, 1))
    places = (np.round([*map(place_of, each[::step])], 2).tolist() for each in (struck, spared))
    return Footprint(*([*map(tuple, each)] for each in places))
