"""Keeps a clock in use after its line has lapsed for want of traffic.

A line that is a few hundred metres out is no base for learning, so the calibrator starts on a new
one. But it still exposes a claim that is 200 km out. So the clock stays published as it last was,
with an error that grows, until a new line is vouched for or something is found wrong with it.
"""

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.consensus import OUTLIER_SIGMAS
from skywatch.core.model.clocks import ClockState, arrival_m, is_spent, untie, variance_m2


@kernel
def carry_on(tracks: Array, last: Array, now: float, clocks: Array) -> None:
    """Fill the gaps in `clocks` from those that were `last` published."""
    for receiver in range(len(tracks)):
        track, clock = tracks[receiver], clocks[receiver]
        blameless = clock.state <= ClockState.LEARNING.value
        if blameless and track.published_island and _may_hold(last[receiver], track, now):
            share = clock.share
            clocks[receiver] = last[receiver]
            clock.island, clock.share = track.published_island, share
            clock.state = ClockState.COASTING.value
            untie(clock)
        track.published_island = clock.island


@inner
def _may_hold(clock: Record, track: Record, now: float) -> bool:
    """A new line that nobody has vouched for yet is still good enough to disprove the old."""
    if track.island == track.published_island:
        apart_m = arrival_m(clock, track.reading_s) - track.island_s * LIGHT_M_S
        apart_m2 = variance_m2(clock, now) + track.offset_m2 + track.noise_m2
        if apart_m * apart_m > OUTLIER_SIGMAS**2 * apart_m2:
            return False
    return not is_spent(clock, now)
