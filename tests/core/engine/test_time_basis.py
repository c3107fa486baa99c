"""Skies that give the same input, though their messages were sent at different times."""

import numpy as np
import pytest

from skywatch.core.intake.records import BACKLOG, YOUNG
from tests.core.engine.mixtures import WRONG, Mixture, draw, run
from tests.core.engine.stage import T0, Stage, cruise, first, late
from tests.core.engine.test_repeats import assert_alike, without_counters


def hovering(t):
    return cruise(0)


def queued(paused_s, by, claim=hovering, flags=BACKLOG):
    """From 10 s on, copies seem to have waited for 6 s. Their counters paused for some of that."""
    stage = Stage().fly(0, 10, claim, hovering, by=by)
    stage.clock_errors_s[:] = -paused_s
    for beat, t in enumerate(np.arange(10, 20, 0.5) + paused_s):
        how = {"odd": beat % 2, "late_s": 6 - paused_s, "flags": flags}
        stage.send(t, claim(t), hovering(t), by, **how)
    for row in range(-20 * len(by), 0):  # ingest takes the pause for lag
        stage._rows[row] = (*stage._rows[row][:6], 6, *stage._rows[row][7:])
    return stage


def told(stage):
    """Returns the time and the basis of each verdict on a copy that waited."""
    verdicts = stage.run()
    waited = first(verdicts)[20:] + late(verdicts)
    return [(round(v["time"] - T0, 1), v["time_basis"]) for v in waited]


@pytest.mark.parametrize(
    "how",
    [{"by": [0]}, {"by": [0, 1, 2], "flags": BACKLOG | YOUNG}],
    ids=["one counter", "quiet streams"],
)
def test_a_wait_that_may_be_a_pause_or_a_step_gives_only_the_arrival(how):
    assert_alike(queued(0, **how), queued(3, **how))
    assert told(queued(3, **how)) == [(t, "arrived") for t in np.arange(16, 26, 0.5)]


def test_with_no_counter_a_place_on_the_track_gives_only_the_arrival():
    """Dating by the place would be right in one world, and 3 s early in the other."""

    def world(stale_s):
        stage = Stage().fly(0, 10, clocked=False)
        for beat, t in enumerate(np.arange(10, 20, 0.5)):
            how = {"odd": beat % 2, "late_s": 6 - stale_s, "flags": BACKLOG, "clocked": False}
            stage.send(t + stale_s, cruise(t), cruise(t), **how)
        return without_counters(stage)

    assert_alike(world(0), world(3))
    assert told(world(3)) == [(t, "arrived") for t in np.arange(16, 26, 0.5)]


def test_a_lone_counter_in_a_queue_is_believed_for_as_long_as_its_places_agree():
    assert told(queued(0, [0], cruise)) == [(t, "sent") for t in np.arange(10, 20, 0.5)]
    assert told(queued(3, [0], cruise)) == [(t, "arrived") for t in np.arange(16, 26, 0.5)]


def test_two_busy_counters_are_believed_though_both_may_have_paused_alike():
    """No time suits both skies. The first needs one by 10 s, if a cut-off node holds a prompt copy.

    The second needs one from 12 s on. See journal/bugs/radios-pause-alike.md.
    """
    assert_alike(queued(0, [0, 1]), queued(3, [0, 1]))
    assert told(queued(0, [0, 1])) == [(t, "sent") for t in np.arange(10, 20, 0.5)]


def heard_at_12(sent, first_copy):
    """A copy with no counter comes at 12 s. A cut-off node may hand over an earlier one at 40 s."""
    stage = Stage()
    stage.send(sent, cruise(0), cruise(0), [0], odd=0, late_s=12 - sent, clocked=False)
    if first_copy:
        stage.send(sent, cruise(0), cruise(0), [1], odd=0, clocked=False)
    stage._rows = [(*row[:2], 0, *row[3:]) for row in stage._rows]
    return stage


def test_a_time_is_after_a_first_arrival_that_a_cut_off_node_still_holds():
    """One sky needs a time by 10 s, the other one from 12 s on, and the verdict cannot wait.

    The answer is true of the sending in both. See journal/bugs/first-arrival-held-back.md.
    """
    held, prompt = heard_at_12(10, first_copy=True), heard_at_12(12, first_copy=False)
    earlier = held._rows.pop()
    assert earlier[1] - T0 == pytest.approx(10, abs=0.02)
    assert_alike(held, prompt)
    (verdict,) = held.run()
    assert (round(verdict["time"] - T0), verdict["time_basis"]) == (12, "arrived")
    assert verdict["issued"] < T0 + 15


def test_a_prompt_counter_dates_a_message_before_any_arrival_however_slow_its_feed():
    """Its learned delay is 0.1 s short, and an estimate from that is after a faster copy."""
    stage = Stage()
    stage.model.radios["delay_s"][0] = 0.4
    stage.fly(10, 10.5, by=[0]).hold_back(1, 10.5)
    (verdict,) = stage.run()
    assert verdict["time_basis"] == "sent" and 9.99 < verdict["time"] - T0 < 10.01


@pytest.mark.parametrize(
    "mixture",
    [
        Mixture(110065, "steady", 0.3, np.inf, 0.5, "sound", "looping", True, True, 1.0),
        Mixture(110079, "slipping", 0.3, 20.0, 0.5, "sound", "moving", True, False, 1.0),
        draw(50184),
        draw(50266),
    ],
    ids=["a slow majority", "unseen steps in a queue", "a stale voter", "a slow group alone"],
)
def test_young_zeros_give_no_false_time(mixture):
    assert not run(mixture).sql(WRONG["false sent"]).fetchall()
