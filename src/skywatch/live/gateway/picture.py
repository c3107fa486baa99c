"""`GET /v1/operator` and `GET /v1/traffic`: the region, and what is flying in it now."""

import asyncio
from typing import Any

import msgspec
import numpy as np
from aiohttp import web

from skywatch.live.gateway import geojson
from skywatch.live.gateway.encoding import Audience, encode_verdicts
from skywatch.live.gateway.gateway import GATEWAY, json_response
from skywatch.live.gateway.pages import Page
from skywatch.live.gateway.verdicts import is_delayed

STANDS_S = 10.0
"""A verdict stands this long, unless a later one replaces it."""

routes = web.RouteTableDef()


@routes.get("/v1/operator")
async def operator(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    own = await gateway.operator(request)
    return json_response(
        {
            "id": own.id,
            "region": own.geometry,
            "resolution_km": own.resolution_km,
            "gateways": gateway.node.config.api_urls,
        }
    )


@routes.get(r"/v1/traffic{geojson:(\.geojson)?}")
async def traffic(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    own, feed = await gateway.operator(request), gateway.feed
    now, pages = feed.now(), [page for ring in feed.rings for page in ring.pages]
    through = min(ring.through(ring.last) for ring in feed.rings)
    head = {"time": now, "delayed": is_delayed(feed, now - through)}
    audience = Audience(own.id, own.resolution_km)
    verdicts = await asyncio.to_thread(_latest, pages, audience, now - STANDS_S)
    if request.match_info["geojson"]:
        return geojson.response(head, verdicts)
    return json_response(head | {"verdicts": verdicts})


def _latest(pages: list[Page], audience: Audience, since: float) -> list[dict[str, Any]]:
    """Each aircraft's newest verdict that is neither late nor outvoted."""
    newest: dict[int, int] = {}
    parts = []
    for page in reversed(pages):
        rows = page.tick.routes.verdicts.of(audience.operator)[::-1]
        verdicts = page.tick.outcome.verdicts[rows]
        stands = ~(verdicts["late"] | verdicts["outvoted"])
        rows, verdicts = rows[stands], verdicts[stands]
        keep = np.zeros(len(rows), bool)
        for index, (head, seq, time) in enumerate(verdicts[["head", "seq", "time"]].tolist()):
            if time >= since and seq > newest.get(head & 0xFFFFFF, -1):
                newest[head & 0xFFFFFF], keep[index] = seq, True
        parts.append(encode_verdicts(page.tick.outcome, {audience: rows[keep]})[audience])
    found = msgspec.json.decode(b"[%b]" % b",".join(filter(None, parts)))
    return list({verdict["aircraft"]: verdict for verdict in found}.values())
