"""Connections that are behind from their first frames, a delay which intake cannot see."""

import copy
from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.intake.records import TICK_S
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import healthy, run
from tests.core.engine.paths import WRONG, redial, rerouted, second_path
from tests.core.engine.test_promises import SMALL
from tests.core.engine.worlds import World

HONEST = replace(SCENARIOS["honest"], **SMALL | {"duration_s": 120}, twins=0, mishaps_per_hour=0)


@pytest.fixture(scope="module")
def world():
    world = World(replace(HONEST, seed=1, world_seed=1))
    world.times = (START + TICK_S * np.arange(1, 1.5 * len(world.times))).round(3)
    return world


def wrong(db):
    """Spare verdicts, missing ones, and alerts."""
    return db.sql("""
        select sum(greatest(judged - sent, 0)), sum(greatest(counted - judged, 0)),
            (select count(*) from alerts)
        from counts""").fetchall()[0]


@pytest.mark.parametrize(("late_s", "swing_s"), [(40, 0), (40, 6), (3, 0)])
def test_late_second_connections_add_no_verdict_and_no_alert(world, late_s, swing_s):
    def starved(world, frames):
        frames, knots = frames[frames["receiver"] % 3 == 0], np.arange(0, 200, 10.0)
        steps_s = np.random.default_rng(1).uniform(-swing_s, 1.3 * swing_s, len(knots))
        times = frames["server_time"]
        times += np.interp(times - START, knots, late_s + steps_s.cumsum())
        return healthy(world, frames)

    assert wrong(run(world, starved, both=True)) == (0, 0, 0)


def test_feeds_that_all_start_late_by_different_times_add_no_verdict(world):
    world = copy.copy(world)
    world.frames = frames = world.frames.copy()
    frames["server_time"] += np.random.default_rng(1).uniform(0, 10, 1000)[frames["receiver"]]
    assert wrong(run(world, healthy, both=False)) == (0, 0, 0)


def test_counterless_feeds_that_all_start_late_judge_no_unrepeated_bytes_twice(world):
    world = copy.copy(world)
    world.frames = frames = world.frames[world.frames["server_time"] < START + 60]
    frames["server_time"] += np.random.default_rng(1).uniform(0, 10, 1000)[frames["receiver"]]
    frames["clock"], world.times = 0, world.times[:800]
    assert (
        not run(world, healthy, False).sql("from counts where sent = 1 and judged > 1").fetchall()
    )


def breaches(world, fault):
    db = run(world, fault, both=False)
    return {name: count for name, query in WRONG.items() if (count := len(db.sql(query)))}


@pytest.mark.parametrize(
    ("change", "slower_s"),
    [(second_path, 0.3), (second_path, 0.7), (second_path, 1.4), (redial, 0.7), (rerouted, 0.7)],
)
def test_a_slower_path_and_the_return_of_the_faster_break_no_promise(world, change, slower_s):
    assert breaches(world, change(slower_s)) == {}


def test_a_slower_second_path_keeps_the_order_with_no_counters(world):
    world = copy.copy(world)
    world.frames = world.frames[world.frames["server_time"] < START + 60]
    world.frames["clock"] = 0
    assert breaches(world, second_path(0.7)) == {}


@pytest.mark.parametrize(("seed", "slower_s"), [(980, 0.7), (41, 1.4)])
def test_so_it_does_in_another_sky(seed, slower_s):
    world = World(replace(HONEST, duration_s=135, seed=seed, world_seed=seed))
    world.frames["clock"] = 0
    assert breaches(world, second_path(slower_s)) == {}


def test_counterless_feeds_whose_delays_swing_judge_no_unrepeated_bytes_twice(world):
    world = copy.copy(world)
    world.frames = frames = world.frames[world.frames["server_time"] < START + 60]
    phases = (frames["server_time"] - START) / 10 + frames["receiver"] % 4 * np.pi / 2
    frames["server_time"] += 9.5 * (1 + np.sin(phases))
    frames["clock"], world.times = 0, world.times[:800]
    db = run(world, healthy, False)
    assert not db.sql("from counts where sent = 1 and judged > 1").fetchall()
