"""Older ticks of one shard, for the clients that the live feed has left behind.

Clients tend to fall behind together, and a log can only be read whole. So they go as a convoy:
one read serves all that are near each other, the rearmost go first, and the next read waits for
those that are still sending the last. Those whose share of one tick fills a read go apart from the
rest, which would otherwise keep to their pace.
"""

import asyncio
import math
from collections import Counter
from collections.abc import Callable
from typing import Final, NamedTuple

from skywatch.base.errors import FormatError
from skywatch.cluster.registry import Registry
from skywatch.core.intake.records import TICK_S
from skywatch.live.delivery.excerpts import Part, Query, own_rows, size_of
from skywatch.live.delivery.publisher import ANSWER_BYTES
from skywatch.live.delivery.shards import READ_TICKS, ShardReader
from skywatch.live.gateway.pages import Page, share_out
from skywatch.storage.log import Trimmed
from skywatch.storage.log.reader import Ration

NEAR_TICKS: Final = 2 * READ_TICKS
"""A client waits for one that is up to this far behind it."""
LEAST_PACE: Final = 2.0
"""A client is waited for while it takes pages this many times as fast as they were made."""
_GATHER_S: Final = 0.01


class _Want(NamedTuple):
    operator: str
    after: int
    client: object
    clock: Callable[[], float]
    keeps_pace: bool = True
    due: float = 0.0  # once it has been served: when, by its clock, it should ask again


class Backlog:
    def __init__(
        self,
        reader: ShardReader,
        registry: Registry,
        tick_s: float = TICK_S,
        far: Ration | None = None,
    ) -> None:
        self.reader, self._registry, self._tick_s, self._far = reader, registry, tick_s, far
        self.missed = 0
        """The gateway was away until this entry. If its whole data centre was, the replica there is
        behind too, and all its gateways would read across the links at once. So that is paced."""
        self._waiting: dict[asyncio.Future[Page], _Want] = {}  # longest first
        self._expected: dict[object, _Want] = {}  # by client
        self._large: set[str] = set()  # operators
        self._serving: asyncio.Task[None] | None = None

    def page(
        self,
        operator: str,
        after: int,
        client: object = None,
        clock: Callable[[], float] | None = None,
    ) -> asyncio.Future[Page]:
        """A page of what follows that entry, or `Trimmed`. Cancel it to leave the queue.

        A `client`, which is anything hashable, is expected to ask again until it is excused.
        Its pace is judged by its own `clock`, which stops while this gateway keeps it waiting.
        Or a busy gateway would find them all slow, and read the log again for each.
        """
        loop, last = asyncio.get_running_loop(), self._expected.pop(client, None)
        wanted: asyncio.Future[Page] = loop.create_future()
        keeps_pace = not last or last.clock() <= last.due
        self._waiting[wanted] = _Want(operator, after, client, clock or loop.time, keeps_pace)
        wanted.add_done_callback(self._leave)
        if self._serving is None or self._serving.done():
            self._serving = asyncio.create_task(self._serve())
        return wanted

    def excuse(self, client: object) -> None:
        self._expected.pop(client, None)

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

    def _leave(self, wanted: asyncio.Future[Page]) -> None:
        del self._waiting[wanted]
        if not self._waiting and self._serving and wanted.cancelled():
            self._serving.cancel()
            self._serving = None

    async def _serve(self) -> None:
        while True:
            await asyncio.sleep(_GATHER_S)
            if not self._waiting:
                return
            if not (query := self._next_query()):
                continue
            try:
                far = self._far if query.after < self.missed else None
                self._hand_out(Page(query, await self.reader.read(query, far)))
            except (Trimmed, FormatError) as error:
                for wanted, want in self._waiting.items():
                    if want.after == query.after and not wanted.done():
                        wanted.set_exception(error)

    def _hand_out(self, page: Page) -> None:
        served = {
            wanted: want
            for wanted, want in self._waiting.items()
            if page.query.operators.get(want.operator, math.inf) <= want.after <= page.last
            and not wanted.done()
        }
        share_out([page], self._registry, Counter(want.operator for want in served.values()))
        self._note_sizes(page)
        allowed_s = (page.last - page.query.after) * self._tick_s / LEAST_PACE
        for wanted, want in served.items():
            wanted.set_result(page)
            if want.client:
                due = want.clock() + allowed_s
                self._expected[want.client] = want._replace(after=page.last, due=due)

    def _note_sizes(self, page: Page) -> None:
        for part in page.excerpt.parts[-1:]:
            row_bytes = size_of(part.outcome) / max(len(part.outcome.verdicts), 1)
            for operator, rows in own_rows(part.routes.verdicts, page.query.operators).items():
                is_large = len(rows) * row_bytes > ANSWER_BYTES / 2
                (self._large.add if is_large else self._large.discard)(operator)

    def _next_query(self) -> Query | None:
        """For the client that has waited longest, of those that wait for no other."""
        large = self._large
        awaited = {
            (want.operator in large, want.after)
            for want in self._expected.values()
            if want.keeps_pace and want.clock() < want.due
        }
        for first in self._waiting.values():
            kind, least = first.operator in large, first.after - NEAR_TICKS
            if not any(own == kind and least <= after <= first.after for own, after in awaited):
                near = [
                    (want.operator, want.after)
                    for want in self._waiting.values()
                    if want.after >= least and (want.operator in large) == kind
                ]
                operators = dict(sorted(near, reverse=True))  # an operator's rearmost client counts
                return Query(min(operators.values()), operators)
        return None
