"""Older ticks of one shard, for the clients that the live feed has left behind.

Clients tend to fall behind together. So they queue here, and one read serves all that are near
each other. The rearmost goes first, after which they stay together. Those whose share of
one tick fills a read go apart from the rest, which would otherwise keep to their pace.
"""

import asyncio
import math
from collections import Counter
from typing import Final

from skywatch.base.errors import FormatError
from skywatch.cluster.registry import Registry
from skywatch.live.delivery.excerpts import Part, Query, own_rows, size_of
from skywatch.live.delivery.publisher import ANSWER_BYTES
from skywatch.live.delivery.shards import READ_TICKS, ShardReader
from skywatch.live.gateway.pages import Page, share_out
from skywatch.storage.log import Trimmed

NEAR_TICKS: Final = 2 * READ_TICKS
"""A client waits for one that is up to this far behind it."""
_GATHER_S: Final = 0.01


class Backlog:
    def __init__(self, reader: ShardReader, registry: Registry) -> None:
        self.reader, self._registry = reader, registry
        self._waiting: dict[asyncio.Future[Page], tuple[str, int]] = {}  # longest first
        self._large: set[str] = set()  # operators
        self._serving: asyncio.Task[None] | None = None

    def page(self, operator: str, after: int) -> asyncio.Future[Page]:
        """A page of what follows that entry, or `Trimmed`. Cancel it to leave the queue."""
        wanted: asyncio.Future[Page] = asyncio.get_running_loop().create_future()
        self._waiting[wanted] = operator, after
        wanted.add_done_callback(self._leave)
        if self._serving is None or self._serving.done():
            self._serving = asyncio.create_task(self._serve())
        return wanted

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
            query = self._next_query()
            try:
                page = Page(query, await self.reader.read(query))
            except (Trimmed, FormatError) as error:
                for wanted, (_, after) in self._waiting.items():
                    if after == query.after and not wanted.done():
                        wanted.set_exception(error)
                continue
            served = {
                wanted: operator
                for wanted, (operator, after) in self._waiting.items()
                if query.operators.get(operator, math.inf) <= after <= page.last
                and not wanted.done()
            }
            share_out([page], self._registry, Counter(served.values()))
            self._note_sizes(page)
            for wanted in served:
                wanted.set_result(page)

    def _note_sizes(self, page: Page) -> None:
        for part in page.excerpt.parts[-1:]:
            row_bytes = size_of(part.outcome) / max(len(part.outcome.verdicts), 1)
            for operator, rows in own_rows(part.routes.verdicts, page.query.operators).items():
                is_large = len(rows) * row_bytes > ANSWER_BYTES / 2
                (self._large.add if is_large else self._large.discard)(operator)

    def _next_query(self) -> Query:
        first, longest = next(iter(self._waiting.values()))
        near = [
            (operator, after)
            for operator, after in self._waiting.values()
            if after >= longest - NEAR_TICKS and (operator in self._large) == (first in self._large)
        ]
        operators = dict(sorted(near, reverse=True))  # an operator's rearmost client counts
        return Query(min(operators.values()), operators)
