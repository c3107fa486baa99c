import asyncio
import socket
import time

import pytest
import structlog

from skywatch.live.ingest.connections import acceptor


@pytest.mark.parametrize("sent", [b"name", b""])
async def test_a_node_that_stalls_past_the_deadline_turns_away_only_the_silent(monkeypatch, sent):
    async def greeter(_link, data):
        return data

    monkeypatch.setattr(acceptor, "HANDSHAKE_S", 0.05)
    admitted, (feeder, ours) = [], socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with feeder, ours:
        greeting = asyncio.create_task(
            acceptor.Acceptor(greeter, admitted.append, None)._greet(ours, "")
        )
        await asyncio.sleep(0)
        feeder.sendall(sent)
        time.sleep(0.1)
        await greeting
        assert (admitted, ours.fileno() < 0) == (([sent], False) if sent else ([], True))


async def test_nor_does_a_stall_while_it_asks_who_is_enrolled_turn_a_feeder_away(monkeypatch):
    async def greeter(_link, data):
        if data:
            time.sleep(0.1)
            await asyncio.sleep(0.01)
        return data

    monkeypatch.setattr(acceptor, "HANDSHAKE_S", 0.05)
    admitted, (feeder, ours) = [], socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with feeder, ours:
        feeder.sendall(b"name")
        await acceptor.Acceptor(greeter, admitted.append, structlog.get_logger())._greet(ours, "")
    assert admitted == [b"name"]
