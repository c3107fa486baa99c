"""Moving replicas between machines, and taking a server out of the cluster.

JetStream adds the new replica before it drops the old one. But it does not know of damage, and is
content once any two have caught up. So a lane moves only when the two replicas that stay have been
read in full, and the next only when the new one has. A log's other lane works on meanwhile.
"""

import asyncio
from collections import Counter
from collections.abc import Callable, Collection, Mapping
from contextlib import suppress
from typing import Final, TypeAlias

import msgspec

from skywatch.storage.log.access import REPLICAS, SYSTEM, Access
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.health import lane_groups
from skywatch.storage.log.jetstream.lanes import NatsLane, call, succeeded
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.server.files import peer_id
from skywatch.storage.log.server.scrub import is_whole, whole_elsewhere

_LOOK_S: Final = 0.25
_ANSWER_S: Final = 2.0
_NOT_A_MEMBER: Final = 10044

Say: TypeAlias = Callable[[str], None]
Holders: TypeAlias = Mapping[str, Collection[str]]  # the machines that hold each lane


async def vacate(links: Links, machine: str, say: Say) -> None:
    """Move every replica off this machine, which may be dead."""
    while lanes := [lane for lane, held in (await _holders(links)).items() if machine in held]:
        say(f"Moving {lanes[0]} off {machine}, and {len(lanes) - 1} more after it")
        await _move(links, lanes[0], machine)


async def balance(links: Links, say: Say) -> None:
    """Move replicas until no machine holds two more than another."""
    while move := next_move(await _holders(links), links.all):
        say(f"Moving {move[0]} off {move[1]}")
        await _move(links, *move)


def next_move(holders: Holders, machines: Collection[str]) -> tuple[str, str] | None:
    """A lane, and the machine to take it from. JetStream gives it to the one with the fewest."""
    counts = Counter(machine for held in holders.values() for machine in held)
    source, target = max(machines, key=counts.__getitem__), min(machines, key=counts.__getitem__)
    if counts[source] - counts[target] < 2:
        return None
    # Some kinds of log are busy and others idle, so each kind is spread as well.
    kinds = Counter((_kind(lane), machine) for lane, held in holders.items() for machine in held)
    movable = (lane for lane, held in holders.items() if source in held and target not in held)
    lane = max(movable, key=lambda lane: kinds[_kind(lane), source] - kinds[_kind(lane), target])
    return lane, source


async def expel(access: Access, machine: str, through: str) -> None:
    """Take a vacated server out of the group of all servers, so that no majority counts it."""
    request = msgspec.json.encode({"peer_id": peer_id(access.server(machine).name)})
    while True:
        with suppress(*BROKEN):
            async with connection(access, access.server(through), SYSTEM) as client:
                reply = await client.request("$JS.API.SERVER.REMOVE", request, _ANSWER_S)
            error = msgspec.json.decode(reply.data).get("error")
            if not error or error["err_code"] == _NOT_A_MEMBER:
                return
        await asyncio.sleep(_LOOK_S)


async def _move(links: Links, name: str, source: str) -> None:
    lane, before = NatsLane(links, name), (await _holders(links))[name]
    await lane.mark()  # an empty replica could not be told from one that does not answer
    while len(await whole_elsewhere(lane, source)) < REPLICAS - 1:
        await asyncio.sleep(_LOOK_S)
    await lane.free_from_home()
    ordered = False
    while source in (held := (await _holders(links))[name]) or len(held) != REPLICAS:
        request = {"peer": links.all[source].server.name}
        ordered = ordered or succeeded(await call(links, f"STREAM.PEER.EVACUATE.{name}", request))
        await asyncio.sleep(_LOOK_S)
    for heir in set(held).difference(before):
        while not await is_whole(lane, heir):
            await asyncio.sleep(_LOOK_S)


async def _holders(links: Links) -> Holders:
    """Waits until every lane has a leader."""
    while (groups := await lane_groups(links)) is None or None in groups.values():
        await asyncio.sleep(_LOOK_S)
    # A leader that started after a machine died knows it only by its id.
    return {
        lane: [
            machine
            for machine, link in links.all.items()
            if any(peer == machine or peer_id(link.server.name) in peer for peer in group.members)
        ]
        for lane, group in groups.items()
        if group
    }


def _kind(lane: str) -> str:
    return lane.partition("_")[0].partition("-")[0]
