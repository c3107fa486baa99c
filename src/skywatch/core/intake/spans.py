"""Follows when a receiver is listening, from the pace of its frames."""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake import batches

STEPS_PER_S: Final = 128.0
"""Lags and spans are whole steps of this size, which keeps them small when stored."""
LONGEST_UPTIME_S: Final = 16.0
"""More than any gap within a span. Most uptimes are this long, so their starts take no room."""

_BURST_S, _BURST_FRAMES = 1.0, 700  # either; one read of a busy feed holds under a second
_LEAST_DRAIN_S = 30.0  # a line may have fallen behind before it fell silent
_UPTIME_EVERY_S = 0.35  # rounded up to whole ticks
_BREAK_GAPS = 12.0  # by chance, one gap in 160,000 is this many times the mean
_SHORTEST_BREAK_S, _LONGEST_BREAK_S = 1.5, 10.0
_FULL_FRAMES = 1000  # readsb's send buffer holds about 1,400
_LONGEST_FLUSH_S = 0.6
_THINNING_S = 2.25  # it drops every other chunk for 2 s after that was last full
_USUAL_S = 60.0  # over which a feed's usual flow is measured
_EBB, _EBB_PER_S = 0.1, 50.0  # a share of that flow, or frames, that traffic alone may take away
_MEMORY = 200  # frames, of `gap_s`
_FADING = np.cumprod(np.append(1.0, np.full(4095, 1 - 1 / _MEMORY)))

PACE = np.dtype(
    [
        ("since", "f8"),  # 0 while there is no span
        ("through", "f8"),
        ("extended_at", "f8"),  # server time of the frame that last extended it
        ("told_through", "f8"),
        ("told_at", "f8"),
        ("arrived", "f8"),  # server time of the last frame
        ("drained_at", "f8"),  # by when twice the usual pace would have made up for all silences
        ("whole_from", "f8"),  # of what it heard before then, its feeder may have dropped some
        ("counted_at", "f8"),  # server time of the last frame that is not among the `uncounted`
        ("burst_s", "f4"),  # seconds' worth of frames beyond twice the pace before a silence
        ("gap_s", "f4"),  # the mean time between frames
        ("gap_before_s", "f4"),  # the same before the silence
        ("usual_per_s", "f4"),
        ("usual_for_s", "f4"),  # over which that has been measured
        ("missing", "f4"),  # frames by which it is short of its usual flow
        ("uncounted", "i4"),
        ("frames", "i4"),
        ("draining", "?"),  # frames have come at twice that pace ever since
    ],
    align=True,
)


@inner
def note_arrival(pace: Record, time: float, batch_s: float) -> None:
    """A feed that comes in batches is not silent while it gathers one, for `batch_s`."""
    gap = time - pace.arrived
    if gap > max(_break_s(pace), 1.5 * batch_s) and pace.frames:
        usual_s = min(max(pace.gap_s, _BURST_S / _BURST_FRAMES), 0.4)
        recent = pace.arrived < pace.drained_at  # so an earlier silence may have raised the mean
        pace.gap_before_s = min(usual_s, pace.gap_before_s) if recent else usual_s
        pace.drained_at = max(max(pace.drained_at, time) + gap, time + _LEAST_DRAIN_S)
        pace.burst_s, pace.draining = 0.0, True
        pace.counted_at, pace.uncounted = time, 0
    elif pace.burst_s < 2.0 * gap or time > pace.drained_at:  # or else its pace has risen
        pace.burst_s, pace.draining = 0.0, False
    else:
        pace.burst_s -= 2.0 * gap
    pace.burst_s = min(pace.burst_s + pace.gap_before_s * pace.draining, 2.0 * _BURST_S)
    pace.arrived, pace.uncounted = time, pace.uncounted + 1
    pace.frames = min(pace.frames + 1, _MEMORY)
    if pace.frames == 1:
        pace.gap_s, pace.counted_at = _LONGEST_BREAK_S / _BREAK_GAPS, time
    elif not in_burst(pace):
        pace.gap_s += (min(gap, _LONGEST_BREAK_S) - pace.gap_s) / pace.frames


