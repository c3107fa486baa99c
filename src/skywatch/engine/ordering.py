"""When a message can take its `seq`.

A verdict closes the door on every earlier message that has not come yet. But an aircraft sends
positions at least 0.4 s apart, so a message within 0.8 s of the last one has nothing before it
and need not wait. Only a message after a gap waits for the slowest feeds.

Where times are too rough to order two messages, their places along the track do, or else the
receivers that heard both. A backlog that no clock dates is also dated by place.
"""

import math

from skywatch.base.jit import Array, Record, inner
from skywatch.engine.position.tracks import lead_s
from skywatch.engine.state import NONE, UNKNOWN_AGE_S

SETTLE_S = 2.3
"""By this long after it was sent, a message has all the copies that count as evidence."""

_NO_ROOM_S = 0.78
_GAP_WAIT_S = 1.95  # the missing message is at least 0.4 s older, so it has had 2.35 s
_BURST_S = 0.15  # stalled feeds that recover together do so within this
_ROUGH_S = 0.12  # two spreads that add up to more than this may have swapped their messages
_ROUGHEST_S = 2.0
_STILL_GOING_S = 2.0
_LEAST_S = 0.25
_SAME_PLACE_S = 0.1
_NEXT_COUNTS = 1 << 36  # a minute or more on any real counter, which a random one seldom hits
_COMPARED_BY_PLACE = 64  # bounds the cost of a long backlog
_VOTERS = 12
_CROWDED = 256


@inner
def next_in_order(
    aircraft: Record, tracks: Array, messages: Array, copies: Array, open_: Array, count: int
) -> int:
    """The earliest message that can still take a `seq`. Marks those that no longer can."""
    best, waiting = NONE, 0
    for place in range(count):
        message = messages[open_[place]]
        if message.judged:
            continue
        if message.placed:
            return int(open_[place])
        waiting += 1
        by_place = waiting <= _COMPARED_BY_PLACE
        message.missed = _is_before_last(aircraft, tracks, message, by_place)
        if message.missed:
            continue
        if best == NONE or _is_before(tracks, copies, message, messages[best], by_place):
            best = open_[place]
    return best


@inner
def fix_time(
    aircraft: Record, tracks: Array, message: Record, messages: Array, open_: Array, count: int
) -> None:
    """Make the time of the next message in order agree with that order."""
    if message.spread_s >= UNKNOWN_AGE_S:
        by_place = aircraft.last_time + _lead_s(tracks, message, message.spread_s)
        if by_place < message.claim.time:
            message.claim.time = by_place
    for place in range(count):
        later = messages[open_[place]]
        surer = later.corroborated or later.spread_s <= message.spread_s
        if surer and not later.judged and not later.missed:
            message.claim.time = min(message.claim.time, later.claim.time)
    message.claim.time = max(message.claim.time, aircraft.last_time + 0.001)
    if message.spread_s < UNKNOWN_AGE_S:
        aircraft.last_dated = message.claim.time


@inner
def ready_at(aircraft: Record, message: Record) -> float:
    sent: float = message.claim.time
    if aircraft.open > _CROWDED:
        return 0.0
    if sent - aircraft.last_time + message.spread_s + aircraft.last_spread_s > _NO_ROOM_S:
        return max(sent + _GAP_WAIT_S, float(message.arrived) + _BURST_S)
    return 0.0


@inner
def gives_up_at(aircraft: Record, tracks: Array, message: Record) -> float:
    """How long a message waits for a second witness: longer if its track usually gets one."""
    usual = message.track != NONE and tracks[message.track].well_heard > 0.8
    wait_s = _GAP_WAIT_S if usual else 0.6
    return 0.0 if aircraft.open > _CROWDED else float(message.claim.time + wait_s)


@inner
def next_to_settle(messages: Array, open_: Array, count: int) -> int:
    """The place in `open_` of the earliest message that is judged, or came too late to be."""
    best, best_time = NONE, math.inf
    for place in range(count):
        message = messages[open_[place]]
        if message.claim.time < best_time and (message.judged or message.missed):
            best, best_time = place, message.claim.time
    return best


