"""Which sending a copy is of, where its bytes have a register.

1. A known receiver and counter is the same reception, on another connection. With no counter, so
   is a known receiver and level, at a nearby sending that this connection has not brought.
2. A source that has heard more sendings than are known has brought a new one.
3. Otherwise the copy is of the nearest sending that its source has not brought. It becomes a
   witness only if that message is open and their times fit.
4. If there is none within `SETTLE_S`, it is a new one, unless its time may be wrong, or the
   aircraft's other messages put it elsewhere then.
5. With no counter the count cannot be exact. But bytes that repeat are a new sending whenever they
   have had none for nearly 2 s.

Counting alone never gives a verdict too many, nor fewer than any one source shows. The last two
rules keep verdicts coming when an aircraft's hearers change, and may give a spare one.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import UNNAMED, Copy
from skywatch.core.engine.sequencing.context import Sky, Tick, Work
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S, Arrival, is_tied
from skywatch.core.engine.sequencing.history.pages import Entry
from skywatch.core.engine.sequencing.identity import (
    hearers,
    recurrence,
    registers,
    returning,
    timings,
)
from skywatch.core.engine.sequencing.identity.registers import (
    EVERYONE,
    MOMENTS_PER_S,
    ROUGH,
    VIEW,
    Register,
)
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    SURE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    is_led_by_slow_feeds,
)
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S

SURPLUS: Final = -2
"""In place of a message: the copy's message is closed, or it cannot be told which that is."""

_NEWEST: Final = 8
_SIGMAS: Final = 5.0
_NEXT_S: Final = 0.34  # from one sending to the next, at least, by good counters
_UNSEEN_STEP_S: Final = 0.7  # intake notices a larger one
_UNSEEN_MOMENTS: Final = math.ceil(_UNSEEN_STEP_S * MOMENTS_PER_S)
_UNSEEN_LAG_S: Final = 1.0  # with the rounding of a register's seconds, this is under 2 s
_REACH: Final = int(SETTLE_S * MOMENTS_PER_S)
_SLOW_FIX: Final = 2  # sendings of the same bytes, which a moving aircraft may make too
_LATELY: Final = 7  # moments. With their rounding, that is under the 2 s that are promised.
_TWIN_REACH: Final = 4 * MOMENTS_PER_S  # the first may have been taken for an earlier sending


@inner
def begin_with_open(register: Register, message: Message, copies: Rows[Copy]) -> None:
    time, spread_s = message.claim.time, _doubt_s(message.spread_s, message.stamp.clock)
    message.moment = registers.add(register, time, spread_s, message.first_seen)
    for copy in copies[message.copies : message.copies + message.count]:
        if hearers.can_count(copy):
            source = registers.source_of(register, copy, int(np.int64(copy.counter)))
            counted = registers.counted_source(copy)  # its receiver's next copy may have a counter
            if source != NONE:
                registers.count(register, source, 0)
                _bring(register, source, copy, message.moment)
            if source != NONE and source != counted:
                registers.count(register, counted, 0)
                _bring(register, counted, copy, message.moment)


@inner
def begin_with_closed(register: Register, entries: Rows[Entry]) -> None:
    """With what `chains.look_up` found."""
    for entry in entries:
        registers.add(register, entry.time, SURE_S if entry.seq else UNKNOWN_AGE_S, entry.time)


