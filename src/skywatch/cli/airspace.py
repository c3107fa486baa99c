from pathlib import Path

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._display import print_table
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.access import commit, current_registry
from skywatch.cluster.config import Config
from skywatch.cluster.registry import AirspaceKind
from skywatch.live.airspace.files import KINDS, read_airspace


@click.group()
def command() -> None:
    """Load the FIRs, sectors and routes by which events and gaps are named."""


@command.command()
@click.argument("files", type=EXISTING_FILE, nargs=-1, required=True)
@click.option("--kind", type=click.Choice(KINDS), help="Of the areas that have no property `kind`.")
@click.option("--operator", help="Show these to this operator alone. Otherwise all see them.")
@config_option
def add(files: list[Path], kind: AirspaceKind | None, operator: str | None, config: Config) -> None:
    """Add the airspace in GeoJSON files. Each replaces any of the same kind and id."""
    parts = [part for file in files for part in read_airspace(file, kind, operator)]
    commit(config, lambda registry: edits.put_airspace(registry, parts))


@command.command("list")
@config_option
def list_(config: Config) -> None:
    """Show the airspace that is loaded."""
    rows = (
        (
            *(it.kind, it.id, it.name or ""),
            *(f"FL{it.lower_fl:03d}", f"FL{it.upper_fl:03d}" if it.upper_fl else "UNL"),
            it.operator or "all",
        )
        for _, parts in sorted(current_registry(config).airspace.items())
        for it in parts
    )
    print_table(("kind", "id", "name", "from", "to", "shown to"), rows)


@command.command()
@click.argument("ids", nargs=-1, required=True)
@click.option("--operator", help="Remove this operator's own, and not those that all see.")
@config_option
def remove(ids: list[str], operator: str | None, config: Config) -> None:
    """Remove the FIRs, sectors and routes that have these ids."""
    commit(config, lambda registry: edits.remove_airspace(registry, ids, operator))
