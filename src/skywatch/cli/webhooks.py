import asyncio
import time

import click

from skywatch.cli._cluster import config_option
from skywatch.cluster import edits, logs
from skywatch.cluster.access import commit, connect, majority_answers, withdraw
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change


@click.group()
def command() -> None:
    """Set the addresses that an operator's alerts are posted to."""


@command.command()
@click.argument("operator")
@click.argument("url")
@click.option(
    "--area-events/--no-area-events",
    default=None,
    help="Whether to post area events, of which jamming is one. A new address gets them, "
    "and a known one keeps its setting.",
)
@click.option(
    "--coverage/--no-coverage",
    default=None,
    help="Likewise for the parts of the region that go blind.",
)
@config_option
def add(
    operator: str, url: str, area_events: bool | None, coverage: bool | None, config: Config
) -> None:
    """Add an address, or give it a new secret. Prints the secret that signs its requests.

    Any secret that it had signs them too for a day.
    """
    secret, step = edits.new_webhook_secret(), asyncio.run(_last_step(config))
    also = area_events, coverage, time.time()
    commit(config, lambda now: edits.add_webhook(now, operator, url, secret, step, *also))
    click.echo(secret)


async def _last_step(config: Config) -> int:
    async with connect(config) as (store, _registry), majority_answers(config):
        return await (await store.log(logs.ALERTS)).last()


@command.command()
@click.argument("operator")
@click.argument("url")
@config_option
def remove(operator: str, url: str, config: Config) -> None:
    """Stop posting to an address."""
    withdraw(config, lambda registry: edits.remove_webhook(registry, operator, url))


@command.command()
@config_option
def resume(config: Config) -> None:
    """Say that this cluster, restored from a backup, replaces the old one.

    Until then it posts nothing. Each address is then sent all that has followed the backup.
    """
    commit(config, lambda registry: Change(restored=False) if registry.restored else Change())
