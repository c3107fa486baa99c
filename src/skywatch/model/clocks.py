"""Each receiver's clock, as far as other aircraft vouch for it."""

import numpy as np

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner

CLOCK = np.dtype(
    [
        ("reading_s", "f8"),  # a reading of the receiver's clock
        ("island_s", "f8"),  # the island's time at that reading
        ("rate", "f8"),  # island seconds per receiver second
        ("vouched", "f8"),  # Unix time up to which other aircraft have confirmed all this
        ("x", "f8"),  # the site that fits the traffic, ECEF metres
        ("y", "f8"),
        ("z", "f8"),
        ("noise_m", "f4"),  # one sigma, independent from copy to copy
        ("bias_m", "f4"),  # one sigma, lasting
        ("wander_m_s", "f4"),  # growth of that sigma since `vouched`
        ("island", "i4"),  # clocks compare only within an island; 0 means unusable
        ("share", "f4"),  # the share of this receiver's copies that calibration wants
        ("state", "u1"),
    ],
    align=True,
)


def unknown_clocks(count: int) -> Array:
    clocks = np.zeros(count, CLOCK)
    clocks["share"] = 1.0
    return clocks


@inner
def arrival_m(clock: Record, reading_s: float) -> float:
    """When a copy arrived, as island time multiplied by the speed of light."""
    return float(clock.island_s + (reading_s - clock.reading_s) * clock.rate) * LIGHT_M_S


@inner
def variance_m2(clock: Record, time: float) -> float:
    """The variance of `arrival_m` for a copy sent at this Unix time."""
    wander_m = clock.wander_m_s * max(time - clock.vouched, 0.0)
    return float(clock.noise_m * clock.noise_m + clock.bias_m * clock.bias_m + wander_m * wander_m)
