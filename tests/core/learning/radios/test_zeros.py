import numpy as np
import pytest

from skywatch.core.engine.samples import STALE
from skywatch.core.learning.radios import zeros
from skywatch.core.model.radios import unknown_radios


class Feed:
    def __init__(self, behind_s):
        self.radios, self.state, self.now = unknown_radios(1), np.zeros(1, zeros.ZERO), 1000
        self.radios["behind_s"] = behind_s

    def told(self, times, rounds=1, **fields):
        """Its zero, after one copy of each aircraft has given these times in each round."""
        stale = np.zeros(len(times), STALE)
        for name, values in ({"zero_at": times, "aircraft": range(len(times))} | fields).items():
            stale[name] = values
        for _ in range(rounds):
            self.now += 1
            zeros.end_round(self.state, stale, self.radios, self.now)
        return self.radios["zero_at"][0] if self.radios["zero_until"][0] else None


@pytest.mark.parametrize(
    ("behind_s", "aircraft", "zero"), [(5, [1, 2], 100), (5, [1, 1], None), (0, [1, 2], None)]
)
def test_a_feed_that_is_behind_gets_the_zero_on_which_two_aircraft_agree(behind_s, aircraft, zero):
    assert Feed(behind_s).told([100, 100], aircraft=aircraft, passed=True) == zero


@pytest.mark.parametrize(("waited_s", "zero"), [(0, 94), (6, 100)])
def test_a_few_early_times_count_only_if_their_messages_really_came_then(waited_s, zero):
    assert Feed(5).told([94] * 2 + [100] * 6, waited_s=waited_s, passed=True) == zero


def test_a_zero_follows_a_counter_that_steps_back_and_lapses_once_the_feed_is_prompt():
    feed = Feed(5)
    feed.told([100, 100], passed=True)
    assert feed.told([106, 106]) == 106
    assert feed.told([106, 106], rounds=80) is None


def test_only_a_long_queue_gets_a_zero():
    feed = Feed(0)
    assert feed.told([100, 100], rounds=20, queued=True) is None
    assert feed.told([100, 100], rounds=200, queued=True) == 100
