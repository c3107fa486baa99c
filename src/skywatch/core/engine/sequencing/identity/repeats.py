"""Which sending a copy is of, where its bytes have a register, and whether that gets a verdict.

Copies are gathered into messages by their times. But times can be wrong, so such a message is
*unshown*, and gets no verdict, until one of these shows it:

| what shows another sending | why it is one |
| --- | --- |
| a count | One source has brought more copies than there are verdicts. |
| a time | No sending that has a verdict can have been then. |
| 2 s with no verdict | It may not be. But bytes that keep coming must not go silent. |

A time that is before another sending's gives only a late verdict, unless its copy came promptly.
So no step back gives a second `seq`. The last row is only for copies that no zero dates. Its
verdict is late too, unless their own source has shown a repeat or the aircraft is frozen.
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
from skywatch.core.engine.sequencing.identity.registers import LATEST, SENDINGS, Register
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.proofs import APART_S, UNSEEN_STEP_S
from skywatch.core.engine.sequencing.records import (
    LONGEST_BATCH_S,
    NEXT_SENDING_S,
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    Role,
    is_adrift,
    is_led_by_slow_feeds,
)
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, MOST_TURNS, TURN
from skywatch.core.intake.repeats import SAME_S

SURPLUS: Final = -2
"""In place of a message: the copy's message is closed, or it cannot be told which that is."""
OVERDUE_S: Final = 1.7
"""With the error of a time, this is under the 2 s that are promised."""

_RECURS_S, _HOVERED_S, _WOBBLE_DEG, _STOPPED_DEG = 10.0, 1.2, 5e-4, 1e-4
_FROZEN: Final = TURN * (MOST_TURNS - 1)  # the flags of a last turn


@inner
def begin_with_open(register: Register, message: Message, copies: Rows[Copy]) -> None:
    message.registered, guessed = True, message.footing == Footing.BEHIND.value
    time = message.first_seen if guessed else message.claim.time
    message.sending = registers.add_sending(register, time, sent_by(message))
    registers.note_judged(register, time)
    _note_time(register, message)
    for copy in copies[message.copies : message.copies + message.count]:
        if hearers.can_count(copy):
            registers.count(register, copy, int(np.int64(copy.counter)))
        if not copy.counter:
            registers.came_by_another_path(register, copy, message.claim.time)
            registers.came_at_once(register, copy, copy.heard + copy.lag_s)


@inner
def begin_with_closed(register: Register, aircraft: Aircraft, entries: Rows[Entry]) -> None:
    """With what `chains.look_up` found."""
    for entry in entries:
        registers.put(register, registers.FROM_HISTORY, 1)
        registers.add_sending(register, entry.time, closed_by(aircraft, entry))
        if entry.seq:
            registers.note_judged(register, entry.time)


@inner
def sent_by(message: Message) -> float:
    """The latest time that a sound zero could give it. Its hearers may be faster than any zero."""
    zeroed = message.counters > 0 and message.earliest == message.since
    hidden_s = (UNSEEN_STEP_S - APART_S) * (message.counters < 2)  # by a lone counter's step back
    return proofs.until(message) + (hidden_s if zeroed else SETTLE_S)


@inner
def closed_by(aircraft: Aircraft, entry: Entry) -> float:
    """The same, of a closed message."""
    return max(entry.time + LONGEST_BATCH_S, aircraft.belated_until * (entry.seq > 0)) + SETTLE_S


