"""Old bytes are a new message if they were sent again, and not if a slow feed brought them."""

import math

import numpy as np
import pytest

from tests.core.engine.stage import Stage, bodies, cruise, near
from tests.core.engine.test_repeats import judged, without_counters


def circling(t):
    angle = math.tau * (t % 30) / 30
    return near(math.cos(angle), math.sin(angle))


def behind(stage, start_s, end_s, by, **how):
    """These feeds are 20 s behind, and nothing shows it."""
    for t in np.arange(start_s, end_s, 0.5):
        stage.send(t, cruise(t), cruise(t), by, **how)
        stage.hold_back(len(by), t + 20.2)
    return stage


def test_a_second_lap_is_judged_though_other_receivers_heard_the_aircraft_last():
    stage = Stage().fly(0, 27, circling, circling, by=range(4))
    stage.fly(27, 30, circling, circling, by=[5, 6])
    stage.fly(45, 55, circling, circling, by=range(4), connection=1)
    assert bodies(stage.run()) == stage.frames


def test_a_fast_stretch_of_track_that_is_played_again_is_not_taken_for_a_slow_feed():
    def fast(t):
        return near(0.5 * (t % 20), 0)

    stage = Stage().fly(0, 20, fast, by=[0, 1])
    for t in range(24, 38, 4):
        stage.send(t, fast(t), cruise(t), [0, 1], connection=1)
    assert bodies(stage.run()) == stage.frames


def test_a_lone_receiver_whose_delay_is_unknown_shows_a_second_lap():
    stage = Stage().fly(0, 30, circling, circling, by=[3])
    stage.fly(30, 50, circling, circling, by=[3], connection=1)
    stage.model.radios["delay_spread_s"] = np.inf
    assert bodies(stage.run()) == stage.frames


def test_equal_bytes_over_ten_minutes_apart_are_two_messages():
    stage = Stage().fly(0, 10, by=[0], clocked=False).fly(20, 60, by=[0], clocked=False)
    stage.send(628, cruise(0), cruise(0), [1], clocked=False)
    assert bodies(without_counters(stage).run()) == stage.frames


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize(
    ("start_s", "slow", "spread_s"),
    [
        pytest.param(25, [7], np.inf, id="one whose delay is unknown"),
        pytest.param(0, [5, 6, 7], 0.02, id="three that agree"),
        pytest.param(
            *(25, [5, 6, 7], 0.02),
            id="three that agree, and come only once the others have lost it",
            marks=pytest.mark.xfail(reason="slow-feed-second-seq", strict=True),
        ),
    ],
)
def test_feeds_that_are_steadily_behind_give_no_second_verdict(start_s, slow, spread_s, clocked):
    stage = Stage().fly(0, 30, by=range(3), clocked=clocked)
    stage.fly(30.5, 40, by=range(3), clocked=clocked)
    stage.model.clocks["island"][slow], stage.model.radios["delay_spread_s"][slow] = 0, spread_s
    behind(stage, start_s, 40, slow, clocked=clocked)
    assert set(judged((stage if clocked else without_counters(stage)).run()).values()) == {1}
