"""A plain feeder whose socket fills while its node is frozen drops frames, and no node can know.

Each test stages two worlds in which the node gets the same bytes. See
journal/bugs/uneven-feeders-lose-frames.md.
"""

import asyncio
import contextlib
import socket
import time

import numpy as np

from skywatch.formats.receptions import decode_batch
from skywatch.live.ingest.connections import sweep
from skywatch.live.ingest.connections.connection import Connection
from skywatch.testbed.simulator import readsb
from tests.core.intake.streams import beast, hello, position
from tests.live.ingest.rig import Rig, until
from tests.live.ingest.virtual_time import freeze, now, run
from tests.support.cluster import uuid_of

FRAMES_PER_S, FROZEN_S = 350, 120


def second_of_frames(second):
    serials = range(second * FRAMES_PER_S, (second + 1) * FRAMES_PER_S)
    clocks = (round((5000 + serial / FRAMES_PER_S) * 12e6) for serial in serials)
    return b"".join(
        beast(position(0x4CA000 + serial % 200, serial), clock)
        for serial, clock in zip(serials, clocks, strict=True)
    )


def dial(address):
    feeder = socket.create_connection(address)
    feeder.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, readsb.SEND_BUFFER_BYTES)
    feeder.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    feeder.settimeout(0.3)  # for the kernel's delayed acknowledgements
    return feeder


def offer(feeder, data):
    """Returns the bytes that the socket took before it was full."""
    sent = 0
    with contextlib.suppress(TimeoutError):
        while sent < len(data):
            sent += feeder.send(data[sent : sent + 4096])
    return data[:sent]


async def through_a_freeze(heard):
    """Returns what the socket took of `heard`, the log's receptions and uptimes, and the waking."""
    async with Rig() as rig:
        with dial(("127.0.0.1", rig.specs[0].ports["feed"])) as feeder:
            feeder.sendall(hello(uuid_of("r0")))
            for second in range(5):
                await asyncio.sleep(1)
                feeder.sendall(second_of_frames(second))
            await until(lambda: len(rig.receptions()) == 5 * FRAMES_PER_S)
            taken = offer(feeder, heard)
            freeze(FROZEN_S)
            woke = now()
            for second in range(5 + FROZEN_S, 25 + FROZEN_S):
                await asyncio.sleep(1)
                time.sleep(0.05)  # the kernel reopens its window in real time
                feeder.sendall(second_of_frames(second))
    uptimes = [decode_batch(entry).uptimes for entry in rig.world.entries("receptions-0")]
    return taken, rig.serials(0), np.concatenate(uptimes), woke


def test_frames_that_a_feeder_drops_leave_the_same_bytes_as_an_empty_sky():
    """Safe in both: record all that came, and take the silence for no evidence of anything."""
    busy_sky = b"".join(map(second_of_frames, range(5, 5 + FROZEN_S)))
    dropping = run(through_a_freeze(busy_sky))
    emptying = run(through_a_freeze(dropping[0]))

    assert dropping[0] == emptying[0] and len(dropping[0]) < len(busy_sky)
    assert dropping[1] == emptying[1]
    for taken, serials, uptimes, woke in (dropping, emptying):
        whole = len(taken.replace(b"\x1a\x1a", b"\x1a")) // 23
        after = range((5 + FROZEN_S) * FRAMES_PER_S, (25 + FROZEN_S) * FRAMES_PER_S)
        assert sorted(serials) == [*range(5 * FRAMES_PER_S + whole), *after]
        in_freeze = (uptimes["since"] < woke) & (uptimes["through"] > woke - FROZEN_S + 1)
        assert len(uptimes) and not in_freeze.any()


def seconds_lost(*, is_wide):
    """If a frozen node wakes, and if it is killed. Until then the two worlds are the same.

    Once its socket is full, readsb drops frames for `STUCK_S`, and then feeds another node.
    """
    heard, feeders = bytes(8000 * FROZEN_S), sweep.Feeders()
    with socket.create_server(("127.0.0.1", 0)) as server, dial(server.getsockname()) as feeder:
        (accepted := server.accept()[0]).setblocking(False)
        feeders.add(connection := Connection(accepted, 0))
        if is_wide:
            feeders.hurry()
        taken = len(offer(feeder, heard))
        feeder.close()
        read = 0
        while not connection.closed:
            swept = feeders.sweep()
            read, connection.unread = read + len(swept.reads.of(0) + connection.unread), b""
    dropped_s = readsb.STUCK_S * (taken < len(heard))
    return dropped_s + (taken - read) / 8000, dropped_s + taken / 8000


def test_a_buffer_that_outlasts_a_freeze_loses_all_of_it_if_the_node_is_then_killed():
    """No size loses nothing in both worlds. The node keeps the one whose worse world is better."""
    usual, wide = seconds_lost(is_wide=False), seconds_lost(is_wide=True)

    assert wide == (0, FROZEN_S)
    assert usual[0] == readsb.STUCK_S and usual[1] < FROZEN_S / 4
