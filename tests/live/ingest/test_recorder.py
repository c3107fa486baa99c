import numpy as np
import pytest

from skywatch.core.intake.records import RECEPTION, TICK_S, empty_batch
from skywatch.formats.receptions import Header
from skywatch.live.ingest.cutter import Cut
from skywatch.live.ingest.holding import Holding
from skywatch.live.ingest.recorder import AWAITED_TICKS, OVERLOADED_TICKS, STALLED_TICKS, Recorder

BUSY = empty_batch()._replace(receptions=np.zeros(1, RECEPTION))


def states(folder, lag_ticks, batch=BUSY):
    """Whether it is overloaded, and worth waiting for, at each tick of a log that lags steadily."""
    recorder, seen = Recorder(None, Header(0.0, 0.0, 0, 0), Holding(folder)), []
    for tick in range(1000, 1000 + 2 * AWAITED_TICKS):
        recorder.recorded = Header(0.0, (tick - lag_ticks) * TICK_S, 0, 0)
        recorder.add(Cut(tick * TICK_S, batch, b""))
        seen.append((recorder.is_overloaded, recorder.is_worth_waiting_for))
    return seen


def test_a_node_that_stays_far_behind_is_overloaded_and_then_no_longer_waited_for(tmp_path):
    seen = states(tmp_path, 30)
    assert [seen[0], seen[OVERLOADED_TICKS], seen[-1]] == [
        (False, True),
        (True, True),
        (True, False),
    ]


def test_a_node_that_is_a_little_behind_is_always_waited_for(tmp_path):
    assert set(states(tmp_path, 6)) == {(False, True)}


def test_a_node_with_no_receptions_to_record_is_never_waited_for(tmp_path):
    assert set(states(tmp_path, 30, empty_batch())) == {(False, False)}


def test_a_long_thaw_is_no_overload_and_does_not_hide_a_log_that_takes_nothing(tmp_path):
    recorder = Recorder(None, Header(0.0, 0.0, 0, 0), Holding(tmp_path))
    for tick in range(1000, 1000 + 2 * AWAITED_TICKS):
        recorder.add(Cut(tick * TICK_S, BUSY, b"", thawing=True))
    assert not recorder.is_overloaded and "no majority" in recorder.problem()


@pytest.mark.parametrize(("thawing", "ticks"), [(False, STALLED_TICKS + 1), (True, 51)])
def test_a_node_that_has_thawed_has_longer_to_commit(tmp_path, thawing, ticks):
    recorder = Recorder(None, Header(0.0, 0.0, 0, 0), Holding(tmp_path))
    recorder.add(Cut(0.0, BUSY, b"", thawing))
    for tick in range(1, ticks):
        assert not recorder.problem()
        recorder.add(Cut(tick * TICK_S, BUSY, b""))
    assert "no majority" in recorder.problem()
