"""Two or three whole ingest nodes, their feeders and a faulty log, on virtual time from one seed.

    SKYWATCH_SEEDS=0:200 pytest tests/live/ingest/test_simulation.py

The nodes are the product's, with their disks, receipts and reports. Only the storage servers and
TCP are stood in for. The checks see what feeders wrote and what reached a disk or a log, and
nothing of how a node works, so they hold for any way of sharing a receiver's two connections.
"""

import asyncio
import contextlib
import contextvars
import errno
import math
import random
import socket
import struct
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import count, pairwise
from unittest import mock

import numpy as np
import structlog

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.config import Config, Layout, Machine, NodeSpec, Role
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Change, Receiver, uuid_digest
from skywatch.core.intake.records import EXCESS, RECEPTION
from skywatch.formats.receptions import decode_batch, decode_header
from skywatch.live.ingest import node as ingest
from skywatch.live.ingest.connections import acceptor, ports
from skywatch.live.ingest.peers.courier import Courier
from skywatch.live.ingest.recording.holding import Holding
from skywatch.storage.log import Writer
from tests.core.intake.streams import START, beast, hello, position
from tests.live.ingest import virtual_time
from tests.live.ingest.virtual_time import now
from tests.storage.log.fake import MACHINES, World
from tests.storage.log.virtual import Process
from tests.support.cluster import uuid_of

RECEIVERS = 6
ENTRY_S = 0.2, 0.2, 0.4, 0.6  # by seed. Large clusters have 0.4, and once had 0.6.
NODE_FAULTS = "crash", "stop", "freeze", "disk"
FAULTS = *NODE_FAULTS, "cut", "one way", "server", "no majority", "no server", "slow"
_WAKING_S = 3.2  # a node that was frozen asks who may feed, and for its receipts, before it reads
_LIFE = contextvars.ContextVar("life", default=None)


class _Socket(socket.socket):
    """A Unix socket, which has none of the timers that would keep a seed from repeating."""

    link = None

    def setsockopt(self, level, *arguments):
        if level != socket.IPPROTO_TCP:
            super().setsockopt(level, *arguments)

    def getsockopt(self, level, *arguments):
        if level != socket.IPPROTO_TCP:
            return super().getsockopt(level, *arguments)
        age_ms, quiet_ms = (round(1000 * (now() - t)) for t in (self.link.opened, self.link.wrote))
        return struct.pack("44xI4xII68xQ", age_ms, quiet_ms, 0, self.link.size)[: arguments[1]]

    def accept(self):
        accepted = _Socket(fileno=self._accept()[0])
        accepted.link = (life := _LIFE.get()).unaccepted.pop(0)
        life.sockets.append(accepted)
        return accepted, ("127.0.0.1", 0)


@dataclass(eq=False)
class Life:
    """One run of a node's process."""

    process: Process | None = None
    node: Node | None = None
    listener: _Socket | None = None
    unaccepted: list = field(default_factory=list)
    sockets: list = field(default_factory=list)
    tasks: list = field(default_factory=list)
    freezes: list = field(default_factory=list)  # the start and end of each
    refusals: list = field(default_factory=list)  # the same, for when its disk takes nothing
    crashed: float = math.inf

    def may_keep_in_memory(self, written):
        """Whether what was written to it then may take over a second to be safe, or be lost."""
        is_frozen = any(start - 1 < written < end + _WAKING_S for start, end in self.freezes)
        has_no_disk = any(start - 1 < written < end for start, end in self.refusals)
        return is_frozen or has_no_disk or written > self.crashed - 1

    def may_lose(self, written):
        """A crash costs the last second in which the node could read, and keep what it read."""
        able_until = self.crashed
        spells = [(start, end + _WAKING_S) for start, end in self.freezes]
        spells += [(start, end + 1) for start, end in self.refusals]
        for start, end in sorted(spells, reverse=True):
            able_until = start if start < able_until < end else able_until
        return written > able_until - 1


@dataclass(eq=False)
class Link:
    socket: socket.socket
    life: Life
    opened: float
    wrote: float
    size: int = 0


