"""What a storage node does before its server starts: wait until joining is safe, and mend.

While it waits, it answers on the server's client port with one line that reports its disk.
"""

import asyncio
import os
import secrets
from contextlib import suppress
from pathlib import Path
from typing import Final

import structlog

from skywatch.base.private import write_private
from skywatch.storage.log.access import REPLICAS, Access
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of, hand_over
from skywatch.storage.log.server.admission import Admission, Report
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.files import peer_id
from skywatch.storage.log.server.reports import all_lanes, greeting, survey
from skywatch.storage.log.server.scrub import other_holders, whole_elsewhere
from skywatch.storage.log.store import Store

_TRUST_FILE: Final = "trusted"
_LOOK_S: Final = 0.15
_ELECTION_S: Final = 20.0

_log = structlog.get_logger()


def trust(data_dir: Path, pid: int) -> None:
    """The administrator's word, to this one process, that its disk is not an old copy."""
    write_private(data_dir / _TRUST_FILE, _identity(pid))


def is_trusted(data_dir: Path, pid: int) -> bool:
    with suppress(OSError):
        return (data_dir / _TRUST_FILE).read_bytes() == _identity(pid)
    return False


def _identity(pid: int) -> bytes:
    """No other process has it, in this boot or another."""
    began = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()[19]
    return b"%d %b %b" % (pid, began, Path("/proc/sys/kernel/random/boot_id").read_bytes())


async def pass_gate(access: Access, machine: str, disk: Disk) -> Report:
    """Returns the last report that it gave, which names the groups to start without."""
    disk.remove_unusable_files()
    positions, damaged = disk.positions(), disk.inspect()
    own_id = peer_id(access.server(machine).name)
    lanes = frozenset(lane for group, lane in disk.lanes().items() if group in positions)
    mine = Report(
        secrets.token_hex(8), positions, id=own_id, voters=disk.voters(positions), lanes=lanes
    )

    def answer(_reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(greeting(mine))
        writer.close()

    tls = access.tls.server_context(members_only=True) if access.tls else None
    listener = await asyncio.start_server(
        answer, access.listen, access.server(machine).port, ssl=tls
    )
    try:
        peers, withheld = await _wait(access, machine, disk, mine)
        mine = mine._replace(withheld=withheld)
        if not all(peer.running for peer in peers):
            # They need this report too, and would get no other until the server has started.
            await asyncio.sleep(2 * _LOOK_S)
        disk.finish_purges()
        # Once admitted, the others are known to hold all that these did.
        disk.set_aside_nameless()
        if META in damaged:
            disk.set_aside(META)
        disk.set_aside_unsealed_descriptions()
        damaged = [name for name in {*damaged, *disk.damaged()} if name != META]
        # Without two running peers, the keeper sees to it later.
        if damaged and sum(peer.running for peer in peers) >= REPLICAS - 1:
            async with Store.connect(access) as store:
                await asyncio.gather(*(_mend(store.links, name, machine, disk) for name in damaged))
    finally:
        listener.close()
    return mine


async def _wait(
    access: Access, machine: str, disk: Disk, mine: Report
) -> tuple[list[Report], frozenset[str] | None]:
    """Returns the reports of the other servers that let it in, and the groups to withhold."""
    admission, said = Admission(machine), None
    while not is_trusted(disk.folder, os.getpid()):
        peers = await survey(access, but=machine)
        ruling = admission.rule({**peers, machine: mine}, await all_lanes(access, peers))
        obstacle = f"free space in {disk.folder}" if disk.is_full else ruling.obstacle
        if obstacle and obstacle != said:
            _log.info(f"storage is waiting for {obstacle}")
            said = obstacle
        if ruling.may_start and not disk.is_full:
            return [report for report in peers.values() if report], ruling.withheld
        await asyncio.sleep(_LOOK_S)
    _log.warning("storage joins on the administrator's word")
    return [], frozenset()


async def _mend(links: Links, name: str, machine: str, disk: Disk) -> None:
    lane, proven = NatsLane(links, name), False
    with suppress(TimeoutError):
        async with asyncio.timeout(_ELECTION_S) as limit:
            await lane.fence()  # committed without this server, so both others hold all before it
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
