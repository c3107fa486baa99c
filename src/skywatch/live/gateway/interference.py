"""`/v1/interference`: the share of flights that were jammed or spoofed, by cell and hour."""

import asyncio
import contextlib
import math
from typing import Annotated, Any, Final, NamedTuple

import msgspec
from aiohttp import web

from skywatch.cluster.logs import INTERFERENCE
from skywatch.formats.reports import Passes, decode_passes, time_of_passes, total
from skywatch.live.delivery.passes import HOUR_S
from skywatch.live.gateway.gateway import GATEWAY, read_query
from skywatch.live.gateway.incidents import GEOJSON, dated
from skywatch.live.gateway.maps import MAPS, Maps
from skywatch.storage.log import Ledger, Store, Trimmed
from skywatch.storage.log.search import bisect_log

MOST_HOURS: Final = 25
MEDIUM_SHARE, HIGH_SHARE = 0.02, 0.1

_KEPT_HOURS = 72
_Time = Annotated[float, msgspec.Meta(ge=0, le=1e11)]

routes = web.RouteTableDef()


class _Span(msgspec.Struct, forbid_unknown_fields=True):
    since: _Time | None = None
    until: _Time | None = None


class _Hour(NamedTuple):
    passes: Passes
    end: int  # the entry after those that it holds
    is_whole: bool


class Hours:
    """Each hour's totals. Those asked for lately are kept, and only newer entries are added."""

    def __init__(self, store: Store, maps: Maps) -> None:
        self._store, self._maps, self._reading = store, maps, asyncio.Lock()
        self._kept: dict[int, _Hour] = {}

    async def total(self, hours: range) -> Passes:
        async with self._reading:
            ledger = await self._store.ledger(INTERFERENCE)
            while True:
                with contextlib.suppress(Trimmed):
                    return await self._maps.call(
                        total, hours.start, await self._each(ledger, hours)
                    )

    async def _each(self, ledger: Ledger, hours: range) -> list[Passes]:
        first, last, parts = max(await ledger.first(), 1), await ledger.last_hint(), []
        if hours[0] not in self._kept:
            first = await bisect_log(
                ledger.get, first, last, lambda d: time_of_passes(d) >= hours[0]
            )
        for time in hours:
            hour = self._kept.pop(time, None) or _Hour(total(time, []), first, False)
            if not hour.is_whole and (start := max(hour.end, first)) <= last:
                hour = await self._extended(hour.passes, ledger, start, last)
            if hour.is_whole or len(hour.passes.cells):  # else its first entry is not known yet
                self._kept[time] = hour
            first = max(hour.end, first)
            parts.append(hour.passes)
        self._kept = dict([*self._kept.items()][-_KEPT_HOURS:])
        return parts

    async def _extended(self, passes: Passes, ledger: Ledger, first: int, last: int) -> _Hour:
        own = []
        async with contextlib.aclosing(ledger.read(first, last)) as entries:
            async for entry in entries:
                if time_of_passes(entry.data) >= passes.time + HOUR_S:
                    break
                own.append(entry.data)
        end = first + len(own)
        return _Hour(await self._maps.call(_with, passes, own), end, end <= last)


HOURS = web.AppKey("hours", Hours)


@routes.get("/v1/interference" + GEOJSON)
async def interference(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, hours = await gateway.operator(request), _hours(request, gateway.node.now())
    async with gateway.patience():
        _, cells, counts = await request.app[HOURS].total(hours)
    head = dated(gateway) | {"since": hours.start, "until": hours.stop}
    return await request.app[MAPS].response(request, operator, head, (cells, counts), _describe)


def _with(passes: Passes, entries: list[bytes]) -> Passes:
    return total(passes.time, [passes, *map(decode_passes, entries)])


def _hours(request: web.Request, now: float) -> range:
    """The starts of those that the query touches. An open end makes it a day long."""
    span = read_query(request, _Span)
    if span.until is None:
        span.until = now if span.since is None else span.since + 24 * HOUR_S
    end = math.ceil(span.until / HOUR_S)
    start = end - 24 if span.since is None else int(span.since // HOUR_S)
    if not 0 < end - start <= MOST_HOURS:
        raise web.HTTPBadRequest(text=f"bad query: ask for 1 to {MOST_HOURS} hours at a time")
    return range(start * HOUR_S, end * HOUR_S, HOUR_S)


def _describe(counts: list[int]) -> dict[str, Any]:
    """One affected flight is left out of the `level`, since it may be a broken one."""
    flights, affected = max(counts), counts[1]  # a change of dispatcher can lose a flight's entry
    share = (affected - 1) / flights
    level = "high" if share > HIGH_SHARE else "medium" if share >= MEDIUM_SHARE else "low"
    return {"flights": flights, "affected": affected, "level": level}
