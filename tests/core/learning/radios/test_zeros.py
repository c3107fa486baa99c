"""Shared messages date every counter, whatever becomes of its feed's delay."""

import numpy as np
import pytest

from skywatch.core.engine.judging.listening import SPAN
from skywatch.core.engine.samples import no_training
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import CLOCKED, RECEPTION
from skywatch.core.learning.radios.calibrator import RadioCalibrator
from skywatch.core.learning.radios.zeros import Zeros
from skywatch.core.model.radios import unknown_radios
from tests.core.engine.stage import Stage

T0, FEEDS = 1_800_000_000, 8
ZEROS = T0 - 1000.0 - 7 * np.arange(FEEDS)


class Crowd:
    """Each receiver hears every message, but those `apart` hear other aircraft."""

    def __init__(self):
        self.radios, self.now = unknown_radios(FEEDS), T0
        self.zeros, self.coming = Zeros(self.radios), np.zeros(0, RECEPTION)
        self.connection = 0

    def hears(self, seconds, late_s=0.0, zeros=ZEROS, aircraft=3, clocked=True, lag_s=0, apart=()):
        for _ in range(seconds):
            self.now += 1
            for number in range(2 * aircraft):
                sent, rows = self.now - 1 + number / aircraft / 2, np.zeros(FEEDS, RECEPTION)
                rows["head"], rows["body"] = 0x8D400001 + number % aircraft, round(10 * sent)
                rows["head"][list(apart)] += 0x300
                rows["receiver"], rows["server_time"] = range(FEEDS), sent + 0.03 + late_s
                rows["clock"] = (sent - zeros) * COUNTS_PER_S * clocked
                rows["flags"], rows["lag_s"] = CLOCKED * clocked, lag_s
                rows["connection"] = self.connection
                self.coming = np.append(self.coming, rows)
            come = self.coming["server_time"] <= self.now
            for shard in range(3):
                self.zeros.note(self.coming[come & (self.coming["head"] % 3 == shard)])
            self.coming = self.coming[~come]
            self.zeros.end_round(self.radios, self.now)
        return self

    def has(self, zeros):
        return np.abs(self.radios["zero"] - zeros).max() < 0.1


def only(feeds, seconds):
    return seconds * np.isin(np.arange(FEEDS), feeds)


def test_feeds_that_were_never_prompt_are_dated_by_those_that_are():
    crowd = Crowd().hears(25, only([0, 1, 2, 3, 4], 20))
    assert crowd.has(ZEROS) and crowd.radios["queued"].tolist() == [21] * 5 + [0] * 3


def test_zeros_outlast_a_queue_of_every_feed_and_a_failover():
    crowd = Crowd().hears(5).hears(40, 20)
    crowd.zeros = Zeros(crowd.radios)
    assert crowd.hears(40, 20).has(ZEROS) and crowd.radios["queued"].all()


def test_counters_that_restarted_while_no_calibrator_ran_get_new_zeros():
    crowd, restarted = Crowd().hears(5), ZEROS + 900 + np.arange(FEEDS)
    crowd.zeros = Zeros(crowd.radios)
    assert crowd.hears(5, zeros=restarted).has(restarted) and not crowd.radios["queued"].any()


def test_a_feed_is_no_longer_queued_once_it_is_prompt():
    assert not Crowd().hears(10, only([0], 4)).hears(20).radios["queued"].any()


@pytest.mark.parametrize("step_s", [-5, -0.3, 0.3, 5])
def test_a_counter_that_steps_in_a_queue_gets_a_new_zero_and_moves_no_other(step_s):
    stepped = ZEROS + only([2], step_s)
    assert Crowd().hears(5).hears(10, 6).hears(12, 6, stepped).has(stepped)


@pytest.mark.parametrize("feeds", [[0, 1, 2, 3], [4, 5, 6, 7], [0, 2, 4, 6]])
def test_counters_that_step_back_alike_get_new_zeros_and_move_no_other(feeds):
    stepped = ZEROS + only(feeds, 2)
    assert Crowd().hears(10).hears(30, zeros=stepped).has(stepped)


@pytest.mark.parametrize("step_s", [0.4, 0.6, 2, 4])
@pytest.mark.parametrize("unseen", [[], [0, 1, 2, 3, 4]], ids=["by intake", "by some"])
def test_counters_that_all_step_back_alike_get_new_zeros(step_s, unseen):
    crowd = Crowd().hears(10).hears(3, zeros=ZEROS + step_s, lag_s=only(unseen, step_s))
    assert crowd.has(ZEROS + step_s)


