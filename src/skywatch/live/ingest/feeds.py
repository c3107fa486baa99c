"""Numbers the feeds: one for each receiver on each connection.

A receiver that reconnects gets its old feed back, and with it its clock, allowance and quarantine.
"""

import secrets
from collections import defaultdict

import numpy as np

from skywatch.base.jit import Array

_FEED = np.dtype([("receiver", "i4"), ("connection", "u2"), ("open", "?")], align=True)


class Feeds:
    def __init__(self, ingest: int) -> None:
        self.table: Array = np.zeros(0, _FEED)
        self._ingest = ingest
        self._first_count = secrets.randbits(8)  # so that a restart is unlikely to repeat one
        self._counts: defaultdict[int, int] = defaultdict(int)
        self._by_receiver: defaultdict[int, list[int]] = defaultdict(list)
        self._used = 0

    def open(self, receiver: int) -> int:
        known = self._by_receiver[receiver]
        feed = next((each for each in known if not self.table["open"][each]), self._used)
        if feed == self._used:
            known.append(feed)
            self._used += 1
        if feed == len(self.table):
            self.table = np.append(self.table, np.zeros(feed + 1, _FEED))
        self._counts[receiver] += 1
        count = self._first_count + self._counts[receiver]
        self.table[feed] = receiver, (self._ingest << 8 | count & 0xFF) & 0xFFFF, True
        return feed

    def close(self, feed: int) -> None:
        self.table["open"][feed] = False

    def all_open(self) -> tuple[Array, Array]:
        """The open feeds, and their receivers."""
        feeds = np.flatnonzero(self.table["open"])
        return feeds, self.table["receiver"][feeds]
