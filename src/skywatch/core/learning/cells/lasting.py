"""How much of the error in a link's level is still there two minutes later.

Fading that passes averages out along a track. A loss that lasts does not, and can make a false
claim fit better than the truth for as long as it flies.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array

SOON_S: Final = 35.0

_APART_S, _FORGOTTEN_S = 120.0, 240.0
_MOST_LINKS: Final = 5000
_MOST_SIGMAS: Final = 3.0
_FIRST_WEIGHT, _MOST_WEIGHT = 50.0, 3000.0
"""In pairs of readings: of the share that learning starts from, and of all that it remembers."""

_READING: Final = np.dtype([("link", "i8"), ("time", "f8"), ("sigmas", "f8")])


class Lasting:
    """Of readings this far apart. Nearer ones come sooner, and overstate it."""

    def __init__(self, share: float, apart_s: float = _APART_S) -> None:
        self._first, self._apart_s = share, apart_s
        self._earlier: Array = np.zeros(0, _READING)
        self._shared, self._total = share * _FIRST_WEIGHT, _FIRST_WEIGHT

    @property
    def share(self) -> float:
        return self._shared / self._total

    def foreseen(self, sooner: "Lasting") -> float:
        """The share, whose part that is not measured yet rises as far as a sooner one has."""
        return self.share + max(sooner.share - sooner._first, 0.0) * _FIRST_WEIGHT / self._total

    def add(self, testimony: Array, spread_db: Array) -> None:
        """Take in rows that have a level. `spread_db` is each receiver's scatter."""
        if not len(testimony):
            return
        latest = _latest(testimony, spread_db)
        age_s = np.abs(np.median(latest["time"]) - self._earlier["time"])
        earlier = self._earlier.compress(age_s < _FORGOTTEN_S)
        _, old, new = np.intersect1d(earlier["link"], latest["link"], True, return_indices=True)
        due = latest["time"][new] >= earlier["time"][old] + self._apart_s
        before, after = earlier["sigmas"][old[due]], latest["sigmas"][new[due]]
        kept = min(_MOST_WEIGHT / self._total, 1.0)
        self._shared = kept * self._shared + float((before * after).sum())
        self._total = kept * self._total + float((before * before + after * after).sum()) / 2
        earlier[old[due]] = latest[new[due]]
        self._earlier = np.append(earlier, np.delete(latest, new))[:_MOST_LINKS]


def _latest(testimony: Array, spread_db: Array) -> Array:
    """One reading of each link, from an aircraft to a receiver."""
    rows = testimony[::-1]
    links = rows["aircraft"].astype(np.int64) << 32 | rows["receiver"]
    links, first = np.unique(links, return_index=True)
    rows, readings = rows[first], np.zeros(len(links), _READING)
    readings["link"], readings["time"] = links, rows["time"]
    sigmas = rows["excess_db"] / spread_db[rows["receiver"]]
    readings["sigmas"] = sigmas.clip(-_MOST_SIGMAS, _MOST_SIGMAS)
    return readings
