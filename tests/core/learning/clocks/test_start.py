"""From nothing to usable clocks, and what is published about them."""

import numpy as np
import pytest

from skywatch.core.engine.samples import joined
from skywatch.core.learning.clocks import ClockCalibrator
from skywatch.core.model.clocks import ClockState
from skywatch.core.model.sites import Sites
from tests.core.learning.clocks.world import START, World


def test_clocks_are_usable_within_five_seconds():
    world = World(1)
    world.run(5)
    assert world.usable.mean() > 0.95
    assert world.clocks["island"].max() == 1
    assert world.errors()[0].max() < 300


@pytest.mark.parametrize(
    "physics", [{}, {"noise": 3}, {"receivers": 30}, {"receivers": 300, "hearing": 0.9}], ids=str
)
def test_published_sigmas_are_honest(physics):
    world = World(2, **physics)
    world.run(20)
    sigmas = np.concatenate([world.errors()[1] for _ in world.seconds(30)])
    assert world.usable.mean() > 0.9
    assert 0.8 < sigmas.std() < 1.15
    assert np.mean(np.abs(sigmas) > 4) < 1e-3


def test_a_restless_clock_is_followed():
    world = World(3)
    world.run(10)
    world.wander[::10] = 1e-8
    world.run(60)
    assert world.usable[::10].mean() >= 0.9
    assert world.errors()[0].max() < 300


def test_a_slow_feed_is_calibrated_from_settled_samples():
    world = World(4)
    world.slow[::10] = True
    world.run(20)
    assert world.usable[::10].all()


def test_groups_that_share_no_aircraft_are_apart_until_they_do():
    world = World(5, receivers=60, aircraft=600, side_m=1600e3, gap_m=520e3)
    world.reach_m[:] = 250e3
    west = world.site_m[:, 0] < 800e3

    def shared_islands():
        islands = world.clocks["island"]
        assert world.usable.mean() > 0.9
        return set(islands[west]) & set(islands[~west]) - {0}

    world.run(15)
    assert not shared_islands()
    world.reach_m[:] = 400e3
    world.height_m[:] = 12e3
    world.run(20)
    assert shared_islands()
    assert world.errors()[0].max() < 300
    world.reach_m[:] = 250e3
    world.run(45)
    assert not shared_islands()


def test_one_aircraft_is_too_few_to_vouch():
    world = World(6, receivers=12, aircraft=1, side_m=100e3, hearing=0.9)
    assert not any(world.usable.any() for _ in world.seconds(40))
    assert (world.clocks["state"] == ClockState.LEARNING).all()


@pytest.mark.parametrize("receivers", [3, 12])
@pytest.mark.parametrize("drag_m_s", [2, 10, 40])
def test_two_aircraft_vouch_coarsely_enough_for_one_to_be_dragged(receivers, drag_m_s):
    world = World(6, receivers=receivers, aircraft=2, side_m=100e3, hearing=0.9)
    for _ in world.seconds(40):
        assert (world.clocks["bias_m"][world.usable] >= 200).all()
    assert world.usable.mean() > 0.5
    assert (world.clocks["state"][world.usable] == ClockState.COASTING).all()
    for _ in world.seconds(200):
        world.spoof_m[0, 0] += drag_m_s
        assert np.abs(world.errors()[1]).max() < 4


def test_clocks_coast_through_a_silence_and_then_lapse():
    world = World(7)
    world.run(30)
    world.hearing = 0
    world.run(40)
    assert (world.clocks["state"] == ClockState.COASTING).all()
    world.hearing = 0.5
    assert np.abs(world.errors()[1]).max() < 5
    world.hearing = 0
    world.run(260)
    assert world.usable.mean() > 0.9 and not world.tied.any()
    world.hearing = 0.5
    assert np.abs(world.errors()[1]).max() < 5
    world.hearing = 0
    world.run(300)
    assert (world.clocks["state"] == ClockState.UNHEARD).all()
    assert not world.usable.any()
    world.hearing = 0.5
    world.run(8)
    assert world.usable.mean() > 0.95


@pytest.mark.parametrize(("learned_s", "silence_s"), [(1, 10), (1, 20), (60, 70)])
def test_lines_that_cannot_bridge_a_silence_do_not_mislead_new_ones(learned_s, silence_s):
    """After a power cut a new calibrator is first sent the last seconds before it."""
    world = World(7)
    world.run(learned_s)
    world.hearing = 0
    world.run(silence_s)
    world.hearing = 0.5
    world.run(7)
    assert (world.clocks["state"] == ClockState.CALIBRATED).mean() > 0.95
    assert world.errors()[0].max() < 300


def test_settled_lines_are_kept_through_a_short_silence():
    world = World(7)
    world.run(40)
    world.hearing = 0
    world.run(8)
    world.hearing = 0.5
    assert all(world.usable.mean() > 0.95 for _ in world.seconds(10))


def test_island_time_stays_small():
    world = World(8)
    world.run(60)
    assert np.abs(world.clocks["island_s"]).max() < 10


def test_sites_may_be_added_while_it_runs():
    world = World(9, receivers=600, side_m=2000e3)
    sites = world.sites()
    world.calibrator = ClockCalibrator(Sites(sites.ids[:500], sites.places[:500]))
    for second in range(1, 9):
        world.calibrator.observe(world.half_second())
        world.calibrator.observe(world.half_second())
        clocks = world.calibrator.publish(START + second)
    assert len(clocks) == 500
    world.calibrator.add_sites(sites)
    world.run(1)
    assert world.usable[:500][clocks["island"] > 0].all()
    world.run(15)
    assert world.usable[500:].mean() > 0.9


def test_samples_wanted_do_not_grow_with_traffic():
    world = World(10, aircraft=2000)
    world.run(20)
    assert len(world.half_second().prompt.copies) < 10 * len(world.site_m)


def test_the_same_samples_give_the_same_clocks():
    one, two = World(11), World(11)
    one.run(12)
    two.run(12)
    assert one.usable.any()
    assert (one.clocks == two.clocks).all()


def test_few_published_lines_change_from_one_second_to_the_next():
    world = World(12)
    world.run(60)
    before = world.clocks
    world.run(1)
    assert world.usable.all()
    for name in ("island_s", "rate", "noise_m", "bias_m", "share"):
        assert np.mean(world.clocks[name] != before[name]) < 0.25
    assert np.percentile(world.errors()[0], 99) < 70


def test_a_calibrator_that_skips_two_seconds_in_three_starts_and_asks_for_no_more_samples():
    prompt, behind = World(21, aircraft=600), World(21, aircraft=600)
    prompt.run(45)
    for _ in range(15):
        behind.calibrator.observe(joined([behind.half_second() for _ in range(6)][4:]))
        behind.clocks = behind.calibrator.publish(START + behind.elapsed_s)
    assert behind.usable.mean() > 0.9
    assert np.median(behind.clocks["share"] / prompt.clocks["share"]) < 1.5


def test_a_clock_that_only_two_aircraft_ever_watch_does_not_stay_young():
    world = World(6, receivers=8, aircraft=2, side_m=100e3, hearing=0.9)
    world.run(20)
    young_m_s = np.median(world.clocks["wander_m_s"])
    world.run(280)
    assert world.usable.all()
    assert np.median(world.clocks["wander_m_s"]) < 0.6 * young_m_s
