"""What a storage node does before its server starts: wait until joining is safe, and mend.

While it waits, it answers on the server's client port with one line that reports its disk.
"""

import asyncio
import os
import secrets
import time
from contextlib import suppress
from functools import cache, partial
from pathlib import Path
from typing import Final

import structlog

from skywatch.base import edition
from skywatch.base.private import write_private
from skywatch.storage.log.access import Access
from skywatch.storage.log.jetstream.lanes import NatsLane
from skywatch.storage.log.jetstream.links import Links
from skywatch.storage.log.jetstream.placement import group_of, hand_over
from skywatch.storage.log.server.admission import FEWEST, Report, Reports, Ruling
from skywatch.storage.log.server.disk import META, Disk
from skywatch.storage.log.server.files import peer_id
from skywatch.storage.log.server.guest_book import Signature, is_latest, left_proof
from skywatch.storage.log.server.membership import admission_of, among_voters, counted, never_added
from skywatch.storage.log.server.reports import all_lanes, greeting, survey
from skywatch.storage.log.server.scrub import other_holders, whole_elsewhere
from skywatch.storage.log.server.witness import Witness, process_identity
from skywatch.storage.log.store import Store

_NO_DATA: Final = (
    "a disk with this cluster's data, as all are empty. Mount one, or `skywatch restore` a backup"
)
_TRUST_FILE: Final = "trusted"
_LOOK_S: Final = 0.15
_ELECTION_S: Final = 20.0

_log = structlog.get_logger()


def trust(data_dir: Path, pid: int) -> None:
    """The administrator's word, to this one process, that its disk is not an old copy."""
    write_private(data_dir / _TRUST_FILE, process_identity(pid).encode())


def is_trusted(data_dir: Path, pid: int) -> bool:
    with suppress(OSError):
        return (data_dir / _TRUST_FILE).read_bytes() == (process_identity(pid).encode() or None)
    return False


async def pass_gate(access: Access, machine: str, disk: Disk) -> tuple[Report, int]:
    """Returns its last report, which names the groups to start without, and its proof's lineage."""
    while True:
        try:
            return await _pass(_Gate(access, machine, disk), access, machine)
        except _FolderChanged:
            _log.warning("storage's folder has changed meanwhile, so it looks at it again")


