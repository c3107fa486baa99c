"""A shard's receptions: follows every reception log, and hands out one tick's input at a time."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Mapping

from skywatch.base.records import join
from skywatch.core.intake.records import Batch, empty_batch
from skywatch.formats.receptions import decode_batch, decode_header
from skywatch.formats.tick import Consumed, Progress
from skywatch.live.ingest.pulse import decode_pulse, subscribe_to_pulses
from skywatch.live.ingest.slices import follow_slices
from skywatch.live.scoring.history import Shard
from skywatch.live.scoring.pacer import POLL_S, Cut, Pacer, Step
from skywatch.storage.log import Store


class Inputs:
    """Reads ahead in the background until it is closed."""

    def __init__(self, store: Store, shard: Shard, progress: Progress) -> None:
        self._store, self._shard = store, shard
        self._pacer = Pacer(progress.now, progress.consumed)
        self._arrived = asyncio.Event()
        self._taken = asyncio.Event()
        self._followers = [self._start(ingest) for ingest in progress.consumed]
        self._late: dict[int, float] = {}  # what nodes have said since the last step
        self._followers.append(asyncio.create_task(self._listen()))

    def include(self, ingests: Iterable[int]) -> None:
        """Follow these logs too. One that is new to the shard is read from its first entry."""
        for ingest in sorted(set(ingests) - self._pacer.consumed.keys()):
            self._pacer.add_log(ingest)
            self._followers.append(self._start(ingest))

    def close(self) -> None:
        for follower in self._followers:
            follower.cancel()

    async def step(self, clock: Callable[[], float]) -> Step:
        """Wait until the next tick is due. Nothing is taken if this is cancelled."""
        while (step := self._try_step(clock())) is None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(POLL_S):
                    await self._arrival()
        self._taken.set()
        return step

    async def retake(self, now: float, consumed: Mapping[int, Consumed]) -> list[Cut]:
        """The input of a tick that is already committed."""
        self.include(consumed)
        cuts: list[Cut] = []
        for ingest, last in sorted(consumed.items()):
            while not self._pacer.retake(ingest, last.number, cuts):
                self._taken.set()
                await self._arrival()
        self._pacer.now = now
        self._taken.set()
        return cuts

    def _try_step(self, clock: float) -> Step | None:
        while self._late:
            self._pacer.expect(*self._late.popitem(), clock)
        return self._pacer.step(clock)

    async def _listen(self) -> None:
        async with subscribe_to_pulses(self._store.bus, only_late=True) as pulses:
            async for message in pulses:
                pulse = decode_pulse(message.data)
                self._late[pulse.ingest] = pulse.newest

    async def _arrival(self) -> None:
        for follower in self._followers:
            if follower.done():
                follower.result()
        self._arrived.clear()
        await self._arrived.wait()

    def _start(self, ingest: int) -> asyncio.Task[None]:
        follower = asyncio.create_task(self._follow(ingest, self._pacer.consumed[ingest].number))
        follower.add_done_callback(lambda _: self._arrived.set())
        return follower

    async def _follow(self, ingest: int, after: int) -> None:
        shard = self._shard
        async for entry in follow_slices(self._store, ingest, after + 1, shard.index, shard.count):
            cut = read_cut(entry.number, entry.data, shard)
            self._pacer.offer(ingest, cut, asyncio.get_running_loop().time())
            self._arrived.set()
            while not self._pacer.has_room(ingest):
                self._taken.clear()
                await self._taken.wait()


def read_cut(number: int, payload: bytes, shard: Shard) -> Cut:
    header = decode_header(payload)
    batch = decode_batch(payload, shard.index, shard.count)
    begins = float(batch.receptions["server_time"].min(initial=header.through))
    return Cut(number, begins, header.through, batch, header.thawing)


def joined(batches: Iterable[Batch]) -> Batch:
    return Batch(*(join(list(arrays)) for arrays in zip(empty_batch(), *batches, strict=True)))
