"""Real dispatchers and gateways on the fake store, and shards that say what they are told."""

import asyncio
import contextlib
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import structlog
from aiohttp.test_utils import TestClient, TestServer
from msgspec.structs import replace

from skywatch.client.events import read_events
from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.config import Config, Layout, Machine, NodeSpec, Role
from skywatch.cluster.logs import REGISTRY, shard_log
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change, Token, token_digest
from skywatch.formats.steps import Position
from skywatch.formats.tick import Bookmark, Progress, SavedTick, encode_tick
from skywatch.live.delivery import node as dispatcher
from skywatch.live.delivery.publisher import Publisher
from skywatch.live.delivery.regions import Regions
from skywatch.live.gateway.app import make_app
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.node import open_gateway
from tests.live.delivery.hosts import InProcess
from tests.live.delivery.outcomes import OPERATORS, outcome
from tests.storage.log.fake import MACHINES, World

REGIONS = Regions(OPERATORS)
WAIT_S = 30
_OUTLOOKS = ThreadPoolExecutor(2)


def make_layout(*shard_counts):
    nodes = [NodeSpec(f"dispatcher-{m}", Role.DISPATCHER, 0, m, {}) for m in MACHINES]
    return Layout(
        "cafe0123", 1, list(shard_counts), [Machine(m, "127.0.0.1", 0) for m in MACHINES], nodes
    )


def founding(layout, operators=OPERATORS):
    """Each operator's token is its name."""
    tokens = [Token(token_digest(each.id), each.id, 0.0) for each in operators]
    return Change(operators=operators, tokens=tokens, layout=layout)


async def make_node(store, layout, now, machine=None):
    registry = await StoredRegistry.open(store)
    await registry.read_through(1)
    config = Config(folder=Path("unused"), layout=layout, password="")
    spec = layout.node(f"dispatcher-{machine or store.machine}")
    return Node(config, spec, store, registry, structlog.get_logger(), now)


def make_tick(decided, successors=0, regions=REGIONS, partial=0):
    """`partial` is how many ingest nodes are behind."""
    now = decided.issued - 0.2
    until = [now + 1 if partial > count else 0.0 for count in (0, 1)]
    progress = Progress(now, decided.issued, {}, 1, Bookmark(0, 0), successors, *until)
    return SavedTick(progress, decided, regions.route(decided))


def tick_entry(decided, successors=0, regions=REGIONS):
    return encode_tick(make_tick(decided, successors, regions))


def events_of(sheet, operator, place=None, room=1 << 24):
    """Returns (kind, id, data) for what an operator is sent of a sheet of shard 0."""
    text, _ = sheet.events(operator, place or Place(make_layout(1), Position(0, [0])), room)
    return re.findall(r"event: (.*)\nid: (.*)\ndata: (.*)\n\n", bytes(text).decode())


def spelled(sheet, operator, kind):
    """All the items of one kind."""
    events = events_of(sheet, operator)
    return [item for own, _, data in events if own == kind for item in json.loads(data)]


class Shard:
    """Commits and publishes a tick every 0.1 s, as a scorer does, unless it is `paused`."""

    def __init__(self, store, writer):
        self.writer, self.paused, self.partial = writer, False, False
        self.publisher = Publisher(store.bus, writer.name, writer.last, store.machine)
        self._turn = asyncio.Lock()

    async def say(self, verdicts=(), changes=(), gone=(), **tables):
        async with self._turn:
            decided = replace(outcome(verdicts, changes, gone=gone, issued=time.time()), **tables)
            return await self.commit(make_tick(decided, partial=self.partial))

    async def commit(self, tick):
        self.publisher.add(await self.writer.append(encode_tick(tick)), tick)
        return self.writer.last

    async def run(self):
        while True:
            if not self.paused:
                await self.say()
            await asyncio.sleep(0.1)


class Rig:
    """Runs in real time, with gateways on loopback."""

    @classmethod
    @contextlib.asynccontextmanager
    async def running(cls):
        async with contextlib.AsyncExitStack() as stack:
            rig = cls()
            await rig._start(stack)
            yield rig

    async def _start(self, stack):
        self.world, self.layout, self._stack = World(0), make_layout(2), stack
        self._tasks = []
        stack.push_async_callback(self._stop)
        self.store = self.world.store("a")
        self.registry = StoredRegistry(await self.store.ledger(REGISTRY))
        await self.edit(founding(self.layout))
        logs = [await self.store.log(shard_log(0, shard)) for shard in range(2)]
        self.shards = [Shard(self.store, await log.take_over()) for log in logs]
        for stream in self.world.streams.values():
            stream.leader = "a"
        for shard in self.shards:
            await shard.say()
            shard.publishing = self.create_task(shard.publisher.run())
            self.create_task(shard.run())
        await self.start_dispatcher("a")

    async def start_dispatcher(self, machine):
        self.dispatching, self.hosts = await self._node(machine), InProcess(_OUTLOOKS.submit)
        self.dispatcher = self.create_task(dispatcher.serve(self.dispatching, self.hosts))

    def create_task(self, work):
        self._tasks.append(asyncio.create_task(work))
        return self._tasks[-1]

    async def _stop(self):
        for task in self._tasks:
            task.cancel()
        ends = await asyncio.gather(*self._tasks, return_exceptions=True)
        for end in ends:
            if isinstance(end, Exception):
                raise end

    async def _node(self, machine):
        node = await make_node(self.world.store(machine), self.layout, time.time)
        self.create_task(node.registry.follow())
        return node

    async def edit(self, change):
        await self.registry.edit(lambda _: change)

    async def set_operator(self, name, **fields):
        await self.edit(Change(operators=[replace(self.registry.operators[name], **fields)]))

    async def gateway(self, machine="a"):
        """A client of a new gateway, which sends west's token unless told otherwise."""
        gateway = await open_gateway(await self._node(machine), self)
        server = TestServer(make_app(gateway))
        client = TestClient(server, headers=bearer("west"))
        await self._stack.enter_async_context(client)
        await until(lambda: not gateway.feed.stalled() and not gateway.alerts_stalled())
        return client

    def cut_off(self, machine):
        for stream in self.world.streams.values():
            stream.leader = "a"
        self.world.isolate(machine)


def bearer(token):
    return {"Authorization": f"Bearer {token}"}


async def until(condition):
    async with asyncio.timeout(WAIT_S):
        while not condition():
            await asyncio.sleep(0.02)


class Stream:
    @classmethod
    async def open(cls, gateway, name, last=None, token="west"):
        stream = cls()
        headers = bearer(token) | ({} if last is None else {"Last-Event-ID": str(last)})
        stream.response = await gateway.get(f"/v1/{name}", headers=headers)
        assert stream.response.status == 200, await stream.response.text()
        stream.events = read_events(stream.response.content.iter_any())
        return stream

    async def next(self, *kinds, **fields):
        """The next event of one of those kinds, whose data has those fields."""
        async with asyncio.timeout(WAIT_S):
            while True:
                event = await anext(self.events)
                if event.kind in kinds and all(event.data[k] == v for k, v in fields.items()):
                    return event

    async def ended(self):
        async with asyncio.timeout(WAIT_S):
            return [event async for event in self.events]
