"""How each hearer kept in step with an aircraft's numbered messages.

A hearer's marks are soon overwritten, but its *pace* says for longer what its counter read at any
of those messages or, with no counter, how far its stream has got. So it can show that old bytes
were sent again, even where no zero has been learned. It takes no other traffic to do that.
"""

import math
from typing import Final

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.records import UNKNOWN_AGE_S, Aircraft, Footing, Message, Pace
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import CLOCKED

_ROUGH_S: Final = 4.0  # of the numbered messages' times. Marks last for far longer.
_IN_STEP_S: Final = 1.0
_SAMPLED: Final = 8  # one message in so many, while zeros date them
_KEPT_S: Final = 60.0  # unheard, before a hearer gives way to another


@inner
def remember(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> None:
    """The hearers of a message that is closing."""
    wanted = message.counters < 2 or message.seq % _SAMPLED == 1
    if not (wanted and message.judged and message.spread_s < UNKNOWN_AGE_S):
        return
    # With no counter, only this tells that a slow feed has not given the message its time.
    time, sure = (
        message.claim.time,
        message.corroborated and message.footing != Footing.BEHIND.value,
    )
    for copy in copies[message.copies : message.copies + min(message.count, len(aircraft.paces))]:
        if not (copy.flags & CLOCKED if copy.counter else sure):
            continue
        pace, zero = _pace_of(aircraft, copy.receiver), time - copy.reading_s
        if pace.until and pace.receiver == copy.receiver:
            one_stream = math.isnan(pace.zero) and pace.connection == copy.connection
            goes_on = abs(pace.zero - zero) < _ROUGH_S if copy.counter else one_stream
            free = not goes_on
        else:
            goes_on, free = False, time > pace.until + _KEPT_S
        if free:
            pace.receiver, pace.connection = copy.receiver, copy.connection
            pace.zero, pace.since = zero, int(time)
        if free or goes_on:
            pace.until = int(time) + 1


@inner
def is_after(aircraft: Aircraft, reception: Record, first: float, until: float) -> bool:
    """Whether its hearer was in step at `first`, and heard it after `until`."""
    pace = _pace_of(aircraft, reception.receiver)
    if pace.receiver != reception.receiver or not pace.since - _ROUGH_S < first < pace.until:
        return False
    if not reception.clock:
        return has_passed(aircraft, reception, until + _ROUGH_S)
    time = pace.zero + clock_seconds(reception.clock, reception.flags | CLOCKED)
    return bool(until + _ROUGH_S < time < reception.server_time + _ROUGH_S)


@inner
def has_passed(aircraft: Aircraft, reception: Record, time: float) -> bool:
    """With no counter: whether its connection had already brought a message from after then."""
    pace = _pace_of(aircraft, reception.receiver)
    one_stream = (pace.receiver, pace.connection) == (reception.receiver, reception.connection)
    return bool(one_stream and time < pace.until <= reception.server_time + 1.0)


@inner
def is_in_step(aircraft: Aircraft, reception: Record, sent: float, since: float) -> bool:
    """Whether its counter bears out this time, and has kept that pace since then."""
    pace = _pace_of(aircraft, reception.receiver)
    time = pace.zero + clock_seconds(reception.clock, reception.flags)
    kept = pace.receiver == reception.receiver and pace.since - _ROUGH_S < since
    return bool(kept and abs(time - sent) < _IN_STEP_S)


@inner
def _pace_of(aircraft: Aircraft, receiver: int) -> Pace:
    """Its own, or else the one that has been idle for longest."""
    idlest = aircraft.paces[0]
    for pace in aircraft.paces:
        if pace.receiver == receiver and pace.until:
            return pace
        if pace.until < idlest.until:
            idlest = pace
    return idlest
