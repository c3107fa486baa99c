"""A second look costs as much as the first, so it is owed only where one could show more."""

from itertools import permutations

import numpy as np
import pytest

from skywatch.base import squares
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.judging.arrears import OLDEST_S
from skywatch.core.intake.records import BACKLOG, UPTIME, empty_batch, joined
from skywatch.core.second_look.extents import Extents
from skywatch.core.second_look.planning import Look
from skywatch.core.second_look.reordering import extent, sent_in
from skywatch.live.scoring import desk
from skywatch.offline.looking_back import LookingBack
from tests.core.engine.stage import EVERYONE, T0, Stage, cruise
from tests.core.engine.test_late import ASIDE, hold

TOO_OLD = pytest.mark.xfail(reason="long-outage-spoof-unalerted", strict=True, raises=IndexError)


def owed(stage):
    engine = Engine()
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
    return np.ravel(engine.owed_looks()[["since", "until"]].tolist()) - T0


def test_only_the_span_that_was_held_up_is_owed():
    stage = hold(Stage().fly(0, 40).fly(60, 100), 40, 60, 70)
    assert owed(stage) == pytest.approx([40, 60], abs=1)


def test_feeds_that_are_merely_slow_are_owed_none():
    assert not len(owed(Stage().fly(0, 60, by=range(2), late_s=2)))


def test_one_stalled_feed_is_owed_none():
    assert not len(owed(hold(Stage().fly(0, 40).fly(60, 100), 40, 60, 70, by=[0])))


def test_one_feed_whose_counter_steps_back_is_owed_none_though_another_stalled_before():
    stage = hold(Stage().fly(0, 100, by=[2]), 20, 30, 31, by=[0])
    assert not len(owed(hold(stage, -500, -490, 60, by=[1])))


@pytest.mark.parametrize("order", [*permutations(range(4))])
def test_the_time_that_two_were_held_up_is_owed_in_whatever_order_their_parts_come(order):
    stage = Stage().fly(0, 20).fly(60, 70)
    parts = (20, 40, [0]), (40, 60, [0]), (20, 40, [1]), (40, 59, [1])
    for place, (since, until, by) in zip(order, parts, strict=True):
        hold(stage, since, until, 80 + place, by=by)
    assert owed(stage) == pytest.approx([20, 60], abs=1.6)


def test_a_span_that_other_hearers_checked_finely_is_owed_none():
    assert not len(owed(hold(Stage().fly(0, 100, by=range(2, 8)), 40, 60, 70, by=range(2))))


@pytest.mark.parametrize(
    ("until", "claim", "is_owed"), [(48, cruise, False), (52, cruise, True), (43, ASIDE, True)]
)
def test_a_short_span_is_owed_one_only_if_its_claims_leave_the_path(until, claim, is_owed):
    stage = hold(Stage().fly(0, 40).fly(until, 100), 40, until, 70, claim, by=EVERYONE)
    assert bool(len(owed(stage))) == is_owed


def test_copies_that_are_dated_before_any_message_of_their_aircraft_are_owed_none():
    stage = Stage().fly(0, 100, by=range(2, 8))
    stage.fly(40, 70, by=range(2), flags=BACKLOG)
    stage._rows = [(*e[:6], 300.0 * (e[5] < 2), *e[7:]) for e in stage._rows]  # two counters step
    assert not len(owed(stage))


@pytest.mark.parametrize(("claim", "reaches"), [(cruise, False), (ASIDE, True)])
def test_an_overdue_look_holds_up_only_its_aircrafts_own_place_if_that_is_sure(claim, reaches):
    stage, engine = Stage().fly(0, 40).fly(40, 60, claim, by=[7]).fly(60, 70), Engine()
    hold(stage, 40, 60, 70, claim)
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
    runs = np.frombuffer(desk.unlooked(engine, T0 + 130, stage.model.sites), "<u2")
    here, near = squares.squares_at(np.array([50.0, 53.0]), np.array([8.0, 8.0]))
    assert [*runs.searchsorted([here, near], "right") % 2] == [1, reaches]


def test_a_backlog_longer_than_the_history_that_is_read_is_owed_from_its_start():
    stage = hold(Stage().fly(0, 40), 40, 2600, 2610, lambda t: cruise(t / 20), by=range(3))
    stage.model.clocks["island"] = 0
    assert owed(stage)[0] == pytest.approx(40, abs=1)


