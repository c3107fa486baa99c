"""Divides what aircraft are owed into looks."""

import math
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from skywatch.base.jit import Array
from skywatch.core.engine.backlogs import Taken

LEAD_S: Final = 30
"""Of traffic before the disturbance, from which clocks and tracks are learned."""
TAIL_S: Final = 5
LONGEST_LOOK_S: Final = 150
"""A longer disturbance takes several looks."""
_OTHERS_S: Final = 30.0  # for the backlogs of the feeds that only teach


class Look(NamedTuple):
    since: int  # Unix seconds, with the lead and the tail
    until: int
    aircraft: frozenset[int]
    came_by: float = math.inf  # what was recorded later is not read, however long it has waited

    def taken(self, aircraft: Iterable[int]) -> Taken:
        """What it covers of these aircraft's OWED spans."""
        return Taken(self.since + LEAD_S, self.until - TAIL_S, tuple(sorted(aircraft)))


def plan(owed: Array) -> Iterator[Look]:
    """The looks that cover these OWED spans, oldest first."""
    start = -math.inf
    while len(owed := owed.compress(owed["until"] > start)):
        start = math.floor(max(start, owed["since"].min()))
        due = owed.compress(owed["since"] < start + LONGEST_LOOK_S)
        end = min(math.ceil(due["until"].max()), start + LONGEST_LOOK_S)
        aircraft, came_by = frozenset(due["aircraft"].tolist()), due["at"].max() + _OTHERS_S
        yield Look(start - LEAD_S, end + TAIL_S, aircraft, came_by)
        start = end
