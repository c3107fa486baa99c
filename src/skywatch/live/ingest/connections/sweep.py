"""Reads all feeders' sockets in one sweep a tick.

An event loop would wake for every flush of every feeder. Between sweeps, the kernel's socket
buffers hold the bytes instead, and TCP slows any feeder that sends more than a sweep takes.
"""

import contextlib
import select
import socket
import ssl
import struct
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.live.ingest.connections.connection import Connection, Sweep
from skywatch.live.ingest.connections.direct import DirectReader

EARNED_BYTES: Final = 64 * 1024
"""Each connection has a token bucket, which gains this in each sweep for each receiver on it. That
is 320 KiB a second, five times what a radio can decode."""
STRANGERS_BYTES: Final = 2 * 1024 * 1024
"""Of all else that a hub sends cost it one sweep's gain, however many receivers it lists."""
SAVED_SWEEPS: Final = 64
"""The bucket holds this many sweeps' gains, so that a backlog is read at once."""
PARTING_SWEEPS: Final = 600
"""A connection that must end soon is given this many gains, which is ten minutes of any radio."""
SWEEP_BYTES: Final = 16 * 1024 * 1024
"""Shared out equally among those that have more than a first read takes. The others' bytes do not
count, or a late sweep of many would leave the busiest radios less than they hear."""
CONNECTIONS_PER_SENDER: Final = 4
"""A further one closes the oldest, which is usually a dead connection that nobody closed."""

_READ_BYTES = 16 * 1024  # the longest TLS record, so that none is left half read
_LEAST_CHARGE = 256  # bytes, for a read
_WIDE_BYTES = 4 * 1024 * 1024  # Linux allows half of the largest `tcp_rmem`, usually 3 MiB
_PLAIN = np.dtype(
    [("id", "i8"), ("feed", "i8"), ("receiver", "i8"), ("file", "i4"), ("unfinished", "?")], True
)


class Roll(NamedTuple):
    staying: list[tuple[int, Connection]]  # with its receiver, oldest first, and without hubs
    receivers: Array  # of those
    feeds: Array  # the same; -1 for a relay, and until a sweep has been cut
    spooling: set[int]  # the ones that use `skywatch feed`
    away: list[Connection]  # sent away, and still open
    hubs: list[Connection]  # that are staying, oldest first


class _Plain:
    """The plain connections in columns, since a look at each object costs half as much as a read.

    They are in the order of their receivers, so that two nodes read a receiver at about one time.
    """

    def __init__(self) -> None:
        self.connections, self.columns = np.zeros(0, object), np.zeros(0, _PLAIN)

    def refresh(self, places: list[int], changed: Collection[Connection]) -> None:
        """Look again at the connections in these places, and add or drop those that changed."""
        self.columns[places] = [*map(_columns_of, self.connections[places])]
        stays = self.columns["file"] >= 0  # the last sweep closed those that it found ended
        if changed or not stays.all():
            stays &= ~np.isin(self.columns["id"], [*map(id, changed)])
            new = [each for each in changed if each.is_plain and not each.closed]
            columns = join([self.columns[stays], np.array([*map(_columns_of, new)], _PLAIN)])
            columns["unfinished"][len(columns) - len(new) :] = True  # so that they are handed over
            order = np.argsort(columns["receiver"], kind="stable")
            self.connections = np.append(self.connections[stays], np.array(new, object))[order]
            self.columns = columns.take(order)


def _columns_of(plain: Connection) -> tuple[object, ...]:
    return id(plain), plain.feed, plain.sender, plain.socket.fileno(), bool(plain.unread)


