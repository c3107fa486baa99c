from functools import reduce

import numpy as np
import pytest

from skywatch.core.engine.carryover import CARRYOVER, carryover_after
from skywatch.core.engine.engine import Engine
from skywatch.core.intake.records import BACKLOG, TICK_S, empty_batch, joined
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


def lost_after(stage, held):
    """When `lost` is told, if this receiver's copies from 10 s on wait in a log until 34 s."""
    engine, waiting, told = Engine(), [], []
    for now, batch in stage.batches():
        rows = batch.receptions
        waits = (rows["receiver"] == held) & (rows["server_time"] > T0 + 10)
        waiting.append(batch._replace(receptions=rows[waits]))
        given = [batch._replace(receptions=rows[~waits]), *waiting * int(now == T0 + 34)]
        held_from = T0 + 10 if now <= T0 + 34 else now
        outcome, _ = engine.tick(joined(given), stage.model, now, now, held_from=held_from)
        told += [now - T0] * len(outcome.lost)
    return told


def thawing(until_s, **how):
    """A paused node reads two receivers' copies from 10 s on at 30 s."""
    stage = Stage().fly(0, 10, **how)
    for t in np.arange(10, until_s, 0.5):
        stage.send(t, cruise(t), cruise(t), [0, 1], late_s=30 - t, flags=BACKLOG, **how)
    return stage


@pytest.mark.parametrize("until_s", [14, 16], ids=["the same messages", "later ones too"])
def test_so_it_does_if_the_paused_node_brought_many(until_s):
    told = lost_after(thawing(14).fly(10, until_s, by=[2]), held=2)
    assert told == pytest.approx([20.4, 34], abs=0.2)


def test_but_not_if_only_the_paused_node_heard_the_last_message():
    told = lost_after(thawing(14).fly(10, 13, by=[2]), held=2)
    assert told == pytest.approx([20.4, 40.9], abs=0.2)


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


@pytest.mark.parametrize("is_resumed", [False, True])
def test_a_suspect_that_fades_out_is_lost_also_where_it_really_is(is_resumed):
    def claim(t):
        return cruise(t, east_km=150)

    stage = Stage().fly(0, 10).fly(10, 20, claim).fly(20, 24, claim, by=[0])
    assert stage.run()[-1]["verdict"] == "insufficient_coverage"
    outcomes = stage.outcomes
    if is_resumed:
        before = [each for each in outcomes if each.issued < T0 + 28]
        engine = Engine.from_carryover(
            reduce(carryover_after, before, np.zeros(0, CARRYOVER)), before
        )
        outcomes = [engine.tick(empty_batch(), stage.model, T0 + 40, T0 + 40)[0]]
    (lost,) = (row for each in outcomes for row in each.lost)
    assert (lost["route_true_lat"], lost["route_true_lon"]) == pytest.approx(cruise(20), abs=0.05)
    assert (lost["route_lat"], lost["route_lon"]) == pytest.approx(claim(24), abs=0.05)


def test_it_is_lost_there_only_once_unless_it_is_placed_again():
    def claim(t):
        return cruise(t, east_km=150)

    stage = Stage().fly(0, 10).fly(10, 20, claim).fly(35, 38, claim, by=[0])
    assert stage.run()[-1]["verdict"] == "insufficient_coverage"
    first, second = (row for each in stage.outcomes for row in each.lost)
    assert np.isfinite(first["route_true_lat"]) and np.isnan(second["route_true_lat"])
