"""Turns believed tallies into cells.

What many aircraft share is learned at once, from every track that is not in doubt: the network's
table, and each receiver's range. That is what lets a cold start reach its first clean verdicts.
A cell is crossed by few aircraft, so one could teach it a lie. A tally therefore reaches the cells
only after a probation, and only if its claim still stands at the end of it.
"""

from collections.abc import Iterator
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.engine.judging.fingerprint.crowd import Crowd, ModelParts, crowd_of
from skywatch.core.engine.judging.fingerprint.tally import TALLY
from skywatch.core.engine.samples import Training
from skywatch.core.learning.cells import experience as sums
from skywatch.core.learning.cells.lasting import SOON_S, Lasting
from skywatch.core.learning.cells.margins import Margins
from skywatch.core.learning.cells.reach import shares_by_ring
from skywatch.core.learning.cells.shades import Shades
from skywatch.core.learning.cells.sight import chance_of_sight
from skywatch.core.learning.regions.region import Region
from skywatch.core.learning.testimony import testify
from skywatch.core.model import cells as grid
from skywatch.core.model.cells import Cells
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import Sites

PROBATION_S: Final = 40.0
_LONGEST_PROBATION_S: Final = 120.0
_MARGIN_TO_TEACH: Final = -2.0
"""Far less than clean takes. A wrong cell spoils the fit of the flights that could correct it."""
_RELEARN_DEAF_S: Final = 600.0
"""A receiver that stays deaf this long has changed for good, and is learned afresh."""
_LEVEL_PRIOR: Final = 36.0
"""In tallies. One aircraft gives a bearing about five, and must not teach it its own error."""
_TABLE_MEMORY_S: Final = 1800.0
_CHUNK: Final = 20_000
"""Tallies unrolled at a time, which bounds memory."""


