"""Recognises a feed that is behind because its line has a queue.

A queue that stands still looks like a clock that has paused, and one that grows like a slow clock.
But a pause puts a feed behind once, by one amount, and a slow clock never kept time. So a feed
whose lag keeps changing has a queue, and its counter goes on dating its frames.

A radio that keeps dropping samples falls behind too, for good. But it never catches up, and while
it falls behind its `cadence` is short. So a queue is believed for as long as it spends half of its
time shrinking, or growing with a true cadence. One that stands still is given up in the end.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.core.intake.cadence import shows_queue

PROMPT_S: Final = 0.15
"""A frame with no more lag than this shows that there is no queue."""

_STANDS_S = 120.0
_BLOCK_S, _BLOCK_FRAMES = 1.0, 24  # both; by chance, all of fewer may have waited for a flush
_CHANGE_S = 0.3
_MOVE_S, _LONGEST_MOVE_S = 0.6, 5.0  # less is jitter, and a slower one was mostly standing
_KEPT_TIME_S = 10.0

QUEUE = np.dtype(
    [
        ("empty_at", "f8"),  # server time of the last prompt frame
        ("believed_until", "f8"),
        ("moved_at", "f8"),
        ("opened", "f8"),  # when the current block did
        ("lag_s", "f4"),  # the least in that block
        ("shortest_s", "f4"),  # the least and the greatest of those, since `empty_at`
        ("longest_s", "f4"),
        ("moved_to_s", "f4"),  # the one at `moved_at`
        ("frames", "i4"),  # in the current block
        ("blocks", "i4"),  # closed since `empty_at`
    ],
    align=True,
)


@inner
def note_empty(queue: Record, time: float) -> None:
    queue.empty_at, queue.shortest_s, queue.longest_s = time, math.inf, 0.0
    queue.believed_until, queue.frames, queue.blocks = time + _STANDS_S, 0, 0
    queue.moved_to_s, queue.moved_at = 0.0, time


@inner
def note_shown(queue: Record) -> None:
    queue.shortest_s, queue.longest_s = 0.0, math.inf


@inner
def note_lag(queue: Record, cadence: Record, lag_s: float, time: float) -> None:
    if lag_s <= PROMPT_S:
        note_empty(queue, time)
        return
    if time - queue.opened >= _BLOCK_S and queue.frames >= _BLOCK_FRAMES:
        if queue.blocks:  # the first may have frames from before a pause
            queue.shortest_s = min(queue.shortest_s, queue.lag_s)
            queue.longest_s = max(queue.longest_s, queue.lag_s)
            _prolong(queue, cadence, time)
        queue.frames, queue.blocks = 0, queue.blocks + 1
    if not queue.frames:
        queue.opened, queue.lag_s = time, lag_s
    queue.lag_s, queue.frames = min(queue.lag_s, lag_s), queue.frames + 1


@inner
def _prolong(queue: Record, cadence: Record, time: float) -> None:
    grew_s, took_s = queue.lag_s - queue.moved_to_s, time - queue.moved_at
    if abs(grew_s) < _MOVE_S:
        return
    queue.moved_to_s, queue.moved_at = queue.lag_s, time
    if grew_s < 0.0 or shows_queue(cadence, grew_s / took_s):
        earned_s = 2.0 * max(min(took_s, _LONGEST_MOVE_S), abs(grew_s))
        queue.believed_until = min(queue.believed_until + earned_s, time + _STANDS_S)


@inner
def has_queue(queue: Record, time: float) -> bool:
    changed = queue.longest_s - queue.shortest_s > _CHANGE_S
    return bool(changed and time < queue.believed_until)


@inner
def excuses_rate(queue: Record, since: float, time: float) -> bool:
    """Whether a counter that has been followed `since` then had kept time before its queue."""
    return has_queue(queue, time) and kept_time(queue, since)


@inner
def kept_time(queue: Record, since: float) -> bool:
    return bool(queue.empty_at - since > _KEPT_TIME_S)
