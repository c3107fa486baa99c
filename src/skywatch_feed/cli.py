import asyncio
import contextlib
import logging
import signal
import ssl
import uuid
from pathlib import Path

import click

from skywatch_feed.feeder import Credentials, Feeder
from skywatch_feed.network import Address
from skywatch_feed.spool import Spool, SpoolError

_FILE = click.Path(dir_okay=False, readable=False, path_type=Path)
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)


@click.command()
@click.option(
    "--from",
    "decoder",
    type=Address.parse,
    default="127.0.0.1:30005",
    show_default=True,
    metavar="HOST:PORT",
    help="The decoder's Beast output.",
)
@click.option(
    "--to",
    "targets",
    type=Address.parse,
    multiple=True,
    required=True,
    metavar="HOST:PORT",
    help="A relay address of the cluster. Give them all.",
)
@click.option("--uuid-file", type=_EXISTING_FILE, required=True, help="Holds the receiver's UUID.")
@click.option(
    "--spool",
    type=_FILE,
    required=True,
    help="The file that keeps frames until they are recorded. Others are made beside it.",
)
@click.option(
    "--spool-mb",
    type=click.IntRange(1),
    help="The most to keep. By default that is half of the disk's room, and at least 1000. "
    "While it is full, new frames are dropped and an error is logged.",
)
@click.option(
    "--ca", type=_EXISTING_FILE, help="The cluster's ca.pem, unless it has a public certificate."
)
def command(
    decoder: Address,
    targets: tuple[Address, ...],
    uuid_file: Path,
    spool: Path,
    spool_mb: int | None,
    ca: Path | None,
) -> None:
    """Forward a decoder's frames to a cluster, and keep each until it is recorded.

    No fault of the cluster or the network loses a frame or repeats one. Frames are lost only while
    this program is not running, while its spool is full, and from the last 4 s before a power cut.

    It uses TLS, except to loopback addresses when there is no --ca.
    """
    plain = not ca and all(target.is_loopback for target in targets)
    known = _read(uuid_file, ca, plain=plain)

    def credentials() -> Credentials:
        nonlocal known
        with contextlib.suppress(click.ClickException, OSError):  # a file is being replaced
            known = _read(uuid_file, ca, plain=plain)
        return known

    line = "%(asctime)s %(levelname)s %(message)s"
    logging.basicConfig(level=logging.INFO, format=line, force=True)  # over that of `skywatch`
    try:
        # The spool is saved first, since closing the runner waits for any lookup that hangs.
        most_bytes = spool_mb and spool_mb * 10**6
        with asyncio.Runner() as runner, contextlib.closing(Spool(spool, most_bytes)) as held:
            runner.run(_run(Feeder(credentials, held, targets), decoder))
    except SpoolError as error:
        raise click.ClickException(str(error)) from None


def _read(uuid_file: Path, ca: Path | None, *, plain: bool) -> Credentials:
    try:
        secret = str(uuid.UUID(uuid_file.read_text().strip()))
    except ValueError:
        raise click.ClickException(f"{uuid_file} does not hold a UUID") from None
    try:
        tls = None if plain else ssl.create_default_context(cafile=ca)
    except ssl.SSLError:
        raise click.ClickException(f"{ca} does not hold a certificate") from None
    return Credentials(secret, tls)


async def _run(feeder: Feeder, decoder: Address) -> None:
    task = asyncio.create_task(feeder.run(decoder))
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) is not signal.SIG_IGN:
            asyncio.get_running_loop().add_signal_handler(number, task.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await task
