"""One aircraft against one or two feeders. `test_no_veto.py` does the same to whole worlds."""

from functools import partial

import numpy as np
import pytest

from skywatch.core.model.radios import RadioState
from tests.core.engine.stage import T0, Stage, bodies, cruise, first, kinds, late
from tests.core.engine.test_repeats import assert_alike, judged, without_counters

CROWD, LIARS = range(6), [6, 7]
SPOOF, LIE = partial(cruise, north_km=20), partial(cruise, north_km=-150)


def standing(verdicts, *span):
    return [v for v in first(verdicts, *span) if not v["outvoted"]]


@pytest.mark.parametrize("liars", [LIARS[:1], LIARS])
def test_lies_get_verdicts_of_their_own_that_name_no_incident(liars):
    stage = Stage().fly(0, 10, by=CROWD).fly(10, 30, SPOOF, by=CROWD).fly(5.2, 29, LIE, by=liars)
    verdicts = stage.run()
    lies = [v for v in verdicts if v["outvoted"]]
    assert [v["frame"][8:22] for v in lies] == stage.frames[60:]
    assert {(v["verdict"], v["incident"]) for v in lies} == {("insufficient_coverage", None)}
    assert {v["verdict"] for v in standing(verdicts, 13)} == {"suspect"}
    last_of_tick = {v["issued"]: v for v in first(verdicts)}
    assert not any(v["outvoted"] for v in last_of_tick.values())


def test_a_liar_neither_keeps_a_departed_suspect_alive_nor_takes_over_its_incident():
    stage = Stage().fly(0, 10, by=CROWD).fly(10, 30, SPOOF, by=CROWD).fly(20.2, 120, LIE, by=LIARS)
    assert not standing(stage.run(), 30)
    assert [round(o.issued - T0) for o in stage.outcomes for _ in o.lost] == [40]
    assert all(change.lat is None or change.lat > 50 for change in stage.incidents)


def test_two_receivers_that_are_left_with_a_flickering_spoof_go_on_giving_it_verdicts():
    stage, other = Stage().fly(0, 10).fly(10, 30, SPOOF), partial(cruise, east_km=30)
    for t in range(30, 38):
        stage.fly(t, t + 1, SPOOF if t % 2 else other, by=[0, 1])
    verdicts = stage.fly(38, 100, other, by=[0, 1]).run()
    assert len(standing(verdicts, 50)) == 100


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("every", [2, 3])
def test_one_liar_cannot_hide_a_jump_that_two_receivers_hear_now_and_then(every, clocked):
    stage = Stage().fly(0, 20, by=[0, 4], clocked=clocked)
    for k in range(40):
        t = 20 + k / 2
        stage.send(t, SPOOF(t), cruise(t), [0] if k % every else [0, 4], clocked=clocked)
    stage.fly(0.2, 40, LIE, by=[7], clocked=clocked).run()
    assert [change.issued - T0 < 26 for change in stage.incidents[:1]] == [True]


def test_two_feeders_cannot_hide_a_jump_by_making_its_track_look_like_a_backlog():
    stage = Stage().fly(0, 18, by=CROWD, clocked=False).fly(18, 18.5, by=[0, 1], clocked=False)
    stage.fly(18.1, 18.5, by=LIARS, clocked=False).fly(18.5, 20, by=CROWD, clocked=False)
    stage.fly(20, 40, SPOOF, by=CROWD, clocked=False).run()
    assert [change.issued - T0 < 24 for change in stage.incidents[:1]] == [True]


@pytest.mark.parametrize("before_s", [0.4, 1.4, 2.4])
def test_one_hurried_message_of_the_crowd_does_not_hide_the_next_jump(before_s):
    """As when a feeder guesses a frame's bytes, and its early copy misdates the crowd's."""
    stage = Stage().fly(0, 20, by=CROWD, clocked=False)
    stage.send(20 - before_s, cruise(20 - before_s), cruise(20), CROWD, clocked=False)
    stage.fly(20, 40, SPOOF, by=CROWD, clocked=False).run()
    assert [change.issued - T0 < 24 for change in stage.incidents[:1]] == [True]


