"""Real servers that each come back ahead in one lane, and behind in the others."""

import asyncio

import psutil
import pytest

from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.placement import group_of
from skywatch.storage.log.server.admission import CANDIDACY
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.reloading import reconfigure
from skywatch.storage.log.server.reports import survey
from skywatch.storage.log.server.withholding import free_all_but, withhold
from skywatch.storage.log.store import Store
from skywatch.testbed.storage.internals import each_ahead_in_one, withholding
from skywatch.testbed.storage.traffic import held, lead
from skywatch.testbed.storage.waiting import background

pytestmark = pytest.mark.cluster


async def test_each_server_joins_every_lane_in_the_end_and_follows_either_peer(servers):
    await withholding(servers)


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
            end = (await (lane := NatsLane(store.links, name)).fence()).position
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


async def test_a_server_that_joins_its_lanes_one_by_one_hears_either_leader_in_each(servers):
    async def report():
        while not (found := (await survey(servers.access))["c"]):
            await asyncio.sleep(0.1)
        return found

    async with asyncio.timeout(120), Store.connect(servers.access, "a") as store:
        ledgers = {f"{name}_ledger": await store.ledger(name) for name in "wxyz"}
        await servers.healthy()
        groups = {lane: group for group, lane in Disk(servers.data_dir("c")).lanes().items()}
        kept = {groups[lane] for lane in ledgers}
        for lane, leader in zip(ledgers, "abab", strict=True):
            await lead(store.links, lane, leader)
        server = psutil.Process(servers.processes["c"].pid)
        reconfigure(server, lambda config: withhold(config, kept))
        while (await report()).withheld != kept:
            await asyncio.sleep(0.1)

        for name, ledger in ledgers.items():
            made = servers.times_said("c", "Route connection created")
            kept.remove(groups[name])
            while (await report()).withheld != kept:  # as if it had three keepers
                await asyncio.gather(
                    *(free_all_but(kept, servers.access, "c", server) for _ in "123")
                )
            await ledger.append(b"news")
            await held(lane := NatsLane(store.links, name), "c", (await lane.fence()).position)
            assert servers.times_said("c", "Route connection created") > made
        await servers.healthy()


async def test_two_replicas_that_only_vote_elect_the_third_and_never_each_other(servers):
    async def withheld(machine):
        return (report := (await survey(servers.access))[machine]) and report.withheld

    async def step(kept, *machines):
        for machine in machines:
            while await withheld(machine) != kept:
                await free_all_but(kept, servers.access, machine, processes[machine])

    async def shut_out(*machines):
        for machine in machines:
            reconfigure(processes[machine], lambda config: withhold(config, {group}))
            while await withheld(machine) != {group}:
                await asyncio.sleep(0.1)

    async with asyncio.timeout(200), Store.connect(servers.access, "a") as store:
        await (ledger := await store.ledger("x")).append(b"first")
        await servers.healthy()
        await lead(store.links, "x_ledger", "a")
        (group,) = Disk(servers.data_dir("a")).lanes().keys() - {META}
        processes = {name: psutil.Process(each.pid) for name, each in servers.processes.items()}
        await shut_out("b", "c", "a")
        await step({CANDIDACY + group}, "b", "c")
        appending = asyncio.create_task(ledger.append(b"second"))
        await asyncio.sleep(20)  # two elections
        assert not appending.done()
        await step(set(), "a")
        assert await appending == 2
        assert (await group_of(store.links, "x_ledger")).leader == "a"
        await step(set(), "b", "c")
        await lead(store.links, "x_ledger", "b")
