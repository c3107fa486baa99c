"""Errors that many ranges share, and that no number of messages averages away.

The skies come from a generator that uses none of Skywatch's code, and go through `skywatch score`.
"""

from dataclasses import replace

import numpy as np
import pytest

from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from skywatch.testbed.simulator.simulation import Simulation
from tests.support import skies as h


def assert_no_incident(sky, clean_share=0.5):
    result = h.score(sky)
    assert [result.describe(alert) for alert in result.opened()] == []
    assert len(h.clean(result.verdicts)) > clean_share * len(result.verdicts)
    return result


def add_stack(sky, north_km, count, low_m, high_m):
    for _ in range(count):
        east, north = sky.random.uniform(-30, 30, 2)
        course = h.circle(east, north_km + north, 8, 120, sky.random.uniform(0, 7))
        sky.add_flight(course, alt_m=sky.random.uniform(low_m, high_m))


def misplace(receiver, km):
    receiver.listed = receiver.lat + km / h.KM_PER_DEGREE, receiver.lon


def test_warm_air_over_a_city_opens_no_incident():
    sky = h.Sky(10, 300)
    sky.add_receivers(30, 30)
    for flight in sky.add_traffic(60, 70):
        flight.alt_m = sky.random.uniform(10_000, 12_000)
        flight.alt_error_m = lambda _, alt_m=flight.alt_m: -0.08 * alt_m
    assert_no_incident(sky)


def test_an_aircraft_with_no_altitude_is_judged_by_its_position_alone():
    sky = h.Sky(1, 150)
    sky.add_receivers(30, 100)
    sky.add_traffic(40, 100)
    *blank, spoofed = sky.add_traffic(13, 50, start=40, has_altitude=False)
    spoofed.claim = h.shifted(spoofed.course, h.step(3, 0))
    for flight in (*blank, spoofed):
        flight.alt_m = sky.random.uniform(12_000, 13_700)
    result = h.score(sky)
    assert [alert["aircraft"] for alert in result.opened()] == [spoofed.name]
    assert len(h.clean(result.of(*blank))) > 0.9 * len(result.of(*blank))


def test_sites_rounded_to_two_decimals_open_no_incident():
    sky = h.Sky(4, 300)
    sky.add_receivers(90, 1200)
    sky.add_traffic(180, 1200)
    for receiver in sky.receivers:
        receiver.listed = round(receiver.lat, 2), round(receiver.lon, 2)
    assert_no_incident(sky)


@pytest.mark.parametrize(("seed", "km"), [(1, 1.2), (1, 3.0), (5, -2), (0, -5)])
def test_a_clock_is_not_trusted_away_from_the_traffic_that_hid_its_wrong_site(seed, km):
    sky = h.Sky(seed, 300)
    misplace(sky.add_receiver(0, 0), km)
    sky.add_receiver(40, -60)
    for _ in range(6):
        sky.add_receiver(sky.random.uniform(-150, 150), sky.random.uniform(120, 300))
    add_stack(sky, 170, 8, 5000, 8000)
    sky.add_flight(h.straight(0, 8, 180, 70, at=60), start=60, alt_m=700)
    assert_no_incident(sky)


@pytest.mark.parametrize("km", [1.2, 3.0])
def test_two_groups_of_clocks_that_one_wrong_site_ties_together_convict_nobody(km):
    sky = h.Sky(1, 300)
    bridge = sky.add_receiver(0, 0)
    bridge.range_km = 380
    misplace(bridge, km)
    for side in (-1, 1):
        for _ in range(4):
            sky.add_receiver(sky.random.uniform(-100, 100), side * sky.random.uniform(180, 280))
        add_stack(sky, side * 220, 6, 4000, 6000)
    sky.add_flight(h.straight(0, 8, 90, 230, at=60), start=90, alt_m=11_000)
    assert_no_incident(sky)


