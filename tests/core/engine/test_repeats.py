"""Equal bytes get as many verdicts as they were sent, and each names the copies of one sending."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skywatch.base.jit import jit
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.identity import memos
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import BACKLOG, HEARSAY, YOUNG, joined
from skywatch.history.archive.twins import once
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.scenario import SCENARIOS
from tests.core.engine.stage import HEAD, T0, Stage, bodies, cruise, first, late, near
from tests.core.engine.worlds import World

UNDATED = {"flags": BACKLOG, "clocked": False}


def still(_):
    return cruise(10)


def without_counters(stage):
    stage._rows = [(*row[:2], 0, *row[3:]) for row in stage._rows]
    return stage


def paused(stage, start_s, end_s, claim=still, by=range(3), **how):
    """These come all at once at the end, with nothing to date them."""
    for t in np.arange(start_s, end_s, 0.5):
        stage.send(t, claim(t), cruise(t), by, **UNDATED, **how)
        stage.hold_back(len(by), end_s - 0.2 + 1e-4 * t)
    return stage


def judged(verdicts):
    return Counter(v["frame"][8:22] for v in verdicts if not v["revision"])


def test_an_aircraft_that_claims_one_place_a_second_time_gets_its_verdicts_again():
    stage = Stage()
    for start_s, claim in (0, cruise), (10, still), (25, cruise), (40, still):
        stage.fly(start_s, start_s + (15 if start_s else 10), claim, by=range(3), clocked=False)
    assert bodies(without_counters(stage).run()) == stage.frames
    assert sum(len(outcome.lost) for outcome in stage.outcomes) == 1


def test_an_aircraft_that_froze_during_a_stall_gets_verdicts_after_it():
    stage = paused(Stage().fly(0, 5, by=range(3), clocked=False), 10, 22)
    verdicts = without_counters(stage.fly(26, 40, still, by=range(3), clocked=False)).run()
    assert judged(verdicts) == Counter(stage.frames) and len(first(verdicts, 26)) == 28


@pytest.mark.parametrize("counters", [True, False])
def test_repeats_that_only_a_paused_node_heard_get_their_verdicts(counters):
    stage = Stage().fly(0, 10, by=[0, 3], clocked=False).fly(17, 22, still, by=[3], clocked=False)
    del stage.frames[20:]
    paused(stage, 10, 22, by=[0]).fly(22, 30, still, by=[0, 3], clocked=False)
    verdicts = (stage if counters else without_counters(stage)).run()
    assert judged(verdicts) == Counter(stage.frames)


def test_a_paused_second_connections_repeats_get_no_verdict_and_are_not_named():
    stage = Stage().fly(0, 10, by=range(3), clocked=False)
    sent = list(stage.fly(10, 30, still, by=range(3), clocked=False).frames)
    verdicts = without_counters(paused(stage, 10, 22, connection=1)).run()
    rows = np.concatenate([batch.receptions for _, batch in stage.batches()])
    assert bodies(verdicts) == sent and not late(verdicts)
    assert not rows["connection"][[id_ for v in verdicts for id_ in v["receptions"]]].any()


def test_undated_copies_of_repeated_bytes_are_not_named_together():
    stage = Stage().fly(0, 10, clocked=False)
    for t in np.arange(10, 22, 0.5):
        paused(stage, t, t + 0.5, by=[r for r in range(3) if r == 0 or t > 12 + 3 * r])
        stage.hold_back(1 + (t > 15) + (t > 18), 22 + 1e-4 * t)
    verdicts = without_counters(stage).run()
    assert judged(verdicts) == Counter(stage.frames)
    assert {len(v["receptions"]) for v in verdicts[20:]} == {1}


def test_a_counter_shows_a_repeat_though_its_receiver_changed_node_in_between():
    stage = Stage().fly(0, 10, by=[0])
    for connection, t in enumerate((10, 10.5)):
        stage.send(t, cruise(10), cruise(t), [0], odd=0, connection=connection)
    assert bodies(stage.fly(11, 15, by=[0], connection=1).run()) == stage.frames


def test_a_stuck_counter_hides_no_repeat():
    stage = Stage().fly(0, 20, still, by=[0], clocked=False)
    stage._rows = [(*row[:2], 0, *row[3:]) for row in stage._rows]
    ticks, engine = [*stage.batches()], Engine()
    for _, batch in ticks:
        batch.receptions["clock"] = 77
    outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in ticks]
    assert bodies(verdict_table(*outcomes).to_pylist()) == stage.frames


def test_a_decoders_echoes_are_no_repeats():
    stage = Stage().fly(0, 20, still, by=[0], clocked=False)
    sent = list(stage.frames)
    stage.fly(0, 20, still, by=[0], clocked=False, flags=HEARSAY, late_s=0.01)
    assert bodies(without_counters(stage).run()) == sent


def test_registers_survive_a_snapshot_go_with_their_aircraft_and_lapse():
    stage = Stage().fly(0, 30, still, by=range(3)).fly(0, 30, still, by=range(3), head=HEAD + 1)
    for _, _, clock, body, head, receiver, *_ in list(stage._rows):
        stage.hear(T0 + 500, body, receiver, clock, head=head, connection=1, **UNDATED)
    engine, outcomes = Engine(), []
    for now, batch in stage.batches():
        if now == T0 + 40:
            engine = Engine.restore([engine.snapshot()], lambda each: each == HEAD & 0xFFFFFF)
            assert set(memos.addresses_of(engine.snapshot().memos)) == {HEAD & 0xFFFFFF}
        own = batch.only(lambda each: each == HEAD & 0xFFFFFF) if now >= T0 + 40 else batch
        outcomes.append(engine.tick(own, stage.model, now, now)[0])
    assert sum(judged(verdict_table(*outcomes).to_pylist()).values()) == 120
    engine.tick(own, stage.model, T0 + 1200, T0 + 1200)
    assert not len(engine.snapshot().memos)


def test_an_hours_spools_of_a_frozen_aircraft_are_judged_once():
    stage = Stage()
    for t in np.arange(0, 3600, 0.5):
        stage.send(t, still(t), still(t), range(3), late_s=3600 - t + 1e-5 * t, flags=BACKLOG)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames and {len(v["receptions"]) for v in verdicts} == {3}


def test_a_further_copy_of_a_closed_message_opens_nothing():
    stage, engine = Stage().fly(0, 10, by=range(4)), Engine()
    for now, batch in stage.batches():
        engine.tick(batch, stage.model, now, now)
    for _, batch in Stage().fly(0, 10, connection=1).batches():
        engine.tick(batch, stage.model, T0 + 30, T0 + 30)
        assert not engine.unsettled


def test_a_first_repeat_from_another_receiver_is_not_named_with_the_sending_before():
    stage = Stage().fly(0, 10, clocked=False)
    for receiver, t in enumerate((10, 10.9)):
        stage.send(t, cruise(10), cruise(t), [receiver], odd=0, clocked=False)
    assert {len(v["receptions"]) for v in without_counters(stage).run()[20:]} == {1}


def test_a_copy_that_may_be_of_the_sending_after_is_named_for_neither():
    stage = Stage().fly(0, 10, clocked=False)
    sendings = (10, [0], {}), (10.9, [1], {}), (10.9, [0], {"late_s": 0.15})
    for t, by, how in (*sendings, (10.9, [1], {"late_s": 0.16, "connection": 1})):
        stage.send(t, cruise(10), cruise(t), by, odd=0, clocked=False, **how)
    named = [id_ for v in without_counters(stage).run()[20:] for id_ in v["receptions"]]
    assert named == [160, 162]


@pytest.mark.parametrize(("next_at", "named"), [(10, 1), (10.5, 2)], ids=["frozen", "moving"])
def test_an_unsteady_feeds_slow_copy_is_named_only_if_the_aircraft_has_moved_on(next_at, named):
    stage = Stage().fly(0, 10, clocked=False)
    stage.model.radios["delay_spread_s"] = 0.4
    stage.send(10, cruise(10), cruise(10), [0], clocked=False)
    stage.send(10, cruise(10), cruise(10), [1], clocked=False, late_s=0.9)
    stage.send(10.5, cruise(next_at), cruise(10.5), [2], clocked=False)
    assert len(first(without_counters(stage).run())[20]["receptions"]) == named


def test_an_undated_copy_that_joined_before_its_bytes_showed_a_repeat_is_not_named():
    stage = Stage().fly(0, 10, clocked=False)
    for t, receiver in (11, 1), (10, 0), (11, 0):
        stage.send(t, cruise(10), cruise(t), [receiver], **UNDATED)
        stage.hold_back(1, 20)
    assert [len(v["receptions"]) for v in without_counters(stage).run()[20:]] == [1, 1]


@pytest.mark.parametrize("levels", [200, 8, 1], ids=["distinct", "recurring", "steady"])
def test_a_backlog_that_fills_the_other_connections_gap_has_each_reception_exported_once(levels):
    stage, heard = Stage(), np.random.default_rng(0).permutation(200)[:100] % levels
    for t, level in zip(np.arange(0, 50, 0.5), heard, strict=True):
        how = {"by": [0], "signal": level}
        if 15 <= t < 45:
            stage.send(t, still(t), cruise(t), **how, **UNDATED)
            stage.hold_back(1, 44.9)
        else:
            stage.send(t, still(t), cruise(t), **how, clocked=False)
        if not 25 <= t < 30:
            stage.send(t, still(t), cruise(t), **how, clocked=False, connection=1 + (t > 25))
    verdicts = without_counters(stage).run()
    rows = np.concatenate([batch.receptions for _, batch in stage.batches()])
    named = np.array([id_ for v in verdicts for id_ in v["receptions"]])
    exported = once(rows, named)
    assert sorted(exported["signal"]) == sorted(heard) and sorted(named) == sorted(exported["id"])


def exported_levels(stage):
    verdicts = without_counters(stage).run()
    rows = np.concatenate([batch.receptions for _, batch in stage.batches()])
    named = np.array([id_ for v in verdicts for id_ in v["receptions"]])
    assert judged(verdicts).total() == len(set(rows["signal"]))
    return sorted(once(rows, named)["signal"])


@pytest.mark.parametrize("late_s", [0.2, 0.6, 1.5])
def test_a_repeat_that_a_thawing_node_brings_first_is_judged_and_exported_once(late_s):
    stage = Stage()
    for level, t in enumerate(np.arange(0.9, 20)):
        how = {"odd": 0, "signal": level, "clocked": False}
        stage.send(t, still(t), cruise(t), [0], flags=BACKLOG * (level == 10), **how)
        stage.send(t, still(t), cruise(t), [0], connection=1, late_s=0.05, **how)
        if 10 <= level < 10 + late_s:
            stage.hold_back(1, 10.9 + late_s + 0.001 * level)
    assert exported_levels(stage) == [*range(20)]


def test_a_copy_that_one_of_two_connections_delays_is_not_named_with_the_next_sending():
    stage = Stage()
    for level, t in enumerate(range(20)):
        how = {"odd": 0, "signal": level, "clocked": False}
        stage.send(t, still(t), cruise(t), [1], **how)
        stage.send(t, still(t), cruise(t), [0], late_s=0.05 + 0.1 * (t == 11), **how)
        stage.send(
            t, still(t), cruise(t), [0], connection=1, late_s=1.05 if t == 10 else 0.2, **how
        )
    assert exported_levels(stage) == sorted(2 * [*range(20)])


def test_a_second_connection_that_is_steadily_slower_adds_no_verdict_and_no_name():
    stage, heard = Stage(), np.random.default_rng(0).random(40) < 0.6
    for level, t in enumerate(range(40)):
        how = {"odd": 0, "signal": level, "clocked": False}
        stage.send(t, still(t), cruise(t), [1, 0] if heard[level] else [1], **how)
        if heard[level]:
            stage.send(t, still(t), cruise(t), [0], connection=1, late_s=1.1, **how)
    assert exported_levels(stage) == sorted([*np.flatnonzero(heard), *range(40)])


def test_bytes_that_come_back_with_others_between_get_their_third_verdict():
    stage = Stage()
    for t in np.arange(0, 10, 0.5):
        claim = near(0, 0) if t in (0, 5, 7) else near(0.01 + 0.005 * t, 0)
        stage.send(t, claim, claim, [0], clocked=False)
    assert judged(without_counters(stage).run()) == Counter(stage.frames)


def test_a_backlogs_twin_of_a_closed_messages_copy_is_not_named_with_its_repeat():
    stage = Stage().fly(0, 10)
    for t, by in (10, [1]), (10.5, [0, 1]):
        stage.send(t, cruise(10), cruise(t), by, odd=0, late_s=22 - t, flags=BACKLOG, connection=1)
    twin = stage._rows[-2]
    stage._rows.append((0, twin[1] - 2, *twin[2:6], twin[6] - 2, *twin[7:9], 0))
    stage._rows[-3] = (0, twin[1] + 0.001, *twin[2:])
    verdicts = stage.run()
    rows = np.concatenate([batch.receptions for _, batch in stage.batches()])
    named = np.array([id_ for v in verdicts for id_ in v["receptions"]])
    assert judged(verdicts)[stage.frames[20]] == 2 and len(once(rows, named)) == len(rows) - 1


@pytest.mark.parametrize(
    ("hearers", "flags"),
    [([0, 5], YOUNG), ([5, 6], 0)],
    ids=["the same counter", "others' counters"],
)
def test_an_aircraft_that_freezes_as_an_outage_begins_gets_its_first_verdicts_after_it(
    hearers, flags
):
    stage = Stage().fly(0, 10, by=range(3)).fly(10, 11, still, by=range(3))
    stage.fly(37, 42, still, by=hearers, connection=1, flags=flags)
    assert bodies(stage.run()) == stage.frames


def test_a_second_connection_that_is_far_behind_and_seems_prompt_brings_no_repeats():
    stage = Stage().fly(0, 20, by=range(3))
    for _, time, clock, body, _, receiver, *_ in list(stage._rows):
        stage.hear(time + 12, body, receiver, clock, connection=1)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames and not late(verdicts)


def test_long_entries_that_list_their_copies_by_receiver_give_no_verdict_too_many():
    sizes = {"receivers": 30, "aircraft": 60, "copies": 8, "duration_s": 70, "other_frames": 1}
    world = World(replace(SCENARIOS["honest"], **sizes, slow_fixes=1.0))
    batches, pipeline = list(world.take_in(world.frames)), Pipeline(world.model)
    for start in range(200, 700, 20):
        entry = joined(batches[start : start + 20])
        entry.receptions.sort(order=["receiver", "id"])
        batches[start : start + 20] = *[joined([])] * 19, entry
    outcomes = map(pipeline.judge, batches, world.times)
    sent = Counter(f"{body:014x}" for body in world.messages["body"])
    assert not judged(verdict_table(*outcomes).to_pylist()) - sent


def test_a_first_repeat_whose_copies_come_out_of_order_gets_two_verdicts():
    stage = Stage().fly(0, 10)
    stage.model.clocks["island"][6] = 0
    stage.model.radios["delay_s"][7] = 1.85
    for t, receiver, late_s in (11, 0, 0), (10, 6, 1.5), (11, 6, 0.5), (10, 7, 0):
        stage.send(t, cruise(10), cruise(t), [receiver], late_s=late_s)
    stage.hold_back(1, 11.86)
    assert judged(stage.run())[stage.frames[-1]] == 2


def test_a_long_entry_that_lists_its_copies_by_receiver_is_judged_as_they_came():
    stage = Stage().fly(0, 10)
    stage.model.clocks["island"] = 0
    for t, by in (10, [1, 2]), (10.55, [0, 1, 2]):
        stage.send(t, cruise(10), cruise(t), by, odd=0)
    prompt = [(now, batch) for now, batch in stage.batches() if now < T0 + 10]
    entry = joined(batch for now, batch in stage.batches() if now >= T0 + 10)

    def judge(order):
        entry.receptions.sort(order=order)
        engine, ticks = Engine(), [*prompt, (T0 + 12, entry), (T0 + 20, joined([]))]
        outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in ticks]
        return first(verdict_table(*outcomes).to_pylist(), 10)

    assert judge(["receiver", "id"]) == judge("id") and len(judge("id")) == 2


@pytest.mark.parametrize("hearer", [0, 1], ids=["the same receiver", "another"])
def test_lost_comes_no_sooner_than_10_s_after_a_last_message_that_repeats(hearer):
    stage = Stage().fly(0, 10, clocked=False)
    for t, receiver in (10, 0), (10.45, hearer):
        stage.send(t, cruise(10), cruise(t), [receiver], odd=0, clocked=False)
    stage.run()
    ticks = zip(stage.batches(), stage.outcomes, strict=True)
    (told,) = (now for (now, _), outcome in ticks if len(outcome.lost))
    assert told >= T0 + 10.45 + 10


@pytest.mark.parametrize("delay_s", [0.0, 0.7])
def test_a_first_repeat_from_a_feed_just_learned_does_not_take_over_the_first_sending(delay_s):
    stage, how = Stage(), {"by": [0], "clocked": False, "late_s": delay_s}
    stage.model.radios["delay_spread_s"][:2] = np.inf
    stage.send(6, cruise(6), cruise(6), **how)
    stage.send(6.5, cruise(6), cruise(6.5), **how | {"by": [1]})
    stage.send(7 - 0.1 * (not delay_s), cruise(6), cruise(7), [2], odd=0, clocked=False)
    verdicts = first(without_counters(stage).run())
    assert bodies(verdicts)[:2] == stage.frames[:2]
    assert verdicts[0]["receptions"] == [0]


@pytest.mark.parametrize("step_s", [-0.32, -0.45, -0.55])
def test_a_clock_that_steps_back_by_one_interval_gives_no_second_verdict(step_s):
    stage = Stage().fly(0, 10)
    stage.clock_errors_s[0] = step_s
    stage.send(10, cruise(10), cruise(10), [0])
    row = stage._rows.pop()
    stage._rows.append((*row[:6], -step_s, *row[7:]))  # intake takes the step for lag
    stage.send(10, cruise(10), cruise(10), [1], clocked=False, late_s=0.01)
    stage.send(10, cruise(10), cruise(10), [2, 3], late_s=0.05)
    assert set(judged(stage.fly(10.5, 15, by=range(1, 8)).run()).values()) == {1}


@pytest.mark.parametrize("by", [range(4), range(4, 8)], ids=["the same hearers", "others"])
def test_a_repeat_on_the_very_next_beat_has_its_witnesses(by):
    stage = Stage().fly(0, 10)
    stage.send(10.13, cruise(10.13), cruise(10.13), range(4), odd=0)
    stage.send(10.55, cruise(10.13), cruise(10.55), by, odd=0)
    verdicts = first(stage.fly(11, 15).run(), 10, 11)
    assert [len(verdict["receptions"]) for verdict in verdicts] == [4, 4]


@pytest.mark.parametrize(("queued", "verdicts"), [([5], 30), ([5, 6], 40)])
def test_a_repeat_that_only_feeds_in_a_short_queue_hear_is_judged_if_two_agree(queued, verdicts):
    stage = Stage().fly(0, 10).fly(10, 20, still, by=[0])
    stage.model.radios["queued"][5:], stage.model.radios["delay_spread_s"][5:] = 2, 0.08
    for t in range(20, 30, 2):
        stage.fly(t, t + 1, still, by=queued, late_s=1.5).fly(t + 1, t + 2, still, by=[0])
    counts = judged(stage.run())
    assert counts <= Counter(stage.frames) and counts.total() == 20 + verdicts


def input_of(stage):
    return np.concatenate([batch.receptions for _, batch in stage.batches()])


def assert_alike(stage, other):
    """To a count, and to a microsecond."""
    one, two = input_of(stage), input_of(other)
    assert np.abs(one["clock"] - two["clock"]).max() <= 1
    assert np.abs(one["server_time"] - two["server_time"]).max() < 1e-6
    two[["clock", "server_time"]] = one[["clock", "server_time"]]
    assert np.array_equal(one, two)


def repeat_heard_late(late_s, later_s=0.0):
    """Receiver 7 brings two copies `late_s` after the others, of sendings `later_s` after."""
    stage = Stage().fly(0, 10)
    for t in 10, 10.5:
        stage.send(t, cruise(10), cruise(t), range(4), odd=0)
        stage.clock_errors_s[7] = -later_s
        stage.send(t + later_s, cruise(10), cruise(t), [7], odd=0)
        stage.hold_back(1, t + late_s)
    stage.model.clocks["island"][7] = 0
    return stage.fly(11, 20, by=range(4))


@pytest.mark.parametrize(("late_s", "spare"), [(0.55, 0), (5, 1)])
def test_a_feed_that_brings_both_sendings_late_adds_few_verdicts_and_no_alarm(late_s, spare):
    """It would send the same if it had heard them sent twice more."""
    choked, again = repeat_heard_late(late_s), repeat_heard_late(late_s, late_s - 0.01)
    assert_alike(choked, again)
    counts = judged(choked.run())
    assert 2 <= counts.pop(choked.frames[20]) <= 2 + spare
    assert counts == Counter(choked.frames[:20] + choked.frames[24:]) and not choked.incidents


def test_a_feed_that_brings_both_sendings_seconds_late_adds_no_verdict():
    stage = repeat_heard_late(5)
    assert judged(stage.run())[stage.frames[20]] == 2


def test_a_clock_that_steps_back_gives_a_frozen_aircraft_no_verdict_too_many():
    stage = Stage().fly(0, 10).fly(10, 20, still)
    stage.model.clocks["island"][0] = 0
    for t in np.arange(20, 25, 0.5):
        stage.send(t, still(t), cruise(t), [0], late_s=0.42)
        row = stage._rows.pop()
        stage._rows.append((0, row[1] - 0.42, *row[2:]))  # intake takes the step for lag
        stage.send(t, still(t), cruise(t), range(1, 8), late_s=0.05)
    assert judged(stage.run()).total() == 50


def stepped_on(step_s):
    stage = Stage().fly(0, 10)
    stage.clock_errors_s[7] = step_s
    stage.send(10, cruise(10), cruise(10), [0, 1, 7])
    stage.hold_back(1, 10.01 + step_s)  # the step hides its lag
    return stage.fly(10.5, 15, by=range(7))


@pytest.mark.parametrize("step_s", [0.33, 0.45])
def test_a_clock_that_steps_on_adds_no_verdict(step_s):
    stage = stepped_on(step_s)
    assert judged(stage.run()) == Counter(stage.frames) and not stage.incidents


@pytest.mark.parametrize(("hearers", "verdicts"), [([7], 1), ([6, 7], 2), ([0], 2)])
def test_a_first_repeat_takes_two_new_hearers_or_an_old_one(hearers, verdicts):
    """One new hearer's copy is that of a clock that has stepped on."""
    stage = Stage().fly(0, 10)
    stage.send(10, cruise(10), cruise(10), [0, 1])
    stage.send(10.45, cruise(10), cruise(10), hearers, odd=0)
    stage.fly(10.5, 15, by=range(7))
    if hearers == [7]:
        assert_alike(stage, stepped_on(0.45))
    assert judged(stage.run())[stage.frames[20]] == verdicts


