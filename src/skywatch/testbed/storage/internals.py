"""Checks of all that Skywatch assumes of JetStream's internals. Each takes three new servers."""

import asyncio
import os
import random
import shutil
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from skywatch.storage.log import Ledger, Store
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.system import lanes_held, raft_states
from skywatch.storage.log.server import files
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.elections import ask_for_votes
from skywatch.testbed.storage.servers import Servers, require
from skywatch.testbed.storage.traffic import lead, supervise, traffic
from skywatch.testbed.storage.waiting import background, until


async def reading(servers: Servers) -> None:
    """The gate reads a disk as its server does."""
    async with traffic(servers) as flow:
        await flow.write(10)
        await servers.healthy()
    servers.kill("b", "c")  # so that nothing more is written
    async with connection(servers.access, servers.access.server("a"), SYSTEM) as client:
        states, _ = await raft_states(client, "a")
        require(await lanes_held(client, "a") == {"x_a", "x_b"}, "it lists other lanes")
    disk, groups = Disk(servers.data_dir("a")), [META, "x_a", "x_b"]
    ends = {name: (state.pterm, state.pindex) for name, state in states.items()}
    require(disk.positions() == ends, "the ends of its Raft logs are misread")
    require(sorted(disk.lanes().values()) == groups, "the names of its Raft groups are misread")
    members = frozenset(files.peer_id(server.name) for server in servers.access.servers)
    of_lanes = disk.voters(states.keys() - {META})
    require({*of_lanes.values()} == {members}, "the members of its Raft groups are misread")
    servers.stop("a")
    blocks = disk.folder.glob("jetstream/*/streams/*/msgs/*.blk")
    records = b"".join(record for block in blocks for _, record in files.messages(block))
    require(all(data in records for data in flow.written), "its records are misread")
    require(disk.inspect() == [], "its sound files are taken for damaged")
    for snapshot in disk.folder.rglob("snap.*"):
        data = bytearray(snapshot.read_bytes())
        data[random.Random(0).randrange(len(data))] ^= 1
        snapshot.write_bytes(data)
    require(disk.inspect() == groups, "damage to its snapshots is not seen")


async def elections(servers: Servers) -> None:
    """The keeper's request for votes is in the servers' own wire format."""
    term = 1000
    await servers.healthy()
    async with connection(servers.access, servers.access.server("a"), SYSTEM) as client:
        await ask_for_votes(client, META, term)
        async with asyncio.timeout(30):
            while (await raft_states(client, "c"))[0][META].term <= term:
                await asyncio.sleep(0.1)
    await servers.healthy()


@asynccontextmanager
async def each_ahead_in_one(servers: Servers) -> AsyncIterator[tuple[Store, dict[str, Ledger]]]:
    """Gives a store and each machine's ledger, as the servers start."""
    old = servers.folder / "old"
    async with asyncio.timeout(300), Store.connect(servers.access, "a") as store:
        ledgers = {machine: await store.ledger(machine) for machine in "abc"}
        for ledger in ledgers.values():
            await ledger.append(b"first")
        await servers.healthy()
        for machine in "abc":
            servers.freeze(machine)
            shutil.copytree(servers.data_dir(machine), old / machine)
            servers.thaw(machine)
        for machine, ledger in ledgers.items():
            await lead(store.links, f"{machine}_ledger", machine)
            await ledger.append(b"second")
        await servers.healthy()
        servers.kill(*"abc")
        for machine in "abc":
            folder = servers.data_dir(machine)
            for group, lane in Disk(folder).lanes().items():
                if lane.endswith("_ledger") and lane != f"{machine}_ledger":
                    for part in (f"system/_js_/{group}", f"skywatch/streams/{lane}"):
                        shutil.rmtree(folder / "jetstream" / part)
                        (old / machine / "jetstream" / part).rename(folder / "jetstream" / part)

        servers.start(*"abc")
        yield store, ledgers


async def withholding(servers: Servers) -> None:
    async with each_ahead_in_one(servers) as (store, ledgers):
        async with background(*(supervise(servers, machine) for machine in "abc")):
            await until(lambda: sum(servers.said(m, "Reloaded server") for m in "abc") >= 2)
        await servers.healthy()
        for name, ledger in ledgers.items():
            require((await ledger.get(2)).data == b"second", "an old replica outvoted a newer one")
            end = (await (lane := NatsLane(store.links, f"{name}_ledger")).fence()).position
            for machine in "abc":
                # A reload may have cut its copy short. It asks again in 5 s, and finds no leader
                # if it is meanwhile being asked to lead.
                while not await lane.fetch(machine, end, 1):
                    await asyncio.sleep(0.1)
                await lead(store.links, f"{name}_ledger", machine)
                await ledger.append(b"more")
                await servers.healthy()


async def cut_after_trim(servers: Servers) -> None:
    """The trim deletes every file that the last snapshot synced, and the rest never were."""

    def inodes() -> dict[Path, int]:
        blocks = servers.folder.glob("?/jetstream/skywatch/streams/*/msgs/*.blk")
        return {block: block.stat().st_ino for block in blocks}

    async with traffic(servers) as flow:
        await flow.write(1)
        await until(lambda: not flow.store.problem())  # so that the rest goes to one lane
        await flow.write(50, size=200_000)  # Raft takes a snapshot after 8 MiB
        await servers.healthy()
        synced = {block for block in inodes() if block.stat().st_size > 200_000}
        for _ in range(80):  # as it counts them, compressed
            flow.written.append(bytes(200_000))
            await flow.writer.append(flow.written[-1])
        await flow.advance(0)
        before = inodes()
        await flow.log.trim(130)
        await until(lambda: not synced & inodes().keys())
        servers.kill(*"abc")
        for block, inode in inodes().items():
            if block.stat().st_size > 200_000:
                require(inode == before[block], "a file was rewritten, so no cut would empty it")
                os.truncate(block, 0)
                block.with_name("index.db").write_bytes(b"")  # a purge removes it for a moment
        servers.start(*"abc")
        await flow.write(1)
        read = [entry.data async for entry in flow.log.read(130, 132)]
        require(read == flow.written[129:], "entries after the trim are lost")
        await servers.healthy()
