"""A place or an order is published only if it has one reading."""

from itertools import product

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG
from tests.core.engine.ambiguous import circling, jumping, retracing, straight, thinly_heard
from tests.core.engine.stage import T0, Stage, cruise, late
from tests.core.engine.test_late import hold
from tests.core.engine.test_repeats import assert_alike, without_counters


def far(t):
    return cruise(t, north_km=900)


@pytest.mark.parametrize(
    ("km", "stalled", "seed"), [(12, True, 0), (600, True, 0), (600, False, 0), (600, False, 1)]
)
def test_frames_from_either_side_of_a_jump_give_no_place(km, stalled, seed):
    counts = jumping(seed, km, stalled=stalled)
    assert counts["wrong"] == 0 and counts["null"] < 0.1 * counts["verdicts"]


@pytest.mark.parametrize(("end_s", "known"), [(11, False), (12, True)])
def test_a_far_late_claim_reaches_its_operator_though_one_pair_does_not_prove_it(end_s, known):
    stage = hold(Stage().fly(0, 10).fly(end_s, 30), 10, end_s, 20, far)
    assert {verdict["lat"] is not None for verdict in late(stage.run())} == {known}
    rows = np.concatenate([outcome.verdicts for outcome in stage.outcomes])
    assert rows["route_lat"][rows["late"]] == pytest.approx(far(10)[0], abs=0.01)


@pytest.mark.parametrize(
    ("flight", "how"),
    list(product([circling, retracing], ["counted", "slow", "undated"])),
)
def test_a_place_that_is_claimed_twice_gives_no_wrong_after_seq(flight, how):
    counts = thinly_heard(0, flight, how)
    assert counts["late"] > 100 and counts["wrong"] == 0
    assert counts["too_early"] == 0


def undated_backlog(claims):
    """Times of sending, and those of the places claimed. Nobody else hears from 20 to 40 s."""
    stage = Stage().fly(0, 20, by=[0, 1], clocked=False).fly(40, 50, by=[0, 1], clocked=False)
    for turn, (t, at) in enumerate(claims):
        how = {"odd": turn % 2, "clocked": False, "flags": BACKLOG}
        stage.send(t, cruise(at), cruise(t), [5, 6], late_s=45 + 1e-3 * turn - t, **how)
    return without_counters(stage)


@pytest.mark.parametrize(
    "claims",
    [[(30, 22), (31, 23)], [(14, 22), (15, 23)]],
    ids=["a claim that stepped back", "one from ahead"],
)
def test_an_undated_backlog_gets_only_what_is_true_wherever_it_really_was(claims):
    """An honest flight that was heard at another time sends the same."""
    spoofed, honest = undated_backlog(claims), undated_backlog([(22, 22), (23, 23)])
    assert_alike(spoofed, honest)
    verdicts = late(without_counters(spoofed.fly(25, 26, by=[0, 1], clocked=False)).run())
    told = [(round(v["time"] - T0), v["time_basis"], v["after_seq"]) for v in verdicts]
    assert told == [(45, "arrived", None)] * 2
    assert all(v["verdict"] != "clean" or v["resolution_km"] > 2 for v in verdicts)


@pytest.mark.parametrize("how", ["counted", "slow", "undated"])
def test_a_straight_flights_late_messages_are_decoded_and_counters_place_them(how):
    counts = thinly_heard(0, straight, how)
    assert counts["wrong"] == 0 and counts["decoded"] > 0.9 * counts["late"]
    assert how != "counted" or counts["told"] > 0.99 * counts["late"]


@pytest.mark.parametrize(("timed", "alerted"), [(True, False), (False, True)])
def test_one_pair_of_clocks_convicts_nobody_among_messages_that_fit_neither_place(timed, alerted):
    stage = Stage().fly(0, 20)
    for t in 20, 20.5, 21:
        stage.send(t, far(t), cruise(t, east_km=100), range(4), odd=1, clocked=timed)
    stage.send(21.5, far(21.5), cruise(21.5), [0, 1], odd=1)
    stage.fly(23, 30).run()
    assert bool(stage.incidents) == alerted


def test_a_lone_far_frame_has_no_place_and_is_routed_near_its_hearers():
    """A claim one zone nearer sends the same. There 36 zones go round the earth, and not 31."""
    stage, nearer = (
        hold(Stage().fly(0, 10).fly(10.5, 30), 10, 10.5, 20, claim)
        for claim in (
            far,
            lambda t: (far(t)[0] - 6, far(t)[1] * 31 / 36),
        )
    )
    assert_alike(stage, nearer)
    (verdict,) = late(stage.run())
    assert (verdict["lat"], verdict["verdict"]) == (None, "insufficient_coverage")
    rows = np.concatenate([outcome.verdicts for outcome in stage.outcomes])
    assert rows["route_lat"][rows["late"]] == pytest.approx(cruise(10)[0], abs=3)
