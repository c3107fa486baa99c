"""Turns sweeps of bytes into one batch a tick. It has no sockets and no clock."""

import math

import numpy as np
from prometheus_client import Counter

from skywatch.base.jit import Array
from skywatch.ingest.entry import join
from skywatch.ingest.sweep import Chunk, parse_chunks
from skywatch.intake.intake import Intake
from skywatch.intake.lag import LIVE_S
from skywatch.intake.records import BACKLOG, FRAME, HEARSAY, TICK_S, Batch

_STAMPS_PER_S = 1024.0  # server times are whole steps of this size, which store well
_SHORTEST_THAW_S, _LONGEST_THAW_S = 0.2, 5.0

FRAMES = Counter("skywatch_frames", "Frames of every kind read from feeders")


def tick_before(time: float) -> float:
    """The last whole multiple of TICK_S, as the same float on every node."""
    return math.floor(time / TICK_S) * TICK_S


class Cutter:
    def __init__(self, through: float) -> None:
        """Carry on from a log that is complete up to `through`."""
        self.intake = Intake()
        self.through = through
        self._sweeps: list[tuple[float, Array]] = []
        self._swept = math.inf
        self._thawed = self._thawing_until = -math.inf

    def add(self, chunks: list[Chunk], now: float, behind: bool) -> None:
        """Take a sweep that ended at `now`. `behind` says that it left bytes unread."""
        if now - self._swept > LIVE_S:
            self._thawed = now
        if now == self._thawed or (behind and self._swept <= self._thawing_until):
            self._thawing_until = min(now + _SHORTEST_THAW_S, self._thawed + _LONGEST_THAW_S)
        self._swept = now
        # A clock that went back must not put receptions behind the watermark, or out of order.
        latest = self._sweeps[-1][0] if self._sweeps else 0.0
        stamp = max(_stamp_after(max(now, self.through)), latest)
        frames = parse_chunks(chunks, stamp)
        self._sweeps.append((stamp, frames))
        FRAMES.inc(len(frames))

    def cut(self, now: float) -> Batch | None:
        """The batch up to the last tick, which `through` then names. None if no tick has passed."""
        if (through := tick_before(now)) <= self.through:
            return None
        due = [frames for stamp, frames in self._sweeps if stamp <= through]
        del self._sweeps[: len(due)]
        self.through = through
        frames = join(due) if due else np.zeros(0, FRAME)
        batch = self.intake.take(frames, through)
        if len(frames) and frames["server_time"][0] <= self._thawing_until:
            return self._as_backlog(batch)
        return batch

    def _as_backlog(self, batch: Batch) -> Batch:
        """After this node was frozen, what it reads may be old even if no clock shows that."""
        flags, lag_s = batch.receptions["flags"], batch.receptions["lag_s"]
        unsure = (flags & BACKLOG == 0) & (batch.receptions["server_time"] >= self._thawed)
        flags[unsure], lag_s[unsure] = flags[unsure] & HEARSAY | BACKLOG, 0.0
        self.intake.interrupted()
        return Batch(batch.receptions, batch.beats[:0])


def _stamp_after(time: float) -> float:
    return (math.floor(time * _STAMPS_PER_S) + 1) / _STAMPS_PER_S
