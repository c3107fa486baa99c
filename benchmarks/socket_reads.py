"""Cores spent reading feeders' sockets: an event loop's callbacks against periodic sweeps.

    python benchmarks/socket_reads.py [CONNECTIONS]

Each connection flushes 20 times a second, 400 bytes a time: 50 positions a second, each with six
other frames. Only the reader's CPU time is counted, and neither design parses.
"""

import asyncio
import multiprocessing
import os
import resource
import socket
import sys
import time
from functools import partial

import uvloop

from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.sweep import Feeders

FLUSH, FLUSH_S, RUN_S, ROUNDS = bytes(400), 0.05, 5.0, 3


def feed(address: tuple[str, int], count: int) -> None:
    connections = [socket.create_connection(address) for _ in range(count)]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    began = time.monotonic()
    for turn in range(round(RUN_S / FLUSH_S) * count):
        if (early_s := began + turn * FLUSH_S / count - time.monotonic()) > 0:
            time.sleep(early_s)
        connections[turn % count].sendall(FLUSH)


async def callbacks(connections: list[socket.socket], expected: int) -> None:
    chunks: list[tuple[object, float, bytes]] = []

    class Reader(asyncio.Protocol):
        def data_received(self, data: bytes) -> None:
            chunks.append((self, time.monotonic(), data))

    for connection in connections:
        await asyncio.get_running_loop().connect_accepted_socket(Reader, connection)
    while expected:
        await asyncio.sleep(0.1)
        expected -= sum(len(chunk[2]) for chunk in chunks)
        chunks.clear()


async def sweeps(every_s: float, connections: list[socket.socket], expected: int) -> None:
    feeders = Feeders()
    for receiver, connection in enumerate(connections):
        connection.setblocking(False)
        feeders.add(Connection(connection, receiver))
    while expected:
        await asyncio.sleep(every_s - time.monotonic() % every_s)
        sweep = feeders.sweep()
        expected -= sweep.reads.sizes.clip(0).sum()
        for swept in sweep.changed:
            expected, swept.unread = expected - len(swept.unread), b""
    feeders.close(feeders)


def main(count: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    Feeders().sweep()  # to compile
    designs = {"uvloop callbacks": callbacks}
    designs |= {f"sweep every {ms} ms": partial(sweeps, ms / 1000) for ms in (50, 100, 200)}
    for name, design in list(designs.items()) * ROUNDS:
        with socket.create_server(("127.0.0.1", 0), backlog=count) as listener:
            sender = multiprocessing.Process(target=feed, args=(listener.getsockname(), count))
            sender.start()
            connections = [listener.accept()[0] for _ in range(count)]
        began = time.process_time()
        uvloop.run(design(connections, round(RUN_S / FLUSH_S) * count * len(FLUSH)))
        cores = (time.process_time() - began) / RUN_S
        sender.join()
        print(f"{name:20} {cores:.3f} cores   (load {os.getloadavg()[0]:.0f})")


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 1333)
