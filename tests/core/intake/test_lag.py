"""A reception's `server_time - lag_s` should be when it was heard, plus the feed's least delay."""

import numpy as np
import pytest

from skywatch.core.intake.beast import parse
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY, YOUNG
from tests.core.intake.streams import (
    START,
    counter,
    flushed,
    frames_of,
    heard_times,
    queued,
    real_capture,
    take_all,
)


def run(heard, server_time, clock):
    """Each frame's flags, and the error in when it is taken to have been heard."""
    receptions = take_all(frames_of(server_time, clock)).receptions
    return receptions["flags"], receptions["server_time"] - receptions["lag_s"] - heard


def stalled(heard, start_s, end_s, speed=np.inf):
    """Server times when nothing gets through for a while, and then the queue drains."""
    drained = START + end_s + (heard - START - start_s) / speed
    return np.where(heard < START + start_s, flushed(heard), np.maximum(flushed(heard), drained))


@pytest.mark.parametrize("flush_s", [0.05, 0.5, 2.0])
@pytest.mark.parametrize("ppm", [-140, 0, 140])
def test_batching_is_taken_out_whatever_the_drift(flush_s, ppm):
    heard = heard_times(600, rate=20)
    flags, error = run(heard, flushed(heard, flush_s), counter(heard, ppm=ppm))
    assert np.all(flags[5:] == CLOCKED)
    assert np.all(np.abs(error[heard > START + 30]) < 0.06)


def test_batching_is_taken_out_of_the_real_capture():
    frames, _ = parse(real_capture())
    frames = frames[frames["clock"] > 0]
    heard = START + (frames["clock"] - frames["clock"][0]) / 12e6
    frames["id"], frames["server_time"] = range(len(frames)), flushed(heard, 0.5)
    receptions, uptimes, *_ = take_all(frames)
    error = receptions["server_time"] - receptions["lag_s"] - heard[receptions["id"]]
    assert np.all(receptions["flags"] == CLOCKED)
    assert np.all(np.abs(error - 0.02) < 0.02)
    assert np.all(uptimes["since"][1:] < uptimes["through"][:-1])


@pytest.mark.parametrize("flush_s", [0.05, 0.5])
@pytest.mark.parametrize("jump_s", [-4990, -100, 3, 10, 3600, 1e6])
def test_a_restart_or_jump_costs_one_frame_at_most(jump_s, flush_s):
    heard = heard_times(40)
    clock = counter(heard, 5000 + jump_s * (heard > START + 20.2))
    flags, error = run(heard, flushed(heard, flush_s), clock)
    assert np.count_nonzero(flags[2:] != CLOCKED) <= 1
    assert np.all(np.abs(error[20:]) < 0.1)


@pytest.mark.parametrize("jump_s", [-0.5, -2, -10])
def test_a_small_jump_back_is_told_from_late_copies_within_half_a_second(jump_s):
    heard = heard_times(40)
    flags, error = run(heard, flushed(heard), counter(heard, 5000 + jump_s * (heard > START + 20)))
    settled = heard > START + 20.5
    assert np.all(flags[settled] == CLOCKED)
    assert np.all(np.abs(error[settled]) < 0.1)


@pytest.mark.parametrize(("rate", "flush_s"), [(300, 0.5), (50, 1.0)])
@pytest.mark.parametrize("jump_s", [-0.35, -1.8])
def test_a_step_back_within_a_feeds_usual_lag_is_not_kept_as_lag(jump_s, rate, flush_s):
    heard = heard_times(40, rate)
    clock = counter(heard, 5000 + jump_s * (heard > START + 20.2))
    _, error = run(heard, flushed(heard, flush_s), clock)
    assert np.abs(error[heard > START + 22]).max() < 0.1


@pytest.mark.parametrize("flush_s", [0.05, 1.0])
def test_a_short_pause_of_the_clock_is_lag_only_while_it_could_be_a_queue(flush_s):
    heard = heard_times(60)
    heard = heard[(heard < START + 20) | (heard > START + 20.6)]
    clock = counter(heard, 5000 - 0.6 * (heard > START + 20))
    _, error = run(heard, flushed(heard, flush_s), clock)
    assert np.abs(error[heard > START + 42]).max() < 0.1