@pytest.mark.parametrize(("hidden_s", "is_owed"), [(1.5, False), (6, True)])
def test_the_start_of_a_convicted_spoof_is_owed_one_only_if_much_of_it_was_hidden(
    hidden_s, is_owed
):
    stage = Stage().fly(0, 40, by=range(4)).fly(40 + hidden_s, 70, ASIDE, by=range(4))
    hold(hold(stage, 30, 40, 60, by=range(4, 8)), 40, 55, 60, ASIDE, by=range(4, 8))
    assert bool(len(owed(stage))) == is_owed


def crowd_without_clocks():
    """Sixteen receivers, on which no verdict is fine."""
    stage = Stage(16)
    stage.model.clocks["island"] = 0
    return stage


@pytest.mark.parametrize(("stalled", "is_owed"), [(4, False), (5, True), (16, True)])
def test_a_span_that_a_crowd_heard_promptly_is_owed_none(stalled, is_owed):
    stage = crowd_without_clocks().fly(0, 40, by=range(16)).fly(60, 100, by=range(16))
    hold(stage.fly(40, 60, by=range(stalled, 16)), 40, 60, 70, by=range(stalled))
    assert owed(stage) == pytest.approx([40, 60] * is_owed, abs=1)


@pytest.mark.parametrize(("trusted", "back_s"), [(2, 60), (4, 80), (4, 60), (12, 60)])
def test_a_crowd_without_clocks_stands_in_for_no_hearers_that_have_them(trusted, back_s):
    stage, stalled, crowd = Stage(trusted + 12), range(trusted), range(trusted, trusted + 12)
    stage.model.clocks["island"][trusted:] = 0
    stage.fly(0, 100, by=crowd)
    hold(stage.fly(0, 40, by=stalled).fly(back_s, 100, by=stalled), 40, 60, 70, by=stalled)
    since, until = owed(stage)
    assert since < 51 and until == pytest.approx(60, abs=1)


@pytest.mark.parametrize(
    ("from_s", "dated_by", "is_owed"), [(0, [], False), (-10, [], False), (-10, [2], True)]
)
def test_undated_copies_are_owed_one_only_for_dated_messages_from_before_the_crowds(
    from_s, dated_by, is_owed
):
    stage = crowd_without_clocks().fly(0, 30, by=range(3, 16))
    hold(hold(stage, from_s, 8, 8, by=range(2), clocked=False), from_s, 8, 9, by=dated_by)
    assert bool(len(owed(stage))) == is_owed


@pytest.mark.parametrize("is_told", [True, False])
def test_an_undated_copy_is_not_from_a_time_whose_copies_were_all_delivered(is_told):
    stage, engine = Stage().fly(0, 20, by=[0]).fly(20, 130), Engine()
    hold(stage, 118, 120, 121, by=range(2), clocked=False, connection=1)
    for now, batch in stage.batches():
        uptimes = [(T0 + 3, min(now, T0 + 118), receiver) for receiver in EVERYONE]
        uptimes = np.array(uptimes if is_told and now > T0 + 3 else [], UPTIME)
        engine.tick(batch._replace(uptimes=uptimes), stage.model, now, now)
    assert bool(len(engine.owed_looks())) != is_told


@pytest.mark.parametrize(("again", "is_owed"), [([0, 1], False), ([2, 3], True)])
def test_a_second_connections_late_copies_of_what_was_judged_are_owed_none(again, is_owed):
    stage = Stage().fly(0, 60, by=range(4))
    stage.model.clocks["island"] = 0  # so that no verdict is fine
    held = [row for row in stage._rows if row[5] in again and 20 < row[1] - T0 < 40]
    stage._rows = [row for row in stage._rows if row[5] < 2]
    for _, time, clock, body, _, receiver, *_ in held:
        stage.hear(time, body, receiver, clock, T0 + 50 - time, flags=BACKLOG, connection=1)
    assert bool(len(owed(stage))) == is_owed


@pytest.mark.parametrize(
    ("told", "is_owed"),
    [("as heard", False), ("with the backlog", True), ("but for that time", True), ("never", True)],
)
def test_second_copies_of_any_age_are_owed_none_if_the_first_were_all_delivered(told, is_owed):
    stage, engine = Stage().fly(0, 400, by=range(3)), Engine()
    stage.model.clocks["island"] = 0  # so that no verdict is fine
    for _, time, clock, body, _, receiver, *_ in [*stage._rows[120:240]]:
        stage.hear(time, body, receiver, clock, T0 + 380 - time, flags=BACKLOG, connection=1)
    for now, batch in stage.batches():
        since = T0 + 45 * (told == "but for that time")
        is_told = now > since and (told != "with the backlog" or now > T0 + 380)
        uptimes = [(since, now - 0.1, receiver) for receiver in range(3)] * (told != "never")
        batch = batch._replace(uptimes=np.array(uptimes if is_told else [], UPTIME))
        engine.tick(batch, stage.model, now, now)
    assert bool(len(engine.owed_looks())) == is_owed


