"""Which open message a reception is a copy of.

Copies of one message have the same bytes, but so do two messages of an aircraft that is frozen,
hovers, or updates its position only once a second. A copy joins the nearest in time that it can be
of. A wrong choice here costs a witness, not a verdict: `repeats` decides how many are given.
"""

import math
from typing import Any, Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.context import Tick
from skywatch.core.engine.repeats import is_standing
from skywatch.core.engine.state import NONE, SETTLE_S, UNKNOWN_AGE_S, Role, Sky, bit_of
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.model.clocks import arrival_m

SURPLUS: Final = -2
"""In place of a message: the copy seems to be of a closed one, and must join no other."""

_FLIGHT_S = 0.01  # longer than any signal takes
_AGREED_S, _EXACT_S = 0.25, 0.05
_VOTERS = 4


@inner
def match(
    aircraft: Record, sky: Sky, reception: Record, sent: float, spread_s: float, tick: Tick
) -> tuple[int, bool, int, bool]:
    """The open message that this is a copy of, or NONE, or SURPLUS.

    Also whether that has this receiver's copy already, this copy's turn, and whether any other
    open message has its bytes.
    """
    body: Any = np.int64(reception.body)
    turn = 1 if reception.flags & HEARSAY else _turn_of(reception)
    best, best_apart_s, best_held, equal = NONE, math.inf, False, 0
    index = aircraft.newest if aircraft.open_bits & bit_of(body) else NONE
    while index != NONE:
        message = sky.messages[index]
        if message.body == body and message.head == reception.head:
            apart_s, own = abs(sent - message.claim.time), _own_copy(message, sky.copies, reception)
            after = math.nan if own == NONE else _turns_after(sky.copies[own], reception)
            if after == 0.0:
                return int(index), True, turn, False
            alone = turn == 1 and not message.has_equal and not is_standing(aircraft, body)
            if alone and own == NONE and apart_s < SAME_S:
                return int(index), False, turn, False
            equal += 1
            if not math.isnan(after):
                if after > 0.0:
                    turn = max(turn, _turn_then(message, sky.copies[own], reception) + 1)
            elif message.turn >= turn or not message.unique:
                counted_s = _by_calibrated_clocks_s(message, sky.copies, reception, tick.clocks)
                apart_s *= not abs(counted_s) < _FLIGHT_S
                if _is_later(message, sky.copies, counted_s, sent):
                    exact = abs(apart_s - counted_s) < _EXACT_S < apart_s - SAME_S - _EXACT_S
                    turn = max(turn, 1 + (exact and message.judged and message.third != NONE))
                elif apart_s < best_apart_s:
                    best, best_apart_s, best_held = index, apart_s, own != NONE
        index = message.older
    turn = min(turn, MOST_TURNS)
    if best != NONE:
        message = sky.messages[best]
        spreads_s = spread_s + message.spread_s
        timed = spreads_s < UNKNOWN_AGE_S and not reception.flags & HEARSAY
        repeating = max(turn, message.turn) > 1 or is_standing(aircraft, body)
        apart = repeating and timed and best_apart_s > SAME_S + 1.5 * spreads_s
        if apart or (message.unique and message.turn < turn):
            best, best_held = NONE, False
        elif best_apart_s and _is_of_closed(message, reception, sent, spread_s, tick.now):
            return SURPLUS, False, turn, False
    has_equal = equal > (best != NONE)
    if has_equal:
        _note_equal(aircraft, sky.messages, body)
    return best, best_held, turn, has_equal


@inner
def _note_equal(aircraft: Record, messages: Array, body: int) -> None:
    index = aircraft.newest
    while index != NONE:
        messages[index].has_equal |= messages[index].body == body
        index = messages[index].older


@inner
def _is_of_closed(
    message: Record, reception: Record, sent: float, spread_s: float, now: float
) -> bool:
    """Whether a late copy may be of the closed message that this open one repeats.

    That one's verdict may name the same reception, as it came over another connection. And if it
    joined the repeat, its receiver's true copy of the repeat would seem to show a third message.
    """
    prompt = message.spread_s < UNKNOWN_AGE_S and message.arrived < message.claim.time + SETTLE_S
    if not (message.turn > 1 and prompt):  # a backlog's messages are all open together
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
def _own_copy(message: Record, copies: Array, reception: Record) -> int:
    """The row of the message's copy from this receiver, or NONE."""
    if message.receiver_bits & bit_of(reception.receiver):
        for index in range(message.copies + message.count - 1, message.copies - 1, -1):
            if copies[index].receiver == reception.receiver:
                return index
    return NONE


@inner
def _turn_of(copy: Record) -> int:
    return int(copy.flags // TURN + 1)


@inner
def _turn_then(message: Record, own: Record, reception: Record) -> int:
    """Of the receiver's earlier copy. If that alone is a message in line, history's count holds."""
    in_line = message.unique and message.role == Role.IN_LINE.value and message.prompt
    sole = message.count == 1 and not message.has_equal
    return int(message.turn) if in_line and sole and own.flags & CLOCKED else _turn_of(own)


@inner
def _turns_after(copy: Record, reception: Record) -> float:
    """Of one receiver's equal frames: 0 if they are one transmission, above 0 if `reception` is a
    later one, below 0 if an earlier, and NaN if that cannot be told."""
    same_line = copy.connection == reception.connection
    turns = _turn_of(reception) - _turn_of(copy)
    by_server_s = reception.server_time - reception.lag_s - copy.heard
    by_clock_s = math.nan
    if copy.flags & CLOCKED:  # a node that the receiver has just come to does not know that yet
        by_clock_s = clock_seconds(reception.clock, copy.flags) - copy.reading_s
    same_count = reception.clock and reception.clock & 0xFFFF_FFFF == copy.counter
    if same_count and not (same_line and not reception.flags & CLOCKED):  # or it may be stuck
        return 0.0
    if reception.flags & HEARSAY:
        return math.nan
    if reception.clock and abs(by_clock_s - by_server_s) < SETTLE_S:
        return by_clock_s if abs(by_clock_s) >= SAME_S else 0.0
    if same_line and (turns or _turn_of(copy) < MOST_TURNS):
        return float(turns)
    if same_line:
        return 1.0 if by_server_s >= SAME_S or reception.flags & BACKLOG else 0.0
    if abs(by_server_s) < SAME_S and not (reception.flags | copy.flags) & BACKLOG:
        return 0.0  # whatever the turns say, since one connection may be newer
    return math.nan if not turns or _turn_of(reception) > 1 else -1.0
