"""Three clocks must not learn from the suspects that they themselves have placed."""

import pytest

from tests.support.skies import Sky, score, shifted, step, wandering


@pytest.mark.parametrize("seed", [1, 2, 3, 4])
def test_spoofs_on_a_thin_coast_get_no_honest_aircraft_an_incident(seed):
    sky = Sky(seed, 600)
    random = sky.random
    for east in (-80, 0, 80):
        sky.add_receiver(east + random.normal(0, 15), random.normal(0, 15))
    honest = sky.add_traffic(25, 150)
    for _ in range(20):
        place = random.uniform(-150, 150), random.uniform(-50, 50)
        course = wandering(random, *place, random.uniform(60, 220), sky.seconds)
        claim = shifted(course, step(*random.normal(0, 20, 2), random.uniform(100, 200)))
        sky.add_flight(course, alt_m=random.uniform(1.5e3, 10e3), claim=claim)
    result = score(sky)
    assert not result.alerts_of(*honest) and len(result.opened()) >= 16
    assert not any("broadcast altitude" in alert["evidence"] for alert in result.alerts)
