"""Every region's teacher in one thread, for a run with no cluster."""

from typing import Any

from skywatch.base.jit import Array
from skywatch.core.engine.samples import Training
from skywatch.core.learning.auditions import Auditions
from skywatch.core.learning.regions.division import division_of
from skywatch.core.learning.regions.joining import Calibrations, CellTables, laid_out
from skywatch.core.learning.teacher import CALIBRATED_PARTS, Calibrator, Learner
from skywatch.core.model.model import Model


class Calibrators:
    """As one `Calibrator` of the whole network."""

    def __init__(self, model: Model) -> None:
        division, self.auditions = division_of(model.sites), Auditions()
        self._model, self._joiner = laid_out(model, division), Calibrations(model, division)
        self._each = [
            Calibrator(model, self.auditions, division, index)
            for index in range(len(division.regions))
        ]
        self.parts = CALIBRATED_PARTS

    @property
    def due(self) -> float:
        return self._each[0].due

    def set_probation(self, rows: Array) -> None:
        for calibrator in self._each:
            calibrator.set_probation(rows)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        for calibrator in self._each:
            calibrator.parts = self.parts
            calibrator.observe(training, spans, model)

    def publish(self, now: float) -> dict[str, Any]:
        for calibrator in self._each:
            calibrator.parts = self.parts
        parts = {index: each.publish(now) for index, each in enumerate(self._each)}
        return self._joiner.joined(self._model, parts)


class Learners:
    """As one `Learner` of the whole network."""

    def __init__(self, model: Model) -> None:
        division, self._cells = division_of(model.sites), model.cells
        self._joiner = CellTables(model.cells, division)
        self._each = [Learner(model, division, index) for index in range(len(division.regions))]

    @property
    def due(self) -> float:
        return min(each.due for each in self._each)

    def observe(self, training: Training, spans: Array, model: Model) -> None:
        for learner in self._each:
            learner.observe(training, spans, model)

    def publish(self, now: float) -> dict[str, Any]:
        parts = {index: each.publish(now)["cells"] for index, each in enumerate(self._each)}
        return {"cells": self._joiner.joined(self._cells, parts)}
