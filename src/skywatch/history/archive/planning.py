"""Decides where the next segment ends.

A segment takes each shard's next ticks, and the receptions and model versions that those used. So
a verdict is never archived ahead of what replays it, which retention relies on.
"""

import asyncio
import math
from typing import Final, NamedTuple

from skywatch.cluster import logs
from skywatch.cluster.config import Layout
from skywatch.cluster.logs import Shard
from skywatch.formats.receptions import decode_header
from skywatch.formats.tick import Progress, decode_progress
from skywatch.history.archive.catalogue import Segment, name_for
from skywatch.history.archive.facts import Facts
from skywatch.history.archive.trimming import needed_by, shards_of
from skywatch.history.models.versions import decode_stamp
from skywatch.storage.log.search import bisect_numbers

MOST_RECEPTIONS: Final = 20_000_000
MOST_TICKS: Final = 6000
"""Of one shard in one segment. A backlog is archived a piece at a time, and trimmed as it goes."""
ANCHOR_S: Final = 600.0
"""From one archived checkpoint to the next, which is how far a replay may have to run."""

_WORTH_A_SEGMENT: Final = 1.5e6  # receptions times seconds, so 50,000 in 30 s
_LONGEST_S: Final = 90.0  # that even one reception waits to be listed
_DUE_S: Final = (120.0, 3600.0)
_DUE_GROWTH: Final = 4  # times the last segment's span, so that a stall under load soon shows
_PLANNING_S: Final = 10.0  # a tick may be issued so long after `now`, while the logs are asked
_FILLED: Final = 0.9  # so that a guess seldom overflows
_MOST_ALERT_STEPS: Final = 20_000


class _Reach(NamedTuple):
    """A possible end for a segment."""

    ends: dict[str, int]
    progress: list[Progress | None]  # of each shard there, unless its log is empty
    next_ids: dict[str, int]
    receptions: int
    most_ticks: int  # that would fill a segment at this rate


