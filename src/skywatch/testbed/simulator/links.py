"""Feeders' TCP connections. Like readsb, each knows two addresses and never resends."""

import contextlib
import selectors
import socket
import ssl
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numba import types

from skywatch.base.errors import InputError
from skywatch.base.jit import Array, kernel
from skywatch.testbed.simulator import readsb
from skywatch.testbed.simulator.beast import HEARTBEAT, greeting

_HEARTBEAT_S = 30.0

_send = types.ExternalFunction("send", types.intp(types.intc, types.intp, types.intp, types.intc))


class Target(NamedTuple):
    """One of the hosts that an address stands for."""

    address: str
    family: socket.AddressFamily
    endpoint: tuple[object, ...]


@dataclass
class Connection:
    """The record of one connection that was made."""

    receiver: int
    address: str
    opened: float
    closed: float | None = None
    stuck_since: float | None = None  # what was written from then on may never have left
    receiver_down: bool = False  # which is why it was closed


@dataclass
class Link:
    receiver: int
    uuid: str
    place: int  # among the links, which decides its addresses
    failures: int = 0  # which tells the target to try
    sock: socket.socket | None = None
    number: int = -1  # of its Connection; -1 while it has none
    due: float = 0.0  # when to dial, or to give up dialling or sending
    backoff: readsb.Backoff = field(default_factory=readsb.Backoff)
    thinning: readsb.Thinning | None = None  # once its socket has been full
    unsent: bytearray = field(default_factory=bytearray)