class CellLearner:
    """Of a region's members, under its numbers. Models, spans and tallies are the network's."""

    def __init__(self, sites: Sites, cells: Cells, region: Region | None = None) -> None:
        self._cells = cells
        self._experience = sums.from_bytes(cells.experience)
        self._outcomes = cells.outcomes.astype(np.float64)
        self._age_s = 1200.0 if cells.outcomes.any() else 0.0
        self._published: float | None = None
        self._deaf_s = np.zeros(len(self._experience))
        self._margins, self._shades = Margins(), Shades()
        self._lasting = Lasting(float(cells.lasting[0]))
        self._sooner = Lasting(float(cells.lasting[-1]), SOON_S)
        self._fresh: list[Array] = []
        self._on_probation = np.zeros(0, TALLY)
        self._latest: tuple[ModelParts, Array] | None = None
        self.add_sites(sites, region)

    def add_sites(self, sites: Sites, region: Region | None = None) -> None:
        self._region = region or Region.whole(len(sites.ids))
        known, added = len(self._experience), len(sites.ids) - len(self._experience)
        self._cells = grid.remap(self._cells, np.append(np.arange(known), np.full(added, -1)))
        self._experience = np.append(self._experience, np.zeros(added, grid.EXPERIENCE))
        self._deaf_s = np.append(self._deaf_s, np.zeros(added))

    def observe(self, training: Training, spans: Array, model: ModelParts) -> None:
        if len(training.tallies) and training.tallies["hearers"].max() >= 2:
            self._fresh.append(training.tallies)
        self._latest = model, spans

    def publish(self, now: float) -> Cells:
        elapsed_s = 0.0 if self._published is None else min(max(now - self._published, 0.0), 60.0)
        self._published = now
        fresh, self._fresh = join(self._fresh, TALLY), []
        if self._latest is None or not len(fresh):
            return self._cells
        model, spans = self._latest
        region, crowd = self._region, self._crowd(model)
        cells = self._cells = self._cells._replace(log_odds=crowd.log_odds, curve_db=crowd.curve_db)
        own = crowd._replace(radios=region.of(crowd.radios), stretch=cells.stretch)
        self._forget(elapsed_s, own.radios)
        curve = np.zeros((2, grid.RINGS))
        for rows in _testimony(fresh, crowd, spans):
            self._learn_shared(region.renumbered(rows), curve)
        for rows in _testimony(self._released(fresh), crowd, spans):
            self._learn_cells(region.renumbered(rows))
        places = region.of(model.sites.places)
        curve_db = (0.98 * cells.curve_db + curve[0] / (curve[1] + 200)).astype(np.float32)
        self._cells = Cells(
            self._coverage(),
            grid.log_odds_of(self._outcomes),
            curve_db,
            self._margins.affordable(fresh, cells.margin, elapsed_s),
            sums.to_bytes(self._experience),
            self._outcomes.astype(np.float32),
            np.array([self._lasting.foreseen(self._sooner), self._sooner.share], np.float32),
            self._shades.learn(own, places, elapsed_s, self._kept(elapsed_s) ** 2),
        )
        return self._cells

    def _crowd(self, model: ModelParts) -> Crowd:
        """With the members' newest cells. Regions measure against the tables that they share."""
        cells, region, crowd = self._cells, self._region, crowd_of(model)
        if region.is_whole:
            crowd = crowd._replace(log_odds=cells.log_odds, curve_db=cells.curve_db)
            return crowd._replace(coverage=cells.coverage, stretch=cells.stretch)
        return crowd._replace(
            coverage=region.over(crowd.coverage, cells.coverage),
            stretch=region.over(grid.stretches(model.cells), grid.stretches(cells)),
        )

    def _forget(self, elapsed_s: float, radios: Array) -> None:
        self._age_s += elapsed_s
        early = 1 - elapsed_s / (self._age_s + 1)
        sums.fade(self._experience, self._kept(elapsed_s))
        self._outcomes *= min(early**2, 1 - elapsed_s / _TABLE_MEMORY_S)
        deaf = np.flatnonzero(radios["state"] == RadioState.DEAF)
        deaf_s, self._deaf_s = self._deaf_s, np.zeros_like(self._deaf_s)
        self._deaf_s[deaf] = deaf_s[deaf] + elapsed_s
        self._experience[self._deaf_s > _RELEARN_DEAF_S] = 0

    def _kept(self, elapsed_s: float) -> float:
        """Of sums that leaned on the first, rough models."""
        return 1 - elapsed_s / (self._age_s + 1) if self._age_s < 300 else 1.0

    def _released(self, fresh: Array) -> Array:
        """The tallies whose probation ends well. A doubt drops all of an aircraft's."""
        held = join([self._on_probation, fresh])
        held = held.compress(~np.isin(held["aircraft"], fresh["aircraft"][fresh["doubted"]]))
        aircraft, index = np.unique(held["aircraft"], return_inverse=True)
        clean_until = np.full(len(aircraft), -np.inf)
        clean = np.isfinite(held["resolution_km"]) | (held["margin"] > _MARGIN_TO_TEACH)
        np.maximum.at(clean_until, index[clean], held["end"][clean])
        released = held["end"] + PROBATION_S <= clean_until[index]
        waiting = held["end"] + _LONGEST_PROBATION_S > fresh["end"].max()
        self._on_probation = held.compress(waiting & ~released)
        return held.compress(released)

    def _learn_shared(self, rows: Array, curve: Array) -> None:
        """Also adds each ring's excess of level, and its weight, to `curve`."""
        entry = rows["plateau"], rows["sight"], rows["share"], rows["outcome"]
        sums.add(self._outcomes, entry, rows["weight"])
        sums.add_ranges(self._experience, rows, self._cells)
        rows = rows.compress(~np.isnan(rows["excess_db"]) & (rows["band"] >= 0))
        sums.add_scatter(self._experience, rows)
        self._shades.add(rows)
        for lasting in (self._lasting, self._sooner):
            lasting.add(rows, self._cells.coverage["level_spread_db"])
        sums.add(curve[0], (rows["ring"],), rows["weight"] * rows["excess_db"].clip(-12, 12))
        sums.add(curve[1], (rows["ring"],), rows["weight"])

    def _learn_cells(self, rows: Array) -> None:
        rows = rows.compress(rows["band"] >= 0)
        sums.add_passes(self._experience, rows, self._cells)
        levelled = rows.compress(~np.isnan(rows["excess_db"]))
        sums.add_bearing_levels(self._experience, levelled, self._cells)

    def _coverage(self) -> Array:
        known = self._experience
        coverage = np.zeros(len(known), grid.COVERAGE)
        coverage["sight"] = 1 + grid.grade(
            chance_of_sight(known["heard"], known["missed"]), grid.SIGHTS[1:]
        )
        shares = shares_by_ring(known["offered"], known["decoded"])
        coverage["share"] = grid.grade(shares, grid.SHARES)
        plateau = grid.grade(shares.max(axis=1), grid.PLATEAUS)
        coverage["plateau"] = np.where(known["offered"].sum(1) < 3, len(grid.PLATEAUS), plateau)
        excess_db, levels = (_with_neighbours(known[name]) for name in ("excess_db", "levels"))
        coverage["level_db"] = np.round(4 * excess_db / (levels + _LEVEL_PRIOR)) / 4
        usual_b2 = (known["scatter_b2"].sum() + 10) / (known["scattered"].sum() + 30)
        scatter_b2 = (known["scatter_b2"] + 15 * usual_b2) / (known["scattered"] + 15)
        coverage["level_spread_db"] = np.maximum(10 * np.sqrt(scatter_b2), 1.0)
        return coverage


def _with_neighbours(by_sector: Array) -> Array:
    return np.asarray(by_sector + (np.roll(by_sector, 1, 1) + np.roll(by_sector, -1, 1)) / 2)


def _testimony(tallies: Array, crowd: Crowd, spans: Array) -> Iterator[Array]:
    """That of sound receivers, about aircraft that two others also heard.

    Whether a tally exists then does not depend on the receiver itself, which would flatter it.
    """
    for first in range(0, len(tallies), _CHUNK):
        rows = testify(tallies[first : first + _CHUNK], crowd, spans)
        yield rows.compress(rows["sound"] & (rows["backers"] >= 2) & (rows["outcome"] >= 0))
