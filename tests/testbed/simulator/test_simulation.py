import re
from collections import Counter
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
import rs1090
import shapely

import skywatch
from skywatch.base.errors import InputError
from skywatch.core.intake.intake import Intake
from skywatch.core.model.sites import make_sites
from skywatch.testbed.simulator.crowd import Clock, Flaw
from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.faults import Fault
from skywatch.testbed.simulator.scenario import SCENARIOS, Scenario, changed
from skywatch.testbed.simulator.simulation import START, Simulation
from tests.testbed.simulator.runs import SMALL, run, sent_by


def test_a_seed_repeats_its_run_and_another_keeps_only_the_world():
    first, again, other = run(SMALL), run(SMALL), run(replace(SMALL, seed=1))

    assert np.array_equal(first.frames, again.frames)
    assert not set(first.messages["aircraft"]) & set(other.messages["aircraft"])
    for name in ("lat", "listed_lon", "skyline", "floor_dbfs", "drift", "delay_s"):
        assert np.array_equal(first.simulation.receivers[name], other.simulation.receivers[name])


def test_frames_come_in_server_order_and_each_feed_in_the_order_heard():
    simulation = Simulation(SMALL)
    seconds = list(simulation)
    frames = np.concatenate([second.frames for second in seconds])

    assert np.array_equal(frames["id"], np.arange(len(frames)))
    assert (np.diff(frames["server_time"]) >= 0).all()
    assert all((second.frames["server_time"] < second.until).all() for second in seconds)
    for row in np.flatnonzero(simulation.receivers["mistimed"] < 0.01):
        assert (np.diff(frames["clock"][frames["receiver"] == row]) < 0).sum() <= 1


def test_parts_together_give_the_frames_of_the_whole():
    scenario = replace(SMALL, merged=0.1, liars=0.1, moving=0.1, faults_per_hour=100, quiet_s=0)
    whole = run(scenario).frames
    fields = ["server_time", "clock", "receiver", "signal", "data"]

    for part in range(3):
        frames = np.concatenate([s.frames for s in Simulation(scenario, part=(part, 3))])
        assert np.array_equal(frames[fields], whole[whole["receiver"] % 3 == part][fields])


@pytest.mark.parametrize("centre", [(48, 10), (-35, -65), (55, 180), (0, 0)])
def test_an_independent_decoder_reads_the_claims(centre):
    _, frames, messages = run(replace(SMALL, centre=centre, duration_s=8, other_frames=0))
    frames = frames[np.sort(np.unique(sent_by(frames, messages), return_index=True)[1])]
    sent = messages[sent_by(frames, messages)]
    order = np.argsort(sent["time"])
    decoded = rs1090.decode(
        [bytes(data).hex() for data in frames["data"][order]], sent["time"][order]
    )
    pairs = [(d, m) for d, m in zip(decoded, sent[order], strict=True) if d.get("latitude")]

    assert len(pairs) > len(sent) / 2
    for found, message in pairs:
        assert int(found["icao24"], 16) == message["aircraft"]
        assert apart_m(found["latitude"], found["longitude"], message["lat"], message["lon"]) < 10
        assert abs(found["altitude"] * 0.3048 - message["true_alt_m"]) < 1200


def test_other_frames_are_valid_and_are_not_positions():
    _, frames, messages = run(replace(SMALL, other_frames=6, duration_s=10))
    receptions = Intake().take(frames, START + 30).receptions
    decoded = rs1090.decode([bytes(f["data"][: f["length"]]).hex() for f in frames[:3000]])

    assert len(receptions) == pytest.approx(messages["copies"].sum(), rel=0.02)
    assert len(frames) / len(receptions) == pytest.approx(7, rel=0.1)
    assert len(decoded) == 3000
    assert {found["df"] for found in decoded} >= {"0", "4", "11", "17", "20"}


