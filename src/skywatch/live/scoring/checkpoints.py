"""When a shard's writer saves its state. A checkpoint is replicated, so it is taken seldom."""

import asyncio
from contextlib import suppress
from typing import Final

import msgspec

from skywatch.cluster.logs import Shard
from skywatch.formats.checkpoint import Checkpoint, encode_checkpoint
from skywatch.formats.tick import Bookmark
from skywatch.live.scoring.replica import Replica
from skywatch.storage.log import Bus, Message, Store

EVERY_S: Final = 60.0
"""Of input. It bounds the work of a replay, and of a restart of both of a shard's scorers."""
FEWEST_TICKS: Final = 50
"""Running this many again costs about as much as saving a checkpoint and loading it."""
_ANSWER_S: Final = 3.0


async def save(store: Store, shard: Shard, checkpoint: Checkpoint, *, fresh: bool) -> Bookmark:
    entry = await asyncio.to_thread(encode_checkpoint, checkpoint)
    number = await (await store.ledger(shard.checkpoints)).append(entry)
    return Bookmark(checkpoint.tick, number, fresh)


async def ask_for_checkpoint(bus: Bus, shard: Shard, tick: int) -> Bookmark | None:
    """Have the writer name one at that entry or later. None if it does not answer."""
    with suppress(TimeoutError):
        answer = await bus.request(_subject(shard), msgspec.msgpack.encode(tick), _ANSWER_S)
        return msgspec.msgpack.decode(answer, type=Bookmark)
    return None


class Checkpointer:
    def __init__(self, store: Store, shard: Shard, replica: Replica) -> None:
        self._store, self._shard, self._replica = store, shard, replica
        self._period = self._period_of(replica.progress.now)
        self._request: Message | None = None
        self._wanted = 0  # the entry that it asks for
        self._taken = asyncio.Queue[Checkpoint](1)
        self._saving = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._listen())
            tasks.create_task(self._save_each())

    async def between_ticks(self) -> None:
        """Take a snapshot if one is due or asked for. It is saved in the background."""
        replica = self._replica
        if self._request and self._wanted <= replica.bookmark.tick:
            reply, self._request = self._request.reply, None
            await self._store.bus.publish(reply, msgspec.msgpack.encode(replica.bookmark))
        period = self._period_of(replica.progress.now)
        due = period > self._period and replica.number >= replica.bookmark.tick + FEWEST_TICKS
        asked = self._request and replica.bookmark.tick < self._wanted <= replica.number
        if (due or asked) and not self._saving:
            self._period, self._saving = period, True
            self._taken.put_nowait(replica.checkpoint())

    async def _listen(self) -> None:
        async with self._store.bus.subscribe(_subject(self._shard)) as requests:
            async for request in requests:
                self._request = request  # there is one standby, so it replaces any earlier one
                self._wanted = msgspec.msgpack.decode(request.data, type=int)

    async def _save_each(self) -> None:
        while True:
            checkpoint = await self._taken.get()
            self._replica.bookmark = await save(self._store, self._shard, checkpoint, fresh=False)
            self._saving = False

    def _period_of(self, now: float) -> int:
        """Shards save in turn, not all at once."""
        return int(now / EVERY_S + self._shard.index / self._shard.count)


def _subject(shard: Shard) -> str:
    return f"checkpoint.{shard.log}"
