"""Spoofed aircraft that nothing has flagged must neither bend the clocks nor get them blamed."""

import numpy as np
import pytest

from tests.core.learning.clocks.world import World


def jammed(world):
    """The 300 aircraft nearest the middle: all that there are for some 450 km around."""
    return np.argsort(np.hypot(*(world.place_m - world.side_m / 2).T))[:300]


def big_world(seed):
    return World(seed, receivers=250, aircraft=1000, side_m=1500e3)


def assert_unharmed(world, least_usable, error_m=150):
    errors_m, sigmas = world.errors()
    assert world.usable.mean() >= least_usable
    assert np.percentile(errors_m, 99) < error_m
    assert np.mean(np.abs(sigmas) > 4) < 2e-3
    assert world.site_errors_m().max() < 1


@pytest.mark.parametrize("speed_m_s", [10, 40])
@pytest.mark.parametrize("everyone", [False, True])
def test_aircraft_dragged_together_do_not_pass_for_drift(speed_m_s, everyone):
    world = big_world(30)
    world.run(25)
    dragged = slice(None) if everyone else jammed(world)
    for second in world.seconds(60):
        world.spoof_m[dragged, 0] += speed_m_s
        if second % 10 == 0:
            assert_unharmed(world, 0.98)


@pytest.mark.parametrize("jump_m", [1e3, 10e3, 200e3])
def test_aircraft_that_jump_together_get_no_receiver_quarantined(jump_m):
    world = big_world(31)
    world.run(25)
    world.spoof_m[jammed(world), 1] = jump_m
    for _ in world.seconds(20):
        assert_unharmed(world, 0.99)


@pytest.mark.parametrize(("offset_m", "least_usable"), [(1e3, 0.95), (5e3, 0.9), (200e3, 0.75)])
def test_starting_in_the_middle_of_jamming(offset_m, least_usable):
    world = big_world(32)
    world.spoof_m[jammed(world), 0] = offset_m
    world.run(25)
    assert_unharmed(world, least_usable, error_m=250)  # a quarter of the least spoof to be seen
