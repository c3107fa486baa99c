"""The survey of sites: what it finds, and what must not move it."""

import numpy as np
import pytest

from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.learning.clocks.sites import schedule
from skywatch.core.learning.clocks.sites.frames import apart_m, heights_m
from skywatch.core.learning.clocks.tracks import points as published
from skywatch.core.model.clocks import Proof
from skywatch.core.model.model import Model
from tests.core.learning.clocks.upheavals import errors_m, is_proven, upheaval
from tests.core.learning.clocks.world import World


def blurred(seed, receivers=30):
    """Every site is listed some 400 m out, and a sixth of them ten times as far."""
    misplace_m = np.random.default_rng([seed, 1]).normal(0, 300, (receivers, 2))
    misplace_m[::6] *= 10
    return World(seed, receivers, aircraft=100, side_m=500e3, misplace_m=misplace_m)


def surveyed(seed, receivers=30):
    world = blurred(seed, receivers)
    world.run(60)
    assert is_proven(world).mean() > 0.5
    return world


def spoof_the_west(world, share, jump_m):
    """This share of the aircraft, the westernmost, claim to be further north."""
    world.spoof_m[world.place_m[:, 0] <= np.quantile(world.place_m[:, 0], share), 1] = jump_m


def unmoved(world, seconds, but=()):
    """Let time pass, in which each site that is proven now must stay so, and where it is."""
    places, proven = published(world.clocks), is_proven(world)
    proven[list(but)] = False
    for second in world.seconds(seconds):
        assert apart_m(places, published(world.clocks))[proven].max() < 1, second
        assert is_proven(world)[proven].all(), second
        yield second


@pytest.mark.parametrize("seed", [40, 41])
def test_careless_sites_are_found_to_within_their_stated_error(seed):
    world = surveyed(seed)
    assert world.usable.all() and is_proven(world).mean() > 0.8
    assert np.median(errors_m(world)) < 30
    sigma_m = np.sqrt(world.clocks["site_m2"][:, [0, 2]].sum(axis=1))
    assert (errors_m(world) < 3 * sigma_m).all()


@pytest.mark.parametrize("careless", [False, True])
def test_sites_that_await_their_turn_are_doubted_only_among_careless_ones(careless, monkeypatch):
    monkeypatch.setattr(schedule, "_STEPS_A_SECOND", 0.0)
    world = blurred(52) if careless else World(52, 30, aircraft=100, side_m=500e3)
    world.run(30)
    assert not is_proven(world).any()
    assert (np.median(world.clocks["site_m2"][:, 0]) > 250**2) == careless


def test_a_height_that_is_far_out_is_mended():
    world = World(42, receivers=30, aircraft=100, side_m=300e3)
    world.listed_alt_m[::3] = 2500
    world.calibrator = ClockCalibrator(world.sites())
    world.run(60)
    too_high_m = heights_m(published(world.clocks)) - 50
    assert np.median(np.abs(too_high_m[::3])) < 400
    assert (np.abs(too_high_m) < 3 * np.sqrt(world.clocks["site_m2"][:, 3])).all()


@pytest.mark.parametrize("share", [0.3, 0.7, 1.0])
@pytest.mark.parametrize("jump_m", [300, 2e3, 200e3])
def test_no_jump_moves_a_proven_site(jump_m, share):
    world = surveyed(43)
    spoof_the_west(world, share, jump_m)
    for _ in unmoved(world, 600):
        pass


@pytest.mark.parametrize("share", [0.3, 0.7])
@pytest.mark.parametrize("jump_m", [2e3, 200e3])
def test_nor_does_one_that_is_under_way_at_a_restart(jump_m, share):
    world = surveyed(51)
    spoof_the_west(world, share, jump_m)
    world.calibrator = ClockCalibrator(world.sites(), world.clocks)
    for _ in unmoved(world, 200):
        pass


@pytest.mark.parametrize("share", [0.5, 1.0])
@pytest.mark.parametrize("speed_m_s", [0.5, 5])
def test_nor_does_a_drag_of_the_region(speed_m_s, share):
    world = surveyed(44)
    for _ in unmoved(world, 1200):
        world.spoof_m[: round(100 * share), 0] += speed_m_s


def test_nor_does_a_spoof_that_turns_and_stretches_the_whole_sky():
    world = surveyed(45)
    for second in unmoved(world, 1200):
        world.spoof_m = (world.place_m - 250e3) @ [[1, 2], [-2, 1]] * 3e-6 * second


