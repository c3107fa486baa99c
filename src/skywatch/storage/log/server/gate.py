"""What a storage node does before its server starts: wait until joining is safe, and mend.

While it waits, it answers on the server's client port with one line that reports its disk, where
a running server would send its greeting.
"""

import asyncio
import os
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import structlog

from skywatch.base.private import write_private
from skywatch.storage.log.access import REPLICAS, SYSTEM, Access, Server
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of, hand_over
from skywatch.storage.log.jetstream.system import lanes_held, raft_states
from skywatch.storage.log.server.admission import Admission, Report
from skywatch.storage.log.server.disk import META, Disk, Positions
from skywatch.storage.log.server.files import Position
from skywatch.storage.log.server.scrub import other_holders, whole_elsewhere
from skywatch.storage.log.store import Store

AT_START: Final = "at-start"  # the server's metadata: what its disk held when it started

_GREETING: Final = b"GATE/1 "
_TRUST_FILE: Final = "trusted"
_ASK_S: Final = 3.0
_LOOK_S: Final = 0.15
_ELECTION_S: Final = 20.0

_log = structlog.get_logger()


class AtStart(NamedTuple):
    positions: Positions
    lanes: dict[str, str]  # by Raft group


def trust(data_dir: Path, pid: int) -> None:
    """The administrator's word, to this one process, that its disk is not an old copy."""
    write_private(data_dir / _TRUST_FILE, _identity(pid))


def _is_trusted(data_dir: Path) -> bool:
    with suppress(OSError):
        return (data_dir / _TRUST_FILE).read_bytes() == _identity(os.getpid())
    return False


def _identity(pid: int) -> bytes:
    """No other process has it, in this boot or another."""
    began = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]
    return b"%d %b %b" % (pid, began, Path("/proc/sys/kernel/random/boot_id").read_bytes())


async def pass_gate(access: Access, machine: str, disk: Disk) -> None:
    disk.remove_unusable_files()
    positions, damaged = disk.positions(), disk.inspect()
    mine = Report(False, positions)

    def answer(_reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(_GREETING + msgspec.json.encode(mine) + b"\r\n")
        writer.close()

    tls = access.tls.server_context(members_only=True) if access.tls else None
    listener = await asyncio.start_server(
        answer, access.listen, access.server(machine).port, ssl=tls
    )
    try:
        running_peers = await _wait(access, machine, disk, mine)
        disk.finish_purges()
        # Once admitted, the others are known to hold all that these did.
        disk.set_aside_nameless()
        if META in damaged:
            disk.set_aside(META)
        damaged = [name for name in {*damaged, *disk.damaged()} if name != META]
        if damaged and running_peers >= REPLICAS - 1:  # or else the keeper sees to it later
            async with Store.connect(access) as store:
                await asyncio.gather(*(_mend(store.links, name, machine, disk) for name in damaged))
    finally:
        listener.close()


async def _wait(access: Access, machine: str, disk: Disk, mine: Report) -> int:
    """Returns how many of the other servers are running."""
    admission, said = Admission(machine), None
    peers = [server for server in access.servers if server.machine != machine]
    while not _is_trusted(disk.folder):
        answers = await asyncio.gather(*(_report_of(access, peer) for peer in peers))
        reports = {peer.machine: report for peer, report in zip(peers, answers, strict=True)}
        obstacle = admission.obstacle(reports | {machine: mine})
        if disk.is_full:
            obstacle = f"free space in {disk.folder}"
        if obstacle is None:
            if any(report and not report.running for report in answers):
                # They need this report too, and would get no other until the server has started.
                await asyncio.sleep(2 * _LOOK_S)
            return sum(1 for report in answers if report and report.running)
        if obstacle != said:
            _log.info(f"storage is waiting for {obstacle}")
            said = obstacle
        await asyncio.sleep(_LOOK_S)
    _log.warning("storage joins on the administrator's word")
    return 0


async def _report_of(access: Access, server: Server) -> Report | None:
    tls = access.tls.client_context() if access.tls else None
    with suppress(ValueError, *BROKEN):
        async with asyncio.timeout(_ASK_S):
            reader, writer = await asyncio.open_connection(
                server.host, server.port, ssl=tls, limit=1 << 22
            )
            try:
                line = await reader.readline()
            finally:
                writer.transport.abort()
            if line.startswith(_GREETING):
                return msgspec.json.decode(line.removeprefix(_GREETING), type=Report)
            return await _running_report(access, server)
    return None


async def _running_report(access: Access, server: Server) -> Report | None:
    async with connection(access, server, SYSTEM) as client:
        held = await lanes_held(client, server.machine)
        states, metadata = await raft_states(client, server.machine)
    if META not in states:
        return None  # JetStream has stopped itself, as it does on a full disk
    # A server that has only just started has not yet opened all its groups. Others have moved away.
    start = msgspec.json.decode(metadata[AT_START], type=AtStart)
    moved = {group for group, lane in start.lanes.items() if lane not in held}
    positions = {group: end for group, end in start.positions.items() if group not in moved}
    positions |= {group: Position(state.pterm, state.pindex) for group, state in states.items()}
    return Report(True, {group: end for group, end in positions.items() if end.entries})


async def _mend(links: Links, name: str, machine: str, disk: Disk) -> None:
    lane, proven = NatsLane(links, name), False
    with suppress(TimeoutError):
        async with asyncio.timeout(_ELECTION_S) as limit:
            await lane.mark()  # committed without this server, so both others hold all before it
            while len(await other_holders(lane, machine)) < REPLICAS - 1:
                await asyncio.sleep(_LOOK_S)
            limit.reschedule(None)
            whole = await whole_elsewhere(lane, machine)
            limit.reschedule(asyncio.get_running_loop().time() + _ELECTION_S)
            # The new replica is copied from whichever leads.
            while whole and not ((group := await group_of(links, name)) and group.leader in whole):
                await hand_over(links, name, whole[0])
                await asyncio.sleep(_LOOK_S)
            proven = bool(whole)
    if proven:
        kept = disk.set_aside(name)
        _log.warning("replacing a damaged replica", lane=name, set_aside=str(kept))
    else:
        _log.error("keeping a damaged replica, for want of a whole one", lane=name)
