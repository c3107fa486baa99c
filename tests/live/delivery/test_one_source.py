"""An area event holds only what one source explains. See journal/one-rule-for-events.md."""

import numpy as np
import pytest

from skywatch.formats.reports import Footprint
from skywatch.formats.steps import encode_step
from skywatch.live.delivery.source import Flights, fit
from tests.live.delivery.airspace import KM_S, Airspace, Disc
from tests.live.delivery.outcomes import BEGAN
from tests.live.delivery.test_area_events import ring
from tests.live.delivery.test_bounds import parked, pulse
from tests.live.delivery.test_editions import indexed
from tests.live.delivery.test_jamming import Sky
from tests.live.delivery.test_open_spells import still_open
from tests.live.delivery.troubled_skies import TroubledSky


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


def test_no_event_is_wider_than_a_transmitter_can_strike():
    sky, random = Airspace(count=2500, across_km=2400), np.random.default_rng(0)
    for place in random.permutation([x + 1j * y for x in range(-2, 3) for y in range(-2, 3)]):
        sky.discs.append(Disc(480 * place, 220))
        sky.run(2.5)
    sky.run(30)
    assert max(each.struck_radius_km for each in sky.going_on()) < 600


@pytest.mark.parametrize("seed", range(9))
def test_random_skies_get_one_true_event_for_each_source(seed):
    assert TroubledSky(seed, seed % 3).broken_promises() == []


def fail(sky, place, effect, seconds):
    """The sound aircraft that is nearest to this place has a fault of its own."""
    row = np.where(sky.effects == "", abs(sky.at - place), np.inf).argmin()
    sky.stuck[row], sky.km_s[row] = True, 0
    sky.discs.append(Disc(sky.at[row], 0.1, effect))
    was_immune, sky.immune[row] = sky.immune[row], False
    sky.run(2.5)
    sky.discs.pop()
    sky.immune[row] = was_immune
    sky.run(seconds)
    return next(each for each in sky.spells[::-1] if int(each.aircraft, 16) == row + 1)


@pytest.mark.parametrize(("effect", "own"), [("spoofed", "no_fix"), ("no_fix", "spoofed")])
@pytest.mark.parametrize("after_s", [0, 40])
def test_a_lone_spell_of_another_effect_neither_joins_renames_nor_renews(effect, own, after_s):
    sky = Airspace(200, 500)
    sky.immune[::4] = True
    sky.discs.append(Disc(0, 150, effect))
    sky.run(2.5 + after_s)
    spell = fail(sky, 0, own, 40)
    (event,) = sky.described()
    assert (spell.effect, spell.area_event, event.renewal) == (own, None, None)
    assert event.kind == ("spoofing" if effect == "spoofed" else "jamming")


def test_faults_in_its_area_do_not_keep_an_event_open():
    sky = Airspace(200, 500)
    sky.discs.append(Disc(0, 150))
    sky.run(60)
    sky.discs.clear()
    stopped = sky.now
    sky.run(20)
    faults = [fail(sky, place, "no_fix", 40) for place in (0, 60, -60j)]
    (event,) = sky.described()
    assert (event.ending, event.spoofed_until) == ("recovered", pytest.approx(stopped, abs=5))
    assert [each.area_event for each in faults] == [None] * 3


def test_victims_that_fly_on_without_a_fix_do_not_hold_a_small_event_open():
    sky, across_km = Airspace(60, 100), np.random.default_rng(1).uniform(-40, 40, 60)
    sky.at, sky.km_s[:], sky.stuck[::2] = -550 + 20 * np.arange(60) + 1j * across_km, KM_S, True
    sky.run(50)
    sky.discs.append(Disc(0, 62))
    sky.run(540)
    assert len(sky.going_on()) == 1
    sky.discs.clear()
    sky.run(300)
    assert [each.ending for each in sky.described()] == ["recovered"]


