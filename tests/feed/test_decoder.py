import asyncio
import socket
import struct

from skywatch_feed.decoder import listen
from skywatch_feed.network import Address
from tests.live.ingest.test_farewells import cut


async def test_a_decoder_that_lost_its_power_is_dialled_again_once_it_is_back(monkeypatch):
    dialled, dial, loop = asyncio.Queue(), asyncio.open_connection, asyncio.get_running_loop()

    async def noting(*arguments, **options):
        reader, writer = await dial(*arguments, **options)
        dialled.put_nowait(writer.get_extra_info("socket"))
        return reader, writer

    monkeypatch.setattr(asyncio, "open_connection", noting)
    with socket.create_server(("127.0.0.1", 0)) as decoder:
        decoder.setblocking(False)
        listening = asyncio.create_task(listen(Address(*decoder.getsockname()), print))
        link, _ = await loop.sock_accept(decoder)
        with cut(await dialled.get()):  # so that the reset is lost
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.close()
            await asyncio.sleep(0.2)
        await asyncio.wait_for(dialled.get(), 60)  # silence alone takes 150 s
        listening.cancel()