class Planner:
    """Plans one segment. Raises Trimmed if other archivers have gone on meanwhile."""

    def __init__(self, facts: Facts, layout: Layout, before: Segment) -> None:
        self._facts, self._layout, self._before = facts, layout, before
        self.filled_s = math.inf  # how long the traffic that it planned took to fill a segment
        self._cut_at = math.inf  # the earliest `issued` at which a shard's ticks are cut short
        self._shards = shards_of(layout, before.generation)

    async def plan(self, now: float, author: str, archived: int) -> Segment | None:
        """None if there is too little to be worth a segment's files yet."""
        before, shards = self._before, self._shards
        most = min(before.most_ticks or MOST_TICKS, MOST_TICKS)
        *lasts, alerts = await asyncio.gather(
            *(self._last(shard.log, most + 1) for shard in shards),
            self._last(logs.ALERTS, _MOST_ALERT_STEPS),
        )
        reach = await self._bounded(lasts, most, now)
        unfinished = self._cut_at < math.inf
        sealed = all(progress and progress.successors for progress in reach.progress)
        waited_s = now - before.through
        worth_it = reach.receptions >= (
            _WORTH_A_SEGMENT / max(waited_s, 1) if waited_s < _LONGEST_S else 1
        )
        if not (unfinished or sealed or worth_it or not before.time <= now < before.due):
            return None
        needed, model_ends = await asyncio.gather(
            needed_by(self._facts, self._layout, shards, reach.progress), self._model_ends(reach)
        )
        anchor = bool(needed) and now >= before.anchored + ANCHOR_S
        # Or the first verdicts after a stop would replay from up to ten minutes before it.
        anchors_before = now >= before.time + ANCHOR_S and all(
            shard.checkpoints in before.needed for shard in shards
        )
        checkpoints = await self._checkpoints(reach, anchor, anchors_before)
        ends = reach.ends | model_ends | {logs.ALERTS: alerts}
        through = min(now, self._cut_at)
        span_s = through - before.through if before.number else 0.0
        if reach.receptions and span_s > 0:
            self.filled_s = span_s * MOST_RECEPTIONS / reach.receptions
        return Segment(
            number=before.number + 1,
            name=name_for(before.number + 1, now),
            time=max(now, before.time),
            author=author,
            ends=ends | {name: numbers[-1] for name, numbers in checkpoints.items()},
            generation=before.generation + sealed,
            needed=needed or before.needed,
            anchor=anchor,
            anchors_before=anchors_before,
            anchored=now if anchor else before.anchored,
            checkpoints=checkpoints,
            through=through,
            due=through + min(max(_DUE_GROWTH * span_s, _DUE_S[0]), _DUE_S[1]),
            archived=archived,
            next_ids=reach.next_ids,
            most_ticks=reach.most_ticks,
        )

    async def _bounded(self, lasts: list[int], most: int, now: float) -> _Reach:
        """As far as fits. Each try reads a large entry of every log, so the first is a guess."""
        starts = [self._end(shard.log) for shard in self._shards]
        ticks = [min(last - start, most) for start, last in zip(starts, lasts, strict=True)]
        while True:
            reach = await self._reach(ticks := await self._levelled(ticks, lasts, now))
            if reach.receptions <= MOST_RECEPTIONS or max(ticks) <= 1:
                return reach
            ticks = [min(count, reach.most_ticks) for count in ticks]

    async def _levelled(self, ticks: list[int], lasts: list[int], now: float) -> list[int]:
        """No shard goes on much past the time at which another is cut short.

        A late shard has fewer ticks, so by their number it would run ahead, and take the input of
        all with it. A verdict that is filed apart from its receptions takes ten times the room.
        A shard whose clock is ahead is left alone, or no log could be trimmed until its time came.
        """

        async def issued(name: str, count: int) -> float:
            progress = await self._progress(name, self._end(name) + count) if count else None
            return progress.issued if progress else -math.inf

        async def cut(name: str, count: int, time: float) -> int:
            async def is_after(count: int) -> bool:
                return await issued(name, count) > self._cut_at + self._layout.tick_s

            is_ahead = time <= now + _PLANNING_S and await is_after(count)
            return await bisect_numbers(1, count, is_after) - 1 if is_ahead else count

        names = [shard.log for shard in self._shards]
        times = await asyncio.gather(*map(issued, names, ticks))
        ends = zip(names, ticks, lasts, times, strict=True)
        short = (time for name, count, last, time in ends if 0 < count < last - self._end(name))
        self._cut_at = min(short, default=math.inf)
        return await asyncio.gather(*map(cut, names, ticks, times))

    async def _reach(self, ticks: list[int]) -> _Reach:
        """With this many more ticks of each shard."""
        pairs = zip(self._shards, ticks, strict=True)
        ends = {shard.log: self._end(shard.log) + count for shard, count in pairs}
        reached = await asyncio.gather(*(self._progress(*place) for place in ends.items()))
        heard: dict[str, int] = {}
        for progress in filter(None, reached):
            for ingest, read in progress.consumed.items():
                name = logs.reception_log(ingest)
                heard[name] = max(read.number, heard.get(name, self._end(name)))
        grown = {name: end for name, end in heard.items() if end > self._end(name)}
        spans = await asyncio.gather(*(self._ids(*place) for place in grown.items()))
        next_ids = self._before.next_ids | {n: s.stop for n, s in zip(grown, spans, strict=True)}
        count = sum(map(len, spans))
        most_ticks = max(int(_FILLED * MOST_RECEPTIONS * max(ticks) / count), 1) if count else 0
        return _Reach(self._before.ends | ends | heard, reached, next_ids, count, most_ticks)

    async def _ids(self, name: str, end: int) -> range:
        if (first := self._before.next_ids.get(name)) is None:
            first = (await self._facts.of(decode_header, name, self._end(name) + 1)).first_id
        last = await self._facts.of(decode_header, name, end)
        return range(first, last.first_id + last.count)

    async def _model_ends(self, reach: _Reach) -> dict[str, int]:
        calibration = max((each.calibration for each in reach.progress if each), default=0)
        if calibration <= self._end(logs.CALIBRATION):
            return {}
        stamp = await self._facts.of(decode_stamp, logs.CALIBRATION, calibration)
        return {logs.CALIBRATION: calibration, logs.CELLS: max(stamp.cells, self._end(logs.CELLS))}

    async def _checkpoints(
        self, reach: _Reach, anchor: bool, anchors_before: bool
    ) -> dict[str, list[int]]:
        """Those that make an anchor, and any that a replay could not run up to."""

        async def kept(shard: Shard, progress: Progress | None) -> tuple[str, list[int]]:
            numbers = {progress.checkpoint.number} if anchor and progress else set()
            numbers |= {self._before.needed[shard.checkpoints]} if anchors_before else set()
            while progress:
                bookmark = progress.checkpoint
                numbers |= {bookmark.number} if bookmark.fresh else set()
                if bookmark.tick <= self._end(shard.log):
                    break  # earlier ones were named by earlier ticks
                progress = await self._progress(shard.log, bookmark.tick)
            return shard.checkpoints, sorted(n for n in numbers if n > self._end(shard.checkpoints))

        found = await asyncio.gather(*map(kept, self._shards, reach.progress))
        return {name: numbers for name, numbers in found if numbers}

    async def _progress(self, name: str, number: int) -> Progress | None:
        return await self._facts.of(decode_progress, name, number) if number else None

    async def _last(self, name: str, most: int) -> int:
        """The log's last entry, or the one that is that many into the segment."""
        log, end = await self._facts.store.log(name), self._end(name)
        return max(await log.reached(end + most), end)

    def _end(self, name: str) -> int:
        return self._before.ends.get(name, 0)
