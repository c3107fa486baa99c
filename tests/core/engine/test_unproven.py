"""Clocks and sites that nothing independent has borne out give no wrong answer.

Each seed is a world of `benchmarks.unkind` that once gave one.
"""

from functools import partial

import numpy as np
import pytest

from benchmarks import unkind
from skywatch.core.engine.judging.timing.ranges import RANGE
from skywatch.core.engine.judging.timing.seams import allow_for_clocks
from tests.core.engine.stage import Stage, cruise

# Not strict, since three minutes of learning can end otherwise on another processor.
PARTED = pytest.mark.xfail(reason="cold-drag-is-clean", raises=AssertionError)


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(190130, id="the survey follows the drag"),
        pytest.param(190016, id="the clocks follow it, and misfit their teachers"),
        pytest.param(90, id="a claim is out by what they show and what they were taught"),
        pytest.param(720277, id="two groups part at the gap between them", marks=PARTED),
    ],
)
def test_a_coast_that_is_dragged_from_the_start_is_never_clean_beyond_its_resolution(seed):
    grade, _ = unkind.run(None, unkind.trial_of("cold-drags", seed))
    assert not grade.counts["false_clean"]
    assert grade.counts["honest_clean"] > 0.3 * grade.counts["honest"]


@pytest.mark.parametrize(
    ("family", "seed"), [("cold-drags", 700036), ("far-sites", 7), ("far-sites", 63)]
)
def test_a_site_that_is_listed_far_out_convicts_nobody(family, seed):
    grade, _ = unkind.run(None, unkind.trial_of(family, seed))
    assert not grade.false_incidents
    assert grade.counts["true_incidents"]


@pytest.mark.xfail(reason="dragged-teacher-convicts", raises=AssertionError)  # nor is this strict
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


@pytest.mark.parametrize("doubt_m", [100, pytest.param(1000, marks=MISSED)])
def test_an_aircraft_that_enters_far_out_is_alerted_by_three_hearers(doubt_m):
    stage = Stage()
    stage.model.clocks["site_m2"][:, [0, 2]] = doubt_m**2
    stage.fly(0, 40, partial(cruise, north_km=100), by=[0, 3, 6]).run()
    assert stage.incidents
