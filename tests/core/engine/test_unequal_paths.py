"""Feeds with and without counters must give one sending one time, or its repeats are confused."""

from dataclasses import replace

import pytest

from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import as_tables
from tests.core.engine.worlds import FROZEN, World

SKY = replace(FROZEN, receivers=10, aircraft=30, duration_s=100, faults_per_hour=0, twins=0)
DELAYS_S = {
    "every path gets longer": lambda t, counted: 1.0 * (t > 30),
    "and then shorter": lambda t, counted: ((t > 10) * (45 - t)).clip(0, 1),
    "all with counters are slow": lambda t, counted: 1.0 * counted,
}


@pytest.mark.parametrize("delay_s", DELAYS_S.values(), ids=DELAYS_S)
def test_a_delay_that_all_counters_share_misdates_no_kind_of_feed(delay_s):
    world = World(SKY)
    frames, pipeline = world.frames, Pipeline(world.model)
    frames["clock"][frames["receiver"] % 2 == 0] = 0
    frames["server_time"] += delay_s(frames["server_time"] - START, frames["clock"] > 0)
    batches = list(world.take_in(frames))
    db = as_tables(world, batches, list(map(pipeline.judge, batches, world.times)))
    misdated = f"""
        select avg((if(time_basis = 'sent', abs(time - sent) > 0.4, time < sent))::int)
        from paired where sent > {START + 50}"""
    assert db.sql(misdated).fetchall()[0][0] < 0.001
    assert not db.sql("from counts where sent = 1 and judged > 1").fetchall()
