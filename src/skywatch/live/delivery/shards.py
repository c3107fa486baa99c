"""Reading a shard's ticks: from its writer, and from its log where the writer cannot help."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncGenerator, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any, Final, NamedTuple

from skywatch.base.packing import pack
from skywatch.formats.tick import decode_tick
from skywatch.live.delivery.answers import FORMAT, Answer, decode_answer
from skywatch.live.delivery.excerpts import Excerpt, Query
from skywatch.live.delivery.publisher import HOLD_S, arrivals_subject, subject
from skywatch.storage.log import Entry, Store
from skywatch.storage.log.hedging import first_answer
from skywatch.storage.log.reader import Ration

READ_TICKS: Final = 128
READ_BYTES, OPERATOR_BYTES = 4 << 20, 1 << 20
"""The most in one excerpt from the log, and for each operator in it: a slow client holds it."""
_PROBE_S: Final = HOLD_S + 0.1
_LOG_AFTER_PROBES: Final = 5  # by then a standby would have taken over and answered
_ANSWER_S: Final = 4.0  # then all that is outstanding is given up, and asked again
_PAUSE_S: Final = 10.0
_DECODER: Final = ThreadPoolExecutor(1, "ticks")
"""On the event loop, a tick of each shard in every turn would crowd out live work, and sending."""


class _Paused(NamedTuple):
    """A read that the next excerpt may go on with. A new one would seek, and fetch ahead, again."""

    entries: AsyncGenerator[Entry, None]  # which the event loop closes once it is dropped
    last: int
    expiry: asyncio.TimerHandle


class ShardReader:
    def __init__(self, store: Store, log: str, machine: str) -> None:
        """`machine` is this process's."""
        self._store, self._log = store, log
        self._machine = machine  # to ask through: the writer's, once it has answered
        self._only_in_log = 0  # entries up to this one exist, and no writer has offered them
        self._paused: dict[int, _Paused] = {}  # by the last entry that each gave

    async def read(self, query: Query, far: Ration | None = None) -> Excerpt:
        """What there is now, up to a limit. Raises `Trimmed` if the next entry is gone.

        `far` paces what is read of the log's replicas in other data centres.
        """
        while query.after >= self._only_in_log:
            ways = partial(self._insist, query), self._await_successor
            answer = await first_answer((way() for way in ways), self._probe_s)
            assert answer
            self._machine = answer.machine
            self._only_in_log = max(self._only_in_log, answer.only_in_log)
            if answer.excerpt:
                return answer.excerpt
        return await self._read_log(query, far)

    @property
    def _probe_s(self) -> float:
        return _PROBE_S + self._store.bus.round_trip_s

    async def _insist(self, query: Query) -> Answer | None:
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ANSWER_S):
                    return await first_answer(self._attempts(query), self._probe_s)

    async def _await_successor(self) -> Answer:
        """A new writer has missed the query, and the next probe may be half a second away."""
        async with self._store.bus.subscribe(arrivals_subject(self._log)) as arrivals:
            return Answer((await anext(arrivals)).data.decode(), None)

    def _attempts(self, query: Query) -> Iterator[Coroutine[Any, Any, Answer | None]]:
        """A slow answer is never asked for twice, which would make it slower.

        A probe's answer is tiny and queues behind it. So if that comes first, the query was lost.
        """
        yield self._ask(query)
        for count in itertools.count():
            due = count == _LOG_AFTER_PROBES
            yield self._look_in_log(query.after) if due else self._probe(query.after)

    async def _ask(self, query: Query) -> Answer:
        request = subject(self._log), pack(FORMAT, query), _ANSWER_S
        return decode_answer(await self._store.bus.request(*request, self._machine))

    async def _probe(self, after: int) -> Answer:
        return Answer((await self._ask(Query(after))).machine, None)

    async def _look_in_log(self, after: int) -> Answer | None:
        last = await (await self._store.log(self._log)).last_hint()
        return Answer(self._machine, None, last) if last > after else None

    async def _read_log(self, query: Query, far: Ration | None) -> Excerpt:
        log, last = await self._store.log(self._log), self._only_in_log
        excerpt = Excerpt(query.after if query.wants_rows else last - 1)
        if paused := self._paused.pop(excerpt.last, None):
            entries, last, expiry = paused
            expiry.cancel()
        else:
            entries = log.read(excerpt.last + 1, last, far)
        for _ in range(min(READ_TICKS, last - excerpt.last)):
            data = (await anext(entries)).data
            await asyncio.get_running_loop().run_in_executor(_DECODER, _take, excerpt, query, data)
            if excerpt.size > min(READ_BYTES, OPERATOR_BYTES * max(len(query.operators), 1)):
                break
        excerpt.more = not excerpt.watermark.successors
        if excerpt.more and excerpt.last < last and excerpt.last not in self._paused:
            expiry = asyncio.get_running_loop().call_later(_PAUSE_S, self._paused.pop, excerpt.last)
            self._paused[excerpt.last] = _Paused(entries, last, expiry)
        return excerpt


def _take(excerpt: Excerpt, query: Query, entry: bytes) -> None:
    excerpt.extend(query, decode_tick(entry))
