import numpy as np
import pytest

from skywatch.core.intake.intake import Intake
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, TURN
from tests.core.intake.streams import START, counter, frames_of, position, take_all


def turns(sent, server_time=None, counted=True, intake=None):
    """Of frames given as (seconds, address, serial)."""
    heard = START + np.array([seconds for seconds, _, _ in sent])
    frames = frames_of(heard if server_time is None else heard * 0 + server_time, 0)
    frames["clock"] = counter(heard) * counted
    frames["data"] = [list(position(address, serial)) for _, address, serial in sent]
    return (take_all(frames, intake, turns=True).receptions["flags"] // TURN + 1).tolist()


@pytest.mark.parametrize("counted", [True, False])
@pytest.mark.parametrize("server_time", [None, START + 30], ids=["live", "in a burst"])
def test_equal_bytes_are_counted_and_a_decoders_echo_is_not(counted, server_time):
    sent = [(0, 1, 7), (0, 1, 7), (0.2, 2, 7), (0.5, 1, 7), (0.5, 1, 7), (0.7, 2, 8), (1, 1, 8)]
    assert turns(sent, server_time, counted) == [1, 1, 1, 2, 2, 1, 1]


def test_an_echo_that_a_stall_parts_from_its_original_is_dated_with_it_and_is_no_repeat():
    heard = START + np.append(np.arange(400), 399) / 20
    frames = frames_of(heard, counter(heard))
    frames["data"][-1], frames["server_time"][-1] = frames["data"][-2], heard[-1] + 8
    original, echo = take_all(frames, turns=True).receptions[-2:]
    assert echo["flags"] == CLOCKED | BACKLOG | HEARSAY
    assert echo["server_time"] - echo["lag_s"] == pytest.approx(original["server_time"], abs=0.02)


def test_the_count_stops_at_four_and_outlasts_a_stall():
    assert turns([(seconds, 1, 7) for seconds in (0, 0.5, 20, 20.5, 21)]) == [1, 2, 3, 4, 4]


@pytest.mark.parametrize("counted", [True, False])
def test_frames_that_are_sent_again_on_a_new_connection_keep_their_turns(counted):
    intake, sent = Intake(), [(0, 1, 7), (0.2, 2, 7), (0.5, 1, 7)]
    assert turns(sent, None, counted, intake) == [1, 1, 2]
    intake.reconnected(0, START + 5)
    assert turns(sent, START + 5, counted, intake) == [1, 1, 2]


def test_merged_radios_with_no_counters_soon_stop_counting():
    sent = [(step, address, step) for step in range(100) for address in (1, 2, 1, 2)]
    assert set(turns(sent, counted=False)[100:]) == {1}


def test_a_lone_aircrafts_repeats_in_a_burst_are_no_echoes():
    odd = 1 << 34
    sent = [(step / 2, 1, 7 + odd * (step % 2)) for step in range(6)]
    assert turns(sent, START + 30, counted=False) == [1, 1, 2, 2, 3, 3]


def busy(again_after):
    """Forty aircraft for 20 s. One's messages come again, so many positions later."""
    sent = [(step / 40, 1 + step % 40, step // 40) for step in range(800)]
    return sorted(sent + [(t + (again_after + 0.5) / 40, *rest) for t, *rest in sent[200::80]])


@pytest.mark.parametrize("server_time", [None, START + 30], ids=["live", "in a burst"])
@pytest.mark.parametrize(("again_after", "repeats"), [(2, 0), (7, 0), (18, 8)])
def test_with_no_counter_a_second_radios_copy_is_known_by_its_place_in_the_stream(
    again_after, repeats, server_time
):
    assert turns(busy(again_after), server_time, counted=False).count(2) == repeats


@pytest.mark.parametrize(("back_s", "echo"), [(0.95, False), (1, True)], ids=["stepped", "resent"])
def test_after_the_other_parity_only_the_very_same_counter_is_an_echo(back_s, echo):
    heard = START + np.array([0, 0.5, 1])
    frames = frames_of(heard, counter(heard - [0, 0, back_s]))
    frames["data"] = [list(position(1, serial)) for serial in (7, 7 + (1 << 34), 7)]
    assert np.any(take_all(frames, turns=True).receptions["flags"] & HEARSAY) == echo


def test_a_radarcapes_repeat_is_counted_though_a_first_burst_hides_the_format_of_its_stamps():
    frames = frames_of(np.full(2, START + 30), [40_000 << 30, 40_000 << 30 | 500_000_000])
    frames["data"] = list(position(1, 7))
    flags = take_all(frames, turns=True).receptions["flags"]
    assert (flags // TURN + 1).tolist() == [1, 2] and not np.any(flags & HEARSAY)


@pytest.mark.parametrize(("apart_s", "echo"), [(0.5, False), (1e-4, True)])
def test_a_counter_whose_rate_is_doubted_still_tells_a_bursts_repeat_from_an_echo(apart_s, echo):
    heard = START + np.append(np.arange(400) / 20, 19.95 + apart_s)
    frames = frames_of(np.minimum(heard, heard[-2]), counter(heard, ppm=1e6))
    frames["data"][-1] = frames["data"][-2]
    flags = take_all(frames, turns=True).receptions["flags"].tolist()[-1]
    assert flags & ~BACKLOG == (HEARSAY if echo else TURN)
