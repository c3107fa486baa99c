"""Logs, with one writer at a time, and ledgers, which anyone may append to.

Entries are numbered from 1. Every call waits for as long as it takes.
"""

import asyncio
import secrets
from collections.abc import AsyncGenerator, AsyncIterable, Callable, Sequence
from contextlib import aclosing, suppress

from skywatch.storage.log.hedging import abandon
from skywatch.storage.log.lane import Lane, Placed, backoff
from skywatch.storage.log.reader import Entry, Ration, Reader, Trimmed
from skywatch.storage.log.records import Record
from skywatch.storage.log.writer import Fenced, Writer, depose


class Conflict(Exception):
    """The ledger does not end where the caller thought. Nothing was appended."""


class Readable:
    def __init__(
        self, name: str, lanes: Sequence[Lane], nonce: Callable[[int], int] = secrets.randbits
    ) -> None:
        self.name = name
        self._lanes = lanes
        self._nonce = nonce

    def follow(self, first: int) -> AsyncGenerator[Entry, None]:
        """Every entry from `first` on, without end. Raises Trimmed if the next one is gone."""
        return Reader(self.name, self._lanes, first, None).entries()

    def read(self, first: int, last: int, far: Ration | None = None) -> AsyncGenerator[Entry, None]:
        """Like `follow`, up to and including `last`.

        What comes from other data centres is taken from the ration `far`.
        """
        return Reader(self.name, self._lanes, first, last, far).entries()

    async def get(self, number: int) -> Entry:
        if number < 1:
            raise ValueError(f"entries are numbered from 1, so there is no entry {number}")
        async with aclosing(self.read(number, number)) as entries:
            return await anext(entries)

    async def last(self) -> int:
        """At least the number of every entry committed before this call; 0 if there is none.

        This writes a fence on every lane, so it waits out any election.
        """
        fences = await asyncio.gather(*(lane.fence() for lane in self._lanes))
        return max(fence.record.end.number for fence in fences)

    async def last_hint(self) -> int:
        """The number of a committed entry: the last one that a replica within reach holds."""
        return max(tail.record.end.number for tail in await self._tails())

    async def reached(self, number: int) -> int:
        """The lesser of that and `last_hint`. It asks no more replicas than it must."""
        if any(lane.has_shown(number) for lane in self._lanes):
            return number
        asking, last = [asyncio.create_task(lane.tail(number)) for lane in self._lanes], 0
        try:
            for tail in asyncio.as_completed(asking):
                if (last := max(last, (await tail).record.end.number)) >= number:
                    return number
        finally:
            abandon(asking)
        return last

    async def first(self) -> int:
        """The first entry not trimmed, as far as the replicas within reach know."""
        return max(tail.record.floor for tail in await self._tails())

    async def latest(self) -> Entry | None:
        """The entry that `last` names, or None if there is none."""
        while await self.first() <= (number := await self.last()):  # a trim may come between
            with suppress(Trimmed):
                return await self.get(number)
        return None

    async def trim(self, before: int) -> None:
        """Drop the entries before this one. The last entry always stays."""
        floor = await self.reached(before)
        # Readers must be able to tell a trim from damage, so it is announced on every lane first.
        fences = await asyncio.gather(*(lane.fence(floor=floor) for lane in self._lanes))
        for lane, fence in zip(self._lanes, fences, strict=True):
            position, pauses = await lane.seek(floor, fence), backoff(0.05, 1.0)
            while position > 1 and not await lane.purge(position):
                await asyncio.sleep(next(pauses))

    async def begin_at(self, number: int) -> None:
        """Make a new log start at this entry, as if trimmed there. Leaves a used one as it is."""
        if await self.last_hint() not in (0, number - 1):
            return
        opening = Record(number=number - 1, floor=number).encode()
        for lane in self._lanes:
            pauses = backoff(0.05, 1.0)
            while not (await lane.append(0, opening) or await lane.find(None)):
                await asyncio.sleep(next(pauses))

    async def _tails(self) -> list[Placed]:
        return await asyncio.gather(*(lane.tail() for lane in self._lanes))


class Log(Readable):
    writer: Writer | None = None  # the latest that this process has made

    async def take_over(self) -> Writer:
        """Become the writer, deposing any other. Every lane must have a leader."""
        self.writer = await depose(self.name, self._lanes, self._nonce)
        return self.writer


class Ledger(Readable):
    """A log of one lane, which each append takes over for a moment."""

    def __init__(
        self, name: str, lanes: Sequence[Lane], nonce: Callable[[int], int] = secrets.randbits
    ) -> None:
        super().__init__(name, lanes, nonce)
        self._lock = asyncio.Lock()  # so that callers in one process do not depose each other

    async def last_of_majority(self, at_least: int) -> int:
        """The last entry of a majority of replicas, once each of those holds entry `at_least`.

        Any two majorities share a replica, so every later call gives `at_least` or more, on any
        node. This only reads, so it needs no leader.
        """
        return (await self._lanes[0].majority_tail(at_least)).record.end.number

    async def append(self, data: bytes, after: int | None = None) -> int:
        """Add an entry exactly once. With `after`, raise Conflict unless that entry is the last."""
        pauses = backoff(0.01, 0.5)
        async with self._lock:
            writer = await depose(self.name, self._lanes, self._nonce)
            while after in (None, writer.last):
                with suppress(Fenced):
                    return await writer.append(data)
                await asyncio.sleep(next(pauses) * self._nonce(8) / 256)
                deposed, writer = writer, await depose(self.name, self._lanes, self._nonce)
                number = deposed.last + 1
                if writer.last >= number and (await self.get(number)).epoch == deposed.epoch:
                    return number
        raise Conflict(f"{self.name} ends at entry {writer.last}, not {after}")

    async def append_pieces(self, pieces: AsyncIterable[bytes]) -> int:
        """One entry, saved as it comes. It gives way to any other append, by raising Fenced."""
        async with self._lock:
            writer = await depose(self.name, self._lanes, self._nonce)
            return await writer.append_pieces(pieces)
