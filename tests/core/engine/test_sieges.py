from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.scenario import SCENARIOS, Siege
from skywatch.testbed.simulator.simulation import Simulation


def error_km(verdict, sent):
    own = sent[sent["aircraft"] == verdict["head"] & 0xFFFFFF]
    true = own[np.abs(own["time"] - verdict["time"]).argmin()]
    return (
        apart_m(*(each[name] for each in (verdict, true) for name in ("true_lat", "true_lon")))
        / 1e3
    )


@pytest.mark.parametrize(("seed", "radius_km"), [(7, 20), (1005, 20), (1006, 500)])
def test_a_thin_coast_goes_on_placing_aircraft_while_all_of_them_are_spoofed(seed, radius_km):
    """In the last world no message has four hearers, so the radius can only be honest."""
    coast = replace(SCENARIOS["siege"], receivers=8, seed=seed, world_seed=seed, other_frames=0.3)
    simulation = Simulation(replace(coast, quiet_s=200, duration_s=500, siege=Siege(radius_km=2e4)))
    pipeline, seconds = Pipeline(Model.blank(make_sites(*simulation.listed))), list(simulation)
    outcomes = pipeline.run(second.frames for second in seconds)
    verdicts = np.concatenate([outcome.verdicts for outcome in outcomes])
    last = verdicts[(verdicts["time"] > simulation.start + 440) & (verdicts["used"] >= 3)]
    assert np.nanmedian(last["true_radius_km"]) < radius_km
    sent = np.concatenate([second.messages for second in seconds[430:]])
    placed = last[np.isfinite(last["true_radius_km"])]
    assert np.mean([error_km(each, sent) < each["true_radius_km"] for each in placed]) > 0.95
