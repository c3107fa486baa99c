"""Every two faults on a log's writer, its standby and a reader. `test_pairs.py` has the disks."""

import asyncio
from itertools import combinations, product

import pytest

from skywatch.storage.log import Duty
from tests.storage.log.fake import MACHINES, simulate
from tests.storage.log.test_simulation import History, watchers

ROLES = dict(zip(("writer", "standby", "reader"), MACHINES, strict=True))
HARMS = "kill", "pause", "server", "power", "cut", "slow"
TAKEOVER_S = 20  # with an election, which no keeper hurries here


def two_faults(*faults):
    """Returns a scenario, which says whether writes went on while both lasted."""

    async def scenario(world):
        history = History(world)

        async def stand(store):
            duty = Duty(store.bus, await store.log("x"), MACHINES.index(store.machine))
            while True:
                async with duty.tenure() as pen:
                    await history.write(pen)

        nodes = [world.spawn(machine, stand) for machine in MACHINES[:2]]
        nodes += watchers(world, history, lambda store: store.log("x"))
        await asyncio.sleep(3)
        for harm, machine in world.random.sample(faults, 2):
            for node in (node for node in nodes if node.machine == machine):
                {"kill": node.kill, "power": node.kill, "pause": node.freeze}.get(harm, int)()
            world.stopped |= {machine} if harm in ("server", "power") else set()
            world.slow |= {machine} if harm == "slow" else set()
            if harm == "cut":
                world.isolate(machine)
            await asyncio.sleep(world.random.uniform(0, 3))
        await asyncio.sleep(TAKEOVER_S)
        before = history.highest
        await asyncio.sleep(3)
        went_on = history.highest > before
        world.stopped, world.slow, world.cuts = set(), set(), set()
        for node in nodes:
            node.revive()
        await history.judge("x")
        return went_on

    return scenario


@pytest.mark.parametrize("roles", [*combinations(ROLES, 2)], ids=" and ".join)
def test_nothing_is_lost_and_writes_stop_only_with_no_majority_or_no_writer(roles):
    for seed, harms in enumerate(product(HARMS, repeat=2)):
        faults = [(harm, ROLES[role]) for harm, role in zip(harms, roles, strict=True)]
        has_majority = not {*harms} <= {"server", "power", "cut"}
        lost = {machine for harm, machine in faults if harm not in ("server", "slow")}
        has_writer = lost != {*MACHINES[:2]}
        assert simulate(two_faults(*faults), seed) == (has_majority and has_writer), faults
