"""No feeder has a veto: what one or two receivers say against the crowd leaves its track alone.

The *crowd* is three receivers. While it hears an aircraft, a message with fewer witnesses is
*contested* if it leaves the crowd's track, or if a transponder could not have sent it as well as
the others. It waits to one side for more copies. If none come it is *outvoted*: it gets a verdict
of insufficient coverage, and changes no track, route or incident.

A real jump is often heard by few receivers at first. So contested messages from one place pool
their witnesses, and two are enough once the crowd's own track has fallen silent.
"""

import math
from typing import Final

from skywatch.base.geo import distance_m, to_point
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.history.pages import cpr_steps
from skywatch.core.engine.position import cpr, pairs
from skywatch.core.engine.state import NONE, SURE_S, bit_of

CROWD: Final = 3
SILENT_S: Final = 1.9
"""The crowd's track has missed too many messages for that to be chance."""

_LASTS_S = 10.0  # as long as an aircraft's last verdict stands
_DOUBTED_S = 30.0
_LOOSE = 0.6  # of the miss that would be a jump. Nearer claims cannot drag a track off the crowd's.
_LEAST_APART_S = 0.25
_BEAT_S, _BURST_S = 0.35, 2.0  # a transponder averages 0.5 s, but its messages may come bunched
_NEIGHBOURS = 24
_FASTEST_M_S = 450.0


@inner
def is_contested(
    aircraft: Record, tracks: Array, messages: Array, line: Array, place: int, now: float
) -> bool:
    """For a message whose `fit` is set. Also notes whether the crowd is behind it."""
    message = messages[line[place]]
    time, strong = message.claim.time, message.third != NONE
    message.dissents, message.backed = True, strong
    if message.fit != NONE:
        track = tracks[message.fit]
        note_hearers(track.crowd, message)
        crowded = is_crowded(track.crowd, time)
        leading = crowded or track.generation == aircraft.main_generation
        if strong or (leading and not _is_superseded(aircraft, tracks, message)):
            if crowded and not strong and _is_one_too_many(track, messages, line, place):
                message.dissents = False
                return bool(now - aircraft.crowd_at < SILENT_S)
            message.dissents = crowded and not strong and message.miss > _LOOSE
            message.backed = crowded and not message.dissents
            if not message.dissents:
                return False
    elif strong:
        aircraft.strayed_at = max(aircraft.strayed_at, time)
    if strong or not (has_authority(aircraft, now) or aircraft.incident.began):
        return False
    witnesses = _pooled(messages, line, place)
    message.backed = witnesses == CROWD
    if message.backed or is_doubted(aircraft, message, now):
        return not message.backed
    if has_authority(aircraft, now):
        return bool(witnesses < 2 or now - aircraft.crowd_at < SILENT_S)
    return bool(witnesses < 2 and message.fit == NONE and not _is_reachable(aircraft, message))


@inner
def has_authority(aircraft: Record, now: float) -> bool:
    return bool(now - aircraft.crowd_at < _LASTS_S)


@inner
def is_crowded(crowd: Record, time: float) -> bool:
    return time - _all_heard_at(crowd) < _LASTS_S


@inner
def note_hearers(crowd: Record, message: Record) -> None:
    for receiver in (message.witness, message.second, message.third):
        if receiver != NONE:
            seat = 0
            for other in range(CROWD):
                if crowd.receivers[other] == receiver:
                    seat = other
                    break
                if crowd.times[other] < crowd.times[seat]:
                    seat = other
            if message.claim.time > crowd.times[seat]:
                crowd.receivers[seat], crowd.times[seat] = receiver, message.claim.time


@inner
def note_numbered(aircraft: Record, tracks: Array, message: Record, now: float) -> None:
    """A message has been placed, and judged in its own right."""
    if message.backed or (message.track != NONE and not has_authority(aircraft, now)):
        aircraft.main_generation = message.generation
    if message.track != NONE:
        note_hearers(tracks[message.track].crowd, message)
        count_beat(tracks[message.track].crowd, message.claim.time)


