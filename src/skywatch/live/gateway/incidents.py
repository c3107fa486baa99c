"""`/v1/incidents`: current and past incidents."""

import asyncio
import contextlib
from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from skywatch.formats.alerts import Alert
from skywatch.history.archive.sources import Unavailable
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.delivery.stories import Story
from skywatch.live.gateway import geojson
from skywatch.live.gateway.evidence import read_evidence
from skywatch.live.gateway.gateway import GATEWAY, Gateway, json_response, read_query
from skywatch.live.gateway.heard import Unheard, unheard
from skywatch.live.gateway.index import INDEX, SEARCHES
from skywatch.live.gateway.queue import QUEUED_S, Queue
from skywatch.live.gateway.searches import Search, Window

INCIDENT = r"/v1/incidents/{incident:[0-9a-f]{6}-[0-9]{1,10}}"
GEOJSON = r"{geojson:(\.geojson)?}"
EVIDENCE_AT_ONCE = 4
_AT_ONCE = 500  # incidents, between which the streams have their turn

routes = web.RouteTableDef()
EVIDENCE_QUEUE = web.AppKey("evidence", Queue)
CURRENT_QUEUE = web.AppKey("current incidents", Queue)


@routes.get("/v1/incidents" + GEOJSON)
async def incidents(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, search = await gateway.mark_reader(request), read_query(request, Search)

    async def make() -> web.Response:
        head, stories = dated(gateway, operator, job=None), list[Story]()
        if request.query:
            index = request.app[INDEX]
            stories, head["next"] = await index.ask(lambda h: h.incidents(operator, search))
            head["unheard"] = await unheard_in(request, operator, search)
        else:
            stories += gateway.alerts.current(operator).values()
        summaries = list[dict[str, Any]]()
        for start in range(0, len(stories), _AT_ONCE):
            summaries += (
                summary(gateway, operator, it) for it in stories[start : start + _AT_ONCE]
            )
            await asyncio.sleep(0)
        if request.match_info["geojson"]:
            return await asyncio.to_thread(geojson.response, head, summaries)
        return json_response(head | {"incidents": summaries, "gateways": gateway.addresses.urls()})

    async with gateway.patience():
        if not request.query:
            return await request.app[CURRENT_QUEUE].shared(operator, request, make)
        async with request.app[SEARCHES].turn(operator):
            return await make()


@routes.get(INCIDENT)
async def incident(request: web.Request) -> web.Response:
    gateway, operator, story, alerts = await find(request)
    rest = {"alerts": alerts, "delayed": gateway.alerts_delayed(operator)}
    return json_response(summary(gateway, operator, story) | rest)


@routes.get(INCIDENT + "/evidence")
async def evidence(request: web.Request) -> web.Response:
    gateway, operator, story, _ = await find(request)
    opened, began = story.opened, _began(story.opened.incident)
    turn = request.app[EVIDENCE_QUEUE].turn(operator)
    async with gateway.patience(QUEUED_S), turn, reading_the_past(gateway):
        return json_response(await read_evidence(gateway, operator, opened, began))


@contextlib.asynccontextmanager
async def reading_the_past(gateway: Gateway) -> AsyncIterator[None]:
    try:
        async with gateway.patience():
            yield
    except Unavailable as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error


def dated(
    gateway: Gateway, operator: str | None = None, job: Job | None = Job.EVENTS
) -> dict[str, Any]:
    """`job` is the dispatcher's side job that the answer depends on."""
    is_delayed = gateway.alerts_delayed(operator) or gateway.alerts_stalled(job)
    return {"time": gateway.node.now(), "delayed": is_delayed}


async def unheard_in(request: web.Request, operator: str | None, window: Window) -> list[Unheard]:
    """Every answer about a period has this."""
    node, index = request.app[GATEWAY].node, request.app[INDEX]
    return await index.ask(lambda past: unheard(past, node.registry, operator, window, node.now()))


def summary(gateway: Gateway, operator: str, story: Story) -> dict[str, Any]:
    name = story.opened.incident
    mark = gateway.marks.told(operator, name, story.latest.renewed)
    return story.told() | {"began": _began(name), **mark}


async def find(request: web.Request) -> tuple[Gateway, str, Story, list[Alert]]:
    """An incident, with the alerts that the asking operator was sent. Others' incidents are 404."""
    gateway, index = request.app[GATEWAY], request.app[INDEX]
    operator, name = await gateway.mark_reader(request), request.match_info["incident"]
    async with gateway.patience():
        if not (found := await index.ask(lambda history: history.incident(operator, name))):
            await gateway.alerts.catch_up()
            found = await index.ask(lambda history: history.incident(operator, name))
    if not found:
        raise web.HTTPNotFound(text="this operator was sent no such incident")
    return gateway, operator, *found


def _began(incident: str) -> int:
    return int(incident.partition("-")[2])
