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

from skywatch.base.rhythm import sleep_in_step
from skywatch.base.spreading import majority
from skywatch.storage.log.access import SYSTEM, Server
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.system import RaftState, raft_states, withheld_groups
from skywatch.storage.log.lane import backoff

_LOOK_S: Final = 0.2
_CALM_LOOK_S: Final = (0.25, 4.0)  # a look lists every group, so it grows rarer while all is well
_GONE_PROBES: Final = 10  # before a leader's server is given up
_ANSWER_S: Final = 0.3
_LEADER: Final = "LEADER"
_CAMPAIGN_S: Final = (1.4, 20.0)  # longer each time, or a slow disk's campaigns would never end
_VOTE_REQUEST: Final = struct.Struct("<Q16x8s")  # term, the candidate's empty log, and its id


async def hurry_elections(links: Links, machine: str) -> None:
    while True:
        with suppress(*BROKEN):
            async with connection(links.access, links.access.server(machine), SYSTEM) as client:
                await _watch(client, links, machine)
        await asyncio.sleep(_LOOK_S)


async def ask_for_votes(client: Client, group: str, term: int) -> None:
    await client.publish(f"$NRG.V.{group}", _VOTE_REQUEST.pack(term, b"nobody00"), reply="nobody")


class _Vacancy:
    """A group with no leader. Each has its own pauses, since a server opens them one by one."""

    def __init__(self) -> None:
        self._term: int | None = None
        self._campaigns = backoff(*_CAMPAIGN_S)
        self._campaign_ends = 0.0

    def is_stuck(self, term: int, now: float) -> bool:
        """A term that has moved since the last look shows an election under way."""
        stuck, self._term = term == self._term and now >= self._campaign_ends, term
        if stuck:
            self._campaign_ends = now + next(self._campaigns)
        return stuck


async def _watch(client: Client, links: Links, machine: str) -> None:
    clock = asyncio.get_running_loop().time
    vacancies: dict[str, _Vacancy] = {}
    pauses = backoff(*_CALM_LOOK_S)
    while True:
        terms = await _vacancies(client, links, machine)
        vacancies = {group: vacancies.get(group) or _Vacancy() for group in terms}
        for group, term in terms.items():
            if vacancies[group].is_stuck(term, clock()):
                await ask_for_votes(client, group, term + 1)
        if terms or not links.is_calm:
            pauses = backoff(*_CALM_LOOK_S)
        looks_at = clock() + (0 if terms else next(pauses))
        await asyncio.sleep(_LOOK_S)
        while clock() < looks_at and links.is_calm:
            await sleep_in_step(2 * _LOOK_S)


async def _vacancies(client: Client, links: Links, machine: str) -> dict[str, int]:
    """The highest term of each group that has no leader, and that is this machine's to hurry."""
    if not links.all[machine].linked:
        return {}
    present = {name for name, link in links.all.items() if link.unlinked < _GONE_PROBES}
    mine = await _joined(client, links.all[machine].server)
    if all(state.state == _LEADER or state.leader_name in present for state in mine.values()):
        return {}
    states = {machine: mine}

    async def ask(name: str) -> None:
        with suppress(*BROKEN):
            async with asyncio.timeout(_ANSWER_S + 2 * links.round_trip_s):
                states[name] = await _joined(client, links.all[name].server)

    await asyncio.gather(*map(ask, present - {machine}))
    unanswered, vacant = present - states.keys(), {}
    for group in mine:
        members = {name: groups[group] for name, groups in states.items() if group in groups}
        led = any(m.state == _LEADER or m.leader_name in unanswered for m in members.values())
        # Of the keepers that will notice, only the first acts.
        aware = (name for name, member in members.items() if member.leader_name not in present)
        # One that is just back may not have heard from every leader yet, so it waits for the
        # others, unless none of them knows of a leader either.
        is_leaderless = not any(member.leader for member in members.values())
        aware = (name for name in aware if not members[name].is_barred)  # whose request stays put
        first = min((n for n in aware if is_leaderless or links.all[n].steady), default=None)
        # Replicas that are all empty would vote for the empty candidate, and never stand.
        begun = any(member.pindex for member in members.values())
        # Campaigns that cannot succeed would lengthen the pause before the one that can.
        can_elect = len(members) >= majority(min(member.size for member in members.values()))
        if can_elect and begun and not led and first == machine:
            vacant[group] = max(member.term for member in members.values())
    return vacant


async def _joined(client: Client, server: Server) -> dict[str, RaftState]:
    states, metadata = await raft_states(client, server.name)
    return {group: states[group] for group in states.keys() - withheld_groups(metadata)}
