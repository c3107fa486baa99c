"""Whether an ingest node's log is its own to write. A lost machine's is lent to a stand-in.

Such a machine may only have been cut off or paused, and then still has its feeders. It gets the log
back a few seconds after it is heard again, so they need not leave.
"""

import asyncio

from skywatch.cluster.node import Node


class Tenure:
    def __init__(self, node: Node) -> None:
        self.is_lent = False
        self._node = node
        self._loan, self._return = asyncio.Event(), asyncio.Event()
        node.registry.on_change(lambda _: self._note_layout())
        self._note_layout()

    @property
    def was_lent(self) -> bool:
        """Since `until_returned` last ended."""
        return self._loan.is_set()

    async def until_lent(self) -> None:
        await self._loan.wait()

    async def until_returned(self) -> None:
        while self.is_lent:
            await self._return.wait()
        self._loan.clear()

    def _note_layout(self) -> None:
        layout = self._node.newest_layout
        is_new = layout.version > self._node.layout.version  # a start replays the registry
        self.is_lent = is_new and self._node.spec in layout.lent_nodes
        if self.is_lent:
            self._loan.set()
            self._return.clear()
        else:
            self._return.set()
