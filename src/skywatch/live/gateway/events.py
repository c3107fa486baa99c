"""Server-sent events, and the ids that let any gateway carry on a verdict stream."""

import re

from skywatch.cluster.config import Layout
from skywatch.live.delivery.shards import Position

HEARTBEAT_S = 0.25
"""A second is promised. The rest is for lost packets, which TCP takes 0.2 s each to resend."""
_ID = re.compile(r"(\w+)\.(\d{1,6})((?:\.\d{1,15}v?)+)", re.ASCII)
_CLUSTER_CHARACTERS = 4


def event(kind: bytes, event_id: bytes, data: bytes) -> bytes:
    return b"event: %b\nid: %b\ndata: %b\n\n" % (kind, event_id, data)


class Place:
    """How much of each shard's log a client has been sent. As an id: `3f9a.0.812.809v.811`.

    A tick can make two events, `verdicts` and then `lost`, and the connection can break between
    them. `v` marks a shard whose next tick has given its verdicts already.
    """

    def __init__(self, layout: Layout, position: Position) -> None:
        self._cluster = layout.cluster_id[:_CLUSTER_CHARACTERS]
        self.position = position
        self.verdicts_sent: set[int] = set()

    @classmethod
    def parse(cls, layout: Layout, event_id: str) -> "Place | None":
        """None unless the id is one that this cluster could have given."""
        if not (match := _ID.fullmatch(event_id)):
            return None
        generation, shards = int(match[2]), match[3].split(".")[1:]
        place = cls(layout, Position(generation, [int(each.rstrip("v")) for each in shards]))
        place.verdicts_sent = {shard for shard, each in enumerate(shards) if each.endswith("v")}
        known = layout.shard_counts[generation : generation + 1] == [len(shards)]
        return place if known and match[1] == place._cluster else None

    def id(self) -> bytes:
        shards = [*map(str, self.position.numbers)]
        for shard in self.verdicts_sent:
            shards[shard] += "v"
        return f"{self._cluster}.{self.position.generation}.{'.'.join(shards)}".encode()
