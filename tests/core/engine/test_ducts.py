"""A ducted signal follows the Earth's curve, and so comes a few hundred metres late."""

import math

import pytest

from tests.support import skies as h


def assert_only_the_spoof_is_alerted(clocked, seed, hearers=6, km=750, by="alt_m"):
    def far_off(number):
        east, north = km * math.cos(number / 40), (km - 100) * math.sin(number / 40)
        return h.straight(east, north, 0, 120, at=300)

    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(30, 120):
        receiver.range_km, receiver.has_clock = 170, clocked
    sky.add_traffic(40, 110)
    (victim,) = sky.add_traffic(1, 110, claim=far_off(-4), start=120)
    highest = sorted(sky.receivers, key=lambda receiver: -getattr(receiver, by))[:hearers]
    ducted = [sky.add_flight(far_off(number), start=120, duct=highest) for number in range(20)]
    result = h.score(sky)
    assert len(result.of(*ducted)) > 5000
    opened = [alert["aircraft"] for alert in result.opened()]
    assert opened == [victim.name]


@pytest.mark.parametrize(("clocked", "seed"), [(True, 1), (False, 1), (False, 2), (False, 8)])
def test_a_duct_convicts_nobody(clocked, seed):
    assert_only_the_spoof_is_alerted(clocked, seed)


def test_nor_does_one_from_just_beyond_the_horizon():
    assert_only_the_spoof_is_alerted(False, 1, hearers=10, km=600)


@pytest.mark.xfail(reason="duct-without-clocks", strict=True, raises=AssertionError)
def test_nor_one_that_reaches_just_the_nearest_receivers():
    assert_only_the_spoof_is_alerted(False, 2, hearers=8, km=600, by="lon")


def test_a_low_aircraft_that_claims_to_cruise_far_away_does_not_pass_for_ducted():
    sky = h.Sky(2, 180)
    sky.add_receivers(80, 200)
    sky.remove_clocks()
    sky.add_traffic(30, 200)
    for east, north in sky.random.uniform(-150, 150, (20, 2)):
        course = h.straight(east, north, 0, 200, at=120)
        claim = h.shifted(course, h.step(800, 0))
        sky.add_flight(course, claim=claim, alt_m=500, alt_error_m=lambda _: 10_000, start=120)
    assert len(h.score(sky).opened()) >= 11  # the rest fit no rival at their claimed height
