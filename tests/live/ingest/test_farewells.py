"""Sending feeders away over a path that is cut, with real sockets."""

import asyncio
import contextlib
import ctypes
import select
import socket
import struct
import time

import pytest

from skywatch.live.ingest.connections import Connection
from skywatch.live.ingest.farewells import LONGEST_CUT_S, Farewells
from skywatch.live.ingest.sweep import Feeders
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.test_node import messages

SO_ATTACH_FILTER, SO_DETACH_FILTER = 26, 27


@contextlib.contextmanager
def cut(link):
    """All that is sent to it is dropped."""
    code = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    try:
        link.setsockopt(
            socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(code))
        )
    except OSError as error:
        pytest.skip(f"this kernel allows no socket filter: {error}")
    yield
    link.setsockopt(socket.SOL_SOCKET, SO_DETACH_FILTER, 0)


@pytest.fixture
def after_a_cut(request):
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as feeder,
        server.accept()[0] as ours,
    ):
        feeders = Feeders()
        feeders.add(connection := Connection(ours, 0))
        farewells = Farewells(feeders)
        feeder.sendall(bytes(getattr(request, "param", 60_000)))
        time.sleep(0.3)  # until that is acknowledged, or it would be sent again
        with cut(feeder):
            time.sleep(0.6)
            farewells.owe(feeders, 0.0)
            farewells.send(0.2, refusing=True)
            assert not connection.sent_away
        yield feeder, connection, farewells


def send_until(condition, farewells, now, *, refusing):
    for _ in range(1200):
        farewells.send(now, refusing=refusing)
        if condition():
            return
        time.sleep(0.05)
    pytest.fail("it never happened")


def test_a_feeder_is_sent_away_once_its_kernel_answers_again(after_a_cut):
    feeder, _, farewells = after_a_cut
    send_until(lambda: select.select([feeder], [], [], 0)[0], farewells, 20.0, refusing=False)
    assert feeder.recv(1) == b""


@pytest.mark.parametrize("after_a_cut", [10_000], indirect=True)
def test_a_busy_feeder_is_sent_away_and_all_that_its_kernel_then_delivers_is_read(after_a_cut):
    feeder, connection, farewells = after_a_cut
    send_until(lambda: connection.sent_away, farewells, 20.0, refusing=False)
    feeder.sendall(b"held")
    feeder.close()
    assert connection.socket.makefile("rb").read() == bytes(10_000) + b"held"


@pytest.mark.parametrize("after_a_cut", [100], indirect=True)
def test_a_feeder_whose_buffer_will_not_fill_is_left_to_deliver(after_a_cut):
    _, connection, farewells = after_a_cut
    send_until(lambda: connection.unheard_s < 0.3, farewells, 20.0, refusing=False)
    farewells.send(20.0, refusing=False)
    assert not connection.sent_away


@pytest.mark.parametrize("refusing", [False, True])
def test_after_a_long_cut_it_first_delivers_and_leaves_only_if_it_must(after_a_cut, refusing):
    feeder, connection, farewells = after_a_cut
    send_until(lambda: connection.unheard_s < 0.3, farewells, LONGEST_CUT_S, refusing=refusing)
    farewells.send(LONGEST_CUT_S, refusing=refusing)
    assert not connection.sent_away
    send_until(
        lambda: feeder.send(b"x") and not farewells._owed,
        farewells,
        LONGEST_CUT_S,
        refusing=refusing,
    )
    assert connection.sent_away == refusing


@pytest.mark.xfail(reason="flap-drops-feeders-backlog", strict=True, raises=AssertionError)
@pytest.mark.parametrize("after_a_cut", [10_000], indirect=True)
def test_a_busy_feeder_with_room_in_its_buffer_is_left_to_deliver(after_a_cut):
    """Once it has hung up, a second cut makes its kernel drop all that it holds."""
    _, connection, farewells = after_a_cut
    send_until(lambda: connection.unheard_s < 0.3, farewells, 20.0, refusing=False)
    farewells.send(20.0, refusing=False)
    assert not connection.sent_away


@pytest.mark.xfail(reason="sent-on-feeder-loses", strict=True, raises=AssertionError)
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
