"""Area events as an operator meets them, in skies that move."""

import numpy as np
import pytest

from skywatch.formats.reports import Account
from skywatch.formats.steps import encode_step
from skywatch.live.airspace.chart import Chart
from skywatch.live.delivery import watch
from skywatch.live.delivery.dispatch import Dispatcher
from skywatch.live.gateway.reports.report import make_report
from skywatch.live.gateway.searches import Search
from skywatch.offline.dispatching import BothLoops
from tests.live.delivery.airspace import KM_S, STEP_S, Airspace, Disc
from tests.live.delivery.outcomes import BEGAN, outcome
from tests.live.delivery.test_area_events import ring
from tests.live.delivery.test_editions import indexed

EFFECTS = "no_fix", "spoofed", "degraded"


@pytest.mark.parametrize("effect", EFFECTS)
@pytest.mark.parametrize("later_s", [0, 60])
def test_a_second_source_beyond_clean_traffic_is_an_event_of_its_own(effect, later_s):
    sky = Airspace()
    sky.discs.append(Disc(100, 130, effect))
    sky.run(later_s)
    sky.discs.append(Disc(-220, 70, effect))
    sky.run(60)
    radii_km = sorted(each.struck_radius_km for each in sky.described())
    assert radii_km == [pytest.approx(70, abs=15), pytest.approx(130, abs=15)]
    assert [each.event.state for each in sky.notices if not each.repeat] == ["opened"] * 2
    assert all(each.area_event for each in sky.spells if each.since < sky.now - 15)


@pytest.mark.parametrize("effect", EFFECTS)
def test_a_mark_covers_later_victims_and_lapses_when_the_source_resumes(effect):
    sky = Airspace(300, 600)
    sky.discs.append(disc := Disc(0, 130, effect))
    sky.stuck[::20] = True  # or an event of spoofing would end with its last incident
    sky.run(150)
    (event,) = sky.described()
    assert event.renewed is None and event.aircraft_count > sky.notices[0].event.aircraft_count
    assert all(d.alert.area_event for step in sky.steps for d in step.deliveries)
    sky.discs.clear()
    sky.run(65)
    sky.discs.append(disc)
    sky.run(10)
    (event,) = sky.described()
    assert (event.renewal, event.renewed) == ("resumed", pytest.approx(sky.now, abs=8))


