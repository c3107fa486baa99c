from pathlib import Path

import click
import structlog
from msgspec.structs import replace

from skywatch.base.log_format import configure_logging
from skywatch.cli._cluster import folder_option, model_option, restart_option
from skywatch.cli._inputs import receivers_in
from skywatch.cli._paths import EXISTING_FILE
from skywatch.cluster import edits
from skywatch.cluster.ownership import claim_data
from skywatch.cluster.planning import folders
from skywatch.cluster.registry import Change, Registry
from skywatch.cluster.supervision.host import claim, run_host
from skywatch.core.model.model import Model
from skywatch.live.delivery.operators import read_operators


@click.command()
@folder_option
@click.option("--receivers", "receivers_file", type=EXISTING_FILE, required=True, help="CSV.")
@click.option("--operators", "operators_file", type=EXISTING_FILE, required=True, help="GeoJSON.")
@model_option
@restart_option
@click.option("--machines", type=click.IntRange(3), help="Groups of nodes. By default, three.")
@click.option("--datacenters", type=click.IntRange(1), help="To share those groups among.")
def command(
    folder: Path,
    receivers_file: Path,
    operators_file: Path,
    model: Path | None,
    restart: bool,
    machines: int | None,
    datacenters: int | None,
) -> None:
    """Run a whole cluster on this machine, until Ctrl-C.

    Starting again on the same folder carries on with its data, and applies what has changed in the
    two files.
    """
    configure_logging()
    receivers, operators = receivers_in(receivers_file), read_operators(operators_file)
    with claim(folder):
        if model:
            Model.load(model)
            folders.copy_model(model, folder)
        config = folders.local_folder(folder, len(receivers), machines, datacenters)
        claim_data(config)

        def proposal(registry: Registry) -> Change:
            change = edits.from_files(registry, receivers, operators)
            _tell_revoked(registry, change)
            return change if registry.layout else replace(change, layout=config.layout)

        run_host(config, proposal, restart=restart)


def _tell_revoked(registry: Registry, change: Change) -> None:
    feeding = {row.id for row in registry.receivers if row.uuid_digest}
    changed = {row.id for row in change.receivers.values()}
    kept = {row.id for row in change.receivers.values() if row.uuid_digest}
    operators = [operator.id for operator in change.operators if operator.revoked]
    for kind, ids in ("receivers", sorted(feeding & changed - kept)), ("operators", operators):
        if ids:
            why = f"revoking {len(ids)} {kind} that their file no longer enrols"
            structlog.get_logger().warning(why, ids=" ".join(ids))