@inner
def settles_at(message: Record) -> float:
    return float(max(message.claim.time + SETTLE_S, message.kept_until))


@inner
def _is_before(
    tracks: Array, copies: Array, message: Record, other: Record, by_place: bool
) -> bool:
    """A tie goes to `other`, which arrived first."""
    if _follows(message.stamp, other.stamp):
        return False
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    if by_place and _is_rough(apart_s, spread_s):
        own_s, others_s = _lead_s(tracks, message, spread_s), _lead_s(tracks, other, spread_s)
        if abs(others_s - own_s) > _SAME_PLACE_S:
            return others_s > own_s
        if spread_s >= UNKNOWN_AGE_S and math.isnan(own_s) != math.isnan(others_s):
            return math.isnan(others_s)  # the track comes before a jump from it
        votes = _heard_first(copies, message, other)
        if votes != 0:
            return votes > 0
    return bool(apart_s > 0.01)


@inner
def _is_before_last(aircraft: Record, tracks: Array, message: Record, by_place: bool) -> bool:
    if _follows(message.stamp, aircraft.last_stamp):
        return False
    apart_s = message.claim.time - aircraft.last_time
    spread_s = message.spread_s + aircraft.last_spread_s
    if message.spread_s >= UNKNOWN_AGE_S:
        room_s = message.claim.time - aircraft.last_dated
        return by_place and _is_old(_lead_s(tracks, message, spread_s), room_s)
    rough = _is_rough(apart_s, spread_s)
    # A lone copy from behind a track that is still going is late or replayed, whatever its time
    # says. With two witnesses it could be a jump back, which must be judged.
    doubted = apart_s < (_STILL_GOING_S if not message.corroborated else _LEAST_S)
    if by_place and (rough or doubted) and apart_s > -SETTLE_S:
        by_place_s = _lead_s(tracks, message, spread_s)
        if doubted and by_place_s < (-_SAME_PLACE_S if rough else -1.5):
            return True
        if rough and _SAME_PLACE_S < by_place_s < 4.0:
            return False
    # Within 0.25 s it is another aircraft with the same address, and takes its turn.
    surer = message.corroborated and message.spread_s < aircraft.last_spread_s
    return bool(apart_s < -max(0.25, min(2.0 * aircraft.last_spread_s, SETTLE_S) * surer))


@inner
def _heard_first(copies: Array, message: Record, other: Record) -> int:
    """How many more receivers passed on `message` before `other` than after it."""
    votes = 0
    for own in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for others in copies[other.copies : other.copies + min(other.count, _VOTERS)]:
            if own.receiver == others.receiver:
                by_clock_s = others.reading_s - own.reading_s
                first = by_clock_s > 0.0 if abs(by_clock_s) < SETTLE_S else own.id < others.id
                votes += 1 if first else -1
    return votes


@inner
def _is_old(by_place_s: float, room_s: float) -> bool:
    """For a message of unknown age, which came `room_s` after the aircraft was last heard live."""
    if math.isnan(by_place_s):
        return room_s < _STILL_GOING_S
    return by_place_s < -_SAME_PLACE_S or by_place_s > 1.2 * room_s + _STILL_GOING_S


@inner
def _lead_s(tracks: Array, message: Record, spread_s: float) -> float:
    """A slow aircraft's steps are lost in its position's noise, but are better than no time."""
    return lead_s(tracks, message, 15.0 if spread_s >= UNKNOWN_AGE_S else 50.0)


@inner
def _follows(stamp: Record, earlier: Record) -> bool:
    """One receiver's own order is right even when its feed is replayed at the wrong speed."""
    counted = earlier.clock > 0 and 0 < stamp.clock - earlier.clock < _NEXT_COUNTS
    return bool(stamp.receiver == earlier.receiver and counted)


@inner
def _is_rough(apart_s: float, spread_s: float) -> bool:
    close = spread_s > _ROUGH_S and abs(apart_s) < min(4.0 * spread_s, _ROUGHEST_S)
    return close or spread_s >= UNKNOWN_AGE_S
