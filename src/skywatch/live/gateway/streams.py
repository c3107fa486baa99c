"""The streams of verdicts, alerts and notices, and `POST /v1/alerts/ack`."""

import contextlib
import re
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import web

from skywatch.live.delivery.heartbeat import Job
from skywatch.live.gateway.alerts import AlertStream, Source
from skywatch.live.gateway.coverage import NEWEST
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.gateway import GATEWAY, bearer, json_response, read_body
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.resuming import parse_place, settle_place
from skywatch.live.gateway.sending import Sender, stream_operator
from skywatch.live.gateway.seqs import require_known
from skywatch.live.gateway.verdicts import VerdictStream

_SKEW_S = 0.5  # more than two machines' cluster times differ

routes = web.RouteTableDef()


@routes.get("/v1/verdicts", allow_head=False)
async def verdicts(request: web.Request) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    arrived, operator = gateway.node.now(), await stream_operator(request)
    if event_id := request.headers.get("Last-Event-ID"):
        place = await parse_place(gateway, event_id)
    else:  # after a freeze the feed's end is old, so skip ticks from before the request
        place = Place(gateway.node.newest_layout, gateway.feed.end(), round(arrived - _SKEW_S, 3))
    with contextlib.closing(VerdictStream(gateway.feed, operator, place)) as stream:
        return await Sender(request, operator).run(stream, lambda: settle_place(gateway, place))


@routes.get("/v1/alerts", allow_head=False)
async def alerts(request: web.Request) -> web.StreamResponse:
    operator, event_id = await stream_operator(request), _last_seq(request, "an alert's")
    gateway = request.app[GATEWAY]
    after = partial(gateway.alerts.after, older=request.app[INDEX].after)
    stream = AlertStream(gateway, Source(b"alert", gateway.alerts.last_seq, after), operator)

    async def settle() -> None:
        if event_id:
            await require_known(request, operator, seq := int(event_id))
        else:
            seq = await gateway.acks.get(gateway.token_of(bearer(request)).cursor) or 0
        stream.begin(seq, tell=not event_id)

    with contextlib.closing(stream):
        return await Sender(request, operator).run(stream, settle)


@routes.get("/v1/notices", allow_head=False)
async def notices(request: web.Request) -> web.StreamResponse:
    saved = request.app[GATEWAY].alerts.events
    return await _notices(request, Source(b"area_event", saved.last, saved.after, Job.EVENTS))


@routes.get("/v1/coverage/notices", allow_head=False)
async def gaps(request: web.Request) -> web.StreamResponse:
    saved, newest_map = request.app[GATEWAY].alerts.gaps, request.app[NEWEST]
    return await _notices(
        request, Source(b"gap", saved.last, saved.after, Job.GAPS, newest_map.is_overdue)
    )


@routes.get("/v1/warnings/notices", allow_head=False)
async def warnings(request: web.Request) -> web.StreamResponse:
    saved = request.app[GATEWAY].alerts.warnings
    return await _notices(request, Source(b"warning", saved.last, saved.after, Job.WARNINGS))


async def _notices(request: web.Request, source: Source) -> web.StreamResponse:
    operator, event_id = await stream_operator(request), _last_seq(request, "a notice's")
    gateway = request.app[GATEWAY]
    stream = AlertStream(gateway, source, operator)

    async def settle() -> None:
        known = max(source.last(operator), floor := gateway.node.registry.seq_floor)
        if not event_id or int(event_id) > known:
            await gateway.alerts.catch_up()
        last = source.last(operator)
        if (seq := int(event_id or last)) > max(last, floor):
            raise web.HTTPBadRequest(
                text=f"there is no notice {seq}; this operator's last is {last}"
            )
        stream.begin(seq, tell=not event_id)

    with contextlib.closing(stream):
        return await Sender(request, operator).run(stream, settle)


def _last_seq(request: web.Request, whose: str) -> str:
    event_id = request.headers.get("Last-Event-ID", "")
    if not re.fullmatch(r"[0-9]{0,18}", event_id):
        raise web.HTTPBadRequest(text=f"Last-Event-ID must be {whose} seq, or 0")
    return event_id


class _Ack(msgspec.Struct):
    seq: Annotated[int, msgspec.Meta(ge=0)]


@routes.post("/v1/alerts/ack")
async def ack(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    token = await gateway.token(request, "deliver")
    body = await read_body(request, _Ack)
    async with gateway.patience():
        await require_known(request, token.operator, body.seq)
        if not gateway.acks.has_reached(token.cursor, body.seq):
            await gateway.record(token, "alerts.acknowledged", [str(body.seq)])
            await gateway.acks.advance(token.cursor, body.seq)
    return json_response(body)
