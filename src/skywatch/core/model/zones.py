"""Where spoofing is going on: all that the engine knows about other aircraft.

A zone rests on three or more aircraft, so it always speaks for two besides the one being judged.
It holds only for messages sent within its own span of time, and is never saved with a model.
"""

from enum import IntEnum
from typing import Final

import numpy as np

from skywatch.base.geo import Point, dot, minus
from skywatch.base.jit import Array, inner

FEWEST_AIRCRAFT: Final = 3
MOST_ZONES: Final = 64
"""Those with the most aircraft are kept, which bounds the cost of a look-up."""
NO_ZONE: Final = -1


class ZoneKind(IntEnum):
    SPOT = 0
    """A place that several aircraft claim at once, though they are not together. Look it up by
    the claim. Honest aircraft may still fly through it."""
    AREA = 1
    """Airspace in which several aircraft have jumped or become suspect. Look it up by where the
    aircraft really is: its old track, or the middle of those who hear it."""


ZONE = np.dtype(
    [
        ("since", "f8"),  # Unix time
        ("until", "f8"),  # renewed for as long as the spoofing lasts
        *((name, "f4") for name in ("x", "y", "z")),  # its middle, ECEF metres, at sea level
        ("radius_m", "f4"),  # level, at any height
        ("aircraft", "i4"),
        ("kind", "i4"),
    ],
    align=True,
)

_HIGHEST_M: Final = 100e3


def no_zones() -> Array:
    return np.zeros(0, ZONE)


@inner
def zone_at(zones: Array, kind: int, point: Point, time: float) -> int:
    """The row of the busiest zone of this kind that holds the point at this time, or NO_ZONE."""
    for row in range(len(zones)):
        zone = zones[row]
        if zone.kind == kind and zone.since <= time <= zone.until:
            middle = float(zone.x), float(zone.y), float(zone.z)
            away = minus(point, middle)
            up_m2 = dot(away, middle) * dot(away, middle) / dot(middle, middle)
            radius_m = float(zone.radius_m)
            if dot(away, away) - up_m2 < radius_m * radius_m and up_m2 < _HIGHEST_M * _HIGHEST_M:
                return row
    return NO_ZONE