@pytest.mark.parametrize("share", [0.5, 1.0])
def test_nor_does_a_drag_of_the_altitudes_lift_it(share):
    world = surveyed(50)
    for _ in unmoved(world, 600):
        world.height_error_m[: round(100 * share)] += 5
    assert np.abs(heights_m(published(world.clocks)) - 50).max() < 500


@pytest.mark.parametrize("count", [3, 8])
def test_nor_do_forgers_who_time_every_message_as_from_elsewhere(count):
    world = surveyed(46)
    forgers = np.argsort(np.hypot(*(world.site_m - world.site_m[0]).T))[1 : count + 1]
    world.site_m[forgers] += 600
    for _ in unmoved(world, 600, but=forgers):
        pass


@pytest.mark.parametrize(
    "world",
    [(262, "warp", 180), (381, "drag", 220), (384, "step", 20), (247, "noise", 60)],
    ids=str,
)
def test_a_misfit_that_points_to_no_better_place_ends_no_proof(world):
    assert upheaval(*world) == (0, 0, 0)


def test_two_forgers_do_not_unseat_a_site_that_rests_on_them():
    assert not upheaval(5142, "step", 60).unproven


UNSEATED = pytest.mark.xfail(
    reason="forgers-unseat-a-neighbour", strict=True, raises=AssertionError
)


@pytest.mark.parametrize("seed", [402, 411, 417, 450, pytest.param(665, marks=UNSEATED)])
def test_nor_do_forgers_who_creep_as_the_aircraft_over_them_are_dragged(seed):
    assert not upheaval(seed, "creep-and-drag", 120).unproven


def test_three_antennas_that_move_at_once_are_not_taken_for_a_spoof():
    harm = upheaval(309, "three-move", 90)
    assert not harm.unproven and harm.stale_s < 60


@pytest.mark.parametrize("offset_m", [1e3, 20e3])
def test_a_spoof_of_every_aircraft_from_the_start_proves_no_wrong_site(offset_m):
    world = blurred(47)
    world.spoof_m[:, 0] = offset_m
    for _ in world.seconds(120):
        assert (errors_m(world)[is_proven(world)] < 200).all()
    world.spoof_m[:] = 0
    world.run(240)
    assert is_proven(world).mean() > 0.8 and np.median(errors_m(world)) < 30


@pytest.mark.parametrize("seed", [5, 9])
def test_nor_does_a_spoof_of_one_stretch_of_a_coast(seed):
    world = World(seed, receivers=32, aircraft=200, side_m=1500e3)
    world.site_m[:, 0] = world.listed_m[:, 0] = 750e3 + (world.site_m[:, 0] - 750e3) / 20
    world.place_m[:, 0] = 750e3 + (world.place_m[:, 0] - 750e3) / 3
    world.calibrator = ClockCalibrator(world.sites())
    world.spoof_m[np.abs(world.place_m[:, 1] - 750e3) < 350e3, 0] = 500
    for _ in world.seconds(60):
        assert (errors_m(world)[is_proven(world)] < 200).all()
    world.spoof_m[:] = 0
    world.run(120)
    assert is_proven(world).mean() > 0.7 and np.median(errors_m(world)) < 30


@pytest.mark.parametrize("restarted", [False, True])
@pytest.mark.parametrize("move_m", [400, 30e3])
def test_a_proven_antenna_that_moves_is_surveyed_again(move_m, restarted):
    world = surveyed(48)
    moved = np.hypot(*(world.site_m - 250e3).T).argmin()
    assert is_proven(world)[moved]
    world.site_m[moved, 0] += move_m
    if restarted:
        world.calibrator = ClockCalibrator(world.sites(), world.clocks)
    for _ in unmoved(world, 120, but=[moved]):
        pass
    assert is_proven(world)[moved] and world.usable[moved] and errors_m(world)[moved] < 60


def test_a_saved_model_keeps_the_survey_of_each_entry_that_is_unchanged(tmp_path):
    world = surveyed(49)
    Model.blank(world.sites()).with_parts(clocks=world.clocks).save(tmp_path)
    world.listed_m[0] = world.site_m[0]
    clocks = Model.load(tmp_path).for_sites(world.sites()).clocks
    assert clocks["proof"][0] == Proof.LISTED and not clocks["island"].any()
    world.calibrator = ClockCalibrator(world.sites(), clocks)
    world.spoof_m[:, 1] = 3000
    for _ in unmoved(world, 60, but=[0]):
        pass
    assert world.usable.mean() > 0.9
