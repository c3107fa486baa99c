import numpy as np

from skywatch.core.engine.samples import STALE
from skywatch.core.learning.radios import behind
from skywatch.core.model.radios import unknown_radios


def test_a_feed_is_behind_only_if_two_aircraft_show_it_and_one_stall_is_forgotten():
    radios = unknown_radios(3)
    rounds_left = behind.start(radios)
    stale = np.array([(0, 7, 19.5), (0, 8, 19.8), (1, 7, 20), (1, 7, 20)], STALE)
    behind.end_round(rounds_left, stale, radios)
    behind.end_round(rounds_left, stale[:0], radios)
    assert radios["behind_s"].tolist() == [20, 0, 0]
    for _ in range(20):
        behind.end_round(rounds_left, stale[:0], radios)
    assert not radios["behind_s"].any()
