"""A volunteer's record of the incidents that their receiver helped with."""

import numpy as np

from skywatch.core.engine.samples import SAMPLE, SAMPLED_COPY, SUSPECT, Samples
from skywatch.core.learning.figures import Recollection
from skywatch.core.model.model import Model
from skywatch.core.model.sites import make_sites


def witness(recollection, row, aircraft, now):
    messages, copies = np.zeros(1, SAMPLE), np.zeros(1, SAMPLED_COPY)
    messages[["time", "aircraft", "standing", "count"]] = now, aircraft, SUSPECT, 1
    copies["receiver"] = row
    recollection.observe(Samples(messages, copies))


def test_a_busy_receiver_is_shown_ten_catches_and_none_of_the_last_half_hour():
    recollection = Recollection()
    for minute in range(1, 300):
        witness(recollection, 0, minute, now := 60.0 * minute)
        times = [time for time, _ in recollection.lately_helped(0, now)]
        assert len(times) == 10 or minute < 42
        assert all(now - 4 * 1800 < time < now - 1800 for time in times)


def test_a_receiver_that_has_moved_keeps_its_record():
    model = Model.blank(make_sites(["r0", "r0"], [60, 60], [25, 25], [30, 31]))
    recollection = Recollection()
    for row in 0, 1:
        witness(recollection, row, 7 + row, 100.0 + row)
    assert recollection.of(1, model, [0]).incidents_helped == 2
    assert recollection.lately_helped(1, 9000.0, [0]) == [(101, "000008"), (100, "000007")]