@pytest.mark.parametrize("seed", range(6))
def test_a_spoofer_that_begins_to_jam_further_out_says_so(seed):
    sky = Airspace(45, 400, seed)
    away_km = np.sort(abs(sky.at))
    sky.discs.append(Disc(0, away_km[8], "spoofed"))
    sky.run(20)
    sky.discs.insert(0, Disc(0, away_km[18]))
    sky.run(10)
    assert [(each.kind, each.renewal) for each in sky.described()] == [("jamming", "jams")]


def test_so_does_one_that_begins_to_within_seconds():
    sky = Sky()
    sky.run(7, ring(8, "opened"))
    sky.lose(10)
    sky.listed[0]["since"] = sky.listed[0]["fix_time"] = sky.now - 2  # it is listed after a while
    sky.run(10)
    assert [(each.kind, each.renewal) for each in sky.described()] == [("jamming", "jams")]


@pytest.mark.parametrize("lasts_s", [12, 30])
def test_a_small_source_that_aircraft_cross_one_by_one_keeps_its_event(lasts_s):
    sky, turns = Airspace(47, 260), np.exp(2.4j * np.arange(22))
    sky.at[22:] += 40 * sky.at[22:] / abs(sky.at[22:])
    sky.km_s[22:], sky.km_s[:22] = 0, KM_S * turns
    sky.at[:6] = 5j * turns[:6]
    aside_km = np.sqrt(15**2 - (KM_S * lasts_s / 2) ** 2)
    sky.at[6:22] = turns[6:] * (1j * aside_km - KM_S * (90 + 35 * np.arange(16)))
    sky.discs.append(Disc(0, 15))
    sky.run(400)
    (event,) = sky.described()
    assert event.state == "opened" and event.aircraft_count >= 14


def unrelated_spoofs(sky, count):
    """Each lasts, and is out in its own way."""
    for number in range(count):
        sky.shifts[number] = 8 * 2**number * np.exp(2.4j * number)
        sky.km_s[number], sky.stuck[number] = 0, True
        sky.discs.append(Disc(sky.at[number], 0.1, "spoofed"))
        sky.run(12.5)


def test_unrelated_spoofs_do_not_become_an_event_when_their_region_falls_silent():
    sky = Airspace(96, 150)
    unrelated_spoofs(sky, 6)
    sky.unheard[:] = True
    sky.run(80)
    sky.unheard[:] = False
    sky.run(20)
    assert len(sky.spells) == 6 and not sky.described()


@pytest.mark.parametrize("is_paused", [False, True])
def test_nor_do_those_that_began_in_a_silence_and_are_all_found_at_its_end(is_paused):
    sky = Airspace(96, 150)
    sky.unheard[:] = True
    if is_paused:  # so there are not even ticks
        sky.take = lambda _: None
    unrelated_spoofs(sky, 5)
    sky.unheard[:], sky.take = False, super(Airspace, sky).take
    sky.run(20)
    assert [each.since for each in sky.spells] == [BEGAN + 74] * 5 and not sky.described()


def test_no_source_is_stated_for_victims_that_no_one_transmitter_reaches():
    def struck_round(*lons):
        lats, east = np.random.default_rng(0).uniform(-1, 1, (2, 20 * len(lons)))
        places = np.c_[50 + lats, np.repeat(lons, 20) + east].tolist()
        return Flights.of(Footprint(struck=places, spared=[]))

    assert fit(struck_round(0, 4)).is_borne_out
    assert not fit(struck_round(0, 20, 40)).is_borne_out


@still_open("event-reads-every-spell")
def test_an_events_details_cost_no_more_as_its_source_pulses_on():
    sky, read = parked(100, 300), []
    for times in 2, 8:
        pulse(sky, times)
        (event,) = sky.going_on()
        read.append(len(indexed(map(encode_step, sky.steps)).spells_of(event.area_event)))
    assert read[1] <= 2 * read[0]
