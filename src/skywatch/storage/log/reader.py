"""Reading a log: its lanes merged into whole entries, in order, each once.

A reader only ever acts on records that it has seen. A replica that is behind or damaged can make
it wait, or ask another, but cannot make it skip.
"""

import asyncio
import itertools
import math
from collections import deque
from collections.abc import AsyncGenerator, Coroutine, Iterator, Sequence
from contextlib import nullcontext
from functools import partial
from typing import Any, Final, NamedTuple, Protocol

from skywatch.base.errors import FormatError, SkywatchError
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.lane import Lane, Placed, backoff
from skywatch.storage.log.records import Record

_BATCH_RECORDS: Final = 256  # the lane also limits a batch's bytes
_NEAR_ENTRIES: Final = 2
_GUESSES: Final = 3
_RANGE_BATCH_BYTES: Final = 1 << 20
_RANGE_BYTES_PER_S: Final = 1e6  # a replica is not passed over while it may be this fast
_BACKLOG_RECORDS, _BACKLOG_STAGGER_S = 20, 1.0
"""A batch this large is slow on a busy machine, and asking the other replicas too would treble the
work. It holds over 2 s of a log, so a reader gains even if the first replica never answers."""
_APPLYING_S: Final = (0.004, 0.012)
"""A near replica often stores a record just after its notice has come, and is worth these waits."""
_POLL_S: Final = (0.25, 2.0)  # in case an announcement was lost; the longer, the idler the lane


class Entry(NamedTuple):
    number: int
    data: bytes
    epoch: int  # its writer's


class Ration(Protocol):
    async def take(self, size: int) -> None:
        """Wait until that many more bytes may have been fetched."""


class Trimmed(SkywatchError):
    def __init__(self, name: str, number: int, first: int) -> None:
        super().__init__(f"entry {number} of {name} has been trimmed; the first is now {first}")
        self.first = first