@inner
def assign(
    register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work
) -> tuple[int, int]:
    """The open message, or SURPLUS, or NONE and the moment of a new one."""
    reception, sent, spread_s = arrival
    source, heard, unseen = NONE, 0, 0
    if not reception.flags & HEARSAY:
        registers.count_first_copy(register, reception)
        source = registers.source_of(register, reception, reception.clock & 0xFFFF_FFFF)
        if source == NONE:
            return SURPLUS, NONE
        heard, unseen = registers.count(register, source, int(np.int64(reception.flags)))
    known = registers.get(register, registers.SENDINGS)
    latest = float(registers.get(register, registers.LATEST))
    doubt_s = _doubt_s(spread_s, reception.clock)
    if spread_s >= UNKNOWN_AGE_S and known and heard <= known:
        return SURPLUS, NONE
    if source != NONE and not reception.clock and heard <= known:
        twin = _twin(register, source, arrival)
        if twin != NONE and not _is_doubted(aircraft, sky, reception, twin):
            _bring(register, source, reception, twin)
            return SURPLUS, NONE
    if spread_s < UNKNOWN_AGE_S and known and heard - unseen <= known:
        index, moment, trust = _nearest(register, source, aircraft, sky, arrival, tick)
        recurring = recurrence.covers(aircraft, min(latest, sent))
        likely = recurring or known > 1 or aircraft.hovering
        uncounted = source != NONE and source != registers.counted_source(reception)
        overdue = uncounted and likely and _is_overdue(register, arrival, known)
        if not overdue and (index != SURPLUS or (heard <= known and moment != NONE)):
            _bring(register, source, reception, moment)
            if (
                reception.flags & BACKLOG
                and source != NONE
                and abs(moment / MOMENTS_PER_S - sent) < SAME_S
            ):
                registers.note_fitted(register, source)
            return SURPLUS if source == NONE else index, NONE  # one with no source is an echo
        if heard <= known and _dates_an_undated(register, source, arrival, doubt_s):
            return SURPLUS, NONE
        timed = aircraft.hovering and _is_timed(arrival) and not _follows_a_sending(register, sent)
        trust += overdue or recurring or timed
        trust += _is_best_dated(aircraft, sky, reception) and (heard > 1 or reception.flags >= TURN)
        step = returning.weigh(aircraft, sky, arrival, latest, tick, work)
        trust += step == returning.AGAIN
        held = reception.flags & BACKLOG and source != NONE and sent > latest + SETTLE_S
        if held and registers.is_seconded(register, reception.receiver, sent):
            recurrence.extend(aircraft, latest, sent)
            trust += 1
        behind = step == returning.BEHIND
        if (
            step == returning.UNTOLD
            and not reception.clock
            and reception.receiver < len(tick.feeds)
        ):
            behind = tick.feeds[reception.receiver].footing == Footing.BEHIND.value
        behind &= known < MOST_TURNS  # a frozen aircraft may go on
        looping = recurring and not aircraft.hovering  # so a lap may have no hearer of the last
        if heard <= known == 1 and not looping and _may_be_slow(aircraft, arrival, tick):
            behind |= hearers.are_known(aircraft, sky, reception)
        behind &= not (overdue and looping and known > 1)
        if heard <= known and (
            trust <= 0
            or behind
            or _may_be_mistimed(aircraft, sky, arrival, known, tick)
            or _is_refuted(register, aircraft, sky, arrival, known, tick)
        ):
            if not reception.clock:  # or its twin would be taken for the next sending's
                _bring(register, source, reception, registers.moment_of(sent))
            return SURPLUS, NONE
    if reception.flags & CLOCKED and _has_sending_at(register, aircraft, sky, arrival):
        doubt_s = UNKNOWN_AGE_S  # so the one that it shows is an earlier copy's
    lap = heard > known > 0 and not reception.clock and reception.flags < TURN
    if (lap or (known >= _SLOW_FIX and aircraft.hovering)) and spread_s < UNKNOWN_AGE_S:
        recurrence.extend(aircraft, min(latest, sent), sent)
    moment = registers.add(register, sent, doubt_s, reception.server_time)
    _bring(register, source, reception, moment)
    return NONE, moment


@inner
def _nearest(
    register: Register, source: int, aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick
) -> tuple[int, int, int]:
    """The message that it is a witness of or SURPLUS, and the sending's moment or NONE.

    Also what speaks for its time: calibrated clocks do, and nothing can if its source has already
    brought another sending from that very time, or if no transponder repeats so soon.
    """
    reception, sent, spread_s = arrival
    own_moment, doubt_s = registers.moment_of(sent), _doubt_s(spread_s, reception.clock)
    tied = is_tied(arrival, tick.feeds) and not reception.flags & BACKLOG
    doubt_s *= not tied  # a feed's jitter does not move a time that its zero gave
    if reception.flags & BACKLOG and not registers.has_fitted(register, source):
        doubt_s = SETTLE_S  # its clock may have jumped during the stall
    first = registers.view_around(own_moment)
    brought = 0 if source == NONE else registers.line(register, source, first)
    closed = registers.line(register, EVERYONE, first) & ~brought
    best, least_s, trust, index = NONE, SETTLE_S, 0, aircraft.newest
    while index != NONE and closed and least_s >= SAME_S:
        message = sky.messages[index]
        equal = message.body == np.int64(reception.body) and message.head == reception.head
        if equal and 0 <= message.moment - first < VIEW and closed >> message.moment - first & 1:
            closed ^= 1 << message.moment - first
            apart_s = timings.apart_s(message, sky.copies, reception, sent, tick, True)
            trust |= apart_s == math.inf
            doubts_s = doubt_s + _doubt_s(message.spread_s, message.stamp.clock)
            # A clock that has stepped back makes its copy seem slow, and so sent that much earlier.
            lag_s = sky.copies[message.copies].lag_s * (not message.corroborated)
            lag_s = reception.lag_s if sent < message.claim.time else lag_s
            reach_s = SAME_S + _SIGMAS * doubts_s + min(lag_s, _UNSEEN_STEP_S)
            if tied and message.footing == Footing.TIED.value:
                reach_s = min(reach_s, _UNSEEN_STEP_S)
            if apart_s <= min(least_s, reach_s):
                best, least_s = index, apart_s
        index = message.older
    reach = min(int((SAME_S + 2 * _SIGMAS * doubt_s) * MOMENTS_PER_S + 0.5), _REACH)
    if closed and least_s >= SAME_S:
        closed &= (
            registers.line(register, ROUGH, first)
            | (2 << 2 * reach) - 1 << own_moment - first - reach
        )
    moment = NONE if least_s < SAME_S else registers.nearest(closed, first, own_moment, _REACH)
    if best != NONE and (moment == NONE or least_s <= abs(moment / MOMENTS_PER_S - sent)):
        message = sky.messages[best]
        fits = least_s < timings.tolerance_s(message, spread_s)
        return int(best) if fits else SURPLUS, int(message.moment), 0
    clashes = registers.nearest(brought, first, own_moment, 1) != NONE
    if _is_timed(arrival):
        clashes = _is_too_soon(aircraft, sky, arrival)
    return SURPLUS, moment, -2 if clashes else trust


