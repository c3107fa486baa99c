"""Every message gets one `seq`, in the order sent, however its copies arrive."""

from itertools import product

import numpy as np
import pytest

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.ordering import AHEAD_S
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG, HEARSAY, YOUNG, empty_batch, joined
from tests.core.engine.stage import (
    EVERYONE,
    HEAD,
    T0,
    Stage,
    bodies,
    cruise,
    first,
    kinds,
    late,
    passing_by,
)
from tests.core.engine.test_repeats import assert_alike


def test_each_message_gets_one_seq_and_is_judged_at_once():
    stage = Stage().fly(0, 20)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames
    assert [v["seq"] for v in verdicts] == list(range(1, 41))
    assert all(v["issued"] - v["time"] < 0.15 for v in first(verdicts, 2))
    assert verdicts[10]["receptions"] == list(range(80, 88))


def test_what_a_thawed_log_brings_from_beyond_the_watermark_waits_for_it():
    stage, engine, verdicts = Stage().fly(0, 30), Engine(), []
    stage.model.clocks["share"] = 1.0
    ticks = [*stage.batches()]
    early = joined(batch for now, batch in ticks if now > T0 + 10)
    for now, batch in ticks:
        if now > T0 + 10:
            batch, early = early, empty_batch()
        outcome, training = engine.tick(batch, stage.model, now, now)
        assert all(training.prompt.messages["time"] <= now + AHEAD_S)
        verdicts += verdict_table(outcome).to_pylist()
    assert bodies(verdicts) == stage.frames
    assert max(v["time"] - v["issued"] for v in verdicts) <= AHEAD_S


@pytest.mark.parametrize("seed", [10, 35, 38])
def test_a_message_that_a_twin_overtakes_while_it_waits_for_a_witness_skips_no_seq(seed):
    stage, twin, rng = Stage(), passing_by(52, 45), np.random.default_rng(seed)
    stage.model.radios["delay_spread_s"][4:] = 0.6
    stage.fly(0, 10).fly(0.2, 10, twin, twin)
    for t, (after_s, path) in product(np.arange(10, 30, 0.5), [(0, cruise), (0.2, twin)]):
        by, place = rng.choice(8, rng.choice([1] + [2] * 6), replace=False), path(t + after_s)
        stage.send(t + after_s, place, place, by, late_s=rng.uniform(0, 1.5), clocked=False)
    seqs = [v["seq"] for v in first(stage.run())]
    assert seqs == list(range(1, len(seqs) + 1))


def test_a_message_that_comes_after_the_hold_is_late():
    stage = Stage().fly(0, 10).fly(10, 10.5, by=[3], late_s=2.0).fly(10.5, 20)
    assert [(v["frame"][8:22], v["after_seq"]) for v in late(stage.run())] == [
        (stage.frames[20], 20)
    ]


def test_a_message_that_only_a_slow_feed_heard_keeps_its_place():
    stage = Stage().fly(0, 10).fly(10, 10.5, by=[3], late_s=1.4).fly(10.5, 20)
    assert bodies(stage.run()) == stage.frames


@pytest.mark.parametrize("clocked", [True, False])
def test_a_stalled_feeds_backlog_is_neither_new_messages_nor_a_jump(clocked):
    stage = Stage().fly(0, 40, by=range(6))
    sent = list(stage.frames)
    for t in range(20, 50):
        how = {"late_s": 25.2 - t / 2, "clocked": clocked, "flags": BACKLOG}
        stage.send(t / 2, cruise(t / 2), cruise(t / 2), [6, 7], **how)
    verdicts = stage.run()
    assert bodies(verdicts) == sent
    assert kinds(verdicts, 5) == {"clean"}


@pytest.mark.parametrize("clocked", [True, False])
def test_a_backlog_that_nobody_else_heard_is_judged_in_order(clocked):
    stage = Stage().fly(0, 10, by=[0])
    for t in range(20, 50):
        how = {"late_s": 25.0 - t / 2, "clocked": clocked, "flags": BACKLOG}
        stage.send(t / 2, cruise(t / 2), cruise(t / 2), [0], **how)
    stage.fly(25.5, 30, by=[0])
    assert bodies(stage.run()) == stage.frames


