"""Doubt never gives silence: an aircraft whose bytes keep coming has verdicts, and is not lost."""

from collections import Counter

import numpy as np
import pytest

from tests.core.engine.mixtures import WRONG, count, harsh
from tests.core.engine.stage import T0, Stage, bodies, cruise, first, late
from tests.core.engine.test_repeats import judged, still, without_counters


def lost_at(stage):
    return [outcome.issued - T0 for outcome in stage.outcomes if len(outcome.lost)]


def longest_gap(verdicts, until_s):
    return np.diff([*sorted(verdict["time"] - T0 for verdict in verdicts), until_s]).max()


def without_zeros(stage):
    stage.model.radios["zero"] = stage.model.radios["zero_ends"] = 0
    return stage


@pytest.mark.parametrize("late_s", [0.0, 1.2], ids=["prompt", "slowly flushed"])
def test_a_lone_counter_shows_each_repeat_though_others_heard_more_and_its_feed_has_stalled(late_s):
    stage = Stage().fly(0, 10).fly(10, 30, still, by=[1, 2]).fly(30, 32, still, by=[0, 1])
    stage.fly(32, 45, still, by=[0], late_s=late_s)
    ticks = stage.batches

    def stalling():
        for now, batch in ticks():
            if now > T0 + 32 and not stage.model.radios["queued"][0]:
                stage.model = stage.model.with_parts(radios=stage.model.radios.copy())
                stage.model.radios["queued"][0] = 1
            yield now, batch

    stage.batches = stalling
    assert bodies(stage.run()) == stage.frames


def replaying(lap_s, hearers, **how):
    """Each of ten receivers hears 60% of a flight. After a lap, these hear it played again."""
    stage, random = Stage(12), np.random.default_rng(lap_s)
    for t in np.arange(0, lap_s + 30, 0.5):
        by = [each for each in (range(10) if t < lap_s else hearers) if random.random() < 0.6]
        stage.send(t, cruise(t % lap_s), cruise(t), by or hearers[:1], **how)
    return stage


@pytest.mark.parametrize("counters", [True, False])
@pytest.mark.parametrize("lap_s", [80, 105, 300])
def test_a_lone_aircrafts_long_replay_is_numbered_and_alerted_though_no_zero_is_known(
    lap_s, counters
):
    stage = replaying(lap_s, range(10), clocked=counters)
    stage.model.clocks["island"] = 0
    verdicts = (without_zeros if counters else without_counters)(stage).run()
    assert judged(verdicts) == Counter(stage.frames) and not late(verdicts)
    assert stage.incidents and min(lost_at(stage)) > lap_s + 39


def test_a_replay_that_only_new_hearers_with_no_counters_bring_gets_late_verdicts():
    stage = without_counters(replaying(40, [10, 11], clocked=False))
    verdicts = stage.run()
    assert longest_gap(verdicts, 69.5) < 2.05 and len(first(verdicts)) == 80
    assert lost_at(stage) == pytest.approx([80.3], abs=0.8) and not stage.incidents


def test_one_that_only_new_counters_with_no_zeros_bring_at_least_puts_off_lost():
    """Feeds that are 40 s behind send the same, and their copies must not be judged again."""
    stage = without_zeros(replaying(40, [10, 11]))
    assert set(judged(stage.run()).values()) == {1}
    assert lost_at(stage) == pytest.approx([80.3], abs=0.2)


def guessed(behind_s):
    """One feeder sends the last 20 s of a flight 15 s before the crowd hears them."""
    stage = Stage().fly(0, 45, by=range(6), clocked=False)
    stage.fly(25, 45, by=[7], late_s=-15, clocked=False).model.radios["behind_s"][:6] = behind_s
    return without_counters(stage)


STILL_SILENT = pytest.mark.xfail(reason="unproven-feeds-silent", strict=True, raises=AssertionError)


@pytest.mark.parametrize("behind_s", [0, 15])
def test_a_feeder_that_sends_the_true_bytes_early_brings_no_lost_and_no_second_seq(behind_s):
    stage = guessed(behind_s)
    assert max(judged(first(stage.run())).values()) == 1 and not stage.incidents
    assert min(lost_at(stage)) > 54


@pytest.mark.parametrize("behind_s", [0, pytest.param(15, marks=STILL_SILENT)])
def test_nor_does_it_silence_the_crowd(behind_s):
    assert longest_gap(guessed(behind_s).run(), 44.5) < 2.05


def test_a_connection_that_has_brought_later_messages_is_not_taken_for_a_slow_one():
    """It missed the first 20 s, and a replay makes any feed seem to be behind."""
    stage = Stage().fly(0, 20, by=[0, 1], clocked=False).fly(20, 40, by=[2, 3], clocked=False)
    stage.fly(40, 55, lambda t: cruise(t - 40), by=[2, 3], clocked=False)
    stage.model.radios["delay_spread_s"] = np.inf
    assert longest_gap(without_counters(stage).run(), 54.5) < 2.05


@pytest.mark.parametrize("spread_s", [0.02, np.inf], ids=["a known feed", "a new one"])
def test_a_copy_that_takes_2_s_is_not_judged_again_though_its_aircraft_is_seldom_heard(spread_s):
    stage = Stage()
    stage.model.radios["delay_spread_s"][1] = spread_s
    for t, (receiver, late_s) in ((t, how) for t in range(0, 40, 4) for how in ((0, 0), (1, 1.95))):
        stage.send(t, cruise(t), cruise(t), [receiver], late_s=late_s, clocked=False)
    assert set(judged(without_counters(stage).run()).values()) == {1}


@pytest.mark.parametrize(
    "seed", [1010, 1044, 1086, 1098, 1103, 1126, 1127, pytest.param(1025, marks=STILL_SILENT)]
)
def test_harsh_worlds_that_had_silences_or_spare_verdicts_break_no_promise(seed):
    assert not any(count(harsh(seed), WRONG).values())
