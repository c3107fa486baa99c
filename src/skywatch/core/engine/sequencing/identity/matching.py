"""Which message a reception is a copy of.

Nearly all bytes are sent once, so a copy is of the one message that has them: an open one, or one
in history. But an aircraft that is frozen, hovers, or has one fix a second sends the same bytes
again. At the first sign of that they get a register, and from then on `repeats` decides.
"""

import math

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import precedence, redating, tags
from skywatch.core.engine.sequencing.context import Sky, Tick, Work
from skywatch.core.engine.sequencing.dating import Arrival, is_proven, is_tied
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.history.pages import Entry
from skywatch.core.engine.sequencing.identity import (
    hearers,
    memos,
    recurrence,
    registers,
    repeats,
    returning,
    timings,
)
from skywatch.core.engine.sequencing.identity.registers import Register
from skywatch.core.engine.sequencing.identity.repeats import SURPLUS
from skywatch.core.engine.sequencing.identity.returning import AGAIN, UNTOLD
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    SURE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Message,
    bit_of,
    is_adrift,
)
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, TURN
from skywatch.core.intake.repeats import SAME_S

_MOST_RECALLED = memos.MOST_AT_ONCE // 4


@inner
def plain_match(aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick) -> tuple[int, int]:
    """The open message that this is a copy of, if nothing suggests a repeat, or else NONE.

    Also the row of that message's copy from the same receiver, or NONE.
    """
    reception, repeating = arrival.reception, tick.now < aircraft.registered_until
    if repeating and registers.get(_register(sky, reception, tick.now), registers.SENDINGS):
        return NONE, NONE
    index = _open_with_bytes(aircraft, sky.messages, reception)
    if index == NONE:
        return NONE, NONE
    message = sky.messages[index]
    own = tags.own_copy(sky, message, reception, tick.feeds)
    if not _is_copy(aircraft, message, own, sky, arrival, tick):
        return NONE, NONE
    if repeating and hearers.has_returned(aircraft, tick.now):
        hearers.note(_register(sky, reception, tick.now), reception)
    elif message.third == NONE and _is_late(aircraft, arrival):
        _note_counter(_register(sky, reception, tick.now), reception)
    return index, own


@inner
def match(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work
) -> tuple[int, int, bool]:
    """For a copy with no `plain_match`: its open message, SURPLUS, or NONE if it is of a new one.

    For a new one, also its moment in a register or NONE, and whether it repeats another's bytes.
    """
    (reception, sent, _), repeating = arrival, tick.now < aircraft.registered_until
    key = chains.key_of(reception.head, reception.body)
    register = _register(sky, reception, tick.now)
    if hearers.has_returned(aircraft, tick.now):
        hearers.keep_all(aircraft, sky, int(np.int64(reception.head)), tick.now)
    if not repeating or not registers.get(register, registers.SENDINGS):
        index = _open_with_bytes(aircraft, sky.messages, reception)
        if index != NONE:
            repeats.begin_with_open(register, sky.messages[index], sky.copies)
        else:
            since, found = min(sent, tick.now) - chains.KEPT_S, work.entries[:_MOST_RECALLED]
            every = _is_repeated(reception) or aircraft.hovering
            resumed = not aircraft.generations  # so its last messages may be another engine's
            count = chains.look_up(
                sky.pages, aircraft, key, since, every or resumed, work.cursor, found
            )
            hearer = hearers.recall(register, aircraft, reception) if count else hearers.UNKNOWN
            if hearer == hearers.TWIN and reception.flags & CLOCKED and not every:
                _note_further_copy(aircraft, reception, found[0])
                return SURPLUS, NONE, False
            earlier, stranger = hearer == hearers.AGAIN, hearer == hearers.STRANGER
            on_time = abs(sent - found[0].time) < SAME_S and is_tied(arrival, tick.feeds)
            if count == 1 and not (earlier or on_time):
                earlier = _counter_before(register, aircraft, reception, found[0]) != 0
            plain = not (every or earlier)
            if plain and not count:
                if _is_late(aircraft, arrival):
                    _note_counter(register, reception)
                return NONE, NONE, False
            once = plain and count == 1 and not recurrence.covers(aircraft, found[0].time)
            if once and _is_further_copy(
                register, aircraft, sky, arrival, found[0], stranger, tick, work
            ):
                _note_further_copy(aircraft, reception, found[0])
                unsettled = resumed and found[0].time > aircraft.last_time - SETTLE_S
                if hearer != hearers.TWIN:
                    hearers.add(register, aircraft, reception)
                if unsettled or not found[0].seq:
                    _note_counter(register, reception)
                return SURPLUS, NONE, False
            repeats.begin_with_closed(register, found[:count])
            if count:
                hearers.hand_over(register, aircraft, reception)
            if count and not _is_repeated(reception):
                aircraft.returned_until = tick.now + chains.KEPT_S
    aircraft.registered_until = int(tick.now) + memos.KEPT_S
    index, moment = repeats.assign(register, aircraft, sky, arrival, tick, work)
    return index, moment, index == NONE and registers.get(register, registers.SENDINGS) > 1


@inner
def _note_further_copy(aircraft: Aircraft, reception: Record, entry: Entry) -> None:
    if entry.seq and entry.seq == aircraft.last_seq:
        precedence.note_further_copy(aircraft, reception)


