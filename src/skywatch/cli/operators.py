from pathlib import Path

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_table
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.access import commit, current_registry, withdraw
from skywatch.cluster.config import Config
from skywatch.cluster.registry import Fleet, Webhook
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
        (
            *(each.id, f"{each.coarsest_clean_km:g} km"),
            *("\n".join(map(_shown, each.webhooks)), _fleet_in_words(each.fleet())),
        )
        for each in current_registry(config).operators.values()
    )
    print_table(("id", "coarsest clean", "webhooks", "fleet"), rows)


def _fleet_in_words(fleet: Fleet | None) -> str:
    if not fleet:
        return ""
    return f"{len(fleet.addresses)} addresses, {len(fleet.callsigns)} callsign prefixes"


def _shown(hook: Webhook) -> str:
    notes = {
        f"for {hook.format}": hook.format != "standard",
        "no incidents": not hook.filters.incidents,
        "no updates": not hook.filters.updates,
        "confirmed only": not hook.filters.unconfirmed,
        f"from {hook.filters.min_offset_km:g} km out": hook.filters.min_offset_km,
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
