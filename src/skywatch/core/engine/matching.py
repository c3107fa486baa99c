"""Which open message a reception is a copy of.

Copies of one message have the same bytes, but so do two messages of an aircraft that is frozen,
hovers, or updates its position only once a second. Time alone cannot tell the cases apart, since
feeds run seconds late. So equal bytes are one message, unless one receiver reports them twice or
calibrated clocks show two transmissions. Time decides only for an aircraft that stands still.
"""

import math
from typing import Any, Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Tick
from skywatch.core.engine.repeats import is_repeating, was_repeated
from skywatch.core.engine.state import (
    NONE,
    SAME_S,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Repeat,
    Sky,
    bit_of,
)
from skywatch.core.intake.clock import COUNTS_PER_S, clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY
from skywatch.core.model.clocks import arrival_m

SURPLUS: Final = -2
"""In place of a message: the copy seems to be of a closed one, and must join no other."""

_FLIGHT_S = 0.01  # longer than any signal takes
_AGREED_S = 0.25
_VOTERS = 4


@inner
def match(
    aircraft: Record, sky: Sky, reception: Record, sent: float, spread_s: float, tick: Tick
) -> tuple[int, bool, int]:
    """The open message that this is a copy of, or NONE, or SURPLUS.

    Also whether that has this receiver's copy already, and what this shows of its `Repeat`.
    """
    body: Any = np.int64(reception.body)
    best, best_apart_s, best_held, repeat = NONE, math.inf, False, Repeat.NONE.value
    index, noted = aircraft.newest if aircraft.open_bits & bit_of(body) else NONE, False
    while index != NONE:
        message = sky.messages[index]
        if message.body == body and message.head == reception.head:
            repeating, apart_s = is_repeating(aircraft, body), abs(sent - message.claim.time)
            held, earlier_s = _since_own_copy_s(message, sky.copies, reception, repeating)
            prompt = earlier_s == math.inf and apart_s < SAME_S
            if earlier_s < SAME_S or (prompt and not repeating and not message.repeat):
                return int(index), held, Repeat.NONE.value
            repeat = max(repeat, Repeat.TIMED.value)
            noted |= message.repeat == Repeat.SHOWN.value
            if earlier_s < math.inf:
                if earlier_s < SETTLE_S and (message.judged or not message.unique):
                    repeat = Repeat.SHOWN.value
            else:
                counted_s = _by_calibrated_clocks_s(message, sky.copies, reception, tick.clocks)
                apart_s *= not abs(counted_s) < _FLIGHT_S
                if apart_s < best_apart_s and not _is_later(message, sky.copies, counted_s, sent):
                    best, best_apart_s, best_held = index, apart_s, held
        index = message.older
    if best != NONE and was_repeated(aircraft, body) and not aircraft.moving:
        spread_s += sky.messages[best].spread_s
        dated = spread_s < UNKNOWN_AGE_S and not reception.flags & HEARSAY
        if dated and best_apart_s > SAME_S + 1.5 * spread_s:
            return NONE, False, repeat
    if best == NONE or (repeat == Repeat.SHOWN.value and not noted):
        return best, best_held, repeat
    if best_apart_s and _is_of_closed(sky.messages[best], reception, sent, spread_s, tick.now):
        return SURPLUS, False, Repeat.NONE.value
    return best, best_held, Repeat.NONE.value


@inner
def _is_of_closed(
    message: Record, reception: Record, sent: float, spread_s: float, now: float
) -> bool:
    """Whether a late copy may be of the closed message that this open one repeats.

    That one's verdict may name the same reception, as it came over another connection. And if it
    joined the repeat, its receiver's true copy of the repeat would seem to show a third message.
    """
    prompt = message.spread_s < UNKNOWN_AGE_S and message.arrived < message.claim.time + SETTLE_S
    if not (message.repeat and prompt):  # a backlog's messages are all open together
        return False
    if spread_s >= UNKNOWN_AGE_S:
        return bool(message.judged and reception.clock)
    return bool(sent < min(message.claim.time - SAME_S, now - SETTLE_S + SAME_S))


@inner
def _by_calibrated_clocks_s(
    message: Record, copies: Array, reception: Record, clocks: Array
) -> float:
    """How long after the message this copy was heard, by the nearest clock. NaN if none tells."""
    nearest_s = math.nan
    if reception.flags & (CLOCKED | HEARSAY) == CLOCKED and reception.receiver < len(clocks):
        own = clocks[reception.receiver]
        own_m = arrival_m(own, clock_seconds(reception.clock, reception.flags))
        for copy in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
            usable = copy.flags & (CLOCKED | HEARSAY) == CLOCKED
            if usable and own.island and clocks[copy.receiver].island == own.island:
                apart_s = (own_m - arrival_m(clocks[copy.receiver], copy.reading_s)) / LIGHT_M_S
                nearest_s = nearest_s if abs(nearest_s) < abs(apart_s) else apart_s
    return nearest_s


@inner
def _is_later(message: Record, copies: Array, counted_s: float, sent: float) -> bool:
    """Whether clocks and server agree on a later transmission.

    They also do if the message's only clock has just jumped back, but then its copy seems slow.
    """
    agreed = counted_s > 1.5 * SAME_S and abs(sent - message.claim.time - counted_s) < _AGREED_S
    return bool(agreed and (message.corroborated or copies[message.copies].lag_s < SAME_S))


@inner
def _since_own_copy_s(
    message: Record, copies: Array, reception: Record, repeating: bool
) -> tuple[bool, float]:
    """Whether the message has this receiver's copy, and how long before this one it heard that.

    The time is infinite if that cannot be told, as between two connections with no counter.
    """
    if not message.receiver_bits & bit_of(reception.receiver):
        return False, math.inf
    for index in range(message.copies + message.count - 1, message.copies - 1, -1):
        copy = copies[index]
        if copy.receiver == reception.receiver:
            same_line = copy.connection == reception.connection
            counter = reception.clock & 0xFFFF_FFFF
            maybe_stuck = repeating and same_line and not reception.flags & CLOCKED
            if reception.clock and counter == copy.counter and not maybe_stuck:
                return True, 0.0
            if reception.flags & HEARSAY or not (same_line or counter != copy.counter):
                return True, math.inf
            return True, _between_s(copy, reception)
    return False, math.inf


@inner
def _between_s(copy: Record, reception: Record) -> float:
    """Between two of one receiver's frames. Counters far out of step are of two merged radios."""
    by_server_s = abs(reception.server_time - reception.lag_s - copy.heard)
    by_clock_s = abs(clock_seconds(reception.clock, reception.flags) - copy.reading_s)
    if abs(by_clock_s - by_server_s) < SETTLE_S:
        return float(by_clock_s)
    if reception.clock and reception.flags & (BACKLOG | CLOCKED) == BACKLOG:  # it came all at once
        return float(min((reception.clock - copy.counter & 0xFFFF_FFFF) / COUNTS_PER_S, 1.0))
    return float(by_server_s)