@inner
def note_rest_of_flush(pace: Record, batch: Record, time: float, count: int) -> None:
    """Take in so many more frames that came at one time. A steady feed's need only be counted."""
    while count and not (pace.drained_at < time == pace.arrived and pace.frames == _MEMORY):
        note_arrival(pace, time, batches.period_s(batch))
        batches.note_frame(batch, time)
        count -= 1
    pace.gap_s *= _FADING[count] if count < len(_FADING) else 0.0
    pace.uncounted, batch.frames = pace.uncounted + count, batch.frames + count


@inner
def in_burst(pace: Record) -> bool:
    """Far more frames than usual have followed a silence. It is a stall's only sign, unclocked."""
    return bool(pace.burst_s > _BURST_S)


@inner
def extend_span(pace: Record, batch: Record, time: float, lag_s: float, is_backlog: bool) -> None:
    """A feeder whose buffer has been full drops frames, and the stream does not show where.

    A long batch outlasts the memory of `pace.gap_s`, and may show only its first and last frames.
    """
    heard, gap_s = time - lag_s, max(pace.gap_s, batches.frame_gap_s(batch))
    bridged_s = (batches.period_s(batch) + 1 / STEPS_PER_S) * (time == pace.extended_at)
    if is_backlog or lag_s > max(_FULL_FRAMES * gap_s, _LONGEST_FLUSH_S):
        pace.whole_from = time + _THINNING_S
    if heard < pace.whole_from:
        end_span(pace)
    elif pace.since == 0.0 or heard - pace.through > max(_break_s(pace), bridged_s):
        pace.since = pace.through = heard
    pace.through, pace.extended_at = max(pace.through, heard), time


@inner
def mind_flow(pace: Record) -> None:
    """With no counter to show a queue, the frames that are missing from the flow may be in one."""
    elapsed_s = pace.arrived - pace.counted_at
    if elapsed_s < batches.APART_S and not pace.usual_for_s:
        if pace.uncounted > _FULL_FRAMES:
            _note_full(pace)
        pace.uncounted = 0  # a first batch was heard over a time that is unknown
    if elapsed_s < _UPTIME_EVERY_S:
        return
    was_full = pace.missing > _FULL_FRAMES
    least_per_s = pace.usual_per_s - max(_EBB * pace.usual_per_s, _EBB_PER_S)
    missing = pace.missing + least_per_s * elapsed_s - pace.uncounted
    pace.missing = min(max(missing, 0.0), 1.4 * _FULL_FRAMES)
    pace.usual_for_s = max(min(pace.usual_for_s + elapsed_s, _USUAL_S), elapsed_s)
    if not in_burst(pace):
        over_s = _USUAL_S if pace.missing else pace.usual_for_s
        pace.usual_per_s += (pace.uncounted - pace.usual_per_s * elapsed_s) / over_s
    pace.counted_at, pace.uncounted = pace.arrived, 0
    if was_full or pace.missing > _FULL_FRAMES:
        _note_full(pace)


@inner
def _note_full(pace: Record) -> None:
    pace.whole_from = pace.arrived + _THINNING_S
    end_span(pace)


@inner
def end_span(pace: Record) -> None:
    pace.since = 0.0


@inner
def tell_span(pace: Record, disorder_s: float, now: float, uptime: Record) -> bool:
    """Fill in an uptime if one is due. It stops short of where frames may yet come out of order."""
    if pace.since == 0.0 or now - pace.told_at < _UPTIME_EVERY_S:
        return False
    uptime.through = math.floor((pace.through - disorder_s) * STEPS_PER_S) / STEPS_PER_S
    since = math.ceil(pace.since * STEPS_PER_S) / STEPS_PER_S
    uptime.since = max(since, uptime.through - LONGEST_UPTIME_S)
    if uptime.through <= max(uptime.since, pace.told_through):
        return False
    pace.told_through, pace.told_at = uptime.through, now
    return True


@inner
def _break_s(pace: Record) -> float:
    return float(min(max(_BREAK_GAPS * pace.gap_s, _SHORTEST_BREAK_S), _LONGEST_BREAK_S))