def chain(seed, wrong_km):
    sky = h.Sky(seed, 300)
    for _ in range(10):
        sky.add_receiver(sky.random.uniform(-30, 30), sky.random.uniform(-600, 600))
    for _ in range(25):
        east, north = sky.random.normal(0, 60), sky.random.uniform(-600, 600)
        heading = sky.random.choice([0, 180]) + sky.random.normal(0, 10)
        course = h.straight(east, north, heading, 230, at=150)
        sky.add_flight(course, alt_m=sky.random.uniform(3000, 12_000))
    misplace(sky.receivers[0], wrong_km)
    return sky


@pytest.mark.parametrize(("seed", "km"), [(14, 8), (16, 8), (1, 20), (43, 3)])
def test_a_site_far_out_on_a_chain_of_receivers_opens_no_incident(seed, km):
    assert_no_incident(chain(seed, km), clean_share=0.2)


def test_a_wrong_site_that_leads_its_neighbours_astray_opens_no_incident():
    for seed, km in (49, 8), (51, 3):
        assert_no_incident(chain(seed, km), clean_share=0.2)


def test_old_positions_on_an_airway_off_a_coast_open_no_incident():
    sky = h.Sky(1, 140)
    for _ in range(24):
        sky.add_receiver(250 + sky.random.uniform(-10, 10), sky.random.uniform(-200, 200))
    for number in range(20):
        course = h.straight(0, sky.random.uniform(-60, 60), 180 * (number % 2), 240, at=40)
        alt_m, age_s = sky.random.uniform(9000, 12_000), sky.random.uniform(1.2, 1.75)
        sky.add_flight(course, alt_m=alt_m, age_s=age_s)
    assert_no_incident(sky, clean_share=0.2)


def test_one_airway_moves_no_site_to_its_mirror_image():
    sky = h.Sky(2, 420)
    for _ in range(10):
        sky.add_receiver(sky.random.uniform(-120, 120), sky.random.uniform(-300, 300))
    corners = [(east, north) for east in (-265, 265) for north in (-110, 110)]
    for east, north in corners * 3:
        far = sky.add_receiver(
            *(sky.random.uniform((-20, -40), (20, 40)) + np.array((east, north)))
        )
        far.range_km, far.noise_ns = 400, 300
    for number in range(20):
        course = h.straight(0, sky.random.uniform(-400, 400), 180 * (number % 2), 240, at=180)
        sky.add_flight(course, alt_m=sky.random.uniform(9000, 12_000))
    for east, north in corners:
        sky.add_flight(h.straight(1.1 * east, north, 0, 70, at=360), start=360, alt_m=900)
    assert_no_incident(sky)


def test_sites_with_a_wrong_sign_are_named_and_accuse_nobody():
    sky = h.Sky(1, 60, lat=40.0, lon=-100.0)
    sky.add_receivers(15, 250)
    sky.add_traffic(30, 250)
    for north_km, signs in ((700, (1, -1)), (-700, (-1, 1))):
        for east, north in sky.random.uniform(-60, 60, (3, 2)):
            remote = sky.add_receiver(east, north_km + north)
            remote.listed = signs[0] * remote.lat, signs[1] * remote.lon
        for flight in sky.add_traffic(10, 120):
            flight.course = h.shifted(flight.course, h.step(0, north_km))
    output = " ".join(assert_no_incident(sky, clean_share=0.3).output.split())
    assert "6 of 21 receivers set aside (rx15," in output and "wrong sign" in output


@pytest.mark.parametrize("km", [60, 110, 150])
def test_a_group_that_could_teach_the_clocks_its_offset_is_not_confirmed_by_them(km):
    """At 150 km the survey finds the offset, so only the others need the clocks to be doubted."""
    sky = h.Sky(1, 100)
    sky.add_receivers(20, 200)
    for number in range(8):
        course = h.straight(*sky.random.uniform(-2, 2, 2), 90, 220, at=120)
        sky.add_flight(course, claim=h.shifted(course, h.step(0, km)), alt_m=9000 + 300 * number)
    newcomer = sky.add_flight(h.straight(0, 100, 0, 220, at=60), start=60)
    result = h.score(sky)
    group = sky.flights[:8]
    assert not h.clean(result.of(*group)) and len(result.alerts_of(*group, state="opened")) == 8
    assert result.of(newcomer) and not result.alerts_of(newcomer)


