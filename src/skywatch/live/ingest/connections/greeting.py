"""How a connection names itself, on each of a node's two ports."""

import asyncio
import contextlib
import ipaddress
import socket
from collections.abc import Awaitable, Callable
from typing import Final, TypeAlias

from skywatch.cluster.clock import uptime
from skywatch.cluster.registry import Registry, uuid_digest
from skywatch.core.intake.beast import find_uuid
from skywatch.live.ingest.connections.connection import Connection, age_of
from skywatch.live.ingest.connections.relays import Relay
from skywatch.live.ingest.connections.unknown_feeders import UnknownFeeders
from skywatch.live.ingest.connections.withdrawals import Withdrawals
from skywatch_feed.wire import Hello, Welcome, encode, split

UNKNOWN_UUID: Final = "unknown or revoked UUID"
MOST_DOUBTS: Final = 512
"""Further unknown UUIDs are refused with no proof, so that strangers cannot take every file."""

_READ_S, _READ_BYTES = 0.2, 1 << 20
_PROXY_V2 = b"\r\n\r\n\x00\r\nQUIT\n"

Greeter: TypeAlias = Callable[[socket.socket, bytes], Awaitable[Connection | None]]
"""Given what a socket has sent so far. None if more is needed. Nothing else limits its waits."""


class RefusedError(Exception):
    """The message is a metric's label, so it is one of a few fixed phrases."""


class BeastGreeter:
    """A refusal loses what the feeder has sent, so it needs proof that the registry is current."""

    def __init__(
        self, registry: Registry, catch_up: Callable[[], Awaitable[bool]], unknown: UnknownFeeders
    ) -> None:
        """`catch_up` waits a moment for that proof, and says whether it came."""
        self.withdrawals = Withdrawals(registry)
        self.doubts = 0  # connections that wait for a majority to say whose they are
        self._registry, self._catch_up, self._unknown = registry, catch_up, unknown

    async def __call__(self, link: socket.socket, data: bytes) -> Connection | None:
        if not (named := find_uuid(data)):
            return None
        (uuid, rest), opened, is_stale = named, uptime() - age_of(link), False
        pieces = [(self._unknown.now, rest)]
        if self._registry.sender_of(digest := uuid_digest(uuid)) is None:
            is_stale = not await self._catch_up() and self._may_wait(digest)
        if is_stale:
            await self._outwait_doubt(link, digest, pieces)
        sender = self._registry.sender_of(digest)
        if revoked := sender is None:
            sender = self.withdrawals.sender_at(uuid, opened)
        if sender is None:
            raise RefusedError(UNKNOWN_UUID)
        connection = Connection(link, sender, unread=rest, uuid=uuid, waited_s=age_of(link))
        connection.revoked = revoked
        if is_stale:
            connection.early, connection.unread = pieces, b""
            connection.is_stale = connection.is_hub or self._unknown.has_overflowed
        return connection

    def _may_wait(self, digest: bytes) -> bool:
        return self.doubts < MOST_DOUBTS and not self._registry.is_withdrawn(digest)

    async def _outwait_doubt(
        self, link: socket.socket, digest: bytes, pieces: list[tuple[float, bytes]]
    ) -> None:
        """It may have enrolled while this node was cut off. Adds what it sends to `pieces`."""

        def read() -> None:
            with contextlib.suppress(OSError):
                if self._unknown.room > 0 and (data := link.recv(_READ_BYTES)):
                    pieces.append((self._unknown.now, data))
                    self._unknown.copy(digest, link, *pieces[-1])

        async def keep_reading() -> None:
            while True:
                read()
                await asyncio.sleep(_READ_S)

        self._unknown.copy(digest, link, *pieces[0])
        self.doubts += 1
        reading = asyncio.create_task(keep_reading())
        try:
            while not await self._catch_up():
                pass
        finally:
            reading.cancel()
            self.doubts -= 1


async def greet_relay(
    registry: Registry, name: str, link: socket.socket, data: bytes
) -> Connection | None:
    try:
        hellos, rest = split(data, Hello, 1)
    except ConnectionError:
        raise RefusedError("not `skywatch feed`: plain Beast goes to the feed port") from None
    if not hellos:
        return None
    (hello,) = hellos
    receiver = registry.row_of(hello.uuid)
    with contextlib.suppress(OSError):
        link.sendall(encode(Welcome(name, refusal=UNKNOWN_UUID if receiver is None else "")))
    if receiver is None:
        raise RefusedError(UNKNOWN_UUID)
    return Connection(link, receiver, Relay(hello), rest, uuid=hello.uuid)


def why_unnamed(data: bytes) -> str:
    if b"\x1a" in data:
        return "no UUID: use readsb's beast_reduce_plus_out, or `skywatch feed`"
    return "not Beast binary: SBS and AVR text cannot be used"


def split_proxy_header(data: bytes) -> tuple[str | None, bytes] | None:
    """The source address in a PROXY header (v1 or v2) and what follows it. None if unfinished."""
    if len(data) < 16:
        return None
    if data.startswith(_PROXY_V2):
        end = 16 + int.from_bytes(data[14:16])
        size = {1: 4, 2: 16}.get(data[13] >> 4)
        if len(data) < end:
            return None
        known = size is not None and end >= 16 + size
        return str(ipaddress.ip_address(data[16:end][:size])) if known else None, data[end:]
    if not data.startswith(b"PROXY "):
        raise RefusedError("no PROXY header")
    line, ended, rest = data.partition(b"\r\n")
    words = line.decode("latin-1").split()
    return (words[2] if len(words) > 2 else None, rest) if ended else None
