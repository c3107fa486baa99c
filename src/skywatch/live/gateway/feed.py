"""The last seconds of every shard's log, read once for all of a gateway's clients."""

import asyncio
from collections import deque
from collections.abc import Callable
from itertools import islice

from skywatch.cluster.logs import shard_log
from skywatch.formats.tick import Tick
from skywatch.live.delivery.shards import Position, read_generation
from skywatch.live.gateway.blocks import Blocks
from skywatch.live.gateway.encoding import Audience
from skywatch.live.gateway.pages import Encoder, Page
from skywatch.storage.log import Store

KEEP_TICKS = 150
KEEP_BYTES = 256 << 20
"""Of decoded ticks, over all shards. A client that is further behind is served from the logs."""
STALL_S = 2.0
POLL_S = 0.1
_LEAP_S = 1.5  # further than a scorer goes in one tick, unless its input has a hole
_HELD_S = 4.5  # for a thawed ingest node to read its backlog, and the engine to judge it


class Ring:
    """Consecutive pages of one shard, ending with entry `last`."""

    def __init__(self, last: int, keep_bytes: int) -> None:
        self.pages: deque[Page] = deque()
        self.last = last
        self._room = keep_bytes
        self._reached = self._leap_s = self._judged_by = 0.0

    def add(self, page: Page) -> None:
        page.through -= self._overstated_s(page.through)
        self.pages.append(page)
        self.last = page.number
        self._room -= page.size
        while len(self.pages) > KEEP_TICKS or (self._room < 0 and len(self.pages) > 1):
            self._room += self.pages.popleft().size

    def _overstated_s(self, through: float) -> float:
        """An ingest node that thaws stamps old receptions as new, so its log leaps ahead.

        The leap counts only once the engine has had the time to judge them.
        """
        if through > self._judged_by:
            self._leap_s = 0.0
        if self._reached and (leap_s := through - self._reached) > _LEAP_S:
            self._leap_s, self._judged_by = self._leap_s + leap_s, through + _HELD_S
        self._reached = through
        return self._leap_s

    def covers(self, after: int) -> bool:
        return after >= self.last - len(self.pages)

    def after(self, number: int) -> list[Page]:
        return list(islice(reversed(self.pages), max(self.last - number, 0)))[::-1]

    def through(self, number: int) -> float:
        """A time that the shard had surely reached by that entry; 0 if none is known."""
        back = max(self.last - number, 0) + 1
        return self.pages[-back].through if back <= len(self.pages) else 0.0


class Feed:
    def __init__(self, store: Store, now: Callable[[], float]) -> None:
        self.store, self.now = store, now
        self.blocks = Blocks(store)
        self.encoder = Encoder()
        self.backlog_encoder = Encoder()  # its own, so that clients far behind delay no others
        self.following: dict[object, Audience] = {}  # the streams that read from a ring
        self.resuming: dict[object, tuple[Audience, str, int]] = {}  # who is where in which log
        self.generation = 0
        self.rings: list[Ring] = []
        self._floor = Position(0, [])
        self._rest: asyncio.Task[None] | None = None

    async def find_end(self, shard_counts: list[int]) -> Position:
        """Returns where `follow` should start: a little earlier, for clients that resume."""
        for generation, shards in reversed(list(enumerate(shard_counts))):
            ends = await asyncio.gather(*(self._end(generation, s) for s in range(shards)))
            if any(ends):
                break
        self._floor = Position(generation, ends)
        start = Position(generation, [max(end - KEEP_TICKS, 0) for end in ends])
        self._begin(start)
        return start

    async def follow(self, start: Position) -> None:
        while True:
            start = await read_generation(self.store, start, self._take)
            self._begin(start)
            self._floor = start

    async def next_round(self) -> None:
        """Streams are served together, and then all rest, however long that round took.

        A read from the logs takes many turns of the event loop, so those must be short ones.
        """
        if self._rest is None or self._rest.done():
            self._rest = asyncio.create_task(asyncio.sleep(POLL_S))
        await asyncio.shield(self._rest)

    def end(self) -> Position:
        ends = zip(self.rings, self._floor.numbers, strict=True)
        return Position(self.generation, [max(ring.last, floor) for ring, floor in ends])

    def stalled(self) -> bool:
        """Whether some shard has stopped, or this gateway no longer hears from it in time."""
        now = self.now()
        return any(
            not ring.pages or abs(now - ring.pages[-1].tick.progress.issued) > STALL_S
            for ring in self.rings
        )

    def lag_s(self) -> float:
        """Of the slowest shard that has begun. Ingest nodes that are passed over do not count."""
        reached = (ring.pages[-1].tick.progress.now for ring in self.rings if ring.pages)
        return self.now() - min(reached, default=self.now())

    async def _end(self, generation: int, shard: int) -> int:
        return await (await self.store.log(shard_log(generation, shard))).last_hint()

    def _begin(self, start: Position) -> None:
        self.generation = start.generation
        self.rings = [Ring(number, KEEP_BYTES // len(start.numbers)) for number in start.numbers]

    async def _take(self, shard: int, number: int, tick: Tick) -> None:
        self.rings[shard].add(Page(number, tick))
