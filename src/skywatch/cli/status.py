import sys
from pathlib import Path

import click
import msgspec

from skywatch.base.errors import SkywatchError
from skywatch.cli._cluster import folder_option
from skywatch.cluster.config import load_config
from skywatch.cluster.health import ClusterStatus
from skywatch.cluster.supervision.control import read_status


@click.command()
@folder_option
@click.option("--json", "as_json", is_flag=True, help="Print JSON, whatever the exit code.")
def command(folder: Path, as_json: bool) -> None:
    """Show every node. Exits 0 only if the cluster could take a failure at full speed."""
    try:
        status = read_status(load_config(folder))
    except SkywatchError as error:
        status = ClusterStatus(ready=False, problems=[str(error)])
    if as_json:
        click.echo(msgspec.json.encode(status))
    else:
        from skywatch.cli._display import print_status  # Rich, which pollers need not wait for

        print_status(status)
    sys.exit(0 if status.ready else 1)
