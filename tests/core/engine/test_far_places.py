"""What arrival times can tell apart, where a straight-line fit at the claim does not hold."""

import math

import numpy as np
import pytest

from tests.support import skies as h


def towards(bearing, km):
    return km * math.sin(math.radians(bearing)), km * math.cos(math.radians(bearing))


def alerted(result):
    return {alert["aircraft"] for alert in result.opened()}


def inside_radius(verdicts):
    return [
        h.distance_km(row["sent"].lat, row["sent"].lon, row["true_lat"], row["true_lon"])
        < row["true_radius_km"] + 0.02
        for row in verdicts
        if row["true_lat"] is not None
    ]


@pytest.mark.parametrize("rural", [0, 4])
def test_one_town_cannot_confirm_how_far_away_an_aircraft_is(rural):
    sky = h.Sky(1, 160)
    sky.add_receivers(12, 2)
    sky.add_receivers(rural, 150)
    sky.add_traffic(40, 200)
    victims = []
    for bearing in sky.random.uniform(0, 360, 16):
        course = h.straight(*towards(bearing, 150), bearing, 150, at=130)
        claim = h.shifted(course, h.step(*towards(bearing, -130)))
        victims.append(sky.add_flight(course, claim=claim, start=100, alt_m=6000))
    verdicts = h.score(sky).of(*victims)
    assert len(verdicts) > 1000 and not h.clean(verdicts)


def test_two_clocks_that_stand_together_do_not_overrule_the_crowd():
    sky = h.Sky(1, 180)
    sky.add_receivers(30, 350)
    sky.remove_clocks()
    for east in (0.0, 0.05):
        sky.add_receiver(east, 0).range_km = 380
    sky.add_traffic(50, 300)
    victims = sky.add_traffic(10, 120, start=120)
    for victim in victims:
        victim.claim = h.shifted(victim.course, h.step(*towards(sky.random.uniform(0, 360), 300)))
    assert alerted(h.score(sky)) == {victim.name for victim in victims}


def test_a_declared_error_as_large_as_the_ranges_is_allowed_and_a_larger_one_is_not():
    sky = h.Sky(1, 200)
    sky.add_receivers(8, 10)
    sky.add_traffic(30, 40)
    flights = sky.add_traffic(25, 10, type_code=18, start=50)
    for flight, km in zip(flights, [9.5] * 24 + [25], strict=True):
        offset = h.step(*towards(sky.random.uniform(0, 360), km))
        flight.claim, flight.alt_m = h.shifted(flight.course, offset), 3000
    assert alerted(h.score(sky)) == {flights[-1].name}


def test_the_least_error_is_measured_from_the_claim():
    sky = h.Sky(1, 120)
    sky.add_receivers(30, 350)
    sky.add_traffic(60, 300)
    for ahead_km in [0.64] * 8 + [0.85]:
        course = h.straight(*sky.random.uniform(-150, 150, 2), 0, 240, at=90)
        claim = h.shifted(course, h.step(0, ahead_km))
        furthest = sky.add_flight(course, claim=claim, age_s=0.0, start=40)
    assert alerted(h.score(sky)) == {furthest.name}


def test_a_drag_is_alerted_soon_after_the_least_error_and_one_that_stops_short_never():
    sky = h.Sky(1, 130)
    for receiver in sky.add_receivers(14, 350):
        receiver.noise_ns = 100
    sky.add_traffic(80, 300)
    dragged, stopped = (sky.add_traffic(16, 200, age_s=0.0) for _ in range(2))
    for flights, most_km in (dragged, 9), (stopped, 0.64):
        for flight in flights:
            way = towards(sky.random.uniform(0, 360), 1)
            flight.claim = h.shifted(
                flight.course,
                lambda t, way=way, km=most_km: np.outer(way, np.clip(0.02 * (t - 60), 0, km)),
            )
    result = h.score(sky)
    assert alerted(result) <= {flight.name for flight in dragged}
    out_m = [20 * (alert["issued"] - sky.epoch - 60) for alert in result.opened()]
    assert sum(error_m < 800 for error_m in out_m) >= 10


