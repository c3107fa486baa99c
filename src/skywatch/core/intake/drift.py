"""Recognises a counter that is out by a quarter or less, yet far more than any crystal.

Arrival times from such counters put an aircraft kilometres from where it is. Their offset from the
server's clock slides, but so does a good counter's while its line's queue grows or drains. The
difference is that a wrong rate slides in one straight line for the whole of the counter's life.
A queue may do that too, and then only `cadence` tells them apart.

So that life is kept as a few blocks, each with its lowest offset. When they run out, neighbours are
merged and blocks become twice as long. The longer a counter has kept time, the less a queue counts.
"""

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake.cadence import shows_queue

_FIRST_BLOCK_S, _BLOCK_FRAMES = 1.0, 6  # both
_FEWEST_BLOCKS, _MOST_BLOCKS = 6, 16
_CRYSTAL, _STEEPEST = 500e-6, 0.25  # a steeper slide is a stall, or is for rate.py to find
_BATCHING_S = 0.25  # a feeder's flushes beat against the server's reads, and that slides too
_STRAIGHT, _BENT = 0.08, 0.16  # how far a block may be off the line, as a share of the whole slide
_USUAL_QUEUE_S, _LONG_QUEUE_S = 0.6, 2.0

_BLOCK = np.dtype([("offset", "f8"), ("time", "f8")], align=True)
"""The frame with the lowest offset."""

DRIFT = np.dtype(
    [
        ("opened", "f8"),  # when the current block did
        ("current", _BLOCK),
        ("frames", "i4"),  # in it
        ("count", "u1"),  # of closed blocks
        ("doublings", "u1"),
        ("wrong", "?"),
        ("closed", _BLOCK, _MOST_BLOCKS),
    ],
    align=True,
)


@inner
def note_offset(drift: Record, cadence: Record, offset: float, time: float, excused: bool) -> None:
    """A counter that is `excused` by a queue is not newly found wrong."""
    block_s = _FIRST_BLOCK_S * (1 << drift.doublings)
    if time - drift.opened >= block_s and drift.frames >= _BLOCK_FRAMES:
        may_be_wrong = drift.wrong or not excused
        _close_block(drift, cadence)
        drift.wrong &= may_be_wrong
    if not drift.frames:
        drift.opened = time
    if not drift.frames or offset < drift.current.offset:
        drift.current.offset, drift.current.time = offset, time
    drift.frames = min(drift.frames + 1, _BLOCK_FRAMES)


@inner
def doubt(drift: Record) -> None:
    """The counter may be another one now."""
    drift.wrong = False
    drift.frames = drift.count = drift.doublings = 0


@inner
def _close_block(drift: Record, cadence: Record) -> None:
    closed = drift.closed
    closed[drift.count] = drift.current
    drift.count, drift.frames = drift.count + 1, 0
    if drift.count >= _FEWEST_BLOCKS:
        drift.wrong = _slides_straight(drift, cadence, _BENT if drift.wrong else _STRAIGHT)
    if drift.count == _MOST_BLOCKS:
        drift.count, drift.doublings = _MOST_BLOCKS // 2, drift.doublings + 1
        for place in range(drift.count):
            one, other = closed[2 * place], closed[2 * place + 1]
            closed[place] = one if one.offset < other.offset else other


@inner
def _slides_straight(drift: Record, cadence: Record, leeway: float) -> bool:
    first, last = drift.closed[0], drift.closed[drift.count - 1]
    slid_s = last.offset - first.offset
    slope, off_s = slid_s / (last.time - first.time), 0.0
    for block in drift.closed[: drift.count]:
        off_s = max(off_s, abs(block.offset - first.offset - slope * (block.time - first.time)))
    sliding = abs(slid_s) > _BATCHING_S and _CRYSTAL < abs(slope) < _STEEPEST
    # Few queues are seconds long. So the further it has slid, the less exact the line need be,
    # and a wrong counter is found in the end on a line that queues too.
    allowed_s = leeway * abs(slid_s)
    bend_s = min(allowed_s * max(abs(slid_s) / _USUAL_QUEUE_S - 1.0, 0.0), _LONG_QUEUE_S)
    return bool(sliding and off_s < allowed_s + bend_s and not shows_queue(cadence, slope))
