"""Bytes that an aircraft keeps sending are never left in silence, whoever hears them."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG
from tests.core.engine.failures import frozen, healthy, newcomer, run
from tests.core.engine.stage import T0, Stage, cruise, first, near
from tests.core.engine.test_promises import BREACHES, THIN
from tests.core.engine.test_repeats import assert_alike, judged, still, without_counters
from tests.core.engine.worlds import World, repeating, wobbling
from tests.core.engine.worlds import looping as laps

LAP_S = 10


def looping(t):
    angle = 2 * np.pi * (t % LAP_S) / LAP_S
    return near(0.4 * np.cos(angle), 0.4 * np.sin(angle))


def wobbling_once(t):
    return near(0.006 * (t // 1 % 3), 0.006 * (t // 3))


def test_with_no_counters_frozen_bytes_are_judged_every_2_s_though_their_hearers_take_turns():
    stage = Stage().fly(0, 5, still, by=[0], clocked=False)
    for beat in range(7):
        stage.fly(5 + beat, 6 + beat, still, by=[1 + beat], clocked=False)
    verdicts = without_counters(stage).run()
    for body in stage.frames[:2]:
        times = [verdict["time"] - T0 for verdict in verdicts if body in verdict["frame"]]
        assert np.diff([*times, 11.5]).max() < 2.01


@pytest.mark.parametrize("spread_s", [0.02, np.inf], ids=["a known feed", "a new one"])
def test_with_no_counters_a_wobbling_fixs_bytes_are_judged_when_another_hears_them(spread_s):
    stage = Stage()
    stage.model.radios["delay_spread_s"][5] = spread_s
    for beat in range(70):
        claim = near(0.006 * (beat % 3), 0)
        stage.send(beat / 2, claim, claim, [0 if beat < 60 else 5], clocked=False)
    assert judged(without_counters(stage).run()) >= Counter(stage.frames[6:])


def test_with_no_counters_a_loop_is_judged_at_once_after_an_outage():
    stage = Stage().fly(0, 25, looping, looping, by=[0, 1], clocked=False)
    stage.fly(40, 50, looping, looping, by=[0, 1], clocked=False, connection=1)
    assert judged(without_counters(stage).run()) == Counter(stage.frames)


@pytest.mark.parametrize(("backlogs", "laps"), [([5], 2), ([5, 6], 3)])
def test_a_lap_that_only_backlogs_bring_is_judged_if_two_counters_agree_on_it(backlogs, laps):
    """One alone may have stepped, and has heard no more laps than have verdicts."""
    stage = Stage().fly(0, 13, looping, looping, by=[0, 5]).fly(20, 30, looping, looping, by=[0])
    stage.model.clocks["island"][5:] = 0
    for t in np.arange(13, 20, 0.5):
        stage.send(t, looping(t), looping(t), backlogs, late_s=32 - t, flags=BACKLOG)
    counts = judged(stage.run())
    assert [counts[frame] for frame in stage.frames[:20]] == [3] * 6 + [laps] * 14


def test_a_slow_copy_from_before_a_freeze_is_not_taken_for_a_repeat():
    stage = Stage().fly(0, 10, by=range(3), clocked=False)
    sent = Counter(stage.fly(10, 30, still, by=range(3), clocked=False).frames)
    stage.send(8, cruise(8), cruise(8), [5], clocked=False, late_s=12)
    assert judged(without_counters(stage).run()) == sent


def heard_again(path, first_s, sent_s):
    """At 13 s, a new hearer with no counter brings the bytes that were first sent at `first_s`."""
    stage = Stage().fly(0, 10, path, path, by=[0, 1], clocked=False)
    how = {"odd": 0, "late_s": 13 - sent_s, "clocked": False}
    stage.send(sent_s, path(first_s), path(first_s), [5], **how)
    return without_counters(stage)


@pytest.mark.parametrize(("path", "sent_s"), [(looping, 3), (wobbling_once, 7)])
def test_with_no_counters_a_first_repeat_that_only_a_new_hearer_brings_gets_a_late_verdict(
    path, sent_s
):
    """Its slow copy of the first sending is the same, and the late verdict is lawful for both."""
    slow, again = heard_again(path, sent_s, sent_s), heard_again(path, sent_s, 13)
    assert_alike(slow, again)
    verdicts = again.run()
    assert judged(verdicts) == Counter(again.frames) and not again.incidents
    assert judged(first(verdicts)) == Counter(again.frames[:20])


def test_a_counter_that_does_not_yet_date_its_copies_still_counts_them():
    stage = Stage().fly(0, 10)
    for t in 10, 10.5:
        stage.send(t, cruise(10), cruise(t), range(4), odd=0, late_s=2.2)
        stage.send(t, cruise(10), cruise(t), [7], odd=0, late_s=2.2, clocked=t == 10)
    assert judged(stage.run())[stage.frames[-1]] == 2


def test_laps_that_only_an_undated_backlog_brings_are_judged():
    stage = Stage().fly(0, 3, looping, looping, by=[5]).fly(3, 15, looping, looping, by=[0, 5])
    for t in np.arange(20, 23, 0.5):
        how = {"clocked": False, "flags": BACKLOG, "connection": 1}
        stage.send(t, looping(t), looping(t), [5], late_s=40 - t, **how)
    for t in np.arange(25, 28, 0.5):
        stage.send(t, looping(t), looping(t), [5], late_s=40 - t, **how)
    assert judged(stage.run()) == Counter(stage.frames)


def test_a_repeat_is_judged_though_it_is_less_than_half_a_second_after_another():
    stage = Stage().fly(0, 10).fly(10, 14, still, by=[0])
    for t in 14.13, 14.57, 14.99, 15.4:
        stage.send(t, still(t), cruise(t), [5, 6], odd=0)
    assert judged(stage.run()) == Counter(stage.frames)


@pytest.mark.parametrize(
    ("claims", "fault"),
    [(wobbling, frozen), (laps, frozen), (laps, newcomer)],
)
def test_a_thin_crowds_counters_get_a_verdict_for_every_repeat_that_they_show(claims, fault):
    db = run(repeating(World(replace(THIN, seed=201, world_seed=201)), claims), fault, both=False)
    assert [name for name, query in BREACHES.items() if db.sql(query).fetchall()] == []


def test_a_wobbling_fixs_bytes_are_judged_though_their_rough_time_is_that_of_the_next_message():
    stage = Stage()
    for beat in range(70):
        claim = near(0.006 * (beat % 3), 0.02 * (beat in (30, 60)))
        by, late_s = ([5], 0.3) if beat == 60 else ([0], 0.0)
        stage.send(beat / 2, claim, claim, by, clocked=False, late_s=late_s * 2)
    assert judged(without_counters(stage).run())[stage.frames[60]] == 2


def test_an_undated_lap_adds_no_verdict_if_its_receiver_has_heard_no_more_laps_than_are_known():
    """A limit: its copies of the second lap are the same, if its counter has stepped on."""

    def world(start_s):
        stage = Stage().fly(0, 3, looping, looping, by=[5]).fly(3, 15, looping, looping, by=[0])
        stage.clock_errors_s[5] = 20 - start_s
        for t in np.arange(start_s, start_s + 3, 0.5):
            how = {"clocked": False, "flags": BACKLOG, "connection": 1}
            stage.send(t, looping(t), looping(t), [5], late_s=40 - t, **how)
        return stage

    second, third = world(10), world(20)
    assert_alike(second, third)
    assert judged(third.run()) == Counter(third.frames[:30])


def test_with_no_counters_wobbling_bytes_get_a_verdict_every_2_s_from_their_first_repeat():
    world = World(replace(THIN, clocks="missing", seed=401, world_seed=401))
    db = run(repeating(world, wobbling), healthy, both=False)
    assert not db.sql(BREACHES["heard for over 2 s with no verdict"]).fetchall()


@pytest.mark.parametrize("counters", [True, False])
@pytest.mark.parametrize("hearer", [1, 6, 7], ids=["a second", "a seventh", "a late eighth"])
def test_any_hearer_of_a_first_lap_shows_the_second_though_nothing_dates_it(hearer, counters):
    stage, undated = Stage(), {"clocked": False, "flags": BACKLOG}
    sent = Counter(2 * stage.fly(0, 5, looping, looping, by=range(7), clocked=counters).frames)
    if hearer == 7:
        stage.fly(0, 5, looping, looping, by=[7], late_s=8, **undated)
    stage.fly(10, 15, looping, looping, by=[hearer], late_s=8, **undated)
    assert judged((stage if counters else without_counters(stage)).run()) == sent


def test_a_looping_aircrafts_hearers_are_remembered_for_minutes():
    stage, rare = Stage().fly(0, 200, looping, looping, by=range(3)), near(0.4, 0.01)
    for t in 0.25, 190.25:
        stage.send(t, rare, rare, [5], late_s=5, clocked=False, flags=BACKLOG)
    assert judged(without_counters(stage).run())[stage.frames[-1]] == 2


@pytest.mark.parametrize("counters", [True, False])
def test_a_feed_that_is_part_of_a_lap_behind_adds_no_lap(counters):
    stage = Stage().fly(0, 60, looping, looping, by=range(3), clocked=counters)
    sent, stage.model.clocks["island"][5:7] = Counter(stage.frames), 0
    stage.model.radios["delay_spread_s"][5:7] = 0.01
    stage.model.radios["behind_s"][5:7] = 3 * (not counters)
    for t in np.arange(25, 50, 0.5):
        stage.send(t, looping(t), looping(t), [5, 6], clocked=counters)
        stage.hold_back(2, t + 2.75)
    verdicts = (stage if counters else without_counters(stage)).run()
    assert sent <= judged(verdicts) <= (sent if counters else Counter(stage.frames))
    assert judged(first(verdicts)) <= sent and not stage.incidents


def test_a_copy_that_is_one_lap_late_is_judged_as_the_lap_that_it_may_be():
    """A limit. The others miss that sending, and the feed has no counter."""

    def world(sent_s):
        stage = Stage()
        for t in np.arange(0, 30, 0.5):
            stage.send(t, looping(t), looping(t), range(3 * (t not in (15, 25))), clocked=False)
        stage.send(sent_s, looping(5), looping(5), [5], late_s=15 - sent_s, clocked=False)
        return without_counters(stage)

    slow, lap = world(5), world(15)
    assert_alike(slow, lap)
    assert judged(lap.run())[lap.frames[-1]] == 2 and not lap.incidents


def test_with_no_counters_a_lap_that_begins_with_a_jump_is_judged_from_a_new_hearer():
    stage = Stage()
    for t in np.arange(0, 40, 0.5):
        stage.send(t, cruise(t % 12), cruise(t), [5] if t == 36 else [0, 1], clocked=False)
    assert judged(without_counters(stage).run()) == Counter(stage.frames)
