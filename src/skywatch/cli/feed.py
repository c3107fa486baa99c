import contextlib
import ssl
import uuid
from pathlib import Path
from urllib.parse import urlsplit

import click

from skywatch.base.errors import InputError
from skywatch.base.log_format import configure_logging
from skywatch.base.signals import run_until_signalled
from skywatch.cli._paths import EXISTING_FILE, FILE
from skywatch.live.relay.feeder import Address, Feeder
from skywatch.live.relay.spool import Spool


def _address(text: str) -> Address:
    parts = urlsplit(f"//{text}")
    if not parts.hostname or not parts.port:
        raise ValueError(f"{text!r} is not HOST:PORT")
    return Address(parts.hostname, parts.port)


@click.command()
@click.option(
    "--from",
    "decoder",
    type=_address,
    default="127.0.0.1:30005",
    show_default=True,
    metavar="HOST:PORT",
    help="The decoder's Beast output.",
)
@click.option(
    "--to",
    "targets",
    type=_address,
    multiple=True,
    required=True,
    metavar="HOST:PORT",
    help="A relay address of the cluster. Give them all.",
)
@click.option("--uuid-file", type=EXISTING_FILE, required=True, help="Holds the receiver's UUID.")
@click.option(
    "--spool",
    type=FILE,
    required=True,
    help="The file that keeps frames until they are recorded.",
)
@click.option("--spool-mb", type=click.IntRange(1), default=1000, show_default=True)
@click.option(
    "--ca", type=EXISTING_FILE, help="The cluster's ca.pem, unless it has a public certificate."
)
def command(
    decoder: Address,
    targets: tuple[Address, ...],
    uuid_file: Path,
    spool: Path,
    spool_mb: int,
    ca: Path | None,
) -> None:
    """Forward a decoder's frames to a cluster, with none lost and none repeated.

    It uses TLS, except to loopback addresses when there is no --ca.
    """
    try:
        secret = str(uuid.UUID(uuid_file.read_text().strip()))
    except ValueError:
        raise InputError(f"{uuid_file} does not hold a UUID") from None
    plain = not ca and all(target.is_loopback for target in targets)
    tls = None if plain else ssl.create_default_context(cafile=ca)
    configure_logging()
    with contextlib.closing(Spool(spool, spool_mb * 10**6)) as opened:
        run_until_signalled(Feeder(secret, opened, targets, tls).run(decoder))
