"""Replay, standbys and resharding all rest on these."""

from functools import partial, reduce

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.base.errors import FormatError
from skywatch.base.packing import pack, unpack
from skywatch.core.engine.carryover import carryover_after
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.identity import memos
from skywatch.core.engine.sharding import shard_of
from skywatch.core.engine.snapshot import Snapshot
from skywatch.core.engine.tables import verdict_table
from skywatch.core.engine.understudy import UNJUDGED_S
from skywatch.core.intake.records import joined
from skywatch.formats.checkpoint import Checkpoint, decode_checkpoint, encode_checkpoint
from skywatch.formats.tick import Bookmark, Progress
from tests.core.engine.stage import HEAD, T0, Stage, cruise, first


@pytest.fixture(scope="module")
def stage():
    stage = Stage()
    for k in range(12):
        honest = partial(cruise, north_km=3 * k)
        claim = partial(cruise, north_km=3 * k + 4 * (k % 3 == 0))
        stage.fly(k, 15, honest, honest, range(k % 6, 8), head=HEAD + k)
        stage.fly(15, 40 - k, claim, honest, range(k % 6, 8), head=HEAD + k, late_s=k / 10)
    stage.expected = by_id(stage.run())
    return stage


def by_id(verdicts):
    return {verdict["id"]: verdict for verdict in verdicts}


def run(engine, stage, start_s, end_s, keep=None):
    outcomes = []
    for now, batch in stage.batches():
        if start_s <= now - T0 < end_s:
            if keep:
                heads = batch.receptions["head"]
                batch = batch._replace(receptions=batch.receptions[keep(heads & 0xFFFFFF)])
            outcomes.append(engine.tick(batch, stage.model, now, now)[0])
    return outcomes


def stored(engine):
    return unpack("snapshot/1", pack("snapshot/1", engine.snapshot()), Snapshot)


def in_shard(shard, shards):
    return lambda addresses: shard_of(addresses, shards) == shard


@pytest.mark.parametrize("cut_s", [0, 1.05, 15.35, 22.05, 45])
def test_two_shards_restored_as_three_give_the_same_verdicts(stage, cut_s):
    old = [Engine(), Engine()]
    outcomes = [o for s in range(2) for o in run(old[s], stage, 0, cut_s, in_shard(s, 2))]
    for shard in range(3):
        engine = Engine.restore([stored(engine) for engine in old], in_shard(shard, 3))
        outcomes += run(engine, stage, cut_s, np.inf, in_shard(shard, 3))
    assert by_id(verdict_table(*outcomes).to_pylist()) == stage.expected
    assert {c for o in outcomes for c in o.incidents} == set(stage.incidents)


def test_another_engine_version_carries_on_seq_and_incidents_from_the_carryover(stage):
    engine = Engine()
    before = run(engine, stage, 0, 10)
    snapshot = stored(engine)._replace(engine="0")
    with pytest.raises(FormatError, match="engine 0"):
        Engine.restore([snapshot])
    carryover = snapshot.carryover
    for outcome in run(engine, stage, 10, 25):
        before.append(outcome)
        carryover = carryover_after(carryover, outcome)
    after = run(Engine.from_carryover(carryover), stage, 25, np.inf)
    verdicts = [v for v in verdict_table(*before, *after).to_pylist() if not v["revision"]]
    for aircraft in {v["aircraft"] for v in verdicts}:
        seqs = [v["seq"] for v in verdicts if v["aircraft"] == aircraft]
        assert seqs == list(range(1, len(seqs) + 1))
    assert {v["incident"] for v in verdicts} == {v["incident"] for v in stage.expected.values()}


def successor_of(carryover, outcomes, followed):
    """Another engine, which follows this share of the ticks as they come."""
    known = len(outcomes) - int(followed * len(outcomes))
    engine = Engine.from_carryover(
        reduce(carryover_after, outcomes[:known], carryover), outcomes[:known]
    )
    for outcome in outcomes[known:]:
        engine.keep_up(outcome)
    return engine


def hand_over(engine, stage, cut_s, rehearsed_s=15, ahead_s=0):
    """As a salvage does. Its rehearsal may have judged messages that the ticks had not."""
    rehearsal, now = Engine(), T0 + cut_s
    run(rehearsal, stage, cut_s - rehearsed_s, cut_s)
    if ahead_s:
        rehearsal.tick(joined([]), stage.model, now + ahead_s, now)
    last = joined(batch for at, batch in stage.batches() if now - UNJUDGED_S < at < now)
    engine.succeed(rehearsal, last.receptions)
    return Engine.restore([stored(engine)])


each_share_followed = pytest.mark.parametrize("followed", [0, 0.3, 1])


