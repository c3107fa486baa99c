"""A node that is stopped, or whose machine is removed, first takes in what was sent to it."""

import asyncio
import errno

import pytest
from msgspec.structs import replace

from skywatch.cluster.health import DRAINED
from skywatch.cluster.registry import Change
from skywatch.cluster.supervision.processes import INGEST_GRACE_S
from skywatch.live.ingest import ending
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.recording import parcels
from skywatch.live.ingest.recording.holding import Holding
from tests.core.intake.streams import beast
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import messages
from tests.live.ingest.virtual_time import virtual


def test_the_supervisor_outwaits_the_longest_stop():
    assert ending.STOP_READING_S + ending.LAST_COMMIT_TICKS * ingest.TICK_S < ending.STOP_S
    assert ending.STOP_S < 0.7 * INGEST_GRACE_S


async def test_a_stop_reads_a_backlog_that_the_usual_rate_would_take_a_minute_over():
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        writer.write(beast(bytes(14)) * 900_000 + messages([7]))
        writer.close()
        await rig.stop()
    assert rig.serials(0) == [7]


@virtual
async def test_a_stop_waits_for_a_backlog_that_never_fills_the_socket(monkeypatch):
    monkeypatch.setattr(ending, "STOP_TICKS", 5)
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        stopping = asyncio.create_task(rig.stop())
        for serial in range(30):
            writer.write(beast(bytes(14)) * 800 + messages([serial]))
            await asyncio.sleep(0.1)
        writer.close()
        await stopping
    assert rig.serials(0) == list(range(30))


@virtual
async def test_a_stop_waits_while_neither_the_log_nor_the_disk_has_what_was_read(monkeypatch):
    def refuse(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(Holding, "hold", refuse)
    monkeypatch.setattr(ending, "LAST_COMMIT_TICKS", 1)
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        await until(lambda: rig.nodes[0].facts.get("feeders"))
        rig.world.isolate("a")
        writer.write(messages([1]))
        writer.close()
        stopping = asyncio.create_task(rig.stop())
        await asyncio.sleep(3)
        rig.world.cuts.clear()
        await stopping
    assert rig.serials(0) == [1]


@pytest.fixture
async def backlogged(monkeypatch):
    """Its node has read 8,000 receptions, and records a few of them in each tick."""
    monkeypatch.setattr(parcels, "OLD_RECEPTIONS", 100)
    async with Rig() as rig:
        _, writer = await rig.connect("r0")
        writer.write(messages(range(8000)))
        writer.close()
        await until(lambda: any(header.backlog for header in rig.headers()))
        yield rig


async def test_a_leaver_is_drained_only_once_all_that_it_read_is_recorded(backlogged):
    rig, node = backlogged, backlogged.nodes[0]
    rig.registry.apply(Change(layout=replace(node.layout, version=2, leaving="a")))
    await until(lambda: DRAINED in node.facts, 120)
    assert len(rig.serials(0)) == 8000
    await rig.stop()
    await rig.start(wait=False)
    await until(lambda: DRAINED in rig.nodes[0].facts)
    with pytest.raises(ConnectionRefusedError):
        await rig.connect("r0")
