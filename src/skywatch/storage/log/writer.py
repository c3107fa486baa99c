"""The one writer of a log.

- A writer has fenced every lane with its epoch, and appends only right after a record of that
  epoch. So once a higher epoch has fenced every lane, nothing older can be added, and those fences
  show the last entry that there will ever be from earlier writers.
- A record is sent only when the one before it is committed. So any stored record is part of the
  log, whichever lane it is on, and the lanes together have no gap.
"""

import asyncio
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator, Sequence
from contextlib import asynccontextmanager, contextmanager
from typing import Final

from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.lane import Lane, Placed, backoff
from skywatch.storage.log.records import ENTRY_BYTES, PART_BYTES, Record

SWITCH_S: Final = 0.25  # that an acknowledgement is overdue, before the other lane is tried too
NONCE_BITS: Final = 32
_MOST_HALVINGS: Final = 10

# Between data centres, a commit is slow when a link is full, and a second copy would add to that.
_LONGEST_SWITCH_S: Final = 2.0
_FORGETTING: Final = 0.8  # of a slow commit, with each that follows
_FAR_PARTS: Final = 4  # to a record of a log, whose writer falls behind if each waits a round trip

# Others add fences by compare-and-set, which cannot win against records sent back to back.
_BURST_RECORDS: Final = 32
_BREATH_ROUND_TRIPS: Final = 3


class Fenced(Exception):
    """Another writer has taken over. An entry that was being appended may be in the log or not."""


