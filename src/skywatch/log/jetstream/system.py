"""Requests that only the servers' system account may make."""

import asyncio
from contextlib import suppress
from typing import Any, Final

import msgspec
from nats.aio.client import Client

from skywatch.base.errors import SkywatchError
from skywatch.log.access import ACCOUNT, SYSTEM
from skywatch.log.jetstream.connection import BROKEN, cancellable, connection
from skywatch.log.jetstream.lanes import REPLICAS
from skywatch.log.jetstream.links import Links

_NOT_A_MEMBER: Final = 10044
_TRIES: Final = 15  # enough to wait out an election
_TRY_S: Final = 2.0


class _Peer(msgspec.Struct):
    name: str = ""


class RaftState(msgspec.Struct):
    """One server's part in one Raft group."""

    state: str
    term: int
    pterm: int
    pindex: int
    leader: str = ""
    peers: dict[str, _Peer] = {}

    @property
    def leader_name(self) -> str | None:
        peer = self.peers.get(self.leader)
        return peer.name if peer else None


async def ask_server(client: Client, machine: str, topic: str, **options: Any) -> dict[str, Any]:
    """One server's account of itself. Raises one of BROKEN if there is none."""
    options |= {"server_name": machine, "exact_match": True}
    return await _request(client, f"$SYS.REQ.SERVER.PING.{topic}", options)


async def raft_states(client: Client, machine: str) -> tuple[dict[str, RaftState], dict[str, str]]:
    """By group, and the metadata in the server's configuration."""
    states: dict[str, RaftState] = {}
    for account in (SYSTEM, ACCOUNT):
        answer = await ask_server(client, machine, "RAFTZ", account=account)
        groups = (answer.get("data") or {}).get(account, {})
        states |= msgspec.convert(groups, dict[str, RaftState])
    return states, answer["server"]["metadata"]


async def _request(client: Client, subject: str, request: object) -> dict[str, Any]:
    with cancellable():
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
        with suppress(*BROKEN):
            async with connection(links.access, others[0].server, SYSTEM) as client:
                answer = await _request(client, "$JS.API.SERVER.REMOVE", {"peer": machine})
            error = answer.get("error")
            if not error or error["err_code"] == _NOT_A_MEMBER:
                return
            reason = error["description"]
    raise SkywatchError(f"cannot retire {machine}: {reason}")
