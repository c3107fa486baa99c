"""Feeds that are behind by more than intake can see cause no spare verdict and no incident."""

from collections import Counter

import numpy as np
import pytest

from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG
from skywatch.offline.pipeline import Pipeline
from tests.core.engine.stage import HEAD, T0, Stage, cruise, first, late
from tests.core.engine.test_recurrence import LAP_S, looping
from tests.core.engine.test_repeats import judged, without_counters
from tests.core.engine.test_returning import behind


def test_a_slow_feeds_own_messages_get_their_true_times_once_it_has_shared_others():
    stage = Stage()
    for head in range(HEAD, HEAD + 3):
        stage.fly(0, 10, by=range(3), head=head).fly(12, 40, by=range(3), head=head)
        behind(stage, 0, 15, [5, 6], head=head)
    pipeline = Pipeline(stage.model)
    verdicts = verdict_table(*(pipeline.judge(batch, now) for now, batch in stage.batches()))
    times = sorted(verdict["time"] - T0 for verdict in late(verdicts.to_pylist()))
    assert times == pytest.approx(np.arange(10, 12, 0.5).repeat(3), abs=0.15)
    radios = pipeline.model.radios
    assert radios["zero"][5:7] == pytest.approx(T0 - 1000, abs=0.15)
    assert not radios["queued"][:5].any()


@pytest.mark.parametrize(("until_s", "late_s", "basis"), [(60, 0, "sent"), (10, 20.2, "arrived")])
def test_a_zero_dates_its_feeds_copies_until_it_lapses(until_s, late_s, basis):
    """Their places after the crowd's messages are the second sign."""
    stage = behind(Stage().fly(0, 5, by=range(3)), 5, 8, [5, 6])
    stage.model.radios[["zero_ends", "queued"]][5:7] = T0 + until_s, 21
    verdict = stage.run()[10]
    assert verdict["time"] - T0 == pytest.approx(5 + late_s, abs=0.05)
    assert verdict["time_basis"] == basis


def flown_back(t):
    return cruise(t - 22)


def flown_aside(t):
    return cruise(t, north_km=5)


@pytest.mark.parametrize(
    ("claim", "slow", "alerted"),
    [(flown_back, 8, False), (flown_back, 2, True), (flown_aside, 8, True)],
)
def test_a_jump_opens_no_incident_if_slow_feeds_could_explain_it(claim, slow, alerted):
    stage = Stage().fly(0, 10, clocked=False).fly(10, 18, claim, clocked=False)
    stage.model.radios["behind_s"][:slow] = 5
    without_counters(stage).run()
    assert bool(stage.incidents) == alerted


def test_a_slow_feeders_own_messages_do_not_excuse_a_jump_that_the_crowd_hears():
    stage = Stage().fly(0, 5, clocked=False).fly(5, 5.5, by=[0], clocked=False)
    stage.fly(5.5, 10, clocked=False).fly(10, 18, flown_back, clocked=False)
    stage.model.radios["behind_s"][0] = 5
    without_counters(stage).run()
    assert stage.incidents


def test_copies_of_two_sendings_of_the_same_bytes_are_not_timed_together():
    stage = Stage().fly(0, 10)
    stage.clock_errors_s[4:] = -1
    verdicts = stage.fly(10, 30).run()
    assert {verdict["verdict"] for verdict in first(verdicts, 10)} == {"clean"}


def test_a_queue_that_intake_gives_up_on_for_some_feeds_first_adds_no_verdict():
    stage = Stage().fly(0, 10, late_s=90, flags=BACKLOG)
    for t in np.arange(10, 20, 0.5):
        stage.send(t, cruise(t), cruise(t), range(4), late_s=90, flags=BACKLOG)
        stage.send(t, cruise(t), cruise(t), range(4, 8))
        stage.hold_back(4, t + 90 + (1 if t < 15 else -1))
    assert set(judged(stage.run()).values()) == {1} and not stage.incidents


def test_a_short_loop_that_only_slow_feeds_hear_is_judged_again_from_its_third_lap():
    """A limit: nothing remembers that these feeds brought the first."""
    stage = Stage()
    for lap in range(4):  # intake counts no turns from one lap to the next
        stage.fly(lap * LAP_S, (lap + 1) * LAP_S, looping, looping, by=[0, 1], connection=lap)
    stage.model.radios["behind_s"] = 2
    assert judged(first(stage.run(), 2 * LAP_S)) == Counter(stage.frames[4 * LAP_S :])


def test_a_counter_shows_a_late_messages_repeat_on_another_connection():
    stage = Stage().fly(0, 10, by=range(3)).fly(16, 50, by=range(3))
    for connection, t in enumerate([11, 15]):
        stage.send(t, cruise(11), cruise(t), [7], late_s=25, flags=BACKLOG, connection=connection)
    assert judged(stage.run())[stage.frames[-1]] == 2


def test_a_repeat_that_a_guessed_delay_puts_at_an_earlier_sending_is_not_named_for_it():
    stage = Stage().fly(0, 12, lambda _: cruise(0), by=range(3), late_s=1)
    stage.send(10, cruise(0), cruise(10), [7], clocked=False)
    stage.model.radios[["behind_s", "delay_s", "delay_spread_s"]][7] = 3, 1, 0.3
    stage.run()
    (guessed,) = (row["id"] for _, b in stage.batches() for row in b[0] if row["receiver"] == 7)
    assert not any(guessed in outcome.receptions for outcome in stage.outcomes)