def test_two_slow_feeds_that_part_from_the_crowd_keep_their_zeros():
    late_s, stepped = only([0, 1], 6), ZEROS + only([0], 40) + only([1], 90)
    crowd = Crowd().hears(10, late_s).hears(12, late_s, stepped)
    assert crowd.has(stepped)
    crowd.zeros = Zeros(crowd.radios)
    assert crowd.hears(20, late_s, stepped, apart=[0, 1]).has(stepped)


def test_slow_feeds_that_restart_are_not_taken_for_prompt_on_each_others_word():
    crowd, restarted = Crowd().hears(10, only([0, 1], 6)), ZEROS + only([0], 40) + only([1], 90)
    assert not crowd.hears(10, only([0, 1], 6), restarted, apart=[0, 1]).radios["zero"][:2].any()


def test_one_aircraft_ties_nothing():
    assert not Crowd().hears(10, aircraft=1).radios["zero"].any()


def test_one_prompt_feeds_arrivals_are_enough():
    assert Crowd().hears(15, only(range(1, FEEDS), 5)).has(ZEROS)


@pytest.mark.parametrize(("aircraft", "behind_s"), [(1, 0), (2, 6)])
def test_a_feed_with_no_counter_is_behind_while_two_aircraft_show_it(aircraft, behind_s):
    crowd = Crowd().hears(10, only([0], 5.5), aircraft=aircraft, clocked=False)
    assert crowd.radios["behind_s"].tolist() == only([0], behind_s).tolist()
    assert not crowd.hears(20, clocked=False).radios["behind_s"].any()


def test_one_feeds_false_lag_puts_no_other_behind():
    assert not Crowd().hears(10, clocked=False, lag_s=only([0], 5)).radios["behind_s"].any()


def test_a_feed_that_was_behind_at_a_failover_loses_that_delay_once_it_is_prompt():
    stage = Stage().fly(0, 20, clocked=False)
    model = stage.model
    model.radios[["behind_s", "delay_s"]][0] = 6, 5.7
    calibrator = RadioCalibrator(model.sites, model.radios)
    for now, batch in stage.batches():
        training = no_training()._replace(copies=batch.receptions)
        calibrator.observe(training, np.zeros(FEEDS, SPAN), model)
        radio = calibrator.publish(now)[0]
    assert not radio["behind_s"] and radio["delay_s"] < 0.1


@pytest.mark.parametrize("late_s", [0, 6])
@pytest.mark.parametrize("wrong", [[0], [0, 1], [0, 1, 2]])
def test_a_minoritys_early_bounds_move_no_other_zero_if_no_message_came_then(wrong, late_s):
    crowd, sound = Crowd().hears(5).hears(10, late_s), slice(len(wrong), None)
    for ahead_s in [6] * 15 + [0] * 20:
        crowd.hears(1, late_s, ZEROS - only(wrong, ahead_s))
        assert np.abs(crowd.radios["zero"] - ZEROS)[sound].max() < 0.1
    assert crowd.has(ZEROS)


@pytest.mark.parametrize("behind_s", [0.6, 3, 40])
@pytest.mark.parametrize("feeds", [[0, 1, 2], range(FEEDS)], ids=["one node", "every node"])
def test_stamps_that_are_behind_for_a_moment_move_no_zero(feeds, behind_s):
    crowd = Crowd().hears(20)
    for _ in range(3):
        assert crowd.hears(4, -only(feeds, behind_s)).has(ZEROS)
        assert not crowd.hears(15).radios["doubted_until"].any() and crowd.has(ZEROS)


def test_zeros_are_doubted_and_then_fall_if_a_delay_that_all_feeds_had_is_gone_for_good():
    crowd = Crowd().hears(20, 3)
    assert crowd.hears(5).has(ZEROS + 3) and crowd.radios["doubted_until"].all()
    assert not crowd.hears(20).radios["doubted_until"].any() and crowd.has(ZEROS)


def test_one_early_stamp_is_no_step():
    crowd = Crowd().hears(10).hears(1, 0.2)
    crowd.coming["clock"][-1] -= COUNTS_PER_S
    crowd.coming["lag_s"] = 0.2 + only([7], 1)
    assert not crowd.hears(3).radios["zero_since"].any()


def test_a_counter_that_restarts_as_it_redials_has_no_queue_of_its_old_uptime():
    """Slow feeds go on bringing messages that it heard before, and those bear out its old zero."""
    late_s, restarted = only(range(4, FEEDS), 10), ZEROS + only([0], 1000)
    crowd = Crowd().hears(15, late_s)
    crowd.connection = 1
    for _ in range(12):
        assert crowd.hears(1, late_s, restarted).radios["queued"].max() <= 11
    assert crowd.has(restarted)