@inner
def _may_be_slow(aircraft: Aircraft, arrival: Arrival, tick: Tick) -> bool:
    """Whether its time, or that of the sending before, rests on a guess at a delay."""
    row = arrival.reception.receiver
    if row < len(tick.feeds) and tick.feeds[row].footing == Footing.BEHIND.value:
        return True
    return is_led_by_slow_feeds(aircraft, arrival.sent) and not is_tied(arrival, tick.feeds)


@inner
def _is_refuted(
    register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival, known: int, tick: Tick
) -> bool:
    """Whether the aircraft's other messages speak against a sending that only a time suggests.

    A replay is elsewhere too. So they refute no live copy that its zero dates, none on a shared
    address, and none whose source may have been forgotten as a hearer.
    """
    reception = arrival.reception
    if is_tied(arrival, tick.feeds) and not reception.flags & BACKLOG:
        usual = reception.lag_s <= LONGEST_BATCH_S or tick.feeds[reception.receiver].queued
        if usual:
            return False
    if not (reception.clock or _may_be_slow(aircraft, arrival, tick)):
        return False  # claims may jump back, and with no counter such bytes are owed a verdict
    if tick.now < aircraft.sharing.until or not hearers.are_known(aircraft, sky, reception):
        return False
    if known >= MOST_TURNS and aircraft.hovering and _is_overdue(register, arrival, known):
        return False  # or a feeder could silence a frozen aircraft, once its hearers have changed
    return returning.was_elsewhere(aircraft, sky, arrival)


@inner
def _is_timed(arrival: Arrival) -> bool:
    """Whether a prompt counter dates it well enough to tell one moment from the next."""
    return arrival.reception.flags & (CLOCKED | BACKLOG) == CLOCKED and arrival.spread_s < SURE_S


@inner
def _follows_a_sending(register: Register, time: float) -> bool:
    """Whether a known one is at this time, or before it by a delay that no counter need show."""
    moment = registers.moment_of(time)
    first = registers.view_around(moment)
    lately = (2 << _UNSEEN_MOMENTS) - 1 << moment - _UNSEEN_MOMENTS - first
    return registers.line(register, EVERYONE, first) & lately != 0


@inner
def _is_too_soon(aircraft: Aircraft, sky: Sky, arrival: Arrival) -> bool:
    """Whether an open message with these bytes is less than an interval from it."""
    index, soon = aircraft.newest, False
    for _ in range(min(aircraft.open, _NEWEST)):
        message = sky.messages[index]
        equal = message.body == np.int64(arrival.reception.body)
        soon |= equal and abs(message.claim.time - arrival.sent) < _NEXT_S
        index = message.older
    return soon


@inner
def _may_be_mistimed(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, known: int, tick: Tick
) -> bool:
    """Whether it may be of an open message, and its counter have stepped or lost its lag.

    Their arrivals are then far closer than their times. Or its clock is not calibrated though that
    message's hearers' are, since a step shows in every aircraft that a receiver hears.
    """
    reception, clocks, index, found = arrival.reception, tick.clocks, aircraft.newest, False
    own = reception.flags & (CLOCKED | HEARSAY) == CLOCKED and reception.receiver < len(clocks)
    untied = own and not clocks[reception.receiver].island
    for _ in range(min(aircraft.open, _NEWEST)):
        message = sky.messages[index]
        index, apart_s = message.older, abs(arrival.sent - message.claim.time)
        if message.body == np.int64(reception.body):
            came_s = abs(reception.server_time - message.first_seen)
            if came_s < min(SETTLE_S, apart_s - _UNSEEN_STEP_S):
                found |= known == 1 or not recurrence.covers(aircraft, message.claim.time)
            if untied and message.corroborated and apart_s < _UNSEEN_STEP_S:
                found |= bool(clocks[message.witness].island or clocks[message.second].island)
    return found


