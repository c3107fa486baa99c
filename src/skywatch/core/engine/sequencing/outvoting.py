"""No feeder has a veto: what one or two receivers say against the crowd leaves its track alone.

The *crowd* is three receivers. While it hears an aircraft, a message with fewer witnesses is
*contested* if it leaves the crowd's track, or if a transponder could not have sent it as well as
the others. It waits to one side for more copies. If none come it is *outvoted*: it gets a verdict
of insufficient coverage, and changes no track, route or incident. But one with a rough time is only
late, if it lies on the crowd's own path and has been passed.

A real jump is often heard by few receivers at first. So contested messages from one place pool
their witnesses, and any one is enough once the crowd's own track has fallen silent. Receivers that
keep reporting messages for which the crowd's leave no room are *doubted* about that aircraft. They
get neither benefit for some seconds after the crowd last heard it, or two minutes in an incident.
"""

import math
from typing import Final

from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing import proofs
from skywatch.core.engine.sequencing.history.pages import cpr_steps
from skywatch.core.engine.sequencing.ordering import overdue_at
from skywatch.core.engine.sequencing.position import cpr, pairs
from skywatch.core.engine.sequencing.records import (
    ADRIFT_S,
    NONE,
    SURE_S,
    Aircraft,
    Hearers,
    Message,
    Role,
    Sharing,
    Track,
)
from skywatch.core.physics import FASTEST_M_S

CROWD: Final = 3
SILENT_S: Final = 1.9
"""The crowd's track has missed too many messages for that to be chance."""

_LASTS_S = 10.0
_AUTHORITY_S = 7.5  # so that an address which is still heard is not `lost` meanwhile
_DOUBTED_S, _DOUBTED_IN_INCIDENT_S, _OUTLAST_GLITCH = 30.0, 120.0, 4
_ONE_BEAT_S = 0.7  # a transponder's messages are 0.4 to 0.6 s apart
_LOOSE = 0.6  # of the miss that would be a jump. Nearer claims cannot drag a track off the crowd's.
_LEAST_APART_S = 0.25
_INTERVAL_S, _BURST_S = 0.35, 2.0  # a transponder averages 0.5 s, but its messages may come bunched
_NEIGHBOURS = 24


@inner
def is_contested(
    aircraft: Aircraft,
    tracks: Rows[Track],
    messages: Rows[Message],
    line: Array,
    place: int,
    now: float,
) -> bool:
    """For a message whose `fit` is set. Also notes whether the crowd is behind it."""
    message = messages[line[place]]
    strong = message.third != NONE
    doubted = not strong and is_doubted(aircraft, message, now)
    message.dissents, message.backed = not _is_with_crowd(aircraft, tracks, message), strong
    if strong:
        if message.fit == NONE:
            aircraft.strayed_at = max(aircraft.strayed_at, message.claim.time)
        return False
    unanswered = now >= overdue_at(message) and aircraft.crowd_at <= message.arrived
    heard: bool = now - aircraft.crowd_at < SILENT_S and not unanswered
    if not message.dissents:
        track = tracks[message.fit]
        if message.witness == NONE and _has_been_left(aircraft.sharing, track, now):
            return True
        crowded = is_crowded(track.crowd, message.claim.time)
        surplus = doubted or (crowded and _is_one_too_many(track, messages, line, place))
        message.backed = crowded and not surplus and message.witness != NONE
        return surplus and heard
    if doubted:
        return bool(has_authority(aircraft, now) or aircraft.incident.began)
    message.backed = has_authority(aircraft, now) and _is_pooled_crowd(messages, line, place)
    return heard and not message.backed


@inner
def has_authority(aircraft: Aircraft, now: float) -> bool:
    return now - aircraft.crowd_at < _AUTHORITY_S


@inner
def is_crowded(crowd: Hearers, time: float) -> bool:
    return time - _all_heard_at(crowd) < _LASTS_S


@inner
def note_hearers(crowd: Hearers, message: Message) -> None:
    time, times = message.claim.time, crowd.times
    if message.third != NONE and time >= max(times[0], times[1], times[2]):
        times[0] = times[1] = times[2] = time
        crowd.receivers[0], crowd.receivers[1] = message.witness, message.second
        crowd.receivers[2] = message.third
        return
    for receiver in (message.witness, message.second, message.third):
        if receiver != NONE:
            seat = 0
            for other in range(CROWD):
                if crowd.receivers[other] == receiver:
                    seat = other
                    break
                if times[other] < times[seat]:
                    seat = other
            if time > times[seat]:
                crowd.receivers[seat], times[seat] = receiver, time


@inner
def note_numbered(aircraft: Aircraft, tracks: Rows[Track], message: Message, now: float) -> None:
    """A message has been placed, and judged in its own right."""
    if message.backed or (message.track != NONE and not has_authority(aircraft, now)):
        aircraft.main_generation = message.generation
    if message.track != NONE:
        track = tracks[message.track]
        if track.messages == 1:
            note_hearers(track.crowd, message)
        count_message(track.crowd, message)


@inner
def count_message(crowd: Hearers, message: Message) -> None:
    """Against what a transponder can send. One with no witness takes no room from the others."""
    if message.witness != NONE:
        time = message.claim.time
        busy_until = max(crowd.busy_until, time - _BURST_S) + _INTERVAL_S
        crowd.busy_until = min(busy_until, time + _BURST_S)