def test_clocks_that_follow_a_slow_drag_of_a_stack_say_how_far_they_could_be_out():
    sky = h.Sky(1, 1200)
    sky.add_receivers(5, 200)
    for number in range(20):
        sky.add_flight(h.circle(*sky.random.uniform(-170, 170, 2), 50, 230, number), end=100)
    for number in range(6):
        course = h.circle(*sky.random.uniform(-8, 8, 2), 6, 110, number)
        claim = h.shifted(course, lambda t: (0.004 * np.maximum(t - 120, 0), 0 * t))
        sky.add_flight(course, claim=claim, alt_m=5000 + 300 * number)
    clean = h.clean(h.score(sky).verdicts)
    assert clean and all(row["sent"].error_km < 2 * row["resolution_km"] for row in clean)


def test_sites_that_are_all_blurred_at_random_open_no_incident():
    sky = h.Sky(2, 300)
    sky.add_receivers(90, 1200)
    sky.add_traffic(180, 1200)
    for receiver in sky.receivers:
        north, east = sky.random.uniform(-0.005, 0.005, 2)
        receiver.listed = receiver.lat + north, receiver.lon + east
    assert_no_incident(sky)


def blur(sky, km):
    for receiver in sky.receivers:
        north_km, east_km = sky.random.normal(0, 1, 2) * km
        receiver.listed = receiver.lat + north_km / 111.2, receiver.lon + east_km / 74.4


def towns(seed, blur_km):
    sky = h.Sky(seed, 200)
    for town in (60, 10), (125, -25), (-75, -45):
        for _ in range(5):
            sky.add_receiver(*(np.array(town) + sky.random.normal(0, 4, 2)))
    blur(sky, blur_km)
    sky.add_traffic(40, 200)
    return sky


def test_thin_networks_whose_every_site_is_over_a_kilometre_out_open_no_incident():
    blur(sky := chain(102, 0), 1.0)
    assert_no_incident(sky, clean_share=0.2)
    assert_no_incident(towns(105, 1.0))


@pytest.mark.parametrize("seed", [5, 12])
def test_towns_whose_blurred_sites_are_fitted_to_each_other_open_no_incident(seed):
    sky = towns(seed, 0.2)
    spoofed = sky.add_flight(h.straight(20, -20, 0, 200, at=150), start=120)
    spoofed.claim = h.shifted(spoofed.course, h.step(3, 0))
    result = h.score(sky)
    assert [alert["aircraft"] for alert in result.opened()] == [spoofed.name]
    assert len(h.clean(result.verdicts)) > 0.5 * len(result.verdicts)


def high_city(seed, listed_alt_m):
    sky = h.Sky(seed, 200)
    for receiver in sky.add_receivers(10, 200) + sky.add_receivers(15, 25):
        receiver.alt_m = 1650 + sky.random.uniform(5, 100)
        receiver.listed_alt_m = listed_alt_m(receiver.alt_m, sky.random.random())
    sky.add_traffic(25, 200)
    sky.add_traffic(5, 25)
    for _ in range(15):
        course = h.straight(*sky.random.uniform(-20, 20, 2), sky.random.uniform(0, 360), 80, 100)
        sky.add_flight(course, alt_m=1650 + sky.random.uniform(500, 3000))
    return sky


@pytest.mark.parametrize("share", [0.6, 1.0])
def test_heights_typed_in_feet_open_no_incident(share):
    assert_no_incident(high_city(1, lambda alt_m, draw: alt_m / 0.3048 if draw < share else alt_m))


def test_a_high_city_listed_at_sea_level_opens_no_incident():
    for seed in 11, 8, 1:
        assert_no_incident(high_city(seed, lambda *_: 10.0))


