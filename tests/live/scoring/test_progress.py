"""Nothing that an input or a side job does keeps a shard from committing."""

import asyncio

import pytest

from skywatch.live.scoring import scorer, training
from skywatch.live.scoring.state import ShardState
from skywatch.live.scoring.stragglers import Stragglers
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring.test_failover import check_promises, longest_pause_s
from tests.live.scoring.world import Cluster
from tests.storage.log.fake import now, simulate


def with_a_slow_engine(monkeypatch, cost_s):
    """It takes `cost_s(since, until)` over a tick that spans those seconds. Returns the cluster."""
    decide = ShardState.decide

    async def slowly(state, writer, due, *more):
        state.dirty = True
        await asyncio.sleep(cost_s(state.progress.now - START, due.now - START))
        return await decide(state, writer, due, *more)

    async def scenario(world):
        cluster = Cluster(world, 1)
        while now() < 600 and not (now() > 30 and cluster.ticks()[-1].progress.now > START + 46):
            await asyncio.sleep(10)
        return cluster

    monkeypatch.setattr(ShardState, "decide", slowly)
    return simulate(scenario, 1)


@pytest.mark.parametrize("tick_s", [8, 45])
def test_one_tick_that_takes_any_scorer_long_is_committed(tick_s, monkeypatch):
    cluster = with_a_slow_engine(monkeypatch, lambda since, until: tick_s * (since < 12.05 < until))
    assert cluster.ticks()[-1].progress.now > START + 46
    assert longest_pause_s(cluster.ticks(), 5) < 4 * tick_s
    check_promises(cluster)


def test_successors_take_less_until_a_tick_is_committed(monkeypatch):
    """A backlog of more than 0.15 s at once would never end."""

    def cost_s(since, until):
        return 1e6 * (since < 12.05 < until and (until - since > 0.15 or now() < 13))

    cluster = with_a_slow_engine(monkeypatch, cost_s)
    assert cluster.ticks()[-1].progress.now > START + 46
    check_promises(cluster)


@pytest.mark.parametrize(
    "job", [(scorer, "_count"), (Stragglers, "trace"), (training, "joined")], ids=lambda j: j[1]
)
def test_an_error_in_a_side_job_costs_no_tick(job, monkeypatch):
    def fail(*_):
        raise ZeroDivisionError

    async def scenario(world):
        cluster = Cluster(world, 1)
        await asyncio.sleep(15)
        return cluster

    monkeypatch.setattr(*job, fail)
    cluster = simulate(scenario, 1)
    assert cluster.ticks()[-1].progress.now > START + 14
    assert longest_pause_s(cluster.ticks(), 5) < 0.5
    assert len(cluster.warnings) == 1
