"""Every feeder is far behind, and intake has lost the lag of some feeds or of all."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from skywatch.base.records import join
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import BACKLOG, empty_batch, joined
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import healthy, run
from tests.core.engine.stage import T0, Stage, cruise, first, late
from tests.core.engine.test_promises import EARLY, THIN
from tests.core.engine.worlds import World


@pytest.mark.parametrize("undated_after_s", [-0.02, 0.02])
def test_one_copy_with_no_lag_does_not_overrule_those_that_zeros_date(undated_after_s):
    stage = Stage()
    stage.model.radios[["zero", "zero_ends", "delay_spread_s"]][:4] = T0 - 1000, T0 + 99, 0.3
    stage.model.radios["queued"][:4] = True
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


def test_an_old_message_that_seemed_prompt_gives_no_other_a_wrong_after_seq(after_a_lone_copy):
    assert len(first(after_a_lone_copy) + late(after_a_lone_copy)) == 40
    assert {verdict["after_seq"] for verdict in late(after_a_lone_copy)} <= {21, None}


def test_an_old_message_that_seemed_prompt_makes_no_other_late(after_a_lone_copy):
    assert not late(after_a_lone_copy)


@pytest.fixture(scope="module")
def half_pace():
    world = World(replace(THIN, duration_s=20, seed=1, world_seed=1))
    world.frames["server_time"] += world.frames["server_time"] - START
    return run(world, healthy, False)


def test_two_feeders_at_half_pace_date_a_message_if_each_hears_a_few_aircraft(half_pace):
    count, worst_s = half_pace.sql(f"""
        select count(*), max(time - sent) from paired
        where sent > {START + 10} and time_basis = 'sent' and bytes in (
            select bytes from copies
            where receiver in (select receiver from copies group by receiver having count(*) > 200)
            group by bytes having count(distinct receiver) > 1
        )""").fetchall()[0]
    assert count > 400 and worst_s < 3  # a far feed's very first frame is 2.4 s late


def test_feeders_that_all_run_at_half_pace_from_the_start_misdate_no_message(half_pace):
    late = "from paired where time > sent + 10"
    assert not half_pace.sql(f"{late} and time_basis = 'sent'").fetchall()
    assert half_pace.sql(late).fetchall()  # these say that their time is only an arrival
    assert not half_pace.sql(EARLY).fetchall()


@pytest.mark.parametrize("connection", [0, 1], ids=["stays", "redials"])
def test_a_repeat_that_counters_show_is_judged_though_its_feeds_have_fallen_behind(connection):
    stage = Stage().fly(0, 5, by=[0, 1])
    stage.send(5, cruise(4), cruise(5), [0, 1], connection=connection)
    stage.hold_back(2, 9)
    verdicts = stage.run()
    assert len(first(verdicts) + late(verdicts)) == 11


@pytest.mark.parametrize("hearers", [2, 3, 8])
def test_a_suspect_that_is_judged_and_settled_in_one_tick_goes_where_it_is_said_to_be(hearers):
    def claim(t):
        return cruise(t, 0, 200)

    stage = Stage().fly(0, 10).fly(10, 25, claim).fly(25, 40, claim, by=range(hearers))
    engine, held, outcomes = Engine(), [], []
    for now, batch in stage.batches():
        held.append(batch)
        given, held = (empty_batch(), held) if 25 < now - T0 < 31 else (joined(held), [])
        outcomes.append(engine.tick(given, stage.model, now, now)[0])
    rows = join([each.verdicts for each in outcomes])
    placed = rows[(rows["revision"] == 0) & ~np.isnan(rows["true_lat"])]
    assert len(placed) > 25
    for axis in ("lat", "lon"):
        np.testing.assert_array_equal(placed[f"route_true_{axis}"], placed[f"true_{axis}"])


def hovering(t):
    return cruise(0.05 * t)


def queue_with(claim, deliver, at_s=10):
    """A queue of 60 s, whose message from `at_s` comes as `deliver` says."""
    stage, queued = Stage(), {"by": range(7), "late_s": 60, "flags": BACKLOG}
    for t in np.arange(0, 20, 0.5):
        send = partial(stage.send, t, claim(t), claim(t))
        deliver(stage, send) if t == at_s else send(**queued)
    return stage.run()


@pytest.mark.parametrize("at_s", [0.5, 10], ids=["no track", "a track"])
def test_one_long_lag_is_believed_against_one_copy_that_jumps_the_queue(at_s):
    def deliver(stage, send):
        send([0], late_s=60, flags=BACKLOG)
        send([7])
        stage.hold_back(1, at_s + 60.005)

    times = [verdict["time"] - T0 for verdict in first(queue_with(cruise, deliver, at_s))]
    assert times == pytest.approx(np.arange(0, 20, 0.5), abs=0.05)


@pytest.mark.parametrize(("claim", "lates"), [(cruise, 0), (hovering, 1)])
def test_a_queued_message_with_no_lag_is_dated_by_its_place_or_else_is_late(claim, lates):
    verdicts = queue_with(claim, lambda _, send: send([7], late_s=60, clocked=False))
    assert len(first(verdicts)) == 40 - lates and len(late(verdicts)) == lates
    assert len(first(verdicts, 0, 20)) == 39  # that one is published by its arrival


def test_a_claim_that_stood_still_while_unheard_keeps_the_time_of_its_lone_counter():
    stage = Stage().fly(0, 10)
    stage.send(28, cruise(10), cruise(28), [7])
    assert first(stage.run())[-1]["time"] - T0 == pytest.approx(28, abs=0.05)