class Reader:
    """Holds one batch for each lane, and the entry being put together."""

    def __init__(
        self,
        name: str,
        lanes: Sequence[Lane],
        first: int,
        last: int | None,
        far: Ration | None = None,
    ) -> None:
        self._far, self._far_bytes = far, 0
        self._name = name
        self._last = last
        self._number = max(first, 1)  # of the entry wanted next
        self._parts: list[Record] = []
        self._parent: int | None = None
        self._floor = max(lane.floor for lane in lanes)
        self._batches: dict[Lane, deque[Record]] = {lane: deque() for lane in lanes}
        self._emptied = {lane: asyncio.Event() for lane in lanes}
        self._news = asyncio.Event()
        self._dry: set[Lane] = set()  # those that had nothing more when last asked
        self._is_listening = False

    async def entries(self) -> AsyncGenerator[Entry, None]:
        pumps = [asyncio.create_task(self._pump(lane)) for lane in self._batches]
        for pump in pumps:
            pump.add_done_callback(lambda _: self._news.set())
        try:
            if self._last is None:
                await self._listen()
            while self._last is None or self._number <= self._last:
                if self._number < self._floor:
                    raise Trimmed(self._name, self._number, self._floor)
                if record := self._take():
                    if entry := self._assemble(record):
                        yield entry
                    continue
                for pump in pumps:
                    if pump.done():
                        pump.result()
                self._news.clear()
                await self._news.wait()
        finally:
            for pump in pumps:
                pump.cancel()
            for lane in self._batches if self._is_listening else ():
                lane.followers -= 1
                if not lane.followers:
                    lane.stop_listening()

    async def _listen(self) -> None:
        if not self._is_listening:
            self._is_listening = True
            for lane in self._batches:
                lane.followers += 1
            for lane in self._batches:
                await lane.listen()

    def _take(self) -> Record | None:
        """The next record of the log, if a lane has brought it."""
        epoch = self._parts[0].epoch if self._parts else 0
        wanted = (self._number, epoch, len(self._parts))
        for lane, batch in self._batches.items():
            while batch:
                record = batch[0]
                key = (record.number, record.epoch, record.part)
                # A later writer's first part shows that the earlier one never finished its entry.
                starts = record.number == self._number and record.part == 0
                if key > wanted and not starts:
                    break
                batch.popleft()
                if not batch:
                    self._emptied[lane].set()
                if key >= wanted:
                    return record
        return None

    def _assemble(self, record: Record) -> Entry | None:
        if self._parent not in (None, record.parent):
            raise FormatError(f"{self._name} has forked before entry {record.number}")
        self._parts = [*self._parts[: record.part], record]
        if not record.completes:
            return None
        entry = Entry(record.number, b"".join(part.data for part in self._parts), record.epoch)
        self._number, self._parts, self._parent = record.number + 1, [], record.epoch
        return entry

    async def _pump(self, lane: Lane) -> None:
        """Keep one lane's batch filled."""
        (position, begun), limit, stagger_s = await self._start(lane), 1, 0.0
        idle, stuck = backoff(*_POLL_S), backoff(0.005, _POLL_S[0])
        waited_s, polls = 0.0, itertools.count()
        while True:
            waiting = min(limit, lane.known - position)
            is_bulky, backlog = waiting > _NEAR_ENTRIES, waiting > _BACKLOG_RECORDS
            patience_s = max(stagger_s, _BACKLOG_STAGGER_S if backlog else lane.stagger_s)
            replicas, is_idle = lane.replicas(), waited_s == _POLL_S[-1]
            # A notice would have come, so one replica's word will do. They take turns.
            is_poll = lane.known <= position and bool(is_idle or (waited_s and self._is_listening))
            if is_poll and replicas:
                if not is_idle:
                    replicas[1:] = itertools.filterfalse(lane.is_far, replicas[1:])
                turn = next(polls) % len(replicas)
                replicas = replicas[turn:] + replicas[:turn]
            async with lane.turns if is_bulky else nullcontext():
                fetch = partial(self._fetch, lane, replicas, position, limit, patience_s)
                run = begun or await fetch(is_poll=is_poll)
            self._dry = self._dry - {lane} if run else self._dry | {lane}
            if len(self._dry) == len(self._batches):  # so a range has yet to be written
                await self._listen()
            if run:
                (position, latest), begun = run[-1], []
                lane.read_to = latest.number, position
                limit, stagger_s = self._next_batch(min(4 * limit, _BATCH_RECORDS), latest)
                idle, stuck = backoff(*_POLL_S), backoff(0.005, _POLL_S[0])
                await self._hand_over(lane, run)
                if self._last is not None and latest.end.number >= self._last:
                    return
                if self._far and (owed := self._far_bytes):
                    self._far_bytes = 0
                    await self._far.take(owed)
                if latest.number < self._number - _BATCH_RECORDS and lane.known > position:
                    position = max(position, await self._seek(lane))  # an earlier one was cut short
            elif lane.known > position:
                await asyncio.sleep(next(stuck))
                position = max(position, await self._seek(lane))
            waited_s = next(idle)
            await lane.wait_beyond(position, waited_s)

    def _next_batch(self, limit: int, latest: Record) -> tuple[int, float]:
        """How many records to ask for, and the least wait before asking another replica too.

        Ranges of many logs are read side by side. If their batches are slow because they fill the
        network, asking again makes that worse.
        """
        size = max(len(latest.data), 1)
        if self._last is None:
            return limit, min(size / _RANGE_BYTES_PER_S, _BACKLOG_STAGGER_S)
        left = (self._last - latest.number + 1) * latest.parts - latest.part - 1
        limit = max(min(limit, left, _RANGE_BATCH_BYTES // size), 1)
        return limit, limit * size / _RANGE_BYTES_PER_S

    async def _start(self, lane: Lane) -> tuple[int, list[Placed]]:
        """A position to read on from, and the record after it if that had to be fetched.

        Every look at a lane downloads a record. So a read that follows the last one starts there,
        and any other first tries where its entry should be.
        """
        number = self._number
        if lane.read_to[1] and number - 1 - _NEAR_ENTRIES <= lane.read_to[0] < number:
            position = lane.read_to[1]
        elif found := await self._hit(lane, number):
            return found.position - 1, [found]
        else:
            position = await self._seek(lane, number)
        lane.read_to = self._number - 1, position  # the other lane may have moved that on
        return position, []

    async def _hit(self, lane: Lane, number: int) -> Placed | None:
        if not lane.guess(number):
            self._floor = max(self._floor, (await lane.tail(number)).record.floor)
            self._news.set()
        tried = set[int]()
        while len(tried) < _GUESSES and (guess := lane.guess(number)) and guess not in tried:
            tried.add(guess)
            if not (found := await lane.find(guess)):
                break
            if not found.record.is_fence and (found.record.number, found.record.part) == (
                number,
                0,
            ):
                return found
        return None

    async def _seek(self, lane: Lane, enough: float = math.inf) -> int:
        tail = await lane.tail(enough)
        self._floor = max(self._floor, tail.record.floor)
        self._news.set()
        return await lane.seek(self._number, tail)

    async def _hand_over(self, lane: Lane, run: list[Placed]) -> None:
        batch, emptied = self._batches[lane], self._emptied[lane]
        batch.extend(placed.record for placed in run if not placed.record.is_fence)
        if batch:
            emptied.clear()
            self._news.set()
            await emptied.wait()

    async def _fetch(
        self,
        lane: Lane,
        replicas: list[str],
        position: int,
        limit: int,
        stagger_s: float,
        *,
        is_poll: bool,
    ) -> list[Placed] | None:
        """Records that follow `position` with nothing of use missing, from whichever replica.

        A poll ends at the first that has none, unless a notice has come meanwhile.
        """
        gapped, lagging = [], []

        async def ask(replica: str) -> list[Placed] | None:
            found = await lane.read(replica, position + 1, limit)
            if self._far and found and lane.is_far(replica):
                self._far_bytes += sum(len(placed.record.data) for placed in found)
            run: list[Placed] = []
            for placed in found or []:
                follows = placed.position == (run[-1].position if run else position) + 1
                if not follows and not self._may_jump_to(placed.record):
                    break
                run.append(placed)
            if found == [] and is_poll and lane.known <= position:
                return []
            if found and not run:
                gapped.append(replica)
            elif found == [] and not lane.is_far(replica):
                lagging.append(replica)
            return run or None

        async def ask_again(replica: str, pause_s: float) -> list[Placed] | None:
            await asyncio.sleep(pause_s)
            return await ask(replica)

        def attempts() -> Iterator[Coroutine[Any, Any, list[Placed] | None]]:
            pauses_s = iter((*_APPLYING_S, lane.round_trip_s / 4))  # a notice may take a short cut
            for replica in replicas:
                if lagging and lane.is_far(replica) and lane.known > position:
                    yield from (ask_again(lagging[0], pause_s) for pause_s in pauses_s)
                yield ask(replica)

        run = await first_answer(attempts(), stagger_s)
        if run and run[0].position == position + 1:
            for replica in gapped:
                lane.report_damage(replica)
        return run

    def _may_jump_to(self, record: Record) -> bool:
        """Whether all that comes before this record on its lane is of no use any more."""
        if record.is_fence:
            return record.number < self._number
        return (record.number, record.part) <= (self._number, 0)
