"""Nothing that an input or a side job does keeps a shard from committing."""

import asyncio
from types import SimpleNamespace

import pytest

from skywatch.live.scoring import scorer, training
from skywatch.live.scoring import state as state_module
from skywatch.live.scoring.standby import Standby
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


def weight():
    """It grows from 10 s to 20, and ends at 35."""
    return min(max(now() - 10, 0) / 10, 1) * (now() < 35)


def with_heavy_ticks(monkeypatch, seed, engine_s, rest_s):
    """`rest_s` is what only a writer pays, by its epoch's place.

    Returns how many writers and loads of a checkpoint there were.
    """
    decide, load, epochs, loads = ShardState.decide, Standby._load, [], []

    async def run_heavily(work, *arguments):
        await asyncio.sleep(engine_s * weight() * (work.__name__ in ("_run", "work")))
        return await asyncio.to_thread(work, *arguments)

    async def decide_heavily(state, writer, *more):
        state.dirty = True
        epochs.extend({writer.epoch} - {*epochs})
        await asyncio.sleep(rest_s(epochs.index(writer.epoch)) * weight())
        return await decide(state, writer, *more)

    async def load_counted(standby, **how):
        loads.extend([now()] * (now() > 10))
        return await load(standby, **how)

    async def scenario(world):
        await (cluster := Cluster(world, 1)).settle()
        return cluster

    slowed = SimpleNamespace(to_thread=run_heavily, get_running_loop=asyncio.get_running_loop)
    monkeypatch.setattr(state_module, "asyncio", slowed)
    monkeypatch.setattr(ShardState, "decide", decide_heavily)
    monkeypatch.setattr(Standby, "_load", load_counted)
    check_promises(simulate(scenario, seed))
    return len(epochs), len(loads)


@pytest.mark.parametrize("seed", range(2))
def test_ticks_that_are_heavy_for_every_scorer_move_no_duty(seed, monkeypatch):
    """Its standby is idle for over a second at a time, but would do no better."""
    assert with_heavy_ticks(monkeypatch, seed, 1.0, lambda _: 1.6) == (1, 0)


@pytest.mark.parametrize("seed", range(2))
def test_a_writer_with_long_ticks_is_relieved_between_two(seed, monkeypatch):
    writers, loads = with_heavy_ticks(
        monkeypatch, seed, 0.1, lambda place: 2.9 * (not place and now() > 20)
    )
    assert writers > 1 and not loads
