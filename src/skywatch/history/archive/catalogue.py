"""The ledger that divides the logs into segments.

A segment's ranges are listed before anybody writes it. So any archiver can write it, and a second
attempt is the same work under the same name.
"""

import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable
from contextlib import aclosing
from typing import Final, Self

import msgspec

from skywatch.base.packing import pack, unpack
from skywatch.cluster import logs
from skywatch.storage.log import Ledger, Store
from skywatch.storage.log.search import bisect_log

FORMAT: Final = "segment/2"
_FIRST_FORMAT: Final = "segment/1"  # listed only once two machines held it


class Segment(msgspec.Struct, frozen=True):
    """What every log gained since the segment before."""

    number: int = 0  # of its entry in the catalogue
    name: str = ""  # of its folder
    time: float = 0.0  # when its listing began; its entries were committed by the next one's
    author: str = ""  # the archiver that listed it
    ends: dict[str, int] = {}  # by log: the last entry in this segment or an earlier one
    generation: int = 0  # of the shards to archive next; earlier ones are all listed
    needed: dict[str, int] = {}  # by log: where to read from, to go on from the last checkpoints
    anchor: bool = False  # those checkpoints are archived, so a replay can start from them
    anchors_before: bool = False  # it has the checkpoints that make the segment before an anchor
    anchored: float = 0.0  # the time of the newest anchor
    checkpoints: dict[str, list[int]] = {}  # by ledger: the entries in it, as most are left out
    through: float = 0.0  # the oldest tick in no segment yet was issued after this
    due: float = 0.0  # the next segment should be listed by then
    archived: int = 0  # the segments up to this one had been synced on two machines
    next_ids: dict[str, int] = {}  # by reception log: the id that follows `ends`, if it is known
    most_ticks: int = 0  # that would fill the next segment at this one's rate, if it is known
    earliest: float = -math.inf  # see `blocks`
    suspects: list[int] = []  # in the first format; now they are in the manifest

    def ranges(self, before: "Segment") -> dict[str, tuple[int, int]]:
        """For each log that gained entries, the first and the last."""
        firsts = {log: before.ends.get(log, 0) + 1 for log in self.ends}
        return {log: (firsts[log], end) for log, end in self.ends.items() if end >= firsts[log]}

    def is_independent_of(self, ends: dict[str, int]) -> bool:
        """Whether going on from its checkpoints needs none of these entries that are thinned."""
        thinned = ends.keys() - logs.NEVER_THINNED
        return all(self.needed.get(log, 0) > ends[log] for log in thinned)


def name_for(number: int, now: float) -> str:
    return f"{time.strftime('%Y-%m-%d', time.gmtime(now))}/{number:08d}"


def number_of(name: str) -> int:
    """In the first format, a random part follows the number."""
    return int(name.rpartition("/")[2].partition("-")[0])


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
        return decode_segment((await self._ledger.get(number)).data)

    async def newest(self) -> Segment:
        return await self.get(await self.count())

    async def follow(self, first: int) -> AsyncIterator[Segment]:
        async for entry in self._ledger.follow(first):
            yield decode_segment(entry.data)

    async def read(self, first: int, last: int) -> AsyncGenerator[Segment, None]:
        async for entry in self._ledger.read(first, last):
            yield decode_segment(entry.data)

    async def first_independent_of(self, segment: Segment, last: int) -> Segment | None:
        """The first anchor after which verdicts replay without this segment or an earlier one."""
        before = Segment()
        async with aclosing(self.read(segment.number, last)) as segments:
            async for later in segments:
                for each, is_anchor in ((before, later.anchors_before), (later, later.anchor)):
                    if is_anchor and each.number and each.is_independent_of(segment.ends):
                        return each
                before = later
        return None

    async def bisect(self, count: int, reached: Callable[[Segment], bool]) -> int:
        """The first number up to `count` from which `reached` holds, or else `count + 1`."""
        return await bisect_log(self._ledger.get, 1, count, lambda d: reached(decode_segment(d)))


def decode_segment(data: bytes) -> Segment:
    if not data.startswith(f"{_FIRST_FORMAT}\n".encode()):
        return unpack(FORMAT, data, Segment)
    old = unpack(_FIRST_FORMAT, data, Segment)
    return msgspec.structs.replace(old, through=old.time, due=old.time, archived=old.number)