@pytest.mark.parametrize(("step_s", "noise_s"), [(2e-5, 0), (0, 2e-6), (0, 2e-5)])
def test_clocks_that_all_go_wrong_at_once_convict_nobody(step_s, noise_s):
    sky = h.Sky(1, 130)
    for receiver in sky.add_receivers(20, 200):
        own_s = sky.random.normal(0, step_s)
        receiver.clock_fault = lambda t, s=own_s: (t > 100) * sky.random.normal(s, noise_s, len(t))
    sky.add_traffic(40, 200)
    assert_no_incident(sky)


@pytest.mark.parametrize("km", [4, 20])
def test_clocks_are_learned_from_the_few_honest_aircraft_among_many_offsets(km):
    sky = h.Sky(1, 60)
    sky.add_receivers(25, 200)
    spoofed = sky.add_traffic(40, 180)[:30]
    for flight, turn in zip(spoofed, sky.random.uniform(0, 7, 30), strict=True):
        flight.claim = h.shifted(flight.course, h.step(km * np.cos(turn), km * np.sin(turn)))
    opened = h.score(sky).opened()
    assert {alert["aircraft"] for alert in opened} == {flight.name for flight in spoofed}


def test_clocks_do_not_wait_for_a_survey_that_spoofed_aircraft_spoil():
    sky = h.Sky(1, 30)
    sky.add_receivers(25, 200)
    spoofed = sky.add_traffic(40, 180)[:12]
    for flight, turn in zip(spoofed, sky.random.uniform(0, 7, 12), strict=True):
        flight.claim = h.shifted(flight.course, h.step(20 * np.cos(turn), 20 * np.sin(turn)))
    opened = h.score(sky).opened()
    assert {alert["aircraft"] for alert in opened} == {flight.name for flight in spoofed}
    assert max(alert["issued"] for alert in opened) - sky.epoch < 14


@pytest.mark.parametrize("km", [3, 150])
def test_aircraft_that_are_spoofed_from_the_start_are_not_taken_for_wrong_sites(km):
    sky = h.Sky(1, 100)
    sky.add_receivers(16, 70)
    honest = sky.add_traffic(40, 120)
    for other in sky.add_traffic(20, 120):
        other.claim = h.shifted(other.course, h.step(*sky.random.uniform(-km, km, 2)))
    late = [row for row in h.score(sky).of(*honest) if row["t"] > 70]
    assert len(h.clean(late)) > 0.9 * len(late)
    assert np.median([row["resolution_km"] for row in h.clean(late)]) < 1.0


def test_clocks_that_warm_air_has_bent_convict_no_distant_aircraft():
    simulation = Simulation(
        replace(SCENARIOS["warm-city"], seed=1000, world_seed=1000, other_frames=0.5)
    )
    pipeline = Pipeline(Model.blank(make_sites(*simulation.listed)))
    outcomes = pipeline.run(second.frames for second in simulation)
    opened = [each for o in outcomes for each in o.incidents if each.state == "opened"]
    assert len(opened) > 20
    for change in opened:
        episodes = [e for e in simulation.episodes if e.aircraft == int(change.aircraft, 16)]
        assert any(e.onset < change.time < e.end + 30 for e in episodes), change


def far_traffic(seed, half_km):
    """Sixteen sites close together, and forty aircraft on one side of them."""
    sky = h.Sky(seed, 60)
    sky.add_receivers(16, half_km)
    for _ in range(40):
        east, north, heading = sky.random.uniform((65, -100, 0), (265, 100, 360))
        sky.add_flight(h.straight(east, north, heading, 230, 50))
    return sky


@pytest.mark.parametrize("km", [100, 200])
def test_an_offset_that_throws_every_claim_far_from_the_receivers_is_found(km):
    sky = far_traffic(1, 40)
    for flight in sky.flights:
        flight.claim = h.shifted(flight.course, h.step(km, 0))
    assert len(h.score(sky).opened()) == 40


@pytest.mark.parametrize("seed", [4, 5])
def test_a_town_whose_sites_are_scrambled_is_not_taken_for_such_an_offset(seed):
    sky = far_traffic(seed, 5)
    blur(sky, 5.0)
    result = h.score(sky)
    assert result.verdicts and not result.opened()
