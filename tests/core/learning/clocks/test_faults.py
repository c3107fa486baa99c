"""What real receivers do wrong. In each test, every tenth receiver does it."""

import copy

import numpy as np
import pytest

from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.model.clocks import ClockState
from tests.core.learning.clocks.world import World

SICK = np.arange(100) % 10 == 0


@pytest.fixture
def world():
    world = World(20)
    world.run(20)
    assert world.usable.all()
    return world


def watch(world, seconds):
    """Whether each sick receiver was usable, by second. The healthy must stay so throughout."""
    usable = np.array([world.usable for _ in world.seconds(seconds)])
    assert usable[:, ~SICK].all()
    return usable[:, SICK]


def states(world):
    return set(map(ClockState, world.clocks["state"][SICK]))


@pytest.mark.parametrize("step_s", [1e-6, -5e-6, -0.0546, 3 * 3600, -86_400, -(2**48) / 12e6])
def test_a_jump_or_wrap_is_quarantined_at_once_and_soon_forgiven(world, step_s):
    world.counter_s[SICK] += step_s
    assert not watch(world, 2)[-1].any()
    assert states(world) == {ClockState.JUMPED}
    assert watch(world, 8)[-1].all()
    assert world.errors()[0].max() < 250


def test_a_jump_on_a_slow_feed_is_unseen_until_its_copies_come_and_then_blames_no_other(world):
    world.slow[SICK] = True
    world.run(10)
    sound = copy.deepcopy(world)
    world.counter_s[SICK] += 5e-6
    watch(world, 2)
    sound.run(2)
    assert world.clocks.tobytes() == sound.clocks.tobytes()
    assert not watch(world, 4).all(axis=0).any()


def test_a_jump_on_a_slow_feed_is_quarantined_within_two_seconds_of_its_copies(world):
    world.slow[SICK] = True
    world.run(10)
    world.counter_s[SICK] += 5e-6
    assert not watch(world, 4)[-1].any()


def test_a_restart_may_change_the_rate_too(world):
    world.counter_s[SICK], world.rate[SICK] = 0.0, -world.rate[SICK]
    usable = watch(world, 10)
    assert not usable[0].any()
    assert usable[-1].all()
    assert world.errors()[0].max() < 250


def test_all_clocks_jumping_at_once_are_relearned(world):
    world.counter_s += world.rng.uniform(-1, 1, 100)
    world.run(2)
    assert world.usable.mean() < 0.1
    world.run(58)
    assert world.usable.mean() > 0.9
    assert world.errors()[0].max() < 300


def test_a_clock_that_keeps_jumping_waits_longer_each_time(world):
    usable = []
    for _ in range(8):
        world.counter_s[SICK] += 0.0546
        usable.append(watch(world, 10).mean())
    assert usable[0] > 0.4
    assert np.mean(usable[4:]) < usable[0] / 2
    assert ClockState.UNSTABLE in states(world)
    assert watch(world, 50)[-1].all()


def test_a_decoder_that_mistimes_frames_is_excluded_until_mended(world):
    world.mistimed[SICK] = 0.16
    assert not watch(world, 50)[20:].any()
    assert states(world) == {ClockState.MISTIMED}
    world.mistimed[SICK] = 0
    assert watch(world, 55)[-1].all()


def test_a_few_mistimed_frames_are_borne(world):
    world.mistimed[SICK] = 0.02
    assert watch(world, 40).all()
    assert world.errors()[0].max() < 150


@pytest.mark.parametrize("noise_m", [1e3, 1e5, 1e14])
def test_rough_or_invented_timestamps_are_excluded_until_they_end(world, noise_m):
    world.noise_m[SICK] = noise_m
    assert not watch(world, 40)[5:].any()
    assert states(world) <= {ClockState.ROUGH, ClockState.MISTIMED}
    world.noise_m[SICK] = 50
    assert watch(world, 55)[-1].all()


def test_two_radios_in_one_stream_are_excluded(world):
    world.second_radio_s[SICK] = 0.3
    assert not watch(world, 60)[15:].any()


@pytest.mark.parametrize("noise_m", [2e3, 1e14, np.nan])
def test_no_clock_is_usable_when_all_are_useless(noise_m):
    world = World(21)
    world.noise_m[:] = noise_m
    assert not any(world.usable.any() for _ in world.seconds(40))
    assert world.clocks["share"].mean() < 0.3


@pytest.mark.parametrize("error_m", [400, 3e3, 60e3, 5000e3])
def test_a_misplaced_site_is_found(error_m):
    world = World(22, misplace_m=np.outer(SICK, [0.6, 0.8]) * error_m)
    world.run(45)
    assert states(world) == {ClockState.RELOCATED}
    assert (world.clocks["state"][~SICK] == ClockState.CALIBRATED).all()
    assert world.site_errors_m().max() < 120


@pytest.mark.parametrize("restarted", [False, True])
def test_a_site_that_was_found_outlasts_an_outage(restarted):
    world = World(22, misplace_m=np.outer(SICK, [0.6, 0.8]) * 1200)
    world.run(45)
    if restarted:
        world.calibrator = ClockCalibrator(world.sites(), world.clocks)
    world.hearing = 0
    world.run(20)
    world.hearing = 0.5
    assert all(world.site_errors_m().max() < 120 for _ in world.seconds(8))
    assert states(world) == {ClockState.RELOCATED}


def test_a_site_moved_once_is_found_again(world):
    world.site_m[SICK] += 2000
    usable = watch(world, 30)
    assert not usable[2].any()
    assert usable[-1].all()
    assert world.site_errors_m().max() < 120


def test_a_moving_site_is_excluded(world):
    usable = []
    for _ in world.seconds(120):
        world.site_m[SICK] += 15
        usable.append(world.usable[SICK].any())
    assert not any(usable[70:])
    assert states(world) == {ClockState.MOVING}


def test_receivers_that_mistime_one_aircraft_together_are_barred(world):
    victim = np.hypot(*(world.place_m - 500e3).T).argmin()
    world.height_m[victim] = 10e3
    away_m = np.hypot(*(world.site_m - world.place_m[victim]).T)
    forgers = np.flatnonzero((away_m > 60e3) & (away_m < 0.8 * world.reach_m))[:3]
    world.forged_s[victim, forgers] = 20e-6, -15e-6, 25e-6
    world.run(40)
    barred = np.flatnonzero(~world.usable)
    assert len(barred) >= 2 and set(barred) <= set(forgers)  # one alone can frame nobody
    assert (world.clocks["state"][barred] == ClockState.FORGED).all()


def test_aircraft_with_false_heights_get_no_receiver_barred(world):
    world.height_error_m[::5] = 6000
    assert all(ClockState.FORGED not in world.clocks["state"] for _ in world.seconds(60))


def test_every_state_has_a_reason():
    assert len({state.reason for state in ClockState}) == len(ClockState)
