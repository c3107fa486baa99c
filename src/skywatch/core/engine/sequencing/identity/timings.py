"""What times can say about a copy and a message that have the same bytes.

Any one time may be wrong: a clock jumps, and a feed with no counter stalls unseen.
"""

import math
from typing import Final

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import Tick
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S
from skywatch.core.engine.sequencing.records import Message
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import CLOCKED, HEARSAY
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.model.clocks import arrival_m

FLIGHT_S: Final = 0.01
"""Longer than any signal takes."""
NEXT_SENDING_S: Final = 0.5
"""A copy that is this far from a message's time is nearer to where a repeat would be."""

_LEAST_INTERVAL_S = 0.39  # of a transponder, less a signal's flight
_AGREED_S = 0.1
_VOTERS = 4


@inner
def apart_s(
    message: Message,
    copies: Rows[Copy],
    reception: Record,
    sent: float,
    tick: Tick,
    repeating: bool,
) -> float:
    """0 if calibrated clocks show one sending. Infinite if they and the server agree on two.

    They also agree if the earlier copy's clock has just jumped back, but then that one seems slow.
    A step forward can hide, so an aircraft that is not yet `repeating` needs a whole interval.
    In a queue any step can, so there it needs a count.
    """
    least_s = 1.5 * SAME_S if repeating else _LEAST_INTERVAL_S
    reading_s, agreeing = clock_seconds(reception.clock, reception.flags), 0
    queued = reception.lag_s > LONGEST_BATCH_S or (
        reception.receiver < len(tick.feeds) and tick.feeds[reception.receiver].queued
    )
    voters = min(message.count, _VOTERS) * (reception.flags & (CLOCKED | HEARSAY) == CLOCKED)
    for copy in copies[message.copies : message.copies + voters]:
        if copy.flags & (CLOCKED | HEARSAY) == CLOCKED:
            step_s = counted_s(copy, reception.receiver, reading_s, tick.clocks)
            if abs(step_s) < FLIGHT_S:
                return 0.0
            if abs(step_s) > least_s and abs(_served_s(copy, reception, tick) - step_s) < _AGREED_S:
                if step_s > 0.0:
                    agreeing += (1 + (copy.lag_s < SAME_S)) * (repeating or not queued)
                else:
                    agreeing += 2 * (reception.lag_s < SAME_S)
    return math.inf if agreeing > 1 else float(abs(sent - message.claim.time))


@inner
def _served_s(copy: Copy, reception: Record, tick: Tick) -> float:
    """How much later it is by the server. Detours are left out, since counters measure those."""
    slower_s = tick.feeds[reception.receiver].delay_s - tick.feeds[copy.receiver].delay_s
    return float(reception.server_time - reception.lag_s - copy.heard - slower_s)


@inner
def tolerance_s(message: Message, spread_s: float) -> float:
    """Within which a copy's time fits the message's."""
    return min(SAME_S + 1.5 * (spread_s + message.spread_s), NEXT_SENDING_S)


@inner
def counted_s(copy: Copy, receiver: int, reading_s: float, clocks: Array) -> float:
    """How long after a copy a receiver's clock read this. NaN unless the two clocks compare."""
    if max(copy.receiver, receiver) >= len(clocks):
        return math.nan
    one, two = clocks[copy.receiver], clocks[receiver]
    if not one.island or one.island != two.island:
        return math.nan
    return (arrival_m(two, reading_s) - arrival_m(one, copy.reading_s)) / LIGHT_M_S
