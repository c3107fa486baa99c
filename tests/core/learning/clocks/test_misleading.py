"""Cold starts in which a dragged aircraft is among the first teachers."""

import pytest

from skywatch.core.model.model import Model
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.evaluation.added_spoofs import RealRecording
from skywatch.testbed.locards import read_sensors, read_sets
from skywatch.testbed.simulator.simulation import START
from tests.support.data import real_data


@pytest.mark.parametrize("seed", [2206, 2210, 2274, 2256])
def test_a_cold_start_during_a_drag_convicts_no_honest_aircraft_on_real_timing(seed, tmp_path):
    path = real_data("locards/crowd_30_min.csv")
    sites = read_sensors(path.with_name("sensors.csv")).sites
    drag = RealRecording(path).write_cold_drag(tmp_path / "set.csv", (40, 320), seed)
    outcomes = Pipeline(Model.blank(sites)).run(read_sets([tmp_path / "set.csv"], sites.ids, START))
    assert {each.aircraft for outcome in outcomes for each in outcome.incidents} <= {drag.aircraft}
