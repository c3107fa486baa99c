"""When a message can take its `seq`.

A verdict closes the door on every earlier message that has not come yet. But an aircraft sends
positions at least 0.4 s apart, so a message within 0.8 s of the last one has nothing before it
and need not wait. Only a message after a gap waits for the slowest feeds.
"""

import math
from typing import Final

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.precedence import is_before, is_before_last, is_shared, placed_s
from skywatch.core.engine.state import NONE, SETTLE_S, UNKNOWN_AGE_S

AHEAD_S: Final = 1.0
"""A thawed log runs further ahead of the watermark, and so of other copies and of the clocks."""

_NO_ROOM_S = 0.78
_GAP_WAIT_S = 1.95  # the missing message is at least 0.4 s older, so it has had 2.35 s
_BURST_S = 0.15  # stalled feeds that recover together do so within this
_OVERTAKING_S = 2.0  # or each new message could go first, and keep the others waiting for ever
_COMPARED_BY_PLACE = 64  # bounds the cost of a long backlog
_CROWDED = 256


@inner
def next_in_order(
    aircraft: Record, tracks: Array, messages: Array, copies: Array, open_: Array, count: int
) -> int:
    """The earliest message that can still take a `seq`. Marks those that no longer can."""
    best, waiting, first = NONE, 0, math.inf
    for place in range(count):
        message = messages[open_[place]]
        if message.judged:
            continue
        if message.placed and not is_shared(tracks):
            return int(open_[place])
        waiting += 1
        by_place = waiting <= _COMPARED_BY_PLACE
        message.missed = is_before_last(aircraft, tracks, message, by_place)
        dated = message.spread_s < UNKNOWN_AGE_S
        if message.missed or (dated and message.claim.time > first + _OVERTAKING_S):
            continue
        first = min(first, message.claim.time)
        if best == NONE or is_before(tracks, copies, message, messages[best], by_place):
            best = open_[place]
    return best


@inner
def fix_time(
    aircraft: Record, tracks: Array, message: Record, messages: Array, open_: Array, count: int
) -> None:
    """Make the time of the next message in order agree with that order."""
    if message.spread_s >= UNKNOWN_AGE_S:
        by_place = aircraft.last_time + placed_s(tracks, message, message.spread_s)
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
        waited = sent + _GAP_WAIT_S
        return max(waited, float(message.arrived) + _BURST_S)
    return sent - AHEAD_S


@inner
def gives_up_at(aircraft: Record, tracks: Array, message: Record) -> float:
    """How long a message waits for a second witness: longer if its track usually gets one."""
    usual = message.track != NONE and tracks[message.track].well_heard > 0.8
    sent: float = message.claim.time
    waited = sent + (_GAP_WAIT_S if usual else 0.6)
    return 0.0 if aircraft.open > _CROWDED else waited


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
