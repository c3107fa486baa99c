"""An engine that takes over from another carries on its track points and its listings."""

import numpy as np
import pytest

from skywatch.core.engine.backlogs import NO_REVIEW
from skywatch.core.engine.engine import Engine
from skywatch.core.engine.understudy import Understudy
from tests.core.engine.stage import T0
from tests.core.engine.test_tracks import Jammed


def told(takeover_s):
    """The aircraft loses its fix at 10 s, and the rehearsal begins too late to see that."""
    stage, old, new, outcomes = Jammed(), Engine(), Understudy(), []
    stage.fly(0, 10)
    for time in np.arange(10, 45, 0.7):
        stage.jam(time, time + 0.1, slow=[0])
    for now, batch in stage.batches():
        if old and now > T0 + takeover_s:
            old = new.take_over()
        outcomes.append((old or new).tick(batch, stage.model, now, now)[0])
        if old and now > T0 + 20.45:
            new.rehearse(batch, stage.model, now, now, NO_REVIEW)
            new.keep_up(outcomes[-1])
    return outcomes


@pytest.mark.parametrize("takeover_s", np.arange(39.05, 40, 0.1))
def test_no_point_comes_twice(takeover_s):
    times = np.concatenate([each.tracks["time"] for each in told(takeover_s)])
    assert len(times) > 28 and 0.05 < np.diff(times).min() <= np.diff(times).max() < 2.5


def test_a_loss_of_fix_keeps_its_time_and_place():
    listings = np.concatenate([each.no_fix for each in told(35)])
    assert listings["time"][-1] > T0 + 42 and listings["lost_there"].all()
    assert len({*listings[["since", "fix_time", "route_lat", "lon_per_s"]].tolist()}) == 1
