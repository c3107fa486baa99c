"""Whether a machine that the cluster has given up for lost may still be taking feeders.

Its ingest logs go on without it, so the shards no longer miss it. But silence does not show that it
is dead: it may be cut off or paused. Only a feed port that refuses does, at the time of the loss.
"""

import asyncio
import contextlib
import math
import socket
from typing import Final

from skywatch.cluster.config import Lost
from skywatch.cluster.node import Node

PROOF_S: Final = 5.0
"""A port that refuses only later was closed by a machine that has come back, with what it took."""
RETURN_S: Final = 5.0
"""From its return until the shards miss its log, or are told of its backlog."""
_LOOK_S = 0.2


class Absentees:
    def __init__(self, node: Node) -> None:
        self._node = node
        self._stopped: set[str] = set()
        self._known: set[str] = set()
        self._returned_at = -math.inf

    def may_hold_input(self) -> bool:
        layout = self._node.newest_layout
        is_any_in_doubt = any(map(layout.takes_feeders, layout.lost.keys() - self._stopped))
        has_returned = not self._known <= layout.lost.keys()
        return is_any_in_doubt or has_returned or self._node.now() < self._returned_at + RETURN_S

    async def watch(self) -> None:
        while True:
            lost = self._node.newest_layout.lost
            if self._known - lost.keys():
                self._returned_at = self._node.now()
            new, self._known = lost.keys() - self._known, {*lost}
            self._stopped &= self._known
            await asyncio.gather(*(self._knock(lost[name]) for name in new))
            await asyncio.sleep(_LOOK_S)

    async def _knock(self, lost: Lost) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(PROOF_S):
                for port in (node.ports["feed"] for node in lost.nodes if "feed" in node.ports):
                    while not await asyncio.to_thread(_refuses, lost.machine.host, port):
                        await asyncio.sleep(_LOOK_S)
                self._stopped.add(lost.machine.name)


def _refuses(host: str, port: int) -> bool:
    """Not by asyncio, which hides a refusal if the host has several addresses."""
    try:
        socket.create_connection((host, port), PROOF_S).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False
