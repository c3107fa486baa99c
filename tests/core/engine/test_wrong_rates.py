"""Counters that do not run at 12 MHz, which intake takes some seconds to find."""

import numpy as np
import pytest

from skywatch.core.intake.clock import COUNTS_PER_S
from tests.core.engine.mixtures import SKY, WRONG, calm, draw, run, world_of


def breaches(mixture, hz, every):
    """With the counter of every so many receivers at this rate. A Radarcape keeps its stamps."""
    mixture = mixture._replace(clocks="sound", step_share=0.0)
    frames = (world := world_of(mixture)).frames
    for receiver in range(0, SKY.receivers, every):
        own = (frames["receiver"] == receiver) & (frames["clock"] > 0)
        clocks, times = frames["clock"][own], frames["server_time"][own]
        if own.any() and clocks[-1] - clocks[0] < 2 * COUNTS_PER_S * (times[-1] - times[0]):
            frames["clock"][own] = (clocks * (hz / COUNTS_PER_S)).astype(np.int64) % (1 << 48)
    db = run(mixture, world)
    return [kind for kind, query in WRONG.items() if db.sql(query).fetchall()]


@pytest.mark.parametrize(("hz", "every"), [(20e6, 3), (24e6, 2)])
@pytest.mark.parametrize("seed", range(320001, 320005))
def test_fast_counters_move_no_sound_counters_zero(seed, hz, every):
    assert breaches(calm(seed), hz, every) == []


def test_slow_counters_give_no_false_time_on_lines_that_keep_up():
    assert breaches(calm(320001), 11.8e6, 1) == []


@pytest.mark.xfail(reason="counters-slow-alike", strict=True, raises=AssertionError)
def test_nor_do_they_on_lines_that_queue():
    assert not any(breaches(draw(seed), 11.8e6, 1) for seed in range(320001, 320005))
