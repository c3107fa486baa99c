from pathlib import Path

import click

from skywatch.base.errors import InputError
from skywatch.cli._cluster import MachineType
from skywatch.cli._object_store import is_url, store_at, store_options
from skywatch.cli._paths import EXISTING_FOLDER, FILE, FOLDER
from skywatch.cluster.backups import restore, sealing
from skywatch.cluster.config import Machine
from skywatch.cluster.planning import folders, plan
from skywatch.history.archive.bucket import Bucket
from skywatch.history.backups.places import opened
from skywatch.history.backups.taking import take


@click.command()
@click.argument("source", metavar="BACKUP")
@click.argument("machines", nargs=-1, type=MachineType(), metavar=f"[{MachineType.name}...]")
@click.option("--out", type=FOLDER, required=True, help="A new folder.")
@store_options
@click.option(
    "--archive-to-store",
    is_flag=True,
    help="Put the archive straight in the cluster's durable object store, and not in OUT.",
)
@click.option(
    "--key",
    type=FILE,
    help="Opens the backup, or its secrets, if it has any. By default BACKUP.key.",
)
@click.option(
    "--without-secrets",
    is_flag=True,
    help="If the key is lost: leave out the webhooks and the object store, to be set again.",
)
def command(
    source: str,
    machines: list[Machine],
    out: Path,
    endpoint: str | None,
    region: str,
    archive_to_store: bool,
    key: Path | None,
    without_secrets: bool,
) -> None:
    """Make a new cluster from a backup, which is a folder or s3://BUCKET/PREFIX.

    With machines, OUT gets a folder for each, as from `init`. Without, it is a folder for `up`.
    """
    place = store_at(source, endpoint, region) if is_url(source) else EXISTING_FOLDER(source)
    folders.require_empty(out)
    plan.check_machines(machines)
    out.parent.mkdir(parents=True, exist_ok=True)
    with opened(place, out.parent) as found:
        backup = found._replace(named_key=key)
        if backup.bucket and not any(backup.folder.iterdir()):
            raise InputError(f"there is no finished backup in {source}")
        key_file = backup.key_file
        rewrite = sealing.without_secrets if without_secrets else sealing.opening(key_file)
        old = restore.registry_in(backup.folder, rewrite, key_file)
        assert old.layout
        layout = plan.plan_successor(old.layout, machines or folders.local_machines())
        store, bucket = old.settings.object_store, None
        if archive_to_store:
            if not store or store.local_hours is None:
                raise InputError("the cluster that was backed up had no durable object store")
            bucket = Bucket.at(store, layout.cluster_id)
        # The backup goes in before the configuration, so that no folder can start without it.
        keeper = out / restore.keeper_of_backup(layout) if machines else out
        take(backup, keeper / restore.WAITING, bucket, rewrite)
    if machines:
        for config in folders.spread_folders(out, layout, None):
            click.echo(folders.next_step(config))
        click.echo(folders.keep_the_key(out), err=True)
    else:
        folders.whole_folder(out, layout)
        click.echo(f"Now run: skywatch up --dir {out} --receivers FILE --operators FILE")
    if store:
        click.echo(f"Its archive goes to {store.url}/{layout.cluster_id}, beside the old one's.")
    click.echo(
        "It posts no webhooks until you run `skywatch webhooks resume --dir DIR`, "
        "which says that it replaces the old cluster."
    )
