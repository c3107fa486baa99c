"""Makes a new cluster from a backup.

`skywatch restore` leaves a copy of the backup in one machine's folder. That machine loads it when
it first starts, the registry last: no node anywhere runs before the registry has an entry.
"""

import asyncio
import contextlib
import os
import secrets
import shutil
import time
from pathlib import Path
from typing import Final

import structlog

from skywatch.base.packing import pack, unpack
from skywatch.base.private import copy_folder
from skywatch.cluster import edits, logs
from skywatch.cluster.access import StoredRegistry, administrator
from skywatch.cluster.audit import ledger as audit
from skywatch.cluster.audit.changes import records_of
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.cluster.backups.sealing import Rewrite, unlock
from skywatch.cluster.config import Config, Layout, Role
from skywatch.cluster.ownership import confirm_data
from skywatch.cluster.registry import FORMAT, Author, Change, Operator, Registry
from skywatch.storage.log import Conflict, Store

WAITING: Final = "to-restore"
_EARLIEST_MS: Final = 1_767_225_600_000  # the start of 2026, before any restore made a leap
_DAY_MS: Final = 86_400_000
_log = structlog.get_logger()


def registry_in(backup: Path, rewrite: Rewrite = bytes, key_file: Path | None = None) -> Registry:
    with SavedLogs.reading(backup) as saved:
        unlock(saved, key_file)
        return saved.registry(rewrite)


def keeper_of_backup(layout: Layout) -> str:
    """A machine with an archiver, from which the other archivers will copy."""
    return layout.with_role(Role.ARCHIVER)[0].machine


def end_of_leap(last_leap: int, now: float) -> int:
    """A `seq` beyond all that any earlier cluster can have used: the Unix time in milliseconds.

    Each began at 0 or at the time of its own restore, and none has sent an operator a thousand
    alerts for every second since. That covers clusters of which the backup knows nothing, such as
    one that was restored from it before. A clock that is plainly behind cannot order those, so
    chance keeps their numbers apart. See journal/bugs/restore-skips-alerts.md.
    """
    passed, now_ms = max(last_leap, _EARLIEST_MS), int(1000 * now)
    return now_ms if now_ms > passed else passed + _DAY_MS + secrets.randbelow(_DAY_MS)


async def load_if_waiting(config: Config, store: Store) -> None:
    """Safe to interrupt: the next start carries on."""
    folder = config.folder / WAITING
    if not folder.exists():
        return
    ledger = await store.ledger(logs.REGISTRY)
    if last := await ledger.last():
        stored = StoredRegistry(ledger)
        await stored.read_through(last)
        confirm_data(config, stored)
    else:
        _log.info("restoring a backup")
        await asyncio.to_thread(_place_archive, config, folder / ARCHIVE_FOLDER)
        with SavedLogs.reading(folder) as saved:
            others = (name for name in saved.logs() if name != logs.REGISTRY)
            await asyncio.gather(*(_load_log(store, saved, name) for name in others))
            entries = [saved.get(logs.REGISTRY, number) for number in saved.span(logs.REGISTRY)]
            await _keep_audit_of_registry(store, saved, entries)
            registry = saved.registry()
            leap_to = end_of_leap(registry.seq_floor, time.time())
            registry.apply(edits.succeed(registry, saved.span(logs.ALERTS).stop - 1, leap_to))
            whole = _whole(registry, config.layout, _regions_in(entries))
            await ledger.append(pack(FORMAT, whole), after=0)
    await asyncio.to_thread(shutil.rmtree, folder)


def _place_archive(config: Config, archive: Path) -> None:
    target = config.data_dir(config.layout.with_role(Role.ARCHIVER)[0])
    assert target
    if not archive.exists():
        return
    target.mkdir(mode=0o700, parents=True, exist_ok=True)
    if archive.stat().st_dev == target.stat().st_dev:  # there may be no room for a second copy
        shutil.copytree(archive, target, copy_function=os.replace, dirs_exist_ok=True)
    else:
        copy_folder(archive, target)


async def _load_log(store: Store, saved: SavedLogs, name: str) -> None:
    span = saved.span(name)
    if saved.logs()[name]:
        ledger = await store.ledger(name)
        await ledger.begin_at(span.start)
        for number in range(await ledger.last() + 1, span.stop):
            await ledger.append(saved.get(name, number), after=number - 1)
    else:
        log = await store.log(name)
        await log.begin_at(span.start)
        writer = await log.take_over()
        for number in range(writer.last + 1, span.stop):
            await writer.append(saved.get(name, number))
        writer.fenced = True  # so that this process does not go on placing its lanes' leaders


async def _keep_audit_of_registry(store: Store, saved: SavedLogs, entries: list[bytes]) -> None:
    """Its entries are about to become one, which names none of their authors."""
    entry, ledger = pack(audit.FORMAT, [*records_of(entries)]), await store.ledger(logs.AUDIT)
    with contextlib.suppress(Conflict):  # an interrupted start has done it
        await ledger.append(entry, after=saved.span(logs.AUDIT).stop - 1)


def _regions_in(entries: list[bytes]) -> list[list[Operator]]:
    """Exports go by the regions of the time. Old webhooks are left out, with their secrets."""
    last, changes = dict[str, Operator](), []
    for entry in entries:
        for operators in unpack(FORMAT, entry, Change).operator_changes:
            bare = (Operator(each.id, each.region, revoked=each.revoked) for each in operators)
            if changed := [each for each in bare if each != last.get(each.id)]:
                last |= {each.id: each for each in changed}
                changes.append(changed)
    return changes


def _whole(registry: Registry, layout: Layout, earlier_regions: list[list[Operator]]) -> Change:
    return Change(
        receivers=dict(enumerate(registry.receivers)),
        hubs=list(registry.hubs.values()),
        operators=list(registry.all_operators.values()),
        tokens=list(registry.tokens.values()),
        owners=registry.owners,
        invitations=list(registry.invitations.values()),
        airspace=registry.airspace,
        author=Author(time.time(), administrator()),
        settings=registry.settings,
        layout=layout,
        listed=registry.listed,
        ever_enrolled=sorted(registry.ever_enrolled),
        earlier_regions=earlier_regions,
        restored=True,
        predecessors=registry.predecessors,
    )
