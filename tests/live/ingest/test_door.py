import asyncio
import socket
import time

import pytest

from skywatch.live.ingest import door


@pytest.mark.parametrize("sent", [b"name", b""])
async def test_a_node_that_stalls_past_the_deadline_turns_away_only_the_silent(monkeypatch, sent):
    async def greeter(_link, data):
        return data

    monkeypatch.setattr(door, "HANDSHAKE_S", 0.05)
    admitted, (feeder, ours) = [], socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with feeder, ours:
        greeting = asyncio.create_task(door.Door(greeter, admitted.append, None)._greet(ours, ""))
        await asyncio.sleep(0)
        feeder.sendall(sent)
        time.sleep(0.1)
        await greeting
        assert (admitted, ours.fileno() < 0) == (([sent], False) if sent else ([], True))