@pytest.mark.parametrize("clocked", [True, False])
def test_identical_bytes_sent_twice_are_two_messages(clocked):
    """Where no counter dates them, one receiver has to hear them all."""
    stage = Stage()
    for t in range(40):
        hearers = [
            receiver for receiver in EVERYONE if (receiver + t) % 3 or not (clocked or receiver)
        ]
        stage.send(t / 2, cruise(0), cruise(0), hearers, odd=t // 3 % 2, clocked=clocked)
    assert bodies(stage.run()) == stage.frames


@pytest.mark.parametrize(("counted_s", "messages"), [(12.35, 2), (12.0, 1)])
def test_a_late_copy_is_a_repeat_only_if_two_counters_show_it(counted_s, messages):
    stage = Stage().fly(0, 10, by=range(7))
    for t in (10, 10.5):  # so that the aircraft is known to repeat itself
        stage.send(t, cruise(10), cruise(t), by=range(7), odd=0)
    stage.fly(11, 12.1, by=range(6))
    frame = stage.frames[-1]
    stage.hear(T0 + 12.35, int(frame, 16), 7, clock=round((1000 + counted_s) * 12e6))
    stage.hear(T0 + 12.35, int(frame, 16), 6, clock=round((1000 + counted_s) * 12e6) + 9)
    first = [v["frame"] for v in stage.fly(12.5, 20, by=range(7)).run() if not v["revision"]]
    assert sum(frame in each for each in first) == messages


@pytest.mark.parametrize("delay_s", [0.3, 0.5, 1.0, 1.2, 2.0, 5.0])
def test_two_slow_feeds_whose_young_zeros_hide_one_delay_add_no_verdict(delay_s):
    stage = Stage().fly(0, 10.1, by=range(6))
    frame = stage.frames[-1]
    stage.model.radios["zero"][6:] += delay_s
    stage.model.radios["young"][6:] = 1
    for receiver in 6, 7:
        stage.hear(T0 + 10 + delay_s, int(frame, 16), receiver, clock=round(1010 * 12e6) + receiver)
    first = [v["frame"] for v in stage.fly(10.5, 20, by=range(6)).run() if not v["revision"]]
    assert sum(frame in each for each in first) == 1


@pytest.mark.parametrize("clocked", [True, False], ids=["dated", "undated"])
def test_a_late_twin_of_a_closed_messages_copy_does_not_join_its_repeat(clocked):
    stage = Stage().fly(0, 10)
    stage.send(10, cruise(10), cruise(10), [0, 1, 2], odd=0)
    for _, time, clock, body, _, receiver, *_ in stage._rows[-2:]:
        how = {"clocked": clocked, "flags": BACKLOG, "connection": 1}
        stage.hear(time - 0.01, body, receiver, clock, late_s=2.65, **how)
    stage.send(10.5, cruise(10), cruise(10.5), [0], odd=0)
    verdicts = stage.fly(11, 15).run()
    assert bodies(verdicts) == stage.frames and not late(verdicts)
    assert [(v["seq"], len(v["receptions"])) for v in verdicts if v["seq"] in (21, 22)] == [
        (21, 3),
        (22, 1),
    ]


def test_late_copies_of_a_closed_message_do_not_make_three_of_it_and_its_repeat():
    stage = Stage().fly(0, 10)
    stage.send(10, cruise(10), cruise(10), [0, 1, 2], odd=0)
    stage.send(10.6, cruise(10), cruise(10.6), [0], odd=0)  # it waits for a second witness
    sent, (_, time, clock, body, *_) = list(stage.frames), stage._rows[-1]
    stage.hear(time, body, 0, clock, late_s=1.75, connection=1)  # this visit closes the first
    for t in (10, 10.6):
        stage.send(t, cruise(10), cruise(t), [3, 4], odd=0, late_s=12.55 - t)
    verdicts = stage.run()
    assert bodies(verdicts) == sent and not late(verdicts)
    assert [len(v["receptions"]) for v in verdicts[20:]] == [3, 3]


def test_copies_from_an_ingest_node_that_was_passed_over_take_no_second_seq():
    stage = Stage().fly(0, 10, by=range(6))
    stage.run()
    late = [batch for _, batch in Stage().fly(8, 10, by=[6, 7]).batches()]
    given = [stage.engine.tick(b, stage.model, T0 + 30, T0 + 30)[0] for b in late]
    given.append(stage.engine.tick(late[-1], stage.model, T0 + 35, T0 + 35)[0])
    assert not any(len(outcome.verdicts) for outcome in given)


def test_a_receiver_that_reports_a_message_three_times_is_one_witness():
    stage = Stage().fly(0, 20, by=[2, 2, 2])
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames
    assert kinds(verdicts) == {"insufficient_coverage"}


def test_a_frozen_aircraft_that_is_seldom_heard_keeps_its_repeats_beside_a_twin():
    stage, twin = Stage(), passing_by(40, 40)
    for t in 0.25, 1.25, 20.25, 40.25:
        stage.send(t, cruise(0), cruise(0), by=[0], odd=0)
    verdicts = stage.fly(0, 45, twin, twin, by=[1, 2]).run()
    assert sum(v["frame"][8:22] == stage.frames[0] for v in verdicts) == 4


def test_one_radio_under_two_ids_is_one_witness():
    stage = Stage().fly(0, 20, by=[2])
    for _, time, clock, body, *_ in list(stage._rows):
        stage.hear(time, body, 3, clock)
    verdicts = stage.run()
    assert {len(verdict["receptions"]) for verdict in verdicts} == {2}
    assert kinds(verdicts) == {"insufficient_coverage"}


@pytest.mark.parametrize("clocked", [True, False])
@pytest.mark.parametrize("path", [cruise, lambda t: cruise(0)], ids=["moving", "frozen"])
def test_a_second_connection_changes_no_verdict(clocked, path):
    stage = Stage().fly(0, 20, path, path, clocked=clocked)
    stage._rows = [(*row[:2], row[2] * clocked, *row[3:]) for row in stage._rows]
    expected = stage.run()
    for _, time, clock, body, _, receiver, *_ in list(stage._rows):
        stage.hear(time - 0.01, body, receiver, clock, 0.05, clocked=clocked, connection=1)
    told = [(v["seq"], v["frame"], v["verdict"], len(v["receptions"])) for v in stage.run()]
    assert told == [(v["seq"], v["frame"], v["verdict"], len(v["receptions"])) for v in expected]
    repeats_uncounted = not clocked and path is not cruise  # so each names only its own copy
    assert {named for *_, named in told[2:]} == {1 if repeats_uncounted else 8}


@pytest.mark.parametrize("wrong_s", [1, 30, 40_000])
def test_one_misdated_copy_costs_its_message_nothing(wrong_s):
    stage = Stage().fly(0, 10).fly(10, 10.5, by=range(1, 8), late_s=0.2).fly(10.5, 20)
    stage.hear(T0 + 10 - wrong_s, int(stage.frames[20], 16), 0, clock=1, late_s=wrong_s)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames and not late(verdicts)
    assert kinds(verdicts, 5) == {"clean"}


def test_a_counter_that_jumps_back_reorders_nothing():
    stage = Stage().fly(0, 0.5, by=[0])
    stage.send(-0.5, cruise(0.5), cruise(0.5), by=[0], late_s=1.0)
    verdicts = stage.run()
    assert (bodies(verdicts), len(late(verdicts))) == (stage.frames[:1], 1)


def test_a_slow_feeds_message_is_not_numbered_out_of_order_when_all_have_just_connected():
    stage = Stage().fly(0, 5)
    stage.model.radios["delay_s"][7] = 1.0
    stage.fly(60, 60.5, by=[7], flags=YOUNG).hold_back(1, 61.0)
    verdicts = stage.fly(60.5, 61, by=range(7), flags=YOUNG).fly(61, 65, by=range(7)).run()
    assert bodies(verdicts) == [each for each in stage.frames if each in bodies(verdicts)]
    assert len(first(verdicts)) + len(late(verdicts)) == len(stage.frames)


def test_a_message_after_a_gap_is_held_for_a_second():
    verdicts = first(Stage().fly(0, 10).fly(12, 14).run(), 12)
    assert [round(v["issued"] - T0, 1) for v in verdicts] == [13.1, 13.1, 13.1, 13.6]


def test_merged_radios_are_no_witnesses():
    stage = Stage().fly(0, 20, flags=HEARSAY)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames
    assert kinds(verdicts) == {"insufficient_coverage"}


def test_a_relayed_mlat_result_is_not_a_message():
    stage = Stage().fly(0, 10)
    stage.hear(T0 + 5.25, int(stage.frames[0], 16) ^ 1, 0, clock=0xFF004D4C4154, flags=HEARSAY)
    assert bodies(stage.run()) == stage.frames


def test_late_copies_revise_a_verdict_under_the_same_seq():
    stage = Stage().fly(0, 10).fly(10, 10.5, by=[0]).fly(10.5, 20)
    stage.send(10, cruise(10), cruise(10), [1, 2], late_s=2.2)
    original, revised = (v for v in stage.run() if v["seq"] == 21)
    assert (original["revision"], original["verdict"]) == (0, "insufficient_coverage")
    assert (revised["revision"], revised["verdict"]) == (1, "clean")
    assert (len(original["receptions"]), len(revised["receptions"])) == (1, 3)
    assert original["id"] != revised["id"]


def test_silence_is_reported_once_and_seq_outlasts_it():
    stage = Stage().fly(0, 5).fly(100, 101).fly(300, 305)
    assert [v["seq"] for v in stage.run()] == list(range(1, 23))
    lost = [round(o.issued - T0) for o in stage.outcomes for _ in o.lost]
    assert lost == [15, 111, 315]


def test_late_copies_take_no_second_seq_while_later_messages_wait():
    stage = Stage().fly(0, 10).fly(11, 11.5).fly(12.5, 20)
    for receiver in (3, 4):
        stage.hear(
            T0 + 11, int(stage.frames[20], 16), receiver, 0, 3.2, clocked=False, connection=1
        )
    assert bodies(stage.run()) == stage.frames


def test_a_steady_feed_times_a_message_before_an_early_copy_from_a_jittery_one():
    stage = Stage()
    stage.model.radios[["delay_s", "delay_spread_s"]][0] = 0.3, 0.4
    for t in range(20):
        stage.send(t, cruise(t), cruise(t), range(1, 8), odd=t % 2)
        stage.hear(T0 + t, int(stage.frames[-1], 16), 0, clocked=False)
    assert [v["time"] - T0 for v in first(stage.run())] == pytest.approx(range(20), abs=0.05)


def test_a_twins_message_goes_before_one_that_waits_for_a_second_witness():
    stage, sent = Stage(), []
    for t in range(40):
        for at, north_km in ((t / 2, 0), (t / 2 + 0.39, 40)):
            place, last = cruise(at, north_km=north_km), t == 30
            by = [0] if last and north_km else EVERYONE
            late_s = 0.55 if last and not north_km else 0.0
            stage.send(at, place, place, by, odd=t % 2, late_s=late_s)
            sent.append(stage.frames[-1])
    assert bodies(stage.run()) == sent


def test_rough_times_at_a_tracks_start_hold_no_message_back():
    stage, rng = Stage(), np.random.default_rng(0)
    stage.model.radios[["delay_s", "delay_spread_s"]] = 0.3, 0.4
    for head, t, receiver in product(range(HEAD, HEAD + 300), range(30), range(3)):
        how = {"late_s": rng.uniform(0, 2), "clocked": False, "head": head}
        stage.send(t / 2, cruise(t / 2), cruise(t / 2), [receiver], **how)
    sent = dict(zip(stage.frames[:90:3], T0 + np.arange(30) / 2, strict=True))
    waits = [v["issued"] - sent[v["frame"][8:22]] for v in first(stage.run())]
    assert len(waits) > 0.98 * 300 * 30
    assert max(waits) < 5


@pytest.mark.parametrize("row", [7, 8], ids=["in the model", "not yet"])
def test_what_a_receiver_sends_again_after_its_site_is_corrected_is_named_once(row):
    stage = Stage().fly(0, 5, by=range(3))
    stage.model.sites.ids[7] = "r0"
    for _, time, clock, body, _, receiver, *_ in list(stage._rows):
        if receiver == 0:
            stage.hear(time, body, row, clock, connection=1)
    assert {len(verdict["receptions"]) for verdict in stage.run()} == {3}


def undated(stage, times, until_s, by, path=cruise, **how):
    for t in times:
        stage.send(t, path(t), path(t), by, clocked=False, flags=BACKLOG, **how)
        stage.hold_back(len(by), until_s + 1e-6 * t)
    return stage


def test_an_undated_backlog_takes_no_seq_after_messages_that_others_heard_meanwhile():
    def slow(t):
        return cruise(t / 8)

    stage = Stage().fly(24, 26, slow, slow, by=[1])
    verdicts = undated(stage, np.arange(16, 24, 0.5), 35, [0], slow).run()
    assert bodies(verdicts) == stage.frames[:4]
    assert {v["after_seq"] for v in late(verdicts)} <= {0, None} and len(late(verdicts)) == 16


def test_an_undated_backlog_follows_on_from_its_own_copy_of_the_last_numbered_message():
    stage = Stage().fly(0, 10, by=[1])
    verdicts = undated(stage, np.arange(5, 20, 0.5), 30, [0]).run()
    assert bodies(verdicts) == stage.frames[:20] + stage.frames[30:]


def test_a_connections_order_is_that_of_its_server_times_whichever_was_committed_first():
    stage, engine = Stage(), Engine()
    undated(undated(stage, [0], 0.7, [0]), [0.5], 0.85, [0])
    rows = joined(batch for _, batch in stage.batches())
    rows.receptions["id"], rows.receptions["clock"] = (1, 0), 0
    outcomes = [
        engine.tick(
            rows._replace(receptions=rows.receptions[::-1].copy()), stage.model, T0 + 1, T0 + 1
        )[0]
    ]
    outcomes.append(engine.tick(empty_batch(), stage.model, T0 + 5, T0 + 5)[0])
    assert bodies(verdict_table(*outcomes).to_pylist()) == stage.frames


def test_an_undated_copy_from_before_what_history_keeps_takes_no_second_seq():
    def circuit(t):
        return cruise(t if t < 100 else t - 430, north_km=30 * (t > 100))

    stage = Stage().fly(0, 80, by=[0], clocked=False).fly(430, 470, circuit, circuit, by=[0])
    sent = list(stage.frames)
    assert bodies(undated(stage, np.arange(0, 80, 0.5), 720, [0], connection=1).run()) == sent


@pytest.mark.parametrize("spread_s", [0.02, np.inf], ids=["known delays", "unknown"])
def test_two_transmitters_in_formation_keep_their_order_with_no_counters(spread_s):
    stage = Stage().fly(0, 10, by=range(2), clocked=False)
    stage.model.radios["delay_spread_s"] = spread_s
    stage.send(10, cruise(10), cruise(10), [2], clocked=False)
    stage.send(10.15, cruise(9.6), cruise(9.6), [3], clocked=False)
    numbered = bodies(stage.run())
    assert numbered == [frame for frame in stage.frames if frame in numbered]


def test_two_well_heard_transmitters_in_formation_keep_their_order_before_delays_are_known():
    stage = Stage().fly(0, 10, by=range(2), clocked=False)
    stage.model.radios["delay_spread_s"] = np.inf
    stage.send(10, cruise(10), cruise(10), [2, 3], clocked=False)
    stage.send(10.15, cruise(9.6), cruise(9.6), [4, 5], clocked=False)
    numbered = bodies(stage.run())
    assert numbered == [frame for frame in stage.frames if frame in numbered]


@pytest.mark.parametrize("hearers", [[4], [4, 5, 6]], ids=["outvoted", "in line"])
@pytest.mark.parametrize("late_s", [0.3, 0.6])
def test_a_twins_message_from_a_moment_later_does_not_pass_one_that_a_stalled_node_holds(
    hearers, late_s
):
    """Its receivers' times are 10 ms early, and the other's first copy is in the stalled log."""
    stage, other = Stage(), passing_by(40, 30)
    stage.model.radios["delay_s"][4:7], stage.held_from = 0.01, T0 + 10
    stage.fly(0, 10, by=range(3)).fly(0.25, 10, other, other, hearers)
    stage.send(10, cruise(10), cruise(10), range(3), late_s=late_s)
    stage.send(10.005, other(10), other(10), hearers, odd=0, late_s=0.15)
    verdicts = stage.run()
    earlier, later = (
        next(verdict["seq"] for verdict in verdicts if verdict["frame"][8:22] == frame)
        for frame in stage.frames[-2:]
    )
    assert None in (earlier, later) or earlier < later


def test_a_twin_that_only_a_feed_of_unknown_delay_hears_does_not_follow_later_messages():
    stage, other = Stage(), passing_by(40, 30)
    stage.model.radios["delay_spread_s"][7], stage.model.clocks["island"][7] = np.inf, 0
    stage.fly(0.25, 10, other, other, [4, 5, 6]).fly(0, 13, by=range(3))
    stage.send(10.25, other(10.25), other(10.25), [7], odd=0)
    stage.hold_back(1, 11.3)
    seqs = {verdict["frame"][8:22]: verdict["seq"] for verdict in stage.run()}
    assert (seqs[stage.frames[-1]] or 0) < seqs[stage.frames[-6]]


def test_the_first_frames_of_unknown_feeds_are_late_if_they_lie_behind_the_track():
    stage = Stage()
    stage.model.radios["delay_spread_s"][5:], stage.model.clocks["island"][5:] = np.inf, 0
    stage.fly(0, 4, by=range(3)).fly(4.5, 10, by=range(3))
    stage.send(4, cruise(4), cruise(4), [5, 6, 7], flags=YOUNG)
    stage.hold_back(3, 11)
    assert [verdict["frame"][8:22] for verdict in late(stage.run())] == stage.frames[-1:]


@pytest.mark.parametrize("back_s", [1, 3, 20])
def test_a_lone_claim_from_behind_takes_a_seq_if_its_counter_shows_that_it_is_the_newest(back_s):
    stage = Stage().fly(0, 30, by=[0])
    stage.model.radios["delay_spread_s"][7] = 0.3
    stage.send(30, cruise(30 - back_s), cruise(30), [7], alt_m=10_020)
    assert bodies(stage.run()) == stage.frames


TWO_QUEUED = {"by": [0, 1], "late_s": 30}


@pytest.mark.parametrize(
    ("how", "time", "basis"),
    [
        pytest.param({}, 10, "sent", id="prompt"),
        pytest.param({"late_s": 30, "flags": BACKLOG}, 40, "arrived", id="one in a queue"),
        pytest.param({**TWO_QUEUED, "flags": BACKLOG}, 10, "sent", id="two, unbroken"),
        pytest.param({**TWO_QUEUED, "flags": BACKLOG | YOUNG}, 40, "arrived", id="two, unsure"),
        pytest.param({"late_s": 1, "clocked": False}, 11, "arrived", id="no steady counter"),
    ],
)
def test_a_time_is_that_of_sending_only_if_a_zero_and_a_second_sign_give_it(how, time, basis):
    (verdict,) = Stage().fly(10, 10.5, **{"by": [0]} | how).run()
    assert (round(verdict["time"] - T0), verdict["time_basis"]) == (time, basis)


@pytest.mark.parametrize("spread_s", [0.02, np.inf], ids=["steady", "new"])
@pytest.mark.parametrize(("held_from", "seq"), [(T0 + 9, None), (np.inf, 22)])
def test_a_copy_with_no_counter_is_late_if_a_stalled_log_may_hold_its_twin(
    spread_s, held_from, seq
):
    """A prompt copy of the next message is the same. With no log stalled, it did come last."""

    def world(sent_s):
        stage, place = Stage(), cruise(0, north_km=0.02)
        for t in np.arange(0, 10.5, 0.5):
            stage.send(t, cruise(t / 100), cruise(0), range(3), alt_m=10_000 + 10 * t)
        stage.model.radios["delay_spread_s"][7], stage.held_from = spread_s, held_from
        stage.send(sent_s, place, place, [7], odd=1, late_s=10.5 - sent_s, clocked=False)
        stage._rows[-1] = (*stage._rows[-1][:2], 0, *stage._rows[-1][3:])
        return stage

    slow, prompt = world(9.7), world(10.5)
    assert_alike(slow, prompt)
    assert slow.run()[-1]["seq"] == seq


@pytest.mark.parametrize("lag_s", [0, 8], ids=["prompt", "queued"])
@pytest.mark.parametrize("step_s", [0.45, 1, 4])
@pytest.mark.parametrize("stepped_first", [True, False])
def test_counters_that_step_back_alike_give_no_second_seq(lag_s, step_s, stepped_first):
    stage = Stage().fly(0, 10).fly(10, 20, lambda t: cruise(10))
    for t in np.arange(20, 40, 5):
        for stepped in True, False:
            stage.clock_errors_s[:] = -step_s * stepped
            by, late_s = (
                range(4 * stepped, 4 * stepped + 4),
                lag_s + 0.1 * (stepped ^ stepped_first),
            )
            stage.send(t, cruise(10), cruise(t), by, odd=0, late_s=late_s)
            stage._rows[-4:] = [
                (*row[:6], row[6] + step_s * stepped, *row[7:]) for row in stage._rows[-4:]
            ]  # intake takes the step for lag
    assert len(first(stage.run())) <= 44
