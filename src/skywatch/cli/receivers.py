from pathlib import Path

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_table
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.access import commit, current_registry
from skywatch.cluster.config import Config
from skywatch.cluster.inputs import receivers_in


@click.group()
def command() -> None:
    """Add, list or revoke receivers while the cluster runs."""


@command.command()
@click.argument("file", type=EXISTING_FILE)
@config_option
def add(file: Path, config: Config) -> None:
    """Add the receivers in a CSV file. One with a known id gets the new UUID and place."""
    receivers = receivers_in(file)
    commit(config, lambda registry: edits.put_receivers(registry, receivers))


@command.command("list")
@config_option
def list_(config: Config) -> None:
    """Show each receiver, and whether it may feed."""
    latest = {row.id: row for row in current_registry(config).receivers}
    rows = ((row.id, "yes" if row.uuid_digest else "no") for row in latest.values())
    print_table(("id", "may feed"), rows)


@command.command()
@click.argument("ids", nargs=-1, required=True)
@config_option
def revoke(ids: list[str], config: Config) -> None:
    """Disconnect and refuse these receivers. What they sent before stays recorded."""
    commit(config, lambda registry: edits.revoke_receivers(registry, ids))
