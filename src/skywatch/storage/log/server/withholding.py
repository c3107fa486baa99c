"""Keeps a running server out of some Raft groups, until `admission` lets it into them.

Its routes carry none of those groups' subjects, so their replicas neither vote nor follow.
"""

import asyncio
from collections.abc import AsyncIterator, Set
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import msgspec
import psutil
import structlog

from skywatch.storage.log.access import SYSTEM, Access
from skywatch.storage.log.jetstream.connection import BROKEN, cancellable, connection
from skywatch.storage.log.jetstream.system import (
    BARRED,
    DAMAGED,
    RESCUE,
    WITHHELD,
    groups_in,
    withheld_groups,
)
from skywatch.storage.log.server.admission import CANDIDACY
from skywatch.storage.log.server.disk import Disk
from skywatch.storage.log.server.gate import is_trusted
from skywatch.storage.log.server.guest_book import Signature
from skywatch.storage.log.server.membership import admission_of, counted, quorum_with_empty
from skywatch.storage.log.server.reloading import reconfigure
from skywatch.storage.log.server.reports import all_lanes, metadata_of, survey
from skywatch.storage.log.server.standstill import Standstill
from skywatch.storage.log.server.witness import Witness

_RAFT: Final = "$NRG."
_LOOK_S: Final = 0.25
_MODE: Final = "compression"  # the server's metadata: its routes' mode. Neither of these compresses
_READY: Final = "off"
_AFRESH: Final = "accept"

_log = structlog.get_logger()


def withhold(config: dict[str, Any], groups: Set[str]) -> dict[str, Any]:
    """Changes the server's configuration, so that it is kept out of these groups and no others."""
    config["server_metadata"][WITHHELD] = " ".join(sorted(groups))
    whole = [f"{_RAFT}*.{each}" for each in sorted(groups) if not each.startswith(CANDIDACY)]
    barred = {CANDIDACY + each for each in groups_in(config["server_metadata"], BARRED)}
    requests = [_RAFT + each for each in sorted(barred | groups) if each.startswith(CANDIDACY)]
    for way, rule in config["cluster"]["permissions"].items():
        others = [subject for subject in rule["deny"] if not subject.startswith(_RAFT)]
        rule["deny"] = others + whole + (requests if way == "export" else [])
    return _in_mode(config, _READY)


def step_towards(config: dict[str, Any], running: dict[str, str], kept: Set[str]) -> dict[str, Any]:
    """The next configuration on the way to keeping the server out of only these groups.

    A reload tells only one peer of the subjects that the server now takes. Routes that are made
    afresh tell all, and only a reload from `_READY` to `_AFRESH` has them made so. Reloads that
    the server has not read yet merge into one, so no step is taken until its `running` metadata
    shows the one before. Any number of callers may therefore step at once.
    """
    written = config["server_metadata"]
    withheld = withheld_groups(written)
    if withheld <= kept or _is_unread(written, running):
        return config
    if written[_MODE] != _READY:
        return _in_mode(config, _READY)
    _log.info("storage joins its other groups")
    left = {each for each in kept if each in withheld or each.removeprefix(CANDIDACY) in withheld}
    return _in_mode(withhold(config, left), _AFRESH)


def step_towards_barring(
    config: dict[str, Any], running: dict[str, str], damaged: Set[str], barred: Set[str]
) -> dict[str, Any]:
    """The like, on the way to showing these groups as damaged, and standing in all but those."""
    written = config["server_metadata"]
    if _is_unread(written, running):
        return config
    written[DAMAGED] = " ".join(sorted(damaged))
    if groups_in(written, BARRED) == barred:
        return config
    if written[_MODE] != _READY:
        return _in_mode(config, _READY)
    written[BARRED] = " ".join(sorted(barred))
    return _in_mode(withhold(config, withheld_groups(written)), _AFRESH)


async def rejoin(
    access: Access, machine: str, data_dir: Path, server: psutil.Process
) -> AsyncIterator[str | None]:
    """Yields what the server waits for. It ends once that is in all groups, and keeps none out."""
    admission, standstill = admission_of(machine, access), Standstill(machine)
    witness = Witness(access, machine, Disk(data_dir))
    proof = await asyncio.to_thread(witness.look)  # to sign the books that the gate could not
    name = access.server(machine).name
    signature = str(Signature(name, proof.lineage, "running")) if proof else None
    while server.is_running():
        reports = counted(await survey(access, signature=signature), access)
        if (mine := reports.get(machine)) and mine.running:
            if standstill.has_lasted(reports):
                _log.warning("restarting storage, so that a server with more to give goes first")
                witness.keep(None)
                witness.restart(server)
                return
            if quorum := quorum_with_empty(machine, reports):
                await _count_empty_votes(access, machine, quorum)
            if withheld := mine.withheld:
                ruling = admission.rule(reports, await all_lanes(access, reports))
                kept = frozenset() if is_trusted(data_dir, server.pid) else ruling.keeps(withheld)
                if kept != withheld:
                    await free_all_but(kept, access, machine, server)
                yield ruling.obstacle
            elif standstill.is_possible:
                yield None
            else:
                return
        await asyncio.sleep(_LOOK_S)


async def free_all_but(
    kept: Set[str], access: Access, machine: str, server: psutil.Process
) -> None:
    """Takes one step, if the server answers. Repeat it until the server reports these groups."""
    if running := await metadata_of(access, machine):
        reconfigure(server, lambda config: step_towards(config, running, kept))


async def _count_empty_votes(access: Access, machine: str, quorum: int) -> None:
    with suppress(*BROKEN), cancellable():
        async with connection(access, access.server(machine), SYSTEM) as client:
            await client.request(RESCUE, msgspec.json.encode({"quorum_needed": quorum}))


def _is_unread(written: dict[str, str], running: dict[str, str]) -> bool:
    return any(written.get(key) != running.get(key) for key in (WITHHELD, BARRED, _MODE))


def _in_mode(config: dict[str, Any], mode: str) -> dict[str, Any]:
    config["cluster"]["compression"] = config["server_metadata"][_MODE] = mode
    return config
