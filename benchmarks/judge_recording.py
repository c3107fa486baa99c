"""Scores the recording that unkind.py has left in a folder. An earlier release can run this too.

python benchmarks/judge_recording.py FOLDER
"""

import sys
from collections import deque
from collections.abc import Iterator
from importlib.util import find_spec
from itertools import compress
from pathlib import Path
from typing import Any

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake.records import FRAME, TICK_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.live.scoring.training import BEHIND_S
from skywatch.offline.pipeline import Pipeline
from skywatch.offline.results import write_results


class BehindPipeline(Pipeline):
    """Its calibrator takes `cost` seconds for a second of samples, and skips as in a cluster."""

    def __init__(self, model: Model, cost: float) -> None:
        super().__init__(model)
        self._cost, self._busy_until = cost, 0.0
        self._finished: dict[str, Any] = {}
        self._pace = None
        if find_spec("skywatch.live.learning.pace"):  # earlier releases had none
            from skywatch.live.learning.pace import Pace

            self._pace = Pace()

    def _calibrate(self, now: float) -> dict[str, Any]:
        if now < self._busy_until:
            return {}
        waiting, one_in = (
            self._unstudied[-round(BEHIND_S / TICK_S) :],
            self._pace.one_in if self._pace else 1,
        )
        ages_s = (np.arange(len(waiting))[::-1] * TICK_S + 0.01).astype(int)
        self._unstudied = list(compress(waiting, ages_s % one_in == 0))
        self._busy_until = now + self._cost * TICK_S * len(self._unstudied)
        if self._pace:
            self._pace.note_round(now, self._busy_until)
        finished, self._finished = self._finished, super()._calibrate(now)
        return finished


def judge(folder: Path) -> None:
    """Leaves what `score` would, and the clocks that were in use at each of the `checks`."""
    given = np.load(folder / "recording.npz")
    model = Model.blank(make_sites(given["ids"].tolist(), *given["sites"]))
    if "earlier" in given:
        teacher = Pipeline(model)
        deque(teacher.run([given["earlier"].view(FRAME)]), 0)
        teacher.final_model().save(folder)
        model = Model.load(folder)
    pipeline = BehindPipeline(model, float(given["cost"])) if given["cost"] else Pipeline(model)
    frames, clocks = given["frames"].view(FRAME), []

    def parts() -> Iterator[Array]:
        for part in np.split(frames, frames["server_time"].searchsorted(given["checks"])):
            yield part
            clocks.append(pipeline.model.clocks)

    write_results(pipeline.run(parts()), folder, None)
    np.save(folder / "clocks.npy", clocks[:-1])


if __name__ == "__main__":
    judge(Path(sys.argv[1]))
