"""The two teachers of the model. Like the engine, they have no sockets, disks or clocks.

Each is given every shard's training, and returns new parts for the model when they are due.
"""

import math
from typing import Any

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.samples import Training
from skywatch.core.engine.sequencing.records import SETTLE_S
from skywatch.core.learning.auditions import Auditions
from skywatch.core.learning.cells import CellLearner
from skywatch.core.learning.cells.company import Company
from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.learning.clocks.window import DISORDER_S
from skywatch.core.learning.radios import RadioCalibrator
from skywatch.core.learning.screening import screen_claims, screen_tallies
from skywatch.core.learning.zones import ZoneFinder
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import Sites

CALIBRATE_EVERY_S = 1.0
_RESUMABLE_S = 600.0  # no clock coasts for longer
_RECEIVERS_PER_S = 4000  # whose cells are worked out, at most


def on_probation(radios: Array) -> Array:
    return np.flatnonzero(radios["state"] == RadioState.PROBATION)


class Calibrator:
    """Clocks, radios and zones, once a second."""

    def __init__(self, model: Model, auditions: Auditions | None = None) -> None:
        self._earlier_zones = model.zones
        self._clocks = ClockCalibrator(model.sites, model.clocks)
        self._radios = RadioCalibrator(model.sites, model.radios)
        self._zones, self._company = ZoneFinder(model.sites), Company()
        self.auditions = auditions or Auditions(np.zeros(0, np.int64))
        self.auditions.rows = on_probation(model.radios)
        self.due = 0.0
        self.parts = frozenset({"clocks", "radios", "zones"})
        """That it learns. None depends on another's state, so copies can share them out."""

    def resume(self, made: float, now: float) -> None:
        """Go on from the model's clocks and zones too, unless it was `made` at quite another time.

        Call this before all else, with the time of the first samples.
        """
        if made and -DISORDER_S < now - made < _RESUMABLE_S:
            self._clocks.resume(made)
            self._zones.resume(self._earlier_zones)

    def set_probation(self, rows: Array) -> None:
        """These receivers teach nothing and witness nothing, in place of any before."""
        self.auditions.rows = rows
        self._radios.set_probation(rows)

    def add_sites(self, sites: Sites) -> None:
        self._clocks.add_sites(sites)
        self._radios.add_sites(sites)
        self._zones.add_sites(sites)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        """Writes its doubts into `training`."""
        training = self.auditions.take_out(training, model)
        if "zones" in self.parts:
            self._zones.observe(training.prompt, model.sites)
        for samples in (training.prompt, training.settled):
            screen_claims(samples.messages, model.zones)
        screen_tallies(training.tallies, model.zones, model.sites.places)
        self._radios.unlearn(self._company.screen(training.tallies, model.sites.places))
        if "clocks" in self.parts:
            self._clocks.note_steps(model.radios)
            self._clocks.observe(training)
        if "radios" in self.parts:
            self._radios.observe(training, spans, model)

    def publish(self, now: float) -> dict[str, Any]:
        self.due = (math.floor(now / CALIBRATE_EVERY_S + 0.01) + 1) * CALIBRATE_EVERY_S
        teachers: dict[str, Any] = {
            "clocks": self._clocks,
            "radios": self._radios,
            "zones": self._zones,
        }
        parts = {name: teachers[name].publish(now) for name in sorted(self.parts)}
        if "clocks" in parts:
            parts["clocks"] = self.auditions.with_shares(parts["clocks"])
        return parts


class Learner:
    """Cells: at once and often at first, when there is most to learn, then once a minute."""

    def __init__(self, model: Model) -> None:
        self._cells, self._company = CellLearner(model.sites, model.cells), Company()
        self._began = math.inf
        self._least_s = max(2.0 * model.cells.outcomes.any(), len(model.radios) / _RECEIVERS_PER_S)
        self.due = math.inf

    def add_sites(self, sites: Sites) -> None:
        self._cells.add_sites(sites)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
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
