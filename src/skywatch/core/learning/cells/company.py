"""No traffic vouches for itself: a receiver learns only while its aircraft are in several places.

Whatever one aircraft claims, or one close group, some gain and range would explain it. A model that
knew nothing else would learn those, and then find the claim clean.
"""

from typing import Final

import numpy as np

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine.fingerprint.tally import claimed

_PLACES: Final = 3
_APART_M: Final = 40e3
_PLACE_LASTS_S: Final = 60.0  # in which an aircraft cannot leave its own place behind
_COMPANY_LASTS_S: Final = 600.0
_VERIFIED_KM: Final = 10.0

_HEARD = np.dtype([*((name, "f8", _PLACES) for name in ("x", "y", "z", "times")), ("until", "f8")])


class Company:
    def __init__(self) -> None:
        self._heard = np.zeros(0, _HEARD)

    def screen(self, tallies: Array, receivers: int) -> None:
        """Doubt each unverified tally that most of its hearers have nothing to compare with."""
        if receivers > len(self._heard):
            self._heard = np.append(self._heard, np.zeros(receivers - len(self._heard), _HEARD))
        _screen(tallies, self._heard)


@kernel
def _screen(tallies: Array, heard: Array) -> None:
    for tally in tallies:
        accompanied = 0
        for receiver in tally.receiver[: tally.hearers]:
            if receiver < len(heard) and not tally.doubted:
                _note(heard[receiver], claimed(tally)[0], tally.end)
                accompanied += tally.end < heard[receiver].until
        tally.doubted |= 2 * accompanied < tally.hearers and tally.resolution_km >= _VERIFIED_KM


@inner
def _note(heard: Record, claim: Point, time: float) -> None:
    """A place follows the traffic near it. Other traffic takes the one that has waited longest."""
    chosen = 0
    for index in range(_PLACES):
        if distance_m(claim, (heard.x[index], heard.y[index], heard.z[index])) < _APART_M:
            chosen = index
            break
        if heard.times[index] < heard.times[chosen]:
            chosen = index
    heard.x[chosen], heard.y[chosen], heard.z[chosen] = claim
    heard.times[chosen] = oldest = time
    for index in range(_PLACES):
        oldest = min(oldest, heard.times[index])
    if time - oldest < _PLACE_LASTS_S:
        heard.until = time + _COMPANY_LASTS_S
