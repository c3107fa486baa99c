"""A feeder's connection, and what one sweep of them all has read."""

import fcntl
import socket
import struct
import termios
from dataclasses import dataclass, field
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.live.ingest.connections.direct import Reads
from skywatch.live.ingest.connections.reduction import Copies
from skywatch.live.ingest.connections.relays import Relay

PROBE_S: Final = 4
"""A quiet feeder's kernel is probed this often. Its answers tell an idle path from a cut one."""
DEAD_S: Final = 2 * PROBE_S + 1
"""One that answers nothing for this long is no longer waited for."""

_GIVE_UP_MS = 20 * 60_000  # with no answer. A feeder's kernel resends for about 15 minutes.
_SO_MEMINFO = 55  # its first number is the memory that received packets take
_SINCE_MS = struct.Struct("52xII")  # `tcpi_last_data_recv` and `tcpi_last_ack_recv`
_TRAFFIC = struct.Struct("44xI4xI72xQ")  # `tcpi_last_data_sent` and `_recv`, `tcpi_bytes_received`


@dataclass(slots=True, eq=False)
class Connection:
    socket: socket.socket  # non-blocking
    sender: int | str  # a receiver's row, or a hub's id
    relay: Relay | None = None  # if it speaks the protocol of `skywatch feed`
    unread: bytes = b""  # taken from the socket, and not yet parsed
    early: list[tuple[float, bytes]] = field(default_factory=list)  # before that, with their times
    uuid: str = field(default="", repr=False)  # that it named itself with
    waited_s: float = 0.0  # from when the kernel took it until that was read
    source: int = 0  # the receiver id that a hub last gave
    behind: dict[int, int] = field(default_factory=dict)  # a hub's receivers so far, by that id
    copies: Copies = field(default_factory=Copies)  # that a hub forwards
    feeds: dict[int, int] = field(default_factory=dict)  # by receiver; see batching/feeds.py
    feed: int = -1  # the one of those that is the sender's own
    spent: float = 0.0  # its token bucket of bytes, as the sweep at which that was or will be empty
    owed: int = 0  # a hub's bytes of the last cut that have yet to be charged to that
    owed_for_strangers: int = 0  # the rest of those bytes, which cost less
    sent_away: bool = False
    closed: bool = False
    revoked: bool = False  # so what it has left unread is recorded, and not judged
    is_stale: bool = False  # what it has left unread is of unknown age

    @property
    def is_hub(self) -> bool:
        return isinstance(self.sender, str)

    @property
    def is_plain(self) -> bool:
        """One receiver's Beast."""
        return not self.relay and isinstance(self.sender, int)

    @property
    def quiet_s(self) -> float:
        """Since bytes last reached the kernel, whether or not they have been read."""
        return self._since_ms()[0] / 1000

    @property
    def unheard_s(self) -> float:
        """Since bytes did, or the answer to a probe."""
        return min(self._since_ms()) / 1000

    @property
    def bytes_per_s(self) -> float:
        """Until it fell quiet, if nothing has been sent to it."""
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TRAFFIC.size)
        age_ms, quiet_ms, received = _TRAFFIC.unpack(info)
        return float(1000 * received / max(age_ms - quiet_ms, 1000))

    @property
    def has_hole(self) -> bool:
        """Whether the kernel holds bytes that it cannot hand over until earlier ones come."""
        try:
            holds_some = self.socket.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO) > 0
        except OSError:  # a sandbox's kernel may not say
            return False
        return holds_some and not any(fcntl.ioctl(self.socket, termios.FIONREAD, bytes(4)))

    def probe_every(self, seconds: int) -> None:
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _GIVE_UP_MS)
        for option in (socket.TCP_KEEPINTVL, socket.TCP_KEEPIDLE):
            self.socket.setsockopt(socket.IPPROTO_TCP, option, seconds)

    def _since_ms(self) -> tuple[int, ...]:
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _SINCE_MS.size)
        return _SINCE_MS.unpack(info)


def age_of(link: socket.socket) -> float:
    """Seconds since the kernel took it, if nothing has been sent to it. Otherwise fewer."""
    info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TRAFFIC.size)
    return float(_TRAFFIC.unpack(info)[0] / 1000)


class Sweep(NamedTuple):
    changed: list[Connection]  # those that have opened or closed, or have more in `unread`
    behind: bool = False  # it left some bytes in the sockets
    plain: Array = np.zeros(0, object)  # of Connections
    reads: Reads = Reads(np.zeros(0, np.uint8), np.zeros(0, np.int64), np.zeros(0, np.int64))
    """For each plain connection, the bytes that are not in `unread`: usually all of them."""
    feeds: Array = np.zeros(0, np.int64)  # of each, as it was before the sweep
    receivers: Array = np.zeros(0, np.int64)
    unfinished: Array = np.zeros(0, bool)  # to be set for each that is left with `unread` bytes
