import asyncio
from types import SimpleNamespace

import pytest

from skywatch.storage.log.jetstream.wire import Wire

HEADERS = b"NATS/1.0\r\nNats-Last-Sequence: 6\r\nNats-Sequence: 7\r\n\r\n"
STREAM = (
    b"MSG a.b 1 9\r\nPING\r\n\r\nx\r\n"
    b"PING\r\n"
    b"MSG unwanted 9 1\r\nx\r\n"
    b"HMSG a.c 1 back %d %d\r\n%bhi\r\n"
    b"HMSG a.d 1 16 16\r\nNATS/1.0 503\r\n\r\n\r\n"
    b"MSG a.e 1 back 0\r\n\r\n"
) % (len(HEADERS), len(HEADERS) + 2, HEADERS)


def greeted(answer=b"PONG\r\n"):
    wire, said = Wire("secret", asyncio.Event()), []
    wire.connection_made(SimpleNamespace(writelines=said.extend, is_closing=lambda: False))
    wire.data_received(b'INFO {"max_payload": 10}\r\n' + answer)
    said.clear()
    return wire, said


def test_messages_are_the_same_however_their_bytes_are_cut():
    for size in range(1, len(STREAM) + 1):
        (wire, said), got = greeted(), []
        wire.subscribe("a.*", got.append)
        for start in range(0, len(STREAM), size):
            wire.data_received(STREAM[start : start + size])
        assert [
            (m.subject, m.reply, m.data, m.status, m.number(b"Nats-Sequence")) for m in got
        ] == [
            ("a.b", "", b"PING\r\n\r\nx", 0, 0),
            ("a.c", "back", b"hi", 0, 7),
            ("a.d", "", b"", 503, 0),
            ("a.e", "back", b"", 0, 0),
        ]
        assert said.count(b"PONG\r\n") == 1 and not wire.is_mid_message


def test_a_handler_that_fails_costs_only_its_message():
    (wire, _), got = greeted(), []
    wire.subscribe("a.*", lambda message: got.append(message.data[0]))
    wire.data_received(2 * STREAM)
    assert bytes(got) == b"PhPh"


@pytest.mark.parametrize(("subject", "size"), [("", 1), ("a b", 1), ("a\r\nPUB", 1), ("a", 11)])
def test_what_the_server_would_misread_or_refuse_is_not_sent(subject, size):
    wire, said = greeted()
    with pytest.raises(ValueError, match=r"one word|10 bytes"):
        wire.publish(subject, bytes(size))
    assert not said


async def test_a_refusal_gives_the_servers_reason():
    wire, _ = greeted(b"-ERR 'Authorization Violation'\r\n")
    wire.connection_lost(None)
    with pytest.raises(ConnectionRefusedError, match="Authorization"):
        await wire.until_connected()