@inner
def count_beat(crowd: Record, time: float) -> None:
    crowd.beat = min(max(crowd.beat, time - _BURST_S) + _BEAT_S, time + _BURST_S)


@inner
def doubt(aircraft: Record, message: Record, now: float) -> None:
    """These witnesses put the aircraft elsewhere, while the crowd went on hearing it."""
    if now - aircraft.doubted_at > _DOUBTED_S:
        aircraft.doubted = 0
    aircraft.doubted, aircraft.doubted_at = aircraft.doubted | message.receiver_bits, now


@inner
def is_doubted(aircraft: Record, message: Record, now: float) -> bool:
    """Now and then by mistake, which only makes a message wait for a third witness."""
    others = 0
    for receiver in (message.witness, message.second):
        others |= 0 if receiver == NONE else bit_of(receiver) & ~aircraft.doubted
    return bool(now - aircraft.doubted_at <= _DOUBTED_S and not others)


@inner
def _all_heard_at(crowd: Record) -> float:
    return float(min(crowd.times[0], crowd.times[1], crowd.times[2]))


@inner
def _is_superseded(aircraft: Record, tracks: Array, message: Record) -> bool:
    """Whether the crowd has gone over to another place, and left this track to one or two."""
    time, other = message.claim.time, tracks[1 - message.fit]
    heard_at = _all_heard_at(tracks[message.fit].crowd)
    if heard_at < aircraft.strayed_at < time < aircraft.strayed_at + SILENT_S:
        return True
    return bool(heard_at < other.began < time and is_crowded(other.crowd, time))


@inner
def _is_one_too_many(track: Record, messages: Array, line: Array, place: int) -> bool:
    message = messages[line[place]]
    time = message.claim.time
    if track.crowd.beat > time + 0.5 * _BURST_S:
        return True
    for index in line[max(place - 2, 0) : place + 3]:
        other = messages[index]
        close = abs(other.claim.time - time) < _LEAST_APART_S
        sure = other.spread_s + message.spread_s < SURE_S
        if close and sure and other.third != NONE and other.fit == message.fit:
            return True
    return False


@inner
def _pooled(messages: Array, line: Array, place: int) -> int:
    """How many receivers, up to the crowd, have lately put the aircraft where this message does."""
    message = messages[line[place]]
    one, two = message.witness, message.second
    for index in line[max(place - _NEIGHBOURS, 0) : place + _NEIGHBOURS]:
        other = messages[index]
        if other.dissents and other.receiver_bits != message.receiver_bits:
            for receiver in (other.witness, other.second, other.third):
                if (
                    receiver != NONE
                    and receiver not in (one, two)
                    and _are_together(message, other)
                ):
                    if two != NONE:
                        return CROWD
                    one, two = receiver, one
    return int(one != NONE) + int(two != NONE)


@inner
def _are_together(message: Record, other: Record) -> bool:
    apart_s = abs(message.claim.time - other.claim.time)
    if cpr.is_odd(message.body) == cpr.is_odd(other.body):
        return bool(5.0 * cpr_steps(message.body, other.body) < 300.0 + _FASTEST_M_S * apart_s)
    return not math.isnan(pairs.decode(message, other.body, apart_s)[0])


@inner
def _is_reachable(aircraft: Record, message: Record) -> bool:
    """From the aircraft's last claim. One that has none may be anywhere."""
    last = aircraft.route
    if math.isnan(last.lat):
        return True
    lat, lon = cpr.decode_near(message.body, last.lat, last.lon)
    if math.isnan(lat):
        return False
    away_m = distance_m(to_point(lat, lon, 0.0), to_point(last.lat, last.lon, 0.0))
    return bool(away_m < 1000.0 + _FASTEST_M_S * (message.claim.time - aircraft.last_time))
