"""A clock says from which bearings it may be hearing a reflection, and learns nothing from one."""

import numpy as np
import pytest

from skywatch.core.model.clocks import SECTORS
from tests.core.learning.clocks.upheavals import errors_m, is_proven
from tests.core.learning.clocks.world import World

ALL = 2**SECTORS - 1
ARC = 5, 6, 7


def sectors(world):
    """Of each aircraft from each receiver."""
    east, north = (world.place_m[:, None] - world.site_m).T
    return np.floor(np.arctan2(east, north).T / (2 * np.pi) * SECTORS + 0.5) % SECTORS


def crowd(seed):
    return World(seed, receivers=30, aircraft=150, side_m=500e3)


def test_no_bearing_is_direct_until_the_crowd_has_shown_that_it_has_no_echoes():
    world = crowd(1)
    world.hearing = 0.05
    world.run(5)
    assert not (world.clocks["direct"] == ALL).any()
    world.hearing = 0.5
    world.run(30)
    assert np.mean(world.clocks["direct"] == ALL) > 0.95


@pytest.mark.parametrize("late_s", [1.3e-6, 3e-6])
def test_an_echo_is_never_called_direct_and_does_not_roughen_its_clock(late_s):
    world = crowd(2)
    echoing = np.abs(world.site_m - 250e3).max(axis=1) < 150e3  # most of their traffic is direct
    for second in range(150):
        world.forged_s = late_s * np.isin(sectors(world), ARC) * echoing
        world.run(1)
        if second > 20:
            assert not (world.clocks["direct"][echoing] & sum(1 << each for each in ARC)).any()
    assert (world.clocks["echoing"][echoing] >> ARC[1] & 1).mean() > 0.8
    direct = world.clocks["direct"][:, None] >> sectors(world).T.astype(np.uint32) & 1
    in_reach = np.linalg.norm(world.place_m - world.site_m[:, None], axis=2) < 120e3
    assert world.usable.all() and direct[in_reach].mean() > 0.7
    assert np.median(world.clocks["noise_m"][echoing] / world.noise_m[echoing]) < 1.5


def test_aircraft_that_are_dragged_each_its_own_way_feign_no_echo():
    world = crowd(3)
    world.run(30)
    drift_m = world.rng.normal(0, 15, (150, 2)) * (np.arange(150) % 15 == 0)[:, None]
    for _ in world.seconds(60):
        world.spoof_m += drift_m
        assert np.mean(world.clocks["direct"] == ALL) > 0.8


@pytest.mark.parametrize(("slips", "coasts"), [(0, True), (3, False)])
def test_a_clock_that_keeps_slipping_does_not_coast_for_long(slips, coasts):
    world = crowd(4)
    for slip in range(3):
        world.run(25)
        world.counter_s[0] += 1e-4 * (slip < slips)
    world.run(40)
    assert world.usable[0]
    world.hearing = 0
    world.run(150)
    assert world.usable[0] == coasts and world.usable[1:].mean() > 0.9


@pytest.mark.parametrize("seed", [5, 6])
def test_sites_are_surveyed_though_half_of_the_receivers_hear_echoes(seed):
    misplace_m = np.random.default_rng([seed, 1]).normal(0, 150, (30, 2))
    world = World(seed, receivers=30, aircraft=150, side_m=500e3, misplace_m=misplace_m)
    arcs = world.rng.integers(SECTORS, size=30)
    for _ in range(120):
        world.forged_s = 2e-6 * ((sectors(world) - arcs) % SECTORS < 4) * (np.arange(30) % 2)
        world.run(1)
    assert is_proven(world).mean() > 0.7 and np.median(errors_m(world)) < 40
    assert np.median(world.clocks["bias_m"]) < 60
