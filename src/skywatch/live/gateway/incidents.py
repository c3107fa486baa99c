"""`/v1/incidents`: those that stand, those that are past, and what people made of them."""

import asyncio
import math
import sys
from contextlib import aclosing
from typing import Annotated, Any

import msgspec
from aiohttp import web
from msgspec.structs import asdict

from skywatch.formats.alerts import Alert
from skywatch.live.gateway import geojson
from skywatch.live.gateway.evidence import AFTER_S, read_evidence
from skywatch.live.gateway.gateway import (
    GATEWAY,
    Gateway,
    json_response,
    patience,
    read_body,
    read_query,
)
from skywatch.live.gateway.marks import Marking
from skywatch.storage.archive.history import History
from skywatch.storage.archive.sources import Unavailable

MAX_ALERTS = 20_000
"""One request reads no more than this many."""
REPLAY_S = 120.0

_INCIDENT = r"/v1/incidents/{incident:[0-9a-f]{6}-[0-9]{1,10}}"
_Time = Annotated[float, msgspec.Meta(ge=0)]

routes = web.RouteTableDef()


class _Window(msgspec.Struct, forbid_unknown_fields=True):
    since: _Time | None = None
    until: _Time = math.inf


class _Replay(msgspec.Struct):
    verdict_id: str


@routes.get(r"/v1/incidents{geojson:(\.geojson)?}")
async def incidents(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, window = (await gateway.operator(request)).id, read_query(request, _Window)
    head: dict[str, Any] = {"time": gateway.node.now(), "delayed": gateway.alerts_stalled()}
    if window == _Window():
        latest = [incident.latest for incident in gateway.alerts.current(operator).values()]
    else:
        async with patience():
            latest, head["next"] = await _history(gateway, operator, window)
    summaries = [_summary(gateway, operator, alert) for alert in latest]
    if request.match_info["geojson"]:
        return geojson.response(head, summaries)
    return json_response(head | {"incidents": summaries})


@routes.get(_INCIDENT)
async def incident(request: web.Request) -> web.Response:
    gateway, operator, alerts = await _find(request)
    return json_response(_summary(gateway, operator, alerts[-1]) | {"alerts": alerts})


@routes.get(_INCIDENT + "/evidence")
async def evidence(request: web.Request) -> web.Response:
    gateway, _, alerts = await _find(request)
    opened = alerts[0]
    node, began = gateway.node, _began(opened.incident)
    complete = node.now() > began + AFTER_S and not gateway.feed.stalled()
    history, aircraft = History(node.config, node.store), int(opened.aircraft, 16)
    try:
        async with patience():
            samples = await read_evidence(history, node.newest_layout.shard_counts, aircraft, began)
    except Unavailable as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error
    return json_response({"samples": samples, "complete": complete})


@routes.post("/v1/marks")
async def marks(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, marking = (await gateway.operator(request)).id, await read_body(request, Marking)
    async with patience():
        await gateway.alerts.catch_up()
        if unknown := set(marking.incidents) - gateway.alerts.current(operator).keys():
            raise web.HTTPNotFound(text=f"{min(unknown)} is not one of the current incidents")
        await gateway.marks.put(operator, marking, gateway.node.now())
    return json_response(marking)


@routes.post(_INCIDENT + "/replay")
async def replay(request: web.Request) -> web.Response:
    """In a process of its own, one at a time, so that it cannot hold up the streams."""
    gateway, _, alerts = await _find(request)
    verdict_id = (await read_body(request, _Replay)).verdict_id
    if verdict_id not in {alert.verdict_id for alert in alerts}:
        raise web.HTTPNotFound(text="none of this incident's alerts names that verdict")
    folder = str(gateway.node.config.folder)
    async with patience(REPLAY_S), gateway.replaying:
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-m", "skywatch", "replay", "--dir", folder, verdict_id),
            stdout=asyncio.subprocess.PIPE,
        )
        try:
            output, _ = await process.communicate()
        finally:
            if process.returncode is None:
                process.kill()
    if not output:
        raise web.HTTPServiceUnavailable(
            text="the replay could not run; the gateway's log says why"
        )
    return json_response({"identical": process.returncode == 0, "verdict": msgspec.Raw(output)})


def _summary(gateway: Gateway, operator: str, latest: Alert) -> dict[str, Any]:
    mark = gateway.marks.get(operator, latest.incident)
    return asdict(latest) | {"began": _began(latest.incident), "mark": mark}


def _began(incident: str) -> int:
    return int(incident.partition("-")[2])


async def _history(
    gateway: Gateway, operator: str, window: _Window
) -> tuple[list[Alert], float | None]:
    """Each incident's last alert in the window and, if there is more, the time to go on from."""
    latest: dict[str, Alert] = {}
    count = 0
    async with aclosing(gateway.alerts.between(operator, window.since or 0, window.until)) as found:
        async for delivery in found:
            latest[delivery.alert.incident] = delivery.alert
            if (count := count + 1) >= MAX_ALERTS and not delivery.repeat:
                return [*latest.values()], delivery.alert.issued
    return [*latest.values()], None


async def _find(request: web.Request) -> tuple[Gateway, str, list[Alert]]:
    """The alerts that the asking operator was sent of an incident. Others' incidents are 404."""
    gateway = request.app[GATEWAY]
    operator, name = (await gateway.operator(request)).id, request.match_info["incident"]
    async with patience():
        if not (alerts := await _alerts_of(gateway, operator, name)):
            await gateway.alerts.catch_up()
            alerts = await _alerts_of(gateway, operator, name)
    if not alerts:
        raise web.HTTPNotFound(text="this operator was sent no such incident")
    return gateway, operator, alerts


async def _alerts_of(gateway: Gateway, operator: str, name: str) -> list[Alert]:
    alerts, count = [], 0
    async with aclosing(gateway.alerts.between(operator, _began(name) - 1, math.inf)) as found:
        async for delivery in found:
            if delivery.alert.incident == name:
                alerts.append(delivery.alert)
            if (count := count + 1) >= MAX_ALERTS or (alerts and alerts[-1].state == "closed"):
                break
    if known := gateway.alerts.current(operator).get(name):
        return [*dict.fromkeys([known.opened, *alerts, known.latest])]
    return alerts
