"""The bearings on which neighbouring receivers all hear badly, as under a mountain range.

In one tally such a shade passes for the transponder's power, so the cells cannot learn it. But
power seldom depends on bearing, and over many aircraft it cancels. Each receiver then takes as
much of its district's pattern as its own levels bear out.
"""

from itertools import product
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.judging.fingerprint.crowd import Crowd
from skywatch.core.learning.cells.experience import add
from skywatch.core.learning.testimony import TESTIMONY
from skywatch.core.model.cells import NO_SHADES, SECTORS

_SQUARE_DEG: Final = 2  # a district is three of these each way
_POWER_DB2: Final = 14.0  # the variance of a transponder's power, and of one link's fading
_FEWEST_MINUTES, _MOST_MINUTES = 0.6, 4.0  # that an aircraft stays on one bearing
_SHADED_DB, _STILL_SHADED_DB = 2.0, 1.5  # the least spread over the bearings, beyond chance
_SURE: Final = 40.0  # and the least chi-squared, beyond its 24 degrees of freedom
_IN_CONTRAST: Final = 0.08
"""The share of it that must show between hearers of one aircraft. Weak traffic gives none."""
_MOST_TALLIES: Final = 600.0  # of a receiver. Beyond this, old traffic fades.
_SAVED_TALLIES: Final = 5.0  # that a saved shade is worth, on each bearing
_ALIKE_DB2: Final = 100.0  # how firmly a receiver is first taken to be like its district
_LEAST_SLOPE_DB: Final = 10.0


class Shades:
    def __init__(self) -> None:
        self._sums = np.zeros((4, 0, SECTORS))  # of excess level, contrast, tallies and aircraft
        self._minutes = 1.0  # the tallies that one aircraft has in the sums
        self._fresh: list[Array] = []

    def add(self, rows: Array) -> None:
        """Take in testimony that has levels."""
        self._fresh.append(rows)

    def learn(self, crowd: Crowd, places: Array, elapsed_s: float, kept: float) -> Array:
        """The next `Cells.stretch`. Old sums shrink to `kept`, if new ones replace them."""
        slopes_db = np.maximum(crowd.radios["slope_db"], _LEAST_SLOPE_DB)[:, None]
        shade_db = np.zeros((len(slopes_db), SECTORS))
        shade_db[: len(crowd.stretch)] = -np.log10(crowd.stretch[: len(shade_db)])
        shade_db *= slopes_db
        self._minutes = min(self._minutes * kept + elapsed_s / 60, _MOST_MINUTES)
        fresh, earlier = self._fresh_sums(shade_db), self._earlier_sums(shade_db)
        sums = fresh + earlier * np.maximum(1 - _total(fresh[2]) / (_total(earlier[2]) + 1), kept)
        self._sums = sums * _MOST_TALLIES / np.maximum(_total(sums[2]), _MOST_TALLIES)
        shade_db = _shades_db(self._sums, places, _total(np.abs(shade_db)) > 0)
        stretch = np.round(32 * 10 ** (-shade_db / slopes_db).clip(-0.5, 0.7)) / 32
        return np.asarray(stretch, np.float32) if shade_db.any() else NO_SHADES

    def _fresh_sums(self, shade_db: Array) -> Array:
        rows, self._fresh = join(self._fresh, TESTIMONY), []
        at, weight = (rows["receiver"], rows["sector"]), rows["weight"]
        excess_db = (rows["excess_db"] + rows["power_db"]).clip(-12, 12) + shade_db[at]
        tally = np.cumsum(np.diff(rows["time"] + rows["aircraft"], prepend=0) != 0)
        bearing = tally * SECTORS + rows["sector"]
        aircraft = weight / np.bincount(bearing)[bearing] / max(self._minutes, _FEWEST_MINUTES)
        mean_db = np.bincount(tally, excess_db)[tally] / np.bincount(tally)[tally]
        added = weight * excess_db, weight * (excess_db - mean_db), weight, aircraft
        sums = np.zeros((len(added), *shade_db.shape))
        for each, amounts in zip(sums, added, strict=True):
            add(each, at, amounts)
        return sums

    def _earlier_sums(self, shade_db: Array) -> Array:
        """They are not saved, so a new learner starts from the shades themselves."""
        added_db = shade_db[self._sums.shape[1] :]
        saved = _SAVED_TALLIES * added_db.any(axis=1, keepdims=True) * np.ones(SECTORS)
        return np.hstack([self._sums[:, : len(shade_db)], [saved * added_db] * 2 + [saved] * 2])


def _shades_db(sums: Array, places: Array, was_shaded: Array) -> Array:
    tallies, aircraft = sums[2:]
    excess_db, contrast_db = sums[:2] - tallies * _total(sums[:2]) / (_total(tallies) + 1e-9)
    own_sums = np.array([excess_db, contrast_db, tallies, aircraft])
    shared_db, contrast_db, shared, aircraft = _by_district(own_sums, places)
    pattern_db, doubt_db2 = shared_db / (shared + 1e-9), _POWER_DB2 / (aircraft + 1e-9)
    beyond_chance = _total(aircraft * (pattern_db**2 - doubt_db2))
    spread_db2 = beyond_chance / (_total(aircraft) + SECTORS)
    begins = (spread_db2 > _SHADED_DB**2) & (beyond_chance > _SURE * _POWER_DB2)
    begins &= _total(pattern_db * (contrast_db - _IN_CONTRAST * shared_db)) > 0
    shaded = begins | (was_shaded & (spread_db2 > _STILL_SHADED_DB**2))
    pattern_db *= shaded * spread_db2 / (np.abs(spread_db2) + doubt_db2)
    own = _total(excess_db * pattern_db) + _ALIKE_DB2
    own /= _total(tallies * pattern_db**2) + _ALIKE_DB2
    return np.asarray(own.clip(0.0, 1.5) * pattern_db)


def _total(by_sector: Array) -> Array:
    return np.asarray(by_sector.sum(axis=-1, keepdims=True))


def _by_district(sums: Array, places: Array) -> Array:
    """For each receiver, the total of those in its square and the eight around."""
    width = 360 // _SQUARE_DEG
    rows = ((places["lat"] + 90) // _SQUARE_DEG).astype(int)
    columns = ((places["lon"] % 360) // _SQUARE_DEG).astype(int) % width
    squares, own = np.unique(rows * width + columns, return_inverse=True)
    totals = np.zeros((len(squares), len(sums), SECTORS))
    np.add.at(totals, own, sums.swapaxes(0, 1))
    around, (rows, columns) = np.zeros_like(totals), np.divmod(squares, width)
    for north, east in product((-1, 0, 1), repeat=2):
        beside = (rows + north) * width + (columns + east) % width
        present = np.isin(beside, squares)
        around[present] += totals[squares.searchsorted(beside[present])]
    return np.asarray(around[own].swapaxes(0, 1))
