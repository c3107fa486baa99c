import asyncio

import click

from skywatch.cli._cluster import config_option
from skywatch.cluster.config import Config
from skywatch.cluster.supervision.stopped import reading
from skywatch.history.archive.giving_up import give_up


@click.command()
@config_option
@click.argument("segments", nargs=-1, required=True)
def command(config: Config, segments: tuple[str, ...]) -> None:
    """Give up what is lost of some archived segments, for good.

    Backups, removals and the retention wait for a segment that has no sound copy. This keeps its
    sound parts. Exports then go without the rest.
    """

    async def run() -> None:
        async with reading(config) as cluster:
            for name in segments:
                left = await give_up(*cluster, name)
                click.echo(
                    f"Kept {len(left.files):,} files of segment {name}, and gave up the rest"
                )

    asyncio.run(run())
