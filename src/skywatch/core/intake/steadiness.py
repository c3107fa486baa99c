"""Picks the feeds that lose nothing by being read less often. See journal/ingest-cost.md."""

from skywatch.base.jit import Array, kernel

_LEAST_GAP_S = 1 / 1000  # a busier feed's larger reads would look like a full buffer
_MOST_GAP_S = 1 / 10  # a quieter one would too seldom end a read with a prompt frame
_TOUCHED_S = 1.5


@kernel
def find_steady(feeds: Array, now: float, steady: Array) -> None:
    """The counter is proven, and a frame has just come with no lag."""
    for row, feed in enumerate(feeds):
        keeps_time = feed.rate.proven and not feed.drift.wrong and feed.quarantine.until < now
        on_floor = feed.track.touched > now - _TOUCHED_S and not feed.track.run_frames
        steady[row] = keeps_time and on_floor and _LEAST_GAP_S < feed.pace.gap_s < _MOST_GAP_S