@pytest.mark.parametrize(("on_s", "off_s"), [(30, 10), (10, 10), (5, 15)])
def test_a_source_that_pulses_is_one_event_under_one_mark(on_s, off_s):
    sky = Airspace(60, 400)
    for _ in range(240 // (on_s + off_s)):
        sky.discs.append(Disc(0, 110))
        sky.run(on_s)
        stopped = sky.now
        sky.discs.clear()
        sky.run(off_s)
    sky.run(120)
    (event,) = sky.described()
    assert (event.ending, event.renewed) == ("recovered", None)
    assert event.spoofed_until == pytest.approx(stopped, abs=5)


def test_a_mark_lapses_when_the_source_is_turned_up():
    sky = Airspace(300, 600)
    sky.discs.append(disc := Disc(0, 80))
    sky.run(60)
    disc.radius_km = 160
    sky.run(10)
    assert [each.renewal for each in sky.described()] == ["grew"]


def test_a_mark_lapses_when_as_many_again_are_struck_in_the_same_area():
    sky = Airspace(300, 600)
    sky.immune[100:] = True
    sky.discs.append(Disc(0, 150))
    sky.run(60)
    sky.immune[:] = False
    sky.run(10)
    assert [each.renewal for each in sky.described()] == ["grew"]


def test_a_mark_lapses_when_the_source_moves():
    sky = Airspace(300, 500)
    sky.discs.append(disc := Disc(-100, 60))
    for _ in range(50):
        disc.middle += 4
        sky.run(10)
    (event,) = sky.described()
    assert event.renewal in ("moved", "grew") and event.struck_lon > 4.5


def test_a_jam_that_is_under_way_when_listening_begins_is_an_event():
    sky = Airspace(400, 900, discs=[Disc(0, 160)])
    (event,) = (each.event for each in sky.notices if not each.repeat)
    assert event.no_fix_count > 0.9 * (sky.effects == "no_fix").sum() > 30
    assert (event.kind, event.struck_radius_km) == ("jamming", pytest.approx(160, abs=20))


def test_aircraft_that_only_degrade_are_an_event_of_jamming():
    sky = Airspace(300, 600)
    sky.discs.append(Disc(0, 200, "degraded"))
    sky.run(10)
    (event,) = sky.described()
    assert (event.kind, event.no_fix_count, event.opened) == (
        "jamming",
        0,
        pytest.approx(sky.now, abs=5),
    )
    assert event.degraded_count == (sky.effects == "degraded").sum() > 100


def test_a_formation_that_switches_adsb_off_has_spells_only_in_an_event_that_others_open():
    sky = Airspace(100, 400)
    sky.at[:8], sky.km_s[:8], sky.adsb_off[:4] = 0.4 * np.arange(8), KM_S, True
    sky.run(60)
    assert not sky.notices and not sky.spells
    sky.discs.append(Disc(0, 100))
    sky.adsb_off[4:8] = True
    sky.run(20)
    (event,) = sky.described()
    named = {int(each.aircraft, 16) for each in sky.spells if each.area_event == event.area_event}
    assert named & {*range(1, 9)} == {5, 6, 7, 8}


def test_a_formation_that_loses_its_fix_together_is_no_event():
    sky = Airspace(100, 400)
    sky.at[:6], sky.km_s[:6] = 0.3 * np.arange(6), KM_S
    sky.stuck[:6] = True
    sky.discs.append(Disc(1, 2))
    sky.run(30)
    assert len(sky.spells) == 6 and not sky.notices


@pytest.mark.parametrize("effect", ["no_fix", "spoofed"])
def test_a_victim_that_stays_wrong_neither_keeps_its_event_open_nor_widens_it(effect):
    sky = Airspace(150, 500)
    sky.at[:3], sky.stuck[:3] = 0, True
    sky.discs.append(Disc(0, 60, effect))
    sky.run(20)
    sky.discs.clear()
    stopped = sky.now
    sky.run(120)
    (event,) = sky.described()
    assert (event.ending, event.spoofed_until) == ("recovered", pytest.approx(stopped, abs=3))
    sky.run(300)
    spells = [each for each in sky.spells if each.area_event == event.area_event]
    assert sum(not each.ending for each in spells) == 3 and sky.described() == [event]
    report = make_report(event, spells, Account(""), "west", Chart({}))
    assert report["area"]["radius_km"] < 65 and report["until"] == event.spoofed_until


def test_a_source_over_one_thin_airway_stays_one_event_between_its_victims():
    sky = Airspace(14, 100)
    sky.at, sky.km_s[:] = np.append([0, 10j, -10j], -45.0 * np.arange(2, 13)), KM_S
    sky.discs.append(Disc(0, 15))
    sky.run(1200)
    (event,) = sky.described()
    assert (event.state, event.aircraft_count) == ("opened", 8)


def told(sky):
    return [(each.event, each.seqs) for each in sky.notices], sky.spells


def test_two_faint_sources_that_come_on_together_are_parted_by_the_clean_traffic_between():
    sky = Airspace(300, 800)
    sky.immune[100:] = True
    sky.discs += Disc(-200, 160), Disc(200, 160)
    sky.run(60)
    west, east = sorted(sky.described(), key=lambda each: each.struck_lon)
    assert west.struck_lon < 3 and east.struck_lon > 7
    assert west.aircraft_count + east.aircraft_count >= (sky.effects != "").sum() > 20


@pytest.mark.parametrize("effect", EFFECTS)
def test_two_sources_get_their_own_events_and_marks_when_clean_traffic_comes_between(effect):
    sky = Airspace(400, 800)
    sky.km_s[:], places = 0, sky.at.copy()
    discs = Disc(-200, 110, effect), Disc(200, 110, effect)
    is_struck = np.min([abs(places - each.middle) for each in discs], axis=0) < 110
    sky.unheard = ~is_struck
    sky.run(150)
    sky.discs += discs
    sky.run(30)
    (shared,) = sky.described()
    sky.unheard[:] = False
    sky.run(20)
    sky.fail_over()
    sky.run(20)
    events = sky.described()
    assert events[0].area_event == shared.area_event and events[0].renewed is None
    assert [each.event.area_event for each in sky.notices if not each.repeat] == [
        each.area_event for each in events
    ]
    tables = indexed(map(encode_step, sky.steps))
    for event in events:
        own = {int(e.aircraft, 16) - 1 for e in sky.spells if e.area_event == event.area_event}
        assert own == {*np.flatnonzero(is_struck & ((places.real > 0) == (event.struck_lon > 5)))}
        assert (event.aircraft_count, event.struck_radius_km < 120) == (len(own), True)
        named = [e for e in sky.state.open.values() if e.latest.area_event == event.area_event]
        assert event.incident_count == len(named) == len(own) * (effect == "spoofed")
        assert len(tables.spells_of(event.area_event)) == len(own)
        listed, _ = tables.incidents("west", Search(area_event=event.area_event))
        assert len(listed) == len(named)


def test_two_sources_with_nothing_heard_between_may_be_one():
    """One that reaches the gap too gives the same outcomes. One event holds all victims."""
    two, one = Airspace(300, 800), Airspace(300, 800)
    for sky in two, one:
        sky.km_s[:] = 0
        sky.unheard = np.minimum(abs(sky.at - 200), abs(sky.at + 200)) > 160
        sky.run(150)
    two.discs += Disc(-200, 160), Disc(200, 160)
    one.discs.append(Disc(0, 360))
    for sky in two, one:
        sky.run(60)
    assert told(one) == told(two)
    (event,) = two.described()
    assert event.aircraft_count == (two.effects != "").sum() > 20


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("radius_km", "told"), [(160, 2), (90, 1)])
def test_of_two_sources_that_come_on_together_each_has_an_event_until_it_stops(
    seed, radius_km, told
):
    """Whether or not they can be told apart."""
    sky = Airspace(400, 800, seed)
    sky.immune[200:] = True
    sky.discs += Disc(-100, 230), Disc(130 + radius_km, radius_km)
    sky.run(60)
    assert len(sky.described()) == told
    del sky.discs[0]
    sky.run(240)
    assert len(sky.going_on()) == 1 and len(sky.described()) == told
    sky.discs.clear()
    sky.run(120)
    assert not sky.going_on()


