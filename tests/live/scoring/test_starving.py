"""SKYWATCH_SEEDS=0:300 pytest tests/live/scoring/test_starving.py"""

import os

import pytest

from tests.live.scoring.starving import ENDS_S, World

SEEDS = range(*map(int, os.environ.get("SKYWATCH_SEEDS", "5:7").split(":")))


@pytest.mark.parametrize("seed", [*SEEDS, 15])
async def test_a_starved_survivor_keeps_no_backlog_and_makes_no_other_log_late(seed):
    seen = await (world := World(seed)).run()

    assert seen.judged == seen.read
    assert max(seen.waits_s) < world.own_delay_s() + 5
    assert seen.drained_s < ENDS_S + 5
    assert world.steady_lag_s() < 1
