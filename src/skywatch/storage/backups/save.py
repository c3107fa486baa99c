"""Copies a running cluster to a folder, as a state that it could have crashed in.

An entry may refer to entries of the logs upstream of it. So the logs' ends are taken downstream
first, and all that a copied entry refers to is copied too. The logs' starts are taken before any
end, so nothing that those ends need had been trimmed.
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Final

from skywatch.base.errors import SkywatchError
from skywatch.cluster import logs
from skywatch.cluster.access import connect, majority_answers
from skywatch.cluster.config import Config, Role
from skywatch.storage.archive.catalogue import Catalogue
from skywatch.storage.archive.shelf import Shelf
from skywatch.storage.archive.sources import Sources
from skywatch.storage.backups.folder import ARCHIVE_FOLDER, SavedLogs
from skywatch.storage.log import Ledger, Log, Store, Trimmed

ROUNDS: Final = 20


async def back_up(config: Config, folder: Path) -> None:
    """Only what `folder` lacks is copied."""
    async with connect(config) as (store, _registry):
        with SavedLogs.writing(folder, config.layout.cluster_id) as saved:
            for _ in range(ROUNDS):
                with contextlib.suppress(Trimmed):
                    if await _copy_logs(config, store, saved):
                        segments = len(saved.span(logs.ARCHIVE))
                        return await _copy_archive(config, store, segments, folder)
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


async def _copy_archive(config: Config, store: Store, segments: int, folder: Path) -> None:
    shelf, catalogue = Shelf(folder / ARCHIVE_FOLDER), await Catalogue.open(store)
    archivers = config.layout.with_role(Role.ARCHIVER)
    sources = Sources(store.bus, [], archivers)
    for number in range(1, segments + 1):
        name = (await catalogue.get(number)).name
        if not shelf.manifest(name):
            await sources.stage(name, shelf)
            await asyncio.to_thread(shelf.promote, name)
