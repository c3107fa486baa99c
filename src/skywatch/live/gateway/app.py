"""The gateway's routes, its pages, and the headers that every answer carries."""

import asyncio
from collections import deque
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from skywatch.live.airspace.chart import Charts
from skywatch.live.gateway import (
    airspace,
    area_events,
    audit,
    coverage,
    exports,
    incidents,
    index,
    interference,
    joining,
    maps,
    marking,
    own_coverage,
    picture,
    playback,
    public_map,
    replays,
    route,
    spells,
    statistics,
    streams,
    volunteers,
)
from skywatch.live.gateway.gateway import GATEWAY, Gateway, bearer, json_response, read_query
from skywatch.live.gateway.queue import Queue

MAX_BODY_BYTES = 256 << 10

_ROUTED = (
    streams,
    picture,
    incidents,
    marking,
    spells,
    replays,
    area_events,
    coverage,
    interference,
    volunteers,
    audit,
    joining,
    exports,
    airspace,
    playback,
    public_map,
    own_coverage,
    route,
    statistics,
)
_READ_QUERIES = {
    area_events.area_events,
    audit.audit,
    coverage.gaps,
    exports.export,
    incidents.incidents,
    interference.interference,
    playback.playback,
    public_map.public_map,
    own_coverage.coverage,
    spells.joined,
    spells.spells,
    statistics.statistics,
}
"""These call `read_query`. The rest of the API refuses any query, so that none is ignored."""
_CONSOLE = Path(__file__).parents[1] / "console"
_PAGES = {
    **{f"/console/{file.relative_to(_CONSOLE)}": file for file in _CONSOLE.rglob("*.*")},
    "/": _CONSOLE / "index.html",
    "/receiver": _CONSOLE / "receiver.html",
    "/map": _CONSOLE / "map.html",
    "/join": _CONSOLE / "join.html",
    "/worker.js": _CONSOLE / "worker.js",  # a service worker serves only its own folder and below
    "/v1/openapi.yaml": Path(__file__).with_name("openapi.yaml"),
}
_KINDS = {".html": "text/html", ".js": "text/javascript", ".yaml": "application/yaml"}
_HEADERS = {
    "Cache-Control": "no-store",
    "X-Content-Type-Options": "nosniff",
    # The console fails over to other gateways. Any origin may ask, since there are no cookies.
    "Access-Control-Allow-Origin": "*",
    "Access-Control-Allow-Headers": "Authorization, Content-Type, Last-Event-ID, Skywatch-Stream",
    "Access-Control-Expose-Headers": "Skywatch-Stream",
    "Access-Control-Allow-Methods": "GET, POST",
    "Access-Control-Max-Age": "3600",
    "Content-Security-Policy": "default-src 'self'; connect-src *; frame-ancestors 'none'",
}


def make_app(gateway: Gateway) -> web.Application:
    app = web.Application(client_max_size=MAX_BODY_BYTES, middlewares=[_preflight, _refuse_queries])
    app[GATEWAY] = gateway
    app[volunteers.CALIBRATED] = volunteers.Calibration(gateway.node.store)
    app[replays.QUEUE] = Queue(replays.AT_ONCE)
    app[incidents.EVIDENCE_QUEUE] = Queue(incidents.EVIDENCE_AT_ONCE)
    app[picture.REGIONS] = picture.RegionTexts()
    app[maps.MAPS] = maps.Maps()
    app[airspace.CHARTS] = Charts(gateway.node.registry)
    for key in statistics.QUEUE, route.QUEUE, playback.QUEUE, airspace.QUEUE, area_events.REPORTS:
        app[key] = Queue(1)
    # Consoles ask these every few seconds, so a region's need not wait behind one of the world's.
    app[picture.QUEUE], app[incidents.CURRENT_QUEUE] = Queue(3), Queue(3)
    app[playback.REGIONS] = {}
    app[own_coverage.READING] = asyncio.Lock()
    app[public_map.ANSWERS] = public_map.Answers()
    app[interference.HOURS] = interference.Hours(gateway.node.store, app[maps.MAPS])
    app[joining.JOINS] = deque()
    exports.add_queues(app)
    app.cleanup_ctx.extend([index.keep, coverage.keep])
    for module in _ROUTED:
        app.add_routes(module.routes)
    app.add_routes(web.get(path, _page) for path in _PAGES)
    app.router.add_get("/{page:join|receiver|map}/", _without_slash)
    app.router.add_get("/gateways", _gateways)
    app.on_response_prepare.append(_add_headers)
    return app


async def _page(request: web.Request) -> web.FileResponse:
    page = _PAGES[request.path]
    kind = _KINDS.get(page.suffix)
    return web.FileResponse(page, headers={"Content-Type": kind} if kind else None)


async def _without_slash(request: web.Request) -> web.Response:
    raise web.HTTPFound(f"../{request.match_info['page']}")  # relative, for a proxy's sake


async def _gateways(request: web.Request) -> web.Response:
    """The volunteer's page learns where else to ask before it has a UUID to show."""
    return json_response(request.app[GATEWAY].addresses.urls())


@web.middleware
async def _preflight(request: web.Request, handler: Handler) -> web.StreamResponse:
    return web.Response(status=204) if request.method == "OPTIONS" else await handler(request)


@web.middleware
async def _refuse_queries(request: web.Request, handler: Handler) -> web.StreamResponse:
    """A page is no part of the API, and a link to it may have gained a query on its way."""
    match = request.match_info
    is_api = request.path.startswith("/v1/") and match.handler is not _page
    if request.query and is_api and not match.http_exception and match.handler not in _READ_QUERIES:
        if request.path != "/v1/join":
            bearer(request)  # a token in the query is no token
        read_query(request, msgspec.Struct)
    return await handler(request)


async def _add_headers(_request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)