@inner
def _is_further_copy(
    register: Register,
    aircraft: Aircraft,
    sky: Sky,
    arrival: Arrival,
    entry: Entry,
    stranger: bool,
    tick: Tick,
    work: Work,
) -> bool:
    """Of the one closed message that had its bytes."""
    reception, sent, spread_s = arrival
    unshown = stranger and not is_proven(arrival, tick.feeds)
    if unshown and not returning.is_expected(aircraft, sky, arrival, entry.time, tick, work):
        return True
    step, waited_s = UNTOLD, redating.waited_s(aircraft, entry.seq) * (entry.seq != 0)
    together = entry.seq != 0 and redating.came_together(arrival, entry.time, entry.time + waited_s)
    if spread_s < UNKNOWN_AGE_S and not together:
        step = returning.weigh(aircraft, sky, arrival, entry.time, tick, work)
    if together or step == AGAIN or (step == UNTOLD and _is_elsewhen(arrival, entry)):
        unsure = redating.may_be_misdated(aircraft, sent, entry.time)
        if not (together or (unsure and not is_tied(arrival, tick.feeds))):
            return False
        _note_counter(register, reception)  # so that a loop shows in its next lap
    return True


@inner
def _register(sky: Sky, reception: Record, now: float) -> Register:
    key = chains.key_of(reception.head, reception.body)
    return registers.register_of(sky, int(np.int64(reception.head)), key, now)


@inner
def _is_late(aircraft: Aircraft, arrival: Arrival) -> bool:
    return arrival.sent < aircraft.last_time and arrival.reception.flags & BACKLOG != 0


@inner
def _is_repeated(reception: Record) -> bool:
    """Whether its connection has counted a repeat."""
    return reception.flags >= TURN and not reception.flags & HEARSAY


@inner
def _is_elsewhen(arrival: Arrival, entry: Entry) -> bool:
    """Whether a backlog's counter puts it far from this message. Further copies may bear it out."""
    later_s = arrival.sent - entry.time
    far = later_s > SETTLE_S or (later_s < -SETTLE_S and entry.seq != 0)
    return far and arrival.reception.flags & (BACKLOG | CLOCKED) == BACKLOG | CLOCKED


@inner
def _note_counter(register: Register, reception: Record) -> None:
    """A receiver that changes node starts its turns again, and only its counter shows a repeat.

    That is worth ten minutes' memory for messages that would still be open but for a change of
    engine, and for late ones, which come faster than `hearers` can hold them.
    """
    if reception.clock:
        hearers.note(register, reception)


@inner
def _counter_before(register: Register, aircraft: Aircraft, reception: Record, entry: Entry) -> int:
    """Its receiver's at the last numbered message, if it heard these bytes just after that. Or 0.

    They are then of no sending that has a `seq`, whatever has become of the feed's delay. But that
    takes the order of `seq`s for the order of sending, so their times must be sure.
    """
    lately = entry.seq != 0 and entry.time > aircraft.last_time - SETTLE_S
    in_order = aircraft.last_spread_s < SURE_S and not is_adrift(aircraft, entry.time)
    in_order &= aircraft.bounded_at < entry.time
    for copy in aircraft.last_copies[: aircraft.last_count * (lately and in_order)]:
        own = copy.receiver == reception.receiver and not (copy.flags | reception.flags) & HEARSAY
        counted_s = clock_seconds(reception.clock, copy.flags) - copy.reading_s
        if own and copy.heard > entry.time - SAME_S and 1.5 * SAME_S < counted_s < SETTLE_S:
            counter = int(np.int64(copy.counter))
            registers.note_first_copy(register, reception.receiver, reception.connection, counter)
            return counter
    return 0


@inner
def _open_with_bytes(aircraft: Aircraft, messages: Rows[Message], reception: Record) -> int:
    body = int(np.int64(reception.body))
    index = aircraft.newest if aircraft.open_bits & bit_of(body) else NONE
    while index != NONE:
        message = messages[index]
        if message.body == body and message.head == reception.head:
            break
        index = message.older
    return int(index)


@inner
def _is_copy(
    aircraft: Aircraft, message: Message, own: int, sky: Sky, arrival: Arrival, tick: Tick
) -> bool:
    """Whether nothing suggests that it is of another sending than the only one that is known."""
    reception, sent, spread_s = arrival
    if reception.flags & HEARSAY or _is_repeated(reception):
        return bool(reception.flags & HEARSAY)
    if own != NONE:
        return not _shows_two(sky.copies[own], reception)
    if abs(sent - message.claim.time) < SAME_S or max(spread_s, message.spread_s) >= UNKNOWN_AGE_S:
        return True
    time = message.claim.time
    if redating.came_together(arrival, time, message.first_seen) and not recurrence.covers(
        aircraft, time
    ):
        return True
    repeating = tick.now < aircraft.registered_until
    apart_s = timings.apart_s(message, sky.copies, reception, sent, tick, repeating)
    if apart_s == math.inf:
        return False
    held = reception.flags & BACKLOG != 0
    wary = repeating or (held and message.clocked)
    corrects = not (held or message.corroborated) and sent < message.first_seen  # a misdated copy
    return not wary or corrects or apart_s < timings.tolerance_s(message, spread_s)


@inner
def _shows_two(own: Copy, reception: Record) -> bool:
    """Of one receiver's two copies, where its connection has not counted a repeat."""
    if reception.clock and reception.clock & 0xFFFF_FFFF == own.counter:
        return False
    by_server_s = reception.server_time - reception.lag_s - own.heard
    by_clock_s = clock_seconds(reception.clock, own.flags) - own.reading_s
    undated = reception.flags & (BACKLOG | CLOCKED) == BACKLOG
    if reception.clock and own.counter and not math.isnan(by_clock_s):
        if undated or abs(by_clock_s - by_server_s) < SETTLE_S:
            return abs(by_clock_s) >= SAME_S
    elif own.connection != reception.connection and not (reception.clock and own.counter):
        return False
    undated |= own.flags & (BACKLOG | CLOCKED) == BACKLOG
    return bool(undated or abs(by_server_s) >= SAME_S)
