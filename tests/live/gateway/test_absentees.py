"""The status, once a machine's work has gone to others."""

import socket
import time

import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Lost, Machine, NodeSpec, Role
from skywatch.cluster.registry import Change
from tests.live.gateway.rig import Stream


@pytest.fixture
def door():
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield bound


async def lose(rig, ports):
    lost = {
        "d": Lost(Machine("d", "127.0.0.1", 0), [NodeSpec("ingest-9", Role.INGEST, 9, "d", ports)])
    }
    await rig.edit(Change(layout=replace(rig.layout, version=2, lost=lost)))
    return await Stream.open(await rig.gateway(), "verdicts")


async def stays_partial(stream, seconds):
    until = time.time() + seconds
    while (status := (await stream.next("status")).data)["time"] < until:
        assert status["partial"]


@pytest.mark.parametrize("port", ["opens", "refuses"])
async def test_a_lost_machine_keeps_it_partial_until_it_is_back(rig, door, port):
    """A dead machine's port refuses, and so does a living one's behind a firewall that resets."""
    if port == "opens":
        door.listen()
    stream = await lose(rig, {"feed": door.getsockname()[1]})
    await stays_partial(stream, 2)
    await stays_partial(await Stream.open(await rig.gateway("b"), "verdicts"), 1)

    await rig.edit(Change(layout=replace(rig.layout, version=3)))

    assert await stream.next("status", partial=False)  # from here on the shards tell


async def test_one_that_took_no_feeders_or_has_been_relieved_of_them_does_not(rig):
    assert await (await lose(rig, {})).next("status", partial=False, delayed=False)
