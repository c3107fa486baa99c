"""An incident is cleared when its spoof has ended, and never while it goes on."""

import math
from functools import partial

import numpy as np
import pytest

from tests.core.engine.stage import T0, Stage, cruise, near, passing_by
from tests.core.engine.test_repeats import assert_alike, without_counters
from tests.support import skies as h


def out_by(km):
    return partial(cruise, north_km=km)


def endings(stage):
    stage.run()
    return [change.ending for change in stage.incidents if change.state != "updated"]


@pytest.mark.parametrize("every", [1, 10])
def test_declaring_a_poor_position_does_not_clear_a_smaller_offset(every):
    stage = Stage().fly(0, 20).fly(20, 40, out_by(5))
    for k, t in enumerate(np.arange(40, 130, 0.5)):
        stage.send(t, cruise(t, north_km=5), cruise(t), type_code=11 if k % every else 18)
    assert endings(stage) == [None]


@pytest.mark.parametrize("one_place", [True, False])
@pytest.mark.parametrize(("on", "period"), [(1, 5), (2, 6), (6, 12)])
def test_a_spoof_that_flickers_is_not_cleared(on, period, one_place):
    stage = Stage().fly(0, 20).fly(20, 30, out_by(20))
    for k, t in enumerate(np.arange(30, 130, 0.5)):
        km, bearing = 20 * (k % period < on), 0 if one_place else k // period
        stage.send(t, cruise(t, km * math.sin(bearing), km * math.cos(bearing)), cruise(t))
    assert endings(stage) == [None]


@pytest.mark.parametrize(("every_s", "ends"), [(25, []), (35, ["cleared"])])
def test_only_30_s_without_a_bad_fix_clear_an_incident(every_s, ends):
    """Nothing tells a bad fix from a spoof that flickers."""
    stage = Stage().fly(0, 20).fly(20, 30, out_by(20))
    for t in np.arange(30, 130, 0.5):
        stage.send(t, cruise(t, north_km=20 * ((t - 30) % every_s == 0)), cruise(t))
    assert endings(stage) == [None, *ends]


def test_one_receivers_stray_frames_do_not_hold_an_incident_open():
    stage = Stage().fly(0, 20).fly(20, 30, out_by(20)).fly(30, 80).fly(30.25, 80, out_by(9), by=[3])
    assert endings(stage) == [None, "cleared"]


@pytest.mark.parametrize("first_km", [0.8, 20])
def test_an_offset_at_the_edge_of_what_opens_an_incident_does_not_clear_one(first_km):
    stage = Stage().fly(0, 20).fly(20, 40, out_by(first_km)).fly(40, 160, out_by(0.66))
    assert endings(stage) == [None]


def test_the_smallest_spoof_is_cleared_once_it_ends_and_the_alert_says_how_finely():
    stage = Stage().fly(0, 20).fly(20, 40, out_by(0.8)).fly(40, 100)
    assert endings(stage) == [None, "cleared"]
    assert "to within 0." in stage.incidents[-1].evidence


def test_the_jump_back_measures_the_offset_of_a_freeze_that_nothing_timed():
    stage = Stage().fly(0, 20).fly(20, 120, lambda _: cruise(20), clocked=False)
    assert endings(stage.fly(120, 170, type_code=15)) == [None, "cleared"]


def test_a_frozen_aircraft_that_circles_is_not_said_to_be_further_out_than_it_is():
    def holding(t):
        return near(5 * math.sin(0.022 * t), 5 * math.cos(0.022 * t))

    stage = Stage().fly(0, 20, holding, holding, clocked=False)
    stage.fly(20, 320, lambda _: holding(20), holding, clocked=False).run()
    assert len(stage.incidents) > 3
    for change in stage.incidents:
        error_km = 10 * abs(math.sin(0.011 * (change.time - T0 - 20)))
        assert change.offset_km <= max(error_km, 0.7)


