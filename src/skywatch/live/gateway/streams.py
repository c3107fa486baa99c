"""`GET /v1/verdicts`, `GET /v1/alerts` and `POST /v1/alerts/ack`."""

import asyncio
import contextlib
import re
import socket
from collections.abc import AsyncIterator
from typing import Annotated
from urllib.parse import quote

import msgspec
from aiohttp import web
from prometheus_client import Counter, Gauge

from skywatch.cluster.logs import shard_log
from skywatch.cluster.registry import Operator
from skywatch.live.delivery.publisher import KEEP_TICKS
from skywatch.live.gateway.alerts import STALLED, AlertStream
from skywatch.live.gateway.events import Place
from skywatch.live.gateway.gateway import (
    GATEWAY,
    Gateway,
    bearer,
    json_response,
    read_body,
)
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.verdicts import VerdictStream
from skywatch.storage.log import Trimmed

MAX_STREAMS = 256
"""For each operator, on each gateway."""
MAX_BLOCKED_S = 60.0
"""A client that takes nothing for this long is cut off. It loses nothing if it resumes."""
_CHECK_S = 0.5
_TCP_THIN_LINEAR_TIMEOUTS = 16
_SKEW_S = 0.5  # more than two machines' cluster times differ

_STREAMS = Gauge("skywatch_streams", "Streams that are open", ["path"])
_BYTES = Counter("skywatch_stream_bytes", "Bytes sent on streams")

routes = web.RouteTableDef()


class _Sender:
    def __init__(self, request: web.Request, operator: Operator) -> None:
        self._request, self._gateway, self._token = request, request.app[GATEWAY], bearer(request)
        node, self._send_offs = self._gateway.node, self._gateway.rivals.send_offs
        self.response = web.StreamResponse(
            headers={
                "Content-Type": "text/event-stream",
                "X-Accel-Buffering": "no",
                "Skywatch-Stream": f"{node.layout.cluster_id}/{quote(operator.id)}",
            }
        )

    def allowed(self) -> bool:
        """Until the token is revoked."""
        return self._gateway.node.registry.operator_of(self._token) is not None

    def should_move(self) -> bool:
        """Whether the client would do better at another gateway."""
        return self._gateway.rivals.send_offs != self._send_offs or self._gateway.cut_off()

    async def send(self, events: bytes) -> None:
        if not events:
            return
        _BYTES.inc(len(events))
        try:
            async with asyncio.timeout(MAX_BLOCKED_S):
                await self.response.write(events)
        except TimeoutError:
            if self._request.transport:
                self._request.transport.abort()
            raise ConnectionResetError from None


@contextlib.asynccontextmanager
async def _sending(request: web.Request, operator: Operator) -> AsyncIterator[_Sender]:
    streams = request.app[GATEWAY].streams
    if streams[operator.id] >= MAX_STREAMS:
        raise web.HTTPTooManyRequests(text=f"this operator has {MAX_STREAMS} streams open here")
    streams[operator.id] += 1
    try:
        _resend_promptly(request)
        with _STREAMS.labels(request.path).track_inprogress():
            sender = _Sender(request, operator)
            with contextlib.suppress(ConnectionError):  # the first write then ends the stream
                await sender.response.prepare(request)
            with contextlib.suppress(ConnectionError):
                yield sender
    finally:
        streams[operator.id] -= 1


def _resend_promptly(request: web.Request) -> None:
    """TCP doubles its wait with each loss in a row, so three would silence a stream for 1.4 s."""
    if request.transport and (connection := request.transport.get_extra_info("socket")):
        with contextlib.suppress(OSError):  # closed already, or a sandbox's kernel
            connection.setsockopt(socket.IPPROTO_TCP, _TCP_THIN_LINEAR_TIMEOUTS, 1)


