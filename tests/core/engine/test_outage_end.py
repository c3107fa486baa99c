"""The end of an outage: plain feeders dial again, and the others' backlogs come a moment later."""

from dataclasses import replace

import pytest

from skywatch.core.intake.records import joined
from skywatch.offline.pipeline import Pipeline
from skywatch.testbed.simulator.simulation import START
from tests.core.engine.failures import as_tables
from tests.core.engine.test_promises import BREACHES, THIN
from tests.core.engine.worlds import World

BEGINS, ENDS = START + 67, START + 75


@pytest.fixture(scope="module")
def world():
    return World(replace(THIN, seed=1, world_seed=1, duration_s=90, aircraft=200))


@pytest.mark.parametrize("later_s", [0.6, 1.0])
@pytest.mark.parametrize("one_in", [2, 4])
def test_a_fresh_message_takes_no_seq_before_the_backlog_that_follows_it(world, one_in, later_s):
    holds = world.frames["receiver"] % one_in == 0
    held, plain = world.frames[holds], world.frames[~holds]
    times = held["server_time"]
    times[(times > BEGINS) & (times < ENDS + later_s)] = ENDS + later_s
    connections = (
        world.take_in(plain[plain["server_time"] <= BEGINS]),
        world.take_in(plain[plain["server_time"] > ENDS], connection=1, connected=ENDS),
        world.take_in(held, connection=2),
    )
    batches, pipeline = [*map(joined, zip(*connections, strict=True))], Pipeline(world.model)
    db = as_tables(world, batches, [*map(pipeline.judge, batches, world.times)])

    assert {name: count for name, query in BREACHES.items() if (count := len(db.sql(query)))} == {}
    assert len(db.sql("from verdicts where seq is null")) <= 0.001 * len(db.sql("from verdicts"))