def test_timestamps_follow_the_true_range_to_within_their_noise():
    simulation, frames, messages = run(replace(SMALL, gps_clocks=1, other_frames=0))
    sent, sites = messages[sent_by(frames, messages)], simulation.receivers[frames["receiver"]]
    here = make_sites([""] * len(sent), sent["true_lat"], sent["true_lon"], sent["true_alt_m"])
    there = make_sites([""] * len(sent), sites["lat"], sites["lon"], sites["alt_m"])
    range_m = np.sqrt(sum((here.places[axis] - there.places[axis]) ** 2 for axis in "xyz"))
    left_s = (frames["clock"] >> 30) + (frames["clock"] & 2**30 - 1) / 1e9 - range_m / 299.735e6
    order = np.argsort(sent["time"])
    spread_s = np.abs(np.diff(left_s[order])[np.diff(sent["time"][order]) == 0])

    assert 10e-9 < np.median(spread_s) < 100e-9
    horizon_m = 4120 * (np.sqrt(sent["true_alt_m"]) + np.sqrt(sites["alt_m"]))
    assert np.mean(range_m > horizon_m) < 0.005


@pytest.mark.parametrize("reliability", [0.3, 0.55, 0.97])
def test_a_message_has_about_six_copies_however_reliable_the_receivers(reliability):
    messages = run(Scenario(reliability=reliability, duration_s=2, other_frames=0)).messages

    assert messages["copies"].mean() == pytest.approx(6, rel=0.2)


def test_the_peak_has_its_rate_and_a_hub_with_a_tenth_of_it():
    scenario = replace(SCENARIOS["peak"], duration_s=2)
    messages = run(scenario).messages
    hub = messages["flight"] < scenario.hub_aircraft

    assert messages["copies"].sum() / 2 == pytest.approx(200_000, rel=0.1)
    assert messages["copies"][hub].sum() / messages["copies"].sum() == pytest.approx(0.1, rel=0.2)


def test_honest_traffic_is_varied_and_never_far_out():
    messages = run(Scenario(receivers=1, aircraft=1500, duration_s=200, other_frames=0)).messages
    messages = messages[np.argsort(messages["flight"], kind="stable")]
    a, b = messages[:-1], messages[1:]
    step_m = apart_m(a["true_lat"], a["true_lon"], b["true_lat"], b["true_lon"])
    same = a["flight"] == b["flight"]
    speed_m_s = step_m[same] / (b["time"] - a["time"])[same]
    climb_m = (b["true_alt_m"] - a["true_alt_m"])[same]
    owners = Counter(aircraft for aircraft, _ in set(messages[["aircraft", "flight"]].tolist()))

    assert 200 < messages["error_m"].max() < 750
    assert speed_m_s.min() == 0 and 250 < speed_m_s.max() < 300
    assert climb_m.min() < -5 and climb_m.max() > 5
    assert messages["flight"].max() > 1500
    assert 1 <= sum(count > 1 for count in owners.values()) <= 10


def test_restarts_and_clock_jumps_show_in_the_frames():
    scenario = replace(SMALL, gps_clocks=0, other_frames=6, faults_per_hour=120, quiet_s=5)
    simulation, frames, _ = run(scenario)
    faults = simulation.faults
    alone = faults[np.bincount(faults["receiver"])[faults["receiver"]] == 1]
    seen = Counter()

    for fault in alone[alone["time"] < START + 18]:
        own = frames[frames["receiver"] == fault["receiver"]]
        offset_s = own["clock"] / 12e6 - (own["server_time"] - START)
        step_s = np.median(offset_s[-3:]) - np.median(offset_s[:3])
        if fault["kind"] == Fault.RESTART:
            assert own["clock"][-1] / 12e6 < 30
        else:
            assert step_s == pytest.approx(
                fault["size"] * (fault["kind"] == Fault.CLOCK_JUMP), abs=1
            )
        seen[fault["kind"]] += 1
    assert seen[Fault.RESTART] and seen[Fault.CLOCK_JUMP]


