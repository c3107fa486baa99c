"""Decides that an aircraft has no fix, or has one again.

Type code 0 and blank fields say so outright. Any other frame only hints at it, since at the edge of
coverage a few of those often get through with no position between. So frames add evidence by their
kind, and a position wipes it out. Silence adds none. See journal/no-fix-frames.md.
"""

import math
from typing import Final

from skywatch.base.geo import distance_m, to_lat_lon
from skywatch.base.jit import Array, inner
from skywatch.core.engine.outcome import NoFix
from skywatch.core.engine.sequencing.naming import elect
from skywatch.core.engine.sequencing.outvoting import CROWD
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.tracking.records import Followed, Hearer
from skywatch.core.intake.fixes import UNBROKEN_S, says_ground

AFTER_S: Final = 3.0
"""An aircraft is listed once it has been heard for this long with no position."""
EVERY_S: Final = 2.0
STANDS_S: Final = 10.0
"""A listing is repeated while the aircraft is heard, and lapses this long after its `time`."""

_ENOUGH = 30.0  # the most that a real aircraft with a fix has been seen to gather is 21
_OUTRIGHT, _SQUITTER, _ALL_CALL = 10.0, 1.0, 0.25  # a short frame carries further than a position
_ALL_CALL_FORMAT = 11
_TRAILS_S = 1.0  # the last ADS-B frame before it is switched off may follow a position by this
_LAPSES_S = 30.0  # evidence does, if no frame adds to it
_AT_ONCE_S = 2.0  # as much as feeds' delays differ
_HEARD_FOR_S = 1.0  # the most of a silence that the frame after it accounts for
_FRESH_FIX_S = 60.0
_ONE_SKY_M = 900e3  # two receivers that are further apart cannot hear one aircraft


def blurred(degrees: Array) -> Array:
    """Where an aircraft is heard, as it may be published: to half a degree, which hides a home."""
    rounded: Array = (2 * degrees).round() / 2
    return rounded


@inner
def take_position(aircraft: Followed, receiver: int, time: float) -> bool:
    """Returns whether that ends its listing. One or two feeders cannot, against the crowd."""
    if aircraft.evidence:
        against = 0
        for hearer in aircraft.hearers:
            if hearer.receiver == receiver and hearer.time <= time:
                hearer.time = min(hearer.time, time - _AT_ONCE_S)
            against += hearer.time > time - _AT_ONCE_S
        if against >= CROWD or time < aircraft.since:
            return False
    was_listed, aircraft.listed = aircraft.listed, False
    aircraft.placed, aircraft.evidence = max(aircraft.placed, time), 0.0
    aircraft.recovered |= was_listed
    return was_listed


@inner
def take_other(
    aircraft: Followed, head: int, body: int, receiver: int, connection: int, time: float
) -> bool:
    """Take a frame that gives no position. Returns whether the aircraft is now to be listed."""
    if time < aircraft.placed - _AT_ONCE_S or says_ground(head >> 24):
        return False
    if not aircraft.evidence or time > aircraft.heard + _LAPSES_S:
        _begin(aircraft, time)
    if head >> 27 != _ALL_CALL_FORMAT and not _has_squittered(aircraft):
        aircraft.squittered = time
    hearer = _seat(aircraft, receiver)
    is_seated = hearer.receiver == receiver and hearer.time > time - _AT_ONCE_S
    if is_seated and hearer.connection != connection:
        return False
    hearer.receiver, hearer.connection, hearer.time = receiver, connection, max(hearer.time, time)
    aircraft.heard_s += min(max(time - aircraft.heard, 0.0), _HEARD_FOR_S)
    aircraft.heard = max(aircraft.heard, time)
    aircraft.evidence = min(aircraft.evidence + _read(aircraft, head, body, receiver), _ENOUGH)
    if aircraft.evidence < _ENOUGH or aircraft.heard_s < AFTER_S or time < aircraft.told + EVERY_S:
        return False
    aircraft.listed, aircraft.told = True, time
    return True


@inner
def is_likely(aircraft: Followed) -> bool:
    """Whether it is listed, or near enough to that for its filter to make a start."""
    return aircraft.listed or aircraft.evidence >= _OUTRIGHT