@each_share_followed
@pytest.mark.parametrize("cut_s", [3.35, 15.35, 33])
def test_an_engine_that_takes_up_anothers_ticks_judges_the_rest_once_and_reports_losses(
    stage, cut_s, followed
):
    engine = Engine()
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, cut_s)
    engine = hand_over(successor_of(carryover, before, followed), stage, cut_s)
    after = run(engine, stage, cut_s, np.inf)

    def told(verdicts):
        return sorted((v["aircraft"], v["seq"], v["frame"]) for v in first(verdicts))

    assert told(verdict_table(*before, *after).to_pylist()) == told(stage.expected.values())
    assert not any(outcome.verdicts["late"].any() for outcome in after)
    lost = np.concatenate([outcome.lost for outcome in before + after])
    assert len(lost) == 12 and np.isfinite(lost["route_lat"]).all()


def test_history_and_the_seqs_of_departed_aircraft_survive_a_snapshot():
    stage = Stage().fly(0, 5, head=HEAD + 1).fly(500, 720).fly(710, 715, head=HEAD + 1)
    stage.fly(500, 520, by=[0], late_s=210)
    engine = Engine()
    outcomes = run(engine, stage, 0, 705)
    assert stored(engine).departed.tolist() == [(HEAD + 1 & 0xFFFFFF, 11)]
    outcomes += run(Engine.restore([stored(engine)]), stage, 705, np.inf)
    verdicts = verdict_table(*outcomes).to_pylist()
    assert by_id(verdicts) == by_id(stage.run()) and len(verdicts) == 460


def test_shards_are_even_for_a_fleets_run_of_addresses():
    counts = np.bincount(shard_of(np.arange(0x3C0000, 0x3C0000 + 900), 6))
    assert counts.max() < 1.05 * counts.mean()


def test_input_that_is_given_again_after_a_stop_of_over_ten_minutes_gets_no_second_verdict(stage):
    engine = Engine()
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, 14)
    for outcome in before:
        carryover = carryover_after(carryover, outcome)
    engine = hand_over(Engine.from_carryover(carryover, before), stage, 14)
    after = [engine.tick(joined([]), stage.model, now, now)[0] for now in (T0 + 700, T0 + 705)]
    verdicts = [v for v in verdict_table(*before, *after).to_pylist() if not v["revision"]]
    assert (
        len({v["frame"] for v in verdicts}) == len(verdicts) == sum(28 - 2 * k for k in range(12))
    )


@pytest.mark.parametrize("late_s", [0.3, 1.9])
def test_an_engine_that_takes_up_anothers_ticks_reports_no_loss_sooner_and_all_in_12_s(late_s):
    engine = Engine()
    stage = Stage().fly(0, 5, late_s=late_s)
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, 8)
    for outcome in before:
        carryover = carryover_after(carryover, outcome)

    def lost_at(engine):
        ticks = T0 + np.arange(8, 18, 0.01)
        return [now for now in ticks if len(engine.tick(joined([]), stage.model, now, now)[0].lost)]

    successor = hand_over(Engine.from_carryover(carryover, before), stage, 8)
    (due,), (told,) = lost_at(engine), lost_at(successor)
    assert due <= told < due + 2


def upgraded(stage, cut_s, followed=0):
    """The alerts before and after a change of engine."""
    engine = Engine()
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, cut_s)
    after = run(successor_of(carryover, before, followed), stage, cut_s, np.inf)
    return ([change for o in outcomes for change in o.incidents] for outcomes in (before, after))


@pytest.mark.parametrize(("last_km", "endings"), [(40, ["cleared"]), (1.5, [])])
@each_share_followed
def test_an_incident_is_cleared_as_coarsely_after_a_change_of_engine_as_before(
    last_km, endings, followed
):
    stage = Stage().fly(0, 10).fly(10, 20, lambda t: cruise(t, north_km=40))
    stage.fly(20, 35, lambda t: cruise(t, north_km=last_km)).fly(45, 100, type_code=15)
    before, after = upgraded(stage, 40, followed)
    assert [change.ending for change in after] == endings
    assert all(change.largest_offset_km == before[-1].largest_offset_km > 35 for change in after)


@pytest.mark.parametrize("cut_s", [30, 38, 65])
@each_share_followed
def test_a_change_of_engine_does_not_move_the_closing_of_an_incident(cut_s, followed):
    stage, engine = Stage().fly(0, 10).fly(20, 35).fly(40, 100), Engine()
    for span in (10, 20), (35, 40):
        stage.fly(*span, lambda t: cruise(t, north_km=40))
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, cut_s)
    successor = hand_over(successor_of(carryover, before, followed), stage, cut_s)
    (due,), (closed,) = (
        [c.time for o in run(each, stage, cut_s, np.inf) for c in o.incidents if c.ending]
        for each in (engine, successor)
    )
    assert due <= closed < due + 2


@each_share_followed
def test_a_spoof_that_outlasts_a_change_of_engine_keeps_its_onset_and_is_not_renewed(followed):
    stage = Stage().fly(0, 10).fly(10, 100, lambda t: cruise(t, north_km=40))
    before, after = upgraded(stage, 30, followed)
    assert {(c.spoofed_from, c.renewed) for c in after} == {(before[0].spoofed_from, None)}