def test_the_true_radius_holds_an_aircraft_whose_claim_flies_the_other_way():
    sky = h.Sky(1, 100)
    sky.add_receivers(30, 400)
    sky.add_traffic(70, 350)
    victims = []
    for east, north in sky.random.uniform(-250, 250, (10, 2)):
        real, false = (h.straight(east + 20 * n, north, 180 * n, 240, at=50) for n in (0, 1))
        victims.append(
            sky.add_flight(real, claim=lambda t, a=real, b=false: np.where(t < 50, a(t), b(t)))
        )
    inside = inside_radius(h.score(sky).of(*victims))
    assert len(inside) > 500 and np.mean(inside) >= 0.95


def test_a_town_does_not_put_a_distant_aircraft_at_its_own_edge():
    sky = h.Sky(3, 160)
    sky.add_receivers(12, 2)
    sky.add_traffic(40, 100)
    victims = sky.add_traffic(20, 100)
    for victim in victims:
        offset = h.step(*towards(sky.random.uniform(0, 360), 20), 70)
        victim.claim, victim.alt_m = h.shifted(victim.course, offset), 1000
    inside = inside_radius(h.score(sky).of(*victims))
    assert len(inside) > 500 and np.mean(inside) >= 0.95


@pytest.mark.parametrize("off_line_km", [0.1, 1.0])
def test_receivers_in_one_line_do_not_confirm_a_mirror_image(off_line_km):
    sky = h.Sky(1, 160)
    for _ in range(8):
        sky.add_receiver(sky.random.uniform(-1, 1) * off_line_km, sky.random.uniform(-150, 150))
    sky.add_traffic(40, 200)
    victims = []
    for east, north in sky.random.uniform((60, -100), (120, 100), (8, 2)):
        real, image = (h.straight(side * east, north, 0, 200, at=120) for side in (1, -1))
        victims.append(sky.add_flight(real, claim=image, start=80))
    verdicts = h.score(sky).of(*victims)
    assert len(verdicts) > 1000
    assert not h.clean(verdicts)


def test_noisy_receivers_nearly_in_line_take_no_side():
    sky = h.Sky(2, 200)
    for east in np.linspace(-150, 150, 7):
        sky.add_receiver(east, sky.random.normal(0, 2)).noise_ns = 400
    sky.add_traffic(40, 200)
    victims = sky.add_traffic(30, 150, start=80)
    for victim in victims:
        victim.claim = lambda t, course=victim.course: (course(t)[0], -course(t)[1])
    verdicts = [row for row in h.score(sky).of(*victims) if row["sent"].error_km > 20]
    assert all(row["resolution_km"] >= 20 for row in h.clean(verdicts))
    radii = [
        h.distance_km(row["sent"].lat, row["sent"].lon, row["true_lat"], row["true_lon"])
        / row["true_radius_km"]
        for row in verdicts
        if row["true_lat"] is not None
    ]
    assert len(radii) > 500 and np.mean(np.array(radii) > 2) < 0.01


@pytest.mark.parametrize("speed_share", [0.0, 0.4])
def test_a_claim_that_brakes_as_its_clocks_fall_silent_is_not_clean_beyond_its_resolution(
    speed_share,
):
    sky = h.Sky(1, 75)
    for receiver in sky.add_receivers(12, 150):
        receiver.online = 0, 60
    for receiver in sky.add_receivers(3, 100):
        receiver.has_clock = False
    flights = sky.add_traffic(40, 120)
    for flight, since in zip(flights, np.linspace(59, 62, 10), strict=False):
        flight.claim = lambda t, course=flight.course, since=since: course(
            np.minimum(t, since + speed_share * (t - since))
        )
    clean = h.clean([row for row in h.score(sky).verdicts if row["t"] > 63])
    assert sum(row["resolution_km"] < 1 for row in clean) > 200
    assert not [row["t"] for row in clean if row["sent"].error_km > row["resolution_km"]]
