"""Worlds of mixed faults, each of which broke the promises that are named beside it."""

from dataclasses import replace

import pytest

from tests.core.engine.mixtures import COSTS, SKY, WRONG, Mixture, draw, run
from tests.core.engine.worlds import World, replaying

QUERIES = WRONG | COSTS
EXACT = "short", "second seq", "spare", "uncounted twice", "order", "after_seq", "false alert"
ALWAYS = "by counter", "postdated"
STARVED = pytest.mark.xfail(reason="starved-feeders-misdate", strict=True, raises=AssertionError)
BATCHING = Mixture(103, "none", 0.3, 20.0, 0.5, "some missing", "frozen", False, False)


def unstepped(seed):
    return draw(seed)._replace(step_share=0.0)


def still(bug, seed, promise):
    mark = pytest.mark.xfail(reason=bug, strict=True, raises=AssertionError)
    return pytest.param(unstepped(seed), [promise], marks=mark, id=bug)


@pytest.mark.parametrize(
    ("mixture", "promises"),
    [
        pytest.param(unstepped(24), EXACT, id="swinging and redialling"),
        pytest.param(unstepped(11), ["short", "order"], id="loops heard late"),
        pytest.param(unstepped(38), EXACT, id="never prompt"),
        pytest.param(
            unstepped(209), ["second seq", "spare", "misdated"], id="loops and a failover"
        ),
        pytest.param(BATCHING, ["outvoted"], id="some have no counter"),
        pytest.param(draw(1047), ["outvoted"], id="none has a counter"),
        pytest.param(unstepped(308), EXACT, id="frozen claims on slow feeds with no counters"),
        pytest.param(unstepped(317), EXACT, id="a second path's copy of a closed message"),
        pytest.param(
            draw(365),
            ["spare", "uncounted twice", "order", "after_seq"],
            id="slow feeds after a failover",
        ),
        pytest.param(draw(385), ["misdated"], id="every counter steps back"),
        pytest.param(draw(393), ["short"], id="laps whose first was late"),
        pytest.param(draw(395), EXACT, id="half step back, with second paths"),
        pytest.param(draw(431), EXACT, id="a seq by arrival"),
        pytest.param(draw(1056), ["order", "false alert"], id="never prompt, all step"),
        pytest.param(draw(1056), ["misdated"], marks=STARVED, id="and their first seconds"),
        pytest.param(draw(1017), ["order"], id="a step that passes for a short lag"),
        pytest.param(draw(1127), ["order", "after_seq"], id="a step in a queue"),
        pytest.param(draw(4016), ["after_seq"], marks=STARVED, id="a queue is no share in a step"),
        pytest.param(draw(1188), ["order"], id="some intakes miss the step"),
        pytest.param(draw(1016), ["after_seq"], id="old first frames"),
        pytest.param(draw(1180), ["after_seq"], id="a zero dates the second copy"),
        pytest.param(draw(1106), ["after_seq"], id="old messages are outvoted"),
        still("clock-step-second-seq", 12, "spare"),
        still("slow-feed-second-seq", 209, "order"),
        still("honest-message-outvoted", 39, "outvoted"),
    ],
)
def test_mixed_faults_break_no_promise(mixture, promises):
    db = run(mixture)
    assert [name for name in (*promises, *ALWAYS) if db.sql(QUERIES[name]).fetchall()] == []


@pytest.mark.xfail(reason="replay-on-slow-feeds-judged-twice", strict=True, raises=AssertionError)
def test_beside_replays_slow_feeds_with_no_counters_get_nothing_judged_twice():
    calm = replace(SKY, slow_fixes=0, attacks_per_minute=0, mishaps_per_hour=0)
    world = replaying(World(replace(calm, seed=32, world_seed=32, receivers=8, aircraft=24)), 60)
    world.frames["clock"] = 0
    db = run(Mixture(32, "stalled", 0, 20.0, 0, "missing", "moving", False, False), world)
    assert db.sql(COSTS["uncounted twice"]).fetchall() == []
