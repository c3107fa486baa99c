import asyncio
from pathlib import Path

import click

from skywatch.cli._cluster import config_option
from skywatch.cli._paths import FOLDER
from skywatch.cluster.config import Config
from skywatch.history.backups.making import back_up


@click.command()
@config_option
@click.option("--out", type=FOLDER, required=True, help="A new folder, or an earlier backup.")
def command(config: Config, out: Path) -> None:
    """Copy all of a running cluster's data. An earlier backup is brought up to date."""
    asyncio.run(back_up(config, out))
    click.echo(f"Backed up to {out}")
