"""Grades every cell that any receiver could hear. journal/coverage.md has the figures.

It sees sites only after rounding them, so no number of maps can give one away more closely.
"""

from typing import Final

import numpy as np
import scipy

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.core.coverage.grades import FLOORS_FT, RESOLUTIONS_KM, Coverage, Grade
from skywatch.core.coverage.prospects import Network, foresee, silences
from skywatch.core.engine.judging.fingerprint.crowd import crowd_of
from skywatch.core.engine.sequencing.position.cpr import FOOT_M
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites, make_sites

SITE_DEGREES: Final = 0.1
SITE_HEIGHT_M: Final = 100.0
BLIND_CHANCE, WELL_HEARD_CHANCE = 0.5, 0.9
"""Of being heard by two receivers. Airspace is lost when it falls from the second to the first."""

_REACH_M = 480e3
_NEAREST_HOMES, _FROM_A_HOME = 96, 4  # a home is a cell that has receivers
_NEAREST_AIRCRAFT = 16
_PHASES = 6  # a cell near which no receiver has come or gone is graded in one round of this many
_VOUCHED_S = 30.0
_COVERED_CHANCE = 0.9
_LEAST_M, _SIGMAS = 600.0, 8.0  # fitted to the resolutions of the verdicts that followed


class Survey:
    """For one list of sites."""

    def __init__(self, model: Model) -> None:
        self.sites, rounded = model.sites, _rounded(model.sites)
        self._masts = crowd_of(model.with_parts(sites=rounded)).masts
        cells = hexagons.cells_at(rounded.places["lat"], rounded.places["lon"])
        homes, self._home_of = np.unique(cells, return_inverse=True)
        self._homes = scipy.spatial.KDTree(_grounds(homes))
        cells = hexagons.around(homes)
        grounds = _grounds(cells)
        reached = self._homes.query(grounds)[0] < _REACH_M
        self.cells, self._grounds = cells[reached], grounds[reached]
        pieces = np.array_split(self._grounds, 1 + len(self.cells) // 4096)
        self._near = np.concatenate([*map(self._nearest_homes, pieces)])
        self._grades: Array = np.zeros((len(self.cells), len(FLOORS_FT)), np.uint8)
        self._states: Array = np.zeros((3, len(self._home_of)), np.int32)
        self._phase = 0

    def grade(self, model: Model, listening: Array, usual: Array, now: float) -> Coverage:
        """`listening` marks the receivers that are, and `usual` those that have lately been."""
        network, whole = self._network(model, listening, now), self._network(model, usual, now)
        rows, grades = self._due(np.array([listening, usual, network.islands])), self._grades
        for band, floor_ft in enumerate(FLOORS_FT):
            grades[rows, band] = _grades(self._foresee(network, rows, floor_ft))
            blind = rows[grades[rows, band] == Grade.BLIND]
            was_heard = self._foresee(whole, blind, floor_ft)["heard"] >= WELL_HEARD_CHANCE
            grades[blind[was_heard], band] = Grade.LOST
        return Coverage(now, self.cells, grades.copy())

    def silence_chances(self, model: Model, rows: Array, aircraft: Array) -> Array:
        """Returns the chance that each of these receivers, if it works, hears no such aircraft.

        An aircraft is a row of ECEF and its height.
        """
        masts = np.asarray(self._masts)[rows]
        sites = np.column_stack([masts[axis] for axis in "xyz"])
        away_m, near = scipy.spatial.KDTree(aircraft[:, :3]).query(
            sites, _NEAREST_AIRCRAFT, distance_upper_bound=_REACH_M
        )
        is_near = np.isfinite(away_m)
        pairs = np.column_stack([is_near.nonzero()[0], near[is_near]])
        return silences(masts, model.cells.coverage[rows], aircraft, pairs)

    def _due(self, states: Array) -> Array:
        """The cells to grade, given a column for each receiver of what it is now."""
        stirred = np.zeros(self._homes.n + 1, bool)  # the last stands for no home
        stirred[self._home_of[(states != self._states).any(axis=0)]] = True
        self._states, self._phase = states, (self._phase + 1) % _PHASES
        is_due = np.asarray(stirred[self._near].any(axis=1))
        is_due[self._phase :: _PHASES] = True
        return np.flatnonzero(is_due)

    def _foresee(self, network: Network, rows: Array, floor_ft: int) -> Array:
        return foresee(network, self._grounds, self._near, rows, floor_ft * FOOT_M)

    def _nearest_homes(self, grounds: Array) -> Array:
        away_m, rows = self._homes.query(grounds, _NEAREST_HOMES, distance_upper_bound=_REACH_M)
        return np.where(np.isfinite(away_m), rows, -1).astype(np.int32)

    def _network(self, model: Model, listening: Array, now: float) -> Network:
        clocks = model.clocks
        islands = clocks["island"] * (clocks["vouched"] > now - _VOUCHED_S)
        # A direction in which a site is still vague is one that has no traffic.
        site_m2 = np.linalg.eigvalsh(clocks["site_m2"][:, [[0, 1], [1, 2]]])[:, 0]
        variances_m2 = clocks["noise_m"] ** 2 + clocks["bias_m"] ** 2 + site_m2
        rows = np.flatnonzero(listening)
        rows = rows[np.lexsort((islands[rows] == 0, self._home_of[rows]))]
        homes = self._home_of[rows]
        ranks = np.arange(len(rows)) - np.searchsorted(homes, homes)
        chosen, kept = np.full((self._homes.n, _FROM_A_HOME), -1, np.int32), ranks < _FROM_A_HOME
        chosen[homes[kept], ranks[kept]] = rows[kept]
        return Network(self._masts, model.cells.coverage, islands, variances_m2, chosen)


def _grades(prospects: Array) -> Array:
    """The fingerprint alone clears too few messages to be counted on, however many hear."""
    grades = np.where(prospects["heard"] < BLIND_CHANCE, Grade.BLIND, Grade.THIN)
    is_timed = np.minimum(prospects["corroborated"], prospects["timed"]) >= _COVERED_CHANCE
    for grade, km in RESOLUTIONS_KM.items():
        grades[is_timed & (_LEAST_M + _SIGMAS * prospects["blur_m"] <= 1000 * km)] = grade
    return grades


def _rounded(sites: Sites) -> Sites:
    steps = {"lat": SITE_DEGREES, "lon": SITE_DEGREES, "alt_m": SITE_HEIGHT_M}
    return make_sites(sites.ids, *((sites.places[n] / by).round() * by for n, by in steps.items()))


def _grounds(cells: Array) -> Array:
    lat, lon = hexagons.middles(cells).T
    places = make_sites([""] * len(cells), lat, lon, 0.0).places
    return np.column_stack([places[axis] for axis in "xyz"])
