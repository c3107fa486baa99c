import asyncio

import click
import msgspec

from skywatch.archive.history import History
from skywatch.cli._cluster import config_option
from skywatch.cluster.access import connect
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import storage_running
from skywatch.scoring import replay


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
    problems = []
    async with storage_running(config), connect(config) as (store, registry):
        history = History(config, store)
        counts = (registry.layout or config.layout).shard_counts
        verdicts = await replay.sample(history, counts, sample) if sample else []
        if sample and not verdicts:
            problems.append("the cluster has made no verdict yet")
        for verdict_id in verdict_ids:
            if stored := await replay.find(history, counts, verdict_id):
                verdicts.append(stored)
            else:
                problems.append(f"there is no verdict {verdict_id}")
        async for result in replay.replay(history, verdicts):
            if result.computed:
                click.echo(msgspec.json.encode(result.computed))
            if not result.identical:
                was = msgspec.json.encode(result.stored).decode()
                problems.append(f"{result.stored['id']} differs from the stored verdict: {was}")
    return problems
