"""Runs each tracked aircraft's frames through its filter, and makes its track points.

A frame is *settled* into the belief only once its late copies are in. An answer does not wait for
that: it comes from a copy of the belief, which takes the open frames as they stand.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.exact import atan2_degrees
from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import Array, inner
from skywatch.core.engine.outcome import TrackPoint
from skywatch.core.engine.tracking import belief as beliefs
from skywatch.core.engine.tracking import flight as flights
from skywatch.core.engine.tracking import gathering
from skywatch.core.engine.tracking.kalman import EAST, NORTH, SPEED
from skywatch.core.engine.tracking.records import PURSUIT, Belief, Pursuit, Tick
from skywatch.core.engine.tracking.table import key_of
from skywatch.core.intake.keyed import find

REMEMBERED_S: Final = 30.0
OLDEST_S: Final = 5.0
"""No point is issued longer than this after its time."""
WIDEST_M: Final = 2800.0
"""Nor one with a larger radius: two such circles would fill a separation of 3 NM."""

_SETTLES_S = 2.0
_EVERY_S = 1.0
_SPEED_KNOWN_M_S = 25.0  # one sigma
_ALTITUDE_STANDS_S = 10.0
_MISDATED_S = 0.3  # clocks place a frame, but only its arrival dates it
_BLANK = np.zeros(1, PURSUIT)


@inner
def pursuit_of(table: Array, head: int, now: float) -> Pursuit:
    """The aircraft's row, which is added if need be."""
    slot = find(table, key_of(head))
    pursuit: Pursuit = table[slot]
    if not pursuit.key or pursuit.touched < now - REMEMBERED_S:
        table[slot] = _BLANK[0]
    pursuit.key, pursuit.touched = key_of(head), now
    return pursuit


@inner
def belief_at(pursuit: Pursuit, time: float, tick: Tick) -> Belief:
    """With the frames that were sent up to then. It lasts until the next call."""
    settled = 0
    while settled < pursuit.open and pursuit.frames[settled].time < tick.now - _SETTLES_S:
        beliefs.take(pursuit.belief, pursuit.frames[settled], tick)
        pursuit.settled, settled = pursuit.frames[settled].time, settled + 1
    gathering.close(pursuit, 0, settled)
    tick.previews[0] = pursuit.belief
    for frame in pursuit.frames[: pursuit.open]:
        if frame.time <= time:
            beliefs.take(tick.previews[0], frame, tick)
    return tick.previews[0]


@inner
def make_point(pursuit: Pursuit, point: TrackPoint, tick: Tick) -> bool:
    """Fill in where it is and how it moves, if there is news."""
    pursuit.due = tick.now + 0.5 * _EVERY_S
    belief = belief_at(pursuit, tick.issued, tick)
    flight = belief.flights[0]
    place, radius_m = beliefs.place_at(belief, flight.time)
    east, north = flights.mean(flight, SPEED + EAST), flights.mean(flight, SPEED + NORTH)
    speed_m_s, unsure_m_s = math.sqrt(east * east + north * north), flights.sigma(flight, SPEED)
    radius_m = math.sqrt(radius_m * radius_m + (_MISDATED_S * speed_m_s) ** 2)
    is_news = flight.time > max(pursuit.told + 0.1 * _EVERY_S, tick.issued - OLDEST_S + 1e-3)
    if not (is_news and radius_m < WIDEST_M):
        return False
    pursuit.told, pursuit.beat = flight.time, max(pursuit.beat + _EVERY_S, pursuit.due)
    pursuit.due = pursuit.beat
    point.time, point.radius_m = flight.time, radius_m
    point.lat, point.lon = to_lat_lon(place)
    point.speed_m_s = point.track_deg = point.altitude_m = math.nan
    if unsure_m_s < _SPEED_KNOWN_M_S and not belief.flights[1].time:
        point.speed_m_s = speed_m_s
        if speed_m_s > 2.0 * unsure_m_s:
            point.track_deg = atan2_degrees(east, north) % 360.0
    if flight.time < belief.altitude_time + _ALTITUDE_STANDS_S:
        point.altitude_m = belief.altitude_m
    return True
