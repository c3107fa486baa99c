"""Scorers and calibrators on simulated storage, when cluster time leaps or one node's is behind."""

import asyncio
import functools
from pathlib import Path

import numpy as np
import pytest

from skywatch.cluster.config import Config, Role
from skywatch.cluster.node import Node
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import GPS_CLOCK, TICK_S, empty_batch
from skywatch.core.model.model import ENGINE_VERSION
from skywatch.history.archive.past import History
from skywatch.history.models.parts import Models
from skywatch.history.replay.choosing import sample
from skywatch.history.replay.running import replay
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring import world as staging
from tests.storage.log.fake import now, simulate

STOPPED_S, STARTED_S, LEAP_S = 18, 24, 20


def alter_batches(monkeypatch, alter):
    simulation, logs = staging.sky()
    logs = [[alter(it, tick, n) for tick, it in enumerate(log, 1)] for n, log in enumerate(logs)]
    monkeypatch.setattr(staging, "sky", lambda: (simulation, logs))
    monkeypatch.setattr(staging, "entries", functools.cache(staging.entries.__wrapped__))


def stale_for_two_seconds(batch, tick, ingest):
    """Every other feed of that node has no counter, so only other aircraft may show its error."""
    copies = batch.receptions.copy()
    copies["connection"] = ingest << 8
    if ingest:
        copies["clock"] *= (counted := copies["receiver"] % 4 == 1)
        copies["flags"] *= counted
        copies["server_time"] = START + tick * TICK_S - 3 * (25 < tick * TICK_S < 27)
    return batch._replace(receptions=copies)


def test_stamps_that_were_mended_double_no_verdict_and_replay_for_one_aircraft(monkeypatch):
    alter_batches(monkeypatch, stale_for_two_seconds)

    async def scenario(world):
        cluster = staging.Cluster(world, 1)
        await cluster.settle()
        assert any(tick.progress.restamps for tick in cluster.ticks()) and not cluster.warnings
        rows = [row for row in cluster.verdicts().to_pylist() if not row["revision"]]
        waits_s = [row["issued"] - row["time"] for row in rows if row["time"] > START + 15]
        assert max(waits_s) < 2.5
        history = History(Config(folder=Path(), layout=cluster.layout, password=""), world.store())
        stored = await sample(history, [1], len(rows), {ENGINE_VERSION})
        for aircraft in {each.aircraft for each in stored}:
            own = [each for each in stored if each.aircraft == aircraft]
            assert all([each.identical async for each in replay(history, own, {})])

    simulate(scenario, 8)


def after_the_leap(batch, tick, _ingest):
    """Every counter is as far behind as if all feeds were queued."""
    if tick * TICK_S < STARTED_S:
        return batch if tick * TICK_S < STOPPED_S else empty_batch()
    copies = batch.receptions.copy()
    step = np.where(copies["flags"] & GPS_CLOCK, 1 << 30, COUNTS_PER_S) * LEAP_S
    copies["clock"] -= step * (copies["clock"] > step)
    copies["connection"] += 1
    return empty_batch()._replace(receptions=copies, uptimes=batch.uptimes)


@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "running"])
def test_zeros_from_before_a_leap_date_nothing_after_it(monkeypatch, restarts):
    alter_batches(monkeypatch, after_the_leap)
    told_s = STARTED_S - 2 if restarts else STARTED_S + 2  # a running machine may hear of it late
    node = functools.partial(Node, leapt_at=lambda: (START + STARTED_S - 2) * (now() >= told_s))
    monkeypatch.setattr(staging, "Node", node)

    async def scenario(world):
        cluster = staging.Cluster(world)
        await asyncio.sleep(STOPPED_S)
        if restarts:
            for name, node in cluster.nodes.items():
                if name.startswith(("scorer", "calibrator")):
                    node.kill()
            await asyncio.sleep(told_s - now())
            cluster.start(Role.SCORER)
            await asyncio.sleep(5)
            cluster.start(Role.CALIBRATOR)
        await cluster.settle()
        models = Models(world.store())
        for progress in (tick.progress for tick in cluster.ticks() if restarts):
            zeros = (await models.at(progress.calibration)).radios["zero"]
            is_old = models.current.made < START + told_s and zeros.any()
            assert not (is_old and progress.now > START + told_s)
        later = [row for row in cluster.verdicts().to_pylist() if row["issued"] > START + 33]
        assert max(row["issued"] - row["time"] for row in later) < 5
        assert np.mean([row["time_basis"] == "sent" for row in later]) > 0.8

    simulate(scenario, 8)


def test_nor_do_zeros_from_stamps_that_were_given_just_before_it(monkeypatch):
    """Each machine hears of a leap in its own time, and a shard's samples are seconds old."""
    alter_batches(
        monkeypatch, lambda *it: it[0] if it[1] * TICK_S < STARTED_S else after_the_leap(*it)
    )
    node = functools.partial(Node, leapt_at=lambda: (START + 21) * (now() >= 21))
    monkeypatch.setattr(staging, "Node", node)

    async def scenario(world):
        cluster = staging.Cluster(world)
        await cluster.settle()
        later = [row for row in cluster.verdicts().to_pylist() if row["issued"] > START + 35]
        assert max(row["issued"] - row["time"] for row in later) < 5
        assert np.mean([row["time_basis"] == "sent" for row in later]) > 0.8

    simulate(scenario, 8)
