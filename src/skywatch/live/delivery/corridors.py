"""Whether clean traffic lies between two places.

One source strikes a share of the aircraft that falls with distance, and may be low everywhere. So
along any line that share has one peak. A stretch that is cleaner than something on each side of it
lies between two sources.
"""

from typing import Final, NamedTuple

import numpy as np
import scipy

from skywatch.base.jit import Array
from skywatch.live.delivery.scene import Scene
from skywatch.live.delivery.stories import length

PARTING_LOG_ODDS: Final = 4.5
"""As of four spared aircraft in a row between two sets of three that are all struck."""

_TIMES = 3.0  # hills and airways make a share uneven, but by less than this
_BINS = 20
_NARROWEST_KM = 30.0  # half of a corridor's width
_SHORTEST_KM = 20.0  # of a stretch that can part two sources
_STARTS, _ENDS = np.triu_indices(_BINS + 1, 1)


class Dip(NamedTuple):
    log_odds: float  # that the share of struck aircraft really is lower there
    middle: Array

    @property
    def parts(self) -> bool:
        return self.log_odds >= PARTING_LOG_ODDS


class Corridor:
    """The aircraft along the line between two places, and somewhat beyond each."""

    def __init__(self, scene: Scene, spared: Array, start: Array, end: Array, wide_km: float = 0):
        """`spared` are rows of the census. It reaches at least `wide_km` to either side."""
        self._start, self._line = start, end - start
        length_km = max(float(np.linalg.norm(self._line)), 1e-3)
        wide_km = max(wide_km, length_km / 5, _NARROWEST_KM)
        self._beyond = wide_km / length_km
        self._bin_km = (length_km + 2 * wide_km) / _BINS
        counts = []
        for places in scene.present[scene.affected], scene.census.places[spared]:
            places = places[length(places - start) <= length_km + 2 * wide_km] - start
            along = places @ self._line / length_km**2
            is_near = length(places - along[:, None] * self._line) <= wide_km
            counts.append(np.histogram(along[is_near], _BINS, (-self._beyond, 1 + self._beyond))[0])
        self._struck, self._spared = (np.append(0, each.cumsum()) for each in counts)

    def dip(self) -> Dip:
        """Returns the stretch that is most surely cleaner than one on each side of it."""
        struck, spared = (each[_ENDS] - each[_STARTS] for each in (self._struck, self._spared))
        sides = []
        for edges, sign in (_STARTS, -1), (_ENDS, 1):
            beside = [sign * (each - each[edges, None]) for each in (self._struck, self._spared)]
            sides.append(_cleaner(struck[:, None], spared[:, None], *beside).max(axis=1))
        log_odds = np.minimum(*sides) * ((_ENDS - _STARTS) * self._bin_km >= _SHORTEST_KM)
        # The more aircraft, the deeper the deepest dip that chance gives.
        log_odds -= 0.75 * np.log(max((self._struck[-1] + self._spared[-1]) / 40, 1.0))
        best = int(log_odds.argmax())
        along = (_STARTS[best] + _ENDS[best]) / (2 * _BINS) * (1 + 2 * self._beyond) - self._beyond
        return Dip(float(log_odds[best]), self._start + along * self._line)

    def middle(self) -> tuple[int, int]:
        """Returns how many are struck, and how many spared, in the middle fifth."""
        start, end = 2 * _BINS // 5, 3 * _BINS // 5
        struck, spared = (int(each[end] - each[start]) for each in (self._struck, self._spared))
        return struck, spared


def _cleaner(struck: Array, spared: Array, their_struck: Array, their_spared: Array) -> Array:
    """The log of the odds that two shares differ, where the first is far lower, and else 0."""
    their_struck, their_spared = np.maximum(their_struck, 0), np.maximum(their_spared, 0)
    pooled = _fit(struck + their_struck, spared + their_spared)
    log_odds = _fit(struck, spared) + _fit(their_struck, their_spared) - pooled
    is_far_lower = _TIMES * struck * (their_struck + their_spared) < their_struck * (
        struck + spared
    )
    return np.asarray(log_odds * is_far_lower)


def _fit(struck: Array, spared: Array) -> Array:
    xlogy, every = scipy.special.xlogy, struck + spared
    return np.asarray(xlogy(struck, struck) + xlogy(spared, spared) - xlogy(every, every))
