"""Feeders' TCP connections. Like readsb, they never resend, and drop a server that stalls."""

import contextlib
import selectors
import socket
import ssl
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from skywatch.base.errors import InputError
from skywatch.testbed.simulator.beast import HEARTBEAT, greeting

_STUCK_S = 1.0
_CONNECT_S = 2.0
_LONG_LIVED_S = 5.0
_LONGEST_BACKOFF_S = 4.0
_HEARTBEAT_S = 30.0


@dataclass
class Connection:
    """The record of one connection that was made."""

    receiver: int
    address: str
    opened: float
    closed: float | None = None
    stuck_since: float | None = None  # what was written from then on may never have left


@dataclass
class Link:
    receiver: int
    uuid: str
    turn: int  # which address to try
    sock: socket.socket | None = None
    number: int = -1  # of its Connection; -1 while it has none
    due: float = 0.0  # when to dial, or to give up dialling
    failures: int = 0
    unsent: bytearray = field(default_factory=bytearray)


class Links:
    """One connection for each receiver, spread over the addresses. Nothing here ever blocks."""

    def __init__(self, uuids: Mapping[int, str], addresses: Sequence[str]) -> None:
        self.connections: list[Connection] = []
        self._addresses = [(address, *_resolve(address)) for address in addresses]
        self._links = {row: Link(row, uuid, i) for i, (row, uuid) in enumerate(uuids.items())}
        self._ailing = set(self._links)  # not connected, or stuck
        self._selector = selectors.DefaultSelector()
        self._tended = self._beaten = 0.0

    @property
    def connected(self) -> int:
        return len(self._links) - len(self._ailing)

    def write(self, receiver: int, data: bytes | memoryview) -> int:
        """The index in `connections` of the one that took the bytes, or -1 if they are dropped."""
        link = self._links[receiver]
        if link.sock is None or link.number < 0:
            return -1
        try:
            sent = 0 if link.unsent else link.sock.send(data)
        except (BlockingIOError, ssl.SSLWantWriteError):
            sent = 0
        except OSError:
            self._fail(link)
            return -1
        if sent < len(data):
            link.unsent += data[sent:]
            connection = self.connections[link.number]
            connection.stuck_since = connection.stuck_since or time.time()
            self._ailing.add(receiver)
        return link.number

    def hang_up(self, receivers: Iterable[int], until: float) -> None:
        for receiver in receivers:
            self._close(self._links[receiver])
            self._links[receiver].due = until

    def wait(self, timeout_s: float) -> None:
        """Look after the connections, and sleep for up to this long."""
        for key, _ in self._selector.select(timeout_s):
            (self._opened if key.data.number < 0 else self._read)(key.data)
        now = time.time()
        if now - self._tended > 0.02:
            self._tended = now
            for receiver in list(self._ailing):
                self._tend(self._links[receiver], now)
        if now - self._beaten > _HEARTBEAT_S:
            self._beaten = now
            for receiver in self._links:
                self.write(receiver, HEARTBEAT)

    def close(self) -> None:
        self.hang_up(self._links, 0.0)
        self._selector.close()

    def _tend(self, link: Link, now: float) -> None:
        if link.number >= 0:
            self._drain(link, now)
        elif now >= link.due:
            (self._fail if link.sock else self._dial)(link)

    def _drain(self, link: Link, now: float) -> None:
        assert link.sock
        connection = self.connections[link.number]
        with contextlib.suppress(OSError):
            del link.unsent[: link.sock.send(link.unsent)]
        if not link.unsent:
            connection.stuck_since = None
            self._ailing.discard(link.receiver)
        elif now - (connection.stuck_since or now) > _STUCK_S:
            self._fail(link)

    def _dial(self, link: Link) -> None:
        _, family, target = self._address_of(link)
        link.sock, link.due = socket.socket(family), time.time() + _CONNECT_S
        link.sock.setblocking(False)
        link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sock.connect_ex(target)
        self._selector.register(link.sock, selectors.EVENT_WRITE, link)

    def _opened(self, link: Link) -> None:
        assert link.sock
        try:
            link.sock.send(self._greeting(link))
        except OSError:
            self._fail(link)
            return
        self._selector.modify(link.sock, selectors.EVENT_READ, link)
        link.number = len(self.connections)
        address = self._address_of(link)[0]
        self.connections.append(Connection(link.receiver, address, time.time()))
        self._ailing.discard(link.receiver)

    def _read(self, link: Link) -> None:
        assert link.sock
        try:
            if data := link.sock.recv(4096):
                return self._hear(link, data)
        except ssl.SSLWantReadError:
            return None
        except OSError:
            pass
        return self._fail(link)

    def _hear(self, link: Link, data: bytes) -> None:
        """A Beast feeder ignores what it is sent."""

    def _greeting(self, link: Link) -> bytes:
        return greeting(link.uuid)

    def _address_of(self, link: Link) -> tuple[str, socket.AddressFamily, tuple[object, ...]]:
        return self._addresses[link.turn % len(self._addresses)]

    def _fail(self, link: Link) -> None:
        """Try the next address at once, and back off only when all have failed."""
        now = time.time()
        lasted = link.number >= 0 and now - self.connections[link.number].opened > _LONG_LIVED_S
        link.failures = 0 if lasted else link.failures + 1
        rounds, tried = divmod(link.failures, len(self._addresses))
        backoff_s = min(0.25 * 2 ** min(rounds, 8), _LONGEST_BACKOFF_S)
        self._close(link)
        link.turn += 1
        link.due = now + (backoff_s if rounds and not tried else 0.0)

    def _close(self, link: Link) -> None:
        if link.sock:
            self._selector.unregister(link.sock)
            link.sock.close()
        if link.number >= 0:
            self.connections[link.number].closed = time.time()
        link.sock, link.number = None, -1
        link.unsent.clear()
        self._ailing.add(link.receiver)


def _resolve(address: str) -> tuple[socket.AddressFamily, tuple[object, ...]]:
    host, _, port = address.rpartition(":")
    try:
        found = socket.getaddrinfo(host.strip("[]"), int(port), type=socket.SOCK_STREAM)[0]
    except (ValueError, OSError) as error:
        raise InputError(f"cannot feed {address!r}; give host:port ({error})") from error
    return found[0], found[4]
