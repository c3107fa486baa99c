"""Requests that only the servers' system account may make."""

import asyncio
from contextlib import suppress
from typing import Any, Final

import msgspec
import nats.errors

from skywatch.base.errors import SkywatchError
from skywatch.log.access import SYSTEM, Access, Server
from skywatch.log.jetstream import REPLICAS
from skywatch.log.links import Links, connection

_NOT_A_MEMBER: Final = 10044
_TRIES: Final = 15  # enough to wait out an election
_TRY_S: Final = 2.0


async def ask_server(access: Access, server: Server, topic: str, **options: Any) -> dict[str, Any]:
    """One server's account of itself. Raises OSError or a NATS error if there is none."""
    options |= {"server_name": server.machine, "exact_match": True}
    return await _request(access, server, f"$SYS.REQ.SERVER.PING.{topic}", options)


async def _request(access: Access, server: Server, subject: str, request: object) -> dict[str, Any]:
    async with connection(access, server, SYSTEM) as client:
        reply = await client.request(subject, msgspec.json.encode(request), _TRY_S)
    return msgspec.json.decode(reply.data, type=dict)


async def remove_server(links: Links, machine: str) -> None:
    """Adding a server needs nothing but its start."""
    reason = ""
    for _ in range(_TRIES):
        await asyncio.sleep(_TRY_S / 2)
        others = [link for link in links.usable() if link.linked and link.server.machine != machine]
        if len(others) < REPLICAS:
            reason = f"{REPLICAS} other storage nodes must be up, so add a machine first"
            continue
        reason = "the storage servers have no leader"
        with suppress(OSError, nats.errors.Error):
            subject, request = "$JS.API.SERVER.REMOVE", {"peer": machine}
            error = (await _request(links.access, others[0].server, subject, request)).get("error")
            if not error or error["err_code"] == _NOT_A_MEMBER:
                return
            reason = error["description"]
    raise SkywatchError(f"cannot retire {machine}: {reason}")
