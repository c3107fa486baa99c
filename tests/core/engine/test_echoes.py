"""From some bearings a receiver hears only a reflection, which is up to 900 m longer."""

import numpy as np
import pytest

from benchmarks import unkind
from skywatch.base.geo import LIGHT_M_S, distance_m, to_point
from skywatch.core.model.clocks import Proof
from tests.core.engine.stage import HEAD, HEIGHT_M, Stage, cruise, near, passing_by
from tests.core.engine.test_accord import among
from tests.core.engine.test_repeats import assert_alike
from tests.core.engine.test_witnesses import PAIR, opened_at


def with_echoes(stage, late_m, by, path=cruise, seconds=90, head=HEAD, **how):
    """The aircraft is honest. `late_m(t)` has the delays of its first hearers."""
    stage.model.clocks["proof"] = Proof.PROVEN
    for t in np.arange(0, seconds, 0.5):
        delays_m = np.atleast_1d(late_m(t))
        stage.clock_errors_s[list(by[: len(delays_m)])] = delays_m / LIGHT_M_S
        stage.send(t, path(t), path(t), by, head=head, **how)
    stage.clock_errors_s[:] = 0
    return stage


def setting_in(over_s, *late_m):
    return lambda t: np.multiply(late_m, np.clip((t - 20) / over_s, 0, 1))


@pytest.mark.parametrize("over_s", [1, 10, 50])
@pytest.mark.parametrize("by", [(0, 1), (1, 0), (2, 3), PAIR, (0, 1, 2), (4, 0, 1, 7)])
def test_an_echo_opens_no_incident_however_slowly_it_sets_in(by, over_s):
    stage = with_echoes(Stage(), setting_in(over_s, 900), by)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("is_known", [False, True])
def test_three_known_echoes_that_mimic_a_drag_open_no_incident(is_known):
    """It flies along a coast, and those abreast of it are late, as if it were further out."""
    stage = among((90, 30), (80, -20), (100, 5), (10, 250), (20, 160), (10, -230), (15, -150))
    stage.model.clocks["echoing"][:3] = (2**32 - 1) * is_known
    with_echoes(stage, setting_in(40, 880, 880, 900), range(7), passing_by(0, -10)).run()
    assert bool(stage.incidents) != is_known


def test_on_bearings_that_are_known_to_be_clear_the_same_growth_is_a_drag():
    stage = with_echoes(Stage(), setting_in(50, 900), (0, 1))
    stage.model.clocks["direct"] = 2**32 - 1
    stage.run()
    assert "drifting away" in stage.incidents[0].evidence


@pytest.mark.parametrize("late_m", [setting_in(50, 900), lambda _: 9000], ids=["growth", "gap"])
@pytest.mark.parametrize("slips_an_hour", [0.5, 6])
def test_two_clocks_convict_only_if_neither_slips_often(slips_an_hour, late_m):
    stage = with_echoes(Stage(), late_m, (0, 1))
    stage.model.clocks["direct"] = 2**32 - 1
    stage.model.clocks["slips_hz"][0] = slips_an_hour / 3600
    stage.run()
    assert bool(stage.incidents) == (slips_an_hour < 1)


def test_an_echo_opens_none_against_a_clock_that_learned_from_another():
    stage = with_echoes(Stage(), lambda t: (900 * (t > 40), -800), (0, 1))
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("hearers", [4, 5])
def test_nor_do_echoes_at_two_receivers(hearers):
    stage, rng = Stage(), np.random.default_rng(0)
    for head in range(HEAD, HEAD + 150):
        path, late_m = passing_by(*rng.uniform(-200, 200, 2)), rng.uniform(500, 900, 2)
        with_echoes(stage, lambda _, m=late_m: m, rng.permutation(8)[:hearers], path, 8, head)
    stage.run()
    assert not stage.incidents


def test_an_echo_at_a_near_receiver_refutes_no_altitude_though_a_nearer_one_hears_too():
    stage = among((-30, 0), (-14, 4), (90, 60), (-110, 50), (20, -120), (-60, -90), (120, -40))
    stage.model.clocks["noise_m"][1], hovering = 300, lambda t: near(-15, 0.02 * t)
    with_echoes(stage, lambda _: -900, range(7), hovering).run()
    assert not stage.incidents


def test_nor_do_echoes_at_both_of_the_receivers_that_look_up_at_it():
    stage = among((-60, 30), (25, -45), (190, 60), (-210, 50), (20, -220), (-60, 190), (170, -140))
    with_echoes(stage, lambda _: (700, 700), range(7), lambda t: near(-15, 0.02 * t)).run()
    assert not stage.incidents


@pytest.mark.parametrize(("most_km", "is_alerted"), [(0.95, False), (3.0, True)])
def test_a_drag_that_two_clocks_see_is_alerted_only_once_no_echo_gives_its_receptions(
    most_km, is_alerted
):
    def truth(t):
        return cruise(t, north_km=np.clip(0.02 * (t - 20), 0, most_km))

    def further_m(t):
        sites = [place.item() for place in drag.model.sites.places[["x", "y", "z"]][:2]]
        true, claimed = to_point(*truth(t), HEIGHT_M), to_point(*cruise(t), HEIGHT_M)
        return np.array([distance_m(site, true) - distance_m(site, claimed) for site in sites])

    drag = Stage().fly(0, 180, cruise, truth, (0, 1))
    echo = with_echoes(Stage(), further_m, (0, 1), seconds=180)
    assert_alike(drag, echo)
    assert (max(np.ptp(further_m(t)) for t in range(180)) > 900) == is_alerted
    drag.run()
    assert len(opened_at(drag)) == is_alerted


def test_a_thin_coast_that_once_alerted_an_honest_drift_has_no_false_incident():
    grade, _ = unkind.run(None, unkind.trial_of("thin-coasts", 140205))
    assert grade.flight_hours > 100 and not grade.false_incidents
