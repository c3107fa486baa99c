"""A receiver's delay holds only on the path on which it was learned.

A path is known by its connection and its *floor*: a copy's `server_time - lag_s`, less its counter.
One counter stamps all of a receiver's connections, so their floors differ just as their delays do.
See journal/bugs/slower-path-misorders.md.
"""

import math
from typing import Final

from skywatch.base.jit import Record, inner

ANY_CONNECTION: Final = -1
SAME_FLOOR_S: Final = 0.15

_LONGEST_DETOUR_S = 2.5  # a floor that is further off may be another counter's
_NEW_COUNTER_S = 600.0  # and beyond this it is, which says nothing against the path


@inner
def detour_s(known: Record, connection: int, floor: float) -> float:
    """How much slower a copy's path is than the `known` one. NaN if that cannot be told.

    A floor that moves on one connection may be a new route, or a step of the counter.
    """
    moved_s = float(floor - known.floor)
    if abs(moved_s) > _NEW_COUNTER_S:
        return 0.0
    if known.connection == connection or known.connection < 0:
        return math.nan if abs(moved_s) > SAME_FLOOR_S else 0.0
    return moved_s if abs(moved_s) < _LONGEST_DETOUR_S else math.nan
