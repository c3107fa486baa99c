"""`/v1/statistics`: an operator's totals and trends, by FIR, level, effect and airline."""

import asyncio
from typing import Any, Final

import msgspec
from aiohttp import web

from skywatch.base.unix_time import UnixTime
from skywatch.live.delivery.passes import DAY_S
from skywatch.live.gateway.airspace import CHARTS
from skywatch.live.gateway.gateway import GATEWAY, bad_query, json_response, read_query
from skywatch.live.gateway.incidents import dated, unheard_in
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.queue import Queue
from skywatch.live.gateway.reports import totals
from skywatch.live.gateway.searches import Window

MOST_DAYS: Final = 93
USUAL_DAYS: Final = 31
QUEUE = web.AppKey("statistics", Queue)

routes = web.RouteTableDef()


class _Span(msgspec.Struct):
    since: UnixTime | None = None
    until: UnixTime | None = None


@routes.get("/v1/statistics")
@routes.get("/v1/statistics.csv")
async def statistics(request: web.Request) -> web.Response:
    app, gateway = request.app, request.app[GATEWAY]
    head = dated(gateway, operator := (await gateway.operator(request)).id)
    since, until = _period(read_query(request, _Span), head["time"])
    async with gateway.patience(), app[QUEUE].turn(operator):
        digests = await app[INDEX].ask(lambda history: history.digests(since, until))
        window = Window(since, until, limit=1 << 30)
        events, _ = await app[INDEX].ask(lambda history: history.events(operator, window))
        head["unheard"] = await unheard_in(request, operator, window)
        chart = await asyncio.to_thread(app[CHARTS].current)
        made = await asyncio.to_thread(totals.totals, digests, operator, since, until, chart)
    if request.path.endswith(".csv"):
        text = await asyncio.to_thread(totals.as_csv, made, head["unheard"])
        return web.Response(text=text, content_type="text/csv")
    kinds = [each.kind for each in events if not each.merged_into]
    counts: dict[str, Any] = {kind: kinds.count(kind) for kind in ("jamming", "spoofing")}
    return json_response(head | {"since": since, "until": until, "area_events": counts} | made)


def _period(span: _Span, now: float) -> tuple[float, float]:
    """An open end makes it `USUAL_DAYS` long, by default up to the end of today."""
    if span.until is None:
        today_ends = (now // DAY_S + 1) * DAY_S
        span.until = today_ends if span.since is None else span.since + USUAL_DAYS * DAY_S
    since = max(span.until - USUAL_DAYS * DAY_S, 0) if span.since is None else span.since
    if not 0 < span.until - since <= MOST_DAYS * DAY_S:
        raise bad_query(f"`until` must be after `since`, by at most {MOST_DAYS} days")
    return since, span.until