class Cluster:
    def __init__(self, seed, folder):
        self.random, self.world = random.Random(seed), World(seed, spread=seed % 3 == 0)
        machines = MACHINES[: self.random.choice([2, 3])]
        self.specs = [
            NodeSpec(f"ingest-{i}", Role.INGEST, i, name, {"feed": i})
            for i, name in enumerate(machines)
        ]
        hosts = [Machine(name, "127.0.0.1", 0) for name in MACHINES]
        layout = Layout("test", 1, [1], hosts, self.specs)
        self.config = Config(folder=folder, layout=layout, password="")
        self.lives, self.failures = {}, []
        self.writes = defaultdict(list)  # by receiver and serial: each life that took it, and when
        self.kept = {}  # by the same: when a disk or a log first had it
        self.first_read = {}  # by the same: the earliest server time that either had for it
        self.counterless = set()  # receivers
        self.story = []
        self.is_uneven = False  # each connection stalls, redials and lacks frames, by itself
        self.receipt_s = 0.0  # by which every receipt is late
        self._harmed = set()

    def give_each_a_datacenter(self):
        """So that a node which is cut off keeps its feeders."""
        hosts = [Machine(name, "127.0.0.1", 0, f"dc-{name}") for name in MACHINES]
        layout = Layout("test", 1, [1], hosts, self.specs)
        self.config = Config(folder=self.config.folder, layout=layout, password="")

    async def enrol(self, *rows):
        rows = {i: Receiver(f"r{i}", 60, 25, 0, uuid_digest(uuid_of(f"r{i}"))) for i in rows}
        await self.edit(lambda _: Change(receivers=rows))

    async def edit(self, propose):
        with mock.patch("skywatch.cluster.access.time", mock.Mock(time=now)):
            await (await StoredRegistry.open(self.world.store("c"))).edit(propose, "root")

    def start(self, index):
        life = self.lives[index] = Life()
        context = contextvars.copy_context()
        context.run(_LIFE.set, life)
        life.process = context.run(Process, self._live(life, self.specs[index]))

    async def stop(self, index):
        life = self.lives[index]
        life.process.task.cancel()
        await asyncio.wait([life.process.task])
        await self._bury(life)

    async def crash(self, index):
        (life := self.lives[index]).crashed = now()
        life.store.dead = True
        life.process.kill()
        await self._bury(life)

    async def _bury(self, life):
        while tasks := [task for task in life.tasks if not task.done()]:
            for task in tasks:
                task.cancel()
            await asyncio.sleep(0)
        for each in life.sockets:
            each.close()

    async def _live(self, life, spec):
        """As `cluster/runtime.py` does."""
        store = life.store = self.world.store(spec.machine)
        try:
            self.config.data_dir(spec).mkdir(parents=True, exist_ok=True)
            registry = await ingest.open_registry(store, self.config, spec)
            life.node = Node(self.config, spec, store, registry, structlog.get_logger(), now)
            life.following = asyncio.create_task(registry.follow())
            await ingest.run(life.node)
        except Exception as error:
            if not store.dead:
                self.failures.append(error)

    def dial(self, row, index):
        """Returns None if that node takes no feeders."""
        life, ours = self.lives[index], socket.socket(socket.AF_UNIX)
        if not life.listener or life.listener.fileno() < 0 or life.crashed < math.inf:
            ours.close()
            return None
        ours.connect(life.listener.getsockname())
        ours.setblocking(False)
        life.unaccepted.append(link := Link(ours, life, now(), now()))
        ours.send(hello(uuid_of(f"r{row}")))
        return link

    def write(self, link, row, serial, heard):
        """Returns False if the connection has ended. As in readsb, a full socket ends it."""
        clock = round((heard - START + 5000 * (row + 1)) * 12e6) * (row not in self.counterless)
        with contextlib.suppress(OSError):
            with contextlib.suppress(BlockingIOError):
                if not link.socket.recv(1):
                    raise ConnectionError
            link.size += link.socket.send(beast(position(0x4CA000 + serial % 8, serial), clock))
            link.wrote = now()
            self.writes[row, serial].append((link.life, now()))
            return True
        link.socket.close()
        return False

    async def feed(self, row, first, path_s, rate, ends):
        """One of a receiver's connections. It tries each node in turn, from the `first`."""
        radio, heard, link, dialled = random.Random(f"{row} {rate}"), self.began, None, 0.0
        nodes = (each % len(self.specs) for each in count(first))
        line = random.Random(self.random.random()) if self.is_uneven else None
        lacks = line.choice([0, 0.01, 0.1]) if line else 0
        for serial in count():
            if (heard := heard + radio.expovariate(rate)) > ends:
                break
            await asyncio.sleep(heard + path_s - now())
            if line and line.random() < 0.1 / rate:
                await asyncio.sleep(line.choice([0.3, 1, 5]) * line.random())
            if line and link and line.random() < 0.03 / rate:
                link = link.socket.close()
            if line and line.random() < lacks:
                continue
            if not link and now() > dialled + 0.5:
                link, dialled = self.dial(row, next(nodes)), now()
            if link and not self.write(link, row, serial, heard):
                link = None
        if link:
            link.socket.close()

    async def harm(self, kind, index, lasts_s):
        world, machine = self.world, self.specs[index].machine
        others = [each for each in MACHINES if each != machine]
        if kind in NODE_FAULTS:
            if index not in self._harmed:
                self._harmed.add(index)
                self.story.append((round(now() - START, 2), kind, index, round(lasts_s, 2)))
                await self._harm_node(kind, index, lasts_s)
                self._harmed.remove(index)
            return
        self.story.append((round(now() - START, 2), kind, index, round(lasts_s, 2)))
        faults, new = {
            "cut": (world.cuts, {p for o in others for p in ((machine, o), (o, machine))}),
            "one way": (world.cuts, {(machine, others[0])}),
            "server": (world.stopped, {machine}),
            "no majority": (world.stopped, {*others}),
            "no server": (world.stopped, {*MACHINES}),
            "slow": (world.slow, {machine}),
        }[kind]
        faults |= new
        await asyncio.sleep(lasts_s)
        faults -= new

    async def _harm_node(self, kind, index, lasts_s):
        life = self.lives[index]
        if kind == "freeze":
            life.freezes.append((now(), now() + lasts_s))
            life.process.freeze()
            await asyncio.sleep(lasts_s)
            life.process.thaw()
        elif kind == "disk":
            life.refusals.append((now(), now() + lasts_s))
            await asyncio.sleep(lasts_s)
        else:
            await (self.crash if kind == "crash" else self.stop)(index)
            await asyncio.sleep(lasts_s / 4)
            self.start(index)
            await asyncio.sleep(0.01)

    async def run(self, duration_s, fault_every_s=3.0):
        """Every third receiver has one connection. It returns some time after the last repair."""
        await self.begin()
        self.began, ends, draw = now(), now() + duration_s, self.random
        async with asyncio.TaskGroup() as tasks:
            for row in range(RECEIVERS):
                rate = draw.choice([2.0, 8.0, 20.0])
                paths_s = [0.0, draw.choice([0.0, 0.05, 0.3, 1.2])][: 1 + (row % 3 > 0)]
                for place, path_s in enumerate(paths_s):
                    tasks.create_task(self.feed(row, row + place, path_s, rate, ends))
            while fault_every_s and now() < ends - 10:
                await asyncio.sleep(draw.expovariate(1 / fault_every_s))
                self.world.trouble = draw.choice([0, 0, 0.002, 0.03])
                lasts_s = draw.choice([1.5, 6, 20]) * draw.random()
                index = draw.randrange(len(self.specs))
                tasks.create_task(self.harm(draw.choice(FAULTS), index, lasts_s))
            self.world.trouble = 0
        await self.settle()

    async def begin(self):
        await self.enrol(*range(RECEIVERS))
        for index in range(len(self.specs)):
            self.start(index)
        await self.settle()

    async def settle(self):
        """Within the 20 s after a repair, and an election's 9 s."""
        await asyncio.sleep(1)
        for _ in range(28):
            await asyncio.sleep(1)
            problems = [x.node.problems() if x.node else ["starting"] for x in self.lives.values()]
            if not any(problems):
                return
        raise AssertionError(f"the nodes did not recover: {problems} {self.failures}")

    def entries(self, index):
        return self.world.entries(f"receptions-{index}")

    def receptions(self):
        entries = [entry for index in self.lives for entry in self.entries(index)]
        return np.concatenate([np.zeros(0, RECEPTION), *(decode_batch(e)[0] for e in entries)])

    def note_kept(self, receptions):
        for key, read in zip(keys_of(receptions), receptions["server_time"], strict=True):
            self.kept.setdefault(key, now())
            self.first_read[key] = min(read, self.first_read.get(key, read))

    def seconds_in_memory(self):
        """Returns how long each write took to reach a disk or a log, where a node was able."""
        waits = {}
        for key, writes in self.writes.items():
            if times := [time for life, time in writes if not life.may_keep_in_memory(time)]:
                waits[key] = self.kept.get(key, math.inf) - min(times)
        return waits

    def breaches(self):
        """Returns how the run broke each promise, if it did."""
        found, receptions = defaultdict(list), self.receptions()
        recorded = Counter(keys_of(receptions))
        for key, writes in self.writes.items():
            if not recorded[key] and not all(life.may_lose(time) for life, time in writes):
                found["lost"].append((key, writes[0][1] - START))
        judged = {*keys_of(receptions[receptions["flags"] & EXCESS == 0])}
        found["unjudged"] = [key for key in recorded if key not in judged]
        latest_first = np.sort(receptions, order="server_time")[::-1]
        logged = dict(zip(keys_of(latest_first), latest_first["server_time"], strict=True))
        found["first time lost"] = [
            k for k, at in self.first_read.items() if logged.get(k, at) > at + 0.1
        ]
        waits = self.seconds_in_memory().items()
        found["only in memory for over 1 s"] = [(key, s) for key, s in waits if s > 1]
        by_connection = Counter(zip(keys_of(receptions), receptions["connection"], strict=True))
        found["twice"] += [key for key, times in recorded.items() if times > len(self.writes[key])]
        found["twice"] += [key for key, times in by_connection.items() if times > 1]
        for index in self.lives:
            for before, after in pairwise(map(decode_header, self.entries(index))):
                follows = before.first_id + before.count == after.first_id
                if not (follows and before.through == after.since <= after.through):
                    found["out of order"].append((before, after))
        found["failed"] = self.failures
        return {name: each[:5] for name, each in found.items() if each}


