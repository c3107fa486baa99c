"""Hurrying elections. Safety never depends on this.

JetStream waits 4-9 s before it replaces a leader. Worse, a server that was cut off comes back with
a higher term, which deposes the leaders of all its lanes at once, so two lanes are no help.

A replica that refuses its vote to a candidate with a shorter log stands itself within 0.8 s. So
when a group has no leader, the keeper asks for votes for a candidate whose log is empty. Raft has
to withstand such a request at any time, as a new replica sends the same.
"""

import asyncio
import struct
from contextlib import suppress
from typing import Final

from nats.aio.client import Client

from skywatch.log.access import SYSTEM
from skywatch.log.connection import BROKEN, connection
from skywatch.log.links import Links
from skywatch.log.system import RaftState, raft_states

_LOOK_S: Final = 0.2
_CALM_LOOK_S: Final = 1.0
_GONE_PROBES: Final = 10  # before a leader's server is given up
_CAMPAIGN_S: Final = 1.2
_VOTE_REQUEST: Final = struct.Struct("<Q16x8s")  # term, the candidate's empty log, and its id

States = dict[str, dict[str, RaftState]]  # by machine, then by group


async def hurry_elections(links: Links, machine: str) -> None:
    while True:
        with suppress(*BROKEN):
            async with connection(links.access, links.access.server(machine), SYSTEM) as client:
                await _watch(client, links, machine)
        await asyncio.sleep(_CALM_LOOK_S)


async def _watch(client: Client, links: Links, machine: str) -> None:
    before: dict[str, int] = {}
    while True:
        vacant = await _vacancies(client, links, machine)
        # A term that has moved since the last look shows an election under way.
        stuck = {group: term for group, term in vacant.items() if before.get(group) == term}
        for group, term in stuck.items():
            request = _VOTE_REQUEST.pack(term + 1, b"nobody00")
            await client.publish(f"$NRG.V.{group}", request, reply="nobody")
        before = {} if stuck else vacant
        calm = not vacant and all(link.steady for link in links.all.values())
        await asyncio.sleep(_CAMPAIGN_S if stuck else _CALM_LOOK_S if calm else _LOOK_S)


async def _vacancies(client: Client, links: Links, machine: str) -> dict[str, int]:
    if not links.all[machine].steady:  # it may not have heard from every leader yet
        return {}
    present = [name for name, link in links.all.items() if link.unlinked < _GONE_PROBES]
    mine, _ = await raft_states(client, machine)
    if all(state.state == "LEADER" or state.leader_name in present for state in mine.values()):
        return {}
    if not all(links.all[name].linked for name in present):
        return {}
    answers = await asyncio.gather(*(raft_states(client, name) for name in present))
    states = {name: groups for name, (groups, _) in zip(present, answers, strict=True)}
    return vacancies(states, [name for name in present if links.all[name].steady], machine)


def vacancies(states: States, steady: list[str], machine: str) -> dict[str, int]:
    """The highest term of each group that has no leader, and that is this machine's to hurry."""
    vacant = {}
    for group in states[machine]:
        members = {name: groups[group] for name, groups in states.items() if group in groups}
        led = any(state.state == "LEADER" for state in members.values())
        if not led and len(members) > 1 and min(members.keys() & steady, default="") == machine:
            vacant[group] = max(state.term for state in members.values())
    return vacant
