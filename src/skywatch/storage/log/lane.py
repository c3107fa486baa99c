"""A lane: one replicated sequence of records, and all that the protocol asks of the servers."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import Coroutine, Iterator
from contextlib import suppress
from functools import partial
from typing import Any, Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.base.spreading import majority
from skywatch.storage.log.access import REPLICAS
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.records import Record, decode

_READ_S: Final = 0.1


class Placed(NamedTuple):
    position: int  # 1, 2, 3, ... within the lane
    record: Record


Raw = list[tuple[int, bytes]]  # positions and records, unchecked
START: Final = Placed(0, Record())


def backoff(first_s: float, longest_s: float) -> Iterator[float]:
    while True:
        yield first_s
        first_s = min(2 * first_s, longest_s)


class Lane(ABC):
    """Any replica may be behind, damaged or away. So what one returns is committed, but what it
    leaves out proves nothing. Only a successful `append` shows where the lane ends.
    """

    def __init__(self, name: str) -> None:
        self.name = name
        self.known = 0  # a position that is known to be committed
        self.leader = ""  # the machine, when a writer last looked
        self.read_to = 0, 0
        """An entry's number, and a position up to which no record is of a later entry."""
        self._grown = asyncio.Event()

    @property
    @abstractmethod
    def round_trip_s(self) -> float:
        """To the furthest replica."""

    @property
    def majority(self) -> int:
        """How many replicas make one."""
        return majority(REPLICAS)

    @property
    def commit_s(self) -> float:
        """What distance adds to an append: a trip to the leader, and one from it to a follower."""
        return 2 * self.round_trip_s

    @property
    def stagger_s(self) -> float:
        """Before a second replica is asked the same."""
        return _READ_S + self.round_trip_s

    @abstractmethod
    async def append(self, after: int, raw: bytes) -> bool:
        """True once a majority has stored `raw` right after position `after`.

        False means refused or unanswered. An unanswered append may still take effect later.
        """

    @abstractmethod
    async def purge(self, before: int) -> bool:
        """Drop earlier positions, though the last few may linger. False if unanswered."""

    @abstractmethod
    def replicas(self) -> list[str]:
        """The servers worth asking now, nearest first."""

    @abstractmethod
    async def fetch(self, replica: str, start: int | None, limit: int) -> Raw | None:
        """Some of what one replica holds from position `start` on, or its last record if None.

        None if it does not answer, which it may not until it has heard from a leader.
        """

    @abstractmethod
    async def listen(self) -> None:
        """From now on, try to call `announce` for each new record."""

    @abstractmethod
    def report_damage(self, replica: str) -> None:
        """One replica lacks a record that another holds, or returned a corrupt one."""

    def announce(self, position: int) -> None:
        if position > self.known:
            self.known = position
            self._grown.set()

    async def wait_beyond(self, position: int, timeout_s: float) -> None:
        await self.listen()
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self.known <= position:
                    self._grown.clear()
                    await self._grown.wait()

    async def read(self, replica: str, start: int | None, limit: int) -> list[Placed] | None:
        """Like `fetch`, with only the records that pass their checksum."""
        if (stored := await self.fetch(replica, start, limit)) is None:
            return None
        found = []
        for position, raw in stored:
            try:
                found.append(Placed(position, decode(raw)))
                self.announce(position)
            except FormatError:
                self.report_damage(replica)
        return found

    async def find(self, start: int | None, beyond: int = 0) -> Placed | None:
        """What the nearest replica that has got beyond that position holds at `start`."""

        async def ask(replica: str) -> Placed | None:
            found = await self.read(replica, start, 1)
            return found[0] if found and found[0].position > beyond else None

        return await first_answer(map(ask, self.replicas()), self.stagger_s)

    async def tail(self) -> Placed:
        """The last record of the furthest replica within reach. Waits for one to answer."""
        pauses = backoff(0.02, 0.5)
        ask_last = partial(self.read, start=None, limit=1)
        while (found := await first_answer(map(ask_last, self.replicas()), self.stagger_s)) is None:
            await asyncio.sleep(next(pauses))
        tail = found[0] if found else START

        async def further(replica: str) -> Placed | None:
            # Asking for what follows costs no transfer when, as usual, nothing does.
            if await self.read(replica, tail.position + 1, 1):
                return max(await ask_last(replica) or [], default=None)
            return None

        return max([tail, *filter(None, await asyncio.gather(*map(further, self.replicas())))])

    async def majority_tail(self, number: int) -> Placed:
        """The furthest last record of a majority of replicas, each of which holds that entry."""
        tails: dict[str, Placed] = {}

        async def ask(replica: str) -> Placed | None:
            found = await self.read(replica, None, 1)
            for tail in () if found is None else found or [START]:
                if tail.record.end.number >= number:
                    tails[replica] = tail
            return max(tails.values()) if len(tails) >= self.majority else None

        def attempts() -> Iterator[Coroutine[Any, Any, Placed | None]]:
            for pause_s in backoff(0.005, _READ_S):
                yield from (ask(replica) for replica in self.replicas() if replica not in tails)
                yield asyncio.sleep(pause_s)

        furthest = await first_answer(attempts(), self.stagger_s)
        assert furthest
        return furthest

    async def seek(self, number: int, tail: Placed) -> int:
        """The position of the last record that comes before entry `number`, or an earlier one."""
        if tail.record.number < number:
            return tail.position
        low, high, seen, guessing = 0, tail.position, tail, True
        while high - low > 1:
            # Most lanes hold one record for each entry, so a guess tends to hit at once.
            probe = seen.position + number - seen.record.number - (seen.record.number >= number)
            if not (guessing and low < probe < high):
                probe = (low + high) // 2
            guessing = not guessing
            seen = await self.find(probe) or tail
            if seen.record.number < number:
                low = seen.position
            else:
                high = probe
        return low

    async def fence(self, epoch: int = 0, floor: int = 0) -> Placed:
        """Append a fence, however long it takes. It has the lane's epoch if that is higher."""
        head = await self.find(None) or START
        pauses = backoff(0.005, 0.2)
        while True:
            fence = head.record.fence(epoch, floor)
            if await self.append(head.position, fence.encode()):
                return Placed(head.position + 1, fence)
            if newer := await self.find(None, beyond=head.position):
                head, pauses = newer, backoff(0.005, 0.2)
            else:
                await asyncio.sleep(next(pauses))
