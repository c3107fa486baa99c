"""Server-sent events, and the ids that let any gateway carry on a verdict stream."""

import re
from typing import TypeAlias

import numpy as np

from skywatch.cluster.config import Layout
from skywatch.formats.steps import Position
from skywatch.live.gateway.framing import LETTERS, NUMBER, head_bytes, write_id

Text: TypeAlias = bytes | memoryview

_ID = re.compile(
    r"(\w+)\.(\d{1,6})((?:\.\d{1,15}[vlgn]?(?:_[1-9]\d{0,8})?)+)(?:~(\d{1,15}))?", re.ASCII
)
_CLUSTER_CHARACTERS = 4


def event(kind: bytes, event_id: bytes, data: bytes) -> bytes:
    return b"event: %b\nid: %b\ndata: %b\n\n" % (kind, event_id, data)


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
        self.since = since  # ticks that were issued before this are passed over
        self.move_to(position)

    @classmethod
    def parse(cls, layout: Layout, event_id: str) -> "Place | None":
        """None unless the id is one that this cluster could have given."""
        if not (match := _ID.fullmatch(event_id)):
            return None
        generation, shards = int(match[2]), re.findall(r"(\d+)([vlgn]?)(?:_(\d+))?", match[3])
        position = Position(generation, [int(number) for number, *_ in shards])
        place = cls(layout, position, int(match[4] or 0) / 1000)
        for shard, (_, letter, items) in enumerate(shards):
            place.sent[1:, shard] = LETTERS.index(letter), int(items or 0)
        known = layout.shard_counts[generation : generation + 1] == [len(shards)]
        return place if known and match[1] == place._cluster else None

    @property
    def numbers(self) -> list[int]:
        """By shard, the last entry that has been sent whole."""
        numbers: list[int] = self.sent[NUMBER].tolist()
        return numbers

    def has_begun(self, shard: int) -> bool:
        """Whether a part of its next tick has been sent."""
        return bool(self.sent[1:, shard].any())

    def move_to(self, position: Position) -> None:
        self.generation, shards = position.generation, len(position.numbers)
        self.prefix = f"{self._cluster}.{self.generation}".encode()
        self.sent = np.array([position.numbers, [0] * shards, [0] * shards], np.int64)
        self._id = np.empty(head_bytes(shards), np.uint8)

    def advance(self, shard: int, number: int) -> None:
        """Everything up to that entry has been sent."""
        if number > self.sent[NUMBER, shard]:
            self.sent[:, shard] = number, 0, 0

    def id(self) -> bytes:
        return self._id[: write_id(self._id, self.prefix, self.sent, self.since)].tobytes()
