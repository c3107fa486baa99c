import numpy as np
import pytest

from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import BACKLOG, TICK_S, empty_batch
from skywatch.live.ingest import stance
from skywatch.live.ingest.recording.spares import LONG_WAIT_S
from tests.core.engine.stage import T0, Stage, cruise


def test_lost_comes_at_once_after_a_verdict_on_an_aircraft_that_has_long_been_unheard():
    """The last message is in a log that stalls for 18 s."""
    stage, engine = Stage().fly(0, 12), Engine()
    *prompt, (_, stalled) = [each for each in stage.batches() if len(each[1].receptions)]
    later = [(T0 + n / 10, stalled if n == 300 else empty_batch()) for n in range(120, 400)]
    outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in prompt + later]
    assert max(each.issued for each in outcomes if len(each.verdicts)) == T0 + 30
    assert max(each.issued for each in outcomes if len(each.lost)) == T0 + 30


@pytest.mark.xfail(reason="lost-waits-for-thawed-copies", strict=True, raises=AssertionError)
def test_and_at_once_after_those_copies_though_a_paused_nodes_later_ones_came_first():
    stage, engine = Stage().fly(0, 12), Engine()
    *prompt, (_, stalled) = [each for each in stage.batches() if len(each[1].receptions)]
    thawed = stalled.receptions.copy()
    thawed["lag_s"] += T0 + 30 - thawed["server_time"]
    thawed["server_time"], thawed["connection"] = T0 + 30, 1
    thawed["id"], thawed["flags"] = thawed["id"] + 10_000, thawed["flags"] | BACKLOG
    came = {300: stalled._replace(receptions=thawed), 340: stalled}
    later = [(T0 + n / 10, came.get(n, empty_batch())) for n in range(120, 450)]
    outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in prompt + later]
    assert max(each.issued for each in outcomes if len(each.lost)) <= T0 + 34


def test_a_copy_that_came_in_time_prevents_lost_though_it_waited_for_a_receipt():
    stage = Stage()
    for t in (0.0, 0.5, 10.35):
        stage.send(t, cruise(t), cruise(t), [0])
    *before, (_, last) = [each for each in stage.batches() if len(each[1].receptions)]
    came = last.receptions["server_time"][0] + stance.TICK_S + LONG_WAIT_S - TICK_S
    silence = [(now, empty_batch()) for now in np.arange(T0 + 2, came, 0.05)]
    engine, ticks = Engine(), [*before, *silence, (came, last), (came + 10.2, empty_batch())]
    told = [now for now, batch in ticks if len(engine.tick(batch, stage.model, now, now)[0].lost)]
    assert told == [came + 10.2]
