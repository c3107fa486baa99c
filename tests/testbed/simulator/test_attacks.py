from dataclasses import replace

import numpy as np
import pytest

from skywatch.testbed.simulator.earth import apart_m
from skywatch.testbed.simulator.faults import Fault
from skywatch.testbed.simulator.scenario import FAR_AIRPORT, Attack, Jamming, Spoof
from skywatch.testbed.simulator.simulation import START
from tests.support.data import real_data
from tests.testbed.simulator.runs import SMALL, run


def attacked(attack):
    """The first victim's messages before, during and after 30 s of this attack."""
    scenario = replace(SMALL, attacks=(attack,), quiet_s=5, attack_s=30, duration_s=60)
    simulation, _, messages = run(scenario)
    episode = simulation.episodes[0]
    own = messages[messages["aircraft"] == episode.aircraft]
    before, during, after = np.split(own, own["time"].searchsorted([episode.onset, episode.end]))
    assert len(during) > 50 and (during["episode"] == 0).all()
    assert len(after) and (after["episode"] == -1).all() and (after["error_m"] < 750).all()
    return before, during


@pytest.mark.parametrize("km", [1, 20, 200])
def test_a_jump_keeps_its_offset(km):
    before, during = attacked(Attack(Spoof.JUMP, km))

    assert (before["error_m"] < 750).all()
    assert during["error_m"] == pytest.approx(1000 * km, abs=300)


def test_a_drag_grows_at_its_speed():
    _, during = attacked(Attack(Spoof.DRAG, 40))

    assert np.polyfit(during["time"] - START, during["error_m"], 1)[0] == pytest.approx(40, rel=0.1)


def test_a_frozen_claim_stays_put():
    _, during = attacked(Attack(Spoof.FROZEN))

    assert np.ptp(during["lat"]) == np.ptp(during["lon"]) == 0
    assert during["error_m"][0] < 750 < during["error_m"][-1]


def test_a_far_airport_is_circled_slowly_after_its_gap():
    before, during = attacked(replace(FAR_AIRPORT, gap_s=15))
    steps_m = apart_m(during["lat"][1:], during["lon"][1:], during["lat"][:-1], during["lon"][:-1])

    assert during["time"][0] - before["time"][-1] > 15
    assert during["error_m"].min() > 150e3
    assert steps_m / np.diff(during["time"]) == pytest.approx(31, abs=1)


def test_an_aircraft_that_enters_spoofed_was_never_heard_honest():
    before, _ = attacked(Attack(Spoof.JUMP, 20, entering=True))

    assert len(before) == 0


def test_jamming_spoofs_a_region_at_once_as_receivers_fall_silent():
    jamming = Jamming(aircraft=30, after_s=5)
    simulation, frames, messages = run(replace(SMALL, jamming=jamming, quiet_s=5))
    spoofed = messages[messages["episode"] >= 0]
    gone = simulation.faults["receiver"][simulation.faults["kind"] == Fault.DROPOUT]
    still_sending = set(frames["receiver"][frames["server_time"] > START + 25])

    assert [(e.onset, e.jammed) for e in simulation.episodes] == [(START + 10, True)] * 30
    assert np.ptp(spoofed["lat"]) < 0.05
    assert len(gone) == 6 and not still_sending & set(gone)


def test_the_really_spoofed_flight_reappears_far_from_its_route_after_a_gap():
    flight = real_data("flights/noisy_spoofing.json.gz")
    scenario = replace(SMALL, spoofed_flight=flight, receivers=1, aircraft=1, duration_s=4000)
    simulation, _, messages = run(scenario)
    (episode,) = simulation.episodes
    spoofed = messages[messages["episode"] == 0]

    assert episode.end - episode.onset == pytest.approx(23 * 60, abs=60)
    assert spoofed["time"][0] - messages["time"][messages["time"] < episode.onset][-1] > 18 * 60
    assert 150e3 < spoofed["error_m"].min() < spoofed["error_m"].max() < 500e3
    assert messages["error_m"][messages["episode"] < 0].max() < 750


def test_real_routes_are_flown_over_real_sites():
    routes, sites = real_data("flights/switzerland.json.gz"), real_data("locards/sensors.csv")
    simulation, _, messages = run(replace(SMALL, routes=routes, sites=sites, receivers=300))
    listed = np.loadtxt(sites, delimiter=",", skiprows=1, usecols=1)

    assert np.isin(simulation.receivers["lat"], listed).all()
    assert 45 < messages["true_lat"].min() < messages["true_lat"].max() < 49
    assert messages["copies"].mean() > 3