def test_a_doubt_lapses_once_no_crowd_bears_it_out():
    """They may have been hearing another aircraft with the address."""
    stage = Stage().fly(0, 10, by=CROWD).fly(10, 30, SPOOF, by=CROWD).fly(20.2, 200, LIE, by=LIARS)
    assert len(standing(stage.run(), 170)) == 60


def test_feeders_that_had_the_address_first_give_way_to_the_crowd():
    stage = Stage().fly(0.2, 40, LIE, LIE, by=LIARS).fly(20, 40, by=CROWD, late_s=0.6)
    verdicts = standing(stage.run(), 25)
    assert [v["frame"][8:22] for v in verdicts] == stage.frames[90:]
    assert {v["verdict"] for v in verdicts} == {"clean"}


def test_a_jump_that_only_two_of_the_crowd_still_hear_is_not_outvoted():
    stage = Stage().fly(0, 20).fly(20, 30, SPOOF, by=[0, 4])
    assert not any(v["outvoted"] for v in stage.run())
    assert stage.incidents[0].issued - T0 < 22


def test_a_receiver_that_is_set_aside_is_no_witness_but_its_messages_are_judged():
    stage = Stage().fly(0, 20, by=[0, 1])
    stage.model.radios["state"][1] = RadioState.UNCORROBORATED
    verdicts = stage.run()
    assert len(verdicts) == 40 and kinds(verdicts) == {"insufficient_coverage"}


def test_verdicts_give_the_altitude_and_then_the_callsign():
    verdicts = Stage().fly(0, 10).identify(4.2, "DLH4AB", [0]).run()
    assert {v["altitude_ft"] for v in verdicts} == {32_800}
    assert [v["callsign"] for v in verdicts] == [None] * 9 + ["DLH4AB"] * 11


@pytest.mark.parametrize(
    ("hearers", "voters", "name"),
    [(CROWD, LIARS, "DLH4AB"), (CROWD, range(3), "EWG77"), ([0], [0], "EWG77")],
)
def test_it_takes_a_crowd_to_rename_an_aircraft_that_a_crowd_hears(hearers, voters, name):
    stage = Stage().fly(0, 100, by=hearers).identify(1, "DLH4AB", [0])
    for t in range(5, 100, 5):
        stage.identify(t, "EWG77", voters)
    assert stage.run()[-1]["callsign"] == name


def test_feeders_that_are_set_aside_cannot_hold_the_track_that_two_receivers_see_left():
    stage = Stage().fly(0, 20, by=range(3), clocked=False)
    stage.model.radios["state"][LIARS] = RadioState.UNCORROBORATED
    stage.fly(20, 40, SPOOF, by=[0, 1], clocked=False).fly(10.25, 40, by=LIARS, clocked=False).run()
    assert [change.issued - T0 < 25 for change in stage.incidents[:1]] == [True]


def test_a_newcomer_that_fills_in_a_track_is_outvoted_and_outvotes_nobody():
    stage = Stage()
    stage.model.radios["state"][7] = RadioState.PROBATION
    for beat in range(120):
        stage.fly(beat / 2, beat / 2 + 0.1, by=[range(3), (0, 1), (1, 2)][beat % 3])
    assert [v["frame"][8:22] for v in standing(stage.fly(5.25, 59, by=[7]).run())] == stage.frames[
        :120
    ]


def foretold():
    """One feed brings the last 40 messages 6.2 s before the crowd does."""
    return Stage().fly(0, 30, by=CROWD).fly(10, 30, by=[7], late_s=-6.2, clocked=False)


