"""When and where a shard's writer saves its state.

A replicated checkpoint is written six times over, so it is taken seldom. In between, the writer
saves to its own disk, which only shortens a restart of both scorers, and may be lost or stale.
"""

import asyncio
import struct
from collections.abc import Iterator
from contextlib import aclosing, contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Final

import msgspec
import xxhash

from skywatch.base.errors import FormatError
from skywatch.base.heap import give_memory_back
from skywatch.base.private import sync
from skywatch.cluster.logs import Shard
from skywatch.formats.checkpoint import (
    Checkpoint,
    decode_checkpoint,
    encode_checkpoint,
    encode_in_pieces,
)
from skywatch.formats.tick import Bookmark, decode_progress
from skywatch.live.scoring.pacer import BEHIND_S
from skywatch.live.scoring.state import ShardState
from skywatch.storage.log import Bus, Log, Message, Store

EVERY_S: Final = 60.0
"""Of input, between replicated checkpoints. It bounds the work of a replay."""
LOCAL_EVERY_S: Final = 15.0
FEWEST_TICKS: Final = 25
"""Running this many again costs about as much as saving a checkpoint and loading it."""
_ANSWER_S: Final = 3.0
_SAVING_S: Final = 30.0
LOCAL_FILE: Final = "checkpoint"
_LOCAL_FORMAT: Final = b"local-checkpoint/3\n"
LOCAL_HEADER: Final = struct.Struct(f"<{len(_LOCAL_FORMAT)}sQI")  # then its tick, and a checksum
_LOW: Final = 0xFFFF_FFFF  # of XXH3


async def save(store: Store, shard: Shard, checkpoint: Checkpoint, *, fresh: bool) -> Bookmark:
    entry = await asyncio.to_thread(encode_checkpoint, checkpoint)
    number = await (await store.ledger(shard.checkpoints)).append(entry)
    return Bookmark(checkpoint.tick, number, fresh)


async def load_local(folder: Path, log: Log, after: Bookmark, last: int) -> Checkpoint | None:
    """The one in this folder, if it is whole, and is of an entry of this very log that names
    `after`. An entry may be later and still be an earlier engine's, if that was saved ahead."""
    with suppress(OSError, FormatError, struct.error):
        checkpoint = await asyncio.to_thread(_read_local, folder, after.tick, last)
        if checkpoint and checkpoint.progress.checkpoint == after:
            entry = await log.get(checkpoint.tick)
            return checkpoint if checkpoint.progress == decode_progress(entry.data) else None
    return None


def _read_local(folder: Path, after: int, last: int) -> Checkpoint | None:
    with (folder / LOCAL_FILE).open("rb") as file:
        form, tick, checksum = LOCAL_HEADER.unpack(file.read(LOCAL_HEADER.size))
        if form != _LOCAL_FORMAT or not after < tick <= last:
            return None
        entry = file.read()
    return decode_checkpoint(entry) if xxhash.xxh3_64_intdigest(entry) & _LOW == checksum else None


def write_local(folder: Path, *pieces: bytes) -> None:
    with suppress(OSError), _replacing_local(folder) as file:  # a full disk
        file.writelines(pieces)


def _save_local(folder: Path, checkpoint: Checkpoint) -> None:
    hasher = xxhash.xxh3_64()
    with suppress(OSError), _replacing_local(folder) as file:
        file.seek(LOCAL_HEADER.size)
        for piece in encode_in_pieces(checkpoint):
            hasher.update(piece)
            file.write(piece)
        file.seek(0)
        file.write(LOCAL_HEADER.pack(_LOCAL_FORMAT, checkpoint.tick, hasher.intdigest() & _LOW))


@contextmanager
def _replacing_local(folder: Path) -> Iterator[BinaryIO]:
    draft = folder / f"{LOCAL_FILE}.new"
    with draft.open("wb") as file:
        yield file
    sync(draft)
    draft.replace(folder / LOCAL_FILE)


async def ask_for_checkpoint(bus: Bus, shard: Shard, tick: int) -> Bookmark | None:
    """Have the writer name one at that entry or later. None if it does not answer."""
    with suppress(TimeoutError):
        answer = await bus.request(_subject(shard), msgspec.msgpack.encode(tick), _ANSWER_S)
        return msgspec.msgpack.decode(answer, type=Bookmark)
    return None


async def bring_up_to_date(store: Store, shard: Shard) -> None:
    """Have the writer save one now, so that whoever loads it has few ticks to run again.

    It gives up on a shard with no writer, or an idle one, which has few anyway.
    """
    with suppress(TimeoutError):
        async with asyncio.timeout(_SAVING_S):
            log = await store.log(shard.log)
            last = await log.last_hint()
            await ask_for_checkpoint(store.bus, shard, last)
            async with aclosing(log.follow(last + 1)) as entries:
                while True:
                    async with asyncio.timeout(_ANSWER_S):
                        entry = await anext(entries)
                    if decode_progress(entry.data).checkpoint.tick >= last:
                        return


class Checkpointer:
    def __init__(self, store: Store, shard: Shard, state: ShardState, folder: Path) -> None:
        self._store, self._shard, self._state, self._folder = store, shard, state, folder
        self._replicated_at = self._saved_at = state.progress.now
        self._saved_tick = state.number
        self._request: Message | None = None
        self._wanted = 0  # the request is for a checkpoint at this tick or later
        self._taken = asyncio.Queue[tuple[Checkpoint, bool]](1)  # and whether to replicate it
        self._saving = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._listen())
            tasks.create_task(self._save_each())

    async def between_ticks(self) -> None:
        """Take a snapshot if one is due or asked for. It is saved in the background."""
        state, now = self._state, self._state.progress.now
        if self._request and self._wanted <= state.bookmark.tick:
            reply, self._request = self._request.reply, None
            await self._store.bus.publish(reply, msgspec.msgpack.encode(state.bookmark))
        asked = bool(self._request) and state.bookmark.tick < self._wanted <= state.number
        replicate = asked or self._is_due(self._replicated_at, state.bookmark.tick, EVERY_S)
        has_time = state.progress.lag_s <= BEHIND_S
        local = has_time and self._is_due(self._saved_at, self._saved_tick, LOCAL_EVERY_S)
        if (replicate or local) and not self._saving:
            self._saved_at, self._saved_tick, self._saving = now, state.number, True
            self._replicated_at = now if replicate else self._replicated_at
            self._taken.put_nowait((state.checkpoint(), replicate))

    def _is_due(self, saved_at: float, saved_tick: int, every_s: float) -> bool:
        """Shards save in turn, not all at once."""
        offset_s = self._shard.index / self._shard.count * EVERY_S
        next_period = (self._state.progress.now + offset_s) // every_s > (
            saved_at + offset_s
        ) // every_s
        return next_period and self._state.number >= saved_tick + FEWEST_TICKS

    async def _listen(self) -> None:
        async with self._store.bus.subscribe(_subject(self._shard)) as requests:
            async for request in requests:
                self._request = request  # another standby that has asked will do without
                self._wanted = msgspec.msgpack.decode(request.data, type=int)

    async def _save_each(self) -> None:
        while True:
            checkpoint, replicate = await self._taken.get()
            if replicate:
                self._state.bookmark = await save(self._store, self._shard, checkpoint, fresh=False)
            else:
                await asyncio.to_thread(_save_local, self._folder, checkpoint)
            del checkpoint  # it is large, and the next is a while off
            give_memory_back()
            self._saving = False


def _subject(shard: Shard) -> str:
    return f"checkpoint.{shard.log}"
