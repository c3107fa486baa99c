"""An ingest node with real sockets, on simulated storage."""

import asyncio
import contextlib
import itertools
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
import structlog

from skywatch.cluster.config import Config, Layout, Machine, NodeSpec, Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change, Receiver, Registry, uuid_digest
from skywatch.core.intake.records import RECEPTION
from skywatch.formats.receptions import decode_batch, decode_header
from skywatch.live.ingest import ending
from skywatch.live.ingest import node as ingest
from skywatch.testbed.storage.servers import free_ports
from tests.core.intake.streams import hello
from tests.live.ingest.virtual_time import now
from tests.storage.log.fake import World
from tests.support.cluster import uuid_of


async def until(condition, timeout_s=60):
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.02)


class LaggingRegistry(Registry):
    def __init__(self):
        super().__init__()
        self.unread = []  # changes that it learns of only by asking

    async def confirm(self):
        await asyncio.sleep(0.05)
        while self.unread:
            self.apply(self.unread.pop(0))


class Rig:
    def __init__(self, nodes=1, folder=None, machines="abc", datacenters=(), **options):
        ingest.warm()
        self.world, self.registry = World(0), LaggingRegistry()
        rows = {i: Receiver(f"r{i}", 60, 25, 0, uuid_digest(uuid_of(f"r{i}"))) for i in range(8)}
        self.registry.apply(Change(receivers=rows))
        ports = iter(free_ports(2 * nodes))
        self.specs = [
            NodeSpec(
                f"ingest-{i}", Role.INGEST, i, name, {"feed": next(ports), "relay": next(ports)}
            )
            for i, name in enumerate(machines[:nodes])
        ]
        places = itertools.zip_longest(dict.fromkeys(machines), datacenters)
        hosts = [Machine(name, "127.0.0.1", 0, datacenter) for name, datacenter in places]
        layout = Layout("test", 1, [1], hosts, self.specs)
        self._scratch = tempfile.TemporaryDirectory(ignore_cleanup_errors=True)
        folder = folder or Path(self._scratch.name)
        self.config = Config(folder=folder, layout=layout, password="", **options)
        self.clock_error_s = self.leapt_at = 0.0
        self.nodes, self._tasks = {}, {}

    async def __aenter__(self):
        for index in range(len(self.specs)):
            await self.start(index)
        return self

    async def __aexit__(self, *_):
        await asyncio.gather(*(self.stop(index) for index in list(self._tasks)))
        self._scratch.cleanup()  # a cancelled node's thread may still be writing there

    async def start(self, index=0, wait=True):
        store, log = self.world.store("a"), structlog.get_logger()
        node = Node(self.config, self.specs[index], store, self.registry, log, self._now)
        node.leapt_at = lambda: self.leapt_at
        self.nodes[index], self._tasks[index] = node, asyncio.create_task(ingest.run(node))
        await until(lambda: not wait or not node.problems() or self._tasks[index].done())

    async def stop(self, index=0):
        """As SIGTERM does."""
        task = self._tasks.pop(index)
        task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task

    async def failure(self, index=0):
        """Waits for the node to end by itself, and gives its error."""
        await until(self._tasks[index].done)
        return self._tasks.pop(index).exception()

    async def crash(self, index):
        """Whatever the node has not committed is gone."""
        self.nodes[index].store.dead = True
        with mock.patch.object(ending, "STOP_S", 0):
            await self.stop(index)

    async def connect(self, receiver=None, index=0):
        port = self.specs[index].ports["feed"]
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        if receiver:
            writer.write(hello(uuid_of(receiver)))
        return reader, writer

    def headers(self, index=0):
        return [decode_header(entry) for entry in self.world.entries(f"receptions-{index}")]

    def receptions(self):
        entries = [e for i in range(len(self.specs)) for e in self.world.entries(f"receptions-{i}")]
        return np.concatenate([np.zeros(0, RECEPTION), *(decode_batch(e)[0] for e in entries)])

    def serials(self, receiver):
        """Those that `position` put into this receiver's recorded messages."""
        receptions = self.receptions()
        return (receptions["body"][receptions["receiver"] == receiver] & 0xFFFFFFFF).tolist()

    def _now(self):
        return now() + self.clock_error_s
