import asyncio
from pathlib import Path

import click

from skywatch.base.errors import InputError
from skywatch.cli._cluster import config_option
from skywatch.cli._object_store import is_url, store_at, store_options
from skywatch.cli._paths import FOLDER
from skywatch.cluster.backups.folder import SavedLogs
from skywatch.cluster.backups.sealing import is_key
from skywatch.cluster.config import Config
from skywatch.history.backups.making import back_up
from skywatch.history.backups.places import Backup, updating


@click.command()
@config_option
@click.option(
    "--out",
    required=True,
    metavar="DIRECTORY|s3://BUCKET/PREFIX",
    help="A new place, or an earlier backup.",
)
@store_options
@click.option(
    "--recheck/--no-recheck",
    default=True,
    show_default=True,
    help="Read back what a store already has, and mend it. A folder always is.",
)
@click.option(
    "--key",
    type=click.Path(dir_okay=False, path_type=Path),
    help="Where to write the key that opens it, or its secrets. By default OUT.key.",
)
@click.option(
    "--encrypt/--no-encrypt",
    default=None,
    help="A new backup is encrypted, unless you say not. Every later run, and any restore, then "
    "needs the key. An earlier backup stays as it is.",
)
def command(
    config: Config,
    out: str,
    endpoint: str | None,
    region: str,
    recheck: bool,
    key: Path | None,
    encrypt: bool | None,
) -> None:
    """Copy all of a running cluster's data. An earlier backup is brought up to date."""
    place = store_at(out, endpoint, region) if is_url(out) else FOLDER(out)
    with updating(place, config.folder, recheck) as found:
        encrypt = found.is_new if encrypt is None else encrypt
        if encrypt and found.bucket and not key:
            raise InputError(
                "a backup in a store is encrypted, since it shows where volunteers live: give "
                "--key, a file to keep its key in. --no-encrypt is for a store of your own"
            )
        backup = found._replace(named_key=key, encrypt=encrypt)
        asyncio.run(back_up(config, backup))
        if advice := _about_key(backup):
            click.echo(advice, err=True)
    click.echo(f"Backed up to {out}")


def _about_key(backup: Backup) -> str | None:
    with SavedLogs.reading(backup.home) as saved:
        sealed_to, file = saved.public_key(), backup.key_file
        if saved.is_encrypted():
            return f"None of it can be read without {file}. Keep a copy apart from the machines."
    if not (sealed_to and file and (backup.named_key or file.exists())):
        return None
    if is_key(file, sealed_to):
        return (
            f"{file} opens its secrets. "
            "Keep it apart from the backup and the machines: only `restore` needs it."
        )
    wrong = "does not open its secrets" if file.exists() else "was not written"
    return (
        f"{file} {wrong}: the backup keeps the key that an earlier run gave it. "
        "If that is lost, back up to a new place."
    )