@inner
def assign(register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick) -> int:
    """The open message that it joins, which may be a new one, or SURPLUS."""
    reception, sent, spread_s = arrival
    shown = 0 if reception.flags & HEARSAY else registers.take_in(register, aircraft, reception)
    if not shown:
        return SURPLUS
    known, time = registers.get(register, SENDINGS), heard_at(arrival)
    twin = not reception.clock and registers.came_by_another_path(register, reception, sent)
    late = not reception.clock and registers.came_at_once(
        register, reception, reception.server_time
    )
    late &= not reception.flags & BACKLOG
    if shown > 1 and reception.flags < TURN:  # other bytes have come between
        _note_lap(register, aircraft, tick.now, not reception.clock)
    if shown == known and registers.get(register, registers.FROM_HISTORY):
        first, until = registers.first_of(register), registers.all_by(register)
        if is_forgotten_lap(aircraft, reception, first, until, tick.feeds):
            shown, late = shown + 1, reception.flags & BACKLOG != 0
    counts = shown > known
    if not counts and _is_overdue(register, aircraft, arrival, twin, tick.feeds):
        slow = twin or _is_behind(reception, tick.feeds)
        late = twin or ((shown < 2 or slow) and not (aircraft.hovering and known >= MOST_TURNS))
        counts = not (late and slow)
        if not (late or reception.clock):
            registers.catch_up(register, reception, known + 1)
    elif not counts:
        index = SURPLUS if twin else _nearest(aircraft, sky, arrival, tick.feeds)[0]
        if index != NONE:
            return index
        clear = registers.is_unjudged(register, sent - 0.5 * SAME_S, sent + 0.5 * SAME_S)
        dated = spread_s < UNKNOWN_AGE_S
        return _open(aircraft, sky, reception, tick.now) if clear and dated else SURPLUS
    index, earlier = _nearest(aircraft, sky, arrival, tick.feeds)
    if index != NONE and sky.messages[index].role != Role.UNSHOWN.value and earlier != NONE:
        message = sky.messages[earlier]  # the sending that it shows is its source's last copy's
        time, spread_s = message.claim.time, message.spread_s
    else:
        if index == NONE or sky.messages[index].role != Role.UNSHOWN.value:
            index = _open(aircraft, sky, reception, tick.now)
        message = sky.messages[index]
    message.role, message.repeat, message.overtaken = Role.UNSORTED.value, known > 0, late
    if counts:
        by = reception.server_time + SETTLE_S
        sending = registers.add_sending(register, time, max(by, tick.now))
        message.sending = sending * (by > tick.now)  # a stalled copy may show one that overtook it
    if spread_s < UNKNOWN_AGE_S or not reception.flags & BACKLOG:
        registers.note_judged(register, time)
    return index


@inner
def prove(register: Register, aircraft: Aircraft, message: Message, now: float) -> None:
    """Once a copy has joined it: its time may show it to be new, or bound the last sending.

    Most bytes are sent only once, so unless more are likely that takes two prompt counters.
    """
    time, apart_s = message.earliest, APART_S if message.counters > 1 else UNSEEN_STEP_S
    if message.role == Role.UNSHOWN.value and time > registers.rough_by(register) + apart_s:
        passed = time < registers.time_of(register, LATEST) + apart_s
        clear = registers.is_unjudged(register, time - apart_s, time + UNSEEN_STEP_S)
        believed = message.prompt_counters > 1 or _are_likely(register, aircraft)
        if believed and (not passed or (clear and message.unbroken)):
            _note_lap(register, aircraft, now, False)
            message.role, message.repeat = Role.UNSORTED.value, True
            message.overtaken = passed and not message.prompt_counters
            message.sending = registers.add_sending(register, time, sent_by(message) * (not passed))
            registers.note_judged(register, time)
    _note_time(register, message)


@inner
def _note_time(register: Register, message: Message) -> None:
    """If it is the last sending, and a prompt copy proves a new time, that replaces its bound."""
    proven = message.prompt_counters and message.earliest == message.since
    latest = registers.time_of(register, LATEST) if registers.get(register, LATEST) else -np.inf
    if (
        proven
        and message.since > latest + APART_S
        and message.sending == registers.get(register, SENDINGS)
    ):
        registers.time_last(register, message.since, proofs.until(message))


@inner
def _note_lap(register: Register, aircraft: Aircraft, now: float, one_stream: bool) -> None:
    """Of another sending. Across a redial, only its pace tells a frozen position from a lap."""
    if one_stream or now > registers.first_of(register) + SETTLE_S * registers.get(
        register, SENDINGS
    ):
        aircraft.recurred_at = now


