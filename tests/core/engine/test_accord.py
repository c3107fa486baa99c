"""When some receivers fit a claim and others do not, which of them are believed."""

import math

import numpy as np
import pytest

from skywatch.base.geo import LIGHT_M_S
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites
from skywatch.core.model.zones import ZoneKind
from tests.core.engine.stage import HEAD, Stage, cruise, kinds, near, passing_by
from tests.core.engine.test_repeats import assert_alike
from tests.core.engine.test_witnesses import is_only_unconfirmed, north, opened_at, with_zone


def framed_by_three(honest, from_s):
    stage, rng = Stage(), np.random.default_rng(honest)
    for head in range(HEAD, HEAD + 10):
        order = rng.permutation(8)
        for t in np.arange(0, 45, 0.5):
            heard = (rng.random(8) < 0.7) | (t < 1)
            stage.send(t, cruise(t), cruise(t), order[:honest][heard[:honest]], head=head)
            forged = north(30 * (t >= from_s))(t)
            stage.send(t, cruise(t), forged, order[-3:][heard[-3:]], head=head)
    return stage


def among(*sites_km):
    stage = Stage()
    lat, lon = zip(*(near(*site) for site in sites_km), strict=True)
    stage.model = Model.blank(make_sites([f"r{k}" for k in range(len(lat))], lat, lon, 100.0))
    stage.trust_clocks()
    return stage


@pytest.mark.parametrize("honest", [1, 2, 3])
def test_three_forgers_who_turn_on_a_smooth_track_open_no_incident(honest):
    stage = framed_by_three(honest, 15)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("honest", [0, 1, 2])
def test_three_forgers_cannot_confirm_an_incident(honest):
    stage = framed_by_three(honest, 0)
    stage.run()
    assert is_only_unconfirmed(stage, "a wrong clock")


def test_three_forgers_cannot_confirm_an_incident_by_meeting_an_honest_range():
    """They need only delay their copies alike. The ranges are then those of a true spoof."""
    stage = Stage().fly(0, 30, truth=north(30), by=range(4))
    stage.run()
    assert is_only_unconfirmed(stage, "a wrong clock")


def test_a_majority_that_is_blind_to_an_error_does_not_hide_it():
    """Three stand on the line across which the claim is mirrored. The rest could be forgers."""
    stage = among((0, -90), (0, 10), (0, 120), (130, -40), (90, 70))
    for number, t in enumerate(np.arange(0, 8, 0.5)):
        by = (0, 1, 2) if number % 2 else (0, 2, 3, 4)
        stage.send(t, passing_by(-60, 0)(t), passing_by(60, 0)(t), by)
    stage.run()
    (time,) = opened_at(stage)
    assert time < 5 and is_only_unconfirmed(stage, "a wrong clock")


@pytest.mark.parametrize(("before_km", "after_km", "incidents"), [(0, 1.5, 1), (1.5, 0, 0)])
def test_a_jump_that_was_clean_only_coarsely_is_tested_when_a_better_hearer_comes(
    before_km, after_km, incidents
):
    """The first four can hardly see it. The second case is a correction of navigation."""
    stage = among((-65, -150), (-15, -200), (-5, -110), (45, -160), (-10, 150))
    stage.fly(0, 20, north(before_km), by=range(4)).fly(20, 25, north(after_km), by=range(4))
    verdicts = stage.fly(25, 30, north(after_km), by=(0, 4)).run()
    assert "clean" in kinds(verdicts, 22, 25)
    assert opened_at(stage) == pytest.approx([25.1] * incidents, abs=0.6)


def test_forged_ranges_that_meet_an_honest_one_for_a_while_are_not_then_believed():
    stage = Stage().fly(0, 15, by=range(4))
    stage.fly(15, 35, by=[0]).fly(15, 35, truth=north(30), by=range(1, 4))
    stage.fly(35, 55, truth=north(30), by=range(4)).run()
    assert not stage.incidents


def test_three_hearers_who_all_turn_on_a_smooth_track_cannot_confirm_it():
    stage = Stage().fly(0, 15, by=range(3)).fly(15, 35, truth=north(30), by=range(3))
    stage.run()
    assert is_only_unconfirmed(stage, "a wrong clock")


