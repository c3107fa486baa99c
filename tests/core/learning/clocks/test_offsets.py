"""Most or all aircraft share one offset, and nothing has flagged them."""

from functools import cache

import numpy as np
import pytest

from skywatch.core.engine.samples import SUSPECT
from skywatch.core.learning.clocks.offsets import differences, fit
from tests.core.learning.clocks.test_poisoning import assert_unharmed
from tests.core.learning.clocks.world import START, World


def small_world(seed, **how):
    return World(seed, receivers=25, aircraft=80, side_m=500e3, **how)


def traffic_of(world):
    calibrator, members = world.calibrator, np.arange(len(world.site_m))
    now = START + world.elapsed_s
    as_listed = calibrator._tracks.copy()
    as_listed[["x", "y", "z"]] = world.sites().places[["x", "y", "z"]]
    return differences.observed(calibrator._window, as_listed, members, now)


@pytest.mark.parametrize("share", [0.7, 1.0])
@pytest.mark.parametrize("offset_m", [3e3, 30e3])
def test_clocks_that_start_under_a_shared_offset_are_never_published_wrong(share, offset_m):
    world = small_world(40)
    world.spoof_m[: int(80 * share)] = 0.6 * offset_m, -0.8 * offset_m
    for _ in world.seconds(15):
        assert np.percentile(np.append(world.errors()[0], 0), 95) < 400
    assert_unharmed(world, 0.95, error_m=250)


@cache
def mistimed_in_a_hundred_districts(seed):
    """In sigmas, the comparisons of clocks that are over 500 m out, in each of the first 20 s."""
    world = World(seed, receivers=1500, aircraft=3000, side_m=5500e3)
    world.spoof_m[:] = 540, -720
    compared = (world.errors() for _ in world.seconds(20))
    mistimed = [np.abs(sigmas[errors_m > 500]) for errors_m, sigmas in compared]
    assert world.usable.mean() > 0.9
    return mistimed


def test_districts_that_are_surveyed_late_do_not_go_on_believing_an_offset():
    assert not len(mistimed_in_a_hundred_districts(40)[-1])


def test_nor_do_they_believe_it_at_first():
    sigmas = np.concatenate(mistimed_in_a_hundred_districts(40))
    assert len(sigmas) < 20 and (sigmas < 3).all()


def test_nor_does_one_whose_first_second_of_traffic_happens_to_fit():
    assert len(np.concatenate(mistimed_in_a_hundred_districts(9659))) < 20


STILL_DOES = pytest.mark.xfail(
    reason="late-district-believes-offset", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("seed", [40, pytest.param(9653, marks=STILL_DOES)])
def test_nor_does_any_one_clock(seed):
    assert not any(map(len, mistimed_in_a_hundred_districts(seed)))


def test_the_offset_is_found_and_only_its_aircraft_are_given_it():
    world = small_world(41)
    world.spoof_m[:56, 0] = 3000
    world.run(10)
    traffic = traffic_of(world)
    found = fit.shared_offset(traffic)
    assert found.known.mean() > 0.8
    error_m = found.offset_m + world.spoof_m[traffic.addresses - 1]
    assert np.hypot(*error_m[found.known].T).max() < 150


@pytest.mark.parametrize("seed", [41, 42])
def test_aircraft_whose_shared_offset_cancels_between_them_are_not_taken_for_honest(seed):
    world = World(seed, receivers=30, aircraft=120, side_m=1100e3)
    world.spoof_m[:] = 720, -960
    world.run(10)
    found = fit.shared_offset(traffic_of(world))
    assert found.known.mean() > 0.4 and found.offset_m[found.known].any(axis=1).mean() > 0.97


def test_a_misplaced_site_is_no_offset():
    world = World(42, receivers=4, aircraft=40, side_m=200e3, misplace_m=np.eye(4, 2) * [3000, 0])
    world.run(10)
    traffic = traffic_of(world)
    assert fit.is_enough(traffic)
    assert not fit.is_honest(traffic)
    assert fit.shared_offset(traffic) is None


@pytest.mark.parametrize("error", [-0.017, 0.002])
def test_counters_that_all_run_at_a_wrong_rate_give_no_clock(error):
    world = small_world(44)
    world.rate += error
    assert not any(world.usable.any() for _ in world.seconds(60))


def test_a_sparse_network_that_is_all_dragged_and_then_freed_keeps_its_clocks():
    world = World(43, receivers=8, aircraft=50, side_m=500e3)
    world.run(30)
    for _ in world.seconds(400):
        world.spoof_m[:, 1] += 5
    assert (world.clocks["vouched"] > START + world.elapsed_s - 10).all()
    assert_unharmed(world, 1.0, error_m=250)
    world.spoof_m[:] = 0
    world.run(30)
    assert_unharmed(world, 1.0, error_m=250)


def test_clocks_do_not_wait_for_a_survey_that_only_known_suspects_spoil():
    world = small_world(45)
    suspects = len(world.spoof_m) // 2
    world.spoof_m[:suspects] = world.rng.uniform(-200e3, 200e3, (suspects, 2))
    for _ in range(16):
        training = world.half_second()
        for messages, _ in (training.prompt, training.settled):
            messages["standing"] = SUSPECT * (messages["aircraft"] <= suspects)
            messages["true_radius_m"] = np.inf
        world.calibrator.observe(training)
        if world.elapsed_s.is_integer():
            world.clocks = world.calibrator.publish(START + world.elapsed_s + 0.5)
    assert world.usable.mean() > 0.9
