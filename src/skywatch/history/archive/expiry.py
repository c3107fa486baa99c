"""When a segment is past the retention."""

from typing import Final

from skywatch.cluster.node import Node
from skywatch.history.archive.backlog import Backlog
from skywatch.history.archive.catalogue import Catalogue, Segment

_DAY_S: Final = 86_400.0
LONGEST_STOP_S: Final = 7 * _DAY_S
"""A longer one ages nothing, as it cannot be told from a start with clocks that are far ahead."""


async def expired_by(
    node: Node, catalogue: Catalogue, backlog: Backlog, number: int
) -> Segment | None:
    """The anchor from which all verdicts within the retention replay, without this segment."""
    if (days := node.registry.settings.retention_days) is None:
        return None
    segment, since = await catalogue.get(number), (now := node.now()) - days * _DAY_S
    if segment.time >= since:
        return None
    anchor = await catalogue.first_independent_of(segment, backlog.archived)
    if not anchor or anchor.time >= since:
        return None
    stopped_s = await _long_stops_s(catalogue, anchor, now, node.registry.retention_set)
    return anchor if anchor.time + stopped_s < since else None


async def _long_stops_s(catalogue: Catalogue, first: Segment, now: float, vouched: float) -> float:
    """A cluster that runs lists a segment every hour. Time before `vouched` is not doubted."""

    def gap_s(start: float, end: float) -> float:
        seconds = end - max(start, vouched)
        return seconds if seconds > LONGEST_STOP_S else 0.0

    async def between(a: Segment, b: Segment) -> float:
        if b.number - a.number <= 1 or not gap_s(a.time, b.time):
            return gap_s(a.time, b.time)
        middle = await catalogue.get((a.number + b.number) // 2)
        return await between(a, middle) + await between(middle, b)

    newest = await catalogue.get(max(await catalogue.count(), first.number))
    return await between(first, newest) + gap_s(newest.time, now)