@inner
def _is_best_dated(aircraft: Aircraft, sky: Sky, reception: Record) -> bool:
    """A counter that gives no lag, as on a new connection, yields to hearers whose counters do."""
    outdone = aircraft.newest != NONE and sky.messages[aircraft.newest].clocked
    return bool(reception.flags & CLOCKED or (reception.clock and not outdone))


@inner
def _is_overdue(register: Register, arrival: Arrival, known: int) -> bool:
    """Whether the bytes are heard after they have had no verdict for nearly 2 s."""
    moment = registers.moment_of(arrival.sent)
    first = registers.view_around(moment)
    ahead = 2 if known > _SLOW_FIX else _LATELY  # a slow copy may have dated its sending
    lately = (2 << _LATELY + ahead) - 1 << moment - _LATELY - first
    return not registers.line(register, EVERYONE, first) & lately


@inner
def _has_sending_at(register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival) -> bool:
    """Whether one that is well dated has this copy's moment, or one next to it.

    The next may be a whole interval away, which an open message's own time shows.
    """
    reception, sent, _ = arrival
    moment, index = registers.moment_of(sent), aircraft.newest
    first = registers.view_around(moment)
    sure = registers.line(register, EVERYONE, first) & ~registers.line(register, ROUGH, first)
    for _ in range(min(aircraft.open, _NEWEST)):
        message = sky.messages[index]
        equal = message.body == np.int64(reception.body) and abs(message.moment - moment) == 1
        if equal and abs(message.claim.time - sent) > 1.5 * SAME_S:
            sure &= ~(1 << message.moment - first)
        index = message.older
    return registers.nearest(sure, first, moment, 1) != NONE


@inner
def _twin(register: Register, source: int, arrival: Arrival) -> int:
    """With no counter, the moment at which another connection has brought this copy, or NONE.

    Both carry one stream, so it is the first of this level that this connection has yet to bring.
    """
    moment = registers.moment_of(arrival.sent)
    first = registers.view_around(moment)
    receiver, copy = registers.counted_source(arrival.reception), arrival.reception
    owed = registers.line(register, registers.at_level(receiver, copy), first)
    owed &= ~registers.line(register, registers.at_level(source, copy), first)
    for twin in range(moment - _TWIN_REACH, moment + _REACH + 1):
        if owed >> twin - first & 1:
            return twin
    return NONE


@inner
def _is_doubted(aircraft: Aircraft, sky: Sky, reception: Record, moment: int) -> bool:
    """Whether the message of this moment has left its twin unnamed, as of another sending."""
    index, doubted = aircraft.newest, False
    for _ in range(min(aircraft.open, _NEWEST)):
        message = sky.messages[index]
        equal = message.body == np.int64(reception.body) and message.moment == moment
        for copy in sky.copies[message.copies : message.copies + message.count * equal]:
            doubted |= copy.receiver == reception.receiver and copy.flags & UNNAMED != 0
        index = message.older
    return doubted


@inner
def _dates_an_undated(register: Register, source: int, arrival: Arrival, spread_s: float) -> bool:
    """With no counter, it may seem to have been sent after the undated copy had come."""
    undated, sent = registers.get(register, registers.UNDATED), arrival.sent
    unseen_s = 0.0 if arrival.reception.clock else _UNSEEN_LAG_S
    if not undated or sent - unseen_s > registers.get(register, registers.LATEST_UNDATED):
        return False
    registers.put(register, registers.UNDATED, undated - 1)
    _bring(register, source, arrival.reception, registers.place(register, sent, spread_s))
    return True


@inner
def _doubt_s(spread_s: float, clock: int) -> float:
    """With no counter, a copy can be far slower than is usual for its feed, and not show it."""
    return spread_s if clock else max(spread_s, 2.0 * SURE_S)


@inner
def _bring(register: Register, source: int, copy: Record, moment: int) -> None:
    if source != NONE and moment != NONE:
        registers.draw(register, source, moment)
        receiver = registers.counted_source(copy)
        if source != receiver:
            registers.draw(register, registers.at_level(source, copy), moment)
            registers.draw(register, registers.at_level(receiver, copy), moment)
