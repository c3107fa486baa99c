"""Wrong answers that are known and not cured. Each has a file of its name in journal/bugs."""

from dataclasses import replace

import pytest

from benchmarks import unkind
from tests.core.engine.failures import healthy, run
from tests.core.engine.mixtures import WRONG, count, draw, with_dates
from tests.core.engine.test_promises import BREACHES, THIN
from tests.core.engine.test_sick_clocks import assert_inside
from tests.core.engine.test_time_basis import queued, told
from tests.core.engine.test_tracks import ALL_DIRECT
from tests.core.engine.worlds import World, repeating, wobbling


def is_open(bug):
    return pytest.mark.xfail(reason=bug, strict=True, raises=AssertionError)


@is_open("wobbling-repeats-unjudged")
def test_with_no_counters_wobbling_bytes_get_a_verdict_every_2_s_from_their_first_repeat():
    world = World(replace(THIN, clocks="missing", seed=401, world_seed=401))
    db = with_dates(run(repeating(world, wobbling), healthy, both=False), world)
    assert not db.sql(BREACHES["heard for over 2 s with no verdict"]).fetchall()


@is_open("mixed-faults-remain")
@pytest.mark.parametrize("seed", [60260, 60413, 60036])
def test_mixed_faults_give_no_false_time_and_no_false_alert(seed):
    assert not any(count(draw(seed), WRONG).values())


@is_open("radios-pause-alike")
def test_two_busy_counters_that_paused_alike_give_only_the_arrival():
    assert {basis for _, basis in told(queued(3, [0, 1]))} == {"arrived"}


@is_open("sick-clock-misplaces-tracks")
def test_three_hearers_points_are_inside_their_radius_while_a_vouched_clock_drifts():
    assert_inside(3, "drifts", ALL_DIRECT, 0)


# Not strict, since 25 minutes of learning can end otherwise on another processor.
@pytest.mark.xfail(reason="honest-drifts-alerted", raises=AssertionError)
def test_a_thin_coast_with_young_and_slipping_clocks_has_no_false_incident():
    grade, _ = unkind.run(None, unkind.trial_of("thin-coasts", 140205))
    assert not grade.false_incidents
