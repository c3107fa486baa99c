"""When a message can take its `seq`.

A verdict closes the door on every earlier message that has not come yet. But an aircraft sends
positions at least 0.4 s apart, so a message within 0.8 s of the last one has nothing before it
and need not wait. Only a message after a gap waits for the slowest feeds.
"""

import math

from skywatch.base.jit import Array, Record, inner
from skywatch.engine.state import NONE

SETTLE_S = 2.5
"""By this long after it was sent, a message has all the copies that count as evidence."""

_NO_ROOM_S = 0.78
_GAP_WAIT_S = 1.95  # the missing message is at least 0.4 s older, so it has had 2.35 s
_SECOND_COPY_WAIT_S = 1.0
_BURST_S = 0.15  # stalled feeds that recover together do so within this


@inner
def next_in_order(aircraft: Record, messages: Array, open_: Array, count: int) -> int:
    """The earliest message that can still take a `seq`. Ties go to the first to arrive."""
    best, best_time = NONE, math.inf
    for place in range(count):
        message = messages[open_[place]]
        if _is_waiting(aircraft, message) and message.claim.time < best_time - 0.01:
            best, best_time = open_[place], message.claim.time
    return best


@inner
def ready_at(aircraft: Record, message: Record) -> float:
    sent: float = message.claim.time
    if sent - aircraft.last_time + message.spread_s + aircraft.last_spread_s > _NO_ROOM_S:
        return max(sent + _GAP_WAIT_S, float(message.arrived) + _BURST_S)
    return 0.0 if message.corroborated else sent + _SECOND_COPY_WAIT_S


@inner
def settles_at(message: Record) -> float:
    return float(max(message.claim.time + SETTLE_S, message.arrived + 0.5))


@inner
def next_to_settle(aircraft: Record, messages: Array, open_: Array, count: int) -> int:
    """The place in `open_` of the earliest message that is judged, or came too late to be."""
    best, best_time = NONE, math.inf
    for place in range(count):
        message = messages[open_[place]]
        if message.claim.time < best_time and not _is_waiting(aircraft, message):
            best, best_time = place, message.claim.time
    return best


@inner
def _is_waiting(aircraft: Record, message: Record) -> bool:
    closed = aircraft.last_time - min(aircraft.last_spread_s, 0.3)
    return bool(not message.judged and message.claim.time > closed)
