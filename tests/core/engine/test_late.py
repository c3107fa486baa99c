"""Messages and copies that come after their place in the order has been passed."""

from dataclasses import replace
from functools import partial
from itertools import product

import numpy as np
import pytest

from skywatch.base.geo import distance_m, to_point
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.outcome import id_of
from skywatch.core.intake.records import BACKLOG, joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from tests.core.engine.stage import (
    HEAD,
    T0,
    Stage,
    bodies,
    cruise,
    first,
    kinds,
    late,
    near,
    passing_by,
)
from tests.core.engine.worlds import World

ASIDE = partial(cruise, north_km=20)
FAR = partial(cruise, north_km=900)


def frozen(t):
    return cruise(min(t, 10))


def hold(stage, start_s, end_s, until_s, claim=cruise, truth=cruise, by=range(3), **how):
    """These messages are heard only through a node that comes back later."""
    for t in np.arange(start_s, end_s, 0.5):
        stage.send(t, claim(t), truth(t), by, late_s=until_s - t, flags=BACKLOG, **how)
    return stage


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("late_s", [6, 90, 590])
def test_a_late_message_is_placed_and_judged_as_its_track_then_stood(late_s, clocked):
    stage = hold(Stage().fly(0, 10), 10, 10.5, 10 + late_s, clocked=clocked).fly(10.5, 15 + late_s)
    verdicts = stage.run()
    (verdict,) = late(verdicts)
    assert bodies(verdicts) == stage.frames[:20] + stage.frames[21:]
    time, basis, after_seq = (10, "sent", 20) if clocked else (10 + late_s, "arrived", None)
    assert verdict["frame"][8:22] == stage.frames[20]
    assert (verdict["time_basis"], verdict["after_seq"]) == (basis, after_seq)
    assert (verdict["time"] - T0, verdict["lat"], verdict["lon"]) == pytest.approx(
        (time, *cruise(10)), abs=0.07
    )
    assert verdict["verdict"] == "clean" and len(verdict["receptions"]) == 3
    assert first(verdicts)[20]["resolution_km"] <= verdict["resolution_km"] < 3
    assert verdict["id"] == f"4ca123-late1-0-{int(verdict['issued'])}"


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("back_s", [80, 440])
def test_a_late_claim_of_the_aircraft_s_own_earlier_path_is_not_clean_as_that_was(back_s, clocked):
    now_s = 10 + back_s
    stage = Stage().fly(0, 10).fly(10.5, now_s).fly(now_s + 0.5, now_s + 20)
    hold(stage, now_s, now_s + 0.5, now_s + 15, lambda t: cruise(t - back_s), clocked=clocked)
    (verdict,) = late(stage.run())
    assert verdict["verdict"] != "clean" or verdict["resolution_km"] > 0.23 * back_s
    if clocked:
        assert verdict["time"] - T0 == pytest.approx(now_s, abs=0.1)
        assert verdict["verdict"] != "clean" and verdict["after_seq"] in (2 * now_s - 1, None)


def test_late_messages_of_a_long_turn_keep_the_time_that_counters_give():
    def turning(t):
        return near(3.4 * np.sin(0.035 * t), 3.4 * np.cos(0.035 * t))

    stage = Stage().fly(0, 10, turning, turning).fly(85, 100, turning, turning)
    verdicts = late(hold(stage, 10, 85, 90, turning, turning).run())
    assert sorted(v["time"] - T0 for v in verdicts) == pytest.approx(
        np.arange(10, 85, 0.5), abs=0.1
    )


def test_after_seq_is_not_told_wrongly_beside_a_misdated_message():
    stage = Stage().fly(0, 10).fly(10, 10.5, by=[3], late_s=0.83, clocked=False)
    (verdict,) = late(hold(stage, 10.5, 11, 20).fly(11, 30).run())
    assert verdict["after_seq"] in (21, None)


