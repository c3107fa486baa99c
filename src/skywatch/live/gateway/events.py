"""Server-sent events, and the ids that let any gateway carry on a verdict stream."""

import re
from typing import Final, NamedTuple, TypeAlias

from skywatch.cluster.config import Layout
from skywatch.formats.steps import Position

Text: TypeAlias = bytes | memoryview

KINDS: Final = (b"verdicts", b"late", b"lost", b"no_fix", b"tracks")
"""The events that one tick can make, in the order in which they are sent."""
DATA_BYTES: Final = 56 << 10
"""An event's data is no longer, since many clients take no line or event of over 64 KiB."""
_LETTERS: Final = ("", "v", "l", "g", "n")  # by how many of those have been sent
_ID = re.compile(
    r"(\w+)\.(\d{1,6})((?:\.\d{1,15}[vlgn]?(?:_[1-9]\d{0,8})?)+)(?:~(\d{1,15}))?", re.ASCII
)
_CLUSTER_CHARACTERS = 4


def event_head(kind: bytes, event_id: bytes) -> bytes:
    """What comes before its data. A blank line ends it."""
    return b"event: %b\nid: %b\ndata: " % (kind, event_id)


def event(kind: bytes, event_id: bytes, data: bytes) -> bytes:
    return b"%b%b\n\n" % (event_head(kind, event_id), data)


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
