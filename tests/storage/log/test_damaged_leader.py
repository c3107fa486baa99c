"""Real servers, where a damaged replica and a stale one are a majority without the whole one."""

import asyncio
import os
from contextlib import suppress

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.records import decode
from skywatch.storage.log.server import files
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.gate import pass_gate
from skywatch.testbed.storage.servers import CheckFailed
from skywatch.testbed.storage.traffic import held, lead, supervise
from skywatch.testbed.storage.waiting import background, until

pytestmark = pytest.mark.cluster
LANE = "alerts_ledger"
BLOCK_ENTRIES = 9  # which is also about how far apart Raft's snapshots are


async def save(ledger, saved, count):
    for _ in range(count):
        data = os.urandom(900_000)
        saved[await ledger.append(data)] = data


async def lacking(store, saved):
    """Returns the entries that each machine lacks."""
    lane, found = NatsLane(store.links, LANE), {}
    end = (await lane.fence()).position
    for machine in "abc":
        records = (decode(raw) for _, raw in await held(lane, machine, end))
        kept = {record.number: record.data for record in records if not record.is_fence}
        found[machine] = [number for number, data in saved.items() if kept.get(number) != data]
    return found


@pytest.mark.parametrize(
    "lost", [slice(1), slice(1, 2), slice(2, None)], ids=["oldest", "middle", "newest"]
)
async def test_a_replica_that_lost_blocks_never_makes_the_whole_one_drop_them(servers, lost):
    saved = {}
    async with asyncio.timeout(240), Store.connect(servers.access, "a") as store:
        ledger = await store.ledger("alerts")
        await save(ledger, saved, 1)
        await servers.healthy()
        servers.kill("a")
        await save(ledger, saved, 4 * BLOCK_ENTRIES)
        disks = [Disk(servers.data_dir(machine)) for machine in "bc"]
        await asyncio.sleep(1)
        await until(lambda: disks[0].positions() == disks[1].positions())
        servers.kill("b", "c")
        for block in files.blocks(disks[0].folder / "jetstream/skywatch/streams" / LANE)[lost]:
            block.unlink()

        async with background(*(supervise(servers, machine) for machine in "abc")):
            servers.start("a", "b")
            async with asyncio.timeout(60):
                while not all(store.links.all[machine].linked for machine in "ab"):
                    await pass_gate(servers.access, "c", disks[1])
                    await asyncio.sleep(0.05)  # so c answers, and then stays away
            with suppress(TimeoutError):
                await asyncio.wait_for(save(ledger, saved, 3 * BLOCK_ENTRIES), 20)
            servers.start("c")
            await save(ledger, saved, 1)
            with suppress(CheckFailed):
                await servers.healthy(60)
            assert await lacking(store, saved) == {"a": [], "b": [], "c": []}


async def test_a_damaged_replica_that_alone_has_the_last_entry_hands_it_on(servers):
    saved, disk = {}, Disk(servers.data_dir("b"))
    async with asyncio.timeout(240), Store.connect(servers.access, "a") as store:
        await save(ledger := await store.ledger("alerts"), saved, 2 * BLOCK_ENTRIES)
        await lead(store.links, LANE, "b")
        await servers.healthy()
        servers.kill("c")
        await save(ledger, saved, 1)
        servers.kill("a")
        (group,) = (group for group, lane in disk.lanes().items() if lane == LANE)
        before = disk.positions()[group]
        async with background(NatsLane(store.links, LANE).fence()):
            await until(lambda: disk.positions()[group] > before)
        servers.kill("b")
        files.blocks(disk.folder / "jetstream/skywatch/streams" / LANE)[0].unlink()

        async with background(*(supervise(servers, machine) for machine in "abc")):
            servers.start("a", "b", "c")
            await save(ledger, saved, 1)
            await servers.healthy()
            assert await lacking(store, saved) == {"a": [], "b": [], "c": []}


async def test_a_replica_that_is_found_damaged_gives_up_the_lead_while_another_is_away(servers):
    saved = {}
    async with (
        asyncio.timeout(240),
        Store.connect(servers.access, "a") as store,
        background(*(supervise(servers, machine) for machine in "abc")),
    ):
        await save(ledger := await store.ledger("alerts"), saved, 3)
        await lead(store.links, LANE, "b")
        await servers.healthy()
        servers.freeze("c")
        await save(ledger, saved, 3 * BLOCK_ENTRIES)
        for machine in "ab":
            Disk(servers.data_dir(machine)).note_damage(LANE)
        while not await is_stuck(ledger):
            pass
        servers.thaw("c")
        await asyncio.sleep(15)  # c would have to copy the lane, and so drop what they lack
        assert await is_stuck(ledger)
        servers.trust("a")
        await save(ledger, saved, 1)


@pytest.mark.parametrize("is_trimmed", [False, True])
async def test_with_a_server_away_a_keeper_notices_records_that_go_untrimmed(servers, is_trimmed):
    disk = Disk(servers.data_dir("a"))
    async with (
        asyncio.timeout(120),
        Store.connect(servers.access, "a") as store,
        background(supervise(servers, "a")),
    ):
        await save(ledger := await store.ledger("alerts"), {}, 5)
        await servers.healthy()  # so its scrub is over
        await (ledger.trim(4) if is_trimmed else NatsLane(store.links, LANE).purge(6))
        servers.kill("c")
        with suppress(TimeoutError):
            await asyncio.wait_for(until(disk.damaged), 25 if is_trimmed else 100)
        assert disk.damaged() == ([] if is_trimmed else [LANE])


async def test_a_keeper_also_notices_them_just_after_a_server_has_returned(servers):
    disk = Disk(servers.data_dir("a"))
    async with (
        asyncio.timeout(180),
        Store.connect(servers.access, "a") as store,
        background(supervise(servers, "a")),
    ):
        await save(await store.ledger("alerts"), {}, 5)
        await servers.healthy()
        servers.freeze("c")
        await until(lambda: not store.links.all["c"].linked)
        servers.thaw("c")
        await until(lambda: store.links.is_calm)
        await servers.healthy()
        await asyncio.sleep(5)  # so that the keeper's own links are calm too
        await NatsLane(store.links, LANE).purge(6)
        await until(disk.damaged)


async def is_stuck(ledger):
    with suppress(TimeoutError):
        await asyncio.wait_for(ledger.last(), 12)  # longer than an election
        await asyncio.sleep(0.5)
        return False
    return True
