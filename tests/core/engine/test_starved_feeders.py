"""Every feeder is far behind, and intake has lost the lag of some feeds or of all."""

from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import healthy, run
from tests.core.engine.stage import T0, Stage, cruise, first, late
from tests.core.engine.test_promises import THIN
from tests.core.engine.worlds import World

OPEN = pytest.mark.xfail(reason="starved-feeders-misdate", strict=True, raises=AssertionError)


@pytest.mark.parametrize("undated_after_s", [-0.02, 0.02])
def test_one_copy_with_no_lag_does_not_overrule_those_that_zeros_date(undated_after_s):
    stage = Stage()
    stage.model.radios[["zero_at", "zero_until", "delay_spread_s"]][:4] = T0 - 1000, T0 + 99, 0.3
    for t in np.arange(0, 5, 0.5):
        stage.send(t, cruise(t), cruise(t), range(4), late_s=40, flags=BACKLOG)
        stage.send(t, cruise(t), cruise(t), [7], late_s=40 + undated_after_s, clocked=False)
    times = [verdict["time"] - T0 for verdict in first(stage.run())]
    assert times == pytest.approx(np.arange(0, 5, 0.5), abs=0.05)


@pytest.fixture(scope="module")
def after_a_lone_copy():
    """It is 18 s old and seems prompt. The next 19 messages come from a queue."""
    stage = Stage().fly(0, 10).fly(10, 10.5, by=[7])
    stage.hold_back(1, 28)
    return stage.fly(10.5, 20, by=range(3), late_s=28, flags=BACKLOG).run()


@OPEN
def test_an_old_message_that_seemed_prompt_gives_no_other_a_wrong_after_seq(after_a_lone_copy):
    assert len(first(after_a_lone_copy) + late(after_a_lone_copy)) == 40
    assert {verdict["after_seq"] for verdict in late(after_a_lone_copy)} <= {21, None}


@OPEN
def test_an_old_message_that_seemed_prompt_makes_no_other_late(after_a_lone_copy):
    assert not late(after_a_lone_copy)


@OPEN
def test_feeders_that_all_run_at_half_pace_from_the_start_misdate_no_message():
    world = World(replace(THIN, duration_s=20, seed=1, world_seed=1))
    world.frames["server_time"] += world.frames["server_time"] - START
    assert not run(world, healthy, False).sql("from paired where time > sent + 10").fetchall()


@pytest.mark.parametrize("connection", [0, pytest.param(1, marks=OPEN)], ids=["stays", "redials"])
def test_a_repeat_that_counters_show_is_judged_though_its_feeds_have_fallen_behind(connection):
    stage = Stage().fly(0, 5, by=[0, 1])
    stage.send(5, cruise(4), cruise(5), [0, 1], connection=connection)
    stage.hold_back(2, 9)
    verdicts = stage.run()
    assert len(first(verdicts) + late(verdicts)) == 11
