"""Parses all that a sweep has read into frames."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.intake.beast import SHORTEST_FRAME_BYTES, parse_into
from skywatch.core.intake.records import FRAME
from skywatch.live.ingest.connections.connection import Connection
from skywatch.live.ingest.connections.direct import Reads

_INTEGERS = ("start", "length", "feed", "source", "used", "first_frame", "end_frame")
_CHUNK = np.dtype([("time", "f8"), *((name, "i8") for name in _INTEGERS)], align=True)
"""Bytes from one connection. Parsing fills in the last three, and moves `source` on."""

_LEAST_ROOM = 1 << 16
_BYTES_AT_ONCE = 192 << 10  # so that their frames stay in the processor's cache for every pass


class Piece(NamedTuple):
    feed: int
    time: float
    data: bytes
    stream: Connection | None = None  # if its bytes go on in the next sweep


class Parser:
    """Uses its memory again, since fresh pages cost more than the parsing."""

    def __init__(self) -> None:
        self._room: Array = np.zeros(0, FRAME)
        self._count = 0
        self.frames_by_read: Array = np.zeros(0, np.int64)  # of the last `parse_reads`
        self.unfinished: dict[int, bytes] = {}  # the same: the frame that each such read ends in

    @property
    def frames(self) -> Array:
        return self._room[: self._count]

    def _begin(self, size: int) -> None:
        """Start again, with room for the frames in this many bytes."""
        needed = max(size // SHORTEST_FRAME_BYTES + 1, _LEAST_ROOM)
        if not needed <= len(self._room) <= 8 * needed:
            self._room = np.empty(2 * needed, FRAME)
        self._count = 0

    def parse_reads(self, reads: Reads, feeds: Array, time: float) -> Iterator[Array]:
        """Yields a few reads' frames at a time."""
        chunks = np.zeros(len(feeds), _CHUNK)
        chunks["start"], chunks["length"] = reads.starts, reads.sizes.clip(0)
        chunks["feed"], chunks["time"] = feeds, time
        firsts = np.flatnonzero(np.diff(reads.starts // _BYTES_AT_ONCE, prepend=-1)).tolist()
        self._begin(_BYTES_AT_ONCE + int(reads.sizes.max(initial=0)))
        for first, end in pairwise([*firsts, len(chunks)]):
            self._count = _parse_chunks(reads.data, chunks[first:end], self._room)
            yield self.frames
        cut = np.flatnonzero(chunks["used"] < chunks["length"]).tolist()
        self.unfinished = {index: reads.of(index)[chunks["used"][index] :] for index in cut}
        self.frames_by_read = chunks["end_frame"] - chunks["first_frame"]

    def parse_pieces(self, pieces: list[Piece]) -> Iterator[tuple[Connection, bytes, int, Array]]:
        """Yields each stream with its unfinished frame, its last receiver id, and its frames."""
        self._begin(sum(len(piece.data) for piece in pieces))
        if not pieces:
            return
        chunks = np.zeros(len(pieces), _CHUNK)
        chunks["feed"], chunks["time"], parts, streams = zip(*pieces, strict=True)
        chunks["length"] = list(map(len, parts))
        chunks["start"] = chunks["length"].cumsum() - chunks["length"]
        chunks["source"] = [stream.source if stream else 0 for stream in streams]
        data = np.frombuffer(bytearray().join(parts), np.uint8)
        self._count = _parse_chunks(data, chunks, self._room)
        for index, stream in enumerate(streams):
            if stream:
                *_, source, used, first, end = chunks[index].item()
                yield stream, parts[index][used:], source, self._room[first:end]


@kernel
def _parse_chunks(data: Array, chunks: Array, frames: Array) -> int:
    count = 0
    for chunk in chunks:
        own = data[chunk.start : chunk.start + chunk.length]
        found, chunk.used, chunk.source = parse_into(own, frames[count:], chunk.source)
        for frame in frames[count : count + found]:
            frame.receiver, frame.server_time = chunk.feed, chunk.time
        chunk.first_frame, chunk.end_frame, count = count, count + found, count + found
    return count
