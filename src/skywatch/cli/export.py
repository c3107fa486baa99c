import asyncio
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np

from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FILE
from skywatch.cli._progress import progress_bar
from skywatch.cluster.access import connect, majority_answers
from skywatch.cluster.config import Config, Role
from skywatch.cluster.logs import reception_log
from skywatch.cluster.supervision.stopped import storage_running
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.writer import recording_writer
from skywatch.storage.archive.export import recorded
from skywatch.storage.archive.history import History


@click.group()
def command() -> None:
    """Copy a cluster's data to a file."""


@command.command()
@config_option
@click.option("--out", type=FILE, required=True)
def receptions(config: Config, out: Path) -> None:
    """Write every recorded reception once, as a recording with an `id` column.

    OUT is Parquet, or CSV if its name ends in .csv. A cluster on several machines must be running.
    """
    click.echo(f"Wrote {asyncio.run(_export(config, out)):,} receptions to {out}")


async def _export(config: Config, out: Path) -> int:
    async with storage_running(config), connect(config) as (store, registry):
        async with majority_answers(config):
            ingests = (registry.layout or config.layout).with_role(Role.INGEST)
            names = [reception_log(node.index) for node in ingests]
            lasts = {name: await (await store.log(name)).last() for name in names}
            await registry.refresh()
        ids, count = [receiver.id for receiver in registry.receivers], 0
        out.parent.mkdir(parents=True, exist_ok=True)
        with (
            progress_bar() as bar,
            recording_writer(out, ids, with_id=True) as write,
            ThreadPoolExecutor(1) as thread,
        ):
            task = bar.add_task("Exporting", total=sum(lasts.values()))
            writing = thread.submit(write, np.zeros(0, FRAME))
            async for frames, entries in recorded(History(config, store), lasts):
                await asyncio.wrap_future(writing)  # each piece is written while the next is read
                writing = thread.submit(write, frames)
                count += len(frames)
                bar.advance(task, entries)
            await asyncio.wrap_future(writing)
        return count
