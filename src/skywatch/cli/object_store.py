import asyncio
import math

import click
from msgspec.structs import replace

from skywatch.cli._cluster import config_option
from skywatch.cli._object_store import SESSION_TOKEN, store_at, store_options
from skywatch.cluster.access import current_registry
from skywatch.cluster.config import Config
from skywatch.cluster.registry import ObjectStore
from skywatch.history.archive.bucket import address_of
from skywatch.history.archive.relocating import change_store
from skywatch.history.archive.s3 import StoreError, TemporaryAccess

_LOCAL_HOURS = 6.0


@click.command()
@click.argument("url", required=False, metavar="[s3://BUCKET/PREFIX]")
@config_option
@store_options
@click.option(
    "--durable/--not-durable",
    default=None,
    help="Whether the store can be trusted with the only copy. If not, the machines keep theirs.",
)
@click.option(
    "--local-hours",
    type=click.FloatRange(0),
    help=f"How long the machines keep what a durable store has.  [default: {_LOCAL_HOURS:g}]",
)
@click.option("--remove", is_flag=True, help="Stop using the store. Nothing in it is deleted.")
def command(
    config: Config,
    url: str | None,
    endpoint: str | None,
    region: str,
    durable: bool | None,
    local_hours: float | None,
    remove: bool,
) -> None:
    """Show or set the S3-compatible store that the archive goes to."""
    if remove and (url or durable is not None or local_hours is not None):
        raise click.UsageError("give --remove by itself")
    if local_hours is not None and not math.isfinite(local_hours):
        raise click.UsageError("--local-hours must be a number")
    named = store_at(url, endpoint, region) if url else None
    place = before = current_registry(config).settings.object_store
    if named:
        same = before and address_of(before) == address_of(named)
        hours = before.local_hours if before and same else None
        place = ObjectStore(named.url, named.endpoint, region, named.key_id, named.secret, hours)
    if durable is not None or local_hours is not None:
        place = _trusted(place, durable, local_hours)
    place = None if remove else place
    if place != before:
        try:
            asyncio.run(change_store(config, before, place))
        except StoreError as error:
            if not isinstance(named, TemporaryAccess):
                raise
            raise StoreError(
                f"{error}. The session token in {SESSION_TOKEN} was not sent: "
                "the archive needs a key that does not expire"
            ) from error
    click.echo(_in_words(place, config.layout.cluster_id))


def _trusted(place: ObjectStore | None, durable: bool | None, hours: float | None) -> ObjectStore:
    if not place:
        raise click.UsageError("the cluster has no object store: give its s3:// address")
    if durable or (durable is None and place.local_hours is not None):
        choices = hours, place.local_hours, _LOCAL_HOURS
        return replace(place, local_hours=next(each for each in choices if each is not None))
    if hours is not None:
        raise click.UsageError("--local-hours needs --durable")
    return replace(place, local_hours=None)


def _in_words(place: ObjectStore | None, cluster_id: str) -> str:
    if not place:
        return "The archive is on the machines' disks, and in no object store."
    kept = "all of it too, as the store is not declared --durable"
    if place.local_hours is not None:
        kept = f"the last {place.local_hours:g} hours"
    where = f"{place.url}/{cluster_id} at {place.endpoint}"
    return f"The archive goes to {where}.\nThe machines keep {kept}."