def test_a_position_sent_again_is_not_put_before_its_first_sending():
    stage = Stage().fly(0, 5).fly(10, 10.5).fly(11, 30)
    stage.send(10.5, cruise(10), cruise(10.5), range(3), late_s=9.5, flags=BACKLOG, clocked=False)
    (verdict,) = late(stage.run())
    assert verdict["after_seq"] in (11, None)


def test_a_message_from_before_the_first_is_after_seq_0():
    (verdict,) = late(hold(Stage().fly(5, 30), 2, 2.5, 20).run())
    assert (verdict["after_seq"], verdict["verdict"]) == (0, "insufficient_coverage")


@pytest.mark.parametrize("how", [{"by": [0]}, {"claim": ASIDE}, {"alt_m": 3000}, {"type_code": 17}])
def test_a_late_message_does_not_borrow_a_clean_that_it_has_no_right_to(how):
    (verdict,) = late(hold(Stage().fly(0, 10), 10, 10.5, 20, **how).fly(10.5, 30).run())
    assert (verdict["after_seq"], verdict["verdict"]) == (20, "insufficient_coverage")


def test_a_late_message_of_a_closed_incident_is_suspect_and_opens_no_other():
    stage = Stage().fly(0, 10).fly(10, 20, ASIDE).fly(20.5, 30, ASIDE).fly(30, 120)
    (verdict,) = late(hold(stage, 20, 20.5, 110, ASIDE).run())
    assert (verdict["verdict"], verdict["incident"]) == ("suspect", None)
    assert [c.state for c in stage.incidents if c.state != "updated"] == ["opened", "closed"]


def test_a_jump_that_only_a_failed_node_heard_opens_an_incident_late():
    stage = hold(Stage().fly(0, 10).fly(16, 100), 10, 16, 50, FAR, by=range(8))
    verdicts = stage.run()
    assert [v["verdict"] for v in late(verdicts)] == ["insufficient_coverage"] * 12
    opened, *_, closed = stage.incidents
    assert (opened.state, opened.verdict_id) == ("opened", late(verdicts)[3]["id"])
    assert (opened.true_lat, opened.true_lon) == pytest.approx(cruise(11.5), abs=0.01)
    assert closed.state == "closed" and kinds(verdicts, 5) == {"clean"}
    rows = [(row, o.issued) for o in stage.outcomes for row in o.verdicts]
    assert [id_of(*each) for each in rows] == [verdict["id"] for verdict in verdicts]


@pytest.mark.parametrize(("again_s", "incidents"), [(26, 1), (53, 2)])
def test_a_late_episode_is_another_if_30_clean_seconds_part_it_from_the_next(again_s, incidents):
    stage = Stage().fly(0, 10).fly(16, again_s).fly(again_s, again_s + 3, FAR).fly(again_s + 3, 110)
    hold(stage, 10, 16, 100, FAR, by=range(8)).run()
    assert [c.state for c in stage.incidents].count("opened") == incidents


@pytest.mark.parametrize(
    ("end_s", "claim", "hearers"),
    [(11, FAR, 8), (16, FAR, 2)],
    ids=["a glitch", "two feeders"],
)
def test_what_is_no_proof_of_a_jump_opens_no_incident_late(end_s, claim, hearers):
    stage = hold(Stage().fly(0, 10).fly(end_s, 60), 10, end_s, 50, claim, by=range(hearers))
    assert {v["verdict"] for v in late(stage.run())} == {"insufficient_coverage"}
    assert not stage.incidents


def dated_a_minute_early(others):
    """Every counter puts a backlog in an earlier gap of the flight. `others` heard it live."""

    def later(t):
        return cruise(t + 60)

    stage = Stage().fly(0, 10).fly(16, 70).fly(70, 76, by=others).fly(76, 100)
    verdicts = hold(stage, 10, 16, 90, later, later, by=range(8)).run()
    assert "suspect" not in {v["verdict"] for v in verdicts}
    return stage.incidents


def test_a_misdated_backlog_of_messages_that_were_clean_opens_no_incident():
    assert not dated_a_minute_early(range(8))


