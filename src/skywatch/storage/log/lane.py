"""A lane: one replicated sequence of records, and all that the protocol asks of the servers."""

import asyncio
import math
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Collection, Coroutine, Iterator
from contextlib import suppress
from functools import partial
from itertools import count
from typing import Any, Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.base.spreading import majority
from skywatch.storage.log.access import REPLICAS
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.records import Record, decode

BACKLOGS_AT_ONCE: Final = 4
"""Batches of up to 4 MiB. A process's writes queue behind them, and a server drops it at 64."""

_READ_S: Final = 0.1
_LANDMARKS: Final = 64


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
        self.floor = 1  # the highest that any record has shown
        self.followers = 0
        self.turns = asyncio.Semaphore(BACKLOGS_AT_ONCE)  # which all of a process's lanes share
        self._landmarks = deque[Placed](maxlen=_LANDMARKS)  # lately read, and without their data
        self._grown = asyncio.Event()

    @property
    @abstractmethod
    def round_trip_s(self) -> float:
        """To the furthest replica."""

    @property
    def majority(self) -> int:
        """So many replicas are one, even if the lane has grown as far as the layout allows."""
        return majority(REPLICAS)

    async def are_most(self, replicas: Collection[str]) -> bool:
        """Whether these are a majority of the members that it has now. Only a leader can say."""
        return False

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

    def stop_listening(self) -> None:  # noqa: B027
        """Every notice costs the servers a message for each process that listens."""

    def is_far(self, replica: str) -> bool:
        """Whether it is in another data centre."""
        return False

    @abstractmethod
    def report_damage(self, replica: str) -> None:
        """One replica lacks a record that another holds, or returned a corrupt one."""

    def announce(self, position: int) -> None:
        if position > self.known:
            self.known = position
            self._grown.set()

    async def wait_beyond(self, position: int, timeout_s: float) -> None:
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
        if found:
            self._note(found[-1])
        return found

    def _note(self, placed: Placed) -> None:
        self.floor = max(self.floor, placed.record.floor)
        if not self._landmarks or self._landmarks[-1].position != placed.position:
            self._landmarks.append(Placed(placed.position, placed.record._replace(data=b"")))

    def has_shown(self, number: int) -> bool:
        """Whether a record that was read lately proves that entry committed."""
        return any(mark.record.end.number >= number for mark in self._landmarks)

    def guess(self, number: int) -> int | None:
        """Where that entry begins, if those near it are alike and all on this lane."""
        if not self._landmarks:
            return None
        below, above = self._around(number)
        marks = [mark for mark in (above, below) if mark and mark.position]
        position, record = min(marks, key=lambda mark: abs(mark.record.number - number))
        if record.number < number:
            position += record.parts - record.part + (number - record.number - 1) * record.parts
        else:
            position -= record.part + record.is_fence + (record.number - number) * record.parts
        return max(min(position, above.position if above else position), below.position + 1)

    def _around(self, number: int) -> tuple[Placed, Placed | None]:
        """The nearest landmarks before that entry, and from it on."""
        below = (mark for mark in self._landmarks if mark.record.number < number)
        above = (mark for mark in self._landmarks if mark.record.number >= number)
        return max(below, default=START), min(above, default=None)

    async def find(self, start: int | None, beyond: int = 0) -> Placed | None:
        """What the nearest replica that has got beyond that position holds at `start`."""

        async def ask(replica: str) -> Placed | None:
            found = await self.read(replica, start, 1)
            return found[0] if found and found[0].position > beyond else None

        return await first_answer(map(ask, self.replicas()), self.stagger_s)

    async def tail(self, enough: float = math.inf) -> Placed:
        """The last record of the furthest replica within reach. Waits for one to answer.

        The nearest one's will do if it has entry `enough`.
        """
        pauses = backoff(0.02, 0.5)
        ask_last = partial(self.read, start=None, limit=1)
        while (found := await first_answer(map(ask_last, self.replicas()), self.stagger_s)) is None:
            await asyncio.sleep(next(pauses))
        tail = found[0] if found else START
        if tail.record.end.number >= enough:
            return tail

        async def further(replica: str) -> Placed | None:
            # Asking for what follows costs no transfer when, as usual, nothing does.
            following = await self.read(replica, tail.position + 1, 1)
            if following and following[0].position < self.known:
                following += await ask_last(replica) or []
            return max(following or [], default=None)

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

        async def ask_leader() -> Placed | None:
            heard = {**tails}
            return max(heard.values()) if await self.are_most(heard) else None

        def attempts() -> Iterator[Coroutine[Any, Any, Placed | None]]:
            for pause_s in backoff(0.005, _READ_S):
                yield from (ask(replica) for replica in self.replicas() if replica not in tails)
                if len(tails) >= majority(REPLICAS):  # it may not have grown yet, or have shrunk
                    yield ask_leader()
                yield asyncio.sleep(pause_s)

        furthest = await first_answer(attempts(), self.stagger_s)
        assert furthest
        return furthest

    async def seek(self, number: int, tail: Placed) -> int:
        """The position of the last record that comes before entry `number`, or an earlier one."""
        if tail.record.number < number:
            return tail.position
        self._note(tail)
        low, above = self._around(number)
        high = (above or tail).position
        for turn in count():
            if high - low.position <= 1 or low.record.end.number == number - 1 > 0:
                break
            probe = (self.guess(number) or 0) - 1
            if turn % 3 == 2 or not low.position < probe < high:
                probe = (low.position + high) // 2
            seen = await self.find(probe) or tail
            if seen.record.number < number:
                low = seen
            else:
                high = probe
        return low.position

    async def fence(self, epoch: int = 0, floor: int = 0) -> Placed:
        """Append a fence, however long it takes. It has the lane's epoch if that is higher."""
        head = await self.find(None) or START
        pauses = backoff(0.005, 0.2)
        while True:
            fence = head.record.fence(epoch, floor)
            if await self.append(head.position, fence.encode()):
                self._note(placed := Placed(head.position + 1, fence))
                return placed
            if newer := await self.find(None, beyond=head.position):
                head, pauses = newer, backoff(0.005, 0.2)
            else:
                await asyncio.sleep(next(pauses))
