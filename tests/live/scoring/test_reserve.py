"""A shard with a third scorer, on simulated storage. SKYWATCH_SEEDS=0:500 runs more seeds."""

import asyncio
import functools

import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Role
from skywatch.cluster.planning.placer import Placer
from skywatch.live.scoring import checkpoints, reserve
from skywatch.live.scoring import standby as standby_module
from tests.live.scoring.test_failover import SEEDS, check_promises, check_replay, longest_pause_s
from tests.live.scoring.world import SKY, Cluster
from tests.storage.log.fake import now, simulate


def with_a_third(world, folder):
    cluster = Cluster(world, shards=1, folder=folder)
    placer = Placer(cluster.layout.machines, cluster.layout.nodes)
    placer.fill_group(Role.SCORER, 0, 3)
    cluster.layout, third = replace(cluster.layout, nodes=placer.nodes), placer.nodes[-1]
    run = functools.partial(cluster._run, cluster.layout, third)
    cluster.nodes[third.name] = world.spawn(third.machine, run)
    for letter in "abc":
        (folder / f"data/scorer-0{letter}").mkdir(parents=True)
    return cluster


@pytest.mark.parametrize("gap_s", [0, 1.3])
def test_the_reserve_takes_over_from_its_copy_of_a_recent_checkpoint(gap_s, tmp_path, monkeypatch):
    async def load_local(folder, *others):
        found = await checkpoints.load_local(folder, *others)
        loads.append((folder.name, now(), found and found.tick))
        return found

    async def scenario(world):
        cluster = with_a_third(world, tmp_path)
        await asyncio.sleep(30)
        assert cluster.views["scorer-0c"].facts == {"duty": "standby", "in_reserve": "yes"}
        assert not cluster.views["scorer-0c"].problems()
        last = len(cluster.ticks())
        cluster.nodes["scorer-0a"].kill()
        await asyncio.sleep(gap_s)
        cluster.nodes["scorer-0b"].kill()
        await asyncio.sleep(8)
        assert cluster.views["scorer-0c"].facts == {"duty": "active"}
        (tick,) = (tick for name, at, tick in loads if name == "scorer-0c" and at > 30)
        assert last - tick < (checkpoints.LOCAL_EVERY_S + 3) / 0.2
        for name in ("scorer-0a", "scorer-0b"):
            cluster.nodes[name].revive()
        await cluster.settle()
        assert longest_pause_s(cluster.ticks(), 20) < 4 + gap_s and not cluster.warnings
        check_promises(cluster)
        await check_replay(cluster)

    loads = []
    monkeypatch.setattr(standby_module, "load_local", load_local)
    monkeypatch.setattr(reserve, "_PIECE_BYTES", 100_000)
    simulate(scenario, 0)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_faults_break_no_promise(seed, tmp_path):
    async def scenario(world):
        cluster = with_a_third(world, tmp_path)
        await asyncio.sleep(4)
        await world.torment([*cluster.nodes.values()], SKY.duration_s - 4)
        await cluster.settle()
        check_promises(cluster)
        await check_replay(cluster)

    simulate(scenario, seed, spread=seed % 2 == 1)


def test_a_duty_that_moves_between_the_first_two_wakes_no_reserve(tmp_path, monkeypatch):
    async def load_local(folder, *others):
        loads.append(folder.name)
        return await checkpoints.load_local(folder, *others)

    async def scenario(world):
        cluster = with_a_third(world, tmp_path)
        await asyncio.sleep(10)
        loads.clear()
        await asyncio.sleep(4)
        assert cluster.active("scorer") == "scorer-0b"
        await cluster.settle()
        assert cluster.active("scorer") == "scorer-0a" and "scorer-0c" not in loads

    loads = []
    monkeypatch.setattr(standby_module, "load_local", load_local)
    monkeypatch.setattr(standby_module.Standby, "_outpaces_writer", lambda _: 10 < now() < 12)
    simulate(scenario, 0, spread=True)