def test_a_backlog_that_every_hearer_misdates_alike_opens_no_incident():
    assert not dated_a_minute_early([])


def test_a_backlog_that_every_hearer_misdates_alike_is_never_a_confirmed_spoof():
    assert "confirmed" not in {change.confidence for change in dated_a_minute_early([])}


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("path", [cruise, frozen])
@pytest.mark.parametrize("end_s", [30, 600], ids=["gone", "still heard"])
def test_copies_up_to_ten_minutes_late_get_no_verdict_of_their_own(end_s, path, clocked):
    stage = Stage().fly(0, end_s, path, path, by=range(3, 8))
    sent = list(stage.frames)
    verdicts = hold(stage, 0, 30, 595, path, path, clocked=clocked).run()
    assert bodies(verdicts) == sent and not late(verdicts)


@pytest.mark.parametrize("live", [range(8), range(3, 8)], ids=["the same receivers", "others"])
def test_a_frozen_positions_late_repeats_are_not_taken_for_copies(live):
    stage = Stage().fly(0, 60, frozen, frozen)
    heard, stage._rows = stage._rows, []
    for _, seen, clock, body, _, receiver, *_ in heard:
        time, t = seen - 0.01, round(seen - T0, 1)
        if receiver in live and not 30 <= t < 35:
            stage.hear(time, body, receiver, clock)
        if receiver < 3 and 20 <= t < 40:
            stage.hear(time, body, receiver, clock, late_s=50 - t, flags=BACKLOG)
    verdicts = stage.run()
    assert [round(v["time"] - T0, 1) for v in late(verdicts)] == np.arange(30, 35, 0.5).tolist()


def test_a_backlog_that_comes_a_little_each_tick_holds_no_live_message_up():
    stage = Stage().fly(0, 5).fly(100, 130)
    for t in np.arange(5, 100, 0.5):
        stage.send(t, cruise(t), cruise(t), range(3), late_s=100 + t / 5 - t, flags=BACKLOG)
    verdicts = stage.run()
    assert max(v["issued"] - v["time"] for v in first(verdicts, 100)) < 2.1
    assert len(first(verdicts)) + len(late(verdicts)) == len(stage.frames)


def test_an_hour_of_one_aircraft_at_once_is_all_judged_in_order():
    stage, engine = Stage().fly(0, 3600, by=[0]), Engine()
    batch = joined(batch for _, batch in stage.batches())
    outcomes = [engine.tick(batch, stage.model, T0 + 3600, T0 + 3600)[0]]
    outcomes.append(engine.tick(joined([]), stage.model, T0 + 3603, T0 + 3603)[0])
    judged = np.concatenate([outcome.verdicts["body"] for outcome in outcomes])
    assert [f"{body:014x}" for body in judged] == stage.frames


@pytest.mark.parametrize("late_s", [605, 700, 4000])
@pytest.mark.parametrize("back_s", [None, 560], ids=["gone", "back"])
def test_copies_from_before_what_history_keeps_take_no_second_seq(late_s, back_s):
    stage = Stage().fly(0, 20, by=range(4))
    for t in np.arange(0, 20, 0.5):
        stage.send(t, cruise(t), cruise(t), range(4, 8), late_s=late_s, flags=BACKLOG)
    sent = stage.frames[:40]
    if back_s:
        sent += stage.fly(back_s, back_s + 5).frames[-10:]
    assert bodies(stage.run()) == sent
    assert not stage.incidents


def assert_placed_in_its_spoof_and_at_its_time(alert):
    """A lone spool's counter proves no time, so the alert's is that of its message's arrival."""
    assert 10 <= alert.spoofed_from - T0 < 30
    assert (alert.true_lat, alert.true_lon) == pytest.approx(cruise(20), abs=0.1)
    then, told = to_point(*cruise(alert.time - T0), 0), to_point(alert.true_lat, alert.true_lon, 0)
    assert distance_m(then, told) < 1000 * alert.true_radius_km


