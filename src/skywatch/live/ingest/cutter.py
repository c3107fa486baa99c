"""Turns what a sweep has read into a batch. It uses no socket and no clock."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from typing import Final

import numpy as np
import prometheus_client

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.beast import SHORTEST_FRAME_BYTES, parse_into
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, FRAME, GPS_CLOCK, Batch
from skywatch.core.intake.spans import STEPS_PER_S
from skywatch.live.ingest.feeds import Feeds
from skywatch.live.ingest.sweep import Connection

MOST_STRANGERS: Final = 10_000
"""Unknown receivers that are listed for one hub."""

_STAMPS_PER_S = 1024.0  # server times are whole steps of this size, which store well
_CALM_SWEEPS = 3  # a thaw ends after this many have emptied the sockets
_LONGEST_THAW_S = 15.0  # or after this, since one flooding feeder's socket is never empty

FRAMES = prometheus_client.Counter("skywatch_frames", "Frames of every kind read from feeders")
UNKNOWN = prometheus_client.Counter(
    "skywatch_hub_frames_unknown", "Frames from receivers that their hub has not enrolled", ["hub"]
)

_CHUNK = np.dtype([("length", "i8"), ("feed", "i8"), ("time", "f8"), ("source", "i8")], align=True)


class Cutter:
    def __init__(self, ingest: int, row_behind: Callable[[str, int], int | None]) -> None:
        """`row_behind` gives the receiver that a hub means by a receiver id."""
        self.intake, self.feeds = Intake(), Feeds(ingest)
        self.strangers: defaultdict[str, Counter[int]] = defaultdict(Counter)  # frames, by hub
        self.garbled: list[Connection] = []  # those of the last cut that broke their protocol
        self._row_behind = row_behind
        self._time = self._thawed = -math.inf
        self._calm_sweeps = _CALM_SWEEPS
        self._frames: Array = np.zeros(0, FRAME)

    @property
    def is_thawing(self) -> bool:
        """The node was frozen, and the sockets may still hold what came meanwhile."""
        return self._calm_sweeps < _CALM_SWEEPS and self._time - self._thawed < _LONGEST_THAW_S

    def cut(self, connections: list[Connection], now: float, behind: bool) -> Batch:
        """Take a sweep that ended at `now`. `behind` says that it left bytes unread."""
        if now - self._time > LIVE_S and self._time > 0.0:
            self._thawed, self._calm_sweeps = now, 0
        self._time = max(math.ceil(now * _STAMPS_PER_S) / _STAMPS_PER_S, self._time)
        batch = self.intake.take(self._parse(connections), self._time)
        if self.is_thawing:
            batch = self._after_thaw(batch)
            self._calm_sweeps = 0 if behind else self._calm_sweeps + 1
        self._restamp(batch.receptions)
        batch.squitters["server_time"] = self._time
        batch.receptions["connection"] = self.feeds.table["connection"][
            batch.receptions["receiver"]
        ]
        for records in batch:
            records["receiver"] = self.feeds.table["receiver"][records["receiver"]]
        for connection in connections:
            if connection.closed:
                for feed in connection.feeds.values():
                    self.feeds.close(feed)
        return batch

    def _parse(self, connections: list[Connection]) -> Array:
        """The FRAMEs, each with its feed as `receiver`. Unfinished ones are left for next time."""
        plain = [each for each in connections if not each.relay]
        plain.sort(key=lambda each: isinstance(each.sender, int))  # hubs first
        parts = [each.unread for each in plain]
        rows = [(len(each.unread), self._own_feed(each), self._time, each.source) for each in plain]
        self.garbled = []
        for connection in connections:
            if connection.relay:
                self._unframe(connection, parts, rows)
        chunks, data = np.array(rows, _CHUNK), np.frombuffer(bytearray().join(parts), np.uint8)
        if (room := len(data) // SHORTEST_FRAME_BYTES + 1) > len(self._frames):
            self._frames = np.zeros(2 * room, FRAME)
        ends = np.zeros(len(chunks), np.int64)
        frames = self._frames[: _parse_chunks(data, chunks, self._frames, ends)]
        FRAMES.inc(len(frames))
        for connection, used in zip(plain, chunks["length"].tolist(), strict=False):
            connection.unread = connection.unread[used:]
        hubs = [each for each in plain if isinstance(each.sender, str)] if plain else []
        for index, hub in enumerate(hubs):
            hub.source = int(chunks[index]["source"])
            self._split(hub, frames[ends[index - 1] if index else 0 : ends[index]])
        return frames.compress(frames["receiver"] >= 0) if hubs else frames

    def _own_feed(self, connection: Connection, time: float | None = None) -> int:
        sender = connection.sender
        return -1 if isinstance(sender, str) else self._feed(connection, sender, time or self._time)

    def _feed(self, connection: Connection, receiver: int, time: float) -> int:
        if (feed := connection.feeds.get(receiver)) is None:
            feed = connection.feeds[receiver] = self.feeds.open(receiver)
            self.intake.reconnected(feed, time)
        return feed

    def _unframe(
        self, connection: Connection, parts: list[bytes], rows: list[tuple[int, int, float, int]]
    ) -> None:
        """A relay's frames are taken at the time that it got them, as if they had come then."""
        assert connection.relay
        try:
            pieces, connection.unread = connection.relay.pieces(connection.unread)
        except ConnectionError:
            pieces, connection.unread = [], b""
            self.garbled.append(connection)
        for piece in pieces:
            time = self._time - math.floor(piece.age_s * STEPS_PER_S) / STEPS_PER_S
            parts.append(piece.data)
            rows.append((len(piece.data), self._own_feed(connection, time), time, 0))
        if not connection.closed:
            self._own_feed(connection)

    def _split(self, hub: Connection, frames: Array) -> None:
        """Give each of a hub's frames the feed of the receiver whose id came before it."""
        name = str(hub.sender)
        sources, each, counts = np.unique(frames["id"], return_inverse=True, return_counts=True)
        feeds, strangers = np.full(len(sources), -1), self.strangers[name]
        for index, source in enumerate(sources.view(np.uint64).tolist()):
            if (receiver := self._row_behind(name, source)) is not None:
                feeds[index] = self._feed(hub, receiver, self._time)
                strangers.pop(source, None)
            elif source and (source in strangers or len(strangers) < MOST_STRANGERS):
                strangers[source] += int(counts[index])
        UNKNOWN.labels(name).inc(int(counts[(feeds < 0) & (sources != 0)].sum()))
        frames["receiver"] = feeds[each]

    def _after_thaw(self, batch: Batch) -> Batch:
        """What this node reads may be old, and only a clock that it knew before can tell."""
        receptions, flags = batch.receptions, batch.receptions["flags"]
        undated = self.intake.are_new(receptions["receiver"], self._thawed) | (flags & CLOCKED == 0)
        flags[undated] = flags[undated] & ~np.uint8(CLOCKED | GPS_CLOCK) | BACKLOG
        self.intake.interrupted()
        return batch._replace(uptimes=batch.uptimes[:0])

    def _restamp(self, receptions: Array) -> None:
        """The time for which a relay held a frame becomes part of its lag."""
        held_s = self._time - receptions["server_time"]
        if held_s.any():
            receptions["lag_s"] += held_s
            receptions["flags"][receptions["lag_s"] > LIVE_S] |= BACKLOG
            receptions["server_time"] = self._time


@kernel
def _parse_chunks(data: Array, chunks: Array, frames: Array, ends: Array) -> int:
    """Leaves in each chunk how many of its bytes were used, and its last receiver id."""
    start = count = 0
    for index, chunk in enumerate(chunks):
        own, start = data[start : start + chunk.length], start + chunk.length
        found, chunk.length, chunk.source = parse_into(own, frames[count:], chunk.source)
        for frame in frames[count : count + found]:
            frame.receiver, frame.server_time = chunk.feed, chunk.time
        ends[index] = count = count + found
    return count
