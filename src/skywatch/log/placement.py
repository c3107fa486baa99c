"""Keeping a log's lane leaders apart from each other and from its writer.

Then no one machine's death leaves the log waiting for an election. Safety never depends on this.
"""

import asyncio
from collections.abc import Sequence
from itertools import product
from typing import Any, Final, NamedTuple, Self

from skywatch.log.jetstream import call
from skywatch.log.links import Links
from skywatch.log.writer import Writer

_SECOND_LOOK_S: Final = 0.15
_BEHIND_RECORDS: Final = 10  # a replica of a busy lane is always a record or two behind
_SILENT_NS: Final = 2_500_000_000  # a replica answers a heartbeat every second


class Group(NamedTuple):
    """A lane's replicas, as its leader sees them."""

    leader: str
    current: list[str]  # the followers that have caught up
    behind: list[str]

    @classmethod
    def of(cls, info: dict[str, Any] | None) -> Self | None:
        cluster = (info or {}).get("cluster", {})
        if not cluster.get("leader"):
            return None
        group = cls(cluster["leader"], [], [])
        for peer in cluster.get("replicas", []):
            # A silence of 0 means either never heard or heard this very moment.
            silent_ns, lag = peer.get("active", 0), peer.get("lag", 0)
            heard = silent_ns < _SILENT_NS and not peer.get("offline")
            close = peer.get("current") or (silent_ns and 0 < lag <= _BEHIND_RECORDS)
            (group.current if heard and close else group.behind).append(peer["name"])
        return group


async def group_of(links: Links, lane: str) -> Group | None:
    """None if the lane has no leader."""
    group = Group.of(await call(links, f"STREAM.INFO.{lane}"))
    if group and group.behind:  # often only for a moment
        await asyncio.sleep(_SECOND_LOOK_S)
        return Group.of(await call(links, f"STREAM.INFO.{lane}"))
    return group


def next_move(groups: Sequence[Group], machine: str) -> tuple[int, str] | None:
    """Which lane to move, and where, for a writer on `machine`. None if no move would help."""

    def cost(leaders: tuple[str, ...]) -> tuple[int, int, int]:
        # Leaders together stall the log if that machine dies. One beside the writer stalls only a
        # takeover, and with two machines left, one more death ends the majority anyway.
        moves = sum(new != group.leader for new, group in zip(leaders, groups, strict=True))
        return -len(set(leaders)), leaders.count(machine), moves

    best = min(product(*([group.leader, *group.current] for group in groups)), key=cost)
    moves = ((lane, new) for lane, new in enumerate(best) if new != groups[lane].leader)
    return next(moves, None)


async def improve(links: Links, writer: Writer, machine: str) -> bool:
    """Move at most one leader. True if the leaders were found in their places."""
    lanes = list(writer.lanes)
    groups = [group for lane in lanes if (group := await group_of(links, lane.name))]
    if len(groups) < len(lanes):
        return False
    if not (move := next_move(groups, machine)):
        return True
    lane, leader = lanes[move[0]], move[1]
    head = await lane.find(None)
    if head and head.record.epoch > writer.epoch:
        writer.fenced = True  # an idle writer would not find out, and would undo its heir's moves
    elif head:
        writer.prefer(lanes[move[0] - 1])
        request = {"placement": {"preferred": leader}}
        await call(links, f"STREAM.LEADER.STEPDOWN.{lane.name}", request)
    return False
