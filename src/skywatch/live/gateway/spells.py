"""When each aircraft was spoofed, without a fix or degraded, and when it joined an area event."""

import msgspec
from aiohttp import web

from skywatch.base.unix_time import UnixTime
from skywatch.live.gateway.area_events import EVENT
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query
from skywatch.live.gateway.incidents import dated, unheard_in
from skywatch.live.gateway.index import INDEX, SEARCHES
from skywatch.live.gateway.searches import SpellSearch

routes = web.RouteTableDef()


@routes.get("/v1/spells")
async def spells(request: web.Request) -> web.Response:
    gateway, index = request.app[GATEWAY], request.app[INDEX]
    operator, search = (await gateway.operator(request)).id, read_query(request, SpellSearch)
    head, watched = dated(gateway, operator), gateway.alerts.watched
    spans = watched.missed if watched else ()
    head["missed"] = [each for each in spans if each[0] < search.until and each[1] > search.since]
    async with gateway.patience(), request.app[SEARCHES].turn(operator):
        found, more = await index.ask(lambda history: history.spells(operator, search))
        head["unheard"] = await unheard_in(request, operator, search)
    return json_response(head | {"spells": [spell.told() for spell in found], "next": more})


class _Since(msgspec.Struct):
    since: UnixTime = 0.0


@routes.get(EVENT + "/aircraft")
async def joined(request: web.Request) -> web.Response:
    gateway, index, name = (
        request.app[GATEWAY],
        request.app[INDEX],
        request.match_info["area_event"],
    )
    operator, since = (await gateway.operator(request)).id, read_query(request, _Since).since
    head = dated(gateway, operator)
    async with gateway.patience():
        if not await index.ask(lambda history: history.was_sent_event(operator, name)):
            raise web.HTTPNotFound(text="this operator was sent no such area event")
        found = await index.ask(lambda history: history.joined(operator, name, since))
    listed = [spell.told() | {"joined": time} for time, spell in found]
    return json_response(head | {"aircraft": listed})
