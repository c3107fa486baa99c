import numpy as np

from skywatch.core.engine.samples import SAMPLE, SAMPLED_COPY, STALE, Samples
from skywatch.core.learning.radios import behind
from skywatch.core.model.radios import unknown_radios


def test_a_feed_is_behind_only_if_two_aircraft_show_it_and_one_stall_is_forgotten():
    radios = unknown_radios(3)
    rounds_left = behind.start(radios)
    stale = np.ones(4, STALE)
    stale[["receiver", "aircraft", "age_s"]] = [(0, 7, 19.5), (0, 8, 19.8), (1, 7, 20), (1, 7, 20)]
    behind.end_round(rounds_left, stale, radios)
    behind.end_round(rounds_left, stale[:0], radios)
    assert radios["behind_s"].tolist() == [20, 0, 0]
    for _ in range(20):
        behind.end_round(rounds_left, stale[:0], radios)
    assert not radios["behind_s"].any()


def test_a_feed_is_no_longer_behind_once_its_copies_come_with_a_prompt_feed_s():
    radios = unknown_radios(4)
    radios["behind_s"][1:] = 12
    rounds_left = behind.start(radios)
    samples = Samples(np.zeros(2, SAMPLE), np.zeros(4, SAMPLED_COPY))
    samples.messages[["first", "count"]], samples.copies["receiver"] = [(0, 2), (2, 2)], range(4)
    for _ in range(4):
        behind.note_caught_up(rounds_left, samples, radios)
        behind.end_round(rounds_left, np.zeros(0, STALE), radios)
    assert radios["behind_s"].tolist() == [0, 0, 12, 12]
