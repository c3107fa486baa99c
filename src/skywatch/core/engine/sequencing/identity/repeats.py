"""Which sending a copy is of, where its bytes have a register, and whether that gets a verdict.

Copies are gathered into messages by their times. But times can be wrong, so such a message is
*unshown*, and gets no verdict, until one of these shows it:

| what shows another sending | why it is one |
| --- | --- |
| a count | One source has brought more copies than there are verdicts. |
| a proven time | No sending that has a verdict can have been then. |
| 2 s with no verdict | It may not be. But bytes that keep coming must not go silent. |

The last is only for copies that no zero dates. It gives a late verdict unless their own source has
shown a repeat or the aircraft is frozen, so that a slow copy takes no second `seq`. So does a count
that a second radio could have made. See journal/counting-and-proof.md.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import pools, proofs, tags
from skywatch.core.engine.sequencing.context import Feed, Sky, Tick
from skywatch.core.engine.sequencing.dating import Arrival, is_zeroed
from skywatch.core.engine.sequencing.history.pages import Entry
from skywatch.core.engine.sequencing.identity import hearers, registers
from skywatch.core.engine.sequencing.identity.registers import JUDGED, PROVEN, Register
from skywatch.core.engine.sequencing.proofs import APART_S
from skywatch.core.engine.sequencing.records import (
    LONGEST_BATCH_S,
    NEXT_SENDING_S,
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Message,
    Role,
)
from skywatch.core.intake.records import BACKLOG, HEARSAY, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S

SURPLUS: Final = -2
"""In place of a message: the copy's message is closed, or it cannot be told which that is."""
OVERDUE_S: Final = 1.7
"""With the error of a time, this is under the 2 s that are promised."""

_FROZEN: Final = TURN * (MOST_TURNS - 1)  # the flags of a last turn


@inner
def begin_with_open(
    register: Register, aircraft: Aircraft, message: Message, copies: Rows[Copy]
) -> None:
    message.registered = True
    _add(register, message.claim.time, message.spread_s, message.first_seen)
    for copy in copies[message.copies : message.copies + message.count]:
        if hearers.can_count(copy):
            registers.count(register, copy, int(np.int64(copy.counter)))
        if not copy.counter:
            registers.came_by_another_path(register, copy, message.claim.time)
            registers.came_at_once(register, copy, copy.heard + copy.lag_s)
    prove(register, aircraft, message)


@inner
def begin_with_closed(register: Register, aircraft: Aircraft, entries: Rows[Entry]) -> None:
    """With what `chains.look_up` found."""
    for entry in entries:
        registers.put(register, registers.FROM_HISTORY, 1)
        _add(register, entry.time, UNKNOWN_AGE_S * (not entry.seq), sent_by(aircraft, entry))
        if entry.seq and entry.time > aircraft.unproven_until:
            _enter(register, entry.time, entry.time)


@inner
def sent_by(aircraft: Aircraft, entry: Entry) -> float:
    """A time by which a closed message had surely been sent, by zeros that may be a little late."""
    if entry.seq and entry.time > aircraft.unproven_until:
        return entry.time + LONGEST_BATCH_S
    return max(entry.time + SETTLE_S, aircraft.unproven_until if entry.seq else 0.0)


@inner
def assign(register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick) -> int:
    """The open message that it joins, which may be a new one, or SURPLUS."""
    reception, sent, spread_s = arrival
    if reception.flags & HEARSAY:
        return SURPLUS
    known = registers.get(register, registers.SENDINGS)
    shown = registers.take_in(register, aircraft, reception)
    twin = at_once = False
    if not reception.clock:
        twin = registers.came_by_another_path(register, reception, sent)
        at_once = registers.came_at_once(register, reception, reception.server_time)
    if not shown or (twin and shown <= known):
        return SURPLUS
    index, earlier = _nearest(aircraft, sky, arrival, tick.feeds)
    if shown > known:
        late = at_once and not reception.flags & BACKLOG
        if known and reception.flags < TURN:  # other bytes have come between
            note_recurrence(aircraft, float(registers.get(register, registers.FIRST)), tick.now)
    elif _is_overdue(register, aircraft, arrival, tick.feeds):
        slow = reception.receiver < len(tick.feeds) and tick.feeds[reception.receiver].behind_s > 0
        late = (shown < 2 or slow) and not (aircraft.hovering and known >= MOST_TURNS)
        if not (late or reception.clock):
            registers.catch_up(register, reception, known + 1)
    elif index != NONE:
        return index
    else:
        clear = registers.is_clear(register, JUDGED, sent - 0.5 * SAME_S, sent + 0.5 * SAME_S)
        dated = spread_s < UNKNOWN_AGE_S
        return _open(aircraft, sky, reception, tick.now) if clear and dated else SURPLUS
    if index != NONE and sky.messages[index].role != Role.UNSHOWN.value and earlier != NONE:
        message = sky.messages[earlier]  # the sending that it shows is its source's last copy's
        sent, spread_s = message.claim.time, message.spread_s
    else:
        if index == NONE or sky.messages[index].role != Role.UNSHOWN.value:
            index = _open(aircraft, sky, reception, tick.now)
        message = sky.messages[index]
    _show(register, message, sent, spread_s, max(reception.server_time, tick.now))
    message.overtaken = late
    return index


