"""Volunteers' own changes: joining, correcting a site, and replacing a UUID."""

import hmac
import ipaddress
import secrets
import uuid
from collections import deque
from collections.abc import Callable
from typing import Annotated, Final

import msgspec
from aiohttp import web

from skywatch.cluster import joining
from skywatch.cluster.registry import Change, Proposal, Registry
from skywatch.live.gateway.gateway import (
    GATEWAY,
    Gateway,
    bearer,
    json_response,
    parse_body,
    unauthorized,
)
from skywatch.live.gateway.setup_lines import setup_lines

JOINS_PER_NETWORK: Final = 5
"""In an hour, at one gateway, with no invitation."""

routes = web.RouteTableDef()
JOINS = web.AppKey("joins", deque[tuple[float, str]])


class _Application(joining.Site, frozen=True):
    request: Annotated[str, msgspec.Meta(min_length=32, max_length=128)] | None = None
    """A random secret. The same one gives the same answer, so that asking twice is safe."""


@routes.get("/v1/join")
async def terms(request: web.Request) -> web.Response:
    settings = request.app[GATEWAY].node.registry.settings
    is_open = settings.joins_per_hour > 0
    return json_response({"open": is_open, "probation_hours": settings.probation_hours})


@routes.post("/v1/join")
async def join(request: web.Request) -> web.Response:
    gateway, joins = request.app[GATEWAY], request.app[JOINS]
    invitation = bearer(request) if "Authorization" in request.headers else None
    site, now, network = await parse_body(request, _Application), gateway.node.now(), _net(request)
    seed = (site.request or secrets.token_hex(32)).encode()
    key = f"sko_{hmac.digest(seed, b'key', 'sha256').hex()}"
    feeder = str(uuid.UUID(bytes=hmac.digest(seed, b"uuid", "sha256")[:16], version=4))

    def propose(registry: Registry) -> Change:
        return joining.join(registry, site, feeder, key, invitation, now)

    await gateway.confirm_registry()
    if _allowed(gateway, propose) != Change() and not invitation:
        while joins and joins[0][0] < now - joining.HOUR_S:
            joins.popleft()
        if sum(network == each for _, each in joins) >= JOINS_PER_NETWORK:
            raise web.HTTPTooManyRequests(text="too many have joined from this address; try later")
        joins.append((now, network))
    name = await _commit(request, key, propose, "a volunteer")
    setup = setup_lines(gateway, name, feeder)
    own = gateway.node.registry.receivers[gateway.node.registry.newest_rows[name]]
    saved = joining.Site(own.lat, own.lon, own.alt_m)  # an earlier try's, if that went through
    return json_response({"id": name, "uuid": feeder, "key": key, "site": saved, "setup": setup})


@routes.post("/v1/receiver/site")
async def move(request: web.Request) -> web.Response:
    key, now = await owners_key(request), request.app[GATEWAY].node.now
    site = await parse_body(request, joining.Site)
    await _commit(request, key, lambda registry: joining.move(registry, key, site, now()))
    return json_response(site)


@routes.post("/v1/receiver/uuid")
async def replace_uuid(request: web.Request) -> web.Response:
    gateway, key, new = request.app[GATEWAY], await owners_key(request), str(uuid.uuid4())
    now = gateway.node.now()
    name = await _commit(request, key, lambda it: joining.replace_uuid(it, key, new, now))
    return json_response({"id": name, "uuid": new, "setup": setup_lines(gateway, name, new)})


async def owners_key(request: web.Request) -> str:
    gateway, secret = request.app[GATEWAY], bearer(request)
    await gateway.confirm_registry()
    registry = gateway.node.registry
    if registry.row_owned_by(secret) is not None:
        return secret
    if registry.row_of(secret) is not None or registry.operator_of(secret):
        raise web.HTTPForbidden(text="only its owner's key changes a receiver, or shows its place")
    raise unauthorized("no receiver has that key")


async def _commit(request: web.Request, key: str, propose: Proposal, who: str = "its owner") -> str:
    """Returns the receiver's id. What is refused, or changes nothing, costs storage no write."""
    gateway = request.app[GATEWAY]
    registry = gateway.node.registry
    if _allowed(gateway, propose) != Change():
        async with gateway.patience():
            await registry.edit(lambda _: _allowed(gateway, propose), f"{who} at {_net(request)}")
    if (row := registry.row_owned_by(key)) is None:
        raise unauthorized("the key has just been revoked")
    return registry.receivers[row].id


def _allowed(gateway: Gateway, propose: Callable[[Registry], Change]) -> Change:
    try:
        return propose(gateway.node.registry)
    except joining.NotAllowed as error:
        raise web.HTTPForbidden(text=str(error)) from error
    except joining.TooOften as error:
        raise web.HTTPTooManyRequests(text=str(error)) from error


def _net(request: web.Request) -> str:
    """Its address. One household has a whole /64 of IPv6."""
    address = ipaddress.ip_address((request.remote or "0.0.0.0").partition("%")[0])
    if isinstance(address, ipaddress.IPv4Address):
        return str(address)
    return str(address.ipv4_mapped or ipaddress.ip_network((address, 64), strict=False))
