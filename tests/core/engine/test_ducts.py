"""A ducted signal follows the Earth's curve, and so comes a few hundred metres late."""

import math

from tests.support import skies as h


def test_six_clocks_that_hear_through_a_duct_convict_only_a_false_claim():
    def far_off(number):
        east, north = 750 * math.cos(number / 40), 650 * math.sin(number / 40)
        return h.straight(east, north, 0, 120, at=300)

    sky = h.Sky(1, 300)
    for receiver in sky.add_receivers(30, 120):
        receiver.range_km = 170
    sky.add_traffic(40, 110)
    (victim,) = sky.add_traffic(1, 110, claim=far_off(-4), start=120)
    highest = sorted(sky.receivers, key=lambda receiver: -receiver.alt_m)[:6]
    ducted = [sky.add_flight(far_off(number), start=120, duct=highest) for number in range(20)]
    result = h.score(sky)
    assert len(result.of(*ducted)) > 5000
    assert [alert["aircraft"] for alert in result.opened()] == [victim.name]
