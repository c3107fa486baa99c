from pathlib import Path
from typing import Final

import click
from msgspec.structs import replace

from skywatch.cli._cluster import MachineType, model_option
from skywatch.cli._inputs import receivers_in
from skywatch.cli._paths import EXISTING_FILE, FOLDER
from skywatch.cluster import edits
from skywatch.cluster.config import Layout, Machine
from skywatch.cluster.planning import folders, plan
from skywatch.cluster.planning.datacenters import not_survived
from skywatch.cluster.registry import Registry, Settings
from skywatch.core.model.model import Model
from skywatch.history.archive.placement import COPIES
from skywatch.live.delivery.operators import read_operators

_GB_A_RECEIVER_DAY: Final = 165 / 4000  # of one copy, at peak; see docs/archive.md


@click.command()
@click.argument(
    "machines", nargs=-1, required=True, type=MachineType(), metavar=f"{MachineType.name}..."
)
@click.option("--out", type=FOLDER, required=True, help="Gets one folder for each machine.")
@click.option("--receivers", "receivers_file", type=EXISTING_FILE, required=True, help="CSV.")
@click.option("--operators", "operators_file", type=EXISTING_FILE, required=True, help="GeoJSON.")
@model_option
@click.option("--shards", type=click.IntRange(1), help="By default, sized from the receivers.")
@click.option("--retention-days", type=click.IntRange(1), help="By default, nothing is deleted.")
def command(
    machines: list[Machine],
    out: Path,
    receivers_file: Path,
    operators_file: Path,
    model: Path | None,
    shards: int | None,
    retention_days: int | None,
) -> None:
    """Write the configuration and credentials of a cluster of one machine, or of three or more.

    HOST is the name or address by which the others reach a machine. It uses up to 100 ports from
    PORT on (7400 by default). In three or more data centres, the cluster survives losing any one.
    """
    receivers, operators = receivers_in(receivers_file), read_operators(operators_file)
    if model:
        Model.load(model)
    plan.check_machines(machines)
    layout = plan.plan(machines, len(receivers), shards)
    seed = replace(
        edits.from_files(Registry(), receivers, operators),
        layout=layout,
        settings=Settings(retention_days),
    )
    with folders.starting_afresh(out, machines):
        for config in (configs := folders.spread_folders(out, layout, seed)):
            if model:
                folders.copy_model(model, config.folder)
    for config in configs:
        click.echo(folders.next_step(config))
    click.echo(folders.keep_the_key(out), err=True)
    for warning in not_survived(layout):
        click.echo(f"Warning: {warning}.", err=True)
    click.echo(_how_disks_fill(layout, len(receivers), retention_days), err=True)


def _how_disks_fill(layout: Layout, receivers: int, retention_days: int | None) -> str:
    share = min(COPIES / len(layout.archivers), 1)
    daily_gb = max(receivers, 1) * _GB_A_RECEIVER_DAY * share
    growth = f"Each machine's archive will grow by about {daily_gb:,.1f} GB a day"
    if retention_days:
        return f"{growth}, to {daily_gb * retention_days:,.0f} GB in {retention_days} days."
    return (
        f"{growth}, so each 1,000 GB lasts {1000 / daily_gb:,.0f} days. "
        "Until you set `skywatch retention --days N`, the disks only fill."
    )
