"""Older ticks of one shard, for the streams that the live feed has left behind.

Streams tend to fall behind together, and a log can only be read whole. So they go in convoys: one
read serves all that are near each other, the rearmost go first, and the next read waits for those
that are still sending the last. Only those of a kind go together, so that none is held to the pace
of a much larger operator or a much slower client. Convoys are read side by side.
"""

import asyncio
import math
import weakref
from bisect import bisect_left
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Final, NamedTuple

from skywatch.cluster.registry import Registry
from skywatch.core.intake.records import TICK_S
from skywatch.live.delivery.excerpts import Part, Query, Watermark, own_rows, size_of
from skywatch.live.delivery.publisher import ANSWER_BYTES
from skywatch.live.delivery.shards import READ_TICKS, ShardReader
from skywatch.live.gateway.sheets import Page, Sheet
from skywatch.storage.log import Trimmed
from skywatch.storage.log.reader import Ration

NEAR_TICKS: Final = 2 * READ_TICKS
"""A stream waits for one that is up to this far behind it, if it has as far to go itself."""
PACES: Final = (8.0, 2.0)
"""By grade: a stream is waited for while it takes ticks this many times as fast as they came."""
SPARE_S: Final = 2.0  # that it may lose at a time
HELD_BYTES: Final = 48 << 20
"""Of a shard's loads. A slow client keeps one for long, so the oldest is dropped and read again."""
_GATHER_S, _LOOK_S = 0.01, 0.1
_COMPANY_SHARE, _COMPANY_S = 0.02, 2.0
"""A stream first waits for company: for this share of the time that it is behind, or so long."""
_SPELLER: Final = ThreadPoolExecutor(1, "sheets")


class Rider:
    """A stream, as the backlogs know it.

    Its clock runs only while it waits for its client. Or a busy gateway would find them all slow.
    """

    def __init__(self, operator: str, shards: int = 1) -> None:
        self.operator, self._shards = operator, shards
        self._time, self._waited_s = asyncio.get_running_loop().time, 0.0
        self._since: float | None = None
        self._dues = [SPARE_S] * len(PACES)  # by its clock; one that makes up for it rises again

    def set_waiting(self, is_waiting: bool) -> None:
        self._waited_s, self._since = self._clock(), self._time() if is_waiting else None

    def allow_for(self, ticks_s: float) -> None:
        """It has been given one shard's ticks of so many seconds."""
        for grade, pace in enumerate(PACES):
            due = self._dues[grade] + ticks_s / pace / self._shards
            self._dues[grade] = min(due, self._clock() + SPARE_S + ticks_s / pace)

    def grade(self) -> int:
        """How many of the `PACES` it does not keep."""
        return bisect_left(self._dues, self._clock())

    def _clock(self) -> float:
        return self._waited_s + (0.0 if self._since is None else self._time() - self._since)


@dataclass(eq=False)
class Load:
    """What one read brought. It has no sheet once that has been dropped."""

    sheet: Sheet | None
    last: int
    watermark: Watermark


@dataclass
class _Want:
    rider: Rider
    after: int
    starts: float  # no read before this, by the event loop's clock
    read: asyncio.Task[None] | None = None  # that is to serve it


class _Spot(NamedTuple):
    after: int
    is_large: bool
    grade: int


