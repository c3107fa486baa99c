"""Whether a standby dispatcher would do better than the one on duty, which may be starved.

Being late is not enough, since the shards may be. So the standby asks them itself.
"""

import asyncio
import math
from collections import deque
from contextlib import suppress
from typing import Final

from skywatch.base.packing import unpack
from skywatch.base.rhythm import sleep_in_step
from skywatch.cluster.logs import shard_log
from skywatch.cluster.node import Node
from skywatch.formats.steps import Position
from skywatch.live.delivery.excerpts import DELAYED_S, Query
from skywatch.live.delivery.heartbeat import EVERY_S, FORMAT, SUBJECT, Heartbeat
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.shards import ShardReader

UNREAD_S: Final = 1.5
"""Of ticks. A heartbeat and a tick that are just about to be followed account for one second."""
_GAINING: Final = 1.5  # times the clock's speed
_LOOKS: Final = 4
_MODEST_S: Final = 30.0  # after its own tenure, whose backlog its successor may be working off


class Outpacing:
    def __init__(self, node: Node, alerts: SavedAlerts) -> None:
        self._node, self._alerts = node, alerts
        self.is_shown, self._led_at = False, -math.inf

    async def watch(self) -> None:
        node, looks, through = self._node, deque[tuple[float, float]](maxlen=_LOOKS), math.inf
        async with node.store.bus.subscribe(SUBJECT) as inbox:
            while True:
                await sleep_in_step(EVERY_S)
                for message in inbox.drain()[-1:]:
                    through = unpack(FORMAT, message.data, Heartbeat).through
                looks.append((now := node.now(), through))
                self._led_at = now if node.facts.get("duty") == "active" else self._led_at
                (then, before), step = looks[0], self._alerts.step
                is_gaining = not 0 <= through - before < _GAINING * (now - then)
                is_late = 0 < through < now - UNREAD_S and not is_gaining
                is_due = is_late and now > self._led_at + _MODEST_S
                offered = await self._offered(step.position) if is_due and step else 0.0
                self.is_shown = offered > through + UNREAD_S

    async def _offered(self, position: Position) -> float:
        """How far this node could have got, counted as in a heartbeat. 0 if it cannot tell."""
        node, shards = self._node, range(len(position.numbers))
        logs = (shard_log(position.generation, shard) for shard in shards)
        with suppress(TimeoutError):
            async with asyncio.timeout(EVERY_S):
                reads = (ShardReader(node.store, log, node.machine).read(Query(0)) for log in logs)
                marks = [excerpt.watermark for excerpt in await asyncio.gather(*reads)]
                return min(min(mark.issued, mark.now + DELAYED_S) for mark in marks)
        return 0.0