def test_a_queue_that_stands_for_a_quarter_of_a_minute_is_lag():
    heard = heard_times(60)
    delay_s = np.interp(heard - START, [20, 22, 37, 40], [0, 1.5, 1.5, 0])
    flags, error = run(heard, flushed(heard + delay_s), counter(heard))
    assert np.all(flags[5:] == CLOCKED) and np.abs(error[20:]).max() < 0.1


@pytest.mark.parametrize("flush_s", [0.05, 0.5])
@pytest.mark.parametrize("most_s", [1.5, 3.5, 24])
def test_a_queue_that_grows_in_stages_and_stands_for_a_minute_is_lag(most_s, flush_s):
    heard = heard_times(160, rate=20)
    shares = np.interp(heard - START, [20, 25, 35, 40, 100, 130], [0, 0.4, 0.4, 1, 1, 0])
    flags, error = run(heard, flushed(heard + most_s * shares, flush_s), counter(heard))
    assert np.all(flags[5:] & CLOCKED) and np.abs(error[heard > START + 10]).max() < 0.1


def test_a_radio_that_keeps_dropping_samples_is_not_taken_for_a_queue_for_good():
    heard = heard_times(200, rate=20)
    lost_s = np.interp(heard - START, [20, 40], [0, 4])
    _, error = run(heard, flushed(heard), counter(heard - lost_s))
    assert np.abs(error[heard > START + 150]).max() < 0.1


@pytest.mark.parametrize(("line", "least"), [("swell", 0.9), ("walk", 0.98), ("uploads", 0.98)])
def test_good_counters_on_lines_that_queue_stay_in_use(line, least):
    """Until it turns, a long swell that began with the feed is just what a wrong rate gives."""
    heard = heard_times(150, rate=10)
    dated = [run(heard, queued(heard, line, seed), counter(heard))[0] for seed in range(20)]
    assert np.mean(np.array(dated)[:, heard > START + 30] & CLOCKED) > least


def test_a_clock_that_pauses_is_not_taken_for_a_backlog_for_long():
    heard = heard_times(60)
    heard = heard[(heard < START + 20) | (heard > START + 30)]
    flags, error = run(heard, flushed(heard), counter(heard, 5000 - 9.9 * (heard > START + 20)))
    assert np.all(flags[heard > START + 36] == CLOCKED)
    assert np.all(np.abs(error[heard > START + 36]) < 0.1)


@pytest.mark.parametrize("speed", [np.inf, 5, 1.3])
@pytest.mark.parametrize("stall_s", [1, 15, 90])
def test_a_stalls_backlog_keeps_its_true_times_however_slowly_it_drains(stall_s, speed):
    heard = heard_times(450, rate=20)
    server_time = stalled(heard, 20, 20 + stall_s, speed)
    flags, error = run(heard, server_time, counter(heard))
    assert np.all(np.abs(error[20:]) < 0.2)
    assert np.all(flags[server_time - heard > 2.7] == CLOCKED | BACKLOG)
    assert np.all(flags[server_time - heard < 2.4][5:] == CLOCKED)


def test_a_burst_after_a_stall_is_backlog_even_with_no_clock():
    heard = heard_times(60)
    flags, _ = run(heard, stalled(heard, 20, 35), 0)
    assert np.all(flags[(heard > START + 20) & (heard < START + 35)] == BACKLOG)
    assert not np.any(flags[(heard < START + 20) | (heard > START + 36.5)])


def test_a_second_stall_soon_after_the_first_does_not_leave_a_feed_in_a_backlog():
    heard = heard_times(60)
    server_time = np.maximum(stalled(heard, 20, 30), stalled(heard, 30.6, 33.6))
    flags, _ = run(heard, server_time, 0)
    assert np.all(flags[(heard > START + 30.7) & (heard < START + 33.5)] == BACKLOG)
    assert not np.any(flags[heard > START + 36])


def test_a_feed_that_is_busier_after_a_silence_is_not_a_backlog_for_good():
    heard = np.append(heard_times(20, rate=10), 25 + heard_times(60, rate=50))
    assert not np.any(run(heard, flushed(heard), 0)[0][heard > START + 56])


def test_a_radio_that_was_only_off_sends_no_backlog():
    heard = heard_times(60)
    heard = heard[(heard < START + 20) | (heard > START + 35)]
    assert not np.any(run(heard, flushed(heard, 0.5), 0)[0])


@pytest.mark.parametrize("speed", [3, 10, 90, 300])
def test_a_fast_replay_is_never_live(speed):
    heard = heard_times(600, rate=20)
    server_time = flushed(START + (heard - START) / speed)
    flags, _ = run(heard, server_time, counter(heard))
    assert np.all(flags[heard > START + 10] == BACKLOG)


