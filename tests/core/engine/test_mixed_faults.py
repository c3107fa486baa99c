"""A hundred worlds of mixed faults, each held to every promise about identity, order and time.

`python -m benchmarks.mixed_faults SEED SEED --show KIND` lists a breach's rows.
"""

from collections import Counter
from dataclasses import replace

import pytest

from tests.core.engine.mixtures import COSTS, SKY, WRONG, Mixture, calm, count, draw, run
from tests.core.engine.worlds import World, replaying

WORLDS_A_TEST = 25
CEILINGS = {
    1: (31, 160, 1300, 30, 11000, 35000),
    26: (21, 79, 1300, 12, 4900, 24000),
    51: (13, 160, 970, 30, 5200, 21000),
    76: (17, 64, 740, 21, 9800, 20000),
}
"""By first seed, for each of `COSTS`: about a tenth over what was measured. They may only fall."""


@pytest.mark.parametrize("first", CEILINGS)
def test_mixed_faults_break_no_promise_and_cost_no_more_than_they_did(first):
    seeds = range(first, first + WORLDS_A_TEST)
    found = sum((Counter(count(draw(seed), WRONG | COSTS)) for seed in seeds), Counter())
    assert not found - Counter(dict(zip(COSTS, CEILINGS[first], strict=True)))


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_with_no_fault_counters_prove_nearly_every_time_even_from_a_cold_start(seed):
    proven = "select avg((time_basis = 'sent')::int) from dated where counted"
    assert run(calm(seed)).sql(proven).fetchall()[0][0] > 0.99


@pytest.mark.parametrize("seed", [7059, 6027, 10396, 10485, 10191, 20539, 20546])
def test_restarts_slow_splinters_and_steps_give_no_false_time(seed):
    kinds = {kind: WRONG[kind] for kind in ("early", "before its run", "false sent")}
    assert not any(count(draw(seed), kinds).values())


@pytest.mark.xfail(reason="unproven-feeds-silent", strict=True, raises=AssertionError)
def test_a_first_lap_gets_a_verdict_every_2_s():
    assert not run(draw(10)).sql(COSTS["2 s, unshown"]).fetchall()


@pytest.fixture(scope="module")
def beside_replays():
    calm = replace(SKY, slow_fixes=0, attacks_per_minute=0, mishaps_per_hour=0)
    world = replaying(World(replace(calm, seed=32, world_seed=32, receivers=8, aircraft=24)), 60)
    world.frames["clock"] = 0
    return run(Mixture(32, "stalled", 0, 20.0, 0, "missing", "moving", False, False), world)


@pytest.mark.xfail(reason="slow-feed-second-seq", strict=True, raises=AssertionError)
def test_beside_replays_slow_feeds_with_no_counters_get_nothing_judged_twice(beside_replays):
    assert not beside_replays.sql(COSTS["uncounted twice"]).fetchall()


def test_but_they_add_only_a_few_late_verdicts_on_the_replayed_aircraft(beside_replays):
    db = beside_replays
    assert [kind for kind, query in WRONG.items() if db.sql(query).fetchall()] == []
    twice = db.sql(COSTS["uncounted twice"]).select("bytes[3:8]").fetchall()
    assert set(twice) <= set(db.sql("select bytes[3:8] from again where apart_s > 5").fetchall())
    assert len(twice) <= 25


def test_the_lone_messages_of_a_receiver_that_is_set_aside_keep_their_seq():
    seqs = run(calm(11)).sql(COSTS["outvoted"]).select("seq").fetchall()
    assert len(seqs) > 10 and (None,) not in seqs
