"""Requests that only the servers' system account may make."""

from typing import Any, Final

import msgspec
from nats.aio.client import Client

from skywatch.storage.log.access import ACCOUNT, SYSTEM, machine_of
from skywatch.storage.log.jetstream.connection import cancellable

WITHHELD: Final = "withheld"  # the server's metadata: the Raft groups that it is kept out of
DAMAGED: Final = "damaged"  # those whose lanes lack records here
BARRED: Final = "barred"  # those of them in which it does not stand for election
RESCUE: Final = "$JS.API.META.RESCUE"  # a server with no leader then counts empty votes
NUDGE: Final = b"PUB $SYS.REQ.SERVER.PING.IDZ 0\r\n\r\n"
"""It crosses the route to every server, which drops it since it wants no answer."""

_ANSWER_S: Final = 2.0


class _Peer(msgspec.Struct):
    name: str = ""


class Extent(msgspec.Struct):
    """What a server takes its own replica of a lane to hold."""

    first_seq: int = 0
    last_seq: int = 0
    messages: int = 0

    @property
    def missing(self) -> int:
        return self.last_seq - self.first_seq + 1 - self.messages if self.messages else 0


class RaftState(msgspec.Struct):
    """One server's part in one Raft group."""

    id: str
    size: int
    state: str
    term: int
    pterm: int
    pindex: int
    leader: str = ""
    peers: dict[str, _Peer] = {}
    is_barred: bool = False  # from standing, which only the server's metadata tells

    @property
    def voters(self) -> frozenset[str]:
        """Empty until it knows of all. `peers` never has the server itself, member or not."""
        ids = {*self.peers, self.id} if len(self.peers) < self.size else {*self.peers}
        return frozenset(ids if len(ids) == self.size else ())

    @property
    def leader_name(self) -> str | None:
        peer = self.peers.get(self.leader)
        return machine_of(peer.name) if peer else None


async def ask_server(client: Client, name: str, topic: str, **options: Any) -> dict[str, Any]:
    """One server's account of itself. Raises one of BROKEN if there is none."""
    options |= {"server_name": name, "exact_match": True}
    subject = f"$SYS.REQ.SERVER.PING.{topic}"
    with cancellable():
        reply = await client.request(subject, msgspec.json.encode(options), _ANSWER_S)
    return msgspec.json.decode(reply.data, type=dict)


async def lanes_held(client: Client, name: str) -> set[str]:
    """A server has loaded these before it takes any connection."""
    return {*await groups_held(client, name)}


async def groups_held(client: Client, name: str) -> dict[str, str]:
    """The Raft group of each of those lanes, or "" until it has one."""
    lanes = await _lane_details(client, name)
    return {lane["name"]: lane.get("stream_raft_group", "") for lane in lanes}


async def extents(client: Client, name: str) -> dict[str, Extent]:
    """By lane. A leader tells this to a replica that copies from it, which drops all else."""
    lanes = await _lane_details(client, name)
    return {lane["name"]: msgspec.convert(lane.get("state", {}), Extent) for lane in lanes}


async def _lane_details(client: Client, name: str) -> list[dict[str, Any]]:
    answer = await ask_server(client, name, "JSZ", account=ACCOUNT, streams=True, raft=True)
    if "data" not in answer:
        raise OSError(f"{name} does not list its lanes: {answer.get('error')}")
    accounts = answer["data"].get("account_details", [])
    return [lane for account in accounts for lane in account.get("stream_detail", [])]


async def raft_states(client: Client, name: str) -> tuple[dict[str, RaftState], dict[str, str]]:
    """By group, and the metadata in the server's configuration."""
    states: dict[str, RaftState] = {}
    for account in (SYSTEM, ACCOUNT):
        answer = await ask_server(client, name, "RAFTZ", account=account)
        groups = (answer.get("data") or {}).get(account, {})
        states |= msgspec.convert(groups, dict[str, RaftState])
    metadata = answer["server"]["metadata"]
    for group in states.keys() & groups_in(metadata, BARRED):
        states[group].is_barred = True
    return states, metadata


def withheld_groups(metadata: dict[str, str]) -> frozenset[str]:
    return groups_in(metadata, WITHHELD)


def groups_in(metadata: dict[str, str], key: str) -> frozenset[str]:
    return frozenset(metadata.get(key, "").split())