def test_flawed_receivers_are_as_many_as_asked_and_change_no_others():
    flawed = run(replace(SMALL, liars=0.1, misplaced=0.1))
    receivers = flawed.simulation.receivers
    plain = run(replace(SMALL, misplaced=0))
    sound = np.flatnonzero(receivers["flaw"] == Flaw.NONE)
    off_m = apart_m(*(receivers[name] for name in ("lat", "lon", "listed_lat", "listed_lon")))

    assert Counter(receivers["flaw"]) == {
        0: 32,
        Flaw.MISPLACED: 4,
        Flaw.REPLAYS: 2,
        Flaw.INVENTS: 2,
    }
    assert np.array_equal(off_m > 400, receivers["flaw"] == Flaw.MISPLACED)
    assert flawed.messages["forged"].any() and not plain.messages["forged"].any()
    clocks = (r.frames["clock"][np.isin(r.frames["receiver"], sound)] for r in (flawed, plain))
    assert np.array_equal(*clocks)


def test_useless_clocks_are_of_all_three_kinds():
    simulation, frames, _ = run(replace(SMALL, clocks="useless"))
    kinds = simulation.receivers["clock"]

    assert set(kinds) == {Clock.MISSING, Clock.RANDOM, Clock.ROUGH}
    assert np.array_equal(frames["clock"] == 0, kinds[frames["receiver"]] == Clock.MISSING)


def test_operators_cover_all_traffic_even_across_the_antimeridian():
    simulation, _, messages = run(replace(SMALL, centre=(50, 179), operators=6, duration_s=1))
    regions = [shapely.geometry.shape(f["geometry"]) for f in simulation.operators["features"]]

    assert len(regions) == 6 and all(region.is_valid for region in regions)
    assert messages["lon"].min() < 0 < messages["lon"].max()
    assert shapely.contains_xy(shapely.union_all(regions), messages["lon"], messages["lat"]).all()


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ("fading=3", "has no 'fading'"),
        ('jamming={"planes":9}', "jamming has no 'planes'"),
        ("liars=2", "liars"),
        ("clocks=good", "clocks"),
        ("hub_receivers=900", "hub is larger"),
    ],
)
def test_a_bad_change_names_its_cause(change, cause):
    with pytest.raises(InputError, match=cause):
        changed(SMALL, [change])


def test_the_detector_and_the_simulator_share_no_code():
    package = Path(skywatch.__file__).parent

    def imports(*patterns):
        sources = [path for pattern in patterns for path in package.glob(f"{pattern}.py")]
        assert sources
        return {m for path in sources for m in re.findall(r"skywatch\.([\w.]+)", path.read_text())}

    detector = imports("base/*", "core/**/*", "offline/*", "offline/files/*")
    assert not [name for name in detector if name.startswith("testbed")]
    own = ("testbed.simulator", "offline.files")
    borrowed = {name for name in imports("testbed/simulator/*") if not name.startswith(own)}
    assert borrowed <= {"base.jit", "base.errors", "core.intake.records", "core.model.sites"}


def test_any_number_of_threads_gives_the_same_run():
    scenario = replace(SCENARIOS["sick"], receivers=40, aircraft=150, duration_s=4, merged=0.1)
    for one, many in zip(Simulation(scenario), Simulation(scenario, threads=3), strict=True):
        for name in ("frames", "messages"):
            rows, others = getattr(one, name), getattr(many, name)
            for field in rows.dtype.names:
                np.testing.assert_array_equal(rows[field], others[field])


def test_hubs_lie_apart_and_differ_in_copies():
    sizes = {"receivers": 3000, "aircraft": 200, "hub_receivers": 600, "hub_aircraft": 200}
    scenario = replace(SCENARIOS["world"], **sizes, copies=1, hubs=2, hub_copies=60, duration_s=3)
    messages = np.concatenate([second.messages for second in Simulation(scenario)])
    at_centre = np.hypot(messages["true_lat"] - 48, messages["true_lon"] - 10) < 6
    assert 0.35 < at_centre.mean() < 0.65
    assert messages["copies"][at_centre].mean() > 2 * messages["copies"][~at_centre].mean()
