"""What the handlers share: the gateway's view of the logs, and who is asking."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from aiohttp import web

from skywatch.cluster.node import Node
from skywatch.cluster.registry import Operator
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.delivery.turn import IDLE_STEP_S
from skywatch.live.gateway.feed import STALL_S, Feed
from skywatch.live.gateway.marks import Marks
from skywatch.live.gateway.rivals import Rivals

PATIENCE_S = 12.0
"""For an answer that needs storage. It outlasts an election."""

_REFRESH_S = 0.2

_T = TypeVar("_T")


@dataclass
class Gateway:
    node: Node
    feed: Feed
    alerts: SavedAlerts
    acks: Cursors
    marks: Marks
    rivals: Rivals
    streams: Counter[str] = field(default_factory=Counter)  # open now, by operator
    replaying: asyncio.Lock = field(default_factory=asyncio.Lock)

    def alerts_stalled(self) -> bool:
        return self.node.now() - self.alerts.time > IDLE_STEP_S + STALL_S

    async def operator(self, request: web.Request) -> Operator:
        """A token that is unknown here may have been made a moment ago, so ask before refusing."""
        token = bearer(request)
        if not self.node.registry.operator_of(token):
            await self.refresh_registry()
        if operator := self.node.registry.operator_of(token):
            return operator
        raise unauthorized("the token is unknown or revoked")

    async def refresh_registry(self) -> None:
        """This costs a write. Callers wait to share one, so strangers cannot cause many."""
        await asyncio.sleep(-self.node.now() % _REFRESH_S)
        async with patience():
            await self.node.registry.refresh()


GATEWAY = web.AppKey("gateway", Gateway)


def bearer(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.strip():
        raise unauthorized("send the header `Authorization: Bearer TOKEN`")
    return token.strip()


def unauthorized(reason: str) -> web.HTTPException:
    return web.HTTPUnauthorized(text=reason, headers={"WWW-Authenticate": "Bearer"})


@contextlib.asynccontextmanager
async def patience(seconds: float = PATIENCE_S) -> AsyncIterator[None]:
    """Answer 503 when storage does not answer, since any other answer could be wrong."""
    try:
        async with asyncio.timeout(seconds):
            yield
    except TimeoutError:
        reason = "this gateway cannot reach storage now; try another"
        raise web.HTTPServiceUnavailable(text=reason, headers={"Retry-After": "1"}) from None


async def read_body(request: web.Request, kind: type[_T]) -> _T:
    try:
        return msgspec.json.decode(await request.read(), type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise web.HTTPBadRequest(text=f"bad body: {error}") from error


def read_query(request: web.Request, kind: type[_T]) -> _T:
    try:
        return msgspec.convert(dict(request.query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise web.HTTPBadRequest(text=f"bad query: {error}") from error


def json_response(value: object, content_type: str = "application/json") -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type=content_type)
