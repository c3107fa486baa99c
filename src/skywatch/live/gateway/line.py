"""The connection that a stream is written to, and how far behind its client is."""

import asyncio
import contextlib
import fcntl
import math
import socket
import sys
import termios
from collections import deque
from collections.abc import Sequence
from typing import Final

from aiohttp import HttpVersion11, web
from prometheus_client import Counter

from skywatch.live.gateway.events import Text

MAX_BLOCKED_S = 60.0
"""A client that takes nothing for this long is cut off. It loses nothing if it resumes."""
_FRAMING_BYTES: Final = 40  # a chunk's and a TLS record's, at most
_TCP_THIN_LINEAR_TIMEOUTS: Final = 16
PADDED_BYTES_S: Final = 5500
"""A second stock nginx passes on only full buffers of 4 KiB. This fills one in two heartbeats."""

_BYTES = Counter("skywatch_stream_bytes", "Bytes sent on streams")


class Line:
    def __init__(self, request: web.Request) -> None:
        """Its response's head must have been sent."""
        self._transport, self._protocol = request.transport, request.protocol
        self._drain, self._is_chunked = request.writer.drain, request.version >= HttpVersion11
        self._socket = self._transport and self._transport.get_extra_info("socket")
        self._loop = asyncio.get_running_loop()
        self._clock = self._loop.time
        self._writes: deque[tuple[float, int]] = deque()  # when, and the bytes written by its end
        self._written, self._blocked_s = 0, 0.0
        # A stock nginx asks in HTTP/1.0, and nothing shows whether another is behind it.
        self._is_padded = not self._is_chunked and request.headers.get("Skywatch-Padding") != "off"
        self._sent_at = -math.inf
        # TCP doubles its wait with each loss in a row, so three would silence a stream for 1.4 s.
        self._set(_TCP_THIN_LINEAR_TIMEOUTS, 1)
        # A thin stream never fills our buffers, so only the kernel can tell that it is not read.
        self._set(socket.TCP_USER_TIMEOUT, round(1000 * MAX_BLOCKED_S))

    async def send(self, parts: Sequence[Text]) -> None:
        """Whole events. They are framed here, since aiohttp would copy them once more for that."""
        if not (size := sum(map(len, parts))):
            return
        if not self._transport or self._transport.is_closing():
            raise ConnectionResetError
        if self._is_chunked:
            parts = b"%x\r\n" % size, *parts, b"\r\n"
        elif self._is_padded:
            parts = *parts, (padding := self._padding(size))
            size += len(padding)
        _BYTES.inc(size)
        self._written += size + _FRAMING_BYTES
        self._writes.append((began := self._clock(), self._written))
        self._transport.write(b"".join(parts))
        if self._protocol.writing_paused:
            cutting_off = self._loop.call_later(MAX_BLOCKED_S, self._transport.abort)
            try:
                await self._drain()
            finally:
                cutting_off.cancel()
        self._blocked_s = self._clock() - began

    def behind_s(self, harmless_s: float) -> float:
        """How long what is written waits: buffers here can hold many seconds of a stream.

        It is overstated by up to `harmless_s`, which spares most polls a system call.
        """
        now, writes = self._clock(), self._writes
        if writes and now - writes[0][0] > harmless_s:
            taken = self._written - self._queued_bytes()
            while writes and writes[0][1] <= taken:
                writes.popleft()
        return max(now - writes[0][0] if writes else 0.0, self._blocked_s)

    def _padding(self, size: int) -> bytes:
        """An unknown field, which clients ignore. A comment would pass for a sign of life."""
        before, self._sent_at = self._sent_at, self._clock()
        lacking = round(PADDED_BYTES_S * min(self._sent_at - before, 1.0)) - size
        return b"padding: ".ljust(lacking, b".") + b"\n\n" if lacking > 0 else b""

    def _queued_bytes(self) -> int:
        """Those that the other end has not acknowledged."""
        if self._transport and self._socket:
            with contextlib.suppress(OSError, ValueError):  # closed already
                unacknowledged = fcntl.ioctl(self._socket.fileno(), termios.TIOCOUTQ, bytes(4))
                unsent = self._transport.get_write_buffer_size()
                return unsent + int.from_bytes(unacknowledged, sys.byteorder)
        return 0

    def _set(self, option: int, value: int) -> None:
        if self._socket:
            with contextlib.suppress(OSError):  # closed already, or a sandbox's kernel
                self._socket.setsockopt(socket.IPPROTO_TCP, option, value)
