"""Feeds that are not what their entries say, and feeders that contradict the crowd."""

import numpy as np
import pytest

from skywatch.core.engine.outcome import Verdict
from skywatch.core.intake.frames import frame_bytes
from skywatch.core.model.model import Model
from skywatch.core.model.radios import RadioState, describe_set_aside
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import Scenario
from skywatch.testbed.simulator.simulation import START, Simulation
from tests.core.learning.clockless import busiest, record, score
from tests.support import skies as h

SHORT = {"duration_s": 50}


def set_aside(run, second=-1):
    states = run.radios["state"][second]
    return {row: RadioState(states[row]) for row in np.flatnonzero(states >= 5).tolist()}


@pytest.mark.parametrize("share", [0.3, 1.0])
def test_swapped_sites_are_named_and_accuse_nobody(share):
    run, truth = score(swapped=share, **SHORT), record(swapped=share, **SHORT)[0].receivers
    swapped = set(np.flatnonzero(np.abs(truth["lat"] - truth["listed_lat"]) > 1).tolist())
    found = set_aside(run)
    assert not run.alerted
    assert set(found.values()) == {RadioState.SWAPPED}
    assert set(found) <= swapped and len(found) > 0.9 * len(swapped)
    assert (run.verdicts["verdict"] == Verdict.CLEAN).any() == (share < 1)
    (line,) = describe_set_aside(run.model.sites.ids, run.model.radios)
    assert line.startswith(f"{len(found)} of 60 receivers") and "swapped" in line


def test_sites_where_latitude_and_longitude_are_alike_are_not_taken_for_swapped():
    assert not set_aside(score(centre=(35.0, 34.0), **SHORT))


@pytest.mark.parametrize("seed", [1002, 1007, 1005])
def test_swapped_sites_that_are_a_few_hundred_kilometres_out_accuse_nobody(seed):
    world = {"receivers": 60, "aircraft": 200, "duration_s": 40, "seed": seed, "world_seed": seed}
    simulation = Simulation(Scenario(centre=(36.0, 33.0), swapped=1.0, other_frames=1, **world))
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    assert not [o.incidents for o in pipeline.run(s.frames for s in simulation) if o.incidents]


def with_more(frames, more):
    both = np.append(frames, more)
    return both[np.argsort(both["server_time"], kind="stable")]


@pytest.mark.parametrize(("clocks", "rebased"), [("real", 0), ("real", 10**9), ("missing", 0)])
def test_one_radio_under_two_ids_counts_once_for_as_long_as_it_lasts(clocks, rebased):
    first, second = sorted(busiest(2))

    def tamper(time, frames):
        if time >= 20:
            return frames
        again = frames[frames["receiver"] == first]
        again["receiver"], again["clock"] = second, again["clock"] + rebased
        return with_more(frames[frames["receiver"] != second], again)

    run = score(tamper, clocks=clocks, **SHORT)
    assert set_aside(run, 8) == {second: RadioState.DUPLICATE}
    assert set_aside(run) == {}


def neighbours():
    """The two busy receivers that stand closest together."""
    rows, truth = busiest(20), record()[0].receivers
    apart = np.hypot(*(truth[axis][rows] - truth[axis][rows][:, None] for axis in ("lat", "lon")))
    return [rows[each] for each in divmod((apart + 9 * np.eye(20)).argmin(), 20)]


@pytest.mark.parametrize("apart_s", [None, 0.05, 0.4, -2.0])
def test_two_radios_under_one_id_are_set_aside_for_as_long_as_it_lasts(apart_s):
    """Their counters are missing, or too close together for ingest to tell."""
    first, second = neighbours()

    def tamper(time, frames):
        if apart_s is not None:
            for row, ahead_s in (first, 100.0), (second, 100.0 + apart_s):
                own = frames["receiver"] == row
                frames["clock"][own] = (frames["server_time"][own] - START + ahead_s) * 12e6
        frames["receiver"][(frames["receiver"] == second) & (time < 10)] = first
        return frames

    run = score(tamper, duration_s=70)
    assert set_aside(run, 11) == {first: RadioState.DUPLICATE}
    assert set_aside(run) == {} and not run.alerted


@pytest.mark.parametrize("hearers", [1, 60], ids=["second-route", "repeater"])
def test_other_second_copies_set_nobody_aside(hearers):
    doubled = busiest(hearers)

    def tamper(_, frames):
        again = frames[np.isin(frames["receiver"], doubled)]
        again["server_time"] += 0.02
        again["signal"] //= 1 + (hearers > 1)
        return with_more(frames, again)

    assert score(tamper, **SHORT).radios["state"].max() < RadioState.UNCORROBORATED


def move(frames, chosen):
    """By 42 km, north or south."""
    data = frames["data"][chosen]
    head, body = data[:, :4].copy().view(">u4")[:, 0], data[:, 3:11].copy().view(">u8")[:, 0]
    frames["data"][chosen] = frame_bytes(head, body ^ 1 << 30)


def test_a_feeder_that_moves_real_aircraft_is_set_aside_and_teaches_no_zone():
    liar = busiest(1)[0]

    def tamper(time, frames):
        own = (frames["receiver"] == liar) & (frames["data"][:, 0] == 0x8D) & (time >= 20)
        move(frames, own)
        return frames

    run = score(tamper, **SHORT)
    assert set_aside(run, 19) == {}
    assert set_aside(run, 25) == set_aside(run) == {liar: RadioState.UNCORROBORATED}
    assert not run.alerted and not len(run.model.zones)


def test_two_feeders_that_agree_on_wrong_places_are_both_set_aside():
    source, *liars = busiest(3)

    def tamper(time, frames):
        if time < 20:
            return frames
        lies = frames[(frames["receiver"] == source) & (frames["data"][:, 0] == 0x8D)]
        move(lies, slice(None))
        frames = frames[~np.isin(frames["receiver"], liars)]
        for liar in liars:
            lies["receiver"] = liar
            lies["signal"] = np.random.default_rng([time, liar]).integers(10, 90, len(lies))
            frames = with_more(frames, lies)
        return frames

    run = score(tamper, **SHORT)
    assert set_aside(run, 27) == set_aside(run) == dict.fromkeys(liars, RadioState.UNCORROBORATED)
    assert not len(run.model.zones)


def test_a_spoof_towards_their_images_does_not_unseat_sites_whose_traffic_is_on_that_side():
    sky = h.Sky(1, 240, 51.0, 1.0)
    sky.add_receivers(16, 40)
    for _ in range(50):
        east, north, heading = sky.random.uniform((-250, -120, 0), (-40, 120, 360))
        sky.add_flight(h.straight(east, north, heading, 230, 120))
    for flight in sky.flights[10:]:
        flight.claim = h.shifted(flight.course, h.step(-400, 0, sky.random.uniform(100, 140)))
    result = h.score(sky)
    assert len(result.opened()) == 40 and "set aside" not in result.output
