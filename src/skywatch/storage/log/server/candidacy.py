"""Keeps a damaged replica from leading.

A replica that is behind its leader's Raft snapshot copies the lane, and drops every record that the
leader lacks, as if it had been trimmed. So a damaged one votes, since its Raft log is as good as
any, but its routes carry none of its requests for votes. It stands only when no whole replica has
come as far, and none has to give up records for it.
"""

import asyncio
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple

import psutil
from nats.aio.client import Client

from skywatch.storage.log.access import Server
from skywatch.storage.log.jetstream.connection import BROKEN
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.system import (
    BARRED,
    DAMAGED,
    groups_held,
    groups_in,
    raft_states,
)
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.elections import ask_for_votes
from skywatch.storage.log.server.files import Position, peer_id
from skywatch.storage.log.server.gate import is_trusted
from skywatch.storage.log.server.reloading import reconfigure
from skywatch.storage.log.server.reports import survey
from skywatch.storage.log.server.withholding import step_towards_barring


class Replica(NamedTuple):
    end: Position  # of its Raft log
    is_whole: bool | None  # None while it is at the gate, which does not tell


def must_stand(end: Position, snapshot: Position, others: Collection[Replica | None]) -> bool:
    """For a damaged replica with that log and snapshot. One that is silent is None."""
    if any(each and each.is_whole is not False and each.end >= end for each in others):
        return False
    whole = [each.end for each in others if each and each.is_whole]
    return any(theirs >= snapshot for theirs in whole) or all(
        each and (each.is_whole is False or each.end >= snapshot or not each.end.entries)
        for each in others
    )


class Candidacy:
    def __init__(self, links: Links, machine: str, disk: Disk) -> None:
        self._links, self._machine, self._disk = links, machine, disk
        self._own = links.access.server(machine)

    async def step(self, client: Client, server: psutil.Process) -> None:
        """Repeat it for as long as any lane is noted as damaged. Raises one of BROKEN."""
        lanes, noted = await groups_held(client, self._own.name), self._disk.damaged()
        states, running = await raft_states(client, self._own.name)  # first, as leaders move on
        # A server that has just started has yet to open some groups, and those stay as they are.
        opened = {lanes[lane] for lane in lanes.keys() & noted} & states.keys()
        damaged, barred = opened | groups_in(running, DAMAGED), groups_in(running, BARRED) - opened
        others = await self._others(client, opened)
        for group in () if is_trusted(self._disk.folder, server.pid) else opened:
            state = states[group]
            theirs = [others.get((voter, group)) for voter in state.voters - {state.id}] or [None]
            end, snapshot = Position(state.pterm, state.pindex), self._disk.snapshot_end(group)
            # Barring cuts the server off for a second. While all are well, it is soon mended.
            is_due = state.is_barred or not self._links.is_calm
            if is_due and not must_stand(end, snapshot, theirs):
                barred |= {group}
                if state.is_barred and state.leader == state.id:
                    await ask_for_votes(client, group, state.term + 1)  # so that it steps down
        reconfigure(server, lambda config: step_towards_barring(config, running, damaged, barred))

    async def _others(self, client: Client, groups: set[str]) -> dict[tuple[str, str], Replica]:
        """By voter and group, for each server that answers."""
        access, found = self._links.access, {}
        reports = await survey(access, but=self._machine)

        async def ask(server: Server) -> None:
            if report := reports.get(server.machine):
                with suppress(*BROKEN):
                    metadata = (await raft_states(client, server.name))[1] if report.running else {}
                    for group in groups:
                        end = report.positions.get(group, Position())
                        is_whole = group not in groups_in(metadata, DAMAGED)
                        replica = Replica(end, is_whole if report.running else None)
                        found[peer_id(server.name), group] = replica

        await asyncio.gather(*map(ask, access.servers))
        return found
