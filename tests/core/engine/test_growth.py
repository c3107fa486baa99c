"""Drag-offs are found by their growth, and faults of a few clocks that mimic one are not."""

import math
from functools import partial

import numpy as np
import pytest

from skywatch.base.geo import LIGHT_M_S
from skywatch.core.model.clocks import Proof
from tests.core.engine.stage import EVERYONE, HEAD, T0, Stage, cruise
from tests.core.engine.test_witnesses import PAIR, is_only_unconfirmed, opened_at
from tests.support import skies as h

ONSET_S = 20


def dragged(m_s, bearing=90, most_m=math.inf):
    def claim(t):
        km, turn = min(m_s * max(t - ONSET_S, 0), most_m) / 1000, math.radians(bearing)
        return cruise(t, km * math.sin(turn), km * math.cos(turn))

    return claim


def with_a_wrong_clock(error_m, by, stage=None):
    """The aircraft is honest, and the first of its hearers is late by `error_m(t)`."""
    stage = stage or Stage()
    for t in np.arange(0, 120, 0.5):
        stage.clock_errors_s[by[0]] = error_m(max(t - ONSET_S, 0)) / LIGHT_M_S
        stage.send(t, cruise(t), cruise(t), by)
    stage.run()
    return stage


@pytest.mark.parametrize("m_s", [20, 40])
@pytest.mark.parametrize("bearing", [0, 90, 270], ids=["aside", "ahead", "behind"])
def test_a_crowd_alerts_a_drag_within_5_s_of_750_m_and_not_before_680(m_s, bearing):
    stage = Stage().fly(0, 80, dragged(m_s, bearing))
    stage.run()
    (time,) = opened_at(stage)
    assert 680 / m_s < time - ONSET_S < 750 / m_s + 5
    confirmed = [each.issued - T0 for each in stage.incidents if each.confidence == "confirmed"]
    assert confirmed[0] - ONSET_S < 1500 / m_s


@pytest.mark.parametrize("every_s", [0.5, 2.5])
@pytest.mark.parametrize("hearers", [PAIR, (0, 2, 4)])
def test_two_or_three_clocks_alert_a_drag_before_it_is_a_kilometre_out(hearers, every_s):
    stage = Stage()
    for t in np.arange(0, ONSET_S + 50, every_s):
        stage.send(t, dragged(20)(t), cruise(t), hearers)
    stage.run()
    assert len(opened_at(stage)) == 1 and "drifting away" in stage.incidents[0].evidence
    assert stage.incidents[0].confidence == "unconfirmed"


@pytest.mark.parametrize("hearers", [PAIR, (0, 2, 4), EVERYONE])
def test_a_drift_that_stops_at_600_m_opens_no_incident(hearers):
    stage = Stage()
    for number, bearing in enumerate(range(0, 360, 30)):
        stage.fly(0, 90, dragged(20, bearing, 600), by=hearers, head=HEAD + number)
    stage.run()
    assert not stage.incidents


def test_a_drift_within_what_the_type_code_declares_opens_no_incident():
    stage = Stage().fly(0, 120, dragged(20, most_m=1800), type_code=14)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("step_m", [300, 1500, 5000])
@pytest.mark.parametrize("hearers", [PAIR, (0, 2, 4)])
def test_a_clock_that_steps_is_no_drag(hearers, step_m):
    assert not with_a_wrong_clock(lambda t: step_m * (t > 0), hearers).incidents


@pytest.mark.parametrize("m_s", [-60, 20, 60])
@pytest.mark.parametrize("hearers", [(0, 3, 4), (3, 0, 1), (0, 3, 4, 5), EVERYONE])
def test_one_clock_that_drifts_cannot_frame_an_aircraft_that_two_others_time(hearers, m_s):
    assert not with_a_wrong_clock(lambda t: m_s * t, hearers).incidents


def test_one_of_two_clocks_that_drifts_though_vouched_for_confirms_nothing():
    assert is_only_unconfirmed(with_a_wrong_clock(lambda t: 40 * t, PAIR), "clock")


def test_clocks_that_part_while_nobody_vouches_for_them_convict_nobody():
    stage = Stage()
    stage.model.clocks["vouched"] = T0 + ONSET_S
    assert not with_a_wrong_clock(lambda t: 80 * t, PAIR, stage).incidents


@pytest.mark.parametrize(("proof", "incidents"), [(Proof.LISTED, 0), (Proof.PROVEN, 1)])
def test_with_no_growth_to_see_two_clocks_convict_2_km_only_from_proven_sites(proof, incidents):
    stage = Stage()
    stage.model.clocks["proof"] = proof
    stage.fly(0, 30, lambda t: cruise(t, 2), by=PAIR).run()
    assert [each.confidence for each in stage.incidents] == ["unconfirmed"] * incidents


OVERSHOT = pytest.mark.xfail(reason="error-under-680-m", strict=True, raises=AssertionError)


@pytest.mark.parametrize("seed", [10, pytest.param(4, marks=OVERSHOT)])
def test_drifts_that_stop_at_650_m_open_no_incident_among_noisy_clocks(seed):
    def drift(turn, start_s, t):
        km = np.clip(0.02 * (t - start_s), 0, 0.65)
        return km * math.cos(turn), km * math.sin(turn)

    sky = h.Sky(seed, 200)
    for receiver in sky.add_receivers(14, 300):
        receiver.noise_ns = 150
    sky.add_traffic(60, 280)
    flights = sky.add_traffic(24, 250, age_s=0.0)
    for flight in flights:
        offset = partial(drift, sky.random.uniform(0, 7), sky.random.uniform(50, 130))
        flight.claim = h.shifted(flight.course, offset)
    result = h.score(sky)
    under = [f for f in flights if max(row["sent"].error_km for row in result.of(f)) < 0.68]
    assert not result.alerts_of(*under)