@pytest.mark.parametrize("numbered", [True, False], ids=["next in order", "passed"])
def test_a_jump_that_comes_in_one_spool_after_another_opens_an_incident(numbered):
    stage = Stage().fly(0, 10).fly(60 if numbered else 45, 100)
    honest = len(stage.frames)
    for receiver, t in product(range(8), np.arange(10, 30, 0.5)):
        if (receiver + 2 * t) % 7 < 5 and (2 * t % 10 or receiver == 7):
            how = {"late_s": 50 + 1.5 * receiver - t, "flags": BACKLOG}
            stage.send(t, FAR(t), cruise(t), [receiver], **how)
    verdicts = stage.run()
    opened, *_, closed = stage.incidents
    (cause,) = (v for v in verdicts if v["id"] == opened.verdict_id)
    assert cause["verdict"] != "clean" and cause["frame"][8:22] in stage.frames[honest:]
    assert_placed_in_its_spoof_and_at_its_time(opened)
    assert closed.state == "closed" and closed.incident == opened.incident
    assert len(first(verdicts)) + len(late(verdicts)) == len(set(stage.frames))


def test_a_late_message_within_an_open_incident_names_it_however_few_heard_it():
    stage = Stage().fly(0, 10).fly(10, 20, ASIDE).fly(20.5, 40, ASIDE)
    (verdict,) = late(hold(stage, 20, 20.5, 30, ASIDE, by=[0]).run())
    assert verdict["incident"] == stage.incidents[0].incident


def test_an_aircraft_is_not_lost_while_its_messages_are_late():
    stage = Stage().fly(0, 10, by=range(3))
    for t in np.arange(12, 30, 0.5):
        stage.send(t, cruise(t), cruise(t), [7], flags=BACKLOG, clocked=False)
    assert len(late(stage.run())) == 36
    assert [round(o.issued - T0) for o in stage.outcomes for _ in o.lost] == [40]


def test_a_late_verdict_with_no_position_goes_where_its_aircraft_is():
    def distant(t):  # its one hearer is nearer to another reading of its frames
        return cruise(t / 20, north_km=480)

    stage = Stage().fly(0, 10, distant, distant, by=[0])
    hold(stage, 10, 10.5, 20, distant, distant, by=[5], clocked=False).run()
    rows = np.concatenate([outcome.verdicts for outcome in stage.outcomes])
    (row,) = rows[rows["late"]]
    assert np.isnan(row["lat"])
    assert (row["route_lat"], row["route_lon"]) == pytest.approx(distant(10), abs=0.01)


def test_a_jump_whose_late_verdicts_all_precede_its_third_spool_opens_an_incident():
    stage = Stage().fly(0, 10).fly(45, 100)
    for receiver in range(8):
        hold(stage, 10, 30, 50 + 1.5 * receiver, FAR, by=[receiver])
    verdicts = stage.run()
    opened, closed = stage.incidents
    (cause,) = (v for v in late(verdicts) if v["id"] == opened.verdict_id)
    assert (opened.state, opened.time, closed.state) == ("opened", cause["time"], "closed")
    assert_placed_in_its_spoof_and_at_its_time(opened)
    assert len(first(verdicts)) + len(late(verdicts)) == len(set(stage.frames))


def stepping_back(spread_s):
    stage = Stage().fly(0, 10)
    stage.model.radios["delay_spread_s"] = spread_s
    stage.send(10, cruise(9), cruise(10), [3], clocked=False, alt_m=10_020)
    stage._rows[-1] = (*stage._rows[-1][:2], 0, *stage._rows[-1][3:])  # it has no counter
    return stage


def test_a_lone_message_that_steps_back_is_not_late_while_no_later_one_has_a_seq():
    assert not late(stepping_back(0.02).run())


def test_a_step_back_from_an_unsteady_feed_gets_a_late_verdict_that_decides_nothing():
    """A limit: that feed's slow copy of a message from a second ago would be the same."""
    verdicts = (stage := stepping_back(0.04)).run()
    (verdict,) = late(verdicts)
    assert (verdict["verdict"], verdict["after_seq"]) == ("insufficient_coverage", None)
    assert len(first(verdicts)) == 20 and not stage.incidents


