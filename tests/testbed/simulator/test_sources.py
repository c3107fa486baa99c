"""Jammers and spoofers on the ground, and what looks like them."""

import json
from collections import Counter, defaultdict
from dataclasses import replace

import numpy as np
import pytest
import rs1090

from skywatch.testbed.simulator.earth import apart_m, east_north_m
from skywatch.testbed.simulator.scenario import Attack, Scenario, Source, Spoof
from skywatch.testbed.simulator.simulation import START
from tests.testbed.simulator.runs import run, skywatch

SKY = Scenario(receivers=2, town_km=4, aircraft=600, duration_s=40, other_frames=0, twins=0)
ON = ((10.0, 1e9),)


def spells_of(*sources, **changes):
    simulation = run(replace(SKY, sources=sources, **changes)).simulation
    return simulation.spells


def places(spells):
    lat, lon, alt_m = np.array([(each.lat, each.lon, each.alt_m) for each in spells]).T
    return *east_north_m(*SKY.centre, lat, lon), alt_m


def test_more_power_strikes_further_but_not_beyond_the_horizon():
    weak, strong = (places(spells_of(Source(reach_km=km, on_s=ON))) for km in (60, 3000))
    assert 3 < len(weak[0]) < len(strong[0]) / 2 and np.median(np.hypot(*weak[:2])) < 90e3
    assert (np.hypot(*strong[:2]) < 4600 * np.sqrt(strong[2]) + 110e3).all()


def test_a_beam_strikes_mostly_ahead_of_it():
    east_m, _, _ = places(spells_of(Source(reach_km=300, beam_deg=70, bearing_deg=90, on_s=ON)))
    assert (east_m > 100e3).sum() > 10 + 4 * (east_m < -100e3).sum()


def test_most_victims_recover_soon_after_it_stops_and_are_struck_again_when_it_resumes():
    source = Source(reach_km=1000, on_s=((0, 10), (130, 1e9)))
    lost = [each for each in spells_of(source, duration_s=140) if each.effect == "no_fix"]
    first = [each for each in lost if each.since == START and not each.landed]
    assert len(first) > 100 and all(each.from_the_start for each in first)
    recovered = {each.aircraft for each in first if each.until}
    assert 0.55 < len(recovered) / len(first) < 0.85
    again = {each.aircraft for each in lost if 130 <= each.since - START < 135}
    assert len(again & recovered) > 0.7 * len(recovered)
    assert not any(10 < each.since - START < 130 for each in lost)


def test_each_victim_is_put_down_to_the_source_that_struck_it():
    spoofer = Source(200, 0, 40, ON, attack=Attack(Spoof.JUMP, 20))
    simulation, _, messages = run(replace(SKY, sources=(Source(-200, 0, 40, ON), spoofer)))
    for number, source in enumerate(simulation.sources):
        own = np.array(
            [(each.lat, each.lon) for each in simulation.spells if each.source == number]
        )
        assert np.median(apart_m(source.lat, source.lon, *own.T)) < 180e3
    spoofed = [each for each in simulation.spells if each.effect == "spoofed"]
    assert {each.source for each in spoofed} == {1}
    assert {each.aircraft for each in spoofed} == {
        *messages["aircraft"][messages["error_m"] > 15e3]
    }


def said(frames):
    """What rs1090 reads in each aircraft's frames: their kinds, NICs and NACps."""
    told = defaultdict(Counter)
    for data, length in {(bytes(d), n) for d, n in frames[["data", "length"]].tolist()}:
        frame = rs1090.decode(data[:length].hex())
        poor = frame.get("NACp", 9) < 8 or 13 <= frame.get("tc", 0) <= 18
        told[int(frame["icao24"], 16)].update([frame["df"], "poor" if poor else "good"])
    return told


def test_the_frames_say_what_the_true_spells_do():
    scenario = Scenario(
        receivers=6, copies=20, aircraft=150, duration_s=40, quiet_s=0, twins=0, other_frames=0
    )
    troubles = {"gps_failures_per_hour": 20, "switch_offs_per_hour": 10, "formations": 1}
    simulation, frames, messages = run(replace(scenario, all_frames=True, **troubles))
    late = frames["server_time"] > START + 30
    heard, steady = said(frames[late]), defaultdict(set)
    for each in simulation.spells:
        if each.since < START + 14 and each.until is None and heard[each.aircraft]:
            steady[each.effect].add(each.aircraft)
    assert all(len(steady[effect]) > 1 for effect in ("adsb_off", "no_fix", "degraded"))
    assert all(heard[each].keys() == {"11", "good"} for each in steady["adsb_off"])
    assert all(heard[each]["poor"] for each in steady["degraded"] | steady["no_fix"])
    placed = messages[(messages["time"] > START + 15) & ~np.isnan(messages["lat"])]
    assert not {*placed["aircraft"]} & (steady["no_fix"] | steady["adsb_off"])


def test_a_formation_stays_together_and_switches_off_together():
    simulation = run(replace(SKY, aircraft=30, formations=1, quiet_s=30, duration_s=99)).simulation
    spells = simulation.spells
    assert len(spells) >= 3 and {each.effect for each in spells} == {"adsb_off"}
    assert np.ptp([each.since for each in spells]) < 3 and np.ptp(places(spells)[0]) < 4000


def test_poor_transponders_are_no_spell():
    simulation, _, messages = run(replace(SKY, poor_transponders=0.5, duration_s=3))
    assert np.isin(messages["body"] >> 51, range(13, 19)).mean() == pytest.approx(0.4, abs=0.07)
    assert not simulation.spells


def test_the_truth_is_saved(tmp_path):
    changes = "receivers=5", "aircraft=60", "duration_s=5", 'sources=[{"on_s":[[0,60]]}]'
    skywatch("simulate", "sources", "--out", tmp_path, *(f"--set={each}" for each in changes))
    saved = json.loads((tmp_path / "truth" / "run.json").read_text())
    assert saved["sources"] == [
        {"lat": 48, "lon": 10, "on": [[START, START + 60]], "spoofs": False}
    ]
    assert {each["source"] for each in saved["spells"]} >= {0}
