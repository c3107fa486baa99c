"""When the votes of empty servers count, on real servers."""

import asyncio
import shutil

import pytest

from skywatch.storage.log import Store
from skywatch.testbed.storage.servers import Servers
from skywatch.testbed.storage.traffic import supervise, traffic
from skywatch.testbed.storage.waiting import background, until
from tests.storage.log.test_moving import expel, settle

pytestmark = pytest.mark.cluster


def empty(servers, machines):
    servers.kill(*machines)
    for machine in machines:
        shutil.rmtree(servers.data_dir(machine))
        (servers.folder / f"{machine}.log").unlink()


async def test_two_empty_servers_elect_neither_while_the_full_one_is_slow_to_start(servers):
    async with traffic(servers) as flow:
        await flow.write(20)
        await servers.healthy()
        servers.kill("a")
        empty(servers, "bc")
        starts = servers.times_said("a", "Starting nats-server")
        servers.start(*"abc")
        while servers.times_said("a", "Starting nats-server") == starts:
            await asyncio.sleep(0.002)
        servers.freeze("a")
        await until(lambda: all(servers.said(each, "Route connection created") for each in "bc"))
        await asyncio.sleep(12)  # the longest wait for an election is 9 s
        assert not any(servers.said(each, "metadata leader") for each in "bc")
        servers.thaw("a")
        async with background(*(supervise(servers, machine) for machine in "abc")):
            await flow.write(5)
            await servers.healthy()
            await flow.check()


async def test_nor_do_they_lead_the_lanes_that_they_were_first_meant_to(servers):
    """A running server hands on each lane's first plan. Whom that names counts empty votes."""
    async with asyncio.timeout(120), Store.connect(servers.access, "a") as store:
        ledgers = [await store.ledger(f"x{number}") for number in range(8)]
        for ledger in ledgers:
            await ledger.append(b"saved")
        await servers.healthy()
        empty(servers, "bc")
        servers.start(*"bc")
        async with background(*(supervise(servers, machine) for machine in "abc")):
            await servers.healthy()
            assert [await ledger.last() for ledger in ledgers] == [1] * 8


async def test_a_disk_may_be_lost_just_as_a_server_is_removed(tmp_path):
    with Servers(tmp_path, "abcd") as servers:
        await servers.healthy()
        async with traffic(servers) as flow:
            await flow.write(20)
            await settle(flow.store.links, "d")
            servers.kill(*"abd")
            empty(servers, "c")
            before = servers.access
            servers.access = before._replace(servers=before.servers[:3], removed={"d": 1})
            flow.store.links.learn(servers.access)
            servers.start(*"abc")
            async with background(*(supervise(servers, machine) for machine in "abc")):
                await servers.healthy()
                await expel(before, "d")
                await (await flow.store.ledger("new")).append(b"made")
                await flow.write(5)
                await flow.check()
