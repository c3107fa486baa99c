"""Copies a running cluster to a folder, as a state that it could have crashed in.

An entry may refer to entries of the logs upstream of it. So the logs' ends are taken downstream
first, and all that a copied entry refers to is copied too. The logs' starts are taken before any
end, so nothing that those ends need had been trimmed.
"""

import asyncio
import contextlib
from itertools import groupby
from typing import Final

from skywatch.base.errors import FormatError, InputError, SkywatchError
from skywatch.cluster import logs
from skywatch.cluster.access import majority_answers
from skywatch.cluster.backups.folder import ENCRYPTED_FORMAT, FORMAT, SavedLogs
from skywatch.cluster.backups.sealing import Rewrite, blanked, sealing, unlock
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Registry
from skywatch.cluster.supervision.stopped import reading
from skywatch.history.archive.catalogue import Segment
from skywatch.history.archive.ends import together
from skywatch.history.archive.folder import MANIFEST
from skywatch.history.archive.manifest import decode_manifest
from skywatch.history.archive.shelf import Shelf, put
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.history.archive.tables.entries import Row
from skywatch.history.backups.encrypted import require_plain
from skywatch.history.backups.listing import Listed, listed_in
from skywatch.history.backups.places import Backup
from skywatch.history.backups.putting_back import put_back
from skywatch.storage.log import Ledger, Log, Store, Trimmed

ROUNDS: Final = 20


async def back_up(config: Config, backup: Backup) -> None:
    async with reading(config) as (config, store, registry):
        await copy_cluster(config, store, backup, registry)


async def copy_cluster(
    config: Config, store: Store, backup: Backup, registry: Registry | None = None
) -> None:
    """Only what the backup lacks, or holds damaged, is copied."""
    is_marked = await asyncio.to_thread(backup.is_marked_encrypted)
    form = ENCRYPTED_FORMAT if backup.encrypt or is_marked else FORMAT
    with SavedLogs.writing(backup.folder, config.layout.cluster_id, form) as saved:
        if backup.encrypt and not saved.is_encrypted():
            raise InputError("that backup was begun without --encrypt: back up to a new place")
        unlock(saved, backup.key_file)
        if backup.encrypt and not is_marked:
            await asyncio.to_thread(backup.mark_encrypted)
        earlier, seal = saved.spans(), sealing(saved, backup.key_file)
        for _ in range(ROUNDS):
            with contextlib.suppress(Trimmed):
                if spans := await _copy_logs(config, store, saved, seal):
                    break
        else:
            raise SkywatchError("the logs are trimmed faster than they can be copied")
        saved.rewrite_registry(seal)  # an earlier release left them open
        sources = Sources.of_cluster(config, store, registry, insists=True)
        archive = backup.archive(config.layout.cluster_id, saved.cipher)
        for listed in listed_in(saved):
            await _copy_segment(sources, archive, listed, spans, backup.recheck)
            await asyncio.to_thread(_keep_what_was_held, saved, earlier, archive, listed)
        for log, span in spans.items():
            saved.begin_at(log, span.start)
    await asyncio.to_thread(backup.save)


async def _copy_logs(
    config: Config, store: Store, saved: SavedLogs, seal: Rewrite
) -> dict[str, range] | None:
    """Each log's entries. None if a log appeared meanwhile. Raises Trimmed if overtaken."""
    async with majority_answers(config):
        names = plain, ledgers = await store.names()
        every: list[Log | Ledger] = [*await asyncio.gather(*map(store.log, plain))]
        every += await asyncio.gather(*map(store.ledger, ledgers))
        every.sort(key=_rank)
        firsts = dict(zip(every, await asyncio.gather(*(x.first() for x in every)), strict=True))
    spans: dict[str, range] = {}
    for _, group in groupby(every, _rank):
        peers = [*group]
        lasts = await together(log.last() for log in peers)
        spans |= {log.name: range(firsts[log], n + 1) for log, n in zip(peers, lasts, strict=True)}
    async with majority_answers(config):
        if await store.names() != names:
            return None
    for log in reversed(every):
        if not await _is_one_history(saved, log, spans[log.name]):
            raise SkywatchError(
                f"the backup is of another history: its {log.name} log is not the cluster's, "
                "whose disks may have been put back. Back up to a new folder"
            )
    for log in reversed(every):  # upstream logs are trimmed soonest
        span = spans[log.name]
        saved.add_log(log.name, log.name in ledgers)
        if (start := await asyncio.to_thread(saved.first_unsound, log.name, span.start)) in span:
            async for entry in log.read(start, span[-1]):
                data = seal(entry.data) if log.name == logs.REGISTRY else entry.data
                saved.add(log.name, entry.number, data)
    return spans


