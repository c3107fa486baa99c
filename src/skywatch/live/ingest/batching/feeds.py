"""Numbers the feeds: one for each receiver on each connection.

A receiver that reconnects gets an old feed back, and with it its clock and allowances. However fast
it dials, it has no more feeds than it may have connections.
"""

import secrets
from collections import defaultdict
from collections.abc import Iterable

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.intake import stamps
from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.sweep import CONNECTIONS_PER_SENDER

_FEED = np.dtype(
    [
        ("receiver", "i4"),
        ("eldest", "i4"),  # the first feed that this receiver had
        ("connection", "u2"),
        ("open", "?"),
        ("stamp", "u4"),
        ("opened", "f8"),
    ],
    align=True,
)


HubsByFeed = dict[int, str]
"""Which hub each receiver's connection came through, by `receiver << 16 | connection`."""


class Feeds:
    def __init__(self, ingest: int) -> None:
        self.table: Array = np.zeros(0, _FEED)
        self.hubs: HubsByFeed = {}
        self._ingest = ingest
        self._first_count = secrets.randbits(8)  # so that a restart is unlikely to repeat one
        self._counts: defaultdict[int, int] = defaultdict(int)
        self._by_receiver: defaultdict[int, list[int]] = defaultdict(list)
        self._holders: dict[int, Connection] = {}  # of the open feeds
        self._used = 0

    @property
    def receivers(self) -> Array:
        """By feed, open or not."""
        return np.asarray(self.table["receiver"][: self._used])

    def of(self, receiver: int) -> list[int]:
        return self._by_receiver.get(receiver, [])

    def open(self, receiver: int, connection: Connection, now: float) -> int:
        """Only at the limit does it take a feed from a connection that closed in the same sweep,
        since their last and first frames are then recorded as one connection's."""
        known = self._by_receiver[receiver]
        free = [each for each in known if each not in self._holders]
        if not free and len(known) >= CONNECTIONS_PER_SENDER:
            free = [each for each in known if self._holders[each].closed]
        feed = free[0] if free else self._used
        self._holders[feed] = connection
        if feed == self._used:
            known.append(feed)
            self._used += 1
        if feed == len(self.table):
            self.table = np.append(self.table, np.zeros(feed + 1, _FEED))
        self._counts[receiver] += 1
        count = self._first_count + self._counts[receiver]
        number = (self._ingest << 8 | count & 0xFF) & 0xFFFF
        self.table[feed] = receiver, known[0], number, True, stamps.FIRST, now
        self.hubs.pop(receiver << 16 | number, None)
        if isinstance(connection.sender, str):
            self.hubs[receiver << 16 | number] = connection.sender
        return feed

    def close(self, connection: Connection, receivers: Iterable[int]) -> None:
        for feed in map(connection.feeds.pop, list(receivers)):
            if self._holders.get(feed) is connection:
                del self._holders[feed]
                self.table["open"][feed] = False

    def all_open(self) -> tuple[Array, Array]:
        """The open feeds, and their receivers."""
        feeds = np.flatnonzero(self.table["open"])
        return feeds, self.table["receiver"][feeds]
