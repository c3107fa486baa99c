import time

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._lifetime import Expiry
from skywatch.cluster import edits
from skywatch.cluster.access import commit
from skywatch.cluster.config import Config
from skywatch.cluster.registry import TOKEN_ROLES, TokenRole


@click.command()
@click.argument("operator")
@config_option
@click.option(
    "--name",
    default="",
    help="Who or what holds it, for the audit log. With `deliver`, each name has its own cursor.",
)
@click.option(
    "--role",
    "roles",
    type=click.Choice(TOKEN_ROLES),
    multiple=True,
    default=["deliver"],
    help="`read` only reads. `deliver`, the default, also moves its cursor in the alerts. "
    "`mark` lets a person at the console acknowledge, dismiss and leave notes.",
)
@click.option("--expires", type=Expiry(), help="A span, or a date in UTC. By default, never.")
def command(
    operator: str, config: Config, name: str, roles: tuple[TokenRole, ...], expires: float | None
) -> None:
    """Print a new bearer token for an operator. Only its hash is kept."""
    token, terms = edits.new_token(), (time.time(), name, roles, expires)
    commit(config, lambda registry: edits.add_token(registry, operator, token, *terms))
    click.echo(token)
