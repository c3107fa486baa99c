"""Keeps the frames of hubs' strangers while no majority can say whether they have been listed."""

from collections import defaultdict
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.live.ingest.connections import Connection

MOST_FRAMES: Final = 1_000_000


class Doubted:
    def __init__(self) -> None:
        self.registry_is_current = True
        self._by_hub: defaultdict[Connection, list[Array]] = defaultdict(list)
        self._room = MOST_FRAMES

    def keep(self, hub: Connection, frames: Array) -> None:
        """Those of these FRAMEs that have an id, but no feed."""
        if not self.registry_is_current:
            rows = np.flatnonzero((frames["receiver"] < 0) & (frames["id"] != 0))[: self._room]
            if len(rows):
                self._by_hub[hub].append(frames.take(rows))
                self._room -= len(rows)

    def release(self) -> dict[Connection, Array]:
        """Once the doubt is over, as if each hub had left them unread on a closed connection."""
        if not self.registry_is_current:
            return {}
        released = {
            Connection(hub.socket, hub.sender, closed=True, is_stale=True): join(parts)
            for hub, parts in self._by_hub.items()
        }
        self._by_hub.clear()
        self._room = MOST_FRAMES
        return released
