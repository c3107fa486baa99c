"""Clocks and sites that nothing independent has borne out give no wrong answer.

Each seed is a world of `benchmarks.unkind` that once gave one.
"""

from functools import partial

import numpy as np
import pytest

from benchmarks import unkind
from skywatch.base.geo import LIGHT_M_S
from skywatch.core.engine.judging.timing.ranges import RANGE
from skywatch.core.engine.judging.timing.seams import allow_for_clocks
from tests.core.engine.stage import T0, Stage, cruise, passing_by
from tests.core.engine.test_accord import among

DRAG_M_S = 30


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(190130, id="the survey follows the drag"),
        pytest.param(190016, id="the clocks follow it, and misfit their teachers"),
        pytest.param(90, id="a claim is out by what they show and what they were taught"),
        pytest.param(720277, id="two groups part at the gap between them"),
    ],
)
def test_a_coast_that_is_dragged_from_the_start_is_never_clean_beyond_its_resolution(seed):
    grade, _ = unkind.run(None, unkind.trial_of("cold-drags", seed))
    assert not grade.counts["false_clean"]
    assert grade.counts["honest_clean"] > 0.3 * grade.counts["honest"]


def test_nor_is_a_sparser_one_whose_groups_part_by_6_km_though_each_is_well_taught():
    grade, _ = unkind.run(None, unkind.trial_of("cold-drags", 900164))
    assert not grade.counts["false_clean"]
    assert grade.counts["honest_clean"] > 0.2 * grade.counts["honest"]


def assert_clean_only_within_resolution(seed, north_km, followed):
    """An aircraft is dragged north, and each clock takes up so many times that error."""
    inland_km = np.random.default_rng(seed).uniform(40, 140, len(north_km))
    stage = among(*zip(inland_km, north_km, strict=True))
    for t in np.arange(0, 100, 0.5):
        stage.clock_errors_s[:] = np.multiply(followed, -DRAG_M_S * t / LIGHT_M_S)
        claim, truth = passing_by(0, 1e-3 * DRAG_M_S * t)(t), passing_by(0, 0)(t)
        stage.send(t, claim, truth, range(len(north_km)))
    clean = [verdict for verdict in stage.run() if verdict["verdict"] == "clean"]
    assert len(clean) > 100
    assert all(1e3 * v["resolution_km"] > DRAG_M_S * (v["time"] - T0) for v in clean)


@pytest.mark.parametrize("seed", range(8))
def test_clocks_that_follow_a_drag_across_a_gap_between_sites_do_not_make_it_clean(seed):
    north_km = -330, -250, -170, -90, 190, 260, 330
    assert_clean_only_within_resolution(seed, north_km, [0] * 4 + [1.75] * 3)


@pytest.mark.xfail(reason="cold-drag-is-clean", strict=True, raises=AssertionError)
def test_nor_do_those_that_follow_it_across_two_gaps():
    assert_clean_only_within_resolution(1, (-340, -270, -40, 30, 240, 320), (0, 0, 1, 1, 2, 2))


@pytest.mark.parametrize(
    ("family", "seed"), [("cold-drags", 700036), ("far-sites", 7), ("far-sites", 63)]
)
def test_a_site_that_is_listed_far_out_convicts_nobody(family, seed):
    grade, _ = unkind.run(None, unkind.trial_of(family, seed))
    assert not grade.false_incidents
    assert grade.counts["true_incidents"]


@pytest.mark.xfail(reason="dragged-teacher-convicts", strict=True, raises=AssertionError)
def test_a_sparse_coast_that_is_dragged_from_the_start_convicts_no_honest_aircraft():
    grade, _ = unkind.run(None, unkind.trial_of("cold-drags", 720145))
    assert not grade.false_incidents


def test_a_chain_of_clocks_passes_on_all_of_an_offset_across_it():
    ranges = np.zeros(4, RANGE).view(np.recarray)
    ranges.east, ranges.north, ranges.weight = [0.1, 0.5, 0.5, 0.1], [1, 0.9, -0.9, -1], 1
    ranges.clock.taught_east, ranges.clock.hidden_m = ranges.east, 1000
    usual_m, most_m = allow_for_clocks(ranges, 4)
    assert usual_m < 250 and most_m == pytest.approx(1000, abs=1)


MISSED = pytest.mark.xfail(reason="thin-start-spoof-unalerted", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    "doubts_m", [(100, 100), (100, 2000), (2000, 100), pytest.param((1000, 1000), marks=MISSED)]
)
def test_an_aircraft_that_enters_far_out_is_alerted_by_three_hearers(doubts_m):
    stage = Stage()
    stage.model.clocks["site_m2"][:, [0, 2]] = np.square(doubts_m)
    stage.fly(0, 40, partial(cruise, north_km=100), by=[0, 3, 6]).run()
    assert stage.incidents
