"""Turns sweeps of bytes into one batch a tick. It has no sockets and no clock."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from prometheus_client import Counter

from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.intake import Intake
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, FRAME, HEARSAY, TICK_S, YOUNG, Batch
from skywatch.live.ingest.sweep import Chunk, Stream, parse_chunks
from skywatch.live.relay.wire import Piece

_STAMPS_PER_S = 1024.0  # server times are whole steps of this size, which store well
_SHORTEST_THAW_S = 0.25
_THAW_SWEEPS = 50  # enough for any backlog, and an end to one that a flood keeps up
_YOUNG_S = 1.0
_OLDEST_S = 1e7

FRAMES = Counter("skywatch_frames", "Frames of every kind read from feeders")


class Cut(NamedTuple):
    through: float
    batch: Batch
    relayed: bytes
    thawing: bool = False


class _Sweep(NamedTuple):
    time: float
    frames: Array
    spooled: list[Array]  # frames that waited at a feeder; `id` is for how many ms, at least
    relayed: bytes


def tick_before(time: float) -> float:
    """The last whole multiple of TICK_S, as the same float on every node."""
    return math.floor(time / TICK_S) * TICK_S


class Cutter:
    def __init__(self, through: float, relayed: bytes = b"") -> None:
        """Carry on from a log's last entry."""
        self.intake = Intake()
        self.through = through
        self._connected: dict[int, float] = {}  # when, by receiver, while that is recent
        self._relayed = relayed
        self._spool_intake = Intake()  # so that old frames do not disturb a live stream's clock
        self._sweeps: list[_Sweep] = []
        self._swept = math.inf
        self._thawed = self._thawing_until = -math.inf
        self._thaw_sweeps, self._was_behind = 0, False

    def is_thawing(self, now: float) -> bool:
        """Whether a sweep would now find what came while this node was frozen."""
        return now - self._swept > LIVE_S or self._swept <= self._thawing_until

    def mark_young(self, receiver: int, now: float) -> None:
        """Flag what it sends in the next second."""
        self._connected[receiver] = now

    def add(
        self,
        now: float,
        chunks: list[Chunk],
        behind: bool,
        pieces: Sequence[tuple[int, Piece]] = (),
        relayed: bytes = b"",
    ) -> None:
        """Take a sweep that ended at `now`. `behind` says that it left bytes unread."""
        self._watch_for_thaw(now, bool(chunks), behind)
        # A clock that went back must not put receptions behind the watermark, or out of order.
        time = (math.floor(max(now, self.through) * _STAMPS_PER_S) + 1) / _STAMPS_PER_S
        time = max(time, self._sweeps[-1].time) if self._sweeps else time
        live = [(Stream(row), piece.data) for row, piece in pieces if piece.age_s <= LIVE_S]
        frames = parse_chunks([chunk for chunk in chunks if not chunk[0].replaced] + live, time)
        spooled = [_spooled(row, piece, time) for row, piece in pieces if piece.age_s > LIVE_S]
        spooled += [parse_chunks([chunk], time) for chunk in chunks if chunk[0].replaced]
        self._sweeps.append(_Sweep(time, frames, spooled, relayed))
        FRAMES.inc(len(frames) + sum(map(len, spooled)))

    def cut(self, now: float) -> Cut | None:
        """All up to the last tick. None if no tick has passed."""
        if (through := tick_before(now)) <= self.through:
            return None
        due = [sweep for sweep in self._sweeps if sweep.time <= through]
        del self._sweeps[: len(due)]
        self.through, self._relayed = through, due[-1].relayed if due else self._relayed
        batch = self.intake.take(join([sweep.frames for sweep in due], FRAME), through)
        if self._connected:
            young = np.isin(batch.receptions["receiver"], list(self._connected))
            batch.receptions["flags"][young] |= YOUNG
            self._connected = {
                row: at for row, at in self._connected.items() if at > now - _YOUNG_S
            }
        if thawing := (due[0].time if due else through) <= self._thawing_until:
            batch = self._after_thaw(batch)
        if spooled := [frames for sweep in due for frames in sweep.spooled]:
            old = self._spool_intake.take(join(spooled), through).receptions
            old["lag_s"], old["flags"] = old["id"] / 1000, old["flags"] & HEARSAY | BACKLOG
            receptions = join([old, batch.receptions])
            order = np.argsort(receptions["server_time"], kind="stable")
            batch = batch._replace(receptions=receptions.take(order))
        return Cut(through, batch, self._relayed, thawing)

    def _watch_for_thaw(self, now: float, has_read: bool, behind: bool) -> None:
        if now - self._swept > LIVE_S:
            self._thawed, self._thaw_sweeps = now, _THAW_SWEEPS
        unfinished = now == self._thawed or behind or self._was_behind
        if unfinished and self._thaw_sweeps and self.is_thawing(now):
            self._thawing_until = now + _SHORTEST_THAW_S
            self._thaw_sweeps -= has_read
        self._swept, self._was_behind = now, behind

    def _after_thaw(self, batch: Batch) -> Batch:
        """After this node was frozen, what it reads may be old even if no clock shows that."""
        receptions = batch.receptions
        receptions["flags"][receptions["server_time"] >= self._thawed] |= BACKLOG
        unproven = self.intake.are_new(receptions["receiver"], self._thawed)
        receptions["flags"][unproven] &= HEARSAY | BACKLOG  # its newest frames may be unread
        self.intake.interrupted()
        return batch._replace(uptimes=batch.uptimes[:0])


def _spooled(receiver: int, piece: Piece, time: float) -> Array:
    frames = parse_chunks([(Stream(receiver), piece.data)], time)
    frames["id"] = round(min(piece.age_s, _OLDEST_S) * 1000)
    return frames
