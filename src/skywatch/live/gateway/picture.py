"""`GET /v1/operator` and `GET /v1/traffic`: the region, and what is flying in it now."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from skywatch.base.records import join
from skywatch.cluster.registry import Operator
from skywatch.core.engine.outcome import VERDICT, Outcome, with_verdicts
from skywatch.core.engine.tables import track_table
from skywatch.core.engine.tracking import no_fix
from skywatch.formats.regions import region_json
from skywatch.live.gateway import geojson
from skywatch.live.gateway.encoding import no_fix_objects
from skywatch.live.gateway.gateway import GATEWAY, json_response
from skywatch.live.gateway.queue import Queue
from skywatch.live.gateway.verdict_json import verdict_array

STANDS_S = 10.0
"""A verdict or a track point stands this long, unless a later one replaces it."""
_CHUNK_BYTES = 256 << 10

routes = web.RouteTableDef()


class RegionTexts:
    """Each operator's region as JSON, made once and away from the event loop."""

    def __init__(self) -> None:
        self._made: dict[str, tuple[msgspec.Raw, bytes]] = {}
        self._making = asyncio.Lock()

    async def of(self, own: Operator) -> bytes:
        if not self._has(own):
            async with self._making:
                if not self._has(own):
                    self._made[own.id] = (
                        own.region,
                        await asyncio.to_thread(region_json, own.region),
                    )
        return self._made[own.id][1]

    def _has(self, own: Operator) -> bool:
        return own.id in self._made and self._made[own.id][0] is own.region


REGIONS = web.AppKey("regions", RegionTexts)
QUEUE = web.AppKey("traffic", Queue)


@routes.get("/v1/operator")
async def operator(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    token = await gateway.token(request)
    own = gateway.node.registry.all_operators[token.operator]
    region = memoryview(await request.app[REGIONS].of(own))
    terms = {"id": token.id, "name": token.name, "roles": token.roles, "expires": token.expires}
    rest = {"id": own.id, "resolution_km": own.coarsest_clean_km, "token": terms}

    async def body() -> AsyncIterator[bytes | memoryview]:
        yield msgspec.json.encode(rest | {"gateways": gateway.addresses.urls()})[:-1]
        yield b',"region":'
        for start in range(0, len(region), _CHUNK_BYTES):
            yield region[start : start + _CHUNK_BYTES]
            await asyncio.sleep(0)
        yield b"}"

    return web.Response(body=body(), content_type="application/json")


@routes.get(r"/v1/traffic{geojson:(\.geojson)?}")
async def traffic(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    own, feed = await gateway.operator(request), gateway.feed

    async def make() -> web.Response:
        heard = feed.heard(own.id)
        head = {"time": feed.now(), "delayed": heard.delayed, "partial": heard.partial}
        outcomes = await feed.recent(own.id, STANDS_S)
        return await asyncio.to_thread(_picture, head, outcomes, request.match_info["geojson"])

    async with gateway.patience():
        return await request.app[QUEUE].shared(own.id, request, make)


def _picture(head: dict[str, Any], outcomes: Sequence[Outcome], suffix: str) -> web.Response:
    verdicts = _latest(outcomes, head["time"] - STANDS_S)
    listed = _without_fix(outcomes, head["time"] - no_fix.STANDS_S)
    tracks = _newest_points(outcomes, head["time"] - STANDS_S)
    if suffix:
        return geojson.response(head | {"no_fix": listed}, verdicts + tracks)
    return json_response(head | {"verdicts": verdicts, "no_fix": listed, "tracks": tracks})


def _newest_points(outcomes: Sequence[Outcome], since: float) -> list[dict[str, Any]]:
    points = track_table(*outcomes)
    newest = {name: row for row, name in enumerate(points["aircraft"].to_pylist())}
    rows = np.fromiter(newest.values(), int)
    return [each for each in points.take(rows).to_pylist() if each["time"] >= since]


def _without_fix(outcomes: Sequence[Outcome], since: float) -> list[dict[str, Any]]:
    newest = {each["aircraft"]: each for each in no_fix_objects(*outcomes)}
    return [each for each in newest.values() if each["state"] == "no_fix" and each["time"] >= since]


def _latest(outcomes: Sequence[Outcome], since: float) -> list[dict[str, Any]]:
    """Each aircraft's newest verdict that is neither late nor outvoted."""
    verdicts = join([outcome.verdicts for outcome in outcomes], VERDICT)
    rows = np.flatnonzero((verdicts["time"] >= since) & ~verdicts["late"] & ~verdicts["outvoted"])
    rows = rows[np.lexsort((verdicts["revision"][rows], verdicts["seq"][rows]))][::-1]
    _, newest = np.unique(verdicts["head"][rows] & 0xFFFFFF, return_index=True)
    chosen = np.zeros(len(verdicts), bool)
    chosen[rows[newest]] = True
    ends = np.cumsum([len(outcome.verdicts) for outcome in outcomes], dtype=int)
    picks = zip(outcomes, map(np.flatnonzero, np.split(chosen, ends)), strict=False)
    arrays = (verdict_array(with_verdicts(each, own)) for each, own in picks if len(own))
    return [row for each in arrays for row in msgspec.json.decode(each, type=list[dict[str, Any]])]