def test_a_new_feeds_first_burst_is_dated_by_its_newest_frame_but_is_no_evidence():
    heard = heard_times(9, rate=20)
    flags, error = run(heard, np.full(len(heard), START + 9.05), counter(heard))
    assert np.all(flags == BACKLOG)
    assert np.abs(error).max() < 0.3


def test_copies_out_of_order_keep_their_true_times():
    heard, random = heard_times(120), np.random.default_rng(2)
    far_late = (random.random(len(heard)) < 0.005) * random.uniform(3, 20, len(heard))
    flags, error = run(heard, heard + random.uniform(0, 2, len(heard)) + far_late, counter(heard))
    assert np.mean((np.abs(error) < 0.15) & (flags & CLOCKED > 0)) > 0.98
    assert not np.any(flags & HEARSAY)


def test_mistimed_frames_do_not_disturb_the_others():
    heard, random = heard_times(120), np.random.default_rng(3)
    wrong = random.random(len(heard)) < 0.16
    clock = np.where(wrong, random.integers(1, 2**47, len(heard)), counter(heard))
    flags, error = run(heard, flushed(heard), clock)
    assert np.all(flags[~wrong][5:] == CLOCKED)
    assert not np.any(flags[wrong])
    assert np.all(np.abs(error) < 0.1)


@pytest.mark.parametrize("kind", ["none", "dump file", "random", "stuck", "slow"])
def test_a_useless_clock_gives_no_lag(kind):
    heard = heard_times(60)
    noise = np.random.default_rng(4).integers(1, 2**48, len(heard))
    clock = {"none": 0, "dump file": 2**48 - 1, "random": noise, "stuck": 123_456_789}
    receptions, *_ = take_all(frames_of(flushed(heard), clock.get(kind, counter(heard) // 12)))
    settled = receptions[heard > START + (7 if kind == "slow" else 0.5)]
    assert not np.any(settled["flags"])
    assert not np.any(settled["lag_s"])


def test_a_queue_that_grows_is_lag_and_not_a_slow_clock():
    heard = heard_times(60)
    _, error = run(heard, flushed(heard + np.maximum(heard - START - 20, 0)), counter(heard))
    assert np.all(np.abs(error) < 0.1)


@pytest.mark.parametrize(("second_of_day", "within_s"), [(START % 86400, 0.2), (86_370, 2.0)])
def test_radarcape_stamps_are_recognised_and_survive_midnight(second_of_day, within_s):
    heard = heard_times(60)
    ns = np.round((heard - START + second_of_day) % 86400 * 1e9).astype(np.int64)
    flags, error = run(heard, flushed(heard, 0.12), ns // 10**9 << 30 | ns % 10**9)
    settled = heard > START + within_s
    assert np.count_nonzero(flags[settled] != CLOCKED | GPS_CLOCK) <= 1
    assert np.all(np.abs(error[settled]) < 0.15)


def test_a_counter_that_happens_to_look_like_the_time_of_day_is_still_a_counter():
    heard = heard_times(20)
    clock = counter(heard, uptime_s=(int(START % 86400) << 30) / 12e6, ppm=0)
    assert np.all(run(heard, flushed(heard), clock)[0][heard > START + 2] == CLOCKED)


def test_a_backlog_that_drains_at_a_radarcapes_rate_is_not_taken_for_one():
    heard = heard_times(110, rate=20)
    flags, error = run(heard, stalled(heard, 20, 100, speed=50), counter(heard, 70))
    assert not np.any(flags & GPS_CLOCK)
    assert np.all(np.abs(error[20:]) < 0.2)


@pytest.mark.parametrize(
    ("rate", "speed", "unsure"), [(50, 1.3, False), (1, 1.3, True), (1, np.inf, False)]
)
def test_a_quiet_streams_lag_may_hide_a_step_until_it_has_caught_up(rate, speed, unsure):
    heard = START + np.sort([*np.arange(0, 200, 1 / rate), 75.01])  # two end a queue
    server_time = stalled(heard, 60, 75.1, speed)
    flags, _ = run(heard, server_time, counter(heard))
    assert set(flags[server_time - heard > 3] & YOUNG > 0) == {unsure}
    assert not np.any(flags[heard > START + 150] & YOUNG)