@pytest.mark.xfail(reason="separate-delays-are-late", strict=True, raises=AssertionError)
def test_a_new_well_heard_crowd_whose_copies_are_delayed_separately_numbers_all_but_1_in_1000():
    sizes = {"receivers": 30, "aircraft": 60, "duration_s": 40, "other_frames": 1}
    world = World(replace(SCENARIOS["honest"], **sizes))
    world.frames["server_time"] += np.random.default_rng(0).uniform(0, 1.2, len(world.frames))
    outcomes = map(Pipeline(world.model).judge, world.take_in(world.frames), world.times)
    assert np.concatenate([outcome.verdicts["late"] for outcome in outcomes]).mean() <= 0.001


def test_few_messages_are_late_when_each_copy_is_delayed_separately():
    stage, rng = Stage(), np.random.default_rng(0)
    stage.model.radios[["delay_s", "delay_spread_s"]] = 0.75, 0.43
    for t, head in product(np.arange(0, 60, 0.5), range(20)):
        for receiver in rng.choice(8, rng.integers(1, 4), replace=False):
            how = {"late_s": rng.uniform(0, 1.5), "clocked": False, "head": 0x8D4CA000 + head}
            stage.send(t, cruise(t), cruise(t), [receiver], **how)
    stage._rows = [(*row[:2], 0, *row[3:]) for row in stage._rows]
    verdicts = stage.run()
    assert len(late(verdicts)) <= 0.005 * len(first(verdicts))


def test_a_verdict_on_what_a_node_held_for_over_ten_seconds_is_followed_by_lost_at_once():
    stage, engine = Stage().fly(0, 5), Engine()
    held = joined(batch for _, batch in stage.batches())
    outcomes = [engine.tick(held, stage.model, T0 + 30, T0 + 30)[0]]
    for now in T0 + 30 + np.arange(1, 40) / 10:
        outcomes.append(engine.tick(joined([]), stage.model, now, now)[0])
    (lost,) = (o.issued for o in outcomes if len(o.lost))
    assert lost == max(o.issued for o in outcomes if (o.verdicts["revision"] == 0).any())


@pytest.mark.parametrize(
    "claim",
    [ASIDE, partial(cruise, north_km=5), partial(cruise, east_km=20)],
    ids=["20 km aside", "5 km aside", "20 km ahead"],
)
def test_a_short_spoof_that_only_a_backlog_shows_opens_an_incident(claim):
    stage = hold(Stage().fly(0, 10), 10, 30, 40, claim, by=range(8)).fly(30, 70)
    stage.run()
    assert stage.incidents


def test_a_spoof_that_only_undated_backlogs_show_is_not_clean():
    stage = hold(Stage().fly(0, 10), 10, 30, 40, ASIDE, by=range(8), clocked=False).fly(30, 70)
    assert [v["verdict"] for v in late(stage.run())] == ["insufficient_coverage"] * 40


def test_a_short_spoof_in_a_backlog_that_takes_its_seqs_opens_an_incident():
    stage = Stage().fly(0, 10)
    stage.model.clocks["vouched"] = T0 + 10
    for start_s, end_s, claim in (10, 60, cruise), (60, 80, ASIDE), (80, 130, cruise):
        hold(stage, start_s, end_s, 130, claim, by=range(8))
    verdicts = stage.run()
    assert not late(verdicts)
    assert kinds(verdicts, 63, 80) == {"suspect"}
    assert [change.state for change in stage.incidents].count("opened") == 1


def test_late_false_claims_from_before_the_clean_verdicts_do_not_put_off_the_closing():
    stage = Stage().fly(0, 10).fly(10, 15, FAR).fly(30, 90)
    hold(stage, 15, 30, 50, FAR, by=range(8))
    verdicts = stage.run()
    assert len(late(verdicts)) == 30 and len({c.incident for c in stage.incidents}) == 1
    cleared = min(v["time"] for v in first(verdicts, 30) if v["verdict"] == "clean") + 30
    assert stage.incidents[-1].time == pytest.approx(cleared, abs=1)


