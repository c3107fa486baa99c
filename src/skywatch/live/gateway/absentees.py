"""Whether a machine that the cluster has given up for lost may hold receptions.

Its ingest logs go on without it, so the shards no longer miss it. But nothing shows that it holds
none: it may be cut off and still have feeders, or be dead with receptions on its disk.
"""

import asyncio
import math
from typing import Final

from skywatch.cluster.node import Node

RETURN_S: Final = 5.0
"""From its return until the shards miss its log, or are told of its backlog."""
_LOOK_S = 0.2


class Absentees:
    def __init__(self, node: Node) -> None:
        self._node = node
        # A return begins a balancing, so a gateway that starts in one may just have missed it.
        self._absent_at = node.now() if node.newest_layout.balancing else -math.inf

    def may_hold_input(self) -> bool:
        """True until every lost machine that took feeders has returned, or has been removed."""
        return self._is_any_absent() or self._node.now() < self._absent_at + RETURN_S

    async def watch(self) -> None:
        while True:
            if self._is_any_absent():
                self._absent_at = self._node.now()
            await asyncio.sleep(_LOOK_S)

    def _is_any_absent(self) -> bool:
        layout = self._node.newest_layout
        return any(map(layout.takes_feeders, layout.lost))
