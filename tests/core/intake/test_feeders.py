"""Feeders that are not one radio at 12 MHz, and honest ones that look a little like them."""

import numpy as np
import pytest

from skywatch.core.intake import floods
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.quarantine import Reason
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY
from tests.core.intake.streams import (
    START,
    counter,
    flushed,
    frames_of,
    heard_times,
    queued,
    take_all,
)


def traffic(seconds, aircraft, seed=0, heard_share=0.7, first=0x4CA000):
    """When positions are heard, at their real pace, and from which addresses."""
    random = np.random.default_rng(seed)
    times = random.uniform(0.4, 0.6, (aircraft, 2 * seconds)).cumsum(axis=1)
    times -= random.uniform(0, 0.4, (aircraft, 1))
    addresses = np.broadcast_to(first + np.arange(aircraft)[:, None], times.shape)
    kept = random.random(times.shape) < heard_share
    order = np.argsort(times[kept])
    return START + times[kept][order], addresses[kept][order]


@pytest.mark.parametrize("aircraft", [3, 200])
@pytest.mark.parametrize("flush_s", [0.05, 0.5])
@pytest.mark.parametrize("mhz", [0.001, 1, 2.4, 8, 11, 13, 16, 20, 24, 96, 1000])
def test_a_counter_at_another_rate_is_no_clock(mhz, flush_s, aircraft):
    heard, addresses = traffic(60, aircraft)
    clock = ((heard - START + 5000) * mhz * 1e6).astype(np.int64)
    frames = frames_of(flushed(heard, flush_s), clock, addresses=addresses)
    receptions, uptimes, *_ = take_all(frames)
    assert not np.any(
        receptions["flags"][heard > START + (25 if 10 < mhz < 14 or aircraft < 10 else 6)]
    )
    assert not np.any(receptions["flags"] & BACKLOG)
    error = receptions["server_time"] - receptions["lag_s"] - heard
    assert np.abs(error[heard > START + 1]).max() < flush_s + 0.7
    assert uptimes[-1]["through"] - uptimes[-1]["since"] == 16


@pytest.mark.parametrize("mhz", [11.3, 11.6, 11.8, 11.95, 12.05, 12.288, 12.7])
def test_a_counter_that_is_a_little_out_is_no_clock_once_it_has_slid_by_half_a_second(mhz):
    heard, addresses = traffic(300, 30)
    clock = ((heard - START + 5000) * mhz * 1e6).astype(np.int64)
    receptions = take_all(frames_of(flushed(heard, 0.5), clock, addresses=addresses)).receptions
    assert not np.any(receptions["flags"][heard > START + 12 + 0.5 / abs(mhz / 12 - 1)])
    assert receptions["lag_s"].max() < 0.5 + 0.8


@pytest.mark.parametrize("line", ["swell", "walk", "uploads"])
@pytest.mark.parametrize("ppm", [-30_000, 30_000])
def test_a_queue_does_not_hide_a_wrong_rate_for_good(ppm, line):
    heard = heard_times(300, rate=10)
    for seed in range(3):
        frames = frames_of(queued(heard, line, seed), counter(heard, ppm=ppm))
        assert not np.any(take_all(frames).receptions["flags"][heard > START + 200] & CLOCKED)


def test_a_counter_that_was_a_little_out_is_believed_when_another_takes_its_place():
    heard = heard_times(300, rate=10)
    clock = np.where(heard < START + 280, counter(heard, ppm=30_000), counter(heard, -279))
    flags = take_all(frames_of(flushed(heard), clock)).receptions["flags"]
    assert not np.any(flags[(heard > START + 20) & (heard < START + 280)])
    assert np.all(flags[heard > START + 282] == CLOCKED)


