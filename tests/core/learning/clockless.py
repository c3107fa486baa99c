"""A small simulated network with no usable clocks, whose frames a test may tamper with."""

import functools
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from skywatch.core.engine.outcome import Verdict
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import START, Simulation

WORLD = Scenario(
    receivers=60,
    aircraft=300,
    duration_s=240,
    clocks="missing",
    misplaced=0,
    other_frames=0.3,
    routine_faults=False,
)


class Run(NamedTuple):
    model: Model
    radios: np.ndarray  # by second and receiver
    verdicts: np.ndarray
    well_heard: np.ndarray  # which verdicts are on messages with five copies or more
    alerted: set[int]

    def clean_share(self, from_s, to_s):
        time = self.verdicts["time"] - START
        chosen = (time >= from_s) & (time < to_s) & self.well_heard
        return np.mean(self.verdicts["verdict"][chosen] == Verdict.CLEAN)


@functools.cache
def record(**changes):
    simulation = Simulation(replace(WORLD, **changes))
    return simulation, list(simulation)


def busiest(count):
    frames = np.concatenate([second.frames["receiver"] for second in record()[1][:30]])
    return np.argsort(-np.bincount(frames))[:count].tolist()


def score(tamper=lambda _second, frames: frames, model=None, **changes):
    simulation, recorded = record(**changes)
    pipeline, radios = Pipeline(model or Model.blank(make_sites(*simulation.listed))), []

    def chunks():
        for number, second in enumerate(recorded):
            radios.append(pipeline.model.radios)
            yield tamper(number, second.frames.copy())

    outcomes = list(pipeline.run(chunks()))
    verdicts = np.concatenate([outcome.verdicts for outcome in outcomes])
    alerted = {int(change.aircraft, 16) for outcome in outcomes for change in outcome.incidents}
    sent = np.concatenate([second.messages for second in recorded])
    well_heard = np.isin(verdicts["body"], sent["body"][sent["copies"] >= 5])
    return Run(pipeline.final_model(), np.array(radios), verdicts, well_heard, alerted)


honest = functools.cache(score)