def _rank(log: Log | Ledger) -> tuple[int, int]:
    return logs.upstream_rank(log.name)


async def _is_one_history(saved: SavedLogs, log: Log | Ledger, span: range) -> bool:
    """A cluster that was put back to an earlier state gives old numbers to new entries.

    The last entry shows that, except in the registry, where one edit can well be made twice.
    """
    last = saved.span(log.name).stop - 1
    if last not in span:
        return last < span.start
    entries = log.read(span.start if log.name == logs.REGISTRY else last, last)
    plain = blanked if log.name == logs.REGISTRY else bytes
    pairs = [(saved.sound(log.name, each.number), each.data) async for each in entries]
    return all(kept in (None, live) or plain(kept or b"") == plain(live) for kept, live in pairs)


async def _copy_segment(
    sources: Sources, archive: Shelf, listed: Listed, spans: dict[str, range], recheck: bool
) -> None:
    name = archive.name_of(listed.segment)
    manifest = await asyncio.to_thread(archive.manifest, name)
    require_plain(name, manifest)
    is_stray = manifest and not manifest.fits(listed.segment.ends)  # from an interrupted run
    is_there = manifest and not is_stray
    if is_there and not (recheck and await asyncio.to_thread(archive.sound_bytes, name) is None):
        return
    is_damaged = not is_stray and await asyncio.to_thread(archive.has_finished, name)
    try:
        await sources.copy(listed.segment, archive, whole=is_damaged)
    except Unavailable as error:
        if listed.can_be_left(spans):
            return
        if is_damaged:
            with contextlib.suppress(FormatError, Unavailable):
                await _mend_files(sources, archive, listed.segment)
                return
            raise SkywatchError(
                f"the backup's copy of segment {name} is damaged, and no archiver within reach has "
                "it whole. If the retention has thinned it, back up to a new folder"
            ) from error
        raise SkywatchError(f"{error}. If it is lost, see `skywatch give-up --help`") from error


async def _mend_files(sources: Sources, archive: Shelf, segment: Segment) -> None:
    """By the backup's own manifest, so it keeps whatever the cluster's thinned copy lacks."""
    name, fetched = archive.name_of(segment), {}
    manifest = decode_manifest(await asyncio.to_thread(archive.read, name, MANIFEST))
    if not manifest.fits(segment.ends):
        raise FormatError(f"{name} is another history's segment")
    for file in manifest.files:
        if not file.matches(await asyncio.to_thread(archive.read, name, file.name)):
            fetched[file.name] = await sources.file(segment, file)
    await asyncio.to_thread(
        put, archive, name, manifest, lambda file: fetched.get(file) or archive.read(name, file)
    )


def _keep_what_was_held(
    saved: SavedLogs, earlier: dict[str, range], archive: Shelf, listed: Listed
) -> None:
    """The earlier backup's entries are about to go, and a thinned segment does not replace them."""
    name, number = archive.name_of(listed.segment), listed.segment.number
    if not ((manifest := archive.manifest(name)) and manifest.thinned):
        return
    if not manifest.fits(listed.segment.ends):
        return
    rows = {
        log: [Row(log, n, saved.get(log, n)) for n in numbers if n in earlier.get(log, ())]
        for log, numbers in listed.entries().items()
        if log not in logs.NEVER_THINNED
    }
    if rows := {log: held for log, held in rows.items() if held}:
        put_back(archive, name, number, rows, [each.id for each in saved.registry().receivers])
