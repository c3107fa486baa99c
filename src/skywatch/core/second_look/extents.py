"""Remembers when a log's entries' copies of some aircraft were sent, so as to skip most next time.

A backlog may be anywhere in what was recorded since it was sent. Without this, the looks at a long
outage would each read all of that, twice. A feed's backlog comes in order, so the copies that
calibrate it lie with these.
"""

from typing import Final

import numpy as np

from skywatch.core.second_look.planning import Look

_BLOCK: Final = 10  # entries


class Extents:
    def __init__(self) -> None:
        self._blocks: dict[int, tuple[float, float, int]] = {}  # with a bit for each entry noted

    def note(self, number: int, earliest: float, latest: float) -> None:
        block, place = divmod(number, _BLOCK)
        since, until, noted = self._blocks.get(block, (earliest, latest, 0))
        self._blocks[block] = min(since, earliest), max(until, latest), noted | 1 << place

    def runs(self, first: int, last: int, look: Look) -> list[tuple[int, int]]:
        """The first and last of each run of these entries that the look may need."""
        blocks = range(first // _BLOCK, last // _BLOCK + 1)
        needed = [self._may_hold(block, look) for block in blocks]
        edges = _BLOCK * (blocks.start + np.flatnonzero(np.diff([False, *needed, False])))
        return [(max(a, first), min(b - 1, last)) for a, b in edges.reshape(-1, 2).tolist()]

    def _may_hold(self, block: int, look: Look) -> bool:
        since, until, noted = self._blocks.get(block, (0.0, 0.0, 0))
        return noted.bit_count() < _BLOCK or (since <= look.until and until > look.since)