def test_three_forgers_cannot_confirm_a_drag_that_two_honest_clocks_deny():
    stage, rng = Stage(), np.random.default_rng(0)
    for head in range(HEAD, HEAD + 40):
        order, (east_km, north_km) = rng.permutation(8), rng.uniform(-60, 60, 2)
        for t in np.arange(0, 25, 0.5):
            heard, claim = rng.random(8) < 0.7, cruise(t, east_km, north_km)
            stage.send(t, claim, claim, order[:2][heard[:2]], head=head)
            forged = cruise(t, east_km, north_km + 0.1 * max(t - 5, 0))
            stage.send(t, claim, forged, order[-3:][heard[-3:]], head=head)
    stage.run()
    assert "confirmed" not in {change.confidence for change in stage.incidents}


def test_two_feeders_that_cover_for_a_spoof_do_not_hide_it_from_three_honest_clocks():
    """The bytes are those of three forgers who frame an aircraft that two honest clocks time."""
    stage = Stage().fly(0, 30, by=(0, 3)).fly(0, 30, truth=north(30), by=(2, 5, 6))
    stage.run()
    assert opened_at(stage)[0] < 10


@pytest.mark.parametrize(("receivers", "confidence"), [(4, "unconfirmed"), (6, "confirmed")])
def test_clocks_that_never_hear_one_message_together_can_confirm_a_spoof(receivers, confidence):
    stage, rng = Stage(), np.random.default_rng(0)
    for t in np.arange(0, 40, 0.5):
        stage.send(t, cruise(t, 20, 30), cruise(t), rng.permutation(receivers)[:4])
    stage.run()
    assert stage.incidents[-1].confidence == confidence


def test_three_forgers_and_one_honest_clock_send_just_what_a_spoof_and_one_liar_do():
    """In one world three receivers lie about where it is, and in the other the fourth does."""

    def heard(really_at, liars, lie):
        stage = Stage()
        for receiver in 0, 2, 5, 6:
            stage.fly(0, 30, truth=lie if receiver in liars else really_at, by=[receiver])
        return stage

    framed, spoofed = heard(cruise, (2, 5, 6), north(30)), heard(north(30), (0,), cruise)
    assert_alike(framed, spoofed)
    framed.run()
    assert is_only_unconfirmed(framed, "a wrong clock")


@pytest.mark.parametrize("m_s", [20, 100, math.inf])
def test_three_forgers_frame_nobody_among_more_honest_hearers(m_s):
    rng = np.random.default_rng(0)
    stage = among(*rng.uniform(-150, 150, (12, 2)))
    for head in range(HEAD, HEAD + 25):
        order, path = rng.permutation(12), passing_by(*rng.uniform(-100, 100, 2))
        honest, most_km = order[3 : rng.integers(8, 13)], rng.choice([1, 2, 30])
        for t in np.arange(0, 60, 0.5):
            heard, (lat, lon) = rng.random(12) < 0.85, path(t)
            forged = lat + np.clip(1e-3 * m_s * (t - 10.1), 0, most_km) / 111.2, lon
            stage.send(t, path(t), path(t), honest[heard[honest]], head=head)
            stage.send(t, path(t), forged, order[:3][heard[order[:3]]], head=head)
    stage.run()
    assert not stage.incidents


def test_one_drifting_clock_does_not_overrule_a_crowd_that_keeps_changing():
    """As at a hub, few pairs hear it often enough to be followed. Its neighbours are spoofed."""
    rng = np.random.default_rng(0)
    stage = among((-60, 50), (70, 40), (0, -80), *rng.uniform(-90, 90, (180, 2)))
    with_zone(stage, ZoneKind.AREA, near(0, 0), 150).fly(0, 3, by=range(3))
    for number, t in enumerate(np.arange(3, 50, 0.5)):
        stage.clock_errors_s[0] = 40 * max(t - 15, 0) / LIGHT_M_S
        stage.send(t, cruise(t), cruise(t), [0, 1, 2, *(3 + number % 30 * 6 + np.arange(6))])
    assert kinds(stage.run(), 10) == {"clean"}
    assert not stage.incidents
