"""`GET /v1/spells`: when each aircraft was spoofed, without a fix, or degraded."""

from aiohttp import web

from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query
from skywatch.live.gateway.incidents import dated
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.searches import SpellSearch

routes = web.RouteTableDef()


@routes.get("/v1/spells")
async def spells(request: web.Request) -> web.Response:
    gateway, index = request.app[GATEWAY], request.app[INDEX]
    operator, search = (await gateway.operator(request)).id, read_query(request, SpellSearch)
    head = dated(gateway)
    async with gateway.patience():
        found, more = await index.ask(lambda history: history.spells(operator, search))
    return json_response(head | {"spells": [spell.told() for spell in found], "next": more})
