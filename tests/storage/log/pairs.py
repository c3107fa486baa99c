"""Every two faults on two simulated machines: `python -m tests.storage.log.pairs [SEEDS]`."""

import asyncio
import sys
from collections import Counter
from contextlib import AsyncExitStack, asynccontextmanager
from enum import IntEnum
from itertools import product

import pytest

from tests.storage.log.fake import now
from tests.storage.log.machines import Cluster, Volume
from tests.storage.log.virtual import VirtualLoop

SHAPES = (3, 3), (6, 3), (6, 5)  # machines, and replicas of a lane
SETTLED_S, PAUSE_S, RECOVERY_S = 4, 3, 30


@asynccontextmanager
async def crash(machine):
    machine.kill()
    yield
    machine.start()


@asynccontextmanager
async def crash_of_all(machine):
    machine.kill(supervisor_too=True)
    yield
    machine.start()


@asynccontextmanager
async def reboot_in_order(machine):
    await machine.stop()
    machine.reboot()
    yield
    machine.start()


@asynccontextmanager
async def stop_in_order(machine):
    await machine.stop()
    yield
    machine.start()


@asynccontextmanager
async def power_loss(machine):
    machine.reboot()
    yield
    machine.start()


@asynccontextmanager
async def pause(machine):
    machine.pause(True)
    yield
    machine.pause(False)


def _state(name):
    @asynccontextmanager
    async def fault(machine):
        setattr(machine, name, True)
        yield
        setattr(machine, name, False)

    return fault


def _other_disk(take, *, is_remounted=False):
    @asynccontextmanager
    async def fault(machine):
        machine.kill(supervisor_too=is_remounted)
        machine.volume = take(machine)
        machine.mount += 0.5 * is_remounted
        machine.cluster.forgive_what_no_disk_has()
        yield
        machine.start()

    return fault


FAULTS = {
    "crash": crash,
    "crash of all": crash_of_all,
    "reboot in order": reboot_in_order,
    "power loss": power_loss,
    "pause": pause,
    "cut": _state("is_cut"),
    "full disk": _state("is_full"),
    "slow disk": _state("is_slow"),
    "old copy": _other_disk(lambda machine: machine.earlier.copied()),
    "old snapshot": _other_disk(lambda machine: machine.earlier.snapshot(), is_remounted=True),
    "empty disk": _other_disk(lambda _: Volume()),
}
FORGETTING = "old copy", "old snapshot", "empty disk"


class Outcome(IntEnum):
    ON_TIME = 0
    RECOVERS = 1  # once the second is repaired, while the first lasts
    WAITS = 2  # for the first to be repaired


def simulate(scenario, seed, shape):
    async def main(patch):
        cluster = Cluster(seed, *shape, patch)
        async with AsyncExitStack() as stack:
            for machine in cluster.machines.values():
                stack.callback(machine.kill, supervisor_too=True)
            tasks = await stack.enter_async_context(asyncio.TaskGroup())
            working = tasks.create_task(cluster.work())
            for machine in cluster.machines.values():
                machine.start()
            await until_well(cluster)
            for machine in cluster.machines.values():
                machine.earlier = machine.volume.snapshot()
            await asyncio.sleep(cluster.random.uniform(0, SETTLED_S))
            result = await scenario(cluster)
            await until_well(cluster)
            working.cancel()
        return result

    runner = asyncio.Runner(loop_factory=lambda: VirtualLoop(seed))
    with pytest.MonkeyPatch.context() as patch, runner:
        try:
            return runner.run(main(patch))
        except ExceptionGroup as group:
            group.exceptions[0].add_note(f"{seed=}, {shape=}")
            raise group.exceptions[0] from None


async def until_well(cluster):
    """Every server is in every group, and has been written to since."""
    deadline = now() + 2 * RECOVERY_S
    while any(each.withheld != frozenset() for each in cluster.machines.values()):
        assert now() < deadline, "a server waits for good"
        await asyncio.sleep(1)
    assert await writes_within(cluster, RECOVERY_S), "a lane stays without a leader"


async def writes_within(cluster, seconds):
    began = now()
    while min(cluster.written_at.values()) <= began and now() < began + seconds:
        await asyncio.sleep(0.5)
    return min(cluster.written_at.values()) > began


def pair(first, second, apart_s=None):
    """The first lasts, but a machine with another disk is back in a moment. The second passes."""

    async def scenario(cluster):
        draw = cluster.random
        one, other = (cluster.machines[m] for m in draw.sample(cluster.members["lane-0"], 2))
        done = asyncio.Event()

        async def strike():
            async with FAULTS[first](one):
                await (asyncio.sleep(draw.uniform(0, 2)) if first in FORGETTING else done.wait())

        striking = asyncio.create_task(strike())
        await asyncio.sleep(apart_s or draw.choice([0, draw.uniform(0, 3), 6]))
        async with FAULTS[second](other):
            is_on_time = await writes_within(cluster, PAUSE_S + 2)
            await asyncio.sleep(draw.uniform(0, 3))
        is_on_time &= await writes_within(cluster, PAUSE_S + 2)
        recovers = await writes_within(cluster, RECOVERY_S)
        done.set()
        await striking
        return Outcome(0 if is_on_time and recovers else 1 if recovers else 2)

    return scenario


def outcomes(shape, seeds):
    """Returns how often each pair had each outcome."""
    return {
        faults: Counter(simulate(pair(*faults), f"{seed} {faults}", shape) for seed in seeds)
        for faults in product(FAULTS, repeat=2)
    }


async def chaos(cluster):
    """Any faults overlap. Only as many disks forget at once as the replicas allow for."""
    draw, busy, forgetful = cluster.random, set(), {}
    kinds = FAULTS | {"stop in order": stop_in_order}

    def has_caught_up(name):
        logs, owed = cluster.machines[name].volume.logs, forgetful[name]
        mine = (group for group, members in cluster.members.items() if name in members)
        return all(logs.get(group, ())[: len(owed[group])] == owed[group] for group in mine)

    async def strike(machine, fault):
        async with kinds[fault](machine):
            is_still = fault in ("reboot in order", "stop in order", "crash", "pause")
            if is_still and draw.random() < 0.7:
                machine.earlier = machine.volume.snapshot()
            await asyncio.sleep(draw.choice([0.1, 2, 8, 20]) * draw.random())
        busy.remove(machine.name)

    async with asyncio.TaskGroup() as faults:
        for _ in range(40):
            await asyncio.sleep(draw.expovariate(len(cluster.machines) / 6))
            name, fault = draw.choice([*cluster.machines]), draw.choice([*kinds])
            forgetful = {each: forgetful[each] for each in forgetful if not has_caught_up(each)}
            is_too_many = len({*forgetful, name}) > cluster.access.replicas // 2
            if name not in busy and not (fault in FORGETTING and is_too_many):
                busy.add(name)
                forgetful |= {name: {**cluster.acknowledged}} if fault in FORGETTING else {}
                faults.create_task(strike(cluster.machines[name], fault))


def main(seeds):
    for shape in SHAPES:
        found = outcomes(shape, range(seeds))
        worst = Counter(max(counts).name for counts in found.values())
        print("\n{} machines, {} replicas: {}".format(*shape, dict(worst)))
        for first in FAULTS:
            letters = ("TRW"[max(found[first, second])] for second in FAULTS)
            print(f"{first:16}", *letters)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 20)
