"""How long apart two copies were heard, by calibrated clocks."""

import math
from typing import Final

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, inner
from skywatch.core.engine.copies import Copy
from skywatch.core.model.clocks import arrival_m

FLIGHT_S: Final = 0.01
"""Longer than any signal takes."""
NEXT_SENDING_S: Final = 0.5
"""A copy that is this far from a message's time is nearer to where a repeat would be."""


@inner
def counted_s(copy: Copy, receiver: int, reading_s: float, clocks: Array) -> float:
    """How long after a copy a receiver's clock read this. NaN unless the two clocks compare."""
    if max(copy.receiver, receiver) >= len(clocks):
        return math.nan
    one, two = clocks[copy.receiver], clocks[receiver]
    if not one.island or one.island != two.island:
        return math.nan
    return (arrival_m(two, reading_s) - arrival_m(one, copy.reading_s)) / LIGHT_M_S