@inner
def prove(register: Register, aircraft: Aircraft, message: Message) -> None:
    """Once a copy has joined it, enter a message's proven time, which may show it to be new.

    Most bytes are sent only once, so unless more are likely that takes two prompt counters. They
    must show the very next beat, or be later than any feed is slow, since a young zero can have its
    feed's delay in it.
    """
    unshown, since, until = message.role == Role.UNSHOWN.value, message.since, proofs.until(message)
    if message.entered or not proofs.is_proven(message):
        return
    apart_s = proofs.UNSEEN_STEP_S if unshown and message.counters < 2 else APART_S
    if unshown and not _are_likely(register, aircraft):
        if message.prompt_counters < 2:
            return
        if registers.is_clear(register, PROVEN, since - proofs.UNSEEN_STEP_S, since):
            apart_s = SETTLE_S
    known = unshown and registers.may_be_unproven(register, since - apart_s)
    if known and message.counters < 2:
        return  # a second counter may yet tell them apart
    if registers.is_clear(register, PROVEN, since - apart_s, until + APART_S):
        message.entered = True
        if unshown and not known:
            _show(register, message, since, 0.0, since)
        _enter(register, since, until)


@inner
def _enter(register: Register, since: float, until: float) -> None:
    """The proven span of a sending that was unproven."""
    registers.draw(register, PROVEN, since, until)
    unproven = registers.get(register, registers.UNPROVEN)
    registers.put(register, registers.UNPROVEN, max(unproven - 1, 0))


@inner
def may_recur(aircraft: Aircraft, time: float) -> bool:
    """Whether bytes that were sent then are from a spell in which it hovered or flew a loop."""
    return aircraft.recurred_since - SETTLE_S <= time <= aircraft.recurred_until + SETTLE_S


@inner
def note_recurrence(aircraft: Aircraft, since: float, until: float) -> None:
    joins = since <= aircraft.recurred_until + SETTLE_S
    aircraft.recurred_since = min(aircraft.recurred_since, since) if joins else since
    aircraft.recurred_until = until


@inner
def _are_likely(register: Register, aircraft: Aircraft) -> bool:
    """Whether these bytes are likely to be sent again."""
    first = float(registers.get(register, registers.FIRST))
    return registers.get(register, registers.SENDINGS) > 1 or may_recur(aircraft, first)


@inner
def _is_overdue(
    register: Register, aircraft: Aircraft, arrival: Arrival, feeds: Rows[Feed]
) -> bool:
    """With a counter, its own source must have shown that the aircraft is frozen."""
    reception, sent, spread_s = arrival
    if reception.clock and (reception.flags < _FROZEN or reception.flags & BACKLOG):
        return False
    known = registers.get(register, registers.SENDINGS)
    if (
        spread_s >= UNKNOWN_AGE_S
        or is_zeroed(arrival, feeds)
        or not _are_likely(register, aircraft)
    ):
        return False
    ahead_s = OVERDUE_S if known <= 2 else NEXT_SENDING_S  # a slow copy may have dated the last
    return registers.is_clear(register, JUDGED, sent - OVERDUE_S, sent + ahead_s)


@inner
def _nearest(aircraft: Aircraft, sky: Sky, arrival: Arrival, feeds: Rows[Feed]) -> tuple[int, int]:
    """Of the open messages with its bytes: the nearest in time that it can join, and an unshown
    one that its receiver has joined. Either may be NONE."""
    reception, sent, spread_s = arrival
    best, unshown, least_s, index = NONE, NONE, NEXT_SENDING_S, aircraft.newest
    while index != NONE and least_s > 0.1:
        message = sky.messages[index]
        if message.body == np.int64(reception.body) and message.head == reception.head:
            apart_s, spreads_s = abs(sent - message.claim.time), spread_s + message.spread_s
            fits = apart_s < min(least_s, SAME_S + 1.5 * spreads_s) and spreads_s < UNKNOWN_AGE_S
            if fits or message.role == Role.UNSHOWN.value:
                if tags.own_copy(sky, message, reception, feeds) != NONE:
                    unshown = index if message.role == Role.UNSHOWN.value else unshown
                elif fits:
                    best, least_s = index, apart_s
        index = message.older
    return int(best), int(unshown)


@inner
def _open(aircraft: Aircraft, sky: Sky, reception: Record, now: float) -> int:
    index = pools.open_message(aircraft, sky, reception, now)
    sky.messages[index].registered, sky.messages[index].role = True, Role.UNSHOWN.value
    return index


@inner
def _show(register: Register, message: Message, time: float, spread_s: float, by: float) -> None:
    message.role = Role.UNSORTED.value
    message.repeat = registers.get(register, registers.SENDINGS) > 0
    _add(register, time, spread_s, by)


@inner
def _add(register: Register, time: float, spread_s: float, by: float) -> None:
    if not registers.get(register, registers.SENDINGS):
        registers.put(register, registers.FIRST, int(time))
    registers.add_sending(register, by)
    if spread_s < UNKNOWN_AGE_S:
        registers.draw(register, JUDGED, time, time)
