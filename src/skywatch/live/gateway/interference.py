"""`/v1/interference`: the share of flights that were jammed or spoofed, by cell and level."""

import asyncio
import contextlib
import math
from typing import Annotated, Any, Final, NamedTuple

import msgspec
import numpy as np
from aiohttp import web

from skywatch.cluster.logs import INTERFERENCE, INTERFERENCE_DAYS
from skywatch.formats.reports import BAND_FLOORS_FL, COLUMNS, Passes, time_of_passes, total
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.passes import DAY_S, HOUR_S, first_entry_from, with_entries
from skywatch.live.gateway.gateway import GATEWAY, bad_query, read_query
from skywatch.live.gateway.incidents import GEOJSON, dated, unheard_in
from skywatch.live.gateway.maps import MAPS, Maps
from skywatch.live.gateway.searches import Window
from skywatch.storage.log import Ledger, Store, Trimmed

MOST_DAYS: Final = 367
MEDIUM_SHARE, HIGH_SHARE = 0.02, 0.1

_KEPT_HOURS = 120
_PIECE_DAYS = 8
_Time = Annotated[float, msgspec.Meta(ge=0, le=1e11)]

routes = web.RouteTableDef()


class _Span(msgspec.Struct, forbid_unknown_fields=True):
    since: _Time | None = None
    until: _Time | None = None
    min_fl: int | None = None
    max_fl: int | None = None


class _Hour(NamedTuple):
    passes: Passes
    end: int  # the entry after those that it holds
    is_whole: bool


class Hours:
    """Each hour's totals. Those asked for lately are kept, and only newer entries are added."""

    def __init__(self, store: Store, maps: Maps) -> None:
        self._store, self._maps, self._reading = store, maps, asyncio.Lock()
        self._kept: dict[int, _Hour] = {}

    async def total(self, hours: range) -> tuple[Passes, range]:
        """Returns the hours that it holds too. An hour that is no longer kept brings its day."""
        async with self._reading:
            ledger = await self._store.ledger(INTERFERENCE)
            while True:
                with contextlib.suppress(Trimmed):
                    return await self._total(ledger, await _widened(ledger, hours))

    async def _total(self, ledger: Ledger, hours: range) -> tuple[Passes, range]:
        days, passes = await self._store.ledger(INTERFERENCE_DAYS), total(hours.start, [])
        last = await days.last_hint()
        saved_until = int(time_of_passes((await days.get(last)).data)) + DAY_S if last else 0
        start, stop = (
            -(-hours.start // DAY_S) * DAY_S,
            min(hours.stop // DAY_S * DAY_S, saved_until),
        )
        if start >= stop:
            start = stop = hours.stop
        else:
            first, end = [await first_entry_from(days, 1, last, time) for time in (start, stop)]
            for at in range(first, end, _PIECE_DAYS):
                piece = [each.data async for each in days.read(at, min(at + _PIECE_DAYS, end) - 1)]
                passes = await self._maps.call(with_entries, passes, piece)
        ends = range(hours.start, start, HOUR_S), range(stop, hours.stop, HOUR_S)
        parts = [part for end in ends if end for part in await self._each(ledger, end)]
        return await self._maps.call(total, hours.start, [passes, *parts]), hours

    async def _each(self, ledger: Ledger, hours: range) -> list[Passes]:
        first, last, parts = max(await ledger.first(), 1), await ledger.last_hint(), []
        if hours[0] not in self._kept:
            first = await first_entry_from(ledger, first, last, hours[0])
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
        return _Hour(await self._maps.call(with_entries, passes, own), end, end <= last)


HOURS = web.AppKey("hours", Hours)


@routes.get("/v1/interference" + GEOJSON)
async def interference(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, span = await gateway.operator(request), read_query(request, _Span)
    hours, bands = _hours(span, gateway.node.now()), _bands(span)
    async with gateway.patience():
        (_, cells, counts), hours = await request.app[HOURS].total(hours)
        unheard = await unheard_in(request, operator.id, Window(hours.start, hours.stop))
    head = dated(gateway, operator.id, Job.MAP)
    head |= {"since": hours.start, "until": hours.stop, "unheard": unheard}
    columns = counts[:, :COLUMNS:2], counts[:, 1:COLUMNS:2], counts[:, COLUMNS:]
    table = cells, np.column_stack([each[:, bands].sum(axis=1) for each in columns])
    return await request.app[MAPS].response(request, operator, head, table, describe)


def last_day(now: float) -> range:
    return _hours(_Span(), now)


async def _widened(ledger: Ledger, hours: range) -> range:
    if (first := await ledger.first()) <= 1:
        return hours
    kept = time_of_passes((await ledger.get(first)).data)
    start = hours.start // DAY_S * DAY_S if hours.start < kept else hours.start
    stop = -(-hours.stop // DAY_S) * DAY_S if hours.stop // DAY_S * DAY_S < kept else hours.stop
    return range(start, stop, HOUR_S)


def _hours(span: _Span, now: float) -> range:
    """The starts of those that the query touches. An open end makes it a day long."""
    if span.until is None:
        span.until = now if span.since is None else span.since + DAY_S
    end = math.ceil(span.until / HOUR_S)
    start = end - 24 if span.since is None else int(span.since // HOUR_S)
    if not 0 < end - start <= 24 * MOST_DAYS:
        raise bad_query(f"ask for 1 hour to {MOST_DAYS} days at a time")
    return range(start * HOUR_S, end * HOUR_S, HOUR_S)


def _bands(span: _Span) -> slice:
    """Returns which counts to add up. The first has every level, known or not."""
    if span.min_fl is None and span.max_fl is None:
        return slice(1)
    edges, lowest = [*BAND_FLOORS_FL, None], span.min_fl or 0
    if not {lowest, span.max_fl} <= {*edges} or edges.index(lowest) >= edges.index(span.max_fl):
        raise bad_query(f"`min_fl` must be below `max_fl`, and each one of {BAND_FLOORS_FL}")
    return slice(1 + edges.index(lowest), 1 + edges.index(span.max_fl))


def describe(counts: list[int]) -> dict[str, Any]:
    """It is `low` only if most flights were seen to be spared."""
    flights, affected, blind = max(counts), *counts[1:]  # a failover can lose a flight's entry
    level = often(flights, affected) or ("low" if 2 * (affected + blind) < flights else "unknown")
    return {"flights": flights, "affected": affected, "unchecked": blind, "level": level}


def often(flights: int, affected: int) -> str | None:
    """One affected flight is left out, since it may be a broken one."""
    share = (affected - 1) / max(flights, affected, 1)
    return "high" if share > HIGH_SHARE else "medium" if share >= MEDIUM_SHARE else None
