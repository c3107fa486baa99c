"""Server-sent events, and the ids that let any gateway carry on a verdict stream."""

import re
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from skywatch.cluster.config import Layout
from skywatch.formats.steps import Position

KINDS: Final = (b"verdicts", b"late", b"lost", b"no_fix", b"tracks")
"""The events that one tick can make, in the order in which they are sent."""
DATA_BYTES: Final = 56 << 10
"""An event's data is no longer, since many clients take no line or event of over 64 KiB."""
_LETTERS: Final = ("", "v", "l", "g", "n")  # by how many of those have been sent
_ID = re.compile(
    r"(\w+)\.(\d{1,6})((?:\.\d{1,15}[vlgn]?(?:_[1-9]\d{0,8})?)+)(?:~(\d{1,15}))?", re.ASCII
)
_CLUSTER_CHARACTERS = 4


def event(kind: bytes, event_id: bytes, *data: bytes) -> bytes:
    """The data may be in pieces, which are then copied only once."""
    return b"".join([b"event: %b\nid: %b\ndata: " % (kind, event_id), *data, b"\n\n"])


def pieces(text: bytes, skip: int, most_bytes: int) -> Iterator[tuple[bytes, int]]:
    """Cuts up the items of a JSON array without its brackets, after the first `skip` of them.

    With each piece comes the number of items up to its end, or 0 with the last. The items are
    addresses or flat objects, and no text in them holds a brace.
    """
    between, start, count = b"," + text[:1], 0, skip
    for _ in range(skip):
        if not (start := text.find(between, start) + 1):
            return
    while len(text) - start > most_bytes:
        end = text.rfind(between, start, start + most_bytes)
        if end < 0 and (end := text.find(between, start)) < 0:
            break
        count += _count_items(piece := text[start:end])
        yield piece, count
        start = end + 1
    yield text[start:], 0


def _count_items(piece: bytes) -> int:
    """NumPy counts ten times as fast as `bytes.count`."""
    openings = int(np.count_nonzero(np.frombuffer(piece, np.uint8) == piece[0]))
    return openings // 2 if piece.startswith(b'"') else openings


class Begun(NamedTuple):
    """How much of a tick has been sent."""

    kinds: int = 0
    items: int = 0  # of the next kind


class Place:
    """How much of each shard's log a client has been sent. As an id: `3f9a.0.812.809v.811`.

    The connection can break between the events of one tick. `v` marks a shard whose next tick has
    given its `verdicts` already, `l` one that has given its `late` too, `g` its `lost` as well,
    and `n` all but its `tracks`. In `809v_70` the first 70 of the next kind have been sent too.

    A new stream starts from now, which its gateway may not have got to yet. Until it has, the id
    ends in `~` and that time in milliseconds.
    """

    def __init__(self, layout: Layout, position: Position, since: float = 0.0) -> None:
        self._cluster = layout.cluster_id[:_CLUSTER_CHARACTERS]
        self.position = position
        self.since = since  # ticks that were issued before this are passed over
        self.begun: dict[int, Begun] = {}  # the next tick, by shard

    @classmethod
    def parse(cls, layout: Layout, event_id: str) -> "Place | None":
        """None unless the id is one that this cluster could have given."""
        if not (match := _ID.fullmatch(event_id)):
            return None
        generation, shards = int(match[2]), re.findall(r"(\d+)([vlgn]?)(?:_(\d+))?", match[3])
        position = Position(generation, [int(number) for number, *_ in shards])
        place = cls(layout, position, int(match[4] or 0) / 1000)
        for shard, (_, letter, items) in enumerate(shards):
            if letter or items:
                place.begun[shard] = Begun(_LETTERS.index(letter), int(items or 0))
        known = layout.shard_counts[generation : generation + 1] == [len(shards)]
        return place if known and match[1] == place._cluster else None

    def advance(self, shard: int, number: int) -> None:
        """Everything up to that entry has been sent."""
        if number > self.position.numbers[shard]:
            self.position.numbers[shard] = number
            self.begun.pop(shard, None)

    def id(self) -> bytes:
        shards = [*map(str, self.position.numbers)]
        for shard, (kinds, items) in self.begun.items():
            shards[shard] += _LETTERS[kinds] + (f"_{items}" if items else "")
        since = f"~{round(self.since * 1000)}" if self.since else ""
        return f"{self._cluster}.{self.position.generation}.{'.'.join(shards)}{since}".encode()