def test_a_crowd_whose_counters_have_zeros_is_judged_though_a_feeder_has_sent_its_bytes_early():
    stage = foretold()
    clean = {v["frame"][8:22] for v in stage.run() if v["verdict"] == "clean"}
    assert clean >= {*stage.frames[20:]}


def test_a_feeder_that_is_ahead_of_a_crowd_with_no_counters_gets_no_second_seq_and_no_alert():
    """A prompt feeder among slow ones sends the same. Late verdicts fill the silence after it."""
    guessed = Stage().fly(0, 30, by=CROWD, clocked=False)
    guessed.fly(10, 30, by=[7], late_s=-6.2, clocked=False)
    slow = Stage()
    for t in np.arange(0, 30, 0.5):
        how = {"odd": int(2 * t) % 2, "clocked": False}
        slow.send(t - 6.2, cruise(t), cruise(t), CROWD, late_s=6.2, **how)
        slow.send(t - 6.2, cruise(t), cruise(t), [7] * int(t >= 10), **how)
    assert_alike(without_counters(guessed), without_counters(slow))
    verdicts = guessed.run()
    assert set(judged(first(verdicts)).values()) == {1} and not guessed.incidents
    times = [verdict["time"] - T0 for verdict in late(verdicts) if verdict["time"] > T0 + 23.5]
    assert times == pytest.approx([25, 27, 29], abs=0.1)
    assert sum(judged(verdicts).values()) == 60 + len(times)


@pytest.mark.parametrize("aside", [True, False], ids=["set aside", "off the track"])
def test_a_true_message_that_one_feeder_alone_brings_is_judged_as_if_it_were_invented(aside):
    """A limit. Its verdict claims nothing, and it changes nothing."""

    def world(invented):
        stage = Stage().fly(0, 10, by=CROWD, clocked=False)
        claim = cruise(10, north_km=0 if aside else 3)
        stage.model.radios["state"][7] = RadioState.UNCORROBORATED * aside
        stage.send(10, claim, cruise(10) if invented else claim, [7], clocked=False)
        return without_counters(stage.fly(10.5, 20, by=CROWD, clocked=False))

    honest, invented = world(False), world(True)
    assert_alike(honest, invented)
    verdicts = first(honest.run())
    assert bodies(verdicts) == honest.frames and not honest.incidents
    assert [(v["seq"], v["verdict"]) for v in verdicts if v["outvoted"]] == [
        (21, "insufficient_coverage")
    ]


def test_two_against_two_without_clocks_may_be_a_hidden_jump_or_an_invented_one():
    """In the first, 6 and 7 cover for a spoof. In the second, 0 and 4 frame an honest aircraft."""
    hidden = Stage().fly(0, 20, by=[0, 4], clocked=False).fly(0, 50, by=LIARS, clocked=False)
    hidden.fly(20, 50, SPOOF, by=[0, 4], clocked=False)
    invented = Stage().fly(0, 20, by=[0, 4, *LIARS], clocked=False)
    invented.fly(20, 50, by=LIARS, clocked=False).fly(20, 50, SPOOF, SPOOF, [0, 4], clocked=False)

    def heard(stage):
        fields = ["server_time", "receiver", "head", "body", "signal", "flags"]
        return sorted(
            row for _, each in stage.batches() for row in each.receptions[fields].tolist()
        )

    assert heard(hidden) == heard(invented)
    false = [v for v in invented.run() if v["lat"] and v["lat"] > 50.1]
    assert kinds(false) == {"insufficient_coverage"} and not invented.incidents


@pytest.mark.xfail(reason="blind-geometries", strict=True, raises=AssertionError)
def test_two_feeders_that_report_the_truth_cannot_hide_a_jump_that_two_others_hear():
    stage = Stage().fly(0, 20, by=[0, 4], clocked=False).fly(0, 50, by=LIARS, clocked=False)
    stage.fly(20, 50, SPOOF, by=[0, 4], clocked=False).run()
    assert stage.incidents
