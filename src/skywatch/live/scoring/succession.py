"""Hands a shard to another engine with no wait for a checkpoint. Safety never depends on it.

A first tick must name a saved state, and saving one takes seconds. So a writer that is told to stop
goes on ticking, while its standby saves a state and then each tick that follows, all as one entry.
The takeover only has to end that entry.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable
from contextlib import aclosing, suppress
from typing import Final

import msgspec

from skywatch.cluster.logs import Shard
from skywatch.core.engine.understudy import UNJUDGED_S
from skywatch.formats.checkpoint import Checkpoint, encode_checkpoint, encode_sequel
from skywatch.formats.tick import Bookmark, Progress, decode_progress
from skywatch.storage.log import Bus, Fenced, Inbox, Log, Store

LONGEST_STAY_S: Final = 40.0
_ABSENT_S: Final = 3.0  # a standby that has taken no tick for this long is not waited for
_CURRENT_TICKS: Final = 5
_POLL_S: Final = 0.05


def offers_subject(shard: Shard) -> str:
    """A standby with another engine says here that it has taken a tick."""
    return f"understudy.{shard.log}"


def notices_subject(shard: Shard) -> str:
    """A writer that is leaving gives the tick of the last checkpoint that it will ever name."""
    return f"leaving.{shard.log}"


def is_called_for(notices: Inbox, number: int) -> bool:
    return any(number > msgspec.msgpack.decode(each.data, type=int) for each in notices.drain())


async def until_sealed(log: Log, after: int) -> None:
    """In a reshard, a writer that is told to stop goes on ticking while the new scorers start."""
    with suppress(TimeoutError):
        async with asyncio.timeout(LONGEST_STAY_S), aclosing(log.follow(after + 1)) as entries:
            async for entry in entries:
                if decode_progress(entry.data).successors:
                    return


class Departure:
    """The writer's side."""

    def __init__(self, bus: Bus, shard: Shard) -> None:
        self.has_begun = False
        self._bus, self._shard = bus, shard
        self._uptime_s, self._offered_at = asyncio.get_running_loop().time, -math.inf

    async def between_ticks(self, offers: Inbox, named: Bookmark) -> None:
        if offers.drain():
            self._offered_at = self._uptime_s()
        if self.has_begun:
            notice = msgspec.msgpack.encode(named.tick)
            await self._bus.publish(notices_subject(self._shard), notice)

    async def stay(self, is_writer: Callable[[], bool]) -> None:
        """Returns at once unless the standby has another engine."""
        self.has_begun, until = True, self._uptime_s() + LONGEST_STAY_S
        while is_writer() and self._uptime_s() < min(until, self._offered_at + _ABSENT_S):
            await asyncio.sleep(_POLL_S)


class Succession:
    """The standby's side. Close it to give the entry up."""

    def __init__(self, store: Store, shard: Shard, start: Checkpoint) -> None:
        self._tick, self._since = start.tick, start.progress.now
        self._waiting = asyncio.Queue[bytes]()  # an empty one ends them
        self._is_current = False
        self._saving = asyncio.create_task(self._save(store, shard, self._pieces(start)))

    def close(self) -> None:
        self._saving.cancel()

    @property
    def is_open(self) -> bool:
        return not self._saving.done()

    def add(self, entry: bytes) -> None:
        """The shard log's next."""
        if self.is_open:
            self._waiting.put_nowait(entry)

    def can_end_at(self, progress: Progress) -> bool:
        """Trimming needs each checkpoint that is named to be later than the one before."""
        is_later = progress.checkpoint.tick < self._tick
        is_long = self._since < progress.now - UNJUDGED_S
        return self.is_open and self._is_current and is_later and is_long

    async def end(self) -> Bookmark | None:
        """None if another checkpoint has cut it short."""
        self._waiting.put_nowait(b"")
        return await self._saving

    async def _save(
        self, store: Store, shard: Shard, pieces: AsyncIterator[bytes]
    ) -> Bookmark | None:
        with suppress(Fenced, TimeoutError):
            async with asyncio.timeout(2 * LONGEST_STAY_S):
                ledger = await store.ledger(shard.checkpoints)
                return Bookmark(self._tick, await ledger.append_pieces(pieces), fresh=True)
        return None

    async def _pieces(self, start: Checkpoint) -> AsyncIterator[bytes]:
        yield await asyncio.to_thread(encode_checkpoint, start)
        del start  # it is large
        while True:
            entries = [await self._waiting.get()]
            entries += (self._waiting.get_nowait() for _ in range(self._waiting.qsize()))
            self._is_current |= len(entries) <= _CURRENT_TICKS
            yield encode_sequel(filter(None, entries))
            if not entries[-1]:
                return
