"""`/v1/incidents`: current and past incidents, and people's marks on them."""

import contextlib
import math
from collections.abc import AsyncIterator
from typing import Any

from aiohttp import web

from skywatch.formats.alerts import Alert
from skywatch.history.archive.sources import Unavailable
from skywatch.live.delivery.stories import Story
from skywatch.live.gateway import geojson
from skywatch.live.gateway.evidence import read_evidence
from skywatch.live.gateway.gateway import (
    GATEWAY,
    Gateway,
    json_response,
    read_body,
    read_query,
)
from skywatch.live.gateway.history import AlertTables, Search
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.marks import Made, Marking, OtherNote
from skywatch.live.gateway.queue import QUEUED_S, Queue

INCIDENT = r"/v1/incidents/{incident:[0-9a-f]{6}-[0-9]{1,10}}"
GEOJSON = r"{geojson:(\.geojson)?}"
EVIDENCE_AT_ONCE = 4

routes = web.RouteTableDef()
EVIDENCE_QUEUE = web.AppKey("evidence", Queue)


@routes.get("/v1/incidents" + GEOJSON)
async def incidents(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, search = await gateway.mark_reader(request), read_query(request, Search)
    head = dated(gateway)
    stories: list[Story]
    if request.query:
        async with gateway.patience():
            index = request.app[INDEX]
            stories, head["next"] = await index.ask(lambda h: h.incidents(operator, search))
    else:
        stories = [*gateway.alerts.current(operator).values()]
    summaries = [summary(gateway, operator, story) for story in stories]
    if request.match_info["geojson"]:
        return geojson.response(head, summaries)
    return json_response(head | {"incidents": summaries, "gateways": gateway.addresses.urls()})


@routes.get(INCIDENT)
async def incident(request: web.Request) -> web.Response:
    gateway, operator, story, alerts = await find(request)
    return json_response(
        summary(gateway, operator, story) | {"alerts": alerts, "delayed": gateway.alerts_delayed()}
    )


@routes.get(INCIDENT + "/evidence")
async def evidence(request: web.Request) -> web.Response:
    gateway, operator, story, _ = await find(request)
    opened, began = story.opened, _began(story.opened.incident)
    turn = request.app[EVIDENCE_QUEUE].turn(operator)
    async with gateway.patience(QUEUED_S), turn, reading_the_past(gateway):
        return json_response(await read_evidence(gateway, operator, opened, began))


@routes.post("/v1/marks")
async def marks(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    token = await gateway.token(request, "mark")
    operator, marking = token.operator, await read_body(request, Marking)
    async with gateway.patience():
        await gateway.alerts.catch_up()
        names = [*dict.fromkeys(marking.incidents)]
        renewals = await _renewals(request, operator, names)
        seen = math.inf if marking.renewed is None else marking.renewed
        own = {name: min(time or 0.0, seen) for name, time in zip(names, renewals, strict=True)}
        covers = max(own.values(), default=0.0)
        less = {name: time for name, time in own.items() if time < covers}
        await gateway.record(token, f"mark.{marking.mark or 'removed'}", names, marking.note or "")
        by, now = token.name or token.id, gateway.node.now()
        made = Made(marking.mark, covers, marking.note, by, now, keeps_note=True, covers_less=less)
        try:
            await gateway.marks.put(operator, names, made, marking.replaces)
        except OtherNote:
            await gateway.record(token, "mark.refused", names, "")
            raise web.HTTPConflict(text="somebody else has just changed the note") from None
    return json_response(marking)


@contextlib.asynccontextmanager
async def reading_the_past(gateway: Gateway) -> AsyncIterator[None]:
    try:
        async with gateway.patience():
            yield
    except Unavailable as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error


def dated(gateway: Gateway) -> dict[str, Any]:
    return {"time": gateway.node.now(), "delayed": gateway.alerts_delayed()}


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


async def _renewals(request: web.Request, operator: str, names: list[str]) -> list[float | None]:
    """When each of these incidents, area events and gaps was last renewed."""
    alerts = request.app[GATEWAY].alerts
    found = {name: each.latest.renewed for name, each in alerts.current(operator).items()}
    found |= {name: gap.renewed for name, gap in alerts.state.gaps.of(operator).items()}
    found |= {gap.gap: gap.renewed for gap in alerts.state.gaps.ended.get(operator, ())}
    found |= dict.fromkeys(alerts.current_events(operator))
    events = {name: (e.ended or e).renewed for name, e in alerts.state.areas.events.items()}
    if past := [name for name in names if name not in found]:
        found |= await request.app[INDEX].ask(
            lambda history: {name: _past_renewal(history, operator, name) for name in past}
        )
    return [events.get(name, found[name]) for name in names]


def _past_renewal(history: AlertTables, operator: str, name: str) -> float | None:
    if found := history.incident(operator, name):
        return found[0].latest.renewed
    if history.was_sent_gap(operator, name):
        return None  # it is no longer listed, so its mark is only for the audit log
    if name.startswith("area-") and (
        history.noticed(operator, name)
        or history.incidents(operator, Search(area_event=name, limit=1))[0]
    ):
        return event.renewed if (event := history.event(name)) else None
    raise web.HTTPNotFound(text=f"this operator was not sent {name}")


def _began(incident: str) -> int:
    return int(incident.partition("-")[2])
