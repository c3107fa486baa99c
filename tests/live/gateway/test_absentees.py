"""The status, once a machine's work has gone to others."""

import asyncio
import socket
import time

import numpy as np
import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Config, Lost, Machine, NodeSpec, Role
from skywatch.cluster.registry import Change
from skywatch.live.gateway import absentees
from skywatch.live.gateway.stranded import Stranded
from skywatch.live.ingest import peers
from tests.live.gateway.rig import Stream, until


@pytest.fixture
def door(monkeypatch):
    monkeypatch.setattr(absentees, "PROOF_S", 1.0)
    with socket.socket() as bound:
        bound.bind(("127.0.0.1", 0))
        yield bound


async def lose(rig, door, *others):
    node = NodeSpec("ingest-9", Role.INGEST, 9, "d", {"feed": door.getsockname()[1]})
    lost = {"d": Lost(Machine("d", "127.0.0.1", 0), [node, *others])}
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


async def test_a_closed_feed_port_is_no_proof_while_its_storage_answers(rig, door):
    with socket.create_server(("127.0.0.1", 0)) as server:
        storage = NodeSpec("storage-d", Role.STORAGE, 3, "d", {"client": server.getsockname()[1]})
        await stays_partial(await lose(rig, door, storage), 3)


def report(ingest, sending, idle=()):
    bits = [peers.as_bits(np.array(rows, int)) for rows in (sending, [*sending, *idle])]
    return peers.Report(ingest, True, 0, bits[0], np.zeros(0), np.zeros(0), (), bits[1])


async def stays_partial(stream, seconds):
    until = time.time() + seconds
    while (status := (await stream.next("status")).data)["time"] < until:
        assert status["partial"]


@pytest.mark.parametrize("world", ["powered off", "cut off", "paused", "mended"])
async def test_a_silent_one_does_until_its_receivers_feed_others(rig, door, monkeypatch, world):
    async def report_often(ingest, sending):
        while True:
            await rig.store.bus.publish(peers.SUBJECT, peers.encode_report(report(ingest, sending)))
            await asyncio.sleep(0.2)

    answer = absentees.Answer.OPENS if world == "paused" else absentees.Answer.NONE
    monkeypatch.setattr(absentees, "_knock", lambda *_: answer)
    rig.layout.nodes.append(NodeSpec("ingest-0", Role.INGEST, 0, "a", {"feed": 1}))
    stream = await lose(rig, door)
    async with asyncio.TaskGroup() as tasks:
        before = [tasks.create_task(report_often(*each)) for each in ((9, [1, 2]), (0, [2]))]
        await stays_partial(stream, 2)
        for task in before:
            task.cancel()
        answer = absentees.Answer.REFUSES if world == "mended" else answer
        after = tasks.create_task(report_often(0, [2] if world == "cut off" else [1, 2]))
        for each in (stream, await Stream.open(await rig.gateway("b"), "verdicts")):
            if world == "powered off":
                assert await each.next("status", partial=False)
            elif each is stream or world != "mended":  # to a new one, all its ports just refuse
                await stays_partial(each, 3)
        after.cancel()


def test_only_a_working_connection_to_another_machine_accounts_for_a_receiver():
    stranded = Stranded()
    stranded.hear(report(0, [1], idle=[20]), "a", 1.0)
    stranded.hear(report(1, [1, 20]), "a", 1.1)
    stranded.hear(report(2, [], idle=[1, 20]), "b", 1.2)
    assert stranded.may_feed(0)
    stranded.hear(report(2, [1], idle=[20]), "b", 2.2)
    assert not stranded.may_feed(0)


@pytest.mark.parametrize("has_redialled", [False, True])
def test_one_that_fed_twice_and_vanishes_may_still_feed_it_unless_it_had_left(has_redialled):
    stranded = Stranded()
    stranded.hear(report(1, [1]), "b", 1.0)
    stranded.hear(report(0, [1]), "a", 1.0)
    for second in range(2, 10):
        stranded.hear(report(1, [1]), "b", second)
        stranded.hear(report(2, [1] * has_redialled), "c", second)
    assert not stranded.may_feed(0)
    stranded.hear(report(1, []), "b", 10.0)
    stranded.hear(report(2, []), "c", 10.0)
    assert stranded.may_feed(0) != has_redialled


def test_a_gateway_that_was_deaf_as_a_node_fell_silent_does_not_know_whom_it_had():
    stranded = Stranded()
    stranded.hear(report(0, [1]), "a", 1.0)
    stranded.hear(report(1, [1]), "b", 9.0)
    assert stranded.may_feed(0)


@pytest.mark.xfail(reason="healed-cut-says-on-time", strict=True, raises=AssertionError)
def test_a_receiver_that_lost_its_power_with_the_machine_is_not_waited_for():
    """The reports are the same if both live on behind a cut."""
    stranded = Stranded()
    stranded.hear(report(0, [1, 2]), "a", 1.0)
    for second in range(1, 700):
        stranded.hear(report(1, [1]), "b", second)
    assert not stranded.may_feed(0)


@pytest.mark.parametrize("meanwhile", ["nothing", "another layout", "damage"])
async def test_gateways_that_have_all_restarted_still_know_that_nobody_is_stranded(
    rig, door, monkeypatch, tmp_path, meanwhile
):
    monkeypatch.setattr(absentees, "_knock", lambda *_: absentees.Answer.NONE)
    await lose(rig, door)
    monkeypatch.setattr(absentees, "_SUBJECT", "unheard")  # by the gateway that keeps running
    monkeypatch.setattr(Config, "data_dir", lambda *_: tmp_path)
    before = absentees.Absentees(await rig._node("a"))
    for second, ingest in enumerate([9, 0, 0, 0, 0, 0], 1):
        before._stranded.hear(report(ingest, [1]), f"of {ingest}", second)
    watching = rig.create_task(before.watch())
    await until(lambda: (tmp_path / "stranded").exists() and not before.may_hold_input())
    watching.cancel()
    if meanwhile == "another layout":
        await rig.edit(Change(layout=replace(rig.registry.layout, version=4)))
    elif meanwhile == "damage":
        (tmp_path / "stranded").write_bytes((tmp_path / "stranded").read_bytes()[:-1])
    rig.create_task((after := absentees.Absentees(await rig._node("a"))).watch())
    await asyncio.sleep(4)
    await until(lambda: after.may_hold_input() == (meanwhile != "nothing"))
