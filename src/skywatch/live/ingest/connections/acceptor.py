"""Accepts feeders' connections, and lets in those that name a registered receiver or hub."""

import asyncio
import contextlib
import ctypes
import errno
import os
import resource
import socket
import ssl
import struct
from collections.abc import Callable
from pathlib import Path
from typing import Final

from prometheus_client import Counter
from structlog.typing import FilteringBoundLogger

from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.greeting import (
    Greeter,
    RefusedError,
    split_proxy_header,
    why_unnamed,
)

HANDSHAKE_S: Final = 10.0
HANDSHAKE_BYTES: Final = 4096
MOST_HANDSHAKES: Final = 4096
"""A further one closes the oldest, so idle connections cannot keep feeders out."""

SPARE_FILES: Final = 256
"""Of the process's limit, kept for its disk and its log. Further feeders wait to be accepted."""

CLOSING_S: Final = 0.4
"""A closing port begins no connections, and looks this often for those that it had begun."""
LONGEST_CLOSING_S: Final = 10.0
"""Meanwhile the port cannot open again, and a port scanner never finishes what it begins."""

_TLS_RECORD_BYTES = 16 * 1024
_LOG_EVERY_S = 10.0
_SYN_RECV = "03"
_SO_ATTACH_FILTER = 26
_DROP_SYN = (  # in classic BPF: load the TCP flags, and drop the packet if SYN is among them
    (0x30, 0, 0, 13),
    (0x45, 0, 1, 0x02),
    (0x06, 0, 0, 0),
    (0x06, 0, 0, 0xFFFFFFFF),
)

REFUSED = Counter("skywatch_feeders_refused", "Feeders' connections refused", ["reason"])


class Acceptor:
    def __init__(
        self,
        greeter: Greeter,
        admit: Callable[[Connection], None],
        log: FilteringBoundLogger,
        *,
        proxy_protocol: bool = False,
        tls: Callable[[], ssl.SSLContext] | None = None,
    ) -> None:
        self._greeter, self._admit = greeter, admit
        self._make_tls = tls  # called at each opening, so that a renewed certificate is used
        self._log = log
        self._proxy_protocol = proxy_protocol
        self._handshakes: dict[asyncio.Task[None], socket.socket] = {}
        self._quiet_until: dict[str, float] = {}

    @property
    def greeting(self) -> int:
        """How many connections have yet to be admitted or refused."""
        return len(self._handshakes)

    async def serve(self, listener: socket.socket) -> None:
        """Accept until cancelled, then close the listener, so that connections are refused."""
        listener.setblocking(False)
        self._tls = self._make_tls() if self._make_tls else None
        loop = asyncio.get_running_loop()
        knocked = asyncio.Event()
        loop.add_reader(listener.fileno(), knocked.set)
        try:
            while await knocked.wait():
                knocked.clear()
                if not self._accept_waiting(listener, MOST_HANDSHAKES // 8):
                    loop.remove_reader(listener.fileno())
                    await asyncio.sleep(0.1)
                    loop.add_reader(listener.fileno(), knocked.set)
        finally:
            loop.remove_reader(listener.fileno())
            with listener:
                await self._accept_last(listener)

    async def _accept_last(self, listener: socket.socket) -> None:
        """Closing the listener would discard what the connections not yet accepted have sent.

        A feeder writes as soon as its own end is open, which on a full link is seconds before ours.
        """
        with contextlib.suppress(OSError):  # a kernel may forbid it
            ignore_new_connections(listener)
        for _ in range(round(LONGEST_CLOSING_S / CLOSING_S)):
            await asyncio.sleep(CLOSING_S)
            more = await asyncio.to_thread(
                _has_half_open, listener.family, listener.getsockname()[1]
            )
            if self._accept_waiting(listener, MOST_HANDSHAKES + 1) and not more:
                return

    def _accept_waiting(self, listener: socket.socket, most: int) -> bool:
        for _ in range(most):
            try:
                _require_spare_files(listener)
                connection, address = listener.accept()
            except BlockingIOError:
                break
            except OSError as error:  # most likely out of file descriptors
                self._refused(f"cannot accept: {error.strerror}", "")
                return False
            connection.setblocking(False)
            if self._tls:
                try:
                    connection = self._tls.wrap_socket(
                        connection, server_side=True, do_handshake_on_connect=False
                    )
                except OSError:  # it has already been reset
                    continue
            if len(self._handshakes) >= MOST_HANDSHAKES:
                with contextlib.suppress(OSError):
                    self._handshakes.pop(next(iter(self._handshakes))).shutdown(socket.SHUT_RD)
            task = asyncio.create_task(self._greet(connection, address[0]))
            self._handshakes[task] = connection
            task.add_done_callback(lambda done: self._handshakes.pop(done, None))
        return True

    async def _greet(self, link: socket.socket, peer: str) -> None:
        data, deadline = b"", asyncio.get_running_loop().time() + HANDSHAKE_S
        try:
            while self._proxy_protocol and not (header := split_proxy_header(data)):
                data += await _more(link, data, deadline)
            if self._proxy_protocol and header:
                peer, data = header[0] or peer, header[1]
            while not (connection := await self._greeter(link, data)):
                data += await _more(link, data, deadline)
        except (RefusedError, OSError) as error:
            link.close()
            if data:  # else it was a load balancer's health check
                reason = str(error) if isinstance(error, RefusedError) else why_unnamed(data)
                self._refused(reason, peer)
        else:
            self._admit(connection)

    def _refused(self, reason: str, peer: str) -> None:
        REFUSED.labels(reason).inc()
        now = asyncio.get_running_loop().time()
        if now >= self._quiet_until.get(reason, now):
            self._quiet_until[reason] = now + _LOG_EVERY_S
            self._log.warning("refused a feeder", reason=reason, peer=peer)


def _require_spare_files(listener: socket.socket) -> None:
    """A new file takes the lowest free number, so that number says how many are left."""
    os.close(lowest := os.dup(listener.fileno()))
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    if lowest >= limit - min(SPARE_FILES, limit // 4):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))


def _has_half_open(family: socket.AddressFamily, port: int) -> bool:
    """Whether the kernel has answered a SYN to this port, and has yet to hear back."""
    table = Path("/proc/self/net", "tcp6" if family == socket.AF_INET6 else "tcp")
    try:
        rows = (line.split(maxsplit=4) for line in table.read_text().splitlines())
    except OSError:  # most likely out of file descriptors, so none could be accepted either
        return False
    suffix = f":{port:04X}"
    return any(state == _SYN_RECV and local.endswith(suffix) for _, local, _, state, _ in rows)


def ignore_new_connections(listener: socket.socket) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in _DROP_SYN))
    program = struct.pack("HP", len(_DROP_SYN), ctypes.addressof(code))
    listener.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


async def _more(link: socket.socket, data: bytes, deadline: float) -> bytes:
    """Over TLS, reading also makes the handshake. What has come is read even after the deadline,
    since it may be this node that was late."""
    loop, readable = asyncio.get_running_loop(), asyncio.Event()
    while len(data) < HANDSHAKE_BYTES:
        try:
            if more := link.recv(_TLS_RECORD_BYTES):
                return more
            break
        except (BlockingIOError, ssl.SSLWantReadError):
            if loop.time() >= deadline:
                break
            readable.clear()
            loop.add_reader(link.fileno(), readable.set)
            try:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout_at(deadline):
                        await readable.wait()
            finally:
                loop.remove_reader(link.fileno())
    raise RefusedError(why_unnamed(data))