@inner
def is_forgotten_lap(
    aircraft: Aircraft, reception: Record, first: float, until: float, feeds: Rows[Feed]
) -> bool:
    """Whether its receiver's mark from `first` may be gone, and its counter puts it after `until`.

    That is by its copy of the last message, if all order since then was shown. Or it is by its
    zero. If it has waited, a step forward passes for a shorter wait, so that zero must have held.
    """
    if reception.receiver >= len(feeds) or first >= aircraft.forgotten_until:
        return False
    feed, later = feeds[reception.receiver], False
    reading_s = clock_seconds(reception.clock, reception.flags | CLOCKED)
    for last in aircraft.last_copies[: aircraft.last_count]:
        later |= last.receiver == reception.receiver and 0 < reading_s - last.reading_s < _RECURS_S
    later &= aircraft.unordered_seen < first and until < aircraft.last_time
    later &= reception.server_time > aircraft.last_time - _RECURS_S  # or the counter has restarted
    held = feed.zero_since < first and until < feed.borne_until
    sound = held or not (feed.queued or reception.flags & BACKLOG)
    sound &= not (feed.young or feed.doubted)
    by_zero = until + UNSEEN_STEP_S < feed.zero + reading_s < reception.server_time + SAME_S
    return later or (sound and by_zero)


@inner
def may_recur(aircraft: Aircraft, time: float) -> bool:
    """Whether it has been shown to repeat itself since about when it sent the bytes from then."""
    return time < aircraft.recurred_at + _RECURS_S


@inner
def hovers(
    aircraft: Aircraft, reception: Record, time: float, until: float, feeds: Rows[Feed]
) -> bool:
    """Whether it has stayed where it was at `time`, or by `until`, so that this may be a repeat."""
    time = max(time, until - SETTLE_S - LONGEST_BATCH_S)
    stayed = aircraft.last_time > time + _HOVERED_S and aircraft.last_generation
    guessed = _is_behind(reception, feeds) or is_led_by_slow_feeds(aircraft, aircraft.last_time)
    if guessed or not stayed or is_adrift(aircraft, aircraft.last_time):
        return False
    lat, lon = cpr.decode_near(
        int(np.int64(reception.body)), aircraft.route.lat, aircraft.route.lon
    )
    most_deg = _WOBBLE_DEG if aircraft.hovering else _STOPPED_DEG  # a track is slow to see a stop
    return max(abs(lat - aircraft.route.lat), abs(lon - aircraft.route.lon)) < most_deg


@inner
def heard_at(arrival: Arrival) -> float:
    """Its time for the rule of 2 s. With no counter, any delay may just have ended."""
    return arrival.sent if arrival.reception.clock else float(arrival.reception.server_time)


@inner
def _is_behind(reception: Record, feeds: Rows[Feed]) -> bool:
    return bool(reception.receiver < len(feeds) and feeds[reception.receiver].behind_s > 0)


@inner
def _are_likely(register: Register, aircraft: Aircraft) -> bool:
    """Whether these bytes are likely to be sent again."""
    first = registers.first_of(register)
    return registers.get(register, SENDINGS) > 1 or may_recur(aircraft, first)


@inner
def _is_overdue(
    register: Register, aircraft: Aircraft, arrival: Arrival, twin: bool, feeds: Rows[Feed]
) -> bool:
    """With a counter, the track and its own prompt feed must both show that it is frozen."""
    reception, time = arrival.reception, heard_at(arrival)
    zeroed = reception.receiver < len(feeds) and feeds[reception.receiver].zero != 0.0
    frozen = aircraft.hovering and reception.flags >= _FROZEN
    frozen &= not _is_behind(reception, feeds)
    if reception.flags & BACKLOG or (reception.clock and (zeroed or not frozen)):
        return False
    few = registers.get(register, SENDINGS) <= 2  # a slow copy may have dated the last
    ahead_s = OVERDUE_S if few or twin else NEXT_SENDING_S
    silent = registers.is_unjudged(register, time - OVERDUE_S, time + ahead_s)
    first, until = registers.first_of(register), registers.all_by(register)
    likely = _are_likely(register, aircraft) or hovers(aircraft, reception, first, until, feeds)
    return silent and likely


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
            spreads_s *= not (message.counters and is_zeroed(arrival, feeds))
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
