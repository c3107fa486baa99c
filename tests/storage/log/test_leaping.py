"""A server that returns finds every lane in a term that it cannot depose."""

import asyncio

import pytest

from skywatch.storage.log import Store
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import connection
from skywatch.storage.log.jetstream.system import RaftState, groups_held, raft_states
from skywatch.storage.log.server.elections import hurry_elections
from skywatch.storage.log.server.leaping import LEAP, is_due, leap_past_absentees
from skywatch.testbed.storage.waiting import background


@pytest.mark.parametrize(
    ("first", "second", "due"),
    [
        ((3, "m"), (3, "m"), ["x_a"]),
        ((3, "m"), (4, ""), []),
        ((3 + LEAP, ""), (3, "m"), []),
        ((4 + LEAP, "m"), (5, "m"), ["x_b"]),
        ((4 + LEAP, "m"), (6 + LEAP, "m"), []),
    ],
)
def test_a_lane_leaps_only_while_the_other_has_a_leader(first, second, due):
    lanes = {
        name: RaftState("m", 3, "", term, 0, 0, leader)
        for name, (term, leader) in {"x_a": first, "x_b": second}.items()
    }
    assert [name for name in lanes if is_due(name, lanes, {"x_a": 3, "x_b": 3})] == due


def test_the_lane_in_use_waits_unless_it_is_a_ledgers():
    lanes = dict.fromkeys(["x_a", "x_b", "y_ledger"], RaftState("m", 3, "", 3, 0, 0, "m"))
    left_at, busy = dict.fromkeys(lanes, 3), {"x_a", "y_ledger"}
    assert [name for name in lanes if is_due(name, lanes, left_at, busy)] == ["x_b", "y_ledger"]


@pytest.mark.cluster
async def test_each_lane_leaps_once_while_a_server_is_away_and_no_entry_is_lost(servers):
    located = (each._replace(datacenter=f"dc-{each.machine}") for each in servers.access.servers)
    access = servers.access._replace(servers=tuple(located))

    async def leaps(machine):
        async with connection(access, access.server(machine), SYSTEM) as client:
            states, _ = await raft_states(client, machine)
            groups = await groups_held(client, machine)
        return [states[group].term // LEAP for group in groups.values()]

    async with Store.connect(access, "a") as a, Store.connect(access, "b") as b:
        writer = await (log := await a.log("x")).take_over()
        await servers.healthy()
        jobs = hurry_elections, leap_past_absentees
        keepers = (job(each.links, each.links.machine) for job in jobs for each in (a, b))
        async with background(*keepers), asyncio.timeout(180):
            servers.freeze("c")
            while 0 in await leaps("a"):
                await writer.append(b"%d" % writer.last)
                await asyncio.sleep(0.2)
            servers.thaw("c")
            await servers.healthy()
        assert await leaps("c") == [1, 1]
        assert [int(each.data) async for each in log.read(1, writer.last)] == [*range(writer.last)]
