"""Worlds of mixed faults that once broke a promise which the hundred seeds do not try."""

import pytest

from tests.core.engine.mixtures import COSTS, WRONG, Mixture, count, draw

SCENES = {
    "two sendings in one burst": draw(20089),
    "a burst on a new connection": draw(24)._replace(step_share=0.0),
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
}


@pytest.mark.parametrize("mixture", SCENES.values(), ids=SCENES)
def test_no_promise_is_broken(mixture):
    assert {kind: rows for kind, rows in count(mixture, WRONG).items() if rows} == {}


def test_second_paths_in_a_loop_keep_each_counters_order():
    assert not any(count(draw(317), {"by counter": WRONG["by counter"]}).values())


def test_batching_feeds_outvote_no_honest_message():
    batching = Mixture(103, "none", 0.3, 20.0, 0.5, "some missing", "frozen", False, False)
    assert not any(count(batching, {"outvoted": COSTS["outvoted"]}).values())
