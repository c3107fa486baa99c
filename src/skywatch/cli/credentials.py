import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

import click

from skywatch.base.errors import InputError
from skywatch.cli._authority import authority_key, authority_option, tls_of
from skywatch.cli._cluster import config_option
from skywatch.cluster import logs
from skywatch.cluster.access import administrator, connect, majority_answers
from skywatch.cluster.audit.ledger import AuditLedger, Record
from skywatch.cluster.config import Config, Tls
from skywatch.cluster.planning.certificates import Authority, key_id
from skywatch.cluster.rotation import Rotation
from skywatch.cluster.supervision.control import is_served
from skywatch.cluster.supervision.peers import Supervisors


@click.group()
def command() -> None:
    """Replace the machines' keys, the storage password or the authority, while the cluster runs."""


@command.command()
@config_option
@authority_option
def rotate(config: Config, authority: Path | None) -> None:
    """Give each machine a new key and certificate, and storage a new password.

    The old ones stop working, so every copy of a machine's folder does. Only the given authority is
    then trusted, and no machine keeps its key.
    """
    key = _off_the_machines(config, authority_key(config, authority))
    signer = Authority.read(tls := tls_of(config), key)
    if not authority and not tls.ca.read_bytes().endswith(signer.pem):
        raise InputError(
            f"{key} is not the key of the newest authority, which this would drop. "
            "Name the one to keep with --authority"
        )
    _require_served(config)
    asyncio.run(_with_rotation(config, "credentials.rotation_begun", signer, Rotation.run))
    click.echo("The credentials are rotated.")


@command.command("authority")
@config_option
@click.option("--out", type=click.Path(dir_okay=False, path_type=Path), required=True)
def authority_(config: Config, out: Path) -> None:
    """Make a new authority, for when the key of the old one is lost or known to others.

    Both are trusted until the next `rotate`. OUT gets the new key. Run it again with the same OUT
    for a machine that did not answer.
    """
    tls = tls_of(config)
    _require_served(config)
    if _off_the_machines(config, out).exists():
        authority = _newest_in(out, tls)
    else:
        authority = Authority.create(config.layout.cluster_id)
        authority.save_key(out)
    try:
        asyncio.run(_with_rotation(config, "authority.trusted", authority, Rotation.trust))
    finally:
        if authority.pem not in tls.ca.read_bytes():  # this machine is the first to trust it
            out.unlink()
    click.echo(
        f"Give {tls.ca}, which now holds both, to all who use it. "
        f"Then run: skywatch credentials rotate --dir {config.folder} --authority {out}"
    )


def _newest_in(path: Path, tls: Tls) -> Authority:
    """The one that an earlier run made. A cluster's only authority is not new."""
    with contextlib.suppress(InputError):
        authority, trusted = Authority.read(tls, path), tls.ca.read_bytes()
        if trusted.endswith(authority.pem) and trusted != authority.pem:
            return authority
    raise InputError(f"{path} exists already")


def _require_served(config: Config) -> None:
    """Only such a folder gets the new credentials. From a copy, this would shut itself out."""
    if not is_served(config):
        raise InputError(
            f"no `skywatch serve` runs in {config.folder}. Run this on a machine, in its own folder"
        )


def _off_the_machines(config: Config, key: Path) -> Path:
    if key.resolve().is_relative_to(config.folder):
        raise InputError(
            f"{key} is in a machine's folder, which is to keep no authority's key. "
            "Keep it somewhere safe, and name it there"
        )
    return key


async def _with_rotation(
    config: Config,
    action: str,
    authority: Authority,
    work: Callable[[Rotation, Authority], Awaitable[None]],
) -> None:
    async with connect(config) as (store, registry), Supervisors.open(config) as peers:
        subjects = [key_id(authority.key.public_key())[:8]]
        async with majority_answers(config):
            audit = AuditLedger(await store.ledger(logs.AUDIT))
            await audit.add(Record(time.time(), administrator(), action, None, subjects))
        await work(Rotation(config, registry, peers, partial(click.echo, err=True)), authority)
