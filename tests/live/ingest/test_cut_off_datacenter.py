"""An ingest node whose data centre is cut off from the others."""

import asyncio
import contextlib

import pytest

from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.connections import acceptor
from skywatch.live.ingest.peers import reports as peers
from skywatch.live.ingest.stance import HOPELESS_TICKS
from skywatch_feed.wire import Hello, Piece, Welcome, encode, receive
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import closed, messages
from tests.live.ingest.virtual_time import now, virtual
from tests.support.cluster import uuid_of


async def relay(rig):
    reader, writer = await asyncio.open_connection("127.0.0.1", rig.specs[0].ports["relay"])
    writer.write(encode(Hello(uuid_of("r2"), 0)))
    assert not (await receive(reader, Welcome)).refusal
    return reader, writer


@virtual
async def test_it_takes_plain_beast_onto_its_disk_and_records_it_after_a_crash():
    async with Rig(datacenters="xyz") as rig:
        reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        writer.write(messages(range(10)))
        await until(lambda: "cut off" in str(rig.nodes[0].problems()))
        await asyncio.sleep(acceptor.CLOSING_S + 1)
        held = len([*rig.nodes[0].data_dir.glob("*.parcel")])
        _, newcomer = await rig.connect("r1")
        newcomer.write(messages(range(10)))
        await until(lambda: len([*rig.nodes[0].data_dir.glob("*.parcel")]) > held)
        assert not reader.at_eof()
        await rig.crash(0)
        rig.world.cuts.clear()
        await rig.start()
        await until(lambda: rig.serials(0) == rig.serials(1) == list(range(10)))


@virtual
async def test_it_sends_relays_on_until_it_is_back():
    async with Rig(datacenters="xyz") as rig:
        reader, _writer = await relay(rig)
        rig.world.isolate("a")
        await closed(reader)
        with pytest.raises(ConnectionRefusedError):
            await relay(rig)
        rig.world.cuts.clear()
        again = None
        async with asyncio.timeout(60):
            while not again:
                await asyncio.sleep(0.1)
                with contextlib.suppress(ConnectionRefusedError):
                    again = await relay(rig)


@virtual
async def test_the_time_that_it_was_cut_off_is_no_reason_to_send_feeders_away(monkeypatch):
    monkeypatch.setattr(peers.Peers, "most_steady_ticks", 0)
    async with Rig(datacenters="xyz") as rig:
        reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        writer.write(messages(range(10)))
        await asyncio.sleep((HOPELESS_TICKS + 10) * ingest.TICK_S)
        rig.world.cuts.clear()
        await until(lambda: rig.serials(0) == list(range(10)))
        assert not reader.at_eof()


@pytest.mark.parametrize("is_alone", [False, True])
@virtual
async def test_a_machine_that_could_be_healed_keeps_its_feeders_and_takes_no_more(is_alone):
    async with Rig(machines="abcd", datacenters="xyzx") as rig:
        reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        if is_alone:
            rig.world.cuts.add(("a", "d"))
        writer.write(messages([0]))
        await until(lambda: "cut off" in str(rig.nodes[0].problems()))
        await asyncio.sleep(2)
        assert ("refusing feeders" in rig.nodes[0].problems()) == is_alone
        assert not reader.at_eof()
        rig.world.cuts.clear()


@virtual
async def test_its_log_says_that_more_is_to_come_until_a_relay_that_it_sent_on_is_back():
    async with Rig(datacenters="xyz") as rig:
        reader, _writer = await relay(rig)
        rig.world.isolate("a")
        await closed(reader)
        await asyncio.sleep(1)
        rig.world.cuts.clear()
        repaired = now()
        await until(lambda: any(each.through > repaired + 2 for each in rig.headers()), 10)
        assert rig.headers()[-1].backlog
        _, writer = await relay(rig)
        writer.write(encode(Piece(1, 0.0, messages([1]))))
        await until(lambda: not rig.headers()[-1].backlog, timeout_s=8)
