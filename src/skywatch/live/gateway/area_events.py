"""`/v1/area-events`: attacks on several aircraft at once.

An event is described from all its aircraft, but an operator is shown only its own incidents.
"""

import asyncio
from typing import Any

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from skywatch.formats.alerts import AreaEvent
from skywatch.formats.warnings import AHEAD_S
from skywatch.live.delivery.crowds import BURST_S
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.stories import Story, summarise
from skywatch.live.gateway import geojson
from skywatch.live.gateway.airspace import CHARTS
from skywatch.live.gateway.gateway import GATEWAY, Gateway, json_response, read_query
from skywatch.live.gateway.incidents import GEOJSON, dated, summary, unheard_in
from skywatch.live.gateway.index import INDEX, SEARCHES
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.queue import Queue
from skywatch.live.gateway.reports import forms
from skywatch.live.gateway.reports.report import make_report
from skywatch.live.gateway.searches import Search, Window

EVENT = r"/v1/area-events/{area_event:area-[0-9a-f]{6}-[0-9]{1,10}}"

routes = web.RouteTableDef()
REPORTS = web.AppKey("reports", Queue)


class _Unfiltered(msgspec.Struct):
    pass


@routes.get("/v1/area-events" + GEOJSON)
async def area_events(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, window = await gateway.mark_reader(request), read_query(request, Window)
    head = dated(gateway, operator) | {"seq": gateway.alerts.events.last(operator)}
    found = _current(gateway, operator)
    if request.query:
        async with gateway.patience(), request.app[SEARCHES].turn(operator):
            past, head["next"] = await request.app[INDEX].ask(lambda h: h.events(operator, window))
            head["unheard"] = await unheard_in(request, operator, window)
        found = {each.area_event: found.get(each.area_event, each) for each in past}
    events, charts = [_marked(gateway, operator, it) for it in found.values()], request.app[CHARTS]
    names = await asyncio.to_thread(
        lambda: [charts.current().event_names(operator, each) for each in found.values()]
    )
    events = [event | own for event, own in zip(events, names, strict=True)]
    if request.match_info["geojson"]:
        return geojson.response(head, events)
    return json_response(head | {"area_events": events})


@routes.get(EVENT + GEOJSON)
async def area_event(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator = await gateway.mark_reader(request)
    event, stories, more = await _find(request, operator, request.match_info["area_event"])
    head: dict[str, Any] = dated(gateway, operator) | {"next": more}
    incidents = [summary(gateway, operator, story) for story in stories]
    if request.match_info["geojson"]:
        return geojson.response(head, [_marked(gateway, operator, event), *incidents])
    async with gateway.patience(), request.app[SEARCHES].turn(operator):
        spells = await request.app[INDEX].ask(lambda history: history.spells_of(event.area_event))
        merged = await request.app[INDEX].ask(lambda history: history.merged_into(event.area_event))
    charts = request.app[CHARTS]
    head |= await asyncio.to_thread(lambda: charts.current().event_names(operator, event, spells))
    head["merged"] = [{"area_event": name} | gateway.marks.told(operator, name) for name in merged]
    for effect in ("no_fix", "degraded"):
        own = (each for each in spells if each.effect == effect and operator in each.operators)
        head[f"{effect}_aircraft"] = sorted({each.aircraft for each in own})
    return json_response(head | _marked(gateway, operator, event) | {"incidents": incidents})


@routes.get(EVENT + "/report" + GEOJSON)
@routes.get(EVENT + "/report.csv")
async def report(request: web.Request) -> web.Response:
    gateway, maps = request.app[GATEWAY], request.app[MAPS]
    operator = (await gateway.operator(request)).id
    event, *_ = await _find(request, operator, request.match_info["area_event"])
    while event.merged_into:  # its own report would say that the attack is over
        event, *_ = await _find(request, operator, event.merged_into, is_heir=True)
    async with gateway.patience(), request.app[REPORTS].turn(operator):
        account = await request.app[INDEX].ask(lambda history: history.account(event.area_event))
        spells = await request.app[INDEX].ask(lambda history: history.spells_of(event.area_event))
        during = Window(event.spoofed_from, max(event.spoofed_from, event.issued))
        head = dated(gateway, operator) | {"unheard": await unheard_in(request, operator, during)}
        chart = await maps.call(request.app[CHARTS].current)
        made = head | await maps.call(make_report, event, spells, account, operator, chart)
    if request.path.endswith(".csv"):
        return web.Response(text=await maps.call(forms.as_csv, made), content_type="text/csv")
    if request.match_info["geojson"]:
        return json_response(await maps.call(forms.as_geojson, made), "application/geo+json")
    return json_response(made)


@routes.get("/v1/warnings")
async def warnings(request: web.Request) -> web.Response:
    """Those that stand: the aircraft still has its fix, and the source is not known to be off."""
    gateway = request.app[GATEWAY]
    operator, _ = (await gateway.operator(request)).id, read_query(request, _Unfiltered)
    state, since = gateway.alerts.state, gateway.node.now() - AHEAD_S
    own = [
        e for e in state.warnings.recent.values() if operator in e.seqs and e.warning.issued > since
    ]
    struck = {
        each.aircraft: each.since for each in state.spells.values() if each.effect != "degraded"
    }
    standing = [
        each.for_operator(operator)
        for each in own
        if (event := state.areas.going_on(each.warning.area_event))
        and not event.news.calm
        and struck.get(each.warning.aircraft, 0.0) < each.warning.issued - BURST_S
    ]
    head = dated(gateway, operator, Job.WARNINGS) | {"seq": gateway.alerts.warnings.last(operator)}
    return json_response(head | {"warnings": standing})


async def _find(
    request: web.Request, operator: str, name: str, *, is_heir: bool = False
) -> tuple[AreaEvent, list[Story], float | None]:
    """With a page of the operator's incidents in it, and the time to go on from."""
    gateway, index = request.app[GATEWAY], request.app[INDEX]
    search = Search(area_event=name, order="newest")
    async with gateway.patience():
        stories, more = await index.ask(lambda history: history.incidents(operator, search))
        if not stories:
            await gateway.alerts.catch_up()
            stories, more = await index.ask(lambda history: history.incidents(operator, search))
        if not (stories or is_heir) and not await index.ask(
            lambda history: history.noticed(operator, name)
        ):
            raise web.HTTPNotFound(text="this operator was sent no such area event")
        state, now = gateway.alerts.state, gateway.node.now()
        if name in state.areas.events:
            event = state.areas.describe(name, now)
        elif noticed := await index.ask(lambda history: history.event(name)):
            event = noticed
        else:  # it was saved as alerts/1, which has no notices
            event = replace(summarise(name, stories, now), state="ended")
    return event, stories, more


def _marked(gateway: Gateway, operator: str, event: AreaEvent) -> dict[str, Any]:
    state, name = gateway.alerts.state, event.area_event
    going_on = state.areas.going_on(name)
    strays = state.areas.events[name].news.strays if name in state.areas.events else ()
    found = {each: state.find(each) for each in strays}
    return asdict(event) | {
        **gateway.marks.told(operator, name, event.renewed),
        "announced": not going_on or operator in (going_on.told or ()),
        "strays": sorted(n for n, each in found.items() if each and operator in each.operators),
    }


def _current(gateway: Gateway, operator: str) -> dict[str, AreaEvent]:
    state, now = gateway.alerts.state, gateway.node.now()
    names = gateway.alerts.current_events(operator)
    return {name: state.areas.describe(name, now) for name in names}
