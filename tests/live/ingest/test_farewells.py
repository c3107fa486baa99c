"""Which feeders a node sends on, and which it must keep, with real sockets."""

import asyncio
import contextlib
import ctypes
import select
import socket
import struct
from itertools import accumulate

import pytest

from skywatch.live.ingest import node as ingest
from skywatch.live.ingest import stance
from skywatch.live.ingest.connections.sweep import Feeders
from skywatch.testbed.simulator import readsb
from tests.core.intake.streams import hello
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import cut_off, messages
from tests.live.ingest.virtual_time import virtual
from tests.support.cluster import uuid_of

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


@contextlib.contextmanager
def cut(link, over_bytes=0):
    """All packets that are sent to it are dropped, if they are that long."""
    program = (0x80, 0, 0, 0), (0x25, 0, 1, over_bytes), (0x06, 0, 0, 0), (0x06, 0, 0, 2**32 - 1)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in program))
    try:
        link.setsockopt(
            socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 4, ctypes.addressof(code))
        )
    except OSError as error:
        pytest.skip(f"this kernel allows no socket filter: {error}")
    yield
    link.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@virtual
async def test_an_only_plain_connection_loses_nothing_to_a_cut():
    async with Rig() as rig:
        reader, writer = await rig.connect("r0")
        rig.world.isolate("a")
        writer.write(messages([0]))
        await until(lambda: "cut off" in str(rig.nodes[0].problems()))
        await asyncio.sleep(3)
        if not reader.at_eof():  # otherwise it hears this while it dials
            writer.write(messages([1]))
        writer.close()
        rig.world.cuts.clear()
    assert rig.serials(0) == [0, 1]


async def test_a_busy_feeder_is_left_to_deliver_after_a_cut():
    """Once it has hung up, a second cut makes its kernel drop all that it holds."""
    async with Rig() as rig:
        with socket.create_connection(("127.0.0.1", rig.specs[0].ports["feed"])) as feeder:
            feeder.sendall(hello(uuid_of("r0")) + messages(range(1000)))
            await until(lambda: len(rig.serials(0)) == 1000)
            with cut(feeder):
                await cut_off(rig)
                await asyncio.sleep(4)
            rig.world.cuts.clear()
            await until(lambda: not rig.nodes[0].problems())
            await asyncio.sleep(3)
            assert not select.select([feeder], [], [], 0)[0]


@pytest.mark.parametrize(("nodes", "stalled"), [((0, 0), 0), ((0, 0), 1), ((0, 2), 0)])
@virtual
async def test_a_pair_is_parted_only_once_neither_is_stalled(nodes, stalled, monkeypatch):
    monkeypatch.setattr(ingest, "_REPORT_TICKS", 1)
    async with Rig(nodes=3, machines="aba") as rig, asyncio.timeout(60):
        links = [await rig.connect("r0", index) for index in nodes]
        for serial in range(100):
            links[1 - stalled][1].write(messages([serial]))
            await asyncio.sleep(0.05)
        assert not any(reader.at_eof() for reader, _ in links)
        while not any(reader.at_eof() for reader, _ in links):
            serial += 1
            for _, writer in links:
                writer.write(messages([serial]))
            await asyncio.sleep(0.05)
        for _, writer in links:
            writer.close()


@virtual
async def test_two_nodes_that_begin_to_refuse_together_leave_a_feeder_a_connection(monkeypatch):
    async with Rig(nodes=2) as rig:
        links = [await rig.connect("r0", index) for index in range(2)]
        for serial in range(90):
            if serial == 40:
                monkeypatch.setattr(stance, "_refuses", lambda *_: True)
            for _, writer in links:
                writer.write(messages([serial]))
            await asyncio.sleep(0.1)
        assert not all(reader.at_eof() for reader, _ in links)
        for _, writer in links:
            writer.close()


@virtual
async def test_a_node_that_is_cut_off_and_full_sends_its_feeders_on(monkeypatch):
    async with Rig() as rig:
        reader, _writer = await rig.connect("r0")
        await cut_off(rig)
        with monkeypatch.context() as patch:
            patch.setattr("skywatch.live.ingest.recording.recorder.Recorder.is_full", True)
            await until(reader.at_eof)
        rig.world.cuts.clear()


async def test_the_log_says_that_more_is_to_come_while_counterless_feeders_must_resend(monkeypatch):
    admitted, add = [], Feeders.add
    monkeypatch.setattr(Feeders, "add", lambda self, new: (admitted.append(new), add(self, new)))
    async with Rig() as rig:
        writers = [(await rig.connect(f"r{row}"))[1] for row in range(8)]
        for writer in writers:
            writer.write(messages([0]))
        await until(lambda: len(rig.receptions()) == 8 and not rig.headers()[-1].backlog)
        with contextlib.ExitStack() as cuts:
            for each in admitted[:3]:
                cuts.enter_context(cut(each.socket, over_bytes=200))
                writers[each.sender].write(messages(range(1, 20)))
                writers[each.sender].write(messages([20]))
            await until(lambda: rig.headers()[-1].backlog, timeout_s=10)
        await until(lambda: len(rig.receptions()) == 68 and not rig.headers()[-1].backlog)
        for writer in writers:
            writer.close()


@pytest.mark.parametrize("fault", ["a cut", "a freeze"])
async def test_all_that_a_feeders_full_socket_took_is_recorded(fault, monkeypatch):
    """What it refused leaves no trace: a radio that never heard those would send the same bytes."""
    admitted, add = [], Feeders.add
    monkeypatch.setattr(Feeders, "add", lambda self, new: (admitted.append(new), add(self, new)))
    async with Rig() as rig:
        with socket.create_connection(("127.0.0.1", rig.specs[0].ports["feed"])) as feeder:
            feeder.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, readsb.SEND_BUFFER_BYTES)
            feeder.sendall(hello(uuid_of("r0")))
            await until(lambda: admitted)
            feeder.setblocking(False)
            heard, taken = [messages([serial]) for serial in range(50_000)], b""
            data, blocked = b"".join(heard), contextlib.suppress(BlockingIOError)
            with cut(admitted[0].socket) if fault == "a cut" else contextlib.nullcontext(), blocked:
                while len(taken) < len(data):  # the node shares this thread
                    taken = data[: len(taken) + feeder.send(data[len(taken) :])]
            whole = sum(end <= len(taken) for end in accumulate(map(len, heard)))
            await until(lambda: len(rig.serials(0)) >= whole)
    assert sorted(rig.serials(0)) == [*range(whole)] and 0 < whole < len(heard)
