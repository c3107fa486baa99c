"""A young line is doubted by what two aircraft misfit."""

import numpy as np
import pytest

from skywatch.core.model.model import Model
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.evaluation.added_spoofs import RealRecording
from skywatch.testbed.locards import read_sensors, read_sets
from skywatch.testbed.simulator.simulation import START
from tests.core.learning.clocks.world import World
from tests.support.data import real_data


def bias_m(after_s, spoofed):
    """Of the median clock, ten seconds after some of eight aircraft have left their claims."""
    world = World(16, receivers=10, aircraft=8, side_m=200e3, hearing=0.8)
    world.run(after_s)
    assert world.usable.mean() > 0.7
    world.spoof_m[:spoofed] = [(1500, 0), (0, -1500)][:spoofed]
    world.run(10)
    return np.median(world.clocks["bias_m"][world.usable])


@pytest.mark.parametrize(
    ("after_s", "spoofed", "doubted"), [(12, 2, True), (12, 1, False), (200, 2, False)]
)
def test_only_a_young_line_is_doubted_and_never_for_one_aircraft(after_s, spoofed, doubted):
    assert (bias_m(after_s, spoofed) > 200) == doubted


BRIDGED = pytest.mark.xfail(reason="dragged-teacher-convicts", strict=True)


@pytest.mark.parametrize("seed", [2210, *(pytest.param(n, marks=BRIDGED) for n in (2206, 2256))])
def test_a_cold_start_during_a_drag_convicts_no_honest_aircraft_on_real_timing(seed, tmp_path):
    path = real_data("locards/crowd_30_min.csv")
    sites = read_sensors(path.with_name("sensors.csv")).sites
    drag = RealRecording(path).write_cold_drag(tmp_path / "set.csv", (40, 320), seed)
    outcomes = Pipeline(Model.blank(sites)).run(read_sets([tmp_path / "set.csv"], sites.ids, START))
    assert {each.aircraft for outcome in outcomes for each in outcome.incidents} <= {drag.aircraft}
