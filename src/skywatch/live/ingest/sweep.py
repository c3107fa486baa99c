"""Reads all feeders' sockets in one sweep a tick, and parses what they sent in one call.

An event loop would wake for every flush of every feeder. Between sweeps, the kernel's socket
buffers hold the bytes instead, and TCP slows any feeder that sends more than a sweep takes.
"""

import contextlib
import select
import socket
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.beast import SHORTEST_FRAME_BYTES, parse_into
from skywatch.core.intake.records import FRAME

MOST_READ_BYTES: Final = 32 * 1024
"""A connection earns this each sweep: 320 KiB a second, five times what a radio can decode."""
SAVED_SWEEPS: Final = 128
"""How many sweeps' earnings it can save, so that a backlog is read at once."""
SWEEP_BYTES: Final = 8 * 1024 * 1024
"""Shared out equally among those that have more than a first read takes."""
CONNECTIONS_PER_RECEIVER: Final = 4
"""A further one closes the oldest, which is usually a dead connection that nobody closed."""

_READ_BYTES = 8 * 1024
_TCP_INFO = struct.Struct("B51xI44xI")  # three fields of Linux's struct tcp_info
_FIN_WAIT1 = 4


@dataclass(slots=True, eq=False)
class Stream:
    """One connection's Beast bytes."""

    receiver: int
    tail: bytes = b""  # read but not yet parsed
    spent: float = 0.0  # the sweep up to which its earnings are used
    sent_away: bool = False
    resent: int = 0  # TCP's retransmissions before it was last sent away
    replaced: bool = False  # its feeder has dialled again since, so what still comes is old


Chunk = tuple[Stream, bytes]