async def _pass(gate: "_Gate", access: Access, machine: str) -> tuple[Report, int]:
    def answer(_reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writer.write(greeting(gate.report))
        writer.close()

    tls = access.tls.server_context(members_only=True) if access.tls else None
    listener = await asyncio.start_server(
        answer, access.listen, access.server(machine).port, ssl=tls
    )
    try:
        await gate.confirm_proof()
        await gate.wait()
        gate.check_folder()
        await gate.mend()
    finally:
        listener.close()
    return gate.report, gate.lineage


class _FolderChanged(Exception):
    pass


class _Gate:
    """Its report says which groups it is in. A proof is kept for as long as that claims any."""

    def __init__(self, access: Access, machine: str, disk: Disk) -> None:
        self._access, self._machine, self._disk = access, machine, disk
        self._witness = Witness(access, machine, disk)
        self._peers: list[Report] = []  # as they last answered
        self._said: str | None = None
        disk.remove_unusable_files()
        self._tails = disk.tails({})
        positions, self._damaged = disk.positions(), disk.inspect()
        proof, self._left = self._witness.look(), None
        if not proof and (left := left_proof(access, machine, disk)):
            proof, self._left = self._witness.in_this_boot(left[0]), left[1]
        self._proof = proof and proof.at_start(positions, disk.unfit_to_lead(self._damaged))
        self.lineage = self._proof.lineage if self._proof else time.time_ns()
        self.report = Report(
            secrets.token_hex(8),
            positions,
            self._proof.withheld if self._proof else None,
            id=peer_id(access.server(machine).name),
            voters=disk.voters(positions),
            lanes=frozenset(lane for group, lane in disk.lanes().items() if group in positions),
        )
        self._addition_in = cache(partial(disk.addition, self.report.id))  # it reads the whole log
        if not self._left or not self._proof:
            self._witness.keep(self._proof)

    def check_folder(self) -> None:
        """Raises _FolderChanged if its report is no longer true."""
        if self._disk.tails(self._tails) != self._tails:
            raise _FolderChanged

    async def confirm_proof(self) -> None:
        if not self._proof:
            return
        access = among_voters(self._access, self.report.voters.get(META))
        asking = asyncio.create_task(
            is_latest(access, self._machine, self._proof, self._signature(), self._left)
        )
        try:
            while not (await asyncio.wait([asking], timeout=1))[0]:
                whom = " or ".join(sorted(self._proof.holders)) or "other servers"
                self._say(f"{whom} to answer, to show that no copy of this disk has run")
                if is_trusted(self._disk.folder, os.getpid()):
                    return
        finally:
            asking.cancel()
        if asking.result():
            withheld = sorted(self._proof.withheld)
            _log.info("storage has the same disk as before, and keeps its place", but=withheld)
            self._take_place(self._proof.withheld)
        else:
            self._give_up_place()
            self.lineage = time.time_ns()

    async def wait(self) -> None:
        disk, admission = self._disk, admission_of(self._machine, self._access)
        while not is_trusted(disk.folder, os.getpid()):
            self.check_folder()
            is_full, place = disk.is_full, self.report.withheld
            if place == frozenset() and not is_full and not self._damaged:
                return
            if is_full and edition.in_force >= 3:
                self.report = self.report.going_last()
            peers = await survey(self._access, self._machine, str(self._signature()))
            self._peers = [report for report in peers.values() if report]
            reports = counted({**peers, self._machine: self.report}, self._access)
            if place is None and not is_full:
                self._drop_if_never_added(reports)
            ruling = admission.rule(reports, await all_lanes(self._access, reports))
            is_blank = not any(each.positions for each in (self.report, *self._peers))
            if is_blank and ruling.may_start and self._access.has_begun:
                ruling = Ruling(_NO_DATA, None)
            self._say(f"free space in {disk.folder}" if is_full else ruling.obstacle)
            if is_full:
                self._wait_for_room(reports, is_due=ruling.withheld == frozenset())
            elif place is not None or ruling.may_start:
                withheld = ruling.withheld if place is None else place and ruling.keeps(place)
                self.report = self.report._replace(withheld=withheld)
                if not all(peer.running for peer in self._peers):
                    # They need this report too, and get no other until the server has started.
                    await asyncio.sleep(2 * _LOOK_S)
                return
            await asyncio.sleep(_LOOK_S)
        _log.warning("storage joins on the administrator's word")
        self.report, self._peers = self.report._replace(withheld=frozenset()), []

    async def mend(self) -> None:
        disk = self._disk
        disk.finish_purges()
        # The others are known to hold all that these did, or else these are withheld.
        disk.set_aside_nameless()
        if META in self._damaged:
            disk.set_aside(META)
        disk.set_aside_unsealed_descriptions()
        damaged = {*self._damaged, *disk.damaged()} - {META}
        # Without two running peers, the keeper sees to it later.
        if damaged and sum(peer.running for peer in self._peers) >= FEWEST - 1:
            async with Store.connect(self._access) as store:
                mending = (_mend(store.links, name, self._machine, disk) for name in damaged)
                await asyncio.gather(*mending)

    def _drop_if_never_added(self, reports: Reports) -> None:
        """Raises _FolderChanged if it does."""
        for group in never_added(self._machine, self._addition_in, reports):
            if lane := self._disk.lanes().get(group):
                self._disk.set_aside(lane)
        self.check_folder()

    def _wait_for_room(self, reports: Reports, is_due: bool) -> None:
        """A server that has a place but cannot catch up would keep out those that wait for one."""
        peers = {machine: its for machine, its in reports.items() if machine != self._machine}
        is_awaited = any(report and report.withheld != frozenset() for report in peers.values())
        if is_awaited and all(peers.values()):
            self._give_up_place()
        elif is_due and not is_awaited and self.report.withheld != frozenset():
            self._take_place(frozenset())

    def _take_place(self, withheld: frozenset[str]) -> None:
        self.check_folder()
        self.report = self.report._replace(withheld=withheld)
        self._witness.begin(self.lineage, withheld, is_starting=False)

    def _give_up_place(self) -> None:
        self._witness.keep(None)
        self.report = self.report._replace(withheld=None)

    def _signature(self) -> Signature:
        return Signature(self._access.server(self._machine).name, self.lineage, self.report.start)

    def _say(self, obstacle: str | None) -> None:
        if obstacle and obstacle != self._said:
            _log.info(f"storage is waiting for {obstacle}")
            self._said = obstacle


async def _mend(links: Links, name: str, machine: str, disk: Disk) -> None:
    lane, proven = NatsLane(links, name), False
    with suppress(TimeoutError):
        async with asyncio.timeout(_ELECTION_S) as limit:
            await lane.fence()  # committed without this server, so a majority hold all before it
            while len(await other_holders(lane, machine)) < FEWEST - 1:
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
