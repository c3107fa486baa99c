"""A ducted signal follows the Earth's curve, and so comes a few hundred metres late."""

import math
from functools import partial

import pytest

from tests.core.engine.fingerprint.test_evidence import Crowd
from tests.core.engine.stage import cruise
from tests.core.engine.test_repeats import assert_alike
from tests.core.engine.test_witnesses import is_only_unconfirmed
from tests.support import skies as h


def ducted(clocked, seed, hearers=6, km=750, by="alt_m"):
    def far_off(number):
        east, north = km * math.cos(number / 40), (km - 100) * math.sin(number / 40)
        return h.straight(east, north, 0, 120, at=300)

    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(30, 120):
        receiver.range_km, receiver.has_clock = 170, clocked
    sky.add_traffic(40, 110)
    (victim,) = sky.add_traffic(1, 110, claim=far_off(-4), start=120)
    highest = sorted(sky.receivers, key=lambda receiver: -getattr(receiver, by))[:hearers]
    honest = [sky.add_flight(far_off(number), start=120, duct=highest) for number in range(20)]
    result = h.score(sky)
    assert len(result.of(*honest)) > 5000
    return result, victim


def assert_only_the_spoof_is_alerted(*world, **options):
    result, victim = ducted(*world, **options)
    assert [alert["aircraft"] for alert in result.opened()] == [victim.name]


@pytest.mark.parametrize(("clocked", "seed"), [(True, 1), (False, 1), (False, 2), (False, 8)])
def test_a_duct_convicts_nobody(clocked, seed):
    assert_only_the_spoof_is_alerted(clocked, seed)


def test_nor_does_one_from_just_beyond_the_horizon():
    assert_only_the_spoof_is_alerted(False, 1, hearers=10, km=600)


def test_one_that_reaches_just_the_nearest_receivers_confirms_nothing():
    result, victim = ducted(False, 2, hearers=8, km=600, by="lon")
    assert result.alerts_of(victim)
    assert all(a["confidence"] == "unconfirmed" and "duct" in a["evidence"] for a in result.alerts)


class Ducted(Crowd):
    """A duct brings every signal down at one place, from where it spreads as usual."""

    def send(self, t, claim, _truth, by):
        super().send(t, claim, cruise(t, 500), by)


def test_such_a_duct_can_send_just_what_a_spoofed_aircraft_among_its_hearers_does():
    far = partial(cruise, east_km=1200)
    duct, spoof = Ducted().fly(0, 40, far, far), Crowd().fly(0, 40, far, lambda t: cruise(t, 500))
    assert_alike(duct, spoof)
    duct.run()
    assert is_only_unconfirmed(duct, "a duct")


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
