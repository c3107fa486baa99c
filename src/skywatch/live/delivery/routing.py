"""Keeps a shard's writer routing by the registry's regions and limits, as those change.

New regions are built beside the ticks, which go on under the old ones meanwhile. Who was sent the
verdicts before a change is read from the log, or just after a reshard from the old logs, so a
successor finds the same. So are the operators of each incident, and its earlier ones from the alert
log. A new writer waits for those only if it has a point that needs them.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Callable, Iterable, Sequence
from typing import Final, TypeAlias

from msgspec.structs import replace

from skywatch.cluster.access import StoredRegistry
from skywatch.cluster.logs import ALERTS, Shard
from skywatch.core.engine.judging.silence import LOST_S
from skywatch.core.engine.outcome import Outcome
from skywatch.core.intake.records import TICK_S
from skywatch.formats.tick import Progress, SavedTick, Terms, decode_progress, decode_tick
from skywatch.live.delivery.audiences import Audiences
from skywatch.live.delivery.regions import Regions
from skywatch.live.delivery.rerouting import Rerouting, Sent
from skywatch.live.delivery.steps import recover
from skywatch.storage.log import Log, Store
from skywatch.storage.log.search import bisect_log

FOLLOWS_S: Final = 2 * LOST_S
"""By the shard's watermark, a verdict's revisions and its `lost` come within this."""
_AWAY_S: Final = 1.0  # between two ticks; the registry may then have missed a change
_WAIT_S: Final = 0.1  # small regions are ready sooner, and so hold from the very next tick

_Span: TypeAlias = tuple[Log, int, int]  # with its first and last entries


class Routing:
    """For one turn of duty. Close it when that ends."""

    def __init__(
        self,
        registry: StoredRegistry,
        log: Log,
        store: Store,
        now: Callable[[], float],
        ancestors: Sequence[Sequence[Shard]],
    ) -> None:
        self._ancestors = ancestors
        self._now, self._prepared_at = now, -math.inf
        self._registry, self._log, self._regions = registry, log, Regions([])
        self._version = -1
        self._limits_km: dict[str, float] = {}
        self._building: asyncio.Task[tuple[Regions, Sent, int | None]] | None = None
        self._rerouting: Rerouting | None = None
        self._rerouting_until = 0.0
        self._number = 0
        self._terms: Terms | None = None
        self._audiences, self._store = Audiences(), store
        self._recalling: asyncio.Task[None] | None = None

    def close(self) -> None:
        for task in filter(None, (self._building, self._recalling)):
            task.cancel()

    def take_up(self, ticks: Iterable[SavedTick]) -> None:
        """The last writer's latest, which serve until the log has been read."""
        self._audiences.take_up(ticks)

    async def prepare(self, number: int, progress: Progress) -> None:
        """Call this just before each tick, even a skipped one, with the log's last entry."""
        before, self._prepared_at = self._prepared_at, self._now()
        if self._prepared_at > before + _AWAY_S:
            await self._registry.confirm()
        self._number, self._terms = number, progress.terms if number else None
        if self._version != self._registry.version and not self._building:
            first, self._version = self._version < 0, self._registry.version
            self._building = asyncio.create_task(self._build(first))
            await asyncio.wait([self._building], timeout=None if first else _WAIT_S)
        if self._building and self._building.done():
            (self._regions, sent, read), self._building = self._building.result(), None
            if read is not None:
                await _read(sent, [(self._log, read + 1, number)])
                self._rerouting = await asyncio.to_thread(Rerouting, sent)
                self._rerouting_until = progress.now + FOLLOWS_S
        self._limits_km = self._registry.limits_km
        if not self._recalling:
            self._recalling = asyncio.create_task(self._recall(number))
        if self._recalling.done():
            self._recalling.result()

    def is_ready_for(self, outcome: Outcome) -> bool:
        """If not, `tick` must wait for `finish_recalling`."""
        assert self._recalling
        return self._recalling.done() or self._audiences.knows_all_for(outcome)

    async def finish_recalling(self) -> None:
        assert self._recalling
        await self._recalling

    def tick(self, progress: Progress, outcome: Outcome) -> SavedTick:
        routes = self._regions.route(outcome)
        if self._rerouting:
            routes = self._rerouting.correct(outcome, routes)
        routes = replace(routes, tracks=self._audiences.widen(outcome, routes))
        if progress.now > self._rerouting_until:
            self._rerouting = None
        last = self._terms
        same = last and last.limits_km == self._limits_km
        since = last.limits_from if last and same else self._number + 1
        terms = Terms(self._limits_km, since, self._regions.digest, bool(self._rerouting))
        return SavedTick(replace(progress, terms=terms), outcome, routes)

    async def _build(self, first: bool) -> tuple[Regions, Sent, int | None]:
        """The regions, and if they may differ from the last ticks', what those sent up to which."""
        operators, sent, last = [*self._registry.operators.values()], Sent(), self._number
        before = [self._terms] if last else await self._inherited_terms()
        regions = await asyncio.to_thread(Regions, operators, self._regions)
        if first:
            changed = any(t.rerouting or t.regions != regions.digest for t in before if t)
        else:
            changed = regions.digest != self._regions.digest
        if not changed:
            return regions, sent, None
        await _read(sent, await self._followed(last))
        return regions, sent, last

    async def _recall(self, last: int) -> None:
        alerts = await self._store.log(ALERTS)
        told, _ = await recover(alerts, await alerts.last_hint())
        self._audiences.include({name: {*each.operators} for name, each in told.open.items()})
        async for tick in _ticks(await self._followed(last)):
            self._audiences.recall(tick.outcome, tick.routes)

    async def _inherited_terms(self) -> list[Terms | None]:
        spans = await self._followed(0)
        return [decode_progress((await log.get(last)).data).terms for log, _, last in spans]

    async def _followed(self, last: int) -> list[_Span]:
        """The ticks of the last `FOLLOWS_S` up to this entry, with each aircraft's in order."""
        spans = newer = [await _end_of(self._log, last)]
        for shards in self._ancestors:
            if all(first > 1 for _, first, _ in newer):
                break
            logs = [await self._store.log(shard.log) for shard in shards]
            newer = [await _end_of(log, await log.last()) for log in logs]
            spans = newer + spans
        return [span for span in spans if span[1] <= span[2]]


async def _end_of(log: Log, last: int) -> _Span:
    """The entries within `FOLLOWS_S` of this one."""
    oldest = max(await log.first(), last - 2 * round(FOLLOWS_S / TICK_S)) if last else 1
    if oldest <= last:
        since = decode_progress((await log.get(last)).data).now - FOLLOWS_S
        oldest = await bisect_log(log.get, oldest, last, lambda d: decode_progress(d).now >= since)
    return log, oldest, last


async def _read(sent: Sent, spans: list[_Span]) -> None:
    async for tick in _ticks(spans):
        sent.add(tick.outcome, tick.routes)


async def _ticks(spans: list[_Span]) -> AsyncIterator[SavedTick]:
    for log, first, last in spans:
        if first <= last:
            async for entry in log.read(first, last):
                yield decode_tick(entry.data)
                await asyncio.sleep(0)
