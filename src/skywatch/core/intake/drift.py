"""Recognises a counter that is out by a few percent or less, yet far more than any crystal.

Arrival times from such counters put an aircraft kilometres from where it is. The lowest offset in
each block of a few seconds then moves the same way every time. It must move by more than batching
explains, which takes 14 s at 3% and 77 s at 0.4%. A counter that has kept time for half a
minute is not doubted again until it jumps, since a queue that grows looks the same.
"""

import numpy as np

from skywatch.base.jit import Record, inner

_BLOCK_S, _BLOCK_FRAMES = 2.0, 16  # both
_LONGEST_BLOCK_S = 15.0
_CRYSTAL, _STEEPEST = 500e-6, 0.08  # a steeper slide is a stall, or is for rate.py to find
_BATCHING_S = 0.25
_SETTLING_S, _JITTER_S = 30.0, 0.03

DRIFT = np.dtype(
    [
        ("opened", "f8"),  # when this block did
        ("lowest", "f8"),  # offset in this block
        ("last_opened", "f8"),
        ("last_lowest", "f8"),
        ("first_opened", "f8"),  # of the blocks that may settle it
        ("first_lowest", "f8"),
        ("slid_s", "f4"),  # over the latest blocks that all moved the same way
        ("longest_s", "f4"),  # of those moves
        ("frames", "i4"),
        ("blocks", "i4"),
        ("settled", "?"),
        ("wrong", "?"),
    ],
    align=True,
)


@inner
def note_offset(drift: Record, offset: float, time: float) -> None:
    if drift.settled:
        return
    block_s = min(_BLOCK_S + drift.blocks, _LONGEST_BLOCK_S)  # longer ones show a slower slide
    if time - drift.opened >= block_s and drift.frames >= _BLOCK_FRAMES:
        _close_block(drift)
    if not drift.frames:
        drift.opened, drift.lowest = time, offset
    drift.lowest = min(drift.lowest, offset)
    drift.frames += 1


@inner
def doubt(drift: Record) -> None:
    """The counter may be another one now."""
    drift.settled = drift.wrong = False
    drift.frames = drift.blocks = 0


@inner
def _close_block(drift: Record) -> None:
    moved_s, elapsed = drift.lowest - drift.last_lowest, drift.opened - drift.last_opened
    moving = drift.blocks > 0 and _CRYSTAL < abs(moved_s) / elapsed < _STEEPEST
    if not moving or moved_s * drift.slid_s < 0.0:
        drift.slid_s = drift.longest_s = 0.0
    if moving:
        drift.slid_s, drift.longest_s = drift.slid_s + moved_s, max(drift.longest_s, abs(moved_s))
    drift.wrong |= abs(drift.slid_s) > max(_BATCHING_S, 2.0 * drift.longest_s)
    tried_s = drift.opened - drift.first_opened
    if tried_s >= _SETTLING_S or not drift.blocks:
        kept_time = abs(drift.lowest - drift.first_lowest) < _JITTER_S + _CRYSTAL * tried_s
        drift.settled = drift.blocks > 0 and kept_time
        drift.wrong &= not drift.settled
        drift.first_opened, drift.first_lowest = drift.opened, drift.lowest
    drift.last_opened, drift.last_lowest, drift.frames = drift.opened, drift.lowest, 0
    drift.blocks += 1
