"""Real servers that each come back ahead in one lane, and behind in the others."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.reports import survey
from tests.storage.log.traffic import background, held, lead, supervise, until

pytestmark = pytest.mark.cluster


@asynccontextmanager
async def each_ahead_in_one(servers):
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


async def test_each_server_joins_every_lane_in_the_end_and_follows_either_peer(servers):
    async with each_ahead_in_one(servers) as (store, ledgers):
        async with background(*(supervise(servers, machine) for machine in "abc")):
            await until(lambda: sum(servers.said(m, "Reloaded server") for m in "abc") >= 2)
        await servers.healthy()
        for name, ledger in ledgers.items():
            assert (await ledger.get(2)).data == b"second"
            for machine in "abc":
                await lead(store.links, f"{name}_ledger", machine)
                await ledger.append(b"more")
                await servers.healthy()


async def test_the_administrators_word_frees_a_server_whose_peer_died_before_its_turn(servers):
    async with each_ahead_in_one(servers) as (store, ledgers):
        while not all(each and each.running for each in (await survey(servers.access)).values()):
            await asyncio.sleep(0.1)
        reports = await survey(servers.access)
        waiting = next(machine for machine in "abc" if reports[machine].withheld)
        dead = next(machine for machine in "abc" if machine != waiting)
        for ledger in ledgers.values():
            await ledger.append(b"third")
        for group, name in Disk(servers.data_dir(dead)).lanes().items() - {(META, META)}:
            end = (await (lane := NatsLane(store.links, name)).mark()).position
            for machine in (each for each in "abc" if reports[each].is_in(group)):
                await held(lane, machine, end)  # or the dead one would have the only whole copy
        servers.kill(dead)
        async with background(*map(servers.rejoin, servers.processes)):
            await asyncio.sleep(2)
            assert (await survey(servers.access))[waiting].withheld
            servers.trust(*servers.processes)
            for ledger in ledgers.values():
                assert await ledger.append(b"fourth") == 4
                assert (await ledger.get(2)).data == b"second"
        servers.start(dead)
        await servers.healthy()
