"""Copies that wait in a log for longer than the ten minutes that the engine usually remembers."""

import numpy as np
import pytest

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import empty_batch, joined
from tests.core.engine.stage import T0, Stage, bodies, cruise, late
from tests.core.engine.test_late import frozen, hold

CUT_S = 5


def circling(t):
    return cruise(0, 20 * np.sin(t / 100), 20 * np.cos(t / 100))


def cut_off(stage, held, until_s, end_s, restored_at_s=None):
    """The verdicts and the engine, if the `held` copies from `CUT_S` on wait until then.

    They are then given oldest first, at three times the speed at which they came.
    """
    batches = {round(10 * (now - T0)): batch for now, batch in stage.batches()}
    engine, waiting, outcomes = Engine(), [], []
    for tick in range(0, 10 * end_s, 5):
        now = T0 + tick / 10
        batch = joined([batches.get(tick - each, empty_batch()) for each in range(4, -1, -1)])
        rows = batch.receptions
        waits = held(rows) & (CUT_S < now - T0 < until_s)
        waiting += [batch._replace(receptions=rows[waits])] * int(waits.any())
        held_from, given = T0 + CUT_S if waiting else now, 3 * (now >= T0 + until_s)
        batch = joined([batch._replace(receptions=rows[~waits]), *waiting[:given]])
        del waiting[:given]
        if tick / 10 == restored_at_s:
            engine = Engine.restore([engine.snapshot()])
        outcomes.append(engine.tick(batch, stage.model, now, now, held_from=held_from)[0])
    assert not waiting
    return verdict_table(*outcomes).to_pylist(), engine


def second_connections(rows):
    return rows["connection"] == 1


def fed_twice(path, end_s, **how):
    stage = Stage().fly(0, end_s, path, path, range(4), **how)
    stage._rows += [(*row[:9], 1) for row in stage._rows]
    if how:
        stage._rows = [(*row[:2], 0, *row[3:]) for row in stage._rows]
    return stage


@pytest.mark.parametrize("how", [{}, {"clocked": False}], ids=["counters", "none"])
@pytest.mark.parametrize("path", [circling, frozen])
@pytest.mark.parametrize(("end_s", "until_s"), [(30, 690), (900, 690), (900, 1790)])
def test_a_cut_of_up_to_half_an_hour_gives_no_message_a_second_verdict(end_s, until_s, path, how):
    stage = fed_twice(path, end_s, **how)
    verdicts, _ = cut_off(stage, second_connections, until_s, until_s + 320, restored_at_s=680)
    assert bodies(verdicts) == stage.frames and not late(verdicts)


@pytest.mark.parametrize("until_s", [420, 900])
def test_nor_does_a_counter_that_has_restarted_and_since_come_to_read_what_it_read_then(until_s):
    stage = fed_twice(circling, 400)
    stage.model.radios[["zero", "zero_ends"]][0], stage.model.clocks["island"][0] = (0, 0), 0
    stage._rows = [
        (*row[:2], row[2] - 300 * 12_000_000 * (row[5] == 0 and row[1] > T0 + 200), *row[3:])
        for row in stage._rows
    ]
    verdicts, _ = cut_off(stage, second_connections, until_s, until_s + 150)
    assert bodies(verdicts) == stage.frames and not late(verdicts)


def test_nor_do_receivers_that_fed_only_the_node_that_was_cut_off():
    stage = Stage().fly(0, 700, circling, circling)
    verdicts, _ = cut_off(stage, lambda rows: rows["receiver"] < 3, 690, 1000)
    assert bodies(verdicts) == stage.frames and not late(verdicts)


@pytest.mark.parametrize("clocked", [True, False])
def test_nor_does_a_node_that_was_paused_and_reads_its_copies_that_late(clocked):
    stage = Stage().fly(0, 700, by=range(3, 8))
    stage.held_from = T0
    assert not late(hold(stage, 0, 30, 690, clocked=clocked).run())


def test_a_message_that_only_that_node_has_still_gets_its_verdict():
    stage = fed_twice(circling, 30)
    missed = int(stage.frames[30], 16)
    stage._rows = [row for row in stage._rows if row[3] != missed or row[9] == 1]
    verdicts, _ = cut_off(stage, second_connections, 900, 920)
    assert [(v["frame"][8:22], v["after_seq"]) for v in late(verdicts)] == [(stage.frames[30], 30)]


def test_after_a_longer_cut_a_copy_gets_a_late_verdict_and_no_second_seq():
    stage = fed_twice(circling, 30)
    verdicts, _ = cut_off(stage, second_connections, 1950, 1970)
    assert bodies(verdicts) == stage.frames and len(late(verdicts)) == 2 * (30 - CUT_S)


def test_what_was_kept_for_a_log_is_let_go_once_it_has_caught_up():
    _, engine = cut_off(fed_twice(circling, 30), second_connections, 900, 980)
    assert not len(engine.snapshot().aircraft)


def test_a_log_that_is_new_brings_back_nothing_that_a_checkpoint_lacks():
    stage, engine = fed_twice(frozen, 30), Engine()
    for now, batch in [*stage.batches(), (T0 + 700, empty_batch())]:
        engine.tick(batch, stage.model, now, now)
    assert not len(engine.snapshot().memos)
    engine.tick(empty_batch(), stage.model, T0 + 701, T0 + 701, held_from=0.0)
    assert not len(engine.snapshot().memos)
