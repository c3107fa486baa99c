"""The manner in which most of an event's aircraft are spoofed, and who is spoofed otherwise.

They may be sent to one place, frozen, or moved one way by about one distance. An incident that is
known to differ is another attack's. journal/bugs/event-swallows-spoof.md has the figures.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.engine.judging.reasons import EVIDENCE, Reason
from skywatch.formats.alerts import Alert
from skywatch.live.delivery.stories import (
    SPOT_KM,
    Story,
    heard,
    length,
    points,
    shared_spot,
    shifts,
)

BURST_S: Final = 5.0
CREEP_KM, CREEP_S = 10.0, 40.0
"""Offsets that grow from nothing are noticed while small, and at times that lie this far apart."""
LARGE: Final = 8
"""Of an event. Fewer incidents may have come together by chance."""

_RADIANS, _TIMES, _SLACK_KM = 0.15, 1.3, 0.5  # by which the offsets of one attack may differ
_MISSES = 4.0  # times the usual miss, where an event has enough members to show that
_SHARP = 1 / 16  # of an offset
_STOPPED = EVIDENCE[Reason.FROZEN].finding


class Likeness(NamedTuple):
    """Masks of incidents. One of which too little is known is in neither."""

    alike: Array
    unlike: Array


class Manners:
    """Of some incidents, as columns."""

    def __init__(self, stories: Sequence[Story]) -> None:
        last = [each.worst if each.latest.state == "closed" else each.latest for each in stories]
        self.first, self.last = _Offsets([each.opened for each in stories]), _Offsets(last)
        stopped = [each.opened.evidence.startswith(_STOPPED) for each in stories]
        self._stays = length(self.last.claims - self.first.claims) == 0
        self.frozen = stopped | self._stays & (self.last.time > self.first.time + BURST_S)
        self.began = np.array([each.spoofed_from for each in stories])
        self.crept = self.first.km <= CREEP_KM

    def likeness(self, members: Array) -> Likeness:
        """Of every incident to most of these. If they have no one manner, none is alike."""
        last, furthest_km = self.last, np.inf
        if spot := shared_spot(last.claims[members], last.heard[members]):
            away_km = length(last.claims - points([(spot["sent_to_lat"], spot["sent_to_lon"])]))
            return Likeness(away_km <= SPOT_KM, away_km > SPOT_KM)
        if _is_most(self.frozen, members):
            may_be = self._stays & self.crept & (self.apart_s(members) <= 2 * BURST_S)
            return Likeness(self.frozen, ~self.frozen & ~may_be)
        if (placed := members & last.is_placed).any():
            alike = self._moved_like(placed)
            if _is_most(alike, placed):
                return Likeness(alike & (last.radius_km <= last.km / 4), last.is_placed & ~alike)
        if (known := members & np.isfinite(last.km + last.radius_km)).any():
            furthest_km = 3 * np.median(last.km[known]) + SPOT_KM
        return Likeness(np.zeros_like(members), last.is_placed & (last.km > furthest_km))

    def apart_s(self, members: Array) -> Array:
        """Between each one's beginning and that of these."""
        return np.asarray(abs(self.began - np.quantile(self.began[members], 0.25, method="lower")))

    def _moved_like(self, members: Array) -> Array:
        """A drag grows, so each is compared with how far out the members were at its time."""
        last = self.last
        east, north = np.median(last.shifts[members] / last.km[members, None], axis=0)
        off = np.arccos(np.cos(np.arctan2(*last.shifts.T) - np.arctan2(east, north)))
        one_way = last.is_placed & ((off - _RADIANS) * last.km <= last.radius_km)
        if not (members := members & one_way).any():
            return np.asarray(members)
        grown_km, grown_s = last.km - self.first.km, last.time - self.first.time
        followed = members & self.first.is_placed & (grown_s > BURST_S)
        km_s = np.median(grown_km[followed] / grown_s[followed]) if followed.any() else 0.0
        usual_km = km_s * last.time + np.median((last.km - km_s * last.time)[members])
        least_km, most_km = np.sort([usual_km, last.km], axis=0)
        roughly = one_way & (most_km <= _TIMES * least_km + _SLACK_KM + last.radius_km)
        if (members := members & roughly).sum() < LARGE:
            return np.asarray(roughly)
        missed_km = np.hypot(most_km - least_km, off * last.km)
        closely = missed_km <= _MISSES * np.median(missed_km[members]) + last.radius_km
        return np.asarray(roughly & (closely | (self.apart_s(members) <= BURST_S)))


def strays(members: Sequence[Story]) -> list[str]:
    """Those of an event's incidents that nothing shows to be of its attack.

    Where its manner cannot tell, one must at least have begun along with the rest.
    """
    if not members:
        return []
    manners, everyone = Manners(members), np.ones(len(members), bool)
    (alike, unlike), apart_s = manners.likeness(everyone), manners.apart_s(everyone)
    crept = manners.crept & np.isfinite(manners.last.radius_km) & (apart_s <= CREEP_S)
    crept &= crept.sum() >= LARGE and _is_most(crept, everyone)
    belongs = alike | ~unlike & (crept | (apart_s <= BURST_S))
    return [members[row].opened.incident for row in np.flatnonzero(~belongs).tolist()]


class _Offsets:
    def __init__(self, alerts: Sequence[Alert]) -> None:
        self.time = np.array([each.time for each in alerts])
        self.claims = points([(each.lat, each.lon) for each in alerts])
        self.heard = points([*map(heard, alerts)])
        self.radius_km = np.array([each.true_radius_km for each in alerts], float)
        self.shifts, self.km = shifts(self.claims, self.heard), length(self.claims - self.heard)
        # A measured jump gives the offset sharply, however vague the place that it left.
        measured_km = np.array([each.largest_offset_km for each in alerts], float)
        sharp_km = _SHARP * self.km
        is_sharp = (self.km > CREEP_KM) & (abs(measured_km - self.km) <= sharp_km)
        self.radius_km = np.where(is_sharp, np.minimum(self.radius_km, sharp_km), self.radius_km)
        self.is_placed = self.radius_km < self.km


def _is_most(chosen: Array, members: Array) -> bool:
    return bool((chosen & members).sum() > max(members.sum() / 2, 1))
