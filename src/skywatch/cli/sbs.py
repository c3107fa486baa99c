import asyncio
import contextlib
from time import monotonic

import click

from skywatch.cli._operator import with_client
from skywatch.client import Client
from skywatch.client.sbs import EVERY_S, MAX_AGE_S, TruePositions

_REDIAL_S = 1.0
_PATIENCE_S = 5.0
_MOST_READERS = 32


@click.command()
@click.argument("host")
@click.argument("port", type=click.IntRange(1, 65535))
@click.option(
    "--listen",
    is_flag=True,
    help="Wait at HOST PORT for readsb's `--net-connector HOST,PORT,sbs_in_prio`. "
    "Whoever reaches that address is sent the positions, with no token.",
)
@with_client
async def command(client: Client, host: str, port: int, listen: bool) -> None:
    """Send the true positions of spoofed and jammed aircraft to readsb, so that tar1090 shows them.

    PORT is readsb's priority input. With `--net-sbs-in-port 32006` that is 32008; on any other
    input, readsb goes on showing the claims. Skywatch is not certified surveillance.
    """
    positions = TruePositions()

    async def follow() -> None:
        async for event in client.verdicts(within_s=MAX_AGE_S):
            positions.take(event, monotonic())

    await asyncio.gather(follow(), (_serve if listen else _dial)(positions, host, port))


async def _dial(positions: TruePositions, host: str, port: int) -> None:
    last_trouble = None
    while True:
        try:
            async with asyncio.timeout(_PATIENCE_S):
                connection = await asyncio.open_connection(host, port)
            click.echo(f"Sending to {host}:{port}.", err=True)
            last_trouble = None
            await _send(positions, *connection)
        except OSError as error:
            if (trouble := str(error) or "no answer") != last_trouble:
                click.echo(f"Nothing is getting to {host}:{port}: {trouble}.", err=True)
            last_trouble = trouble
        await asyncio.sleep(_REDIAL_S)


async def _serve(positions: TruePositions, host: str, port: int) -> None:
    room = asyncio.Semaphore(_MOST_READERS)

    async def serve_one(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            if not room.locked():
                async with room:
                    await _send(positions, reader, writer)

    with contextlib.closing(await asyncio.start_server(serve_one, host, port)):
        click.echo(f"Listening at {host}:{port}.", err=True)
        await asyncio.Future()


async def _send(
    positions: TruePositions, _reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    """Until the connection fails. An empty line is SBS's sign of life."""
    try:
        while True:
            writer.write(positions.lines(monotonic()) or b"\r\n")
            async with asyncio.timeout(_PATIENCE_S):
                await writer.drain()
            await asyncio.sleep(EVERY_S)
    finally:
        writer.transport.abort()  # what it still holds is out of date
