"""`/v1/playback`: a short stretch of an operator's past verdicts or tracks, for drawing."""

import asyncio
from typing import Final

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from aiohttp import web

from skywatch.base.unix_time import UnixTime
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.export import Extent
from skywatch.history.archive.past import History
from skywatch.history.archive.selection import Period, Selection
from skywatch.history.archive.tables.frames import heads_of
from skywatch.history.archive.trimming import shards_of
from skywatch.live.gateway import own_rows
from skywatch.live.gateway.gateway import GATEWAY, bad_query, json_response, read_query
from skywatch.live.gateway.incidents import dated, reading_the_past, unheard_in
from skywatch.live.gateway.past_regions import PastRegions
from skywatch.live.gateway.queue import QUEUED_S, Queue
from skywatch.live.gateway.searches import Window

LONGEST_S: Final = {"verdicts": 30.0, "tracks": 150.0}
EVERY_S: Final = 5.0
"""An aircraft with no incident has one verdict in this long."""
QUEUE = web.AppKey("playback", Queue)
REGIONS = web.AppKey("past regions", dict[str, tuple[int, PastRegions]])

_SHOWN: Final = [
    *("aircraft", "callsign", "time", "seq", "revision", "verdict", "resolution_km", "incident"),
    *("lat", "lon", "altitude_ft", "true_lat", "true_lon", "true_radius_km"),
]
_PIECE_ROWS: Final = 2000  # between which the streams have their turn

routes = web.RouteTableDef()


class _Span(msgspec.Struct):
    since: UnixTime | None = None
    until: UnixTime | None = None


@routes.get("/v1/playback/verdicts")
@routes.get("/v1/playback/tracks")
async def playback(request: web.Request) -> web.Response:
    gateway, kind = request.app[GATEWAY], request.path.rpartition("/")[2]
    node, operator = gateway.node, (await gateway.operator(request)).id
    period = _period(read_query(request, _Span), LONGEST_S[kind], node.now())
    head = dated(gateway, operator, job=None)
    head["complete"] = gateway.feed.judged_through() >= period.until
    history, turn = History(node.config, node.store, node.registry), request.app[QUEUE].turn
    async with gateway.patience(QUEUED_S), turn(operator), reading_the_past(gateway):
        head["unheard"] = await unheard_in(request, operator, Window(period.since, period.until))
        extent, regions = await _extent(request), await _regions(request, operator)
        read, cut = (own_rows.tracks, _plain) if kind == "tracks" else (own_rows.verdicts, _thinned)
        found = read(history, extent, Selection(period), operator, node.registry, regions)
        tables = [await asyncio.to_thread(cut, each) async for each in found]
    return json_response(head | {"rows": await asyncio.to_thread(_encoded, tables)})


def _period(span: _Span, longest_s: float, now: float) -> Period:
    """An open end makes it as long as it may be."""
    if span.until is None:
        span.until = now if span.since is None else span.since + longest_s
    period = Period(span.until - longest_s if span.since is None else span.since, span.until)
    if not period.since < period.until <= period.since + longest_s + 0.001:
        raise bad_query(f"`until` must be after `since`, by at most {longest_s:g} s")
    return period


async def _extent(request: web.Request) -> Extent:
    node = request.app[GATEWAY].node
    layout = node.newest_layout
    shards = (shard for n in range(len(layout.shard_counts)) for shard in shards_of(layout, n))
    lasts = {it.log: await (await node.store.log(it.log)).last_hint() for it in shards}
    return Extent(Segment(), lasts, {}, 0)


async def _regions(request: web.Request, operator: str) -> PastRegions:
    """Reading them takes the registry's whole log, so they are kept until that grows."""
    known, node = request.app[REGIONS], request.app[GATEWAY].node
    if known.get(operator, (0,))[0] != (version := node.registry.version):
        known[operator] = version, await PastRegions.read(node.store, operator, version)
    return known[operator][1]


def _plain(points: pa.Table) -> pa.Table:
    return points.drop_columns("tick")


def _thinned(table: pa.Table) -> pa.Table:
    """Returns each aircraft's last verdict in each step of time, but no late or outvoted one."""
    table = table.filter(pc.and_not(table["seq"].is_valid(), table["outvoted"]))
    step_s = np.where(table["incident"].is_valid().to_numpy(), 1.0, EVERY_S)
    steps = (table["time"].to_numpy() // step_s * step_s).astype(np.int64)
    _, from_end = np.unique((steps << 24 | heads_of(table) & 0xFFFFFF)[::-1], return_index=True)
    return table.select(_SHOWN).take(np.sort(len(table) - 1 - from_end))


def _encoded(tables: list[pa.Table]) -> msgspec.Raw:
    pieces = (piece for table in tables for piece in table.to_batches(_PIECE_ROWS) if len(piece))
    return msgspec.Raw(
        b"[%b]" % b",".join(msgspec.json.encode(it.to_pylist())[1:-1] for it in pieces)
    )
