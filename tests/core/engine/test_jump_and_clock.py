"""A jump is the second witness that lets one pair of clocks convict, though never confirm."""

from functools import partial

import numpy as np
import pytest

from tests.core.engine.stage import T0, Stage, cruise
from tests.core.engine.test_confidence import UNTIMED, partly_timed
from tests.core.engine.test_witnesses import PAIR, is_only_unconfirmed, opened_at
from tests.support.skies import distance_km

AHEAD = partial(cruise, east_km=1)
SLIGHTLY_BEHIND, SLIGHTLY_AHEAD = partial(cruise, east_km=-0.6), partial(cruise, east_km=0.3)


def forged_at_a_correction(honest):
    """Its navigation steps by 900 m, and receiver 0 times it on the old track throughout."""
    stage = Stage()
    for t in np.arange(0, 50, 0.5):
        claim = (SLIGHTLY_BEHIND if t < 20 else SLIGHTLY_AHEAD)(t)
        stage.send(t, claim, cruise(t), honest)
        stage.send(t, claim, cruise(t, -1.2 * (t >= 20)), [0])
    stage.run()
    return stage


def test_two_clocks_alert_a_jump_of_1_km_at_its_fourth_message():
    stage = Stage().fly(0, 20, by=PAIR).fly(20, 30, AHEAD, by=PAIR)
    stage.run()
    assert opened_at(stage) == [pytest.approx(21.6, abs=0.1)]
    assert is_only_unconfirmed(stage, "a wrong clock")


def test_one_timed_message_is_enough_once_others_show_that_the_jump_has_lasted():
    stage = Stage().fly(0, 20, by=PAIR).fly(20, 23, AHEAD, by=[0]).fly(23, 23.5, AHEAD, by=PAIR)
    stage.fly(23.5, 30, AHEAD, by=[3]).run()
    assert opened_at(stage) == [pytest.approx(23.1, abs=0.3)]


def test_a_bad_fix_of_one_second_opens_no_incident():
    stage = Stage().fly(0, 20, by=PAIR).fly(20, 21.5, AHEAD, by=PAIR).fly(21.5, 30, by=PAIR)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize("step_s", [0, -1e-3, -2e-5, 2e-5, 1e-3, 1])
def test_a_clock_that_steps_just_as_navigation_is_corrected_convicts_nobody(step_s):
    stage = Stage().fly(0, 20, SLIGHTLY_BEHIND, by=PAIR)
    stage.clock_errors_s[0] = step_s
    stage.fly(20, 22, SLIGHTLY_AHEAD, by=PAIR)
    stage.clock_errors_s[0] = 0  # it has been calibrated again
    stage.fly(22, 40, SLIGHTLY_AHEAD, by=PAIR).run()
    assert not stage.incidents


def test_a_forger_who_waits_for_a_correction_and_has_one_honest_rival_confirms_nothing():
    assert is_only_unconfirmed(forged_at_a_correction([3]), "a wrong clock")


@pytest.mark.parametrize("honest", [(1, 4), (3, 7), (1, 3, 5), range(1, 8)])
def test_that_forger_frames_nobody_whose_step_two_honest_clocks_can_see(honest):
    assert not forged_at_a_correction(honest).incidents


def test_a_leap_from_a_claim_that_clocks_last_contradicted_is_the_end_of_a_spoof():
    stage, spoofed = partly_timed(), partial(cruise, east_km=2, north_km=-4)
    stage.fly(0, 10, spoofed, by=PAIR).fly(10, 40, spoofed, by=UNTIMED).fly(40, 60, by=UNTIMED)
    stage.run()
    assert not stage.incidents


@pytest.mark.parametrize(("km_s", "incidents"), [(0.04, 0), (0, 1)])
def test_a_leap_after_a_drag_on_unvouched_clocks_is_the_end_of_a_spoof(km_s, incidents):
    stage = partly_timed()
    stage.model.clocks["vouched"] = T0 - 45
    stage.fly(0, 70, lambda t: cruise(t, north_km=km_s * t), by=(*PAIR, *UNTIMED))
    stage.fly(70, 90, partial(cruise, north_km=70 * km_s - 2.8), by=UNTIMED).run()
    assert len({change.incident for change in stage.incidents}) == incidents


def test_the_radius_holds_an_aircraft_whose_claim_crept_before_it_jumped():
    stage = Stage().fly(0, 20, partial(cruise, north_km=0.62), clocked=False)
    stage.fly(20, 24, partial(cruise, north_km=0.62), by=PAIR)
    stage.fly(24, 30, partial(cruise, east_km=20), by=PAIR).run()
    alert = stage.incidents[0]
    assert (
        distance_km(alert.true_lat, alert.true_lon, *cruise(alert.time - T0)) < alert.true_radius_km
    )
