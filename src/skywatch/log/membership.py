"""Taking a server out of the cluster. Adding one needs nothing but its start."""

import asyncio
from contextlib import suppress
from typing import Final

import msgspec
import nats.errors

from skywatch.base.errors import SkywatchError
from skywatch.log.access import SYSTEM
from skywatch.log.jetstream import REPLICAS
from skywatch.log.links import Links, connection

_NOT_A_MEMBER: Final = 10044
_TRIES: Final = 15  # enough to wait out an election
_TRY_S: Final = 1.0


async def remove_server(links: Links, machine: str) -> None:
    reason = ""
    for _ in range(_TRIES):
        await asyncio.sleep(_TRY_S)
        others = [link for link in links.usable() if link.linked and link.server.machine != machine]
        if len(others) < REPLICAS:
            reason = f"{REPLICAS} other storage nodes must be up, so add a machine first"
            continue
        reason = "the storage servers have no leader"
        with suppress(OSError, nats.errors.Error):
            async with connection(links.access, others[0].server, SYSTEM) as client:
                request = msgspec.json.encode({"peer": machine})
                reply = await client.request("$JS.API.SERVER.REMOVE", request, _TRY_S)
            error = msgspec.json.decode(reply.data).get("error")
            if not error or error["err_code"] == _NOT_A_MEMBER:
                return
            reason = error["description"]
    raise SkywatchError(f"cannot retire {machine}: {reason}")
