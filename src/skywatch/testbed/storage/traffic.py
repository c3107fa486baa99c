"""A writer and a follower on real servers, with the checks that every fault test ends with."""

import asyncio
import random
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from itertools import pairwise

from skywatch.cluster.right_of_way import RightOfWay
from skywatch.storage.log import Log, Store, Writer
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of, hand_over
from skywatch.storage.log.server.elections import hurry_elections
from skywatch.storage.log.server.keeper import keep
from skywatch.testbed.storage.servers import Servers, require
from skywatch.testbed.storage.waiting import background, until


async def lead(links: Links, lane: str, machine: str) -> None:
    while not ((group := await group_of(links, lane)) and group.leader == machine):
        await hand_over(links, lane, machine)
        await asyncio.sleep(0.5)


class Traffic:
    def __init__(self, store: Store, log: Log, writer: Writer) -> None:
        self.store, self.log, self.writer = store, log, writer
        self.written: list[bytes] = []
        self.followed: list[bytes] = []
        self.followed_at: list[float] = []
        self._random = random.Random(0)

    async def write(self, count: int, size: int = 20_000) -> None:
        for _ in range(count):
            data = self._random.randbytes(size)
            number = await self.writer.append(data)
            require(number == len(self.written) + 1, "an entry was given the wrong number")
            self.written.append(data)

    async def flow(self) -> None:
        while True:
            await self.write(1)
            await asyncio.sleep(0.05)

    async def follow(self) -> None:
        async for entry in self.log.follow(1):
            self.followed.append(entry.data)
            self.followed_at.append(time.monotonic())

    async def advance(self, count: int = 10) -> None:
        target = len(self.written) + count
        await until(lambda: len(self.followed) >= target)

    def longest_gap_s(self, since: float) -> float:
        return max(b - a for a, b in pairwise(self.followed_at) if b >= since)

    async def check(self, machines: str = "abc") -> None:
        """Readers get all that was acknowledged, and each machine holds the same records."""
        written = list(self.written)
        read = [entry.data async for entry in self.log.read(1, len(written))]
        require(read == written, "a reader did not get what was written")
        await until(lambda: len(self.followed) >= len(written))
        require(self.followed[: len(written)] == written, "a follower did not get what was written")
        for lane in (NatsLane(self.store.links, f"{self.log.name}_{side}") for side in "ab"):
            end = (await lane.fence()).position
            first, *others = [await held(lane, machine, end) for machine in machines]
            require([at for at, _ in first] == [*range(1, end + 1)], f"{lane.name} has a gap")
            require(all(other == first for other in others), f"the replicas of {lane.name} differ")


async def held(lane: NatsLane, machine: str, end: int) -> list[tuple[int, bytes]]:
    records: list[tuple[int, bytes]] = []
    async with asyncio.timeout(30):
        while (start := records[-1][0] + 1 if records else 1) <= end:
            found = await lane.fetch(machine, start, 1000)
            records += found or []
            await asyncio.sleep(0 if found else 0.05)  # or a lost connection is never made again
    return [record for record in records if record[0] <= end]


@asynccontextmanager
async def traffic(servers: Servers, machine: str = "a") -> AsyncIterator[Traffic]:
    async with asyncio.timeout(300), Store.connect(servers.access, machine) as store:
        log = await store.log("x")
        made = Traffic(store, log, await log.take_over())
        made.writer.has_standby = True  # so that both lanes are led from other machines
        async with background(made.follow()):
            yield made


async def supervise(servers: Servers, machine: str) -> None:
    """The machine's keeper, and the restarts that it asks for."""
    witness = servers.witness(machine)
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
            if process and process.poll() is not None and witness.take_wish_for_restart():
                servers.start(machine)