@inner
def describe(aircraft: Followed, sites: Array, listing: NoFix) -> None:
    describe_last_fix(aircraft, listing)
    listing.since, listing.time = aircraft.since, max(aircraft.heard, aircraft.placed)
    listing.route_true_lat, listing.route_true_lon, listing.witnesses = _heard(aircraft, sites)
    listing.regained, listing.altitude_m = not aircraft.listed, aircraft.altitude_m
    listing.lost_there = aircraft.since < aircraft.fix_time + _FRESH_FIX_S
    listing.again = aircraft.recovered
    # As ADS-B is switched on again, other frames may come a moment before the first position.
    is_waking = aircraft.squittered > max(aircraft.since + UNBROKEN_S, aircraft.heard - AFTER_S)
    listing.adsb_off = aircraft.listed and (is_waking or not _has_squittered(aircraft))


@inner
def _has_squittered(aircraft: Followed) -> bool:
    """Whether it has sent any ADS-B since it stopped giving positions."""
    return aircraft.squittered >= max(aircraft.placed + _TRAILS_S, aircraft.since)


@inner
def describe_last_fix(aircraft: Followed, listing: NoFix) -> None:
    listing.aircraft, listing.callsign = aircraft.key - 1, aircraft.callsign
    listing.fix_time, listing.fix_altitude_m = aircraft.fix_time, aircraft.last_altitude_m
    listing.route_lat, listing.route_lon = aircraft.lat, aircraft.lon
    listing.lat_per_s, listing.lon_per_s = aircraft.lat_per_s, aircraft.lon_per_s
    listing.corroborated = aircraft.corroborated


@inner
def _begin(aircraft: Followed, time: float) -> None:
    if not aircraft.listed:
        aircraft.since = aircraft.placed if time < aircraft.placed + UNBROKEN_S else time
        aircraft.heard_s = min(time - aircraft.since, _HEARD_FOR_S)
    aircraft.evidence, aircraft.heard, aircraft.altitude_m = 0.0, time, math.nan
    for hearer in aircraft.hearers:
        hearer.time = 0.0


@inner
def _seat(aircraft: Followed, receiver: int) -> Hearer:
    """The receiver's own, or else the one that has been quiet for longest."""
    quietest = aircraft.hearers[0]
    for hearer in aircraft.hearers:
        if hearer.time and hearer.receiver == receiver:
            return hearer
        if hearer.time < quietest.time:
            quietest = hearer
    return quietest


@inner
def _read(aircraft: Followed, head: int, body: int, receiver: int) -> float:
    """Note any altitude or callsign. Returns the frame's weight as evidence."""
    if head >> 27 == _ALL_CALL_FORMAT:
        return _ALL_CALL
    type_code = cpr.type_code(body)
    if type_code == 0 or (9 <= type_code <= 22 and type_code != 19):
        aircraft.altitude_m = cpr.altitude_m(body)
        return _OUTRIGHT
    if 1 <= type_code <= 4:
        hearers, time = 0, aircraft.heard
        for hearer in aircraft.hearers:
            hearers += hearer.time > time - STANDS_S
        aircraft.callsign = elect(
            aircraft.votes, aircraft.callsign, hearers >= CROWD, receiver, body, time
        )
    return _SQUITTER


@inner
def _heard(aircraft: Followed, sites: Array) -> tuple[float, float, int]:
    """The middle of its hearers, and their number. A site far from the most is left out."""
    most, middle, since = 0, (0.0, 0.0, 0.0), aircraft.heard - STANDS_S
    for hearer in aircraft.hearers:
        if hearer.time < since:
            continue
        own, count, x, y, z = sites[hearer.receiver], 0, 0.0, 0.0, 0.0
        for other in aircraft.hearers:
            site = sites[other.receiver]
            is_near = distance_m((site.x, site.y, site.z), (own.x, own.y, own.z)) < _ONE_SKY_M
            if other.time >= since and is_near:
                count, x, y, z = count + 1, x + site.x, y + site.y, z + site.z
        if count > most:
            most, middle = count, (x / count, y / count, z / count)
    lat, lon = to_lat_lon(middle)
    return lat, lon, most