def test_a_look_that_nobody_takes_is_told_as_overdue_there_and_then_as_missed():
    stage, engine = hold(Stage().fly(0, 40).fly(60, 70), 40, 60, 70), Engine()
    missed, told = None, []
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
    here, far = squares.squares_at(np.array([50.0, 40.0]), np.array([8.0, 8.0]))
    for after_s in 15, 55, OLDEST_S - 100, OLDEST_S + 100, OLDEST_S + 80_000, OLDEST_S + 90_000:
        engine.tick(empty_batch(), stage.model, now := T0 + 70 + after_s, now)
        runs = np.frombuffer(desk.unlooked(engine, now, stage.model.sites), "<u2")
        missed = desk.missed(engine, now, missed)
        span = missed and (round(missed.since - T0), round(missed.until - T0, -1))
        told.append((*runs.searchsorted([here, far], "right") % 2, span))
        engine = Engine.restore([engine.snapshot()])
    nothing, overdue, lapsed = (0, 0, None), (1, 0, None), (0, 0, (40, 60))
    assert told == [nothing, overdue, overdue, lapsed, lapsed, nothing]


def test_a_backlog_that_is_too_old_for_a_look_is_told_as_missed():
    (stage := hold(Stage().fly(0, 40), 40, 60, OLDEST_S + 5000, by=EVERYONE)).run()
    assert np.subtract(stage.engine.missed_looks[:2], T0) == pytest.approx([40, 60], abs=1)


@pytest.mark.parametrize(
    "outage_s", [700, 3400, 4000, 80_000, 90_000, 170_000, pytest.param(180_000, marks=TOO_OLD)]
)
def test_a_spoof_that_waited_out_a_long_outage_opens_an_incident(outage_s):
    stage = hold(Stage().fly(0, 40).fly(80, 90), 40, 60, outage_s, ASIDE, by=EVERYONE)
    hold(stage, 60, 80, outage_s, by=EVERYONE).run()
    assert "afterwards" in stage.incidents[0].evidence


@pytest.mark.parametrize("takes_s", [1200, 2000, 80_000, 90_000])
def test_a_slow_look_still_alerts_an_aircraft_that_has_gone(takes_s):
    stage, engine = (
        hold(Stage().fly(0, 40).fly(60, 70), 40, 60, 70, ASIDE, by=EVERYONE),
        LookingBack(),
    )
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
        if engine.review.alerts:
            break
    for later in now + np.arange(10.0, takes_s, 10):
        Engine.tick(engine, empty_batch(), stage.model, later, later)
    assert len(engine.owed_looks())
    assert engine.tick(empty_batch(), stage.model, now + takes_s, now + takes_s)[0].incidents


@pytest.mark.xfail(reason="short-spoof-in-backlog-missed", strict=True, raises=AssertionError)
def test_a_spoof_that_only_backlogs_with_no_counter_show_opens_an_incident():
    stage = hold(Stage().fly(0, 10), 10, 30, 40, ASIDE, by=EVERYONE, clocked=False).fly(30, 70)
    stage.run()
    assert stage.incidents


def test_later_looks_read_only_the_entries_that_hold_their_span():
    stage = hold(Stage().fly(0, 40).fly(400, 600), 40, 60, 500, by=EVERYONE)
    batches, extents = [batch for _, batch in stage.batches()], Extents()
    look = Look(int(T0) + 30, int(T0) + 70, frozenset())
    assert extents.runs(3, len(batches) - 1, look) == [(3, len(batches) - 1)]
    for number, batch in enumerate(batches):
        extents.note(number, *extent(batch, stage.model))
    runs = extents.runs(3, len(batches) - 1, look)
    read = [batch for first, last in runs for batch in batches[first : last + 1]]
    assert len(read) < len(batches) / 10
    assert len(sent_in(joined(read).receptions, stage.model, *look[:2])) == 30 * 2 * len(EVERYONE)