@inner
def doubt(aircraft: Aircraft, message: Message, now: float) -> None:
    """These witnesses contradicted the crowd while it went on hearing the aircraft.

    Only the latest two are kept, so a crowd is never doubted as a whole.
    """
    doubted = aircraft.doubted
    if not has_authority(aircraft, now):
        return
    if now - aircraft.doubted_at > _DOUBTED_S:
        doubted[0], doubted[1], aircraft.offences = NONE, NONE, 0
    for receiver in (message.witness, message.second):
        if receiver != NONE and receiver != doubted[0]:
            doubted[0], doubted[1] = receiver, doubted[0]
    aircraft.doubted_at, aircraft.offences = now, min(aircraft.offences + 1, _OUTLAST_GLITCH)


@inner
def is_doubted(aircraft: Aircraft, message: Message, now: float) -> bool:
    """Whether it has no witnesses but those that keep contradicting the crowd."""
    lasts_s = _DOUBTED_IN_INCIDENT_S if aircraft.incident.began else _DOUBTED_S
    if aircraft.offences < _OUTLAST_GLITCH or now - aircraft.doubted_at > lasts_s:
        return False
    doubted = True
    for receiver in (message.witness, message.second):
        doubted &= receiver == NONE or receiver in (aircraft.doubted[0], aircraft.doubted[1])
    return doubted


@inner
def leaves_no_room(aircraft: Aircraft, next_: Message) -> bool:
    """Whether the next message in line follows the last at once. A flickering spoof's would not."""
    return next_.claim.time - aircraft.last_time < _ONE_BEAT_S


@inner
def collides(message: Message, other: Message) -> bool:
    """Whether the crowd heard the other so close in time that one transponder cannot send both."""
    close = abs(other.since - message.claim.time) < _LEAST_APART_S
    sure = (
        message.clocked and proofs.is_proven(other) and other.spread_s + message.spread_s < SURE_S
    )
    return close and sure and other.third != NONE and other.fit == message.fit


@inner
def may_be_misdated(aircraft: Aircraft, tracks: Rows[Track], message: Message, now: float) -> bool:
    """Whether a contested message is on the crowd's own path, and only rough times oppose it."""
    if message.witness == NONE or is_doubted(aircraft, message, now):
        return False
    if message.prompt_counters:
        return False
    if message.fit != NONE:
        return tracks[message.fit].generation == aircraft.main_generation
    on_path = (
        abs(message.lead_s) < ADRIFT_S and aircraft.last_generation == aircraft.main_generation
    )
    return on_path or not aircraft.generations


@inner
def _all_heard_at(crowd: Hearers) -> float:
    return min(crowd.times[0], crowd.times[1], crowd.times[2])


@inner
def _is_with_crowd(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> bool:
    """Whether it simply continues a track that the crowd hears, or was the last to hear."""
    if message.fit == NONE:
        return False
    track = tracks[message.fit]
    note_hearers(track.crowd, message)
    if message.third != NONE:
        return True
    if _is_superseded(aircraft, tracks, message):
        return False
    if is_crowded(track.crowd, message.claim.time):
        return message.miss <= _LOOSE
    return track.generation == aircraft.main_generation


@inner
def _has_been_left(sharing: Sharing, track: Track, now: float) -> bool:
    """Whether the last claim with two witnesses was elsewhere. Hearsay then cannot hold it."""
    return now - sharing.time < _AUTHORITY_S and sharing.generation != track.generation


@inner
def _is_superseded(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> bool:
    """Whether the crowd has gone over to another place, and left this track to one or two."""
    time, other = message.claim.time, tracks[1 - message.fit]
    heard_at = _all_heard_at(tracks[message.fit].crowd)
    if heard_at < aircraft.strayed_at < time < aircraft.strayed_at + SILENT_S:
        return True
    return bool(
        other.generation and heard_at < other.began < time and is_crowded(other.crowd, time)
    )


@inner
def _is_one_too_many(track: Track, messages: Rows[Message], line: Array, place: int) -> bool:
    message = messages[line[place]]
    crowded_out = track.crowd.busy_until > message.claim.time + 0.5 * _BURST_S
    crowded_out |= message.witness == NONE  # it takes no room, so it is given none
    for index in line[max(place - 2, 0) : place + 3]:
        crowded_out |= collides(message, messages[index])
    for index in line[max(place - 1, 0) : place]:  # it may not outvote one that is just as weak
        other = messages[index]
        waits = other.role == Role.CONTESTED.value and not other.dissents and other.witness != NONE
        crowded_out |= waits and message.claim.time - other.claim.time < _LEAST_APART_S
    return bool(crowded_out)


@inner
def _is_pooled_crowd(messages: Rows[Message], line: Array, place: int) -> bool:
    """Whether three receivers have lately put the aircraft where this message does."""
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
                        return True
                    one, two = receiver, one
    return False


@inner
def _are_together(message: Message, other: Message) -> bool:
    apart_s = abs(message.claim.time - other.claim.time)
    if cpr.is_odd(message.body) == cpr.is_odd(other.body):
        return 5.0 * cpr_steps(message.body, other.body) < 300.0 + FASTEST_M_S * apart_s
    return not math.isnan(pairs.decode(message, other.body, apart_s)[0])
