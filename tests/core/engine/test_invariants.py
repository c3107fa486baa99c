"""A tick that breaks a rule is told of and counted, and its verdicts still go out."""

import numpy as np
import pytest

from skywatch.core.engine import engine as engines
from skywatch.core.engine.invariants import BrokenInvariant
from skywatch.core.engine.outcome import Verdict
from tests.core.engine.stage import Stage

FAULTS = {
    "each seq is the next": {"seq": 3},
    "each seq has a verdict": {"late": True, "seq": 0},
    "a revision is of an issued seq": {"revision": 1},
    "after seq is an issued seq": {"late": True},
    "a late verdict is never revised": {"late": True, "revision": 1},
    "a time is finite": {"time": np.nan},
    "only clean has a resolution": {"verdict": Verdict.CLEAN, "resolution_km": 51},
    "clean is of a decoded position": {"verdict": Verdict.CLEAN, "resolution_km": 1, "lat": np.nan},
    "a suspect with a seq has an incident": {"verdict": Verdict.SUSPECT, "resolution_km": np.nan},
}


@pytest.mark.parametrize("rule", FAULTS)
def test_a_breach_is_named_and_stops_nothing(rule, monkeypatch):
    def faulty_visit(sky, slots, tick, work, out, visit=engines.visit):
        gone = visit(sky, slots, tick, work, out)
        rows = out.verdicts[: out.counts[0]["verdicts"]]
        for row in np.flatnonzero((rows["seq"] == 9) & (rows["revision"] == 0)):
            for field, value in FAULTS[rule].items():
                rows[field][row] = value
        return gone

    monkeypatch.setattr(engines, "visit", faulty_visit)
    stage, engine = Stage().fly(0, 10), engines.Engine()
    with pytest.warns(BrokenInvariant, match=rule):
        outcomes = [engine.tick(batch, stage.model, now, now)[0] for now, batch in stage.batches()]

    assert engine.broken_ticks == 1
    assert sum(len(each.verdicts) for each in outcomes) >= 20
