"""Nothing that one address is sent costs more than in proportion, or goes without its verdict."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest

from skywatch.base import uncompiled
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.sequencing.history.pages import ENTRY
from skywatch.core.engine.sequencing.records import MESSAGE
from skywatch.core.engine.tables import verdict_table
from tests.core.engine import overloads
from tests.core.engine.stage import bodies, first
from tests.core.engine.test_repeats import judged


def rows_read(axis, size):
    """Of open messages and of history, for each reception. The engine must not be compiled."""
    stage, engine, read, wrap = getattr(overloads, axis)(size), Engine(), Counter(), uncompiled._Row

    def counting(row, fields, init=wrap.__init__):
        read[fields.dtype.itemsize] += 1
        init(row, fields)

    wrap.__init__, receptions = counting, 0
    for now, batch in stage.batches():
        receptions += len(batch.receptions)
        engine.tick(batch, stage.model, now, now)
    return (read[MESSAGE.itemsize] + read[ENTRY.itemsize]) / receptions


def uncompiled_rows_read(axis, size):
    program = f"from {__name__} import rows_read; print(rows_read({axis!r}, {size}))"
    environment, root = os.environ | {"NUMBA_DISABLE_JIT": "1"}, Path(__file__).parents[3]
    return float(
        subprocess.check_output([sys.executable, "-c", program], cwd=root, env=environment)
    )


@pytest.mark.parametrize("axis", ["backlog", "passed_backlog"])
def test_three_times_the_input_costs_little_more_for_each_reception(axis):
    assert uncompiled_rows_read(axis, 1800) < 1.5 * uncompiled_rows_read(axis, 600)


@pytest.mark.parametrize("axis", overloads.AXES)
def test_every_message_gets_one_verdict(axis):
    stage = axis(2400)
    assert judged(stage.run()) == Counter(stage.frames)


@pytest.mark.parametrize("axis", [overloads.backlog, overloads.undated_backlog, overloads.repeats])
def test_a_long_backlog_keeps_its_order_and_its_witnesses(axis):
    stage = axis(1000)
    verdicts = stage.run()
    assert bodies(verdicts) == stage.frames
    assert sum(len(verdict["receptions"]) == 3 for verdict in first(verdicts)) > 980


def test_a_burst_of_lone_positions_leaves_the_true_flight_its_verdicts():
    stage = overloads.burst(3000)
    true = [v for v in first(stage.run()) if len(v["receptions"]) > 1]
    assert bodies(true) == stage.frames[:16] and not stage.incidents


@pytest.mark.parametrize("axis", [overloads.second_burst, overloads.sharing, overloads.repeats])
def test_an_engine_that_is_restored_at_every_tick_says_the_same(axis):
    stage, said = axis(1200), []
    for restores in False, True:
        engine, outcomes = Engine(), []
        for now, batch in stage.batches():
            outcomes.append(engine.tick(batch, stage.model, now, now)[0])
            engine = Engine.restore([engine.snapshot()]) if restores else engine
        said.append(verdict_table(*outcomes).select(["id", "frame", "verdict", "receptions"]))
    assert said[0] == said[1]
