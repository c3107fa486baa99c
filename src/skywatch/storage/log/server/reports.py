"""What each storage node holds, whether it waits at the gate or runs."""

import asyncio
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec

from skywatch.storage.log.access import SYSTEM, Access, Server
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.lanes import lane_names
from skywatch.storage.log.jetstream.link import PROBE_S
from skywatch.storage.log.jetstream.system import lanes_held, raft_states, withheld_groups
from skywatch.storage.log.server.admission import FEWEST, Report, Reports
from skywatch.storage.log.server.disk import META, Positions, Voters
from skywatch.storage.log.server.files import Position
from skywatch.storage.log.store import Store

AT_START: Final = "at-start"  # the server's metadata: what its disk held when it started
ASK_S: Final = 3.0

_GREETING: Final = b"GATE/2 "


class AtStart(NamedTuple):
    start: str
    positions: Positions
    lanes: dict[str, str]  # by Raft group
    voters: Voters


def greeting(report: Report) -> bytes:
    """What a node at the gate sends, where a running server would send its own greeting."""
    return _GREETING + msgspec.json.encode(report) + b"\r\n"


async def survey(access: Access, but: str | None = None, signature: str | None = None) -> Reports:
    """Each running server that reports will remember the `signature`."""
    asked, clock = [s for s in access.servers if s.machine != but], asyncio.get_running_loop().time
    reports = dict[str, Report | None]()
    while True:
        began = clock()
        answers = await asyncio.gather(*(_report_of(access, each, signature) for each in asked))
        reports |= {server.machine: report for server, report in zip(asked, answers, strict=True)}
        if clock() - began < ASK_S / 2 or all(answers):
            return reports
        # While a silent one was waited for, another may have come back on an old disk.
        asked = [server for server in asked if reports[server.machine]]


async def all_lanes(access: Access, reports: Reports) -> list[str] | None:
    """Asked for only if the servers that are absent could hide one. None if there is no answer."""
    running = sum(bool(report and report.running) for report in reports.values())
    if [*reports.values()].count(None) < FEWEST - 1 or running < FEWEST - 1:
        return None
    async with Store.connect(access) as store:
        with suppress(TimeoutError):
            async with asyncio.timeout(ASK_S):
                while (names := await lane_names(store.links)) is None:
                    await asyncio.sleep(PROBE_S)
                return names
    return None


async def metadata_of(access: Access, machine: str) -> dict[str, str] | None:
    """That of the configuration which the server runs with. None if there is no answer."""
    (server,) = (each for each in access.servers if each.machine == machine)
    with suppress(*BROKEN):
        async with asyncio.timeout(ASK_S), connection(access, server, SYSTEM) as client:
            return (await raft_states(client, server.name))[1]
    return None


async def report_at_gate(access: Access, server: Server) -> Report | None:
    """Returns None if the server is running. Raises one of BROKEN or ValueError if neither."""
    tls = access.tls.client_context() if access.tls else None
    reader, writer = await asyncio.open_connection(server.host, server.port, ssl=tls, limit=1 << 22)
    try:
        line = await reader.readline()
    finally:
        writer.transport.abort()
    if line.startswith(_GREETING):
        return msgspec.json.decode(line.removeprefix(_GREETING), type=Report)
    return None


async def _report_of(access: Access, server: Server, signature: str | None) -> Report | None:
    with suppress(ValueError, *BROKEN):
        async with asyncio.timeout(ASK_S):
            report = await report_at_gate(access, server)
            return report or await _running_report(access, server, signature)
    return None


async def _running_report(access: Access, server: Server, signature: str | None) -> Report | None:
    async with connection(access, server, SYSTEM, name=signature) as client:
        held = await lanes_held(client, server.name)
        states, metadata = await raft_states(client, server.name)
    if META not in states:
        return None  # JetStream has stopped itself, as it does on a full disk
    # A server that has only just started has not yet opened all its groups. Others have moved away.
    start, at_start, lanes, voters = msgspec.json.decode(metadata[AT_START], type=AtStart)
    moved = {group for group, lane in lanes.items() if lane not in held}
    positions = {group: end for group, end in at_start.items() if group not in moved}
    positions |= {group: Position(state.pterm, state.pindex) for group, state in states.items()}
    begun = {group: end for group, end in positions.items() if end.entries}
    voters = {group: ids for group, ids in voters.items() if group not in moved}
    voters = {**voters, **{group: state.voters for group, state in states.items()}}
    withheld = withheld_groups(metadata)
    return Report(start, begun, withheld, True, states[META].id, voters, frozenset(held))
