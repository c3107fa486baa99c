import click

from skywatch.cli._cluster import config_option
from skywatch.cluster import edits
from skywatch.cluster.access import commit
from skywatch.cluster.config import Config


@click.group()
def command() -> None:
    """Set the addresses that an operator's alerts are posted to."""


@command.command()
@click.argument("operator")
@click.argument("url")
@config_option
def add(operator: str, url: str, config: Config) -> None:
    """Add an address, or give it a new secret. Prints the secret that signs its requests."""
    webhook = edits.new_webhook(url)
    commit(config, lambda registry: edits.put_webhook(registry, operator, webhook))
    click.echo(webhook.secret)


@command.command()
@click.argument("operator")
@click.argument("url")
@config_option
def remove(operator: str, url: str, config: Config) -> None:
    """Stop posting to an address."""
    commit(config, lambda registry: edits.remove_webhook(registry, operator, url))