def held_for_two_minutes(*spans):
    """Each span of the backlog has its end, its claim and any other options."""
    stage, start_s = Stage().fly(0, 10).fly(130, 180), 10
    for end_s, claim, how in (*spans, (130, cruise, {})):
        hold(stage, start_s, end_s, 140, claim, by=range(8), **how)
        start_s = end_s
    return stage


@pytest.mark.parametrize("km", [(0, 5), (5, 0), (-5, 0), (-20, 0), (14, 14)], ids=str)
def test_a_leap_in_the_middle_of_a_long_backlog_opens_one_incident(km):
    stage = held_for_two_minutes((60, cruise, {}), (80, lambda t: cruise(t, *km), {}))
    assert all(61 < v["time"] - T0 < 80 for v in stage.run() if v["verdict"] == "suspect")
    (opened,) = (change for change in stage.incidents if change.state == "opened")
    assert T0 + 60 <= opened.spoofed_from < opened.time <= opened.spoofed_until < T0 + 80
    assert 2 < opened.offset_km < np.hypot(*km)
    assert (opened.true_lat, opened.true_lon) == pytest.approx(cruise(opened.time - T0), abs=0.01)


@pytest.mark.parametrize("km", [150, 400, 900])
@pytest.mark.parametrize(("lasts_s", "incidents"), [(1, 0), (5, 1)])
def test_in_a_stall_a_jump_must_outlast_a_bad_fix_however_far_it_is(km, lasts_s, incidents):
    def claim(t):
        return cruise(t, north_km=km * (14 <= t < 14 + lasts_s))

    stage = hold(Stage().fly(0, 10), 10, 26, 26, claim, by=range(8)).fly(26, 40)
    stage.run()
    assert len({change.incident for change in stage.incidents}) == incidents


@pytest.mark.parametrize("km", [70, 90, 165])
def test_a_longer_jump_in_a_backlog_needs_no_more_of_its_hearers_than_a_short_one(km):
    stage = hold(Stage().fly(0, 10).fly(45, 100), 10, 30, 50, partial(cruise, north_km=km))
    stage.run()
    assert [change.state for change in stage.incidents] == ["opened", "closed"]


def test_a_short_spoof_in_spools_that_come_one_after_another_opens_an_incident():
    stage = Stage().fly(0, 10).fly(130, 180)
    for receiver, t in product(range(8), np.arange(10, 130, 0.5)):
        how = {"late_s": 140 + 3 * receiver - t, "flags": BACKLOG}
        stage.send(t, cruise(t, north_km=5 * (60 <= t < 80)), cruise(t), [receiver], **how)
    stage.run()
    assert stage.incidents


@pytest.mark.parametrize(
    "spans",
    [
        [(60, cruise, {}), (61, ASIDE, {}), (63, cruise, {}), (64, ASIDE, {})],
        [(60, cruise, {}), (80, partial(cruise, north_km=8), {"type_code": 18})],
    ],
    ids=["two bad fixes", "a declared error"],
)
def test_what_an_honest_aircraft_may_do_in_a_backlog_opens_no_incident(spans):
    stage = held_for_two_minutes(*spans)
    assert len(late(stage.run())) == 240
    assert not stage.incidents


@pytest.mark.parametrize("step_s", [0, 8, 18])
def test_counters_that_step_back_together_in_a_backlog_open_no_incident(step_s):
    def ahead(t):
        return cruise(t + step_s)

    stage = hold(Stage().fly(0, 10).fly(60, 80), 10, 30, 68)
    hold(stage, 30 - step_s, 60 - step_s, 68, ahead, ahead).run()
    assert not stage.incidents


