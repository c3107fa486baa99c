"""Which of an aircraft's messages was sent first.

The witnesses, best first:

1. One receiver's counter, which is right even when its feed is late or replayed.
2. Times of sending, unless they are too rough for the gap between them.
3. Places along the track. An aircraft moves 100 m between messages, and CPR resolves 5 m.
4. Receivers that heard both.

A message from a backlog that no clock dates has only a latest possible time.
"""

import math

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.position.tracks import is_established, lead_s
from skywatch.core.engine.state import SETTLE_S, UNKNOWN_AGE_S
from skywatch.core.intake.records import BACKLOG

_ROUGH_S = 0.12  # two spreads that add up to more than this may have swapped their messages
_VERY_ROUGH_S = 0.5
_STILL_GOING_S = 2.0  # an aircraft judged this lately is being heard live
_WAITING_S = 5.0  # the same, allowing for later messages that are waiting after a gap
_TWIN_S = 0.25  # a message this close to the last is another aircraft's, with the same address
_SAME_PLACE_S = 0.1
_LATENCY_S = 1.5  # how far back an honest position may step
_NEAR_S = 4.0
_NEXT_COUNTS = 1 << 36  # a minute or more on any real counter, which a random one seldom hits
_VOTERS = 12


@inner
def is_before(tracks: Array, copies: Array, message: Record, other: Record, by_place: bool) -> bool:
    """A tie goes to `other`, which arrived first."""
    if _follows(message.stamp, other.stamp):
        return False
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    if by_place and _is_rough(apart_s, spread_s):
        own_s, others_s = placed_s(tracks, message, spread_s), placed_s(tracks, other, spread_s)
        if abs(others_s - own_s) > _SAME_PLACE_S:
            return others_s > own_s
        if spread_s >= UNKNOWN_AGE_S and math.isnan(own_s) != math.isnan(others_s):
            return math.isnan(others_s)  # the track comes before a jump from it
        votes = _passed_on_first(copies, message, other)
        if votes != 0:
            return votes > 0
    return bool(apart_s > 0.01)


@inner
def is_before_last(aircraft: Record, tracks: Array, message: Record, by_place: bool) -> bool:
    """Whether a later message has already been judged."""
    if _follows(message.stamp, aircraft.last_stamp):
        return False
    spread_s = message.spread_s + aircraft.last_spread_s
    if message.spread_s >= UNKNOWN_AGE_S:
        room_s = message.claim.time - aircraft.last_dated
        return by_place and _is_old(placed_s(tracks, message, spread_s), room_s)
    apart_s = message.claim.time - aircraft.last_time
    rough = _is_rough(apart_s, spread_s)
    # A lone copy from behind a track that is still going is late or replayed, whatever its time
    # says. With two witnesses it could be a jump back, which must be judged.
    doubted = apart_s < (_TWIN_S if message.corroborated else _WAITING_S)
    if by_place and (rough or doubted) and apart_s > -SETTLE_S and not is_shared(tracks):
        by_place_s = placed_s(tracks, message, spread_s)
        if doubted and by_place_s < -(_SAME_PLACE_S if rough else _LATENCY_S):
            return True
        if rough and _SAME_PLACE_S < by_place_s < _NEAR_S:
            return False
    surer = message.corroborated and message.spread_s < aircraft.last_spread_s
    return bool(apart_s < -max(_TWIN_S, min(2.0 * aircraft.last_spread_s, SETTLE_S) * surer))


@inner
def is_shared(tracks: Array) -> bool:
    """Whether two aircraft are using the address, so that neither's track speaks for both."""
    one, other = tracks[0], tracks[1]
    together_s = min(one.motion.time, other.motion.time) - max(one.began, other.began)
    both_going = abs(one.motion.time - other.motion.time) < _NEAR_S
    return bool(together_s > 1.0 and both_going and is_established(one) and is_established(other))


@inner
def placed_s(tracks: Array, message: Record, spread_s: float) -> float:
    """A slow aircraft's steps are lost in its position's noise, but beat a very rough time."""
    return lead_s(tracks, message, 15.0 if spread_s > _VERY_ROUGH_S else 50.0)


@inner
def _is_old(by_place_s: float, room_s: float) -> bool:
    """For a message of unknown age, which came `room_s` after the aircraft was last heard live.

    One further ahead than the aircraft could have flown by then is from before a turn.
    """
    if math.isnan(by_place_s):
        return room_s < _STILL_GOING_S
    return by_place_s < -_SAME_PLACE_S or by_place_s > 1.2 * room_s + _STILL_GOING_S


@inner
def _passed_on_first(copies: Array, message: Record, other: Record) -> int:
    """How many more receivers put `message` before `other` than after it."""
    votes = 0
    for own in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for others in copies[other.copies : other.copies + min(other.count, _VOTERS)]:
            if own.receiver == others.receiver:
                by_clock_s = others.reading_s - own.reading_s
                if abs(by_clock_s) < SETTLE_S:
                    votes += 1 if by_clock_s > 0.0 else -1
                elif own.flags & others.flags & BACKLOG:  # a queue keeps its order
                    votes += 1 if own.id < others.id else -1
    return votes


@inner
def _follows(stamp: Record, earlier: Record) -> bool:
    counted = earlier.clock > 0 and 0 < stamp.clock - earlier.clock < _NEXT_COUNTS
    return bool(stamp.receiver == earlier.receiver and counted)


@inner
def _is_rough(apart_s: float, spread_s: float) -> bool:
    close = spread_s > _ROUGH_S and abs(apart_s) < min(4.0 * spread_s, _STILL_GOING_S)
    return close or spread_s >= UNKNOWN_AGE_S
