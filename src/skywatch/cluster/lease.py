"""A node's proof that its registry is current, without which it sends operators nothing.

A proof lasts `LEASE_S` from when it was asked for, and a command that ends someone's access waits
that long. So no node sends them anything that was made after the command returned.
"""

import asyncio
import math
from collections.abc import Callable
from typing import Final

from skywatch.cluster.access import LEASE_S
from skywatch.cluster.node import Node

RENEW_S: Final = 1.0


class Lease:
    def __init__(self, node: Node, newest: Callable[[], float]) -> None:
        """`newest` is the time at which the newest thing that this node could send was made."""
        self._node, self._newest = node, newest
        self._proved_at = -math.inf
        self._missed_s = 0.0
        self._renewing = asyncio.Lock()

    def held(self) -> bool:
        return self._clock() < self._proved_at + LEASE_S

    async def hold(self) -> None:
        while not self.held():
            await self.renew()

    async def renew(self) -> None:
        """Prove it afresh. Callers that arrive during one proof share the next."""
        asked_at = self._clock()
        async with self._renewing:
            if self._proved_at <= asked_at:
                began = self._clock()
                await self._node.registry.confirm()
                self._proved_at = began

    async def keep(self) -> None:
        while True:
            await self.renew()
            await asyncio.sleep(RENEW_S)

    def _clock(self) -> float:
        """A paused virtual machine's own clock stops, but what others made meanwhile shows that."""
        now = self._node.now()
        self._missed_s = max(self._missed_s, self._newest() - now)
        return now + self._missed_s
