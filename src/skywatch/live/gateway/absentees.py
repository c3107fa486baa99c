"""Whether a machine that the cluster has given up for lost may still be taking feeders.

Its ingest logs go on without it, so the shards no longer miss it. But silence does not show that it
is dead: it may be cut off or paused. Ports that refuse do, at the time of the loss. If they are
silent too, it is dead if they still are once its receivers have turned up elsewhere.
"""

import asyncio
import contextlib
import math
import socket
from enum import Enum, auto
from pathlib import Path
from typing import Final
from zlib import crc32

from skywatch.base.private import write_private
from skywatch.cluster.clock import uptime
from skywatch.cluster.config import Lost, Role
from skywatch.cluster.node import Node
from skywatch.live.gateway.stranded import Stranded
from skywatch.live.ingest import peers

PROOF_S: Final = 5.0
"""A port that refuses only later was closed by a machine that has come back, with what it took."""
RETURN_S: Final = 5.0
"""From its return until the shards miss its log, or are told of its backlog."""
_LOOK_S = 0.2
_TELL_S = 1.0
_SUBJECT = "gateways.stranded.1"
_FILE = "stranded"


class Answer(Enum):
    """To a knock at a port."""

    OPENS = auto()
    REFUSES = auto()
    NONE = auto()


class Absentees:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._stranded = Stranded()
        self._inquests: dict[str, asyncio.Task[None]] = {}  # by lost machine
        self._dead: set[str] = set()
        self._returned_at = -math.inf

    def may_hold_input(self) -> bool:
        layout = self._node.newest_layout
        is_any_in_doubt = any(map(layout.takes_feeders, layout.lost.keys() - self._dead))
        has_returned = not self._inquests.keys() <= layout.lost.keys()
        return is_any_in_doubt or has_returned or self._node.now() < self._returned_at + RETURN_S

    async def watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_receivers())
            if folder := self._node.config.data_dir(self._node.spec):
                tasks.create_task(self._remember(folder / _FILE))
            while True:
                lost = self._node.newest_layout.lost
                for name in self._inquests.keys() - lost.keys():
                    self._inquests.pop(name).cancel()
                    self._dead.discard(name)
                    self._returned_at = self._node.now()
                for name in lost.keys() - self._inquests.keys():
                    self._inquests[name] = tasks.create_task(self._prove_dead(lost[name]))
                await asyncio.sleep(_LOOK_S)

    async def _follow_receivers(self) -> None:
        bus, stranded = self._node.store.bus, self._stranded
        async with bus.subscribe(peers.SUBJECT) as reports, bus.subscribe(_SUBJECT) as told:
            while True:
                await asyncio.sleep(_TELL_S)
                nodes = self._node.newest_layout.with_role(Role.INGEST)
                machines = {node.index: node.machine for node in nodes}
                for report in (peers.decode_report(each.data) for each in reports.drain()):
                    stranded.hear(report, machines.get(report.ingest, ""), uptime())
                for message in told.drain():
                    stranded.learn(message.data)
                if news := stranded.tell():
                    await bus.publish(_SUBJECT, news)

    async def _remember(self, path: Path) -> None:
        """For when all gateways restart together. Under any other layout the file proves nothing,
        since the machine may have been back meanwhile."""
        saved = None
        await self._node.registry.confirm()
        await asyncio.sleep(2 * _TELL_S)  # a gateway that kept running knows better
        with contextlib.suppress(OSError):
            saved = await asyncio.to_thread(path.read_bytes)
            if saved == self._sealed(told := saved.partition(b"\n")[2]):
                self._stranded.learn(told)
        while True:
            lent = self._node.newest_layout.lent_nodes
            news = self._stranded.tell({node.index for node in lent if "feed" in node.ports})
            if news and (sealed := self._sealed(news)) != saved:
                with contextlib.suppress(OSError):
                    await asyncio.to_thread(write_private, path, sealed)
                    saved = sealed
            await asyncio.sleep(_TELL_S)

    def _sealed(self, told: bytes) -> bytes:
        return b"stranded/1 %d %x\n" % (self._node.newest_layout.version, crc32(told)) + told

    async def _prove_dead(self, lost: Lost) -> None:
        """One that comes back sends its feeders on too, some seconds before the layout has it."""
        until = uptime() + PROOF_S
        while Answer.OPENS in (answers := await _call_at(lost)):
            if uptime() > until:
                return
            await asyncio.sleep(_LOOK_S)
        name, ingests = lost.machine.name, [n.index for n in lost.nodes if "feed" in n.ports]
        if Answer.NONE not in answers:
            self._dead.add(name)
            return
        while True:
            while any(map(self._stranded.may_feed, ingests)):
                await asyncio.sleep(_LOOK_S)
            if await _call_at(lost) != answers:
                return
            while not any(map(self._stranded.may_feed, ingests)):
                self._dead.add(name)
                await asyncio.sleep(_LOOK_S)
            self._dead.discard(name)


async def _call_at(lost: Lost) -> set[Answer]:
    """At its storage too, since an ingest node that is cut off closes its own ports."""
    nodes = (node for node in lost.nodes if node.role in (Role.INGEST, Role.STORAGE))
    ports = (min(node.ports.values()) for node in nodes if node.ports)
    knocks = (asyncio.to_thread(_knock, lost.machine.host, port) for port in ports)
    return {*await asyncio.gather(*knocks)}


def _knock(host: str, port: int) -> Answer:
    """Not by asyncio, which hides a refusal if the host has several addresses."""
    try:
        socket.create_connection((host, port), PROOF_S).close()
    except OSError as error:
        return Answer.REFUSES if isinstance(error, ConnectionRefusedError) else Answer.NONE
    return Answer.OPENS
