"""Dates the frames of a feed that comes in long batches, and has no counter to date them by.

A feeder may send once a second, and a logger may round its times to seconds. Either way, frames
that were heard one after another get one server time, and an aircraft then seems to send faster
than a transponder can. But a batch keeps the order of hearing, and holds what was heard since the
batch before. So its frames are spread evenly over that time.
"""

import numpy as np

from skywatch.base.jit import Record, inner

APART_S = 0.02  # frames that come closer than this are of one batch
_LONG_S = 0.6  # a shorter batch holds two messages of one aircraft too seldom to matter
_SLOWER, _QUICKER = 1.2, 0.6  # so `usual_s` follows the lower quartile of the gaps
_LEAST_FRAMES, _MEMORY = 1.5, 8.0

BATCH = np.dtype(
    [
        ("began", "f8"),  # server times of the latest batch's first frame and its last
        ("ended", "f8"),
        ("gap_s", "f4"),  # before it
        ("usual_s", "f4"),  # between batches; 0 until there have been two
        ("usual_frames", "f4"),
        ("frames", "i4"),
    ],
    align=True,
)


@inner
def note_frame(batch: Record, time: float) -> int:
    """Returns its place in its batch, from 1."""
    gap_s = time - batch.ended
    if gap_s > APART_S or time - batch.began > _LONG_S:
        if batch.frames:
            usual_s = batch.usual_s or gap_s
            batch.usual_s = max(min(gap_s, _SLOWER * usual_s), _QUICKER * usual_s, APART_S)
            batch.usual_frames += (batch.frames - batch.usual_frames) / _MEMORY
        batch.began, batch.gap_s, batch.frames = time, max(gap_s, 0.0), 0
    batch.ended, batch.frames = max(batch.ended, time), batch.frames + 1
    return int(batch.frames)


@inner
def period_s(batch: Record) -> float:
    """Between the feed's long batches, or 0. A quiet feed's lone frames are not batches."""
    batched = batch.usual_s > _LONG_S and batch.usual_frames > _LEAST_FRAMES
    return float(batch.usual_s) if batched else 0.0


@inner
def frame_gap_s(batch: Record) -> float:
    """The mean time between the hearings of the latest long batch, or 0."""
    return float(min(batch.gap_s, period_s(batch)) / max(batch.frames, batch.usual_frames))


@inner
def is_overdue_first(batch: Record, due: float) -> bool:
    """A feed that stalls as it connects has no usual pace yet, by which to tell a burst."""
    return bool(not batch.usual_s and batch.began > due and batch.frames > _LEAST_FRAMES)


@inner
def lag_of(batch: Record, place: int, time: float) -> float:
    """About how long a frame of the latest batch waited for the rest of it."""
    if time < batch.began:
        return 0.0
    return float(min(batch.gap_s, period_s(batch)) * (batch.frames - place) / batch.frames)
