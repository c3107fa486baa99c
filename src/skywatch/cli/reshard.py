import asyncio

import click

from skywatch.cli._cluster import config_option
from skywatch.cluster.config import Config
from skywatch.cluster.resharding import reshard
from skywatch.cluster.supervision.control import read_status
from skywatch.live.scoring.checkpoints import bring_up_to_date


@click.command()
@click.argument("shards", type=click.IntRange(1))
@config_option
def command(shards: int, config: Config) -> None:
    """Change the number of scorer shards, and spread them over all the machines.

    Every aircraft keeps its order and its incident.
    """
    status = read_status(config)
    running = {node.machine for node in status.nodes if node.is_running}
    down = {node.machine for node in status.nodes} - running if status.may_fail is not None else ()
    asyncio.run(reshard(config, shards, bring_up_to_date, down))
    click.echo("The scorers are restarting. `skywatch status` is ready once they are done.")
