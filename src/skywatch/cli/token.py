import time

import click

from skywatch.cli._cluster import config_option
from skywatch.cluster import edits
from skywatch.cluster.access import commit
from skywatch.cluster.config import Config


@click.command()
@click.argument("operator")
@config_option
def command(operator: str, config: Config) -> None:
    """Print a new bearer token for an operator. Only its hash is kept."""
    token = edits.new_token()
    commit(config, lambda registry: edits.add_token(registry, operator, token, time.time()))
    click.echo(token)
