"""What one intake must tell another, for that to date a feed's frames from the very first.

A floor is learned from a feed's fastest frames. One that is behind when it connects has none that
are prompt, so its delay would be taken for no delay at all.
"""

import numpy as np

from skywatch.base.jit import Array, kernel
from skywatch.core.intake import lag, queues

FLOOR = np.dtype([("floor", "f8"), ("adopted", "f8"), ("seen", "f8"), ("gps", "?")])
"""As in `lag.TRACK`. All are 0 if the counter is not known to keep time."""

_KEPT_S = 150.0  # later, a counter that has begun anew may have passed its old reading


def describe(feeds: Array, rows: Array) -> Array:
    told, tracks = np.zeros(len(rows), FLOOR), feeds["track"]
    sound = (feeds["rate"]["proven"] & ~feeds["drift"]["wrong"] & (tracks["epoch"] > 0))[rows]
    for name in FLOOR.names or ():
        told[name] = tracks[name][rows] * sound
    return told


@kernel
def recall(feeds: Array, row: int, floor: float, adopted: float, seen: float, gps: bool) -> None:
    """For a feed that has just connected. Any lag is a queue's, until a prompt frame comes."""
    feed, track = feeds[row], feeds[row].track
    if seen > max(track.seen, feed.connected - _KEPT_S):
        track.run_floor, track.run_epoch = floor, track.run_epoch + 1
        lag.adopt_run(track, seen - floor - lag.LIVE_S, seen)  # older frames were on their way
        queues.note_empty(track.queue, seen)
        queues.note_shown(track.queue)
        track.gps, track.probe_clock, track.probe_time = gps, 1, seen  # so it is not guessed anew
        track.adopted, feed.rate.proven, feed.rate.wrong = adopted, True, False
