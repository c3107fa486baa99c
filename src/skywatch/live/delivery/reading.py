"""Reads what the dispatcher needs of every shard's ticks, from a position on."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Final

from skywatch.cluster.logs import shard_log
from skywatch.cluster.node import Node
from skywatch.formats.steps import Position
from skywatch.live.delivery.excerpts import DELAYED_S, Excerpt, Query
from skywatch.live.delivery.shards import ShardReader
from skywatch.storage.log import Trimmed

POSITION_STEP_S: Final = 15.0
"""With no alert to save, a position that has moved is saved this often. So a successor's alerts
wait for at most this much to be read again, which the shards' writers still have in memory."""
ABREAST_S = 3.0
"""A shard that is being caught up on waits this long after each excerpt for those further back.
Otherwise its incidents could close before the rest of their attack has opened."""


class Reading:
    """Each shard at its own pace, but all of one generation before any of the next."""

    def __init__(
        self,
        node: Node,
        position: Position,
        wait: Callable[[int, Excerpt], Awaitable[None]],
        take: Callable[[Excerpt], None],
    ) -> None:
        """Each excerpt is passed to `wait` with its shard. It is taken as `position` passes it."""
        self._node, self.position, self._wait, self._take = node, position, wait, take
        self.skips_trimmed = False
        self.skipped_to = 0.0  # when the first tick after the trimmed ones was issued
        self._reached = [0.0]  # by shard, the time of the last tick taken
        self._judged = [0.0]  # and how far its input had got by then
        self._behind: set[int] = set()  # shards that may have more ticks than have been taken
        self._took = asyncio.Event()

    @property
    def issued(self) -> float:
        """When the newest tick that has been taken was issued."""
        return max(self._reached)

    @property
    def judged(self) -> float:
        return min(self._judged)

    @property
    def through(self) -> float:
        """Every tick that was issued by this time has been taken, less any undue lag."""
        return min(*self._reached, self.judged + DELAYED_S)

    async def run(self) -> None:
        while True:
            shards = range(len(self.position.numbers))
            self._reached = [min(self._reached) for _ in shards]
            self._judged = [self.judged for _ in shards]
            self._behind = set(shards)
            async with asyncio.TaskGroup() as group:
                readers = [group.create_task(self._read_to_seal(shard)) for shard in shards]
            self.position = self.position.successor(readers[0].result())

    async def _read_to_seal(self, shard: int) -> int:
        """Returns the next generation's number of shards."""
        node, numbers = self._node, self.position.numbers
        reader = ShardReader(node.store, shard_log(self.position.generation, shard), node.machine)
        while True:
            excerpt = await self._read(reader, numbers[shard])
            await self._wait(shard, excerpt)
            numbers[shard] = excerpt.last
            self._reached[shard] = max(excerpt.watermark.issued, self._reached[shard])
            self._judged[shard] = max(excerpt.watermark.now, self._judged[shard])
            (self._behind.add if excerpt.more else self._behind.discard)(shard)
            self._took.set()
            self._take(excerpt)
            if excerpt.watermark.successors:
                return excerpt.watermark.successors
            if excerpt.more and node.now() - self._reached[shard] > DELAYED_S:
                await self._let_others_catch_up(self._reached[shard])

    async def _read(self, reader: ShardReader, after: int) -> Excerpt:
        try:
            return await reader.read(Query(after, incidents=True))
        except Trimmed as trimmed:
            if not self.skips_trimmed:
                raise
            excerpt = await self._read(reader, trimmed.first - 1)
        first = excerpt.parts[0].outcome.issued if excerpt.parts else excerpt.watermark.issued
        self.skipped_to = max(self.skipped_to, first)
        return excerpt

    async def _let_others_catch_up(self, time: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ABREAST_S):
                while any(self._reached[other] < time for other in self._behind):
                    self._took.clear()
                    await self._took.wait()
