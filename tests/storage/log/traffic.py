"""A writer and a follower on real servers, with the checks that every fault test ends with."""

import asyncio
import random
import time
from contextlib import asynccontextmanager
from itertools import pairwise

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.storage.log import Store
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.placement import group_of, hand_over
from skywatch.storage.log.server.elections import hurry_elections
from skywatch.storage.log.server.keeper import RESTART_FILE, keep


async def until(condition, timeout_s=90):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.05)


async def lead(links, lane, machine):
    while not ((group := await group_of(links, lane)) and group.leader == machine):
        await hand_over(links, lane, machine)
        await asyncio.sleep(0.5)


class Traffic:
    def __init__(self, store, log, writer):
        self.store, self.log, self.writer = store, log, writer
        self.written, self.followed, self.followed_at = [], [], []
        self._random = random.Random(0)

    async def write(self, count, size=20_000):
        for _ in range(count):
            data = self._random.randbytes(size)
            assert await self.writer.append(data) == len(self.written) + 1
            self.written.append(data)

    async def flow(self):
        while True:
            await self.write(1)
            await asyncio.sleep(0.05)

    async def follow(self):
        async for entry in self.log.follow(1):
            self.followed.append(entry.data)
            self.followed_at.append(time.monotonic())

    async def advance(self, count=10):
        target = len(self.written) + count
        await until(lambda: len(self.followed) >= target)

    def longest_gap_s(self, since):
        return max(b - a for a, b in pairwise(self.followed_at) if b >= since)

    async def check(self, machines="abc"):
        """Readers get all that was acknowledged, and each machine holds the same records."""
        written = list(self.written)
        assert [entry.data async for entry in self.log.read(1, len(written))] == written
        await until(lambda: len(self.followed) >= len(written))
        assert self.followed[: len(written)] == written
        for lane in (NatsLane(self.store.links, f"{self.log.name}_{side}") for side in "ab"):
            end = (await lane.mark()).position
            first, *others = [await held(lane, machine, end) for machine in machines]
            assert [position for position, _ in first] == list(range(1, end + 1))
            assert all(other == first for other in others)


async def held(lane, machine, end):
    records = []
    async with asyncio.timeout(30):
        while (start := records[-1][0] + 1 if records else 1) <= end:
            records += await lane.fetch(machine, start, 1000) or []
    return [record for record in records if record[0] <= end]


@asynccontextmanager
async def background(*works):
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(work) for work in works]
        yield
        for task in tasks:
            task.cancel()


@asynccontextmanager
async def traffic(servers, machine="a"):
    async with asyncio.timeout(300), Store.connect(servers.access, machine) as store:
        log = await store.log("x")
        made = Traffic(store, log, await log.take_over())
        made.writer.has_standby = True  # so that both lanes are led from other machines
        async with background(made.follow()):
            yield made


async def supervise(servers, machine):
    """The machine's keeper, and the restarts that it asks for."""
    wanted = servers.data_dir(machine) / RESTART_FILE
    async with (
        Store.connect(servers.access, machine) as store,
        background(
            keep(store, machine, servers.data_dir(machine), RightOfWay().give),
            hurry_elections(store.links, machine),
        ),
    ):
        while True:
            await asyncio.sleep(0.1)
            process = servers.processes.get(machine)
            if process and process.poll() is not None and wanted.exists():
                wanted.unlink()
                servers.start(machine)