@pytest.mark.parametrize("clocked", [True, False])
def test_a_slow_copy_with_no_counter_is_not_named_with_a_later_sending(clocked):
    how = {"by": range(3), "clocked": clocked}
    stage = Stage().fly(0, 10, **how).fly(10, 20, still, **how)
    stage.hear(T0 + 15, int(stage.frames[30], 16), 7, clocked=False, late_s=2)
    verdicts, rows = stage.run(), input_of(stage)
    (slow,) = rows["id"][rows["receiver"] == 7]
    assert {round(v["time"] - T0) for v in verdicts if slow in v["receptions"]} <= {15}


@pytest.mark.parametrize("short_by_s", [0.5, 0.9, 4])
@pytest.mark.parametrize("later_s", [0.2, 44])
def test_a_message_whose_first_copy_had_too_short_a_lag_gets_one_verdict(short_by_s, later_s):
    """A starved ingest node gave that, and the other copies waited at another."""
    stage = Stage().fly(0, 10).fly(10.5, 70)
    stage.send(10, cruise(10), cruise(10), [0], late_s=8, flags=BACKLOG)
    row = stage._rows.pop()
    stage._rows.append((*row[:6], 8 - short_by_s, *row[7:]))
    stage.send(10, cruise(10), cruise(10), [1, 2], late_s=8 + later_s, flags=BACKLOG, connection=1)
    assert set(judged(stage.run()).values()) == {1}


@jit
def memos_misread(table, spare, count):
    for name in range(count):
        memos.write(
            table, spare, HEAD, memos.under(memos.under(name // 50, 1), name % 50), name, 1.0
        )
    misread = 0
    for name in range(count):
        hashed = memos.under(memos.under(name // 50, 1), name % 50)
        misread += memos.read(table, HEAD, hashed, 1.0) != name
    return misread


def test_two_memos_of_one_aircraft_never_share_a_key():
    """So many keys of 40 bits have seven pairs that are equal."""
    table = np.zeros(5_000_000, memos.MEMO)
    assert not memos_misread(table, np.zeros(1, int), 4_000_000)
    assert len(np.unique(table["key"][table["until"] > 0])) < 4_000_000
