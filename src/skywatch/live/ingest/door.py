"""Accepts feeders' connections, and lets in those that name a registered receiver."""

import asyncio
import contextlib
import ctypes
import ipaddress
import socket
import struct
from collections.abc import Callable
from typing import Final

from prometheus_client import Counter
from structlog.typing import FilteringBoundLogger

from skywatch.core.intake.beast import find_uuid

HANDSHAKE_S: Final = 10.0
HANDSHAKE_BYTES: Final = 4096
MOST_HANDSHAKES: Final = 4096
"""A further one closes the oldest, so idle connections cannot keep feeders out."""

CLOSING_S: Final = 0.4
"""A round trip, in which connections that were begun are made and no others are."""

UNKNOWN_UUID: Final = "unknown or revoked UUID"

_PROXY_V2 = b"\r\n\r\n\x00\r\nQUIT\n"
_LOG_EVERY_S = 10.0
_SO_ATTACH_FILTER = 26
_DROP_SYN = (  # in classic BPF: load the TCP flags, and drop the packet if SYN is among them
    (0x30, 0, 0, 13),
    (0x45, 0, 1, 0x02),
    (0x06, 0, 0, 0),
    (0x06, 0, 0, 0xFFFFFFFF),
)

REFUSED = Counter("skywatch_feeders_refused", "Feeders' connections refused", ["reason"])


class _RefusedError(Exception):
    """The message is a metric's label, so it is one of a few fixed phrases."""


class Door:
    def __init__(
        self,
        row_of: Callable[[str], int | None],
        admit: Callable[[socket.socket, int, bytes], None],
        log: FilteringBoundLogger,
        *,
        proxy_protocol: bool = False,
    ) -> None:
        self._row_of = row_of
        self._admit = admit
        self._log = log
        self._proxy_protocol = proxy_protocol
        self._handshakes: dict[asyncio.Task[None], socket.socket] = {}
        self._quiet_until: dict[str, float] = {}

    @property
    def is_greeting(self) -> bool:
        return bool(self._handshakes)

    async def serve(self, listener: socket.socket) -> None:
        """Accept until cancelled, then close the listener, so that connections are refused."""
        listener.setblocking(False)
        loop = asyncio.get_running_loop()
        knocked = asyncio.Event()
        loop.add_reader(listener.fileno(), knocked.set)
        try:
            while await knocked.wait():
                knocked.clear()
                if not self._accept_waiting(listener, MOST_HANDSHAKES // 8):
                    await asyncio.sleep(0.1)
        finally:
            loop.remove_reader(listener.fileno())
            with listener:  # closing discards what any connection not yet accepted has sent
                with contextlib.suppress(OSError):  # a kernel may forbid it
                    ignore_new_connections(listener)
                await asyncio.sleep(CLOSING_S)
                self._accept_waiting(listener, MOST_HANDSHAKES)

    def _accept_waiting(self, listener: socket.socket, most: int) -> bool:
        for _ in range(most):
            try:
                connection, address = listener.accept()
            except BlockingIOError:
                break
            except OSError as error:  # most likely out of file descriptors
                self._refused(f"cannot accept: {error.strerror}", "")
                return False
            connection.setblocking(False)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            if len(self._handshakes) >= MOST_HANDSHAKES:
                oldest = next(iter(self._handshakes))
                self._handshakes.pop(oldest).shutdown(socket.SHUT_RD)
            task = asyncio.create_task(self._greet(connection, address[0]))
            self._handshakes[task] = connection
            task.add_done_callback(lambda done: self._handshakes.pop(done, None))
        return True

    async def _greet(self, connection: socket.socket, peer: str) -> None:
        data = b""
        try:
            async with asyncio.timeout(HANDSHAKE_S):
                while self._proxy_protocol and not (header := split_proxy_header(data)):
                    data += await _more(connection, data)
                if self._proxy_protocol and header:
                    peer, data = header[0] or peer, header[1]
                while not (named := find_uuid(data)):
                    data += await _more(connection, data)
            if (receiver := self._row_of(named[0])) is None:
                raise _RefusedError(UNKNOWN_UUID)
        except (_RefusedError, OSError) as error:
            connection.close()
            if data:  # else it was a load balancer's health check
                self._refused(str(error) if isinstance(error, _RefusedError) else _why(data), peer)
        else:
            self._admit(connection, receiver, named[1])

    def _refused(self, reason: str, peer: str) -> None:
        REFUSED.labels(reason).inc()
        now = asyncio.get_running_loop().time()
        if now >= self._quiet_until.get(reason, now):
            self._quiet_until[reason] = now + _LOG_EVERY_S
            self._log.warning("refused a feeder", reason=reason, peer=peer)


def ignore_new_connections(listener: socket.socket) -> None:
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *op) for op in _DROP_SYN))
    program = struct.pack("HP", len(_DROP_SYN), ctypes.addressof(code))
    listener.setsockopt(socket.SOL_SOCKET, _SO_ATTACH_FILTER, program)


async def _more(connection: socket.socket, data: bytes) -> bytes:
    room = HANDSHAKE_BYTES - len(data)
    if room <= 0 or not (more := await asyncio.get_running_loop().sock_recv(connection, room)):
        raise _RefusedError(_why(data))
    return more


def _why(data: bytes) -> str:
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
        raise _RefusedError("no PROXY header")
    line, ended, rest = data.partition(b"\r\n")
    words = line.decode("latin-1").split()
    return (words[2] if len(words) > 2 else None, rest) if ended else None
