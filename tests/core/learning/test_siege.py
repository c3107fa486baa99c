"""A spoofer sends every aircraft on a sparse coast to one airport, and stays on."""

from dataclasses import replace

import numpy as np

from skywatch.core.engine.outcome import Verdict
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS, Siege
from skywatch.testbed.simulator.simulation import START, Simulation


def test_a_siege_teaches_nothing_and_is_never_clean():
    how = {"duration_s": 500, "quiet_s": 100, "other_frames": 0.5, "routine_faults": False}
    scenario = replace(SCENARIOS["siege"], siege=Siege(radius_km=20_000), receivers=16, **how)
    simulation, models = Simulation(scenario), []
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))

    def chunks():
        for second in simulation:
            models.append(pipeline.model)
            yield second.frames

    outcomes = list(pipeline.run(chunks()))
    verdicts = np.concatenate([outcome.verdicts for outcome in outcomes])
    during = verdicts[(verdicts["time"] > START + 110) & (verdicts["used"] >= 3)]
    assert Verdict.CLEAN not in during["verdict"]
    assert np.mean(during["verdict"] == Verdict.SUSPECT) > 0.98
    assert all(change.state != "closed" for each in outcomes for change in each.incidents)
    early, late = models[200], models[499]
    np.testing.assert_array_equal(late.cells.coverage["sight"], early.cells.coverage["sight"])
    assert late.radios["state"].max() < RadioState.MISPLACED
    assert np.mean(late.clocks["island"] > 0) > 0.7
