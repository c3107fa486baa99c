"""An honest world of the detection benchmark that has a false incident."""

from dataclasses import replace
from itertools import islice

import pytest

from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import Simulation


@pytest.mark.xfail(reason="clockless-rare-false-incidents", strict=True, raises=AssertionError)
def test_a_low_and_thinly_heard_aircraft_gets_no_incident_without_clocks():
    """The first 160 s of `no-clocks-honest`, seed 3202."""
    case = {"duration_s": 900, "clocks": "useless", "mishaps_per_hour": 0.5, "other_frames": 0.5}
    simulation = Simulation(replace(SCENARIOS["honest"], seed=3202, world_seed=3202, **case))
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    outcomes = pipeline.run(second.frames for second in islice(simulation, 160))
    assert not [change for outcome in outcomes for change in outcome.incidents]
