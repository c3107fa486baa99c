import asyncio
import math
from time import monotonic

import click

from skywatch.cli._operator import with_client
from skywatch.client import Client
from skywatch.client.asterix import MAX_AGE_S, live_blocks

_REPORT_EVERY_S = 10.0


class _Reporter(asyncio.DatagramProtocol):
    _quiet_until = -math.inf

    def error_received(self, error: Exception) -> None:
        if monotonic() >= self._quiet_until:
            self._quiet_until = monotonic() + _REPORT_EVERY_S
            click.echo(f"Reports are not getting through: {error}.", err=True)


@click.command()
@click.argument("host")
@click.argument("port", type=click.IntRange(1, 65535))
@click.option("--sac", type=click.IntRange(0, 255), required=True, help="System area code.")
@click.option(
    "--sic", type=click.IntRange(0, 255), required=True, help="System identification code."
)
@with_client
async def command(client: Client, host: str, port: int, sac: int, sic: int) -> None:
    """Send an operator's verdicts to HOST PORT over UDP, as ASTERIX CAT021 edition 2.7.

    The reports are advisory: Skywatch is not certified surveillance.
    """
    loop = asyncio.get_running_loop()
    sender, _ = await loop.create_datagram_endpoint(_Reporter, remote_addr=(host, port))
    async for block in live_blocks(client.verdicts(within_s=MAX_AGE_S), sac, sic):
        sender.sendto(block)