def test_the_level_outlives_every_counter_that_prompt_arrivals_dated():
    crowd, zeros = Crowd().hears(5).hears(10, 6), ZEROS.copy()
    for feed in range(FEEDS):
        zeros[feed] += 100 + feed
        crowd.hears(10, 6, zeros)
    assert crowd.has(zeros)


def test_a_queued_crowd_whose_counters_all_go_back_gets_no_zeros_from_its_arrivals():
    crowd = Crowd().hears(5).hears(10, 6).hears(20, 6, ZEROS + 4)
    assert not crowd.radios["zero"].any() and not crowd.radios["queued"].any()
    crowd.zeros = Zeros(crowd.radios)
    assert not crowd.hears(20, 6, ZEROS + 4).radios["zero"].any()


def test_zeros_that_rise_to_a_delay_which_all_have_kept_for_minutes_are_doubted():
    """Every line got 2 s slower, or the server's clock leapt by 2 s. The bytes are the same."""
    crowd = Crowd().hears(5).hears(100, 2, lag_s=2)
    assert crowd.has(ZEROS) and not crowd.radios["doubted_until"].any()
    crowd.zeros = Zeros(crowd.hears(150, 2).radios)
    assert crowd.hears(5, 2).has(ZEROS + 2) and crowd.radios["doubted_until"].all()


@pytest.mark.parametrize(("late_s", "doubted"), [(0.2, False), (1, True), (6, True)])
def test_zeros_prove_nothing_if_a_feed_with_no_counter_is_well_ahead_of_them(late_s, doubted):
    counted = np.arange(FEEDS) > 0
    radios = Crowd().hears(15, late_s * counted, clocked=counted).radios[counted]
    assert ((radios["doubted_until"] > 0) | (radios["zero"] == 0)).tolist() == [doubted] * 7


def test_feeds_that_intake_knows_to_be_queued_give_no_first_level():
    crowd = Crowd().hears(20, 6, lag_s=6)
    assert not crowd.radios["zero"].any()
    assert crowd.hears(15).has(ZEROS)


@pytest.mark.parametrize("moved_s", [[5], [300], [9e5], range(3, 9), [700] * FEEDS], ids=str)
def test_zeros_from_before_a_restart_of_every_counter_put_nobody_behind(moved_s):
    """Those of the first few feeds are inherited."""
    crowd, restarted = Crowd().hears(5), ZEROS + np.resize(moved_s, FEEDS)
    crowd.radios["zero"][len(moved_s) :] = 0
    crowd.zeros = Zeros(crowd.radios)
    assert crowd.hears(5, zeros=restarted).has(restarted) and not crowd.radios["queued"].any()


def test_a_few_feeds_that_may_share_a_delay_stay_young_until_they_have_joined_the_crowd():
    late_s = only([0, 1], 0.5)
    crowd = Crowd().hears(5, late_s, apart=[0, 1])
    assert crowd.radios["young"].all()
    assert crowd.hears(60, late_s, apart=[0, 1]).has(ZEROS + late_s)
    assert np.flatnonzero(crowd.radios["young"]).tolist() == [0, 1]
    assert crowd.hears(5, late_s).has(ZEROS) and crowd.radios["young"][:2].all()
    assert not crowd.hears(10, late_s).radios["young"].any()


def test_a_first_level_is_doubted_at_once_if_a_feed_with_no_counter_was_ahead_of_it():
    crowd, counted = Crowd(), np.arange(FEEDS) > 0
    for _ in range(4):
        radios = crowd.hears(1, 1.0 * counted, clocked=counted).radios
        assert np.all(radios["doubted_until"][radios["zero"] != 0] > 0)
    assert radios["zero"][counted].all()


def test_small_groups_whose_levels_nearly_agree_leave_no_seam_once_they_are_one():
    """Each pair's feeds are 0.04 s slower than the last's. At `growth` such steps added up."""
    feeds = np.arange(24)
    radios, true = unknown_radios(len(feeds)), T0 - 1000.0 - 7 * feeds
    zeros = Zeros(radios)
    for second in range(16):
        for beat in range(6):
            sent, rows = T0 + second + beat / 6, np.zeros(len(feeds), RECEPTION)
            sky = (feeds + (second > 2 and beat % 2)) // 2  # later, neighbours share aircraft too
            rows["head"], rows["body"] = 0x8D400000 + 8 * sky + beat % 3, round(100 * sent)
            rows["receiver"], rows["server_time"] = feeds, sent + 0.03 + 0.04 * (feeds // 2)
            rows["clock"], rows["flags"] = (sent - true) * COUNTS_PER_S, CLOCKED
            zeros.note(rows)
        zeros.end_round(radios, T0 + second + 1)
    assert not radios["young"].any() and np.ptp(radios["zero"] - true) < 0.01
