"""Clocks count as right against each other only as far as they have been compared."""

import functools

import numpy as np
import pytest

from skywatch.testbed.evaluation.clock_errors import Diet, measure
from skywatch.testbed.simulator.scenario import Scenario
from tests.core.learning.clocks.world import World


def test_islands_that_join_are_tied_only_where_they_meet():
    world = World(5, receivers=60, aircraft=600, side_m=1600e3, gap_m=520e3)
    west = world.site_m[:, 0] < 800e3
    across = np.ix_(west, ~west)
    apart_m = np.linalg.norm(world.site_m[:, None] - world.site_m, axis=2)[across]
    world.reach_m[:] = 250e3
    world.run(15)
    world.reach_m[:], world.height_m[:] = 400e3, 12e3
    while not set(world.clocks["island"][west]) & set(world.clocks["island"][~west]) - {0}:
        assert world.elapsed_s < 35
        world.run(1)
    assert not world.tied[across].any()
    world.run(55)
    assert world.tied[across][apart_m < 650e3].all()
    assert not world.tied[across][apart_m > 950e3].any()
    assert np.quantile(world.clocks["bias_m"], 0.8) < 60


def test_a_crowd_of_neighbours_ties_no_clock_to_one_that_it_never_met():
    world = World(13, receivers=1500, aircraft=200)
    world.reach_m[:] = 150e3
    world.run(20)
    apart_m = np.linalg.norm(world.site_m[:, None] - world.site_m, axis=2)
    assert np.mean(world.clocks["island"] == 1) > 0.95
    assert world.tied[apart_m < 100e3].mean() > 0.9
    assert not world.tied[apart_m > 450e3].any()


@pytest.mark.parametrize(("compared_s", "holds_s", "ended_s"), [(8, 5, 20), (90, 30, 70)])
def test_a_tie_holds_for_longer_the_longer_it_has_held(compared_s, holds_s, ended_s):
    world = World(14, receivers=20, aircraft=40, side_m=200e3)
    world.run(compared_s)
    world.hearing = 0
    world.run(holds_s)
    assert world.tied.mean() > 0.9
    world.run(ended_s - holds_s)
    assert world.usable.mean() > 0.9 and not world.tied.any()


@functools.cache
def taught_by_a_ninth(seed):
    crowd = {"receivers": 5000, "aircraft": 3000, "copies": 12, "other_frames": 0}
    return measure(Scenario(seed=seed, world_seed=seed, duration_s=45, **crowd), Diet(9, after_s=6))


def test_clocks_that_learn_from_a_ninth_of_the_aircraft_alert_none_of_the_rest():
    found = taught_by_a_ninth(4)
    assert not found.incidents
    assert np.count_nonzero(found.stated_m < 300) > 0.4 * found.pairs


@pytest.mark.parametrize("seed", [4, 5])
def test_clocks_that_learn_from_a_ninth_of_the_aircraft_understate_no_error(seed):
    assert not taught_by_a_ninth(seed).understated.any()
