"""A shard's receptions: follows every reception log, and hands out one tick's input at a time."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping
from typing import Final

from skywatch.cluster.logs import Shard
from skywatch.core.intake.records import BACKLOG, EXCESS, empty_batch
from skywatch.formats.receptions import decode_batch, decode_header, slice_of
from skywatch.formats.tick import Consumed, Progress
from skywatch.live.ingest.for_scorers.slices import (
    decode_watermark,
    follow_slices,
    subscribe_to_watermarks,
)
from skywatch.live.scoring.pacer import BEHIND_S, Pacer, Slice, TickInput
from skywatch.storage.log import Store

MOST_UNPACKED: Final = 300_000
"""Receptions of one log. More wait as they came, in a fifth of the memory."""
_GRACE_POLL_S: Final = 0.05


class Inputs:
    """Reads ahead in the background until it is closed."""

    def __init__(self, store: Store, shard: Shard, progress: Progress) -> None:
        self._store, self._shard = store, shard
        self.pacer = Pacer(progress.now, progress.consumed)
        self.writers: Mapping[int, str] = {}  # the machine that is to write each log
        self._uptime_s = asyncio.get_running_loop().time
        self._arrived = asyncio.Event()
        self._taken = asyncio.Event()
        self._followers: dict[int, asyncio.Task[None]] = {}
        self.include(progress.consumed)

    def include(self, ingests: Iterable[int]) -> None:
        """Follow these logs too. One that is new to the shard is read from its first entry."""
        for ingest in sorted(set(ingests) - self._followers.keys()):
            if ingest not in self.pacer.consumed:
                self.pacer.add_log(ingest)
            after = self.pacer.consumed[ingest].number
            self._followers[ingest] = asyncio.create_task(self._follow(ingest, after))
            self._followers[ingest].add_done_callback(lambda _: self._arrived.set())

    def close(self) -> None:
        for follower in self._followers.values():
            follower.cancel()

    async def hear_watermarks(self) -> None:
        """Only the writer needs those of idle or stalled logs. Runs until it is cancelled."""
        async with subscribe_to_watermarks(self._store.bus) as inbox:
            async for message in inbox:
                told, now = decode_watermark(message.data), self._uptime_s()
                if told.through is None:
                    self.pacer.note_stalled(told.ingest, now)
                # A stand-in may go on for a while after its log's owner is back, with a backlog.
                elif told.machine in ("", self.writers.get(told.ingest, told.machine)):
                    self.pacer.offer_watermark(told.ingest, told.last, told.through, now)
                self._arrived.set()

    async def step(self, clock: Callable[[], float]) -> TickInput:
        """Wait until the next tick is due. Its input stays here until `advance`."""
        while (due := self.pacer.propose(clock(), self._uptime_s())) is None:
            polls = self.pacer.is_waiting
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_GRACE_POLL_S if polls else None):
                    await self._arrival()
                    while polls and self.pacer.lacks_an_entry:  # so only time can make one due
                        await self._arrival()
        return due._replace(slices=[*map(self._unpacked, due.slices)])

    def advance(self, now: float, consumed: Mapping[int, Consumed]) -> None:
        """Move past the input of a tick that is committed, or that would change nothing."""
        self.pacer.advance(now, consumed)
        self._taken.set()

    async def retake(self, now: float, consumed: Mapping[int, Consumed]) -> list[Slice]:
        """The input of a tick that is already committed."""
        self.include(consumed)
        slices: list[Slice] = []
        for ingest, last in sorted(consumed.items()):
            while not self.pacer.retake(ingest, last.number, slices):
                self._taken.set()
                await self._arrival()
        self.pacer.follow(now, consumed)
        self._taken.set()
        return [*map(self._unpacked, slices)]

    def _unpacked(self, piece: Slice) -> Slice:
        if not piece.packed:
            return piece
        batch = decode_batch(piece.packed, self._shard.index, self._shard.count)
        return piece._replace(batch=batch, packed=b"", packed_receptions=0)

    async def _arrival(self) -> None:
        for follower in self._followers.values():
            if follower.done():
                follower.result()
        self._arrived.clear()
        await self._arrived.wait()

    async def _follow(self, ingest: int, after: int) -> None:
        shard = self._shard
        entries = follow_slices(self._store, ingest, after + 1, shard.index, shard.count)
        async with contextlib.aclosing(entries):
            async for entry in entries:
                piece = read_slice(entry.number, entry.data, shard)
                if self.pacer.waiting_receptions(ingest) > MOST_UNPACKED:
                    packed, size = slice_of(entry.data, shard.index, shard.count), piece.size
                    piece = piece._replace(
                        batch=empty_batch(), packed=packed, packed_receptions=size
                    )
                self.pacer.offer(ingest, piece, self._uptime_s())
                self._arrived.set()
                while not self.pacer.has_room(ingest):
                    self._taken.clear()
                    await self._taken.wait()


def read_slice(number: int, payload: bytes, shard: Shard) -> Slice:
    header = decode_header(payload)
    batch = decode_batch(payload, shard.index, shard.count)
    # An entry may hold a backlog's old receptions beside its live ones. The live ones set its time.
    first = float(batch.receptions["server_time"].min(initial=header.through))
    begins = max(first, header.since + 1e-6)
    piece = Slice(number, begins, header.through, batch, header.backlog, oldest=first)
    piece = piece._replace(roster=header.roster, held_up=header.held_up)
    if not header.backlog:
        return piece
    is_live = batch.receptions["server_time"] > header.through - BEHIND_S
    is_live &= batch.receptions["flags"] & BACKLOG == 0
    is_live |= batch.receptions["flags"] & EXCESS != 0  # the engine skips these
    return piece._replace(mostly_live=2 * int(is_live.sum()) >= len(is_live))
