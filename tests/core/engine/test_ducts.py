"""A ducted signal follows the Earth's curve, and so comes a few hundred metres late."""

import math

import pytest

from tests.support import skies as h


@pytest.mark.parametrize("clocked", [True, False])
def test_a_duct_convicts_nobody_with_clocks_and_confirms_nothing_without(clocked):
    def far_off(number):
        east, north = 750 * math.cos(number / 40), 650 * math.sin(number / 40)
        return h.straight(east, north, 0, 120, at=300)

    sky = h.Sky(1, 300)
    for receiver in sky.add_receivers(30, 120):
        receiver.range_km, receiver.has_clock = 170, clocked
    sky.add_traffic(40, 110)
    (victim,) = sky.add_traffic(1, 110, claim=far_off(-4), start=120)
    highest = sorted(sky.receivers, key=lambda receiver: -receiver.alt_m)[:6]
    ducted = [sky.add_flight(far_off(number), start=120, duct=highest) for number in range(20)]
    result = h.score(sky)
    assert len(result.of(*ducted)) > 5000
    opened = [alert["aircraft"] for alert in result.opened()]
    assert opened == [victim.name] if clocked else victim.name in opened
    false = [alert for alert in result.alerts if alert["aircraft"] != victim.name]
    assert all(a["confidence"] == "unconfirmed" and "duct" in a["evidence"] for a in false)
