"""A ducted signal follows the Earth's curve, and so comes a few hundred metres late."""

import math

import pytest

from tests.support import skies as h

LEAKS = pytest.mark.xfail(reason="duct-without-clocks", strict=True)


@pytest.mark.parametrize(
    ("clocked", "seed"), [(True, 1), (False, 1), (False, 2), pytest.param(False, 8, marks=LEAKS)]
)
def test_a_duct_convicts_nobody(clocked, seed):
    def far_off(number):
        east, north = 750 * math.cos(number / 40), 650 * math.sin(number / 40)
        return h.straight(east, north, 0, 120, at=300)

    sky = h.Sky(seed, 300)
    for receiver in sky.add_receivers(30, 120):
        receiver.range_km, receiver.has_clock = 170, clocked
    sky.add_traffic(40, 110)
    (victim,) = sky.add_traffic(1, 110, claim=far_off(-4), start=120)
    highest = sorted(sky.receivers, key=lambda receiver: -receiver.alt_m)[:6]
    ducted = [sky.add_flight(far_off(number), start=120, duct=highest) for number in range(20)]
    result = h.score(sky)
    assert len(result.of(*ducted)) > 5000
    opened = [alert["aircraft"] for alert in result.opened()]
    assert opened == [victim.name]
