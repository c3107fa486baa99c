"""Old bytes are a new message if they were sent again, and not if a slow feed brought them."""

import math
from collections import Counter
from itertools import product

import numpy as np
import pytest

from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG
from skywatch.offline.pipeline import Pipeline
from tests.core.engine.stage import HEAD, T0, Stage, bodies, cruise, late, near
from tests.core.engine.test_repeats import assert_alike, judged, without_counters


def circling(t):
    angle = math.tau * (t % 30) / 30
    return near(math.cos(angle), math.sin(angle))


def behind(stage, start_s, end_s, by, **how):
    """These feeds are 20 s behind, and nothing shows it."""
    for t in np.arange(start_s, end_s, 0.5):
        stage.send(t, cruise(t), cruise(t), by, **how)
        stage.hold_back(len(by), t + 20.2)
    return stage


TWICE = pytest.mark.xfail(reason="slow-feed-second-seq", strict=True, raises=AssertionError)
WITH_AND_WITHOUT_COUNTERS = pytest.mark.parametrize(
    ("clocked", "may_fill_silences"),
    [(True, False), (False, True), pytest.param(False, False, marks=TWICE)],
)


def assert_judged_once(verdicts, may_fill_silences):
    """With no counter it may be a replay, so a late verdict may end each silence of 2 s."""
    assert verdicts
    seen, last_time = set(), 0.0
    for verdict in verdicts:
        if verdict["frame"] in seen and not verdict["revision"]:
            assert may_fill_silences
            assert verdict["seq"] is None and verdict["time"] > last_time + 1.7
        seen, last_time = seen | {verdict["frame"]}, max(last_time, verdict["time"])


def test_a_second_lap_is_judged_though_other_receivers_heard_the_aircraft_last():
    stage = Stage().fly(0, 27, circling, circling, by=range(4))
    stage.fly(27, 30, circling, circling, by=[5, 6])
    stage.fly(45, 55, circling, circling, by=range(4), connection=1)
    assert bodies(stage.run()) == stage.frames


def test_a_fast_stretch_of_track_that_is_played_again_is_not_taken_for_a_slow_feed():
    def fast(t):
        return near(0.5 * (t % 20), 0)

    stage = Stage().fly(0, 20, fast, by=[0, 1])
    for t in range(24, 38, 4):
        stage.send(t, fast(t), cruise(t), [0, 1], connection=1)
    assert bodies(stage.run()) == stage.frames


def test_a_lone_receiver_whose_delay_is_unknown_shows_a_second_lap():
    stage = Stage().fly(0, 30, circling, circling, by=[3])
    stage.fly(30, 50, circling, circling, by=[3], connection=1)
    stage.model.radios["delay_spread_s"] = np.inf
    assert bodies(stage.run()) == stage.frames


def test_bytes_that_had_a_late_verdict_are_judged_when_they_return():
    stage = Stage()
    for t in np.arange(0, 45, 0.5):
        slow = {5: {}, 32: {"alt_m": 10_020}}.get(t)
        if slow is None:
            stage.send(t, circling(t), circling(t), [0, 1], clocked=False)
        else:
            stage.send(t, circling(t), circling(t), [2, 3], clocked=False, late_s=2.2, **slow)
    verdicts = without_counters(stage).run()
    assert [round(verdict["time"] - T0) for verdict in late(verdicts)] == [7, 34, 35]
    assert judged(verdicts) == Counter(stage.frames)


def test_a_loop_is_judged_where_only_a_receiver_that_seldom_hears_it_does():
    stage = Stage()
    for t in np.arange(0, 50, 0.5):
        by = {35: [0, 1, 2], 45: [2]}.get(t, [0, 1])
        stage.send(t, circling(t), circling(t), by, clocked=False)
    verdicts = without_counters(stage).run()
    assert judged(verdicts) == Counter(stage.frames)
    assert [verdict["frame"][8:22] for verdict in late(verdicts)] == [stage.frames[90]]


