"""Some receivers as a network of their own, so that working on them costs nothing for the rest."""

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake.records import Batch
from skywatch.core.model import cells
from skywatch.core.model.clocks import survey_of, surveyed_clocks
from skywatch.core.model.model import Model
from skywatch.core.model.sites import Sites


class District:
    """Its receivers are numbered from 0, in the order of `rows`, and its clocks are unlearned."""

    def __init__(self, whole: Model, rows: Array) -> None:
        self.model = Model(
            Sites([whole.sites.ids[row] for row in rows.tolist()], whole.sites.places[rows]),
            surveyed_clocks(survey_of(whole.clocks[rows])),
            whole.radios[rows],
            cells.remap(whole.cells, rows),
        )
        self._numbers = np.full(len(whole.radios) + 1, -1, np.int32)  # the last, of any newer
        self._numbers[rows] = np.arange(len(rows))

    def own(self, batch: Batch) -> Batch:
        """Its receivers' copies and uptimes, under its numbers."""
        return Batch(self._renumbered(batch.receptions), self._renumbered(batch.uptimes))

    def _renumbered(self, records: Array) -> Array:
        numbers = self._numbers.take(records["receiver"], mode="clip")
        kept = records.compress(numbers >= 0)
        kept["receiver"] = numbers[numbers >= 0]
        return kept
