"""A shard's writer answers queries from its newest ticks, so that nobody reads whole entries.

It holds only what is committed, so an answer is right even from a writer that has been deposed.
Readers pull, so one that is slow or behind gets fewer and larger answers, and nothing queues.
"""

import asyncio
import contextlib
from collections import deque
from itertools import islice
from typing import Final

from prometheus_client import Counter

from skywatch.base.packing import unpack
from skywatch.formats.tick import Progress, SavedTick
from skywatch.live.delivery.answers import FORMAT, Answer, encode_answer
from skywatch.live.delivery.excerpts import Excerpt, Part, Query, Watermark, size_of
from skywatch.storage.log import Bus, Message
from skywatch.storage.log.bus import MESSAGE_BYTES

KEEP_TICKS: Final = 150
KEEP_BYTES: Final = 48 << 20
ANSWER_BYTES: Final = 512 << 10
"""An answer ends with the tick that takes it past this."""
HOLD_S: Final = 0.25
"""How long an empty answer is held back, so that news can go out in it at once.
A stalled writer holds back every empty answer, so that the reader hears its successor first."""
_STOPPED_S: Final = 1.0

_BYTES = Counter("skywatch_excerpt_bytes", "Bytes of ticks sent to their readers", ["reader"])


def subject(log: str) -> str:
    return f"excerpts.{log}"


def arrivals_subject(log: str) -> str:
    """A new writer names its machine here."""
    return f"writer.{log}"


class Publisher:
    def __init__(self, bus: Bus, log: str, last: int, machine: str) -> None:
        """The first tick added will be the one after entry `last`."""
        self._bus, self._log, self._machine = bus, log, machine
        self._ticks: deque[SavedTick] = deque()
        self._last, self._room = last, KEEP_BYTES
        self._watermark: Watermark | None = None
        self._moved_at = 0.0
        self._shared: dict[tuple[int, ...], bytes] = {}  # answers that are up to date, by ticks
        self._moved = asyncio.Event()

    def add(self, number: int, tick: SavedTick) -> None:
        """Call this for each tick once it is committed."""
        assert number == self._last + 1
        self._ticks.append(tick)
        self._last, self._room = number, self._room - size_of(tick.outcome)
        while len(self._ticks) > KEEP_TICKS or self._room < 0:
            self._room += size_of(self._ticks.popleft().outcome)
        self.idle(tick.progress)

    def idle(self, progress: Progress) -> None:
        """The shard has got this far, with nothing to commit since the last tick."""
        self._watermark, self._moved_at = Watermark.of(progress), asyncio.get_running_loop().time()
        self._shared.clear()
        moved, self._moved = self._moved, asyncio.Event()
        moved.set()

    async def run(self) -> None:
        bus = self._bus
        async with bus.subscribe(subject(self._log)) as inbox, asyncio.TaskGroup() as answering:
            await bus.publish(arrivals_subject(self._log), self._machine.encode())
            async for message in inbox:
                answering.create_task(self._reply(message))

    async def _reply(self, message: Message) -> None:
        query = unpack(FORMAT, message.data, Query)
        excerpt = Excerpt(query.after if query.wants_rows else self._last)
        stopped = asyncio.get_running_loop().time() - self._moved_at > _STOPPED_S
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HOLD_S):
                while self._fill(excerpt, query) and (stopped or self._has_no_news(query)):
                    await self._moved.wait()
        self._fill(excerpt, query)  # a tick may have come just as the hold ended
        if query.after <= self._last and (answer := self._answer(excerpt)):
            data = self._encoded(answer)
            _BYTES.labels("dispatcher" if query.incidents else "gateway").inc(len(data))
            await self._bus.publish(message.reply, data)

    def _has_no_news(self, query: Query) -> bool:
        """Given that it has no rows."""
        return query.incidents or bool(self._watermark and self._watermark.issued <= query.known)

    def _encoded(self, answer: Answer) -> bytes:
        """Every gateway that has a worldwide stream is sent the same ticks, uncut.

        Between data centres the bytes take longer than squeezing them does.
        """
        excerpt, is_far = answer.excerpt, self._bus.round_trip_s > 0
        if not excerpt or excerpt.more or not all(map(self._is_uncut, excerpt.parts)):
            return encode_answer(answer, squeezed=is_far)
        if (key := (excerpt.last, *(part.number for part in excerpt.parts))) not in self._shared:
            self._shared[key] = encode_answer(answer, squeezed=is_far)
        return self._shared[key]

    def _is_uncut(self, part: Part) -> bool:
        back = part.number - self._last - 1
        return -back <= len(self._ticks) and (
            part.outcome.verdicts is self._ticks[back].outcome.verdicts
        )

    def _fill(self, excerpt: Excerpt, query: Query) -> bool:
        """Add the ticks that the excerpt lacks. Returns whether it is up to date, yet empty."""
        if (skip := len(self._ticks) - (self._last - excerpt.last)) < 0:
            return False
        for tick in islice(self._ticks, skip, None):
            if excerpt.size > ANSWER_BYTES:
                break
            excerpt.extend(query, tick)
        return not excerpt.parts

    def _answer(self, excerpt: Excerpt) -> Answer | None:
        if excerpt.size > MESSAGE_BYTES // 2:
            return Answer(self._machine, None, excerpt.last)
        if excerpt.last < (forgotten := self._last - len(self._ticks)):
            return Answer(self._machine, None, forgotten)
        if self._watermark is None:
            return None
        excerpt.more = excerpt.last < self._last
        if not excerpt.more:
            excerpt.watermark = self._watermark
        return Answer(self._machine, excerpt)
