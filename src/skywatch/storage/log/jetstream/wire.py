"""NATS's client protocol, for the connections that carry every entry and every message.

A message goes to its handler as soon as it is read, with no queue or task in between, and only
the headers that are asked for are parsed. journal/messaging-cost.md compares this with nats-py.
"""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import Final, NamedTuple, cast

import msgspec
import structlog

from skywatch.storage.log.access import ACCOUNT, Access, Server, user_of

_CONNECT_S, _GREETING_S = 3.0, 6.0
_CLOSE_S: Final = 0.1
_LONGEST_LINE: Final = 1 << 20
_VERSION: Final = b"NATS/1.0"
_log = structlog.get_logger()


class Received(NamedTuple):
    subject: str
    reply: str
    headers: bytes
    data: bytes

    @property
    def status(self) -> int:
        """0, unless it is from the server itself, such as that nobody is there to answer."""
        return int(self.headers.split(None, 2)[1]) if self.headers.startswith(b"NATS/1.0 ") else 0

    def number(self, header: bytes) -> int:
        """0 if it has no such header."""
        return int(self.headers.partition(b"\n%b:" % header)[2].partition(b"\r")[0] or 0)


Handler = Callable[[Received], None]


class Wire(asyncio.Protocol):
    """It never waits to send. A server that does not read is soon dropped."""

    _transport: asyncio.Transport

    def __init__(self, password: str, broken: asyncio.Event) -> None:
        self.is_connected, self.bytes_read = False, 0
        self.on_part: Callable[[], None] = lambda: None  # of a message, with more to come
        self._password, self._broken = password, broken
        self._greeted, self._closed = asyncio.Event(), asyncio.Event()
        self._complaint = "it closed the connection"
        self._most_bytes = self._subscriptions = 0
        self._handlers: dict[int, Handler] = {}
        self._unparsed: list[bytes] = []
        self._missing = 0  # bytes, at least, before there is more to parse

    @property
    def is_mid_message(self) -> bool:
        return bool(self._unparsed)

    def say(self, *pieces: bytes) -> None:
        if not self._transport.is_closing():
            self._transport.writelines(pieces)

    def publish(self, subject: str, data: bytes, reply: str = "", header: bytes = b"") -> None:
        """`header` is like b"Name: value"."""
        route = f"{subject} {reply}".encode()
        if not subject or len(route.split()) != 1 + bool(reply):
            raise ValueError(f"a subject is one word, unlike {subject!r} or {reply!r}")
        if len(data) > self._most_bytes:
            raise ValueError(f"a message may have {self._most_bytes} bytes, not {len(data)}")
        if header:
            headers = b"%b\r\n%b\r\n\r\n" % (_VERSION, header)
            start = b"HPUB %b %d %d\r\n%b" % (
                route,
                len(headers),
                len(headers) + len(data),
                headers,
            )
        else:
            start = b"PUB %b %d\r\n" % (route, len(data))
        self.say(start, data, b"\r\n")

    def subscribe(self, subject: str, handler: Handler) -> int:
        self._subscriptions += 1
        self._handlers[self._subscriptions] = handler
        self.say(b"SUB %b %d\r\n" % (subject.encode(), self._subscriptions))
        return self._subscriptions

    def unsubscribe(self, subscription: int) -> None:
        del self._handlers[subscription]
        self.say(b"UNSUB %d\r\n" % subscription)

    async def until_connected(self) -> None:
        await self._greeted.wait()
        if not self.is_connected:
            raise ConnectionRefusedError(self._complaint)

    async def close(self) -> None:
        """What is buffered has a moment to go."""
        self.is_connected = False
        self._transport.close()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(_CLOSE_S):
                    await self._closed.wait()
        finally:
            if not self._closed.is_set():
                self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_connected = False
        for event in (self._greeted, self._closed, self._broken):
            event.set()

    def data_received(self, data: bytes) -> None:
        self._unparsed.append(data)
        self.bytes_read, self._missing = self.bytes_read + len(data), self._missing - len(data)
        if self._missing <= 0:
            data = b"".join(self._unparsed)
            parsed = self._parse(data)
            self._unparsed = [data[parsed:]] if parsed < len(data) else []
        if self._unparsed:
            self.on_part()

    def _parse(self, data: bytes) -> int:
        """Returns where the first unfinished line or message begins."""
        at = 0
        while body := data.find(b"\n", at) + 1:
            verb, *words = data[at:body].split()
            if verb not in (b"MSG", b"HMSG"):
                self._obey(verb, data[at + len(verb) : body])
                at = body
                continue
            end = body + int(words.pop())
            self._missing = end + len(b"\r\n") - len(data)
            if self._missing > 0:
                return at
            start = body + int(words.pop()) if verb == b"HMSG" else body
            if handler := self._handlers.get(int(words[1])):
                reply = words[2].decode() if words[2:] else ""
                message = Received(words[0].decode(), reply, data[body:start], data[start:end])
                try:
                    handler(message)
                except Exception:
                    _log.exception("dropped a message", subject=message.subject)
            at = end + len(b"\r\n")
        if len(data) - at > _LONGEST_LINE:
            self._transport.abort()
        return at

    def _obey(self, verb: bytes, rest: bytes) -> None:
        if verb == b"PING":
            self.say(b"PONG\r\n")
        elif verb == b"-ERR":  # the server closes the connection, unless it can go on
            self._complaint = rest.decode(errors="replace").strip()
        elif verb == b"INFO" and not self._most_bytes:
            self._most_bytes = msgspec.json.decode(rest)["max_payload"]
            login = {"user": user_of(ACCOUNT, self._password), "pass": self._password}
            options = {"verbose": False, "pedantic": False, "headers": True, "no_responders": True}
            self.say(b"CONNECT %b\r\nPING\r\n" % msgspec.json.encode(login | options))
        elif verb == b"PONG" and not self._greeted.is_set():
            self.is_connected = True
            self._greeted.set()
        elif verb not in (b"INFO", b"PONG"):
            self._transport.abort()


@asynccontextmanager
async def wire_to(access: Access, server: Server, broken: asyncio.Event) -> AsyncIterator[Wire]:
    """Raises OSError if it cannot connect. Sets `broken` when the connection ends."""
    wire, loop = Wire(access.passwords()[0], broken), asyncio.get_running_loop()
    tls = access.tls.client_context() if access.tls else None
    async with asyncio.timeout(_CONNECT_S):
        await loop.create_connection(lambda: wire, server.host, server.port, ssl=tls)
    try:
        async with asyncio.timeout(_GREETING_S):
            await wire.until_connected()
        yield wire
    finally:
        await wire.close()
