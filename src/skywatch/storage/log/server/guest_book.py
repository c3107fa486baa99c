"""Leaves a server's `proof` with the other servers, and asks them whether a copy has started since.

A server remembers the names of its latest connections, in memory. So each gate signs the
connections by which it asks to be let in, and an orderly stop signs one with its proof's digest.
Only the latest signature counts, and so a proof that was left can be taken up only once.
"""

import asyncio
from collections.abc import Collection, Iterable
from contextlib import suppress
from hashlib import sha256
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

from skywatch.base.private import write_private
from skywatch.base.spreading import majority
from skywatch.storage.log.access import SYSTEM, Access, Server
from skywatch.storage.log.jetstream.connection import BROKEN, connection
from skywatch.storage.log.jetstream.system import ask_server
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.proof import Proof
from skywatch.storage.log.server.reports import ASK_S, report_at_gate
from skywatch.storage.log.server.witness import Witness

_LEFT_FILE: Final = "stopped-at"
_PAGE: Final = 4096  # connections
_OPEN_OR_CLOSED: Final = 2
_LEAVE_S: Final = 1.0  # for each of two rounds, which a dead server makes last that long
_AGAIN_S: Final = 0.15


class Signature(NamedTuple):
    server: str
    lineage: int
    word: str  # the id of a start, or the digest of a proof

    def __str__(self) -> str:
        return f"gate {self.server} {self.lineage} {self.word}"


async def leave_proof(access: Access, machine: str, disk: Disk) -> None:
    """After an orderly stop, so that the proof outlasts this boot."""
    witness = Witness(access, machine, disk)
    proof = await asyncio.to_thread(witness.look)
    if not proof or proof.last.is_alive:
        return
    running = await _visit(access, [each for each in access.servers if each.machine != machine])
    if len(running) >= _quorum(access):
        proof = replace(proof, holders=frozenset(server.machine for server in running))
        witness.keep(proof)  # first, so that a start in this boot knows whom to tell
        text = msgspec.json.encode(proof)
        with suppress(OSError):
            await asyncio.to_thread(write_private, disk.folder / _LEFT_FILE, text)
            await _visit(access, running, _farewell(access, machine, proof, text))


def left_proof(access: Access, machine: str, disk: Disk) -> tuple[Proof, Signature] | None:
    """Returns what the disk says was left, and what each of its holders must then have."""
    with suppress(OSError, msgspec.DecodeError):
        text = (disk.folder / _LEFT_FILE).read_bytes()
        proof = msgspec.json.decode(text, type=Proof)
        return proof, _farewell(access, machine, proof, text)
    return None


async def is_latest(
    access: Access, machine: str, proof: Proof, own: Signature, left: Signature | None
) -> bool:
    """Returns whether no start has come after the proof. It waits until enough servers can tell.

    Asking signs the holders' books, so no copy of this disk can take the same proof up later. A
    holder whose host refuses the connection has ended, and its book with it, which does as well.
    """
    others = {server.machine: server for server in access.servers if server.machine != machine}
    # With one holder gone for good, what was left with the others is void already.
    holders = proof.holders if proof.holders <= others.keys() else frozenset()
    if not (proof.was_let_go or holders or left):
        return True
    latest: dict[str, Signature | None] = {}
    ended = set[str]()

    async def ask(server: Server) -> None:
        while server.machine not in latest:
            with suppress(ValueError, KeyError, *BROKEN):
                try:
                    latest[server.machine] = await _latest_at(access, server, own)
                except ConnectionRefusedError:
                    ended.add(server.machine)
            await asyncio.sleep(_AGAIN_S)

    asking = {name: asyncio.create_task(ask(server)) for name, server in others.items()}
    try:
        while len(latest) < _quorum(access) or (holders and holders.isdisjoint({*latest, *ended})):
            await asyncio.sleep(_AGAIN_S / 5)
        if left and holders:
            await asyncio.wait([asking[name] for name in holders], timeout=ASK_S)
    finally:
        for task in asking.values():
            task.cancel()
    return is_borne_out(proof, latest, left)


def is_borne_out(proof: Proof, latest: dict[str, Signature | None], left: Signature | None) -> bool:
    """`latest` has each answering machine's last signature of this server, if it has any."""
    if any(signature and signature.lineage > proof.lineage for signature in latest.values()):
        return False
    return not left or {latest.get(name) for name in proof.holders} == {left}


def latest_among(names: Iterable[str], own: Signature) -> Signature | None:
    """Returns this server's first signature that is of another start. The newest come first."""
    for words in map(str.split, names):
        if words[:2] == ["gate", own.server] and words[3] != own.word:
            return Signature(own.server, int(words[2]), words[3])
    return None


def _quorum(access: Access) -> int:
    """So many others always include one that any later start without a proof has asked."""
    return majority(len(access.servers)) - 1


def _farewell(access: Access, machine: str, proof: Proof, text: bytes) -> Signature:
    return Signature(access.server(machine).name, proof.lineage, sha256(text).hexdigest())


async def _visit(
    access: Access, servers: Collection[Server], signature: Signature | None = None
) -> list[Server]:
    """Returns those that are running."""

    async def visit(server: Server) -> Server | None:
        with suppress(*BROKEN):
            name = str(signature) if signature else None
            async with asyncio.timeout(_LEAVE_S), connection(access, server, SYSTEM, name=name):
                return server
        return None

    return [*filter(None, await asyncio.gather(*map(visit, servers)))]


async def _latest_at(access: Access, server: Server, own: Signature) -> Signature | None:
    """Raises one of BROKEN if there is no answer. A server at the gate remembers nothing."""
    async with asyncio.timeout(2 * ASK_S):
        if await report_at_gate(access, server):
            return None
        async with connection(access, server, SYSTEM, name=str(own)) as client:
            page = await ask_server(
                client, server.name, "CONNZ", state=_OPEN_OR_CLOSED, sort="last", limit=_PAGE
            )
    visits = sorted(page["data"]["connections"], key=lambda visit: -visit["cid"])
    return latest_among((visit.get("name", "") for visit in visits), own)