class Backlog:
    def __init__(
        self,
        reader: ShardReader,
        shard: int,
        registry: Registry,
        tick_s: float = TICK_S,
        far: Ration | None = None,
    ) -> None:
        """A data centre that was away has an old replica too, and all its gateways would read
        across the links at once. So `far` paces that."""
        self.reader, self._shard, self._registry = reader, shard, registry
        self._tick_s, self._far = tick_s, far
        self._held = weakref.WeakKeyDictionary[Load, int]()  # with their bytes; the oldest first
        self.end = math.inf  # the shard's last entry, if the feed has seen it
        self._waiting: dict[asyncio.Future[Load], _Want] = {}
        self._expected: dict[Rider, int] = {}  # to ask for what follows that entry
        self._reading: dict[asyncio.Task[None], _Want] = {}  # with the rearmost that each serves
        self._large: set[str] = set()  # operators
        self._serving: asyncio.TimerHandle | None = None
        self._serving_in_s = math.inf

    def load(self, rider: Rider, after: int) -> asyncio.Future[Load]:
        """What follows that entry, or `Trimmed`. Cancel it to leave the queue.

        The rider is expected to ask again, until it is excused.
        """
        loop, behind_s = asyncio.get_running_loop(), (self.end - after) * self._tick_s
        company_s = min(_COMPANY_SHARE * behind_s, _COMPANY_S) * (rider not in self._expected)
        self.excuse(rider)
        wanted: asyncio.Future[Load] = loop.create_future()
        self._waiting[wanted] = _Want(rider, after, loop.time() + company_s)
        wanted.add_done_callback(self._leave)
        self._serve_within(_GATHER_S)
        return wanted

    def excuse(self, rider: Rider) -> None:
        self._expected.pop(rider, None)

    async def parts(self, operator: str, after: int, last: int) -> list[Part]:
        """The operator's rows up to that entry or further, less any that are trimmed."""
        parts: list[Part] = []
        while after < last:
            try:
                excerpt = await self.reader.read(Query(after, {operator: after}))
                parts, after = parts + excerpt.parts, excerpt.last
            except Trimmed as trimmed:
                after = trimmed.first - 1
        return parts

    def _leave(self, wanted: asyncio.Future[Load]) -> None:
        left = self._waiting.pop(wanted)
        read, left.read = left.read, None  # a cycle would keep a cancelled read's log open
        if read and not any(want.read is read for want in self._waiting.values()):
            read.cancel()

    def _serve_within(self, seconds: float) -> None:
        if seconds < self._serving_in_s:
            if self._serving:
                self._serving.cancel()
            self._serving = asyncio.get_running_loop().call_later(seconds, self._serve)
            self._serving_in_s = seconds

    def _serve(self) -> None:
        self._serving_in_s = math.inf
        while convoy := self._next_convoy():
            read = asyncio.create_task(self._read(convoy))
            self._reading[read] = convoy[0]
            read.add_done_callback(self._end_read)
            for want in convoy:
                want.read = read
        if self._waiting:  # for company, or for those that may be late
            self._serve_within(_LOOK_S)

    def _next_convoy(self) -> list[_Want]:
        """The rearmost that waits for no other, and those that would wait for it."""
        free = defaultdict[_Spot, list[_Want]](list)
        for wanted, want in self._waiting.items():
            if not (want.read or wanted.done()):
                free[self._spot(want.rider, want.after)].append(want)
        coming = {self._spot(*each) for each in self._expected.items()}
        awaited = {spot for spot in coming if spot.grade < len(PACES)}
        awaited |= {self._spot(want.rider, want.after) for want in self._reading.values()}
        spots, now = sorted(free), asyncio.get_running_loop().time()
        for first in spots:
            is_ready = any(want.starts <= now for want in free[first])
            if is_ready and not any(self._waits_for(first, other) for other in awaited):
                rear = next(spot for spot in spots if self._waits_for(first, spot))
                return [w for spot in spots if self._waits_for(spot, rear) for w in free[spot]]
        return []

    def _spot(self, rider: Rider, after: int) -> _Spot:
        return _Spot(after, rider.operator in self._large, rider.grade())

    def _waits_for(self, own: _Spot, other: _Spot) -> bool:
        near = min(max(self.end - own.after, 0), NEAR_TICKS)
        return own.after - near <= other.after <= own.after and own[1:] == other[1:]

    async def _read(self, convoy: list[_Want]) -> None:
        """An operator's rearmost stream counts. Any stream that the page suits is served."""
        query = Query(convoy[0].after, {w.rider.operator: w.after for w in reversed(convoy)})
        page = Page(query, await self.reader.read(query, self._far))
        making = {self._shard: page}, query.operators, self._registry
        sheet = await asyncio.get_running_loop().run_in_executor(_SPELLER, Sheet, *making)
        while self._held and sum(self._held.values()) + sheet.size > HELD_BYTES:
            (oldest := next(iter(self._held))).sheet = None
            del self._held[oldest]
        self._held[load := Load(sheet, page.excerpt.last, page.excerpt.watermark)] = sheet.size
        self._note_sizes(page, Counter(want.rider.operator for want in convoy))
        for wanted, want in self._waiting.items():
            rider = want.rider
            is_covered = query.operators.get(rider.operator, math.inf) <= want.after <= load.last
            if is_covered and not wanted.done():
                wanted.set_result(load)
                rider.allow_for((load.last - query.after) * self._tick_s)
                self._expected[rider] = load.last

    def _end_read(self, read: asyncio.Task[None]) -> None:
        after, error = self._reading.pop(read).after, not read.cancelled() and read.exception()
        for wanted, want in self._waiting.items():
            if want.read is read:
                want.read = None
                if error and want.after == after and not wanted.done():
                    wanted.set_exception(error)

    def _note_sizes(self, page: Page, streams: Counter[str]) -> None:
        """An operator is large if its streams' shares of one tick fill half an answer."""
        for part in page.excerpt.parts[-1:]:
            row_bytes = size_of(part.outcome) / max(len(part.outcome.verdicts), 1)
            for operator, rows in own_rows(part.routes.verdicts, streams).items():
                is_large = streams[operator] * len(rows) * row_bytes > ANSWER_BYTES / 2
                (self._large.add if is_large else self._large.discard)(operator)
