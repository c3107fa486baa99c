"""An uptime must never vouch for a moment at which the receiver's copies could be missing."""

from collections import deque

import numpy as np
import pytest

from skywatch.core.intake.intake import Intake
from skywatch.testbed.simulator.readsb import SEND_BUFFER_BYTES, Thinning
from tests.core.intake.streams import START, counter, flushed, frames_of, heard_times, take_all


def vouches(uptimes, seconds):
    return np.any((uptimes["since"] <= START + seconds) & (START + seconds <= uptimes["through"]))


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("flush_s", [0.05, 0.5])
def test_frames_of_any_kind_make_one_span_told_about_twice_a_second(clocked, flush_s):
    heard = heard_times(60)
    uptimes = take_all(
        frames_of(flushed(heard, flush_s), counter(heard) * clocked, bytes(7))
    ).uptimes
    assert 110 <= len(uptimes) <= 152
    assert np.all(uptimes["since"][1:] < uptimes["through"][:-1])
    assert vouches(uptimes, 1) and vouches(uptimes, 59)


OVERFULL = pytest.mark.xfail(reason="flushing-feeds-convict", strict=True, raises=AssertionError)


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize(
    ("flush_s", "rate"), [(1, 400), (2, 30), (2, 400), pytest.param(2, 1500, marks=OVERFULL)]
)
def test_a_span_bridges_a_feeds_regular_gaps_but_not_a_flush_that_is_missing(
    clocked, flush_s, rate
):
    heard = heard_times(60, rate)
    heard = heard[(heard < START + 40) | (heard > START + 42)]
    frames = frames_of(flushed(heard, flush_s), counter(heard) * clocked, bytes(7))
    uptimes = take_all(frames).uptimes
    assert all(vouches(uptimes, second) for second in [*np.arange(15, 39, 0.25), 55])
    assert not any(vouches(uptimes, second) for second in np.arange(40.2, 41.6, 0.1))


def test_a_quiet_receiver_is_listening_between_its_frames():
    heard = heard_times(600, rate=0.5)
    uptimes = take_all(frames_of(flushed(heard), counter(heard))).uptimes
    assert np.mean([vouches(uptimes, second) for second in range(600)]) > 0.9


def test_heartbeats_from_a_silent_decoder_are_not_listening():
    assert len(take_all(frames_of(heard_times(60, rate=5), 0, bytes(2))).uptimes) == 0


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("kind", ["dropout", "stall"])
def test_a_break_is_in_no_span(kind, clocked):
    heard = heard_times(60)
    during = (heard > START + 20) & (heard < START + 28)
    frames = frames_of(np.where(during, START + 28, flushed(heard)), counter(heard) * clocked)
    uptimes = take_all(frames[~during] if kind == "dropout" else frames).uptimes
    assert vouches(uptimes, 19) and vouches(uptimes, 32)
    assert not any(vouches(uptimes, second) for second in np.arange(20.2, 25.4, 0.1))


def test_a_reconnection_starts_a_new_span():
    heard, intake = heard_times(20), Intake()
    frames = frames_of(flushed(heard), counter(heard))
    take_all(frames[:500], intake)
    intake.reconnected(0, heard[500])
    assert np.all(take_all(frames[500:], intake).uptimes["since"] >= heard[500])


def test_an_uptime_waits_for_copies_that_come_out_of_order():
    heard, intake = heard_times(60), Intake()
    delay = np.random.default_rng(1).uniform(0, 1, len(heard))
    frames = frames_of(heard + delay, counter(heard))
    early = frames["server_time"] < START + 40
    through = take_all(frames[early], intake).uptimes["through"].max()
    later = take_all(frames[~early], intake).receptions
    assert START + 38 < through <= np.min(later["server_time"] - later["lag_s"])


def through_readsb(heard, line):
    """When each frame arrives, or NaN if it is dropped. `line(second)` is in frames a second."""
    room, thinning, buffered = 2 * SEND_BUFFER_BYTES // 23, Thinning(), deque()
    flushes, arrivals = np.ceil((heard - START) * 20), np.full(len(heard), np.nan)
    for flush in range(int(flushes[-1]) + 1):
        if not (thinning.drops(now := flush / 20) or len(buffered) > room):
            buffered += np.flatnonzero(flushes == flush).tolist()
        if len(buffered) > room:
            thinning.note_full(now)
        for _ in range(min(line(now) // 20, len(buffered))):
            arrivals[buffered.popleft()] = START + now
    return arrivals


@pytest.mark.parametrize(
    ("rate", "narrowed", "clocked"),
    [
        *((rate, 0, clocked) for rate in (150, 600) for clocked in (True, False)),
        *((600, 200, clocked) for clocked in (True, False)),
        *((1500, 1000, clocked) for clocked in (True, False)),
    ],
)
def test_no_span_covers_a_chunk_that_readsb_dropped(rate, narrowed, clocked):
    heard = heard_times(60, rate)
    arrivals = through_readsb(heard, lambda second: narrowed if 20 < second < 40 else 100_000)
    sent = np.isfinite(arrivals)
    uptimes = take_all(frames_of(arrivals[sent], counter(heard[sent]) * clocked, bytes(7))).uptimes
    assert np.sum(~sent) > 1000
    assert sum(vouches(uptimes, second) for second in heard[~sent] - START) == 0
    assert vouches(uptimes, 19) and vouches(uptimes, 45)


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("from_s", [0, 20])
@pytest.mark.parametrize(("every_s", "rate"), [(1, 2000), (2, 800), (2, 1500), (3, 600), (4, 400)])
def test_nor_one_that_it_dropped_on_a_line_that_stalls_regularly(every_s, rate, from_s, clocked):
    heard = heard_times(60, rate)
    arrivals = through_readsb(heard, lambda at: 100_000 * (at < from_s or at % every_s == 0))
    sent = np.isfinite(arrivals)
    uptimes = take_all(frames_of(arrivals[sent], counter(heard[sent]) * clocked, bytes(7))).uptimes
    assert np.sum(~sent) > 1000
    assert sum(vouches(uptimes, second) for second in heard[~sent] - START) == 0


@pytest.mark.parametrize(("rate", "kept"), [(40, 0.2), (600, 0.88)])
def test_a_feed_with_no_counter_is_still_listening_when_its_traffic_ebbs(rate, kept):
    heard = heard_times(120, rate)
    heard = heard[(heard < START + 60) | (np.random.default_rng(0).random(len(heard)) < kept)]
    uptimes = take_all(frames_of(flushed(heard), 0 * counter(heard), bytes(7))).uptimes
    assert all(vouches(uptimes, second) for second in range(80, 115))


@pytest.mark.xfail(reason="thinned-clockless-feed", strict=True, raises=AssertionError)
def test_no_span_covers_what_a_line_that_was_always_narrow_dropped():
    heard = heard_times(60, 600)
    sent = np.isfinite(arrivals := through_readsb(heard, lambda _second: 200))
    uptimes = take_all(frames_of(arrivals[sent], 0 * counter(heard[sent]), bytes(7))).uptimes
    assert not any(vouches(uptimes, second) for second in heard[~sent] - START)
