"""An ingest node that must end first keeps all that had reached it."""

import asyncio
import errno
import itertools
import socket
from unittest import mock

import pytest
from msgspec.structs import replace

from skywatch.cluster.config import Lost
from skywatch.cluster.registry import Change
from skywatch.live.ingest import ending
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.connections import acceptor
from skywatch.live.ingest.recording.holding import Holding
from skywatch.storage.log import Fenced
from tests.core.intake.streams import beast, hello
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import assert_chained, closed, messages
from tests.live.ingest.virtual_time import freeze, virtual
from tests.support.cluster import uuid_of


async def depose(rig):
    """As the node that stands in for a healed machine does."""
    await (await rig.world.store("b").log("receptions-0")).take_over()


@pytest.mark.parametrize("learns", ["at once", "by asking", "only after the return"])
@virtual
async def test_a_healed_machines_node_keeps_its_feeders_until_it_has_its_log_back(learns):
    async with Rig() as rig:
        layout = rig.config.layout
        lost = replace(layout, version=2, lost={"a": Lost(layout.machine("a"), rig.specs)})
        loss, comeback = Change(layout=lost), Change(layout=replace(layout, version=3))
        reader, writer = await rig.connect("r0")
        writer.write(messages([0]))
        await until(lambda: rig.serials(0))
        await depose(rig)
        rig.registry.unread = [loss, comeback] if learns == "only after the return" else [loss]
        if learns == "at once":
            await rig.registry.confirm()
        for serial in range(1, 40):
            writer.write(messages([serial]))
            await asyncio.sleep(0.1)
            if serial == 20 and rig.registry.layout is lost:
                assert rig.serials(0) == [0] and Holding(rig.nodes[0].data_dir).numbers()
                rig.registry.apply(comeback)
        assert not reader.at_eof()
        await until(lambda: not rig.nodes[0].problems())
        writer.close()
    assert sorted(rig.serials(0)) == list(range(40))
    assert_chained(rig)


@pytest.mark.parametrize("is_told_to_stop", [False, True])
@virtual
async def test_a_deposed_node_holds_all_that_its_sockets_took_in_its_pause(is_told_to_stop):
    async with Rig() as rig:
        address = "127.0.0.1", rig.specs[0].ports["feed"]
        with socket.create_connection(address) as old:
            old.sendall(hello(uuid_of("r0")))
            await until(lambda: rig.nodes[0].facts.get("feeders"))
            await depose(rig)
            old.sendall(messages(range(100)))
            with socket.create_connection(address) as new:
                new.sendall(hello(uuid_of("r1")) + messages(range(100)))
            freeze(3)
            ended = asyncio.create_task(rig.stop() if is_told_to_stop else rig.failure())
            await asyncio.sleep(1)
            old.sendall(messages([100]))  # its kernel had yet to resend this
        assert isinstance(await ended, type(None) if is_told_to_stop else Fenced)
        await rig.start()
        await until(lambda: len(rig.receptions()) == 201, timeout_s=20)
    assert (rig.serials(0), rig.serials(1)) == (list(range(101)), list(range(100)))
    assert_chained(rig)


@pytest.mark.parametrize("failing", ["_report", "_note_facts"])
@virtual
async def test_any_error_ends_a_node_only_after_its_feeders_have_left(failing):
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        errors = itertools.chain([RuntimeError("unforeseen")], itertools.repeat(None))
        with mock.patch.object(ingest._Ingest, failing, side_effect=errors):
            writer.write(messages([0]))
            await closed(reader)
            writer.write(messages([1]))  # already on its way
            writer.close()
            assert isinstance(await rig.failure(), RuntimeError)
        await rig.start()
        await until(lambda: rig.serials(0) == [0, 1], timeout_s=20)


@virtual
async def test_a_node_that_can_read_no_more_still_holds_what_it_has_read():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await depose(rig)
        writer.write(messages([0]))
        await until(lambda: "after an error" in str(rig.nodes[0].problems()))
        with mock.patch.object(ingest._Ingest, "_record", side_effect=MemoryError):
            await rig.failure()
        await rig.start()
        await until(lambda: rig.serials(0) == [0], timeout_s=20)


@virtual
async def test_a_deposed_node_does_not_end_while_its_disk_refuses(monkeypatch):
    monkeypatch.setattr(ending, "STOP_S", 0)
    async with Rig() as rig:
        with mock.patch.object(Holding, "hold", side_effect=OSError(errno.EIO, "failed")):
            reader, writer = await rig.connect("r0")
            await depose(rig)
            writer.write(messages([0]))
            await closed(reader)
            writer.close()
            ended = asyncio.create_task(rig.failure())
            await asyncio.sleep(3)
            assert not ended.done()
        await ended
        await rig.start()
        await until(lambda: rig.serials(0) == [0], timeout_s=20)


@virtual
async def test_a_stop_waits_for_a_connection_that_it_cannot_yet_accept(monkeypatch):
    monkeypatch.setattr(ending, "STOP_TICKS", 1)
    async with Rig() as rig:
        with mock.patch.object(
            acceptor, "_require_spare_files", side_effect=OSError(errno.EMFILE, "")
        ):
            _, writer = await rig.connect("r0")
            writer.write(messages([0]))
            writer.close()
            stopping = asyncio.create_task(rig.stop())
            await asyncio.sleep(2)
        await stopping
    assert rig.serials(0) == [0]


@virtual
async def test_a_stop_reads_a_backlog_for_most_of_the_supervisors_patience(monkeypatch):
    monkeypatch.setattr(ingest, "TICK_S", 0.05)
    monkeypatch.setattr(ending, "STOP_TICKS", 60)
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        stopping = asyncio.create_task(rig.stop())
        for serial in range(70):
            writer.write(beast(bytes(14)) * 800 + messages([serial]))
            await asyncio.sleep(0.1)
        writer.close()
        await stopping
    assert rig.serials(0) == list(range(70))