def test_a_counter_is_believed_again_once_it_keeps_time():
    heard, addresses = traffic(80, 20)
    clock = np.where(heard < START + 30, counter(heard) // 12, counter(heard))
    flags = take_all(frames_of(flushed(heard), clock, addresses=addresses)).receptions["flags"]
    assert not np.any(flags[(heard > START + 6) & (heard < START + 30)])
    assert np.all(flags[heard > START + 50] == CLOCKED)


@pytest.mark.parametrize("flush_s", [0.0001, 0.05, 0.5])
@pytest.mark.parametrize("radios", [2, 6, 15, 40])
def test_merged_radios_are_recognised_however_many_frames_each_sends_at_once(radios, flush_s):
    random = np.random.default_rng(radios)
    heard = heard_times(12, rate=600 * radios)
    radio = random.integers(0, radios, len(heard))
    phase = random.uniform(0, flush_s, radios)[radio]
    clock = counter(heard, random.uniform(100, 1e6, radios)[radio])
    frames = frames_of(flushed(heard + phase, flush_s) - phase, clock, bytes(7))
    frames["data"][::7], frames["length"][::7] = frames_of(heard[::7], 0)["data"], 14
    intake = Intake()
    receptions, uptimes, *_ = take_all(frames[frames["server_time"] < START + 12], intake)
    assert np.all(receptions["flags"][receptions["server_time"] > START + 7] & HEARSAY)
    assert np.all(uptimes["through"] < START + 7)
    assert intake.quarantined()[0] in (Reason.MERGED, Reason.COPY_FLOOD)


@pytest.mark.parametrize(
    ("addresses", "reason"),
    [(0x100000 + np.arange(80_000), Reason.ADDRESS_FLOOD), (0x100000, Reason.COPY_FLOOD)],
)
def test_a_flood_is_recorded_as_excess_and_its_feeder_quarantined(addresses, reason):
    heard = heard_times(20, rate=4000)
    flood = frames_of(flushed(heard), counter(heard), addresses=addresses)
    honest = frames_of(flushed(heard[::400]), counter(heard[::400]), None, 1, 0x100000)
    frames, intake = np.concatenate([flood, honest]), Intake()
    receptions = take_all(frames[np.argsort(frames["server_time"], kind="stable")], intake)[0]
    flags = receptions["flags"][receptions["receiver"] == 0]
    assert len(flags) == 80_000
    assert np.count_nonzero(flags & EXCESS == 0) == pytest.approx(floods.SAVED + 20 * 10, abs=5)
    assert np.all(flags[heard > START + 1.2] & HEARSAY)
    assert not np.any(receptions["flags"][receptions["receiver"] == 1] & (EXCESS | HEARSAY))
    assert intake.conditions(0, START + 20)[0] == reason
    assert intake.conditions(0, START + 60)[0] == Reason.NONE


def test_a_flood_of_many_addresses_cannot_spend_the_savings_of_each():
    heard = heard_times(20, rate=10_000)
    frames = frames_of(flushed(heard), counter(heard), addresses=np.arange(len(heard)) % 256)
    admitted = np.count_nonzero(take_all(frames).receptions["flags"] & EXCESS == 0)
    expected = floods.FIRST_CREDIT + 256 * (floods.FREE_COPIES + 20 * floods.COPIES_PER_S)
    assert admitted == pytest.approx(expected, rel=0.01)


def test_a_flood_within_each_addresss_limit_is_held_to_the_limit_on_all():
    heard = heard_times(20, rate=12_000)
    frames = frames_of(flushed(heard), counter(heard), addresses=np.arange(len(heard)) % 3000)
    admitted = np.count_nonzero(take_all(frames).receptions["flags"] & EXCESS == 0)
    expected = floods.FIRST_CREDIT + floods.ALL_FREE_COPIES + 20 * floods.ALL_COPIES_PER_S
    assert admitted == pytest.approx(expected, rel=0.01)


@pytest.mark.parametrize("clocked", [True, False])
def test_ten_minutes_backlog_of_the_busiest_receiver_is_no_flood_though_its_decoder_repeats(
    clocked,
):
    heard, addresses = traffic(610, 5, heard_share=1.0)
    crowd = heard_times(610, rate=30)
    addresses = np.concatenate([addresses.repeat(3), 0x500000 + np.arange(len(crowd)) // 10])
    heard = np.concatenate([heard.repeat(3), crowd])
    heard, addresses = heard[np.argsort(heard)], addresses[np.argsort(heard)]
    server_time = flushed(np.where(heard < START + 10, heard, np.maximum(heard, START + 610)))
    frames = frames_of(server_time, counter(heard) * clocked, addresses=addresses)
    assert not np.any(take_all(frames).receptions["flags"] & (EXCESS | HEARSAY))


def test_addresses_that_have_left_are_forgotten():
    heard, intake = heard_times(3000, rate=5), Intake()
    frames = frames_of(np.ceil(heard), 0, addresses=np.arange(len(heard)))
    assert not np.any(take_all(frames, intake).receptions["flags"] & EXCESS)
    assert np.count_nonzero(intake._sightings.table["key"]) < 1000


@pytest.mark.parametrize(
    ("uptimes_s", "first_addresses", "reason"),
    [
        ((5000, 5000), (0, 0), Reason.NONE),
        ((0, 0), (0, 0), Reason.NONE),
        ((5000, 7000), (0, 0), Reason.TWO_STATIONS),
        ((0, 0), (0, 15), Reason.TWO_STATIONS),
        ((5000, 0), (0, 100), Reason.TWO_STATIONS),
    ],
)
def test_two_stations_are_told_from_two_connections_of_one(uptimes_s, first_addresses, reason):
    nodes, feed, streams = [Intake(), Intake()], np.zeros(1, np.int64), []
    for delay_s, uptime_s, first in zip((0, 1.5), uptimes_s, first_addresses, strict=True):
        heard, addresses = traffic(40, 20, first=0x4CA000 + first)
        restarted = counter(heard, uptime_s - 4000 * (heard > START + 10)) * bool(uptime_s)
        streams.append(frames_of(flushed(heard + delay_s), restarted, addresses=addresses))
    described = []
    for now in START + np.arange(1, 40):
        for node, frames in zip(nodes, streams, strict=True):
            node.take(frames[np.ceil(frames["server_time"]) == now], now)
        for node, station in zip(nodes, described[::-1], strict=False):
            node.compare(feed, station, now)
        described = [node.describe(feed, now) for node in nodes]
    assert [node.conditions(0, now)[0] for node in nodes] == [reason, reason]


@pytest.mark.parametrize("clocked", [True, False])
def test_a_backlog_from_a_line_that_was_only_slow_is_no_flood(clocked):
    heard, addresses = traffic(200, 500, heard_share=1.0)
    queued = np.minimum(START + 15 + 5 * (heard - START - 15), START + 185)
    frames = frames_of(
        flushed(np.maximum(heard, queued)), counter(heard) * clocked, addresses=addresses
    )
    assert not np.any(take_all(frames).receptions["flags"] & (EXCESS | HEARSAY))


@pytest.mark.parametrize("clocked", [True, False])
def test_a_backlog_that_is_the_first_thing_sent_is_no_flood(clocked):
    heard, addresses = traffic(590, 120, heard_share=1.0)
    frames = frames_of(
        flushed(START + 590 + (heard - START) / 60), counter(heard) * clocked, addresses=addresses
    )
    assert not np.any(take_all(frames).receptions["flags"] & (EXCESS | HEARSAY))


def test_a_flood_with_no_counter_passes_for_one_backlog_and_no_more():
    heard = heard_times(30, rate=60_000)
    frames = frames_of(flushed(heard), 0, addresses=np.arange(len(heard)) % 3000)
    admitted = np.count_nonzero(take_all(frames).receptions["flags"] & EXCESS == 0)
    free = floods.FIRST_CREDIT + floods.ALL_FREE_COPIES + 30 * floods.ALL_COPIES_PER_S
    assert admitted == pytest.approx(free + floods.MOST_CREDIT, rel=0.01)


@pytest.mark.parametrize("is_one_station", [True, False])
def test_a_connection_that_stays_behind_is_told_from_a_station_with_a_like_counter(is_one_station):
    nodes, feed = [Intake(), Intake()], np.zeros(1, np.int64)
    heard, addresses = traffic(90, 20)
    late = flushed(heard + 12 * (heard > START + 15))
    streams = [
        frames_of(flushed(heard), counter(heard), addresses=addresses),
        frames_of(late, counter(heard) + (not is_one_station), addresses=addresses),
    ]
    for now in START + np.arange(1, 90):
        for node, frames in zip(nodes, streams, strict=True):
            node.take(frames[np.ceil(frames["server_time"]) == now], now)
        for node, other in (nodes, nodes[::-1]):
            node.compare(feed, other.describe(feed, now), now)
    assert any(node.quarantined() for node in nodes) != is_one_station
