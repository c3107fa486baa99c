"""Lets a search for an old period pass over the later segments that have nothing so old.

Late data can be in any of them. So the catalogue's entries are taken in blocks, and each entry
notes the `earliest` time in any segment that has been archived since its block began.
"""

import asyncio
import math
from itertools import pairwise
from typing import Final

from skywatch.base.errors import SkywatchError
from skywatch.history.archive.catalogue import Catalogue, Segment
from skywatch.history.archive.manifest import OTHER_FRAMES
from skywatch.history.archive.sources import Sources

BLOCK: Final = 128
_PATIENCE_S: Final = 2.0
_AT_ONCE: Final = 32


async def earliest_after(
    before: Segment, archived: int, catalogue: Catalogue, sources: Sources
) -> float:
    """For the entry that follows. If a manifest is out of reach, the block may hold any time."""

    async def earliest_in(number: int) -> float:
        parts = (await sources.manifest(await catalogue.get(number))).parts
        timed = (part for part in parts if part.times or part.files.keys() & OTHER_FRAMES)
        return min((min(part.times_of_all or [-math.inf]) for part in timed), default=math.inf)

    times = [before.earliest if before.number % BLOCK else math.inf]
    try:
        async with asyncio.timeout(_PATIENCE_S):
            if times[0] > -math.inf:
                numbers = range(before.archived + 1, archived + 1)
                times += await asyncio.gather(*map(earliest_in, numbers))
    except (TimeoutError, SkywatchError):
        return -math.inf
    return min(times)


async def reaching_before(catalogue: Catalogue, time: float, first: int, last: int) -> list[range]:
    """Those of these archived segments that may hold something from before that time."""
    if time == math.inf:
        return [range(first, last + 1)]
    numbers, ends = range(first // BLOCK * BLOCK, await catalogue.count() + 1, BLOCK), []
    for start in range(0, len(numbers), _AT_ONCE):
        ends += await asyncio.gather(*map(catalogue.get, numbers[start : start + _AT_ONCE]))
    found = []
    for before, end in pairwise(ends):
        if end.earliest >= time and before.archived < last:
            found.append(range(first, before.archived + 1))
            first = max(first, before.archived + 1, end.archived + 1)
    return [*filter(None, [*found, range(first, last + 1)])]
