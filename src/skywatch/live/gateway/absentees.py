"""Whether a machine that the cluster has given up for lost may still be taking feeders.

Its ingest logs go on without it, so the shards no longer miss it. But silence does not show that it
is dead: it may be cut off or paused. Ports that refuse do, at the time of the loss. If they are
silent too, it is waited for until its receivers have turned up elsewhere.
"""

import asyncio
import math
import socket
from enum import Enum, auto
from typing import Final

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


class Answer(Enum):
    """To a knock at a port."""

    OPENS = auto()
    REFUSES = auto()
    NONE = auto()


class Absentees:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._stranded = Stranded()
        self._answers: dict[str, set[Answer]] = {}  # of each lost machine's ports
        self._known: set[str] = set()
        self._returned_at = -math.inf

    def may_hold_input(self) -> bool:
        lost = self._node.newest_layout.lost
        is_any_in_doubt = any(map(self._is_in_doubt, lost.values()))
        has_returned = not self._known <= lost.keys()
        return is_any_in_doubt or has_returned or self._node.now() < self._returned_at + RETURN_S

    async def watch(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_receivers())
            tasks.create_task(self._follow_losses())

    def _is_in_doubt(self, lost: Lost) -> bool:
        answers = self._answers.get(lost.machine.name, {Answer.OPENS})
        return answers != {Answer.REFUSES} and any(
            Answer.OPENS in answers or self._stranded.may_feed(node.index)
            for node in lost.nodes
            if "feed" in node.ports
        )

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

    async def _follow_losses(self) -> None:
        while True:
            lost = self._node.newest_layout.lost
            if self._known - lost.keys():
                self._returned_at = self._node.now()
            new, self._known = lost.keys() - self._known, {*lost}
            self._answers = {name: it for name, it in self._answers.items() if name in lost}
            await asyncio.gather(*(self._call_at(lost[name]) for name in new))
            await asyncio.sleep(_LOOK_S)

    async def _call_at(self, lost: Lost) -> None:
        """At its storage too, since an ingest node that is cut off closes its own ports."""
        nodes = (node for node in lost.nodes if node.role in (Role.INGEST, Role.STORAGE))
        ports = [min(node.ports.values()) for node in nodes if node.ports]
        until, answers = uptime() + PROOF_S, {Answer.OPENS}
        while Answer.OPENS in answers and uptime() < until:
            knocks = (asyncio.to_thread(_knock, lost.machine.host, port) for port in ports)
            answers = self._answers[lost.machine.name] = {*await asyncio.gather(*knocks)}
            await asyncio.sleep(_LOOK_S)


def _knock(host: str, port: int) -> Answer:
    """Not by asyncio, which hides a refusal if the host has several addresses."""
    try:
        socket.create_connection((host, port), PROOF_S).close()
    except OSError as error:
        return Answer.REFUSES if isinstance(error, ConnectionRefusedError) else Answer.NONE
    return Answer.OPENS
