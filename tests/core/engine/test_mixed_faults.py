"""A hundred worlds of mixed faults, each held to every promise about identity, order and time.

`python -m benchmarks.mixed_faults SEED SEED --show KIND` lists a breach's rows.
"""

from collections import Counter
from dataclasses import replace

import pytest

from tests.core.engine.mixtures import COSTS, SKY, WRONG, Mixture, count, draw, run
from tests.core.engine.worlds import World, replaying

WORLDS_A_TEST = 5
CEILINGS = {
    1: {"second seq": 1, "order": 1, "early": 370, "after_seq": 1},
    6: {"early": 659, "2 s unjudged": 503},
    11: {"2 s unjudged": 29, "early": 17, "second seq": 2, "spare": 8, "before its run": 1},
    16: {"second seq": 2, "spare": 12, "early": 13, "before its run": 2},
    21: {"second seq": 4, "spare": 22, "early": 38, "before its run": 17},
    26: {"second seq": 1, "2 s unjudged": 12, "order": 1, "early": 101},
    31: {"2 s unjudged": 27, "early": 1},
    36: {"second seq": 2, "spare": 8, "after_seq": 3, "early": 106},
    41: {"2 s unjudged": 6},
    46: {"short": 1, "early": 1},
    51: {"short": 1},
    56: {"2 s unjudged": 2, "spare": 1},
    61: {"early": 54},
    66: {"early": 1},
    71: {"2 s unjudged": 2},
    76: {"spare": 1},
    81: {"early": 34},
    86: {"early": 46, "2 s unjudged": 9},
    91: {"second seq": 1, "order": 1, "early": 14},
    96: {"after_seq": 2, "early": 5},
}
"""The breaches that are left, by each test's first seed. They may only fall."""


@pytest.mark.parametrize("first", range(1, 101, WORLDS_A_TEST))
def test_mixed_faults_break_no_more_promises_than_they_did(first):
    seeds = range(first, first + WORLDS_A_TEST)
    found = sum((Counter(count(draw(seed), WRONG)) for seed in seeds), Counter())
    assert not found - Counter(CEILINGS.get(first, {}))


@pytest.mark.xfail(reason="replay-on-slow-feeds-judged-twice", strict=True, raises=AssertionError)
def test_beside_replays_slow_feeds_with_no_counters_get_nothing_judged_twice():
    calm = replace(SKY, slow_fixes=0, attacks_per_minute=0, mishaps_per_hour=0)
    world = replaying(World(replace(calm, seed=32, world_seed=32, receivers=8, aircraft=24)), 60)
    world.frames["clock"] = 0
    db = run(Mixture(32, "stalled", 0, 20.0, 0, "missing", "moving", False, False), world)
    assert db.sql(COSTS["uncounted twice"]).fetchall() == []