def test_without_clocks_only_a_claim_that_comes_all_the_way_back_is_cleared():
    sky = h.Sky(1, 260)
    sky.add_receivers(40, 400)
    sky.remove_clocks()
    sky.add_traffic(60, 350)
    flights = [sky.add_flight(h.straight(0, -30, 90, 230, at=160)) for _ in range(2)]
    for flight, left_km in zip(flights, (0, 20), strict=True):
        gross = h.shifted(flight.course, h.step(0, 200, 100, 160))
        flight.claim = h.shifted(gross, h.step(0, left_km, 160))
    result = h.score(sky)
    assert [len(result.alerts_of(flight, state="opened")) for flight in flights] == [1, 1]
    assert [len(result.alerts_of(flight, state="closed")) for flight in flights] == [1, 0]


def test_without_clocks_a_spoof_that_shrinks_is_not_cleared_though_the_course_is_unknown():
    sky = h.Sky(1, 300)
    sky.add_receivers(40, 400)
    sky.remove_clocks()
    sky.add_traffic(60, 350)
    entered = sky.add_flight(h.straight(0, -30, 90, 230, at=160), start=80)
    entered.claim = h.shifted(entered.course, lambda t: (0, np.where(t < 160, 200, 20)))
    turned = sky.add_flight(h.circle(0, -30, 15, 200))
    parts = turned.course, h.straight(0, 170, 0, 200, 100), h.shifted(turned.course, h.step(0, 20))
    turned.claim = lambda t: np.choose(np.digitize(t, (100, 160)), [part(t) for part in parts])
    result = h.score(sky)
    assert len(result.alerts_of(entered, turned, state="opened")) == 2
    assert not result.alerts_of(entered, turned, state="closed")


@pytest.mark.parametrize(
    ("clean_s", "km", "renewals"), [(24, 150, 1), (20, 2, 1), (0, 150, 1), (4, 2, 0), (0, 5, 0)]
)
def test_a_spoof_that_resumes_or_grows_is_told_at_once(clean_s, km, renewals):
    again = 30 + clean_s
    stage = Stage().fly(0, 20).fly(20, 30, out_by(2)).fly(30, again)
    assert endings(stage.fly(again, again + 20, out_by(km))) == [None]
    renewed = {change.renewed for change in stage.incidents} - {None}
    assert len(renewed) == renewals and all(0 < each - T0 - again < 5 for each in renewed)


@pytest.mark.parametrize(
    "spells",
    [
        [(20, 26, 150), (26, 60, 3), (60, 80, 150)],
        [(20, 40, 25), (70, 90, -200)],
        [(20, 40, 25), (110, 130, 25)],
    ],
)
def test_a_spoof_is_renewed_when_it_grows_again_or_returns_from_silence(spells):
    stage = Stage().fly(0, 20)
    for since, until, km in spells:
        stage.fly(since, until, out_by(km))
    stage.run()
    assert 0 < (stage.incidents[-1].renewed or 0) - T0 - spells[-1][0] < 6


def test_steady_spoofs_of_720_m_are_not_cleared_by_verdicts_that_cannot_see_them():
    sky = h.Sky(1, 600)
    sky.add_receivers(20, 300)
    sky.add_traffic(30, 255)
    flights = sky.add_traffic(16, 200, age_s=0.0)
    for flight in flights:
        bearing = sky.random.uniform(0, math.tau)
        offset = h.step(0.72 * math.cos(bearing), 0.72 * math.sin(bearing), 60)
        flight.claim = h.shifted(flight.course, offset)
    result = h.score(sky)
    assert len(result.opened()) >= 4
    assert not result.alerts_of(*flights, state="closed")


def test_without_counters_a_turn_during_a_spoof_looks_like_a_spoof_that_shrinks_and_stays_open():
    def world(afterwards):
        stage = Stage().fly(0, 20, clocked=False)
        stage.fly(20, 170, passing_by(400, 400), clocked=False)
        return without_counters(stage.fly(170, 300, turned, afterwards, clocked=False))

    turned = partial(cruise, east_km=-15, north_km=20)
    honest, shrunk = world(turned), world(cruise)
    assert_alike(honest, shrunk)
    assert endings(honest) == [None]
