"""The gateway's routes, and the headers that every answer carries."""

from aiohttp import web

from skywatch.gateway import incidents, picture, streams
from skywatch.gateway.gateway import GATEWAY, Gateway

MAX_BODY_BYTES = 4096


def make_app(gateway: Gateway) -> web.Application:
    app = web.Application(client_max_size=MAX_BODY_BYTES)
    app[GATEWAY] = gateway
    for module in (streams, picture, incidents):
        app.add_routes(module.routes)
    app.on_response_prepare.append(_add_headers)
    return app


async def _add_headers(_request: web.Request, response: web.StreamResponse) -> None:
    response.headers["X-Content-Type-Options"] = "nosniff"
    response.headers["Cache-Control"] = "no-store"