def keys_of(receptions):
    serials = receptions["body"] & 0xFFFFFFFF
    return [*zip(receptions["receiver"].tolist(), serials.tolist(), strict=True)]


def _listen(_ports, _port):
    life = _LIFE.get()
    life.listener, life.unaccepted = _Socket(socket.AF_UNIX), []
    life.sockets.append(life.listener)
    life.listener.bind("")
    life.listener.listen(100)
    return life.listener


def _ignore_new_connections(_listener):
    _LIFE.get().listener = None


def _new_task(loop, job, **named):
    task = asyncio.Task(job, loop=loop, **named)
    if life := (named.get("context") or contextvars.copy_context()).get(_LIFE):
        life.tasks = [each for each in life.tasks if not each.done()] + [task]
    return task


def simulate(scenario, seed, folder):
    """Returns the cluster, once `await scenario(cluster)` has run on it."""
    cluster, hold, append = Cluster(seed, folder), Holding.hold, Writer.append

    def held(holding, number, batch):
        if any(start <= now() < end for start, end in _LIFE.get().refusals):
            raise OSError(errno.EIO, "Input/output error")
        hold(holding, number, batch)
        cluster.note_kept(batch.receptions)

    async def appended(writer, data):
        number = await append(writer, data)
        if writer.name.startswith("receptions"):
            cluster.note_kept(decode_batch(data).receptions)
        return number

    def send_late(courier, recorded, send=Courier.send):
        if not cluster.receipt_s:
            return send(courier, recorded)

        async def later():
            await asyncio.sleep(cluster.receipt_s)
            with contextlib.suppress(RuntimeError):  # its node has stopped
                send(courier, recorded)

        return asyncio.create_task(later())

    async def main():
        asyncio.get_running_loop().set_task_factory(_new_task)
        try:
            await scenario(cluster)
        finally:
            for index in cluster.lives:
                await cluster.crash(index)
                cluster.lives[index].crashed = math.inf

    ingest.warm()
    random.seed(seed)
    numbers = count()
    with (
        mock.patch.object(Holding, "hold", held),
        mock.patch.object(Courier, "send", send_late),
        mock.patch.object(Writer, "append", appended),
        mock.patch.object(ports.Ports, "_listen", _listen),
        mock.patch.object(Layout, "tick_s", ENTRY_S[seed % len(ENTRY_S)]),
        mock.patch.object(acceptor, "ignore_new_connections", _ignore_new_connections),
        mock.patch.object(acceptor, "_has_half_open", lambda *_: False),
        mock.patch("secrets.randbits", lambda _: 16 * next(numbers)),
        mock.patch("os.fsync", lambda _: None),
    ):
        virtual_time.run(main(), seed)
    for reserve in folder.rglob("reserve"):  # a sweep of seeds would leave gigabytes of them
        reserve.unlink()
    return cluster
