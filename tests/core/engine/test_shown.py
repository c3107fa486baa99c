"""Order, time and identity use all that the copies show."""

from collections import Counter

import numpy as np
import pytest

from skywatch.core.engine.engine import Engine
from skywatch.core.engine.tables import verdict_table
from skywatch.core.intake.records import joined
from skywatch.core.intake.stamps import WHOLE
from tests.core.engine.stage import T0, Stage, bodies, cruise, first, late
from tests.core.engine.test_repeats import judged, still, without_counters
from tests.core.engine.test_silence import without_zeros


def half_heard(stage, prompt, slow, delay_s):
    """The slow feeds' delay is steady, so that their copies show no lag."""
    random = np.random.default_rng(1)
    for t in np.arange(0, 120, 0.5):
        by = [each for each in (*prompt, *slow) if random.random() < 0.5]
        stage.send(t, cruise(t), cruise(t), by or slow[:1])
    stage._rows = [(0, row[1] + delay_s * (row[5] in slow), *row[2:]) for row in stage._rows]
    return stage


def test_no_message_takes_a_seq_after_one_that_a_slow_counter_has_put_later():
    stage = without_zeros(half_heard(Stage(), [0], [1], 1.2))
    stage.model.radios["delay_spread_s"] = np.inf
    verdicts = stage.run()
    places = [stage.frames.index(body) for body in bodies(verdicts)]
    counted = {row[3] for row in stage._rows if row[5] == 1}
    shown = [place for place in places if int(stage.frames[place], 16) in counted]
    assert shown == sorted(shown) and len(places) > 0.7 * len(stage.frames)


def test_a_gap_is_held_open_for_feeds_that_are_steadily_slow():
    stage = half_heard(Stage(), [0, 1, 2], [3, 4, 5], 1.7)
    stage.model.radios["delay_s"][3:6] = 1.7
    assert not [verdict for verdict in late(stage.run()) if verdict["time"] > T0 + 5]


def test_a_revision_is_not_dated_after_a_held_copy_that_it_names():
    stage = Stage().fly(0, 10, by=range(5)).fly(10, 10.5, by=[7], late_s=0.3, clocked=False)
    stage._rows[-1] = (*stage._rows[-1][:2], 0, *stage._rows[-1][3:])
    stage.fly(10, 14, by=range(5))
    engine, held, outcomes, seen = Engine(), None, [], {}
    for now, batch in stage.batches():
        seen |= dict(batch.receptions[["id", "server_time"]].tolist())
        if abs(now - T0 - 10.1) < 0.01:
            held, batch = batch, batch._replace(receptions=batch.receptions[:0])
        batch = joined([batch, held]) if abs(now - T0 - 12.3) < 0.01 else batch
        outcomes.append(engine.tick(batch, stage.model, now, now)[0])
    (revision,) = [
        v for v in verdict_table(*outcomes).to_pylist() if v["revision"] and v["seq"] == 21
    ]
    assert revision["time"] <= min(seen[each] for each in revision["receptions"])


@pytest.mark.parametrize("lag_s", [1.9, 4.0])
def test_a_slower_connection_with_no_counter_adds_no_verdict_where_stamps_show_its_twins(lag_s):
    stage = Stage().fly(0, 10, by=[0], clocked=False)
    for beat, t in enumerate(t for t in np.arange(10, 70, 0.5) if t % 12 < 7):
        stage.send(t, still(t), cruise(t), [0], clocked=False)
        row = (*stage._rows.pop(), WHOLE + beat)
        stage._rows += [row, (0, row[1] + lag_s * (t > 20), *row[2:9], 1, row[10])]
    verdicts = without_counters(stage).run()
    assert judged(verdicts) == judged(first(verdicts)) == Counter(stage.frames)
