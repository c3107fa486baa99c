import asyncio
from typing import Any

import click
import msgspec

from skywatch.cli._cluster import config_option
from skywatch.cluster.access import connect
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import storage_running
from skywatch.core.engine.outcome import Outcome
from skywatch.core.engine.tables import verdict_table
from skywatch.storage.archive.history import History
from skywatch.storage.replay import choosing
from skywatch.storage.replay.running import replay


@click.command()
@click.argument("verdict_ids", nargs=-1)
@click.option("--sample", type=click.IntRange(1), help="Replay this many random verdicts.")
@config_option
def command(verdict_ids: tuple[str, ...], sample: int | None, config: Config) -> None:
    """Compute verdicts again from the stored receptions and model, and print them as JSON lines.

    Exits 0 only if all exist and are identical to the stored ones.
    """
    if bool(verdict_ids) == bool(sample):
        raise click.UsageError("give either verdict ids or --sample")
    if problems := asyncio.run(_replay(config, verdict_ids, sample)):
        raise click.ClickException("\n".join(problems))


async def _replay(config: Config, verdict_ids: tuple[str, ...], sample: int | None) -> list[str]:
    async with storage_running(config), connect(config) as (store, registry):
        history = History(config, store)
        counts = (registry.layout or config.layout).shard_counts
        if sample:
            verdicts = await choosing.sample(history, counts, sample)
            problems = [] if verdicts else ["the cluster has made no verdict yet"]
        else:
            found = await choosing.find_all(history, counts, verdict_ids)
            verdicts = [stored for each in verdict_ids if (stored := found[each])]
            problems = [f"there is no verdict {each}" for each in verdict_ids if not found[each]]
        results = [result async for result in replay(history, verdicts)]
    for row in _rows([result.computed for result in results]):
        click.echo(msgspec.json.encode(row))
    for row in _rows([result.stored for result in results if not result.identical]):
        was = msgspec.json.encode(row).decode()
        problems.append(f"{row['id']} differs from the stored verdict: {was}")
    return problems


def _rows(outcomes: list[Outcome]) -> list[dict[str, Any]]:
    return verdict_table(*outcomes).to_pylist() if outcomes else []
