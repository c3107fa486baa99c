"""Keeps a data centre's return from deposing every lane's leader. Safety never depends on this.

A server that is cut off or frozen raises its terms, and a higher term deposes a leader. So while it
is away, each of its lanes leaps to a term that it cannot reach. That takes an election too, so a
log's lane leaps only while its writer is using the other.
"""

import asyncio
from collections.abc import Container, Mapping
from contextlib import suppress
from typing import Final

from nats.aio.client import Client

from skywatch.base.rhythm import sleep_in_step
from skywatch.storage.log.access import SYSTEM
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of
from skywatch.storage.log.jetstream.system import RaftState, groups_held, raft_states
from skywatch.storage.log.server.elections import ask_for_votes

LEAP: Final = 1 << 20
"""A server on its own gains a term in 4 s at most, so this lasts for 48 days."""

_LOOK_S: Final = 1.0


async def leap_past_absentees(links: Links, machine: str) -> None:
    """For the lanes that this machine leads, in a cluster of data centres."""
    while True:
        await sleep_in_step(_LOOK_S)
        if links.domains.get(machine, machine) != machine and _away(links):
            with suppress(*BROKEN):
                async with connection(links.access, links.all[machine].server, SYSTEM) as client:
                    await _while_any_is_away(client, links, machine)


async def _while_any_is_away(client: Client, links: Links, machine: str) -> None:
    server = links.all[machine].server.name
    left_at: dict[str, dict[str, int]] = {}  # by machine, each lane's term when it was first missed
    ends: dict[str, int] = {}  # of the Raft logs, at the last look
    while away := _away(links):
        groups, (states, _) = await groups_held(client, server), await raft_states(client, server)
        lanes = {lane: states[group] for lane, group in groups.items() if group in states}
        terms = {lane: state.term for lane, state in lanes.items()}
        left_at = {name: terms | left_at.get(name, {}) for name in away}
        busy = {lane for lane, state in lanes.items() if state.pindex != ends.get(lane)}
        ends = {lane: state.pindex for lane, state in lanes.items()}
        for lane, state in lanes.items():
            gone = {m for m in away if away[m] and is_due(lane, lanes, left_at[m], busy)}
            group = await group_of(links, lane) if gone and state.leader == state.id else None
            if group and group.quorum.slack >= 0 and not gone.isdisjoint(group.behind):
                await ask_for_votes(client, groups[lane], state.term + LEAP)
        await asyncio.sleep(_LOOK_S)


def is_due(
    lane: str, lanes: Mapping[str, RaftState], left_at: Mapping[str, int], busy: Container[str] = ()
) -> bool:
    """Whether it is the first idle lane of its log that has yet to leap, and all have leaders.

    A ledger has no other lane to wait for.
    """
    log = sorted(name for name in lanes if name.partition("_")[0] == lane.partition("_")[0])
    waiting = [name for name in log if lanes[name].term < left_at[name] + LEAP]
    idle = [name for name in waiting if name not in busy or len(log) == 1]
    return idle[:1] == [lane] and all(lanes[name].leader for name in log)


def _away(links: Links) -> dict[str, bool]:
    """The machines out of reach, and whether each has been for long enough to stand for leader."""
    return {name: link.is_gone for name, link in links.all.items() if not link.linked}
