"""Real servers that each come back ahead in one lane, and behind in the others."""

import asyncio
import shutil

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.server.disk import Disk
from tests.storage.log.traffic import background, lead, supervise, until

pytestmark = pytest.mark.cluster


async def test_each_server_joins_every_lane_in_the_end_and_follows_either_peer(servers):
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
        async with background(*(supervise(servers, machine) for machine in "abc")):
            await until(lambda: sum(servers.said(m, "Reloaded server") for m in "abc") >= 2)
        await servers.healthy()
        for name, ledger in ledgers.items():
            assert (await ledger.get(2)).data == b"second"
            for machine in "abc":
                await lead(store.links, f"{name}_ledger", machine)
                await ledger.append(b"more")
                await servers.healthy()
