import click

from skywatch.cli._cluster import config_option
from skywatch.cluster import edits
from skywatch.cluster.access import commit
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Change


@click.group()
def command() -> None:
    """Set the addresses that an operator's alerts are posted to."""


@command.command()
@click.argument("operator")
@click.argument("url")
@click.option("--area-events", is_flag=True, help="Also post when an area event opens or ends.")
@config_option
def add(operator: str, url: str, area_events: bool, config: Config) -> None:
    """Add an address, or give it a new secret. Prints the secret that signs its requests."""
    webhook = edits.new_webhook(url, area_events)
    commit(config, lambda registry: edits.put_webhook(registry, operator, webhook))
    click.echo(webhook.secret)


@command.command()
@click.argument("operator")
@click.argument("url")
@config_option
def remove(operator: str, url: str, config: Config) -> None:
    """Stop posting to an address."""
    commit(config, lambda registry: edits.remove_webhook(registry, operator, url))


@command.command()
@config_option
def resume(config: Config) -> None:
    """Say that this cluster, restored from a backup, replaces the old one.

    Until then it posts nothing. Each address is then sent all that has followed the backup.
    """
    commit(config, lambda registry: Change(restored=False) if registry.restored else Change())
