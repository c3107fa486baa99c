"""Copies a running cluster to a folder, as a state that it could have crashed in.

An entry may refer to entries of the logs upstream of it. So the logs' ends are taken downstream
first, and all that a copied entry refers to is copied too. The logs' starts are taken before any
end, so nothing that those ends need had been trimmed.
"""

import asyncio
import contextlib
from itertools import chain, pairwise
from pathlib import Path
from typing import Final

from skywatch.base.errors import SkywatchError
from skywatch.cluster import logs
from skywatch.cluster.access import connect, majority_answers
from skywatch.cluster.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.cluster.config import Config, Role
from skywatch.history.archive.catalogue import Segment, decode_segment
from skywatch.history.archive.folder import Folder
from skywatch.history.archive.sources import Sources, Unavailable
from skywatch.storage.log import Ledger, Log, Store, Trimmed

ROUNDS: Final = 20


async def back_up(config: Config, folder: Path) -> None:
    """Only what `folder` lacks is copied."""
    async with connect(config) as (store, _registry):
        with SavedLogs.writing(folder, config.layout.cluster_id) as saved:
            for _ in range(ROUNDS):
                with contextlib.suppress(Trimmed):
                    if await _copy_logs(config, store, saved):
                        return await _copy_archive(config, store, saved, folder)
            raise SkywatchError("the logs are trimmed faster than they can be copied")


async def _copy_logs(config: Config, store: Store, saved: SavedLogs) -> bool:
    """False if a log appeared meanwhile. Raises Trimmed if the copy was overtaken."""
    async with majority_answers(config):
        names = plain, ledgers = await store.names()
        every: list[Log | Ledger] = [await store.log(name) for name in plain]
        every += [await store.ledger(name) for name in ledgers]
        every.sort(key=lambda log: logs.upstream_rank(log.name))
        firsts = await asyncio.gather(*(log.first() for log in every))
        lasts = [await log.last() for log in every]
        if await store.names() != names:
            return False
    # Upstream logs are trimmed soonest.
    for log, first, last in reversed(list(zip(every, firsts, lasts, strict=True))):
        saved.begin_at(log.name, log.name in ledgers, first)
        if (start := max(first, saved.span(log.name).stop)) <= last:
            async for entry in log.read(start, last):
                saved.add(log.name, entry.number, entry.data)
    return True


async def _copy_archive(config: Config, store: Store, saved: SavedLogs, path: Path) -> None:
    """A segment that is not written yet is left for the restored cluster to write."""
    folder, archivers = Folder(path / ARCHIVE_FOLDER), config.layout.with_role(Role.ARCHIVER)
    sources, span = Sources(store.bus, [], lambda: archivers), saved.span(logs.ARCHIVE)
    segments = (decode_segment(saved.get(logs.ARCHIVE, number)) for number in span)
    written = decode_segment(saved.get(logs.ARCHIVE, span[-1])).archived if span else 0
    for before, segment in pairwise(chain([Segment()], segments)):
        try:
            if not folder.manifest(segment.name):
                await sources.copy(segment.name, folder)
        except Unavailable:
            if segment.number <= written or not _can_be_written(segment, before, saved):
                raise


def _can_be_written(segment: Segment, before: Segment, saved: SavedLogs) -> bool:
    firsts = {log: first for log, (first, _) in segment.ranges(before).items()}
    firsts |= {log: numbers[0] for log, numbers in segment.checkpoints.items()}
    return all(first in saved.span(log) for log, first in firsts.items())
