"""Area events that still hold what their source does not explain. See journal/bugs/."""

import numpy as np

from tests.live.delivery.airspace import Airspace, Disc
from tests.live.delivery.test_open_spells import still_open


@still_open("late-victim-after-event-until")
def test_an_aircraft_that_stops_ads_b_a_minute_after_the_jammer_is_no_victim():
    sky = Airspace()
    sky.discs.append(Disc(0, 100))
    sky.run(40)
    sky.discs.clear()
    sky.run(60)
    (before,) = sky.going_on()
    unstruck = np.flatnonzero(sky._rows["since"] == 0)
    sky.adsb_off[unstruck[abs(sky.at[unstruck]).argmin()]] = True
    sky.run(20)
    assert sky.described()[0].aircraft_count == before.aircraft_count


@still_open("manoeuvres-open-jamming")
def test_trainers_that_mask_their_antennas_now_and_then_are_no_jamming():
    sky, random = Airspace(count=40, across_km=200), np.random.default_rng(0)
    sky.at[:10], sky.km_s[:10] = sky.at[:10] * 0.3, 0
    sky.discs.append(Disc(0, 60, "degraded"))
    periods_s, phases_s = random.uniform(60, 150, 10), random.uniform(0, 150, 10)
    for second in range(0, 400, 5):
        sky.immune[:] = True
        sky.immune[:10] = (second + phases_s) % periods_s > 8
        sky.run(5)
    assert not sky.described()


@still_open("events-merge-without-end")
def test_no_event_is_wider_than_a_transmitter_can_strike():
    sky, random = Airspace(count=2500, across_km=2400), np.random.default_rng(0)
    for place in random.permutation([x + 1j * y for x in range(-2, 3) for y in range(-2, 3)]):
        sky.discs.append(Disc(480 * place, 220))
        sky.run(2.5)
    sky.run(30)
    assert max(each.struck_radius_km for each in sky.going_on()) < 600
