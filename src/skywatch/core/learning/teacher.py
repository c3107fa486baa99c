"""The two teachers of the model. Like the engine, they have no sockets, disks or clocks.

Each is given every shard's training, and returns new parts for the model when they are due.
"""

import math
from typing import Any

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.samples import Training, no_training
from skywatch.core.engine.sequencing.records import SETTLE_S
from skywatch.core.learning.auditions import Auditions
from skywatch.core.learning.cells import CellLearner
from skywatch.core.learning.cells.company import Company
from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.learning.clocks.window import DISORDER_S
from skywatch.core.learning.radios import RadioCalibrator
from skywatch.core.learning.regions.division import Division
from skywatch.core.learning.regions.joining import cells_of, clocks_of
from skywatch.core.learning.screening import screen_claims, screen_tallies
from skywatch.core.learning.zones import ZoneFinder
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import Sites

CALIBRATE_EVERY_S = 1.0
CALIBRATED_PARTS = frozenset({"clocks", "radios", "zones"})
_RESUMABLE_S = 600.0  # no clock coasts for longer
_RECEIVERS_PER_S = 4000  # whose cells are worked out, at most


def on_probation(radios: Array) -> Array:
    return np.flatnonzero(radios["state"] == RadioState.PROBATION)


class Calibrator:
    """Clocks, radios and zones, once a second: the whole network's, or else one region's.

    It is given the network's models and rows. What it publishes has a row for each member.
    """

    def __init__(
        self,
        model: Model,
        auditions: Auditions | None = None,
        division: Division | None = None,
        index: int = 0,
    ) -> None:
        division = division or Division.whole(len(model.sites.ids))
        self._index, self._region = index, division.regions[index]
        self._model, sites = model, self._region.sites(model.sites)
        self._earlier = clocks_of(model, division, index), model.zones
        self._clocks = ClockCalibrator(sites, self._earlier[0])
        self._radios = RadioCalibrator(sites, self._region.of(model.radios), self._region)
        self._zones, self._company = ZoneFinder(sites), Company()
        self.auditions = auditions or Auditions()
        self.auditions.rows = on_probation(model.radios)
        self.due = 0.0
        self.parts = CALIBRATED_PARTS
        """That it learns. None depends on another's state, so copies can share them out."""

    def resume(self, made: float, now: float) -> None:
        """Go on from the model's clocks and zones too, unless it was `made` at quite another time.

        Call this before all else, with the time of the first samples.
        """
        clocks, zones = self._earlier
        if not self._region.is_whole:  # the others may have gone on without it
            made = min(made, clocks["vouched"].max(initial=0.0) + CALIBRATE_EVERY_S)
        if made and -DISORDER_S < now - made < _RESUMABLE_S:
            self._clocks.resume(made)
            self._zones.resume(zones)

    def set_probation(self, rows: Array) -> None:
        """These receivers teach nothing and witness nothing, in place of any before."""
        self.auditions.rows = rows
        self._radios.set_probation(self._region.numbers_of(rows))

    def add_sites(self, sites: Sites, division: Division | None = None) -> None:
        """The division must have the same borders as before."""
        self._region = (division or Division.whole(len(sites.ids))).regions[self._index]
        own = self._region.sites(sites)
        self._clocks.add_sites(own)
        self._radios.add_sites(own, self._region)
        self._zones.add_sites(own)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        """Writes its doubts into `training`."""
        self._model, region = model, self._region
        training = self.auditions.take_out(region.share_of(training), model)
        if "zones" in self.parts:
            self._zones.observe(training.prompt, model.sites)
        for samples in (training.prompt, training.settled):
            screen_claims(samples.messages, model.zones)
        screen_tallies(training.tallies, model.zones, model.sites.places)
        misled = self._company.screen(training.tallies, model.sites.places)
        self._radios.unlearn(region.numbers_of(misled))
        training = region.numbered(training)
        if "clocks" in self.parts:
            self._clocks.observe(training)
        if "radios" in self.parts:
            self._radios.observe(training, spans, model)

    def publish(self, now: float) -> dict[str, Any]:
        self.due = (math.floor(now / CALIBRATE_EVERY_S + 0.01) + 1) * CALIBRATE_EVERY_S
        self._clocks.note_steps(self._region.of(self._model.radios))
        teachers: dict[str, Any] = {
            "clocks": self._clocks,
            "radios": self._radios,
            "zones": self._zones,
        }
        parts = {name: teachers[name].publish(now) for name in sorted(self.parts)}
        if "clocks" in parts:
            parts["clocks"] = self.auditions.with_shares(parts["clocks"], self._region)
        return parts


class Learner:
    """Cells: at once and often at first, when there is most to learn, then once a minute.

    Like a `Calibrator`, it may learn only one region's.
    """

    def __init__(self, model: Model, division: Division | None = None, index: int = 0) -> None:
        division = division or Division.whole(len(model.sites.ids))
        self._index, self._region = index, division.regions[index]
        sites, cells = self._region.sites(model.sites), cells_of(model.cells, division, index)
        self._cells, self._company = CellLearner(sites, cells, self._region), Company()
        self._began = math.inf
        self._least_s = max(2.0 * model.cells.outcomes.any(), len(model.radios) / _RECEIVERS_PER_S)
        self.due = math.inf

    def add_sites(self, sites: Sites, division: Division | None = None) -> None:
        """The division must have the same borders as before."""
        self._region = (division or Division.whole(len(sites.ids))).regions[self._index]
        self._cells.add_sites(self._region.sites(sites), self._region)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        training = self._region.share_of(no_training()._replace(tallies=training.tallies))
        screen_tallies(training.tallies, model.zones, model.sites.places)
        self._company.screen(training.tallies, model.sites.places)
        self._cells.observe(training, spans, model)
        if self.due == math.inf and len(training.tallies):
            time = float(training.tallies["end"][0])
            self._began = min(self._began, time)
            self.due = time + min(max((time - self._began) / 5.0, self._least_s), 60.0) + SETTLE_S

    def publish(self, now: float) -> dict[str, Any]:
        self.due = math.inf
        return {"cells": self._cells.publish(now)}
