from pathlib import Path

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_table
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.access import commit, current_registry, withdraw
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Webhook
from skywatch.live.delivery.operators import read_operators


@click.group()
def command() -> None:
    """Add, list or revoke operators while the cluster runs."""


@command.command()
@click.argument("file", type=EXISTING_FILE)
@config_option
def add(file: Path, config: Config) -> None:
    """Add the operators in a GeoJSON file. One with a known id gets the new region and limit."""
    operators = read_operators(file)
    commit(config, lambda registry: edits.put_operators(registry, operators))


@command.command("list")
@config_option
def list_(config: Config) -> None:
    """Show the operators in force."""
    rows = (
        (each.id, f"{each.coarsest_clean_km:g} km", "\n".join(map(_shown, each.webhooks)))
        for each in current_registry(config).operators.values()
    )
    print_table(("id", "coarsest clean", "webhooks"), rows)


def _shown(hook: Webhook) -> str:
    notes = {
        "with area events": hook.area_events,
        "with coverage": hook.coverage,
        "answered 410; add it again": hook.gone,
    }
    return " ".join([hook.url, *(f"({note})" for note, holds in notes.items() if holds)])


@command.command()
@click.argument("ids", nargs=-1, required=True)
@config_option
def revoke(ids: list[str], config: Config) -> None:
    """Revoke these operators, with their tokens and webhooks. Their alerts stay saved."""
    withdraw(config, lambda registry: edits.revoke_operators(registry, ids))
