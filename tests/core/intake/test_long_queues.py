"""Feeds that fall a minute behind, as on a machine that is short of cores."""

import numpy as np
import pytest

from skywatch.core.intake.records import CLOCKED
from tests.core.intake.streams import START, counter, flushed, frames_of, heard_times, take_all
from tests.core.intake.test_feeders import traffic


def time_of_day(heard):
    seconds, part = np.divmod(heard % 86_400, 1)
    return seconds.astype(np.int64) << 30 | (part * 1e9).astype(np.int64)


@pytest.mark.parametrize("clock", [counter, time_of_day])
@pytest.mark.parametrize(
    "delays_s",
    [{40: 0, 43: 70, 100: 40}, {40: 0, 70: 70, 130: 25, 200: 25}],
    ids=["it all but stops", "it eases and then stands"],
)
def test_a_counter_goes_on_dating_its_frames(clock, delays_s):
    heard = heard_times(max(delays_s))
    sent = heard + np.interp(heard - START, [*delays_s], [*delays_s.values()])
    copies = take_all(frames_of(flushed(sent), clock(heard))).receptions[100:]
    wrong = np.abs(copies["server_time"] - copies["lag_s"] - heard[100:]) > 1
    assert np.count_nonzero(wrong | (copies["flags"] & CLOCKED == 0)) == 0


def errors_s(heard, addresses, server_time, clock):
    copies = take_all(frames_of(server_time, clock, addresses=addresses)).receptions
    return np.abs(copies["server_time"] - copies["lag_s"] - heard)


@pytest.mark.parametrize("clock", [counter, time_of_day])
@pytest.mark.parametrize("aircraft", [3, 60])
@pytest.mark.parametrize("pace", [0.3, 0.5, 0.8, 0.9])
def test_a_feed_that_falls_behind_from_its_first_frame_stays_dated(pace, aircraft, clock):
    heard, addresses = traffic(150, aircraft)
    seen = flushed(START + (heard - START) / pace)
    assert errors_s(heard, addresses, seen, clock(heard))[heard > START + 20].max() < 1


@pytest.mark.parametrize("heard_share", [0.3, 0.9])
@pytest.mark.parametrize("pace", [0.25, 0.5, 0.8, 0.9])
def test_a_slow_counter_is_no_clock_though_some_of_its_steps_look_true(pace, heard_share):
    heard, addresses = traffic(60, 20, heard_share=heard_share)
    frames = frames_of(flushed(heard), counter(heard, ppm=1e6 * (pace - 1)), addresses=addresses)
    assert not np.any(take_all(frames).receptions["flags"][heard > START + 10])


@pytest.mark.parametrize("flush_s", [0.05, 1.0])
@pytest.mark.parametrize(("drops", "each_s"), [(100, 0.0546), (3, 2.0)])
def test_dropped_samples_are_not_kept_as_lag_on_a_line_that_stalls(drops, each_s, flush_s):
    heard, addresses = traffic(240, 20)
    ends = START + np.linspace(20, 40, drops)
    kept = ends.searchsorted(heard) == ends.searchsorted(heard + each_s)
    heard, addresses = heard[kept], addresses[kept]
    seen = flushed(np.maximum(heard, heard // 50 * 50 + 2), flush_s)
    clock = counter(heard - each_s * ends.searchsorted(heard))
    assert errors_s(heard, addresses, seen, clock)[heard > START + 220].max() < 0.1


def test_a_quiet_feed_that_falls_behind_in_two_jerks_has_a_queue():
    heard, addresses = traffic(80, 1)
    seen = flushed(heard + 6 * (heard > START + 30) + 6 * (heard > START + 33))
    assert errors_s(heard, addresses, seen, counter(heard)).max() < 0.1


@pytest.mark.parametrize("step_s", [1.5, 4])
@pytest.mark.parametrize("queue_s", [0, 2, 12])
def test_a_counter_that_steps_back_neither_gains_a_lag_nor_loses_its_queue(queue_s, step_s):
    heard = heard_times(70)
    sent = heard + np.interp(heard - START, [40, 50, 70], [0, queue_s, 1.5 * queue_s])
    clock = counter(heard - step_s * (heard > START + 52))
    copies = take_all(frames_of(flushed(sent), clock)).receptions
    dated = copies["flags"] & CLOCKED != 0
    assert np.abs(copies["server_time"] - copies["lag_s"] - heard)[dated].max() < 0.2
    assert np.count_nonzero(~dated) < 30


@pytest.mark.parametrize(("flush_s", "step_s"), [(1.5, 1), (1, 0.5)])
def test_a_step_back_by_less_than_a_flush_is_no_lag(flush_s, step_s):
    heard = heard_times(70)
    frames = frames_of(flushed(heard, flush_s), counter(heard - step_s * (heard > START + 52.2)))
    copies = take_all(frames).receptions[500:]
    errors_s = np.abs(copies["server_time"] - copies["lag_s"] - heard[500:])
    assert errors_s[copies["flags"] & CLOCKED != 0].max() < 0.2


@pytest.mark.parametrize(("high_s", "count"), [(1, 1), (3, 1), (3, 5), (13, 1)])
def test_stamps_that_are_too_high_cost_a_queued_feed_no_other_frames_date(high_s, count):
    heard = heard_times(70)
    sent = heard + np.interp(heard - START, [40, 50, 70], [0, 12, 18])
    wrong = np.isin(np.arange(len(heard)), range(2700, 2700 + count))
    copies = take_all(frames_of(flushed(sent), counter(heard + high_s * wrong))).receptions
    assert np.abs(copies["server_time"] - copies["lag_s"] - heard)[~wrong].max() < 0.2