def test_a_twin_at_the_same_height_that_takes_over_in_a_backlog_is_never_a_confirmed_spoof():
    """With no other traffic a look learns no clocks, and these are the bytes of a real jump."""
    twin = passing_by(40, -30)
    stage = held_for_two_minutes((60, cruise, {}), (65, twin, {"truth": twin}))
    stage.run()
    assert {change.confidence for change in stage.incidents} <= {"unconfirmed"}


@pytest.mark.parametrize("spoofed", [False, True])
def test_among_other_traffic_a_look_tells_a_twin_that_takes_over_from_a_spoof(spoofed):
    twin, rng = passing_by(40, -30), np.random.default_rng(0)
    stage = held_for_two_minutes((60, cruise, {}), (65, twin, {} if spoofed else {"truth": twin}))
    for head in range(HEAD + 1, HEAD + 9):
        path = passing_by(*rng.uniform(-90, 90, 2), rng.uniform(0, 2 * np.pi))
        stage.fly(0, 130, path, path, head=head)
    stage.run()
    opened = [change.confidence for change in stage.incidents if change.state == "opened"]
    assert opened == ["confirmed"] * spoofed


@pytest.mark.parametrize("lap_s", [60, 120, 240])
def test_a_whole_turn_that_only_a_backlog_shows_opens_no_incident(lap_s):
    def turning(t):
        angle, radius_km = 2 * np.pi * (t - 10) / lap_s, 0.23 * lap_s / (2 * np.pi)
        return cruise(10, radius_km * np.sin(angle), radius_km * (1 - np.cos(angle)))

    def on(t):
        return cruise(t - lap_s)

    stage = Stage().fly(0, 10).fly(10 + lap_s, 50 + lap_s, on, on)
    hold(stage, 10, 10 + lap_s, 30 + lap_s, turning, turning, range(8)).run()
    assert not stage.incidents


def circling(t):
    """Once in 60 s, at 52 m/s."""
    return near(0.5 * np.sin(t * np.pi / 30), 0.5 * np.cos(t * np.pi / 30))


@pytest.mark.parametrize("heard_until_s", [100, 89], ids=["since", "not since"])
def test_an_undated_message_is_not_placed_on_another_lap(heard_until_s):
    stage = Stage()
    for t in (*np.arange(0, 28, 0.5), 29, 31, *np.arange(32, 85, 0.5), *np.arange(95, 100, 0.5)):
        if t < heard_until_s:
            stage.send(t, circling(t), circling(t), range(3), clocked=False)
    stage.send(90, circling(90), circling(90), [5], flags=BACKLOG, clocked=False)
    stage.hold_back(1, 105)
    (verdict,) = late(stage.run())
    assert verdict["after_seq"] in (164, None) and verdict["time"] - T0 > 89


@pytest.mark.parametrize("back_s", [82, 108])
def test_an_undated_message_is_not_placed_on_another_lap_if_its_own_went_unheard(back_s):
    stage = Stage()
    for t in (*np.arange(0, 9.5, 0.5), *np.arange(11, 58, 0.5), back_s, back_s + 0.5):
        stage.send(t, circling(t), circling(t), range(3), clocked=False)
    stage.send(70, circling(70), circling(70), [5], flags=BACKLOG, clocked=False)
    stage.hold_back(1, back_s + 13)
    (verdict,) = late(stage.run())
    assert verdict["after_seq"] in (113, None) and verdict["time"] - T0 > 69


def test_an_undated_message_is_not_placed_on_another_lap_if_its_own_was_sparsely_heard():
    stage, heard = Stage(), (*np.arange(0, 29, 0.5), *np.arange(30.5, 66, 0.5), *range(66, 111, 4))
    for t in (*heard, *np.arange(111, 120, 0.5)):
        stage.send(t, circling(t), circling(t), range(3), clocked=False)
    stage.send(89.5, circling(89.5), circling(89.5), [5], flags=BACKLOG, clocked=False)
    stage.hold_back(1, 125)
    (verdict,) = late(stage.run())
    assert verdict["after_seq"] in (sum(t < 89.5 for t in heard), None)
