"""The ledger that lists the archive's segments. A segment is listed once two machines hold it."""

from collections.abc import AsyncIterator, Callable
from typing import Final, Self

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.cluster import logs
from skywatch.storage.log import Ledger, Store
from skywatch.storage.log.search import bisect_log

FORMAT: Final = "segment/1"


class Segment(msgspec.Struct, frozen=True):
    """What every log gained since the segment before."""

    number: int = 0  # of its entry in the catalogue
    name: str = ""  # of its folder
    time: float = 0.0  # every entry in it was committed by then
    author: str = ""
    ends: dict[str, int] = {}  # by log: the last entry in this segment or an earlier one
    generation: int = 0  # of the shards to archive next; earlier ones are all archived
    needed: dict[str, int] = {}  # by log: where to read from, to go on from the last checkpoints
    anchor: bool = False  # those checkpoints are archived, so a replay can start from them
    suspects: list[int] = []  # the aircraft with a verdict in it that belongs to an incident


class Catalogue:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger

    @classmethod
    async def open(cls, store: Store) -> Self:
        return cls(await store.ledger(logs.ARCHIVE))

    async def add(self, segment: Segment) -> None:
        """Raises Conflict if another archiver has listed a segment with this number."""
        await self._ledger.append(pack(FORMAT, segment), after=segment.number - 1)

    async def count(self, *, surely: bool = False) -> int:
        """Unless `surely`, which waits out elections, the newest may be left out."""
        return await (self._ledger.last() if surely else self._ledger.last_hint())

    async def get(self, number: int) -> Segment:
        """Number 0 is the empty segment before the first."""
        if not number:
            return Segment()
        return _decode((await self._ledger.get(number)).data)

    async def follow(self, first: int) -> AsyncIterator[Segment]:
        async for entry in self._ledger.follow(first):
            yield _decode(entry.data)

    async def bisect(self, count: int, reached: Callable[[Segment], bool]) -> int:
        """The first number up to `count` from which `reached` holds, or else `count + 1`."""
        return await bisect_log(self._ledger.get, 1, count, lambda data: reached(_decode(data)))


def _decode(data: bytes) -> Segment:
    return unpack(FORMAT, data, Segment)
