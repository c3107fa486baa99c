"""Worlds of mixed faults that once broke a promise which the hundred seeds do not try."""

import pytest

from tests.core.engine.mixtures import COSTS, WRONG, Mixture, count, draw


def unstepped(seed):
    return draw(seed)._replace(step_share=0.0)


SCENES = {
    "loops heard late": unstepped(11),
    "never prompt": unstepped(38),
    "loops and a failover": unstepped(209),
    "frozen claims on slow feeds with no counters": unstepped(308),
    "slow feeds after a failover": draw(365),
    "every counter steps back": draw(385),
    "laps whose first was late": draw(393),
    "half step back, with second paths": draw(395),
    "a seq by arrival": draw(431),
    "never prompt, all step": draw(1056),
    "a queue is no share in a step": draw(4016),
    "some intakes miss the step": draw(1188),
    "old first frames": draw(1016),
    "a zero dates the second copy": draw(1180),
    "old messages are outvoted": draw(1106),
    "a queued message beside a copy with no counter": draw(40179),
    "a next message with no place": draw(40229),
    "a lap that only queues count": draw(40222),
    "a queued copy of the last message's earlier lap": draw(40462),
    "a step back that a feed's delay hides": draw(50325),
    "a guessed time at a loop's place": draw(50224),
    "a queued crowd behind one prompt feed": draw(32053),
    "two sendings in one burst": draw(20089),
    "a burst on a new connection": unstepped(24),
    "a counter against a place": draw(20530),
    "counters that step together": draw(1017),
    "a late time that a common step belies": draw(1127),
    "a stalled copy of the lap before": draw(30050),
    "a level that moves at a cold start": draw(20485),
    "a counter that steps on in a queue": draw(20512),
    "a backlog's first copy after an after_seq": draw(20528),
    "a guessed time before an after_seq": draw(20068),
    "a stalled log and a common step": draw(20447),
    "a loop that second paths count": draw(20376),
    "an old place that seems far ahead": draw(70254),
    "a place before a message that was sent sooner": draw(70023),
    "an early time that passes for a hover": draw(70017),
    "a counted sending that takes the first one's copies": draw(70536),
    "a delay that has just ended": draw(70812),
    "counters that step back alike against their streams": draw(70971),
    "a first level from short queues": draw(70667),
    "a step back that makes the next beat seem an echo": draw(80452),
    "a slow flight on a slower path": draw(80329),
    "equal bytes either side of a loop's start": draw(90107),
    "the same, in another sky": draw(90244),
    "a slow counter with no zero, after a freeze": draw(80153),
    "a counter and its stream against a guessed time": draw(310346),
    "the same, seconds apart in one burst": draw(311608),
    "a freeze that only feeds which are behind still show": draw(311218),
    "a lap that a receiver which is set aside counts": draw(311820),
    "two places where a claim has just stopped": draw(311653),
}


@pytest.mark.parametrize("mixture", SCENES.values(), ids=SCENES)
def test_no_promise_is_broken(mixture):
    assert {kind: rows for kind, rows in count(mixture, WRONG).items() if rows} == {}


SILENT = pytest.mark.xfail(reason="unproven-feeds-silent", strict=True, raises=AssertionError)


@pytest.mark.parametrize(
    "kinds", [WRONG.keys() - {"silence"}, pytest.param({"silence"}, marks=SILENT)]
)
def test_nor_is_one_in_a_loop_on_feeds_whose_delays_have_just_ended(kinds):
    assert not any(count(draw(90047), {kind: WRONG[kind] for kind in kinds}).values())


def test_second_paths_in_a_loop_keep_each_counters_order():
    assert not any(count(draw(317), {"by counter": WRONG["by counter"]}).values())


BATCHING = Mixture(103, "none", 0.3, 20.0, 0.5, "some missing", "frozen", False, False)


@pytest.mark.parametrize("mixture", [BATCHING, draw(1047)], ids=["some counters", "none"])
def test_rough_times_outvote_no_honest_message(mixture):
    assert not any(count(mixture, {"outvoted": COSTS["outvoted"]}).values())


@pytest.mark.parametrize("seed", [50313, 50394, 60415, 60272, 60314, 60034, 60134, 60049])
def test_nor_is_one_where_steps_queues_and_stalled_logs_meet(seed):
    assert not any(count(draw(seed), WRONG).values())


@pytest.mark.parametrize("seed", [60260, 60413, 60036, 50407])
def test_steps_in_queues_give_no_false_time_and_no_false_alert(seed):
    assert not any(count(draw(seed), WRONG).values())
