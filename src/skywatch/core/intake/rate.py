"""Whether a feed's counter runs at 12 MHz. One that does not is treated as no clock at all.

Some decoders count nanoseconds, or at their own sample rate. The lowest offset from the server's
clock in each second then slides steadily. It also slides while a queue grows or drains, so a
counter that has once kept time is believed until it jumps.

A fast counter and a fast replay slide alike, but an aircraft sends a position every half second.
Only a counter at 12 MHz or less shows steps that short between one aircraft's messages. After a
dozen such steps, `cadence` tells any queue from a wrong rate.
"""

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake.cadence import shows_queue

_TOLERANCE = 0.2  # a queue often gives a slower slide, so that is left to drift.py
_WINDOW_S, _WINDOW_FRAMES = 1.0, 4  # both
_PROOF_S = 8.0
_JITTER_S, _BATCH_S = 0.3, 2.5
_RACING, _FASTEST = 1.5, 1000.0  # times 12 MHz
_ECHO_S, _LONGEST_INTERVAL_S = 0.001, 0.62

RATE = np.dtype(
    [
        ("time", "f8"),  # of the last frame
        ("reading_s", "f8"),
        ("began", "f8"),  # the first offset
        ("opened", "f8"),  # when this window did; 0 before the first
        ("lowest", "f8"),  # offset in this window
        ("last_opened", "f8"),
        ("last_lowest", "f8"),
        ("first_opened", "f8"),  # of the trial, which lasts _PROOF_S
        ("first_lowest", "f8"),
        ("last_slope", "f4"),
        ("last_slid_s", "f4"),  # in the trial before
        ("short_steps", "f4"),  # rises with each half-second step, and fades with longer ones
        ("frames", "i4"),
        ("windows", "i4"),  # closed so far
        ("proven", "?"),
        ("wrong", "?"),
    ],
    align=True,
)


@inner
def note_frame(rate: Record, cadence: Record, reading_s: float, time: float) -> bool:
    """False for a wild reading, or the one after it."""
    offset, step_s, longest_s = time - reading_s, reading_s - rate.reading_s, time - rate.time + 1.0
    rate.reading_s, rate.time = reading_s, time
    if not rate.windows and not rate.frames:
        rate.began = offset
    if not 0.0 <= step_s < _FASTEST * longest_s:
        return False
    if time - rate.opened >= _WINDOW_S and rate.frames >= _WINDOW_FRAMES:
        if not rate.proven:
            _close_window(rate, cadence)
        rate.frames = 0
    if not rate.frames:
        rate.opened, rate.lowest = time, offset
    rate.lowest = min(rate.lowest, offset)
    rate.frames += 1
    return True


@inner
def note_step(rate: Record, step_s: float) -> None:
    """Take in the counter's step between two messages of one aircraft."""
    if step_s > _ECHO_S:
        change = 1.0 if step_s < _LONGEST_INTERVAL_S else -0.05
        rate.short_steps = min(max(rate.short_steps + change, 0.0), 10.0)


@inner
def seems_fast(rate: Record) -> bool:
    """It has outrun the server's clock, and nothing shows that its frames are a replay."""
    gained_s = rate.began - (rate.time - rate.reading_s)
    return bool(not rate.proven and not rate.short_steps and gained_s > _BATCH_S)


@inner
def is_untried(rate: Record) -> bool:
    """It is too early for a slow counter to have shown."""
    return bool(not rate.proven and rate.windows < 5)


@inner
def doubt(rate: Record) -> None:
    """The counter may be another one now."""
    rate.proven = rate.wrong = False
    rate.frames = rate.windows = 0
    rate.last_slid_s = rate.short_steps = 0.0


@inner
def _close_window(rate: Record, cadence: Record) -> None:
    slope = 0.0
    if rate.windows:
        slope = (rate.lowest - rate.last_lowest) / (rate.opened - rate.last_opened)
    else:
        rate.first_opened, rate.first_lowest = rate.opened, rate.lowest
    tried_s, slid_s = rate.opened - rate.first_opened, rate.lowest - rate.first_lowest
    sliding = min(slope, rate.last_slope) > _TOLERANCE or max(slope, rate.last_slope) < -_TOLERANCE
    ended, beyond_s = tried_s >= _PROOF_S, abs(slid_s) - _TOLERANCE * tried_s
    again = ended and slid_s * rate.last_slid_s > 0.0
    if slid_s > 0.0 and beyond_s > 0.0 and shows_queue(cadence, slid_s / tried_s):
        rate.wrong = False
    elif (sliding and beyond_s > _JITTER_S) or (again and beyond_s > 0.0):
        rate.wrong |= slid_s > (1.0 - _RACING) * tried_s or not rate.short_steps
    if ended:
        rate.proven = beyond_s < 0.0 or (slid_s > 0.0 and shows_queue(cadence, _TOLERANCE))
        rate.wrong &= not rate.proven
        rate.first_opened, rate.first_lowest, rate.last_slid_s = rate.opened, rate.lowest, slid_s
    rate.last_opened, rate.last_lowest, rate.last_slope = rate.opened, rate.lowest, slope
    rate.windows += 1