class Links:
    """One connection for each receiver, spread over the addresses. Nothing here ever blocks."""

    _SEND_BUFFER_BYTES = readsb.SEND_BUFFER_BYTES

    def __init__(self, uuids: Mapping[int, str], addresses: Sequence[str], spare: int = 1) -> None:
        """Each falls back on the address that is `spare` places after its own."""
        self.connections: list[Connection] = []
        self._addresses, self._spare = [*map(resolve, addresses)], spare
        self._links = {row: Link(row, uuid, i) for i, (row, uuid) in enumerate(uuids.items())}
        self._ailing = set(self._links)  # not connected, or stuck
        self._clear = np.full((max(uuids, default=0) + 1, 2), -1, np.int32)
        """By receiver: the file and number of a connection that takes all it is given, or -1."""
        self._selector = selectors.DefaultSelector()
        self._tended = self._beaten = 0.0

    @property
    def connected(self) -> int:
        return len(self._links) - len(self._ailing)

    def write(self, receiver: int, data: bytes | memoryview) -> int:
        """The index in `connections` of the one that took the bytes, or -1 if they are dropped."""
        link = self._links[receiver]
        if link.sock is None or link.number < 0 or (link.thinning and self._drops(link)):
            return -1
        try:
            sent = 0 if link.unsent else link.sock.send(data)
        except (BlockingIOError, ssl.SSLWantWriteError):
            sent = 0
        except OSError:
            self._fail(link)
            return -1
        return self._keep_unsent(link, data, sent)

    def write_all(self, receivers: Array, data: Array, offsets: Array) -> Array:
        """`write` for each. Its bytes lie from its offset in `data` to the next."""
        numbers, at = np.empty(len(receivers), np.int32), 0
        while True:
            at, sent = _send_while_clear(
                self._clear, receivers, data.ctypes.data, offsets, numbers, at
            )
            if at == len(receivers):
                return numbers
            link, own = self._links[receivers[at]], data.data[offsets[at] : offsets[at + 1]]
            numbers[at] = (
                self._keep_unsent(link, own, sent) if sent else self.write(link.receiver, own)
            )
            if link.sock and link.number >= 0 and not (link.unsent or link.thinning):
                self._clear[link.receiver] = link.sock.fileno(), link.number
            at += 1

    def hang_up(self, receivers: Iterable[int], until: float) -> None:
        for receiver in receivers:
            if (link := self._links[receiver]).number >= 0:
                self.connections[link.number].receiver_down = True
            self._close(link)
            link.due = until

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

    def _drops(self, link: Link) -> bool:
        assert link.thinning
        return link.thinning.drops(time.time()) or bool(link.unsent)

    def _keep_unsent(self, link: Link, data: bytes | memoryview, sent: int) -> int:
        if sent < len(data):
            link.unsent += data[sent:]
            self._clear[link.receiver] = -1
            self._note_stuck(link, len(data))
        return link.number

    def _note_stuck(self, link: Link, size: int) -> None:
        """More than the buffer holds is what a simulated line held up, so none is dropped."""
        connection, now = self.connections[link.number], time.time()
        if not connection.stuck_since:
            connection.stuck_since, link.due = now, now + readsb.STUCK_S
            link.thinning = readsb.Thinning() if size <= readsb.SEND_BUFFER_BYTES else None
            self._ailing.add(link.receiver)

    def _tend(self, link: Link, now: float) -> None:
        if link.number >= 0:
            self._drain(link, now)
        elif now >= link.due:
            (self._fail if link.sock else self._dial)(link)

    def _drain(self, link: Link, now: float) -> None:
        assert link.sock
        connection = self.connections[link.number]
        if link.thinning:
            link.thinning.note_full(now)
        with contextlib.suppress(OSError):
            del link.unsent[: link.sock.send(link.unsent)]
            link.due = now + readsb.STUCK_S
        if not link.unsent:
            connection.stuck_since = None
            self._ailing.discard(link.receiver)
        elif now > max(link.due, connection.opened + readsb.YOUNG_S):
            self._fail(link)

    def _dial(self, link: Link) -> None:
        target, now = self._target_of(link), time.time()
        link.backoff.note_dial(now)
        link.sock, link.due = socket.socket(target.family), now + readsb.DIAL_S
        link.sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, self._SEND_BUFFER_BYTES)
        link.sock.setblocking(False)
        link.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        link.sock.connect_ex(target.endpoint)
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
        address = self._target_of(link).address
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

    def _known_to(self, link: Link) -> Iterable[int]:
        """The places of its addresses, in the order that it tries them."""
        return link.place, link.place + self._spare

    def _target_of(self, link: Link) -> Target:
        """A name's hosts come in another order for each feeder, as from a name server."""
        targets: list[Target] = []
        for place in self._known_to(link):
            hosts = self._addresses[place % len(self._addresses)]
            first = link.place // len(self._addresses) % len(hosts)
            targets += hosts[first:] + hosts[:first]
        return targets[link.failures % len(targets)]

    def _fail(self, link: Link) -> None:
        lasted_s = time.time() - self.connections[link.number].opened if link.number >= 0 else 0.0
        self._close(link)
        link.failures += 1
        link.due = link.backoff.next_dial(lasted_s)

    def _close(self, link: Link) -> None:
        if link.sock:
            self._selector.unregister(link.sock)
            link.sock.close()
        if link.number >= 0:
            self.connections[link.number].closed = time.time()
        link.sock, link.number, link.thinning = None, -1, None
        link.unsent.clear()
        self._clear[link.receiver] = -1
        self._ailing.add(link.receiver)


@kernel
def _send_while_clear(
    clear: Array, receivers: Array, address: int, offsets: Array, numbers: Array, first: int
) -> tuple[int, int]:
    """Returns the first write that was not taken whole, and how many of its bytes were."""
    for at in range(first, len(receivers)):
        file, size = clear[receivers[at], 0], offsets[at + 1] - offsets[at]
        sent = _send(file, address + offsets[at], size, 0) if file >= 0 else 0
        if sent < size:
            return at, max(sent, 0)
        numbers[at] = clear[receivers[at], 1]
    return len(receivers), 0


def resolve(address: str) -> list[Target]:
    host, _, port = address.rpartition(":")
    try:
        found = socket.getaddrinfo(host.strip("[]"), int(port), type=socket.SOCK_STREAM)
    except (ValueError, OSError) as error:
        raise InputError(f"cannot feed {address!r}; give host:port ({error})") from error
    return [Target(address, each[0], each[4]) for each in found]