def held(stage, start_s, end_s, until_s, by):
    """Each backlog comes after the other, when its clock is no longer calibrated."""
    stage.model.clocks["island"][by] = 0
    for receiver, t in product(by, np.arange(start_s, end_s, 0.5)):
        how = {"late_s": until_s + 0.1 * receiver - t, "flags": BACKLOG}
        how["connection"] = 1 + int(t // 30)  # intake counts no turns from one lap to the next
        stage.send(t, circling(t), circling(t), [receiver], **how)
    return stage


def test_a_first_lap_is_judged_though_it_comes_after_the_second():
    stage = held(Stage().fly(30, 55, circling, circling, by=range(3)), 0, 55, 55, [5, 6])
    assert judged(stage.run()) == Counter(stage.frames[50:160])


def test_a_second_lap_is_judged_if_two_backlogs_agree_on_it():
    stage = Stage().fly(0, 30, circling, circling).fly(45, 50, circling, circling, by=range(3))
    assert judged(held(stage, 30, 45, 52, [5, 6]).run()) == Counter(stage.frames[:100])


def test_equal_bytes_over_ten_minutes_apart_are_two_messages():
    stage = Stage().fly(0, 10, by=[0], clocked=False).fly(20, 60, by=[0], clocked=False)
    stage.send(628, cruise(0), cruise(0), [1], clocked=False)
    assert bodies(without_counters(stage).run()) == stage.frames


def beside_slow_feeds(start_s, slow, spread_s, clocked):
    stage = Stage().fly(0, 30, by=range(3), clocked=clocked)
    stage.fly(30.5, 40, by=range(3), clocked=clocked)
    stage.model.clocks["island"][slow], stage.model.radios["delay_spread_s"][slow] = 0, spread_s
    behind(stage, start_s, 40, slow, clocked=clocked)
    return (stage if clocked else without_counters(stage)).run()


@pytest.mark.parametrize("clocked", [True, False])
def test_a_feed_whose_steady_delay_is_unknown_gives_no_second_verdict(clocked):
    assert set(judged(beside_slow_feeds(25, [7], np.inf, clocked)).values()) == {1}


@WITH_AND_WITHOUT_COUNTERS
def test_three_feeds_that_are_behind_alike_give_no_second_verdict(clocked, may_fill_silences):
    assert_judged_once(beside_slow_feeds(0, [5, 6, 7], 0.02, clocked), may_fill_silences)


def test_slow_feeds_whose_calibrated_clocks_show_their_delay_give_no_second_verdict():
    stage = Stage().fly(0, 30, by=range(3)).fly(30.5, 40, by=range(3))
    assert set(judged(behind(stage, 25, 40, [5, 6, 7]).run()).values()) == {1}


@pytest.mark.parametrize(("zeroed", "verdicts"), [(False, 1), (True, 2)])
def test_only_zeros_tell_a_replay_to_new_hearers_from_slow_feeds(zeroed, verdicts):
    stage, slow = (Stage().fly(0, 30, by=range(3)).fly(30.5, 40, by=range(3)) for _ in range(2))
    stage.model.clocks["island"][5:], stage.clock_errors_s[5:] = 0, -20.19
    stage.model.radios["zero"][5:] = (T0 - 1000 + 20.19) * zeroed
    for t in np.arange(25, 40, 0.5):
        stage.send(t + 20.19, cruise(t), cruise(t), [5, 6, 7], odd=int(2 * t) % 2)
    assert_alike(stage, behind(slow, 25, 40, [5, 6, 7]))
    counts = judged(stage.run())
    assert [counts[frame] for frame in stage.frames[-10:]] == [verdicts] * 10


@WITH_AND_WITHOUT_COUNTERS
def test_slow_feeds_that_come_only_once_the_others_have_lost_it_add_no_verdict(
    clocked, may_fill_silences
):
    stage, slow = Stage().fly(0, 30, by=range(3), clocked=clocked), [5, 6, 7]
    stage.fly(30.5, 40, by=range(3), clocked=clocked)
    stage.model.clocks["island"][slow] = 0
    behind(stage, 25, 40, slow, clocked=clocked)
    verdicts = (stage if clocked else without_counters(stage)).run()
    assert_judged_once(verdicts, may_fill_silences)
    assert set(judged(verdicts)) == set(stage.frames) and not stage.incidents


@WITH_AND_WITHOUT_COUNTERS
def test_feeds_that_are_behind_with_other_aircraft_give_no_second_verdict(
    clocked, may_fill_silences
):
    stage, slow = Stage(), [5, 6, 7]
    stage.fly(0, 30, by=range(3), clocked=clocked).fly(30.5, 40, by=range(3), clocked=clocked)
    behind(stage, 25, 40, slow, clocked=clocked)
    for head in HEAD + 1, HEAD + 2:
        stage.fly(0, 40, by=range(3), clocked=clocked, head=head)
        behind(stage, 0, 20, slow, clocked=clocked, head=head)
    stage.model.clocks["island"][slow] = 0
    pipeline = Pipeline(stage.model)
    ticks = (stage if clocked else without_counters(stage)).batches()
    verdicts = verdict_table(*(pipeline.judge(batch, now) for now, batch in ticks)).to_pylist()
    own = [verdict for verdict in verdicts if verdict["aircraft"] == f"{HEAD & 0xFFFFFF:06x}"]
    assert_judged_once(own, may_fill_silences)


def test_a_loop_is_judged_though_its_hearers_are_behind_by_less_than_a_lap():
    stage = Stage().fly(0, 50, circling, circling, by=[0, 1], clocked=False)
    stage.model.radios["behind_s"] = 10
    assert bodies(without_counters(stage).run()) == stage.frames


def test_a_lap_that_only_new_hearers_bring_is_judged_if_they_are_behind_by_less_than_a_lap():
    stage = Stage().fly(0, 30, circling, circling, [0, 1]).fly(30, 50, circling, circling, [2, 3])
    stage.model.radios["behind_s"] = 10
    assert bodies(stage.run()) == stage.frames


def test_a_third_lap_in_a_backlog_is_judged_if_its_one_receiver_heard_the_second():
    stage = Stage().fly(0, 60, circling, circling, by=[0, 5]).fly(70, 75, circling, circling, [0])
    stage._rows = [(*row[:-1], int(row[1] - T0) // 30) for row in stage._rows]
    assert judged(held(stage, 60, 65, 80, [5]).run()) == Counter(stage.frames)


@pytest.mark.parametrize(
    ("after_s", "by"), [(20, range(4)), (60, range(4)), (20, range(4, 8)), (60, range(4, 8))]
)
def test_a_replay_is_judged_while_the_true_aircraft_flies_on(after_s, by):
    stage = Stage().fly(0, 100, by=range(4))
    stage.model.radios["zero"], stage.model.radios["zero_ends"] = T0 - 1000, T0 + 200
    for t in np.arange(10, 30, 0.5):
        stage.send(t + after_s + 0.2, cruise(t), near(30, 30), by, odd=int(2 * t) % 2)
    assert judged(stage.run()) == Counter(stage.frames)


def replayed(lap_s, first_by, **how):
    """After one lap, its first 5 s are sent again."""
    stage = Stage().fly(0, lap_s, by=first_by)
    for t in np.arange(0, 5, 0.5):
        stage.send(lap_s + t, cruise(t), cruise(t), [0], odd=int(2 * t) % 2, **how)
    return stage


@pytest.mark.parametrize(
    ("lap_s", "first_by", "zeroed"), [(100, range(8), True), (400, [0], False)]
)
def test_one_counter_shows_a_lap_that_is_longer_than_its_marks_last(lap_s, first_by, zeroed):
    stage = replayed(lap_s, first_by)
    stage.model.radios["zero"] *= zeroed
    assert bodies(stage.run()) == stage.frames


def test_so_it_does_in_a_backlog_that_nothing_dates():
    stage = replayed(100, range(8), late_s=20, clocked=False, flags=BACKLOG, connection=1)
    assert judged(stage.run()) == Counter(stage.frames)


@pytest.mark.parametrize("borne_until", [T0 + 48, 0])
def test_so_it_does_if_that_receiver_missed_the_last_numbered_message(borne_until):
    stage = Stage().fly(0, 50).fly(50, 100, by=range(1, 8))
    for t in np.arange(0, 5, 0.5):
        how = {"late_s": 20, "clocked": False, "flags": BACKLOG, "odd": int(2 * t) % 2}
        stage.send(100 + t, cruise(t), cruise(t), [0], **how)
    stage.model.radios["borne_until"][0] = borne_until  # by its last couplings
    assert judged(stage.run()) == Counter(stage.frames)