class Feeders:
    """The connections that have named themselves."""

    def __init__(self) -> None:
        self.behind = False  # the last sweep left some bytes unread
        self.busy = False  # the last sweep got more from some connection than a radio hears
        self._sweeps, self._saved = 0, SAVED_SWEEPS
        self._poller = select.epoll()  # of those that are not plain
        self._reader = DirectReader(_READ_BYTES)
        self._plain = _Plain()
        self._roll: Roll | None = None  # None after a change
        self._handed: list[int] = []  # places there, which the last sweep's taker may have changed
        self._open: dict[int, Connection] = {}  # by file, oldest first
        self._by_sender: defaultdict[int | str, list[Connection]] = defaultdict(list)
        self._changed: dict[Connection, None] = {}

    def __len__(self) -> int:
        return len(self._open)

    def __iter__(self) -> Iterator[Connection]:
        return iter(list(self._open.values()))

    @property
    def has_changed(self) -> bool:
        """Whether any has opened or closed since the last sweep, and so may have bytes for it."""
        return bool(self._changed)

    @property
    def roll(self) -> Roll:
        if self._roll is None:
            staying, feeds, spooling, away, hubs = [], [], set(), [], []
            for each in self._open.values():  # once, since few of them are in the cache
                if each.sent_away:
                    away.append(each)
                elif isinstance(each.sender, str):
                    hubs.append(each)
                else:
                    staying.append((each.sender, each))
                    feeds.append(each.feed)
                    if each.relay:
                        spooling.add(each.sender)
            receivers = np.array([row for row, _ in staying], np.int64)
            self._roll = Roll(staying, receivers, np.array(feeds, np.int64), spooling, away, hubs)
        return self._roll

    @property
    def leaving(self) -> list[Connection]:
        """Those that are sent away, or have closed since the last sweep."""
        return [*self.roll.away, *(each for each in self._changed if each.closed)]

    def add(self, connection: Connection) -> None:
        others = self._by_sender[connection.sender]
        self.close(others[: 1 - CONNECTIONS_PER_SENDER])
        others.append(connection)
        connection.spent = self._sweeps - (self._saved - SAVED_SWEEPS)
        _end_by_reset(connection.socket, wanted=True)  # also if this process is killed
        if connection.is_hub:
            _widen(connection.socket)
        self._open[connection.socket.fileno()] = connection
        self._changed[connection] = self._roll = None
        if not connection.is_plain:
            self._poller.register(connection.socket, select.EPOLLIN)

    def sweep(self, resting: Array | None = None) -> Sweep:
        """It passes over the plain connections whose feeds are `resting`."""
        self._sweeps += 1
        self._plain.refresh(self._handed, self._changed)
        self.behind, self._roll = False, None if self._changed else self._roll  # they get feeds
        plain, known = self._plain.connections, self._plain.columns
        feeds, files, unfinished = known["feed"], known["file"].copy(), known["unfinished"]
        if resting is not None:  # a new connection's feed is -1
            files[np.append(resting, False)[feeds]] = -1
        reads = self._reader.read(files)
        is_full = reads.sizes == _READ_BYTES
        room = SWEEP_BYTES - _READ_BYTES * int(np.count_nonzero(is_full))
        unusual = (reads.sizes == 0) | is_full | unfinished
        self._handed = np.flatnonzero(unusual).tolist()
        first = {plain[index]: reads.of(index) for index in self._handed}
        for index in np.flatnonzero(reads.sizes == 0).tolist():
            _end_by_reset(plain[index].socket, wanted=False)
            self._forget(plain[index])
        reads.sizes[unusual] = -1
        for file, _ in self._poller.poll(0, len(self._open) + 1):
            connection = self._open[file]
            first[connection] = data = self._read(connection)
            room -= len(data)
        for connection, data in first.items():
            connection.unread += data
        self.busy = any(len(data) == _READ_BYTES for data in first.values())
        self._read_backlogs([c for c, data in first.items() if self._may_have_more(c, data)], room)
        changed, self._changed = list(first | self._changed), {}
        return Sweep(changed, self.behind, plain, reads, feeds, known["receiver"], unfinished)

    def reassign(self, connection: Connection, receiver: int) -> None:
        """The next sweep gives it as a new connection of that receiver."""
        self._by_sender[connection.sender].remove(connection)
        self._by_sender[receiver].append(connection)
        connection.sender, connection.feed = receiver, -1
        self._changed[connection] = self._roll = None

    def hurry(self) -> None:
        """From now on, let each connection deliver its backlog at once."""
        self._saved = SAVED_SWEEPS + PARTING_SWEEPS
        for connection in self:
            connection.spent -= PARTING_SWEEPS
            _widen(connection.socket)

    def send_away(self, connections: Iterable[Connection]) -> None:
        """Tell their feeders to go elsewhere. Plain Beast is read to its end, or some is lost."""
        for connection in connections:
            if connection.relay:
                self.close([connection])
            elif not connection.sent_away:
                connection.sent_away, self._roll = True, None
                with contextlib.suppress(OSError):
                    connection.socket.shutdown(socket.SHUT_WR)

    def close(self, connections: Iterable[Connection]) -> None:
        """With a reset."""
        for connection in connections:
            with contextlib.suppress(OSError):
                link = connection.socket
                if not connection.relay:
                    size = link.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
                    connection.unread += link.recv(size)
            self._forget(connection)

    def revoke(self, connection: Connection) -> None:
        """Close it, and keep what its socket holds, since even a relay cannot send that again."""
        connection.revoked, pieces = True, [connection.unread]
        with contextlib.suppress(OSError):
            room = connection.socket.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
            while connection.relay and room > 0 and (data := connection.socket.recv(room)):
                pieces.append(data)  # over TLS, a read gives only one record
                room -= len(data)
        connection.unread = b"".join(pieces)
        self.close([connection])

    def _read(self, connection: Connection) -> bytes:
        try:
            if data := connection.socket.recv(_READ_BYTES):
                return data
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            return b""
        except OSError:
            pass
        _end_by_reset(connection.socket, wanted=False)
        self._forget(connection)
        return b""

    def _read_backlogs(self, connections: list[Connection], room: int) -> None:
        """A read from each in turn."""
        pieces = {connection: [connection.unread] for connection in connections}
        while connections and room > 0:
            reading, connections = connections, []
            for connection in reading:
                pieces[connection].append(data := self._read(connection))
                room -= len(data)
                if self._may_have_more(connection, data):
                    connections.append(connection)
        for connection, each in pieces.items():
            connection.unread = b"".join(each)
        self.behind |= bool(connections)

    def _may_have_more(self, connection: Connection, data: bytes) -> bool:
        """Whether to read it again in this sweep. If so, the read is charged to its bucket.

        Over TLS, a read gives one record however many have come. A hub is charged only once its
        bytes are parsed, which shows whose they were.
        """
        size = len(data)
        if size < _READ_BYTES and not (size and isinstance(connection.socket, ssl.SSLSocket)):
            return False
        charge = connection.owed if connection.is_hub else max(size, _LEAST_CHARGE)
        earned = EARNED_BYTES * max(len(connection.feeds), 1)
        sweeps = max(charge / earned, connection.owed_for_strangers / STRANGERS_BYTES)
        connection.owed = connection.owed_for_strangers = 0
        connection.spent = max(connection.spent, self._sweeps - self._saved) + sweeps
        self.behind |= connection.spent >= self._sweeps
        return connection.spent < self._sweeps

    def _forget(self, connection: Connection) -> None:
        del self._open[connection.socket.fileno()]
        self._by_sender[connection.sender].remove(connection)
        if not connection.is_plain:
            self._poller.unregister(connection.socket)
        connection.socket.close()
        connection.closed = True
        self._changed[connection] = self._roll = None


def _end_by_reset(link: socket.socket, *, wanted: bool) -> None:
    """After a plain close, the feeder's next write would succeed and be lost."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", wanted, 0))


def _widen(link: socket.socket) -> None:
    """A sweep can read little more than the socket holds, and the kernel may never enlarge that.

    A low-water mark makes it do so. SO_RCVBUF would not pass `rmem_max`, usually 208 KiB.
    """
    with contextlib.suppress(OSError):
        for size in (_WIDE_BYTES, 1):
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
