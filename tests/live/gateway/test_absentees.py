"""The status, once a machine's work has gone to others."""

import asyncio
import socket
import time

import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Lost, Machine, NodeSpec, Role
from skywatch.cluster.registry import Change
from skywatch.live.gateway import absentees
from tests.live.gateway.rig import Stream


@pytest.fixture
def door(monkeypatch):
    monkeypatch.setattr(absentees, "PROOF_S", 1.0)
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield bound


async def lose(rig, door):
    node = NodeSpec("ingest-9", Role.INGEST, 9, "d", {"feed": door.getsockname()[1]})
    lost = {"d": Lost(Machine("d", "127.0.0.1", 0), [node])}
    await rig.edit(Change(layout=replace(rig.layout, version=2, lost=lost)))
    return await Stream.open(await rig.gateway(), "verdicts")


async def test_a_lost_machine_that_lives_keeps_it_partial_until_it_is_back(rig, door):
    door.listen()
    stream = await lose(rig, door)
    await asyncio.sleep(2)
    door.close()
    until = time.time() + 1
    while (status := (await stream.next("status")).data)["time"] < until:
        assert status["partial"]
    await rig.edit(Change(layout=replace(rig.layout, version=3)))
    assert (await stream.next("status", partial=False)).data["time"] > until + 4


async def test_one_whose_port_refuses_does_not(rig, door):
    stream = await lose(rig, door)
    assert await stream.next("status", partial=False, delayed=False)


@pytest.mark.xfail(reason="healed-cut-says-on-time", strict=True, raises=TimeoutError)
async def test_nor_does_one_that_has_lost_its_power(rig, door, monkeypatch):
    monkeypatch.setattr(absentees, "_refuses", lambda *_: False)
    stream = await lose(rig, door)
    assert await asyncio.wait_for(stream.next("status", partial=False), 3)