def test_a_spoof_whose_alerts_have_left_the_log_is_not_taken_to_have_tripled():
    stage, engine = Stage().fly(0, 10).fly(10, 100, lambda t: cruise(t, north_km=40)), Engine()
    run(engine, stage, 0, 25)
    carryover, kept = engine.snapshot().carryover, run(engine, stage, 25, 30)
    assert not any(outcome.incidents for outcome in kept)
    after = run(hand_over(successor_of(carryover, kept, 0), stage, 30), stage, 30, np.inf)
    assert {change.renewed for outcome in after for change in outcome.incidents} == {None}


def test_a_spoof_whose_offset_an_earlier_engine_did_not_give_is_not_taken_to_have_tripled():
    stage, engine = Stage().fly(0, 10).fly(10, 100, lambda t: cruise(t, north_km=40)), Engine()
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, 30)
    for outcome in before:
        outcome.incidents[:] = [replace(change, offset_km=None) for change in outcome.incidents]
    after = run(hand_over(successor_of(carryover, before, 0), stage, 30), stage, 30, np.inf)
    assert {change.renewed for outcome in after for change in outcome.incidents} == {None}


@pytest.mark.parametrize(("rehearsed_s", "ahead_s"), [(np.inf, 0), (np.inf, 2), (15, 0)])
@pytest.mark.parametrize("cut_s", [5, 19.6, 20, 20.6, 21.4, 30, 49, 51])
def test_a_jump_that_no_clocks_time_has_its_one_incident_across_a_change_of_engine(
    cut_s, rehearsed_s, ahead_s
):
    stage, engine = Stage().fly(0, 20, clocked=False), Engine()
    stage.fly(20, 50, lambda t: cruise(t, north_km=20), clocked=False).fly(50, 70, clocked=False)
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, cut_s)
    engine = hand_over(successor_of(carryover, before, 1), stage, cut_s, rehearsed_s, ahead_s)
    after = run(engine, stage, cut_s, np.inf)
    (opened,) = (c for o in before + after for c in o.incidents if c.state == "opened")
    assert 20 < opened.issued - T0 < 25
    verdicts = verdict_table(*before, *after).to_pylist()
    assert sum(not v["revision"] for v in verdicts) == len(stage.frames)


@pytest.mark.parametrize("stop_s", [10.3, 13], ids=["was waiting", "was judged"])
def test_a_repeat_that_only_a_counter_shows_has_one_verdict_over_a_change_of_engine(stop_s):
    stage, engine = Stage().fly(0, 10), Engine()
    for connection, t in enumerate((10, 10.45)):
        stage.send(t, cruise(10), cruise(t), range(3), odd=0, connection=connection)
    carryover, before = engine.snapshot().carryover, run(engine, stage, 0, stop_s)
    engine = hand_over(successor_of(carryover, before, 0), stage, stop_s)
    after = run(engine, stage, stop_s, np.inf)
    verdicts = verdict_table(*before, *after).to_pylist()
    assert sum(not v["revision"] for v in verdicts) == len(stage.frames)


def test_the_state_of_an_aircraft_stays_small(stage):
    engine, start = Engine(), Progress(0.0, 0.0, {}, 0, Bookmark(0, 0))
    empty = len(encode_checkpoint(Checkpoint(0, start, engine.snapshot(), joined([]))))
    run(engine, stage, 0, 25)
    snapshot = engine.snapshot()
    saved = len(encode_checkpoint(Checkpoint(0, start, snapshot, joined([])))) - empty
    held = sum(each.nbytes for each in snapshot[1:])
    assert empty < 12_000 and saved < 12 * 5_500 and held < 12 * 19_000


@pytest.mark.parametrize("check_bytes", [0, 2])
@pytest.mark.parametrize("count", [0, 1, 200_000])
def test_a_checkpoint_keeps_every_current_memo_in_a_few_bytes(count, check_bytes):
    random, kept = np.random.default_rng(count), np.zeros(count, memos.MEMO)
    addresses = random.integers(-1 << 23, 1 << 23, 30)
    kept["key"] = random.choice(addresses, count) << 40 | random.integers(1 << 40, size=count)
    kept["value"], kept["until"] = random.integers(4, size=count), random.integers(9, 609, count)
    kept["check"] = random.integers(256**check_bytes, size=count)
    table, _ = memos.table_of(8.0, kept)
    snapshot = Engine().snapshot()._replace(memos=memos.current(table, 8.0))
    start = Progress(0.0, 0.0, {}, 0, Bookmark(0, 0))
    entry = encode_checkpoint(Checkpoint(0, start, snapshot, joined([])))
    assert sorted(decode_checkpoint(entry).snapshot.memos.tolist()) == sorted(kept.tolist())
    empty = encode_checkpoint(Checkpoint(0, start, Engine().snapshot(), joined([])))
    assert not any(map(len, decode_checkpoint(empty).snapshot[1:]))  # so it is only their layouts
    assert len(entry) - len(empty) < 100 + (6 + check_bytes) * count  # random bytes do not pack
