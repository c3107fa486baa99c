"""Wrong answers that are known and not cured. Each has a file of its name in journal/bugs."""

import pytest

from benchmarks import unkind
from skywatch.base.records import join
from skywatch.core.intake.records import empty_batch
from tests.core.engine.failures import as_tables
from tests.core.engine.mixtures import WRONG, batches_of, count, draw, outcomes_of, world_of
from tests.core.engine.test_sick_clocks import assert_inside
from tests.core.engine.test_time_basis import queued, told
from tests.core.engine.test_tracks import ALL_DIRECT


def is_open(bug):
    return pytest.mark.xfail(reason=bug, strict=True, raises=AssertionError)


@is_open("mixed-faults-remain")
def test_counters_that_all_step_as_the_calibrator_fails_over_give_no_false_time():
    assert not any(count(draw(313156), WRONG).values())


@is_open("mixed-faults-remain")
def test_a_repeat_is_judged_though_its_lone_counter_leaps_in_the_same_burst():
    assert not any(count(draw(410095), WRONG).values())


@is_open("waiting-spare-hides-arrival")
def test_a_first_copy_that_waits_for_a_receipt_gives_no_wrong_order():
    """Each receiver's faster connection is the spare, and its copies wait for 0.8 s."""
    mixture = draw(330028)._replace(second_paths=1.0, clocks="missing", step_share=0.0)
    world, waiting, batches = world_of(mixture), [empty_batch().receptions] * 8, []
    for batch in batches_of(world, mixture):
        waits = batch.receptions["id"] < len(world.frames)
        waiting.append(batch.receptions[waits])
        batches.append(batch._replace(receptions=join([waiting.pop(0), batch.receptions[~waits]])))
    db = as_tables(world, batches, [*outcomes_of(mixture, world, batches)])
    assert not db.sql(WRONG["order"]).fetchall()


@is_open("radios-pause-alike")
def test_two_busy_counters_that_paused_alike_give_only_the_arrival():
    assert {basis for _, basis in told(queued(3, [0, 1]))} == {"arrived"}


@is_open("sick-clock-misplaces-tracks")
def test_three_hearers_points_are_inside_their_radius_while_a_vouched_clock_drifts():
    assert_inside(3, "drifts", ALL_DIRECT, 0)


@is_open("honest-drifts-alerted")
def test_thin_coasts_with_young_clocks_and_echoes_have_no_false_incident():
    """Each has one. Minutes of learning can end otherwise on another processor, but not in all."""
    for world in ("cold-drags", 900077), ("cold-drags", 900128), ("thin-coasts", 160017):
        grade, _ = unkind.run(None, unkind.trial_of(*world))
        assert not grade.false_incidents