class Writer:
    def __init__(self, name: str, lanes: Sequence[Lane], fences: Sequence[Placed]) -> None:
        self.name = name
        self.lanes = list(lanes)  # the one in use first
        self.epoch = fences[0].record.epoch
        self.fenced = False
        self.has_standby = False  # on another machine, which must be able to take over
        self._heads = dict(zip(lanes, fences, strict=True))
        self._end = max(fence.record.end for fence in fences)
        barren = (self.epoch >> NONCE_BITS) - (self._end.epoch >> NONCE_BITS) - 1
        self.share: float = 0.5 ** min(max(barren, 0), _MOST_HALVINGS)
        """Of its usual input, that the next piece of work should take. Each tenure since the last
        entry has halved it, so an input that ended them by its size is taken in parts."""
        self.working_since: float | None = None  # it stays if the work is cut short
        self._lock = asyncio.Lock()
        self._waiting_since: float | None = None
        self._slowest_s = 0.0  # of the latest commits
        self._burst = 0
        self._rested_at = 0.0

    @property
    def last(self) -> int:
        """The number of the log's last entry, or 0."""
        return self._end.number

    @property
    def stalled_s(self) -> float:
        """How long the record in flight has gone unacknowledged."""
        since = self._waiting_since
        return 0.0 if since is None else asyncio.get_running_loop().time() - since

    @contextmanager
    def working(self) -> Iterator[None]:
        """Put this round each piece of work whose time depends on the input, and its commit."""
        self.working_since = asyncio.get_running_loop().time()
        yield
        self.working_since, self.share = None, min(2 * self.share, 1.0)

    async def append(self, data: bytes) -> int:
        """Return the entry's number once a majority has it on disk, however long that takes.

        Cancelling an append in flight leaves its fate unknown, and so ends this writer.
        """
        if len(data) > ENTRY_BYTES:
            raise ValueError(f"an entry may have {ENTRY_BYTES} bytes, not {len(data)}")
        is_far_log = len(self.lanes) > 1 and self.lanes[0].round_trip_s > 0
        size = PART_BYTES * (_FAR_PARTS if is_far_log else 1)
        starts = range(0, len(data) or 1, size)
        async with self._next_entry() as record:
            for part, start in enumerate(starts):
                piece = data[start : start + size]
                await self._commit(record._replace(part=part, parts=len(starts), data=piece))
        return record.number

    async def append_pieces(self, pieces: AsyncIterable[bytes]) -> int:
        """Like `append`, for an entry whose start is saved before its end is known."""
        async with self._next_entry() as record:
            async for data in pieces:
                for start in range(0, len(data), PART_BYTES):
                    piece, parts = data[start : start + PART_BYTES], record.parts + 1
                    await self._commit(record._replace(parts=parts, data=piece))
                    record = record._replace(part=record.part + 1, parts=parts)
            await self._commit(record)
        return record.number

    @asynccontextmanager
    async def _next_entry(self) -> AsyncIterator[Record]:
        """Gives it as one empty part. The block commits it."""
        async with self._lock:
            if self.fenced:
                raise Fenced(self.name)
            record = Record(self.epoch, self.last + 1, 0, 1, self._end.epoch, 1, False)
            try:
                yield record
            except BaseException:
                self.fenced = True
                raise
            self._end = record.end

    def prefer(self, lane: Lane) -> None:
        self.lanes = sorted(self.lanes, key=lambda other: other is not lane)

    async def _commit(self, record: Record) -> None:
        clock = asyncio.get_running_loop().time
        self._burst = 0 if clock() >= self._rested_at else self._burst + 1
        if self._burst >= _BURST_RECORDS:
            await asyncio.sleep(self._rested_at - clock())
            self._burst = 0
        self._waiting_since = clock()
        try:
            usual = self.lanes[0]
            puts = (self._put(lane, record) for lane in self.lanes)
            switch_s = SWITCH_S + usual.commit_s
            slow_s = min(2 * self._slowest_s, _LONGEST_SWITCH_S) if usual.round_trip_s else 0.0
            lane = await first_answer(puts, max(switch_s, slow_s))
            if lane and lane is not usual:
                self.prefer(lane)
            self._rested_at = clock() + min(_BREATH_ROUND_TRIPS * self.stalled_s, switch_s)
        finally:
            self._waiting_since = None

    async def _put(self, lane: Lane, record: Record) -> Lane:
        began = (clock := asyncio.get_running_loop().time)()
        for pause_s in backoff(0.005, 0.2):
            head = self._heads[lane]
            record = record._replace(floor=head.record.floor)
            if await lane.append(head.position, record.encode()):
                self._heads[lane] = Placed(head.position + 1, record)
                break
            newer = await lane.find(None, beyond=head.position)
            if newer is None:
                await asyncio.sleep(pause_s)
                continue
            if newer.record.epoch != self.epoch:
                raise Fenced(self.name)
            # The lane has moved by someone's fence, or by an earlier try that seemed to fail.
            self._heads[lane] = newer
            if not newer.record.is_fence and newer.record[:3] == record[:3]:
                break
        taken_s = min(clock() - began, _LONGEST_SWITCH_S)
        self._slowest_s = max(taken_s, _FORGETTING * self._slowest_s)
        return lane


async def depose(name: str, lanes: Sequence[Lane], nonce: Callable[[int], int]) -> Writer:
    """Depose every earlier writer. `nonce` gives random bits, which keep rivals' epochs apart."""
    heads = await asyncio.gather(*(lane.find(None) for lane in lanes))
    highest = max((head.record.epoch for head in heads if head), default=0)
    pauses = backoff(0.01, 0.5)
    while True:
        epoch = ((highest >> NONCE_BITS) + 1) << NONCE_BITS | nonce(NONCE_BITS)
        fences = await _fence_all(lanes, epoch)
        highest = max(fence.record.epoch for fence in fences.values())
        if highest == epoch:
            order = [*fences] if lanes[0].round_trip_s else lanes
            return Writer(name, order, [fences[lane] for lane in order])
        await asyncio.sleep(next(pauses) * nonce(8) / 256)


async def _fence_all(lanes: Sequence[Lane], epoch: int) -> dict[Lane, Placed]:
    """The quickest first. Between data centres, that is the lane with the nearer leader."""
    fences = {}

    async def fence(lane: Lane) -> None:
        fences[lane] = await lane.fence(epoch)

    await asyncio.gather(*map(fence, lanes))
    return fences