@routes.get("/v1/verdicts", allow_head=False)
async def verdicts(request: web.Request) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    arrived, operator = gateway.node.now(), await gateway.operator(request)
    if event_id := request.headers.get("Last-Event-ID"):
        place, since = await _place(gateway, event_id), 0.0
        await _check_kept(gateway, place)
    else:  # after a freeze the feed's end is old, so skip ticks from before the request
        place, since = Place(gateway.node.newest_layout, gateway.feed.end()), arrived - _SKEW_S
    async with _sending(request, operator) as sender:
        stream = VerdictStream(gateway.feed, operator.id, place, since)
        # If the log is trimmed under the stream, it ends, and the client's resume gets a 410.
        with contextlib.closing(stream), contextlib.suppress(Trimmed):
            while sender.allowed():
                if sender.should_move():
                    await sender.send(stream.status(leaving=True))
                    break
                await sender.send(stream.poll())
                await stream.pause()
    return sender.response


async def _place(gateway: Gateway, event_id: str) -> Place:
    if place := Place.parse(gateway.node.newest_layout, event_id):
        return place
    await gateway.refresh_registry()  # the shards may have changed since we last heard
    if place := Place.parse(gateway.node.newest_layout, event_id):
        return place
    raise web.HTTPBadRequest(text="Last-Event-ID is not an id from this cluster's verdict stream")


async def _check_kept(gateway: Gateway, place: Place) -> None:
    """Refuse a place that the logs have dropped. If storage is slow, the stream finds out."""
    position, feed = place.position, gateway.feed
    if gateway.cut_off():
        return

    async def check(shard: int, after: int) -> bool:
        if position.generation == feed.generation and after >= feed.rings[shard].last - KEEP_TICKS:
            return True
        log = await gateway.node.store.log(shard_log(position.generation, shard))
        return await log.first() <= after + 1

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_CHECK_S):
            if not all(await asyncio.gather(*(check(*at) for at in enumerate(position.numbers)))):
                raise web.HTTPGone(text="Last-Event-ID is too old; connect without it")


@routes.get("/v1/alerts", allow_head=False)
async def alerts(request: web.Request) -> web.StreamResponse:
    gateway = request.app[GATEWAY]
    operator = await gateway.operator(request)
    seq = await _resume_seq(gateway, operator, request.headers.get("Last-Event-ID", ""))
    async with _sending(request, operator) as sender:
        stream = AlertStream(gateway, request.app[INDEX].after, operator.id, seq)
        with contextlib.closing(stream):
            while sender.allowed():
                if sender.should_move():
                    await sender.send(STALLED)
                    break
                await sender.send(stream.poll())
                await stream.pause()
    return sender.response


async def _resume_seq(gateway: Gateway, operator: Operator, event_id: str) -> int | None:
    if not event_id:
        return None
    if not re.fullmatch(r"[0-9]{1,18}", event_id):
        raise web.HTTPBadRequest(text="Last-Event-ID must be an alert's seq, or 0")
    if gateway.cut_off():
        return int(event_id)
    with contextlib.suppress(TimeoutError):  # then the client may just be ahead of this gateway
        async with asyncio.timeout(_CHECK_S):
            await _require_saved(gateway, operator, int(event_id))
    return int(event_id)


async def _require_saved(gateway: Gateway, operator: Operator, seq: int) -> None:
    """A cursor beyond the last alert would silently skip the next ones."""
    if seq > gateway.alerts.last_seq(operator.id):
        await gateway.alerts.catch_up()
    if seq > (last := gateway.alerts.last_seq(operator.id)):
        raise web.HTTPBadRequest(text=f"there is no alert {seq}; this operator's last is {last}")


class _Ack(msgspec.Struct):
    seq: Annotated[int, msgspec.Meta(ge=0)]


@routes.post("/v1/alerts/ack")
async def ack(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator = await gateway.operator(request)
    body = await read_body(request, _Ack)
    async with gateway.patience():
        await _require_saved(gateway, operator, body.seq)
        await gateway.acks.advance(operator.id, body.seq)
    return json_response(body)
