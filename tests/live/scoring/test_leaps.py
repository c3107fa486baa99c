"""After a leap of cluster time, every counter is as far behind it as if all feeds were queued."""

import asyncio
import functools

import numpy as np
import pytest

from skywatch.cluster.config import Role
from skywatch.cluster.node import Node
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import GPS_CLOCK, TICK_S, empty_batch
from skywatch.testbed.simulator.simulation import START
from tests.live.scoring import world as staging
from tests.storage.log.fake import now, simulate

STOPPED_S, STARTED_S, LEAP_S = 18, 24, 20


def after_the_leap(batch, tick):
    if tick * TICK_S < STARTED_S:
        return batch if tick * TICK_S < STOPPED_S else empty_batch()
    copies = batch.receptions.copy()
    step = np.where(copies["flags"] & GPS_CLOCK, 1 << 30, COUNTS_PER_S) * LEAP_S
    copies["clock"] -= step * (copies["clock"] > step)
    copies["connection"] += 1
    return empty_batch()._replace(receptions=copies, uptimes=batch.uptimes)


@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "running"])
def test_zeros_from_before_a_leap_date_nothing_after_it(monkeypatch, restarts):
    simulation, batches = staging.sky()
    leapt = [[after_the_leap(each, tick) for tick, each in enumerate(log, 1)] for log in batches]
    monkeypatch.setattr(staging, "sky", lambda: (simulation, leapt))
    monkeypatch.setattr(staging, "entries", functools.cache(staging.entries.__wrapped__))
    told_s = STARTED_S - 2 if restarts else STARTED_S + 2  # a running machine may hear of it late
    node = functools.partial(Node, leapt_at=lambda: (START + STARTED_S - 2) * (now() >= told_s))
    monkeypatch.setattr(staging, "Node", node)

    async def scenario(world):
        cluster = staging.Cluster(world)
        await asyncio.sleep(STOPPED_S)
        if restarts:
            for spec in cluster.layout.with_role(Role.CALIBRATOR):
                cluster.nodes[spec.name].kill()
            await asyncio.sleep(told_s - now())
            cluster.start(Role.CALIBRATOR)
        await cluster.settle()
        rows = cluster.verdicts().to_pylist()
        since = START + (STARTED_S if restarts else told_s + 3)
        later = [row for row in rows if row["issued"] > since and not row["revision"]]
        assert max(row["issued"] - row["time"] for row in later) < 5
        assert np.mean([row["time_basis"] == "sent" for row in later]) > 0.8

    simulate(scenario, 8)