class Feeders:
    """The connections that have named themselves."""

    def __init__(self) -> None:
        self.behind = False  # the last sweep left some bytes unread
        self.calm_sweeps = 0  # since one was behind, or a feeder was sent away
        self._sweeps = 0
        self._poller = select.epoll()
        self._open: dict[int, tuple[socket.socket, Stream]] = {}
        self._by_receiver: defaultdict[int, list[int]] = defaultdict(list)
        self._read: defaultdict[Stream, list[bytes]] = defaultdict(list)  # for the next sweep

    def __len__(self) -> int:
        return len(self._open)

    def has(self, receiver: int) -> bool:
        return bool(self._by_receiver.get(receiver))

    @property
    def receivers(self) -> set[int]:
        return {receiver for receiver, files in self._by_receiver.items() if files}

    def add(self, connection: socket.socket, receiver: int, received: bytes) -> None:
        """Take over a non-blocking socket, and the bytes that came along with its UUID."""
        files = self._by_receiver[receiver]
        if len(files) == CONNECTIONS_PER_RECEIVER:
            self._close(files[0])
        for _, earlier in map(self._open.__getitem__, files):
            earlier.replaced = earlier.sent_away
        stream = Stream(receiver, spent=self._sweeps)
        files.append(connection.fileno())
        self._open[connection.fileno()] = connection, stream
        self._poller.register(connection, select.EPOLLIN)
        self._read[stream].append(received)

    def sweep(self) -> list[Chunk]:
        """What has arrived since the last sweep, as at most one chunk for each stream."""
        self._sweeps += 1
        self.behind, room = False, SWEEP_BYTES
        files = [file for file, _ in self._poller.poll(0, len(self._open) + 1)]
        while files and room > 0:
            sizes = [self._take(file) for file in files]
            room -= sum(sizes)
            full = (file for file, size in zip(files, sizes, strict=True) if size == _READ_BYTES)
            files = [file for file in full if self._can_afford_more(self._open[file][1])]
        self.behind |= bool(files)
        self.calm_sweeps = 0 if self.behind else self.calm_sweeps + 1
        read, self._read = self._read, defaultdict(list)
        return [(stream, b"".join(pieces)) for stream, pieces in read.items()]

    def _take(self, file: int) -> int:
        connection, stream = self._open[file]
        try:
            data = connection.recv(_READ_BYTES)
        except BlockingIOError:
            return 0
        except OSError:
            data = b""
        if data:
            self._read[stream].append(data)
        else:
            self._close(file)
        return len(data)

    def _can_afford_more(self, stream: Stream) -> bool:
        stream.spent = max(stream.spent, self._sweeps - SAVED_SWEEPS)
        stream.spent += _READ_BYTES / MOST_READ_BYTES
        self.behind |= stream.spent >= self._sweeps
        return stream.spent < self._sweeps

    def send_away(self, receivers: Iterable[int]) -> int:
        """Tell their feeders to go elsewhere, and read on. Returns how many are newly told."""
        self.calm_sweeps = told = 0
        for receiver in receivers:
            for file in self._by_receiver[receiver]:
                connection, stream = self._open[file]
                told += not stream.sent_away
                stream.sent_away, stream.resent = True, _tcp_info(connection).resent
                with contextlib.suppress(OSError):
                    connection.shutdown(socket.SHUT_WR)
        return told

    def count_unanswered(self) -> int:
        return sum(not self._has_answered(file) for file in self._open)

    def reset_writers(self, within_s: float) -> None:
        """Those that answered and have just written, so that no write crosses the reset."""
        for file, _ in self._poller.poll(0, len(self._open) + 1):
            quiet_ms = _tcp_info(self._open[file][0]).quiet_ms
            if quiet_ms <= 1000 * within_s and self._has_answered(file):
                self._reset(file)

    def _has_answered(self, file: int) -> bool:
        """Whether it acknowledged being sent away before TCP had to say so again."""
        connection, stream = self._open[file]
        info = _tcp_info(connection)
        return info.state != _FIN_WAIT1 and info.resent == stream.resent

    def close(self, which: Callable[[int], bool] = lambda _receiver: True) -> None:
        """The next sweep gives what they had sent."""
        for file, (_, stream) in list(self._open.items()):
            if which(stream.receiver):
                self._reset(file)

    def _reset(self, file: int) -> None:
        """After a plain close the feeder's next write would succeed, and be lost."""
        connection, stream = self._open[file]
        with contextlib.suppress(OSError):
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            size = connection.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF)
            self._read[stream].append(connection.recv(size))
        self._close(file)

    def _close(self, file: int) -> None:
        connection, stream = self._open.pop(file)
        self._by_receiver[stream.receiver].remove(file)
        self._poller.unregister(file)
        connection.close()


class _TcpInfo(NamedTuple):
    state: int
    quiet_ms: int  # since data last came
    resent: int


def _tcp_info(connection: socket.socket) -> _TcpInfo:
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
    return _TcpInfo(*_TCP_INFO.unpack(info))


def parse_chunks(chunks: list[Chunk], server_time: float) -> Array:
    """The FRAMEs in the chunks. Each stream keeps its unfinished frame for next time."""
    pieces = [stream.tail + data for stream, data in chunks]
    sizes = np.fromiter(map(len, pieces), np.int64, len(pieces))
    receivers = np.array([stream.receiver for stream, _ in chunks], np.int32)
    data = np.frombuffer(bytearray().join(pieces), np.uint8)
    frames = np.zeros(len(data) // SHORTEST_FRAME_BYTES + 1, FRAME)
    count = _parse_pieces(data, sizes, receivers, server_time, frames)
    for (stream, _), piece, used in zip(chunks, pieces, sizes.tolist(), strict=True):
        stream.tail = piece[used:]
    return frames[:count]


@kernel
def _parse_pieces(data: Array, sizes: Array, receivers: Array, time: float, frames: Array) -> int:
    """Replaces each piece's size with the number of its bytes that were used."""
    start = count = 0
    for piece, size in enumerate(sizes):
        found, sizes[piece] = parse_into(data[start : start + size], frames[count:])
        for frame in frames[count : count + found]:
            frame.receiver, frame.server_time = receivers[piece], time
        start, count = start + size, count + found
    return count