@pytest.mark.parametrize("stops", [0, 1])
def test_of_two_sources_that_overlap_the_one_that_stops_ends_only_its_own_event(stops):
    sky = Airspace(300, 800)
    for disc in Disc(-100, 200), Disc(120, 200):
        sky.discs.append(disc)
        sky.run(90)
    del sky.discs[stops]
    sky.run(180)
    assert [each.state == "ended" for each in sky.described()] == [stops == 0, stops == 1]


def test_a_source_that_strikes_further_in_time_may_have_been_turned_up_so_its_mark_lapses():
    """One that never changed gives the same outcomes, if the far aircraft held out for a while."""
    turned_up, steady = Airspace(300, 600), Airspace(300, 600)
    turned_up.discs.append(disc := Disc(0, 70))
    steady.discs.append(Disc(0, 150))
    for _ in range(120):
        disc.radius_km = min(disc.radius_km + 1, 150)
        turned_up.run(STEP_S)
        steady.immune = turned_up.effects == ""
        steady.run(STEP_S)
    assert told(steady) == told(turned_up)
    assert steady.described()[0].renewal == "grew"


def test_an_event_ends_though_another_source_holds_half_of_its_victims():
    sky = Airspace(300, 800)
    sky.discs.append(Disc(0, 200))
    sky.run(60)
    sky.discs[:] = [Disc(200, 220)]
    sky.run(180)
    assert [each.state for each in sky.described()] == ["ended", "opened"]


def test_a_few_without_a_fix_from_the_start_may_be_broken_so_they_are_spells_and_no_event():
    """One small jammer, and a fault in each of its victims, give the same outcomes."""
    jammed = Airspace(400, 900, discs=[Disc(0, 55)])
    places = Airspace(400, 900).at
    broken = Airspace(400, 900, discs=[Disc(at, 3) for at in places[jammed.effects == "no_fix"]])
    names = [
        sorted(each.aircraft for each in sky.spells if not each.ending) for sky in (jammed, broken)
    ]
    assert names[0] == names[1] and len(names[0]) >= 3
    assert not jammed.notices and not broken.notices


def test_a_storm_of_alerts_is_grouped_in_few_looks_and_names_its_event_at_once(monkeypatch):
    looks, group = [], watch.Watch.group
    monkeypatch.setattr(watch.Watch, "group", lambda *each: looks.append(group(*each)))
    dispatching, changes = BothLoops(Dispatcher()), ring(1000, "opened")
    for tick in range(100):
        dispatching.take(outcome(changes=changes[tick::100], issued=BEGAN + tick / 100))
    assert len(dispatching.alerting.unsaved.deliveries) == 1000 and len(looks) < 20
    assert (
        len({each.alert.area_event for each in dispatching.alerting.unsaved.deliveries} - {None})
        == 1
    )


def test_a_few_that_fly_out_of_a_small_event_beside_a_large_one_do_not_end_it():
    sky = Airspace(300, 800)
    sky.discs.append(Disc(-100, 200))
    sky.run(60)
    sky.discs.append(Disc(190, 80))
    sky.run(60)
    victims = np.flatnonzero(abs(sky.at - 190) < 80)
    for some in victims[:2], victims[2:4], victims[4:6]:
        sky.immune[some] = True
        sky.run(70)
    sky.run(60)
    assert len(sky.going_on()) == len(sky.described()) == 2


def test_aircraft_that_were_broken_before_a_source_came_on_do_not_date_its_event():
    """They fly just outside it, and become a crowd when it strikes two of their neighbours."""
    sky = Airspace(300, 800)
    near = np.argsort(abs(sky.at - 175))[:5]
    sky.stuck[near], sky.km_s[near] = True, 0
    for row in near[:3]:
        sky.discs[:] = [Disc(sky.at[row], 1)]
        sky.run(50)
    sky.discs[:], began = [Disc(0, 130)], sky.now
    sky.run(40)
    sky.discs += [Disc(at, 1) for at in sky.at[near[3:]]]
    sky.run(60)
    assert [each.spoofed_from for each in sky.described()] == [pytest.approx(began, abs=5)]
