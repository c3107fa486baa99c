"""What the handlers share: the gateway's view of the logs, and who is asking."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from typing import TypeVar
from urllib.parse import quote

import msgspec
from aiohttp import web

from skywatch.cluster.audit.ledger import AuditLedger, Record
from skywatch.cluster.lease import Lease
from skywatch.cluster.node import Node
from skywatch.cluster.registry import Operator, Token, TokenRole, token_digest
from skywatch.live.delivery.cursors import Cursors
from skywatch.live.delivery.heartbeat import Heartbeats, Job
from skywatch.live.delivery.saved import SavedAlerts
from skywatch.live.gateway.addresses import Addresses
from skywatch.live.gateway.feed import Feed
from skywatch.live.gateway.marks import Marks
from skywatch.live.gateway.pulse import Pulse
from skywatch.live.gateway.rivals import Rivals

PATIENCE_S = 12.0
"""For an answer that needs storage. It outlasts an election."""
BODY_S = 10.0
"""For a request's body to arrive."""
STREAM_HEADER = "Skywatch-Stream"

_ALERTS_STALL_S = 3.0
_JOBS_STALL_S = 5.0  # their work is done once a second, and saved within another
_CUT_OFF_S = 1.0
_LOOK_S = 0.2

_T = TypeVar("_T")
_Query = TypeVar("_Query", bound=msgspec.Struct)


@dataclass
class Gateway:
    node: Node
    feed: Feed
    alerts: SavedAlerts
    heartbeats: Heartbeats
    acks: Cursors
    marks: Marks
    rivals: Rivals
    lease: Lease
    addresses: Addresses
    audit: AuditLedger
    pulse: Pulse
    streams: Counter[str] = field(default_factory=Counter)  # open now, by operator

    def stream_name(self, operator: str) -> str:
        """What an operator's alert numbers belong to. They carry on across a restore's leap."""
        origin = self.node.layout.cluster_id
        for earlier in reversed(self.node.registry.predecessors):
            if not earlier.leap_to:
                break
            origin = earlier.cluster_id
        return f"{origin}/{quote(operator)}"

    def alerts_stalled(self, job: Job | None = None) -> bool:
        """Or else the work of that side job."""
        behind_s = self.node.now() - self.heartbeats.through(job)
        return behind_s > (_JOBS_STALL_S if job else _ALERTS_STALL_S)

    def alerts_delayed(self, operator: str | None = None) -> bool:
        """An alert is made with its verdict or by a second look, so it waits for either."""
        heard = self.feed.heard(operator)
        return self.alerts_stalled() or heard.delayed or heard.unlooked

    def cut_off(self) -> bool:
        """Whether storage is out of reach. Ticks must have stopped too, or it may just be busy."""
        return self.feed.silent_s() > _CUT_OFF_S and not self.node.store.bus.connected

    @contextlib.asynccontextmanager
    async def patience(self, seconds: float = PATIENCE_S) -> AsyncIterator[None]:
        """Answer 503 when storage does not answer, since any other answer could be wrong.

        A gateway that is cut off does not wait, because another one can answer.
        """

        async def give_up_if_cut_off() -> None:
            await asyncio.sleep(_LOOK_S)
            while not self.cut_off():
                await asyncio.sleep(_LOOK_S)
            if not limit.expired():
                limit.reschedule(0)

        watching = asyncio.create_task(give_up_if_cut_off())
        try:
            async with asyncio.timeout(seconds) as limit:
                yield
        except TimeoutError:
            is_linked = self.node.store.bus.connected
            cause = "is busy, or storage is slow" if is_linked else "cannot reach storage now"
            reason = f"this gateway {cause}; try another"
            raise web.HTTPServiceUnavailable(text=reason, headers={"Retry-After": "1"}) from None
        finally:
            watching.cancel()

    async def operator(self, request: web.Request) -> Operator:
        return self.node.registry.all_operators[(await self.token(request)).operator]

    async def mark_reader(self, request: web.Request) -> str:
        """The operator's id, for an answer that shows marks. All that were saved are then here."""
        operator = await self.operator(request)
        async with self.patience():
            await self.marks.catch_up()
        return operator.id

    async def token(self, request: web.Request, role: TokenRole = "read") -> Token:
        secret = bearer(request)
        await self.confirm_registry()
        token = self.token_of(secret)
        if role not in token.roles:
            raise web.HTTPForbidden(text=f"this token does not have the role `{role}`")
        return token

    def token_of(self, secret: str) -> Token:
        """By this gateway's registry as it stands."""
        registry = self.node.registry
        if not registry.operator_of(secret):
            raise unauthorized("the token is unknown or revoked")
        if (token := registry.tokens[token_digest(secret)]).has_expired(self.node.now()):
            raise unauthorized("the token has expired")
        return token

    async def record(self, by: Token, action: str, subjects: list[str], detail: str = "") -> None:
        """Call this before the change, so that none is made without its record."""
        now = self.node.now()
        await self.audit.add(Record(now, by.actor, action, by.operator, subjects, detail))

    async def confirm_registry(self) -> None:
        async with self.patience():
            await self.lease.renew()


GATEWAY = web.AppKey("gateway", Gateway)


def bearer(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer" or not token.strip():
        raise unauthorized("send the header `Authorization: Bearer TOKEN`")
    return token.strip()


def unauthorized(reason: str) -> web.HTTPException:
    return web.HTTPUnauthorized(text=reason, headers={"WWW-Authenticate": "Bearer"})


async def read_body(request: web.Request, kind: type[_T]) -> _T:
    """The token is checked again, since it may have been revoked while the body came."""
    body = await parse_body(request, kind)
    await request.app[GATEWAY].operator(request)
    return body


async def parse_body(request: web.Request, kind: type[_T]) -> _T:
    try:
        async with asyncio.timeout(BODY_S):
            return msgspec.json.decode(await request.read(), type=kind)
    except TimeoutError:
        raise web.HTTPRequestTimeout(text=f"the body took over {BODY_S:g} s") from None
    except RecursionError:
        raise web.HTTPBadRequest(text="bad body: it is nested too deeply") from None
    except (msgspec.DecodeError, UnicodeDecodeError, web.RequestPayloadError) as error:
        raise web.HTTPBadRequest(text=f"bad body: {error}") from error


def read_query(request: web.Request, kind: type[_Query]) -> _Query:
    """Returns every parameter of the request. It refuses any that `kind` would leave out."""
    query, known = request.query, kind.__struct_fields__
    for name, value in query.items():
        if name not in known:
            raise bad_query(f"`{name}` is unknown here; this takes {', '.join(known) or 'none'}")
        if len(query.getall(name)) > 1:
            raise bad_query(f"`{name}` is given twice; where it takes several, use commas")
        if not value.strip() or value.lower() == "null":
            raise bad_query(f"`{name}` has no value")
    try:
        return msgspec.convert(dict(query), kind, strict=False)
    except msgspec.ValidationError as error:
        raise bad_query(str(error)) from error


def bad_query(reason: str) -> web.HTTPException:
    return web.HTTPBadRequest(text=f"bad query: {reason}")


def json_response(value: object, content_type: str = "application/json") -> web.Response:
    return web.Response(body=msgspec.json.encode(value), content_type=content_type)
