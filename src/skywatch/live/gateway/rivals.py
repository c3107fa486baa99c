"""A gateway that cannot keep up with the logs, while another can, ends its streams.

It still sends signs of life, so its clients would otherwise stay, and it would owe them all a
backlog at once when it recovered. A client that reconnects to it loses nothing. Where no gateway
is ahead, or none can be reached, streams stay open, since moving them would only add work.

A gateway on a machine that the keepers call slow need not wait or ask: they have compared already.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from typing import Final

from skywatch.cluster.config import Role
from skywatch.cluster.health import MachineStatus
from skywatch.cluster.node import Node
from skywatch.cluster.right_of_way import LATE_S
from skywatch.cluster.supervision.peers import Supervisors

BEHIND_S: Final = 3.0
LOOK_S: Final = 0.5
PATIENCE_LOOKS: Final = 10
"""Counted in looks, not seconds, so that a gateway that was frozen gets time to catch up."""


class Rivals:
    def __init__(self) -> None:
        self.send_offs = 0  # a stream ends when this changes

    async def watch(self, node: Node, lag_s: Callable[[], float]) -> None:
        lags_s = deque[float](maxlen=PATIENCE_LOOKS)
        while True:
            await asyncio.sleep(LOOK_S)
            lags_s.append(lag_s())
            node.facts["lag_s"] = round(lags_s[-1], 1)
            if len(lags_s) < PATIENCE_LOOKS:
                continue
            slow = node.store.bus.slow and lags_s[-1] > LATE_S
            if not slow and (min(lags_s) < BEHIND_S or lags_s[-1] < lags_s[0]):
                continue
            if slow or await least_lag_s(node) < lags_s[-1] - BEHIND_S:
                node.log.warning("ending streams", lag_s=node.facts["lag_s"], slow_machine=slow)
                self.send_offs += 1
            lags_s.clear()


async def least_lag_s(node: Node) -> float:
    """Of other machines' gateways. Not asked on the bus, which a slow link clogs with the logs."""
    if not node.config.tls:  # the whole cluster is on this machine
        return math.inf
    layout = node.newest_layout
    others = {each.machine for each in layout.with_role(Role.GATEWAY)} - {node.machine}
    async with Supervisors.open(node.config) as peers:
        asked = (peers.ask_machine(layout.machine(m), "/machine", MachineStatus) for m in others)
        statuses = [each for m in await asyncio.gather(*asked) if m for each in m.nodes]
    lags_s = (each.facts.get("lag_s", math.inf) for each in statuses if each.role == Role.GATEWAY)
    return min(map(float, lags_s), default=math.inf)
