"""A feeder's connection, and what one sweep of them all has read."""

import socket
import struct
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from skywatch.live.ingest.direct import Reads
from skywatch.live.ingest.relays import Relay

_LAST_DATA_MS = struct.Struct("52xI")  # `tcpi_last_data_recv`


@dataclass(slots=True, eq=False)
class Connection:
    socket: socket.socket  # non-blocking
    sender: int | str  # a receiver's row, or a hub's id
    relay: Relay | None = None  # if it speaks the protocol of `skywatch feed`
    unread: bytes = b""  # taken from the socket, and not yet parsed
    uuid: str = field(default="", repr=False)  # that it named itself with
    source: int = 0  # the receiver id that a hub last gave
    feeds: dict[int, int] = field(default_factory=dict)  # by receiver; see feeds.py
    feed: int = -1  # the one of those that is the sender's own
    spent: float = 0.0  # its token bucket of bytes, as the sweep at which that was or will be empty
    owed: int = 0  # a hub's bytes of the last cut that have yet to be charged to that
    sent_away: bool = False
    closed: bool = False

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
        info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_MS.size)
        return float(_LAST_DATA_MS.unpack(info)[0] / 1000)


class Sweep(NamedTuple):
    changed: list[Connection]  # those that have opened or closed, or have more in `unread`
    behind: bool = False  # it left some bytes in the sockets
    plain: tuple[Connection, ...] = ()
    reads: Reads = Reads(np.zeros(0, np.uint8), np.zeros(0, np.int64), np.zeros(0, np.int64))
    """For each plain connection, the bytes that are not in `unread`: usually all of them."""
