"""Feeds that fall behind, and an ingest node that reads them seldom, cost no promise on order."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import healthy, moving, run
from tests.core.engine.stage import T0, Stage, cruise, first
from tests.core.engine.test_promises import BREACHES, WORLDS
from tests.core.engine.worlds import World

SINCE_S, UNTIL_S = 30, 120


def read_seldom(frames, random):
    reads = START + SINCE_S + np.cumsum(random.uniform(0.2, 2.4, 200))
    times = frames["server_time"]
    starved = (times > START + SINCE_S) & (times < START + UNTIL_S)
    times[starved] = reads[reads.searchsorted(times[starved])]


def behind(most_s, step_s):
    """Three groups of feeds, whose delays each grow, stand and shrink at random."""

    def delay(frames, random):
        knots = np.arange(SINCE_S, UNTIL_S + 1, 3.0)
        for group in range(3):
            delays_s = [0.0]
            for knot in knots[1:]:
                moved_s = delays_s[-1] + random.choice([0, 1]) * random.uniform(-1.5, step_s)
                delays_s.append(min(max(moved_s, 0), most_s, 0.8 * (UNTIL_S - knot)))
            own = frames["receiver"] // 2 % 3 == group
            frames["server_time"][own] += np.interp(
                frames["server_time"][own] - START, knots, delays_s
            )

    return delay


OVERLOADS = {"read seldom": read_seldom, "3.5 s": behind(3.5, 2), "24 s": behind(24, 6)}


@pytest.fixture(scope="module")
def repeating():
    return World(replace(WORLDS["repeating"], seed=1, world_seed=1))


def breaches(repeating, overload, fault):
    world = copy.copy(repeating)
    world.frames = repeating.frames.copy()
    OVERLOADS[overload](world.frames, np.random.default_rng(1))
    db = run(world, fault, both=False)
    found = {name: len(db.sql(query).fetchall()) for name, query in BREACHES.items()}
    return {name: count for name, count in found.items() if count}


@pytest.mark.parametrize("overload", OVERLOADS)
def test_every_message_gets_one_verdict_in_a_lawful_order(repeating, overload):
    assert breaches(repeating, overload, healthy) == {}


@pytest.mark.parametrize("overload", ["3.5 s", "24 s"])
def test_feeders_that_move_while_they_are_behind_break_no_promise(repeating, overload):
    assert breaches(repeating, overload, moving) == {}


@pytest.mark.parametrize("undated_after_s", [-0.01, 0.01])
def test_one_undated_copy_does_not_overrule_counters_that_agree_on_a_long_lag(undated_after_s):
    stage = Stage().fly(0, 10).fly(10, 15, by=range(4), late_s=2)
    stage.send(12, cruise(12), cruise(12), [7], clocked=False, late_s=2 + undated_after_s)
    times = [verdict["time"] - T0 for verdict in first(stage.run())]
    assert times == pytest.approx(np.arange(0, 15, 0.5), abs=0.05)
