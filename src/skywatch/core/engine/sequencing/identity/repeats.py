"""Which sending a copy is of, where its bytes have a register, and whether that gets a verdict.

Copies are gathered into messages by their times. But times can be wrong, so such a message is
*unshown*, and gets no verdict, until one of these shows it:

| what shows another sending | why it is one |
| --- | --- |
| a count | One source has brought more copies than there are verdicts, in all or since a sending. |
| a time | No sending that has a verdict can have been then. |
| 2 s with no verdict | It may not be. But bytes that keep coming must not go silent. |

A time that is before another sending's gives only a late verdict, unless its copy came promptly.
So no step back gives a second `seq`. The last row holds for any copy if its aircraft has had no
verdict at all, and that verdict is late. With no zero it also holds for the bytes alone, if they
are likely to repeat. They then take a `seq` if their own source has shown a repeat, or are frozen.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import pools, proofs, tags
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed, Sky, Tick, Work
from skywatch.core.engine.sequencing.dating import Arrival, is_zeroed
from skywatch.core.engine.sequencing.history.pages import Entry
from skywatch.core.engine.sequencing.identity import filing, hearers, paces, registers
from skywatch.core.engine.sequencing.identity.registers import LATEST, SENDINGS, Register
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.proofs import APART_S, UNSEEN_STEP_S
from skywatch.core.engine.sequencing.records import (
    FEW_OPEN,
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
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, MOST_TURNS, TURN, YOUNG
from skywatch.core.intake.repeats import SAME_S

SURPLUS: Final = -2
"""In place of a message: the copy's message is closed, or it cannot be told which that is."""
OVERDUE_S: Final = 1.7
"""With the error of a time, this is under the 2 s that are promised."""

_RECURS_S, _HOVERED_S, _WOBBLE_DEG, _STOPPED_DEG = 10.0, 1.2, 5e-4, 1e-4
_FROZEN: Final = TURN * (MOST_TURNS - 1)  # the flags of a last turn
_MOST_RANKED = 16  # of a message's copies, at once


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
def assign(
    register: Register, aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work
) -> int:
    """The open message that it joins, which may be a new one, or SURPLUS."""
    reception, sent, spread_s = arrival
    shown = 0 if reception.flags & HEARSAY else registers.take_in(register, aircraft, reception)
    if not shown:
        return SURPLUS
    known, time = registers.get(register, SENDINGS), heard_at(arrival)
    again = not reception.clock and registers.came_with_its_stamp(register, reception)
    if again and shown <= known:
        return SURPLUS
    twin = not reception.clock and registers.came_by_another_path(register, reception, sent)
    late = not reception.clock and registers.came_at_once(
        register, reception, reception.server_time
    )
    late &= not reception.flags & BACKLOG
    if shown == known and registers.get(register, registers.FROM_HISTORY):
        first, until = registers.first_of(register), registers.all_by(register)
        last = until if known > 1 else first
        if is_forgotten_lap(aircraft, reception, first, last, until, tick.feeds):
            shown, late = shown + 1, reception.flags & BACKLOG != 0
    if shown > 1 and reception.flags < TURN:  # other bytes have come between
        _note_lap(register, aircraft, tick.now, not reception.clock)
    if known > 2 and is_zeroed(arrival, tick.feeds):
        shown = max(shown, registers.count_on(register, reception, sent))
    counts = shown > known
    if not counts and _is_overdue(register, aircraft, arrival, twin, tick.feeds):
        slow = twin or _is_behind(reception, tick.feeds)
        late = twin or ((shown < 2 or slow) and not (aircraft.hovering and known >= MOST_TURNS))
        counts = not (late and slow)
        if not (late or reception.clock):
            registers.catch_up(register, reception, known + 1)
    elif not counts:
        index = SURPLUS if twin else _nearest(aircraft, sky, arrival, tick.feeds, work)[0]
        if index >= 0 and shown >= sky.messages[index].sending:
            _end_doubt(sky.messages[index])
        if index != NONE:
            return index
        clear = registers.is_unjudged(register, sent - 0.5 * SAME_S, sent + 0.5 * SAME_S)
        dated = spread_s < UNKNOWN_AGE_S
        return _open(aircraft, sky, arrival, tick.now) if clear and dated else SURPLUS
    index, earlier = _nearest(aircraft, sky, arrival, tick.feeds, work)
    if index != NONE and sky.messages[index].role != Role.UNSHOWN.value and earlier != NONE:
        message = sky.messages[earlier]  # the sending that it shows is its source's last copy's
        time, spread_s = message.claim.time, message.spread_s
    else:
        if index == NONE or sky.messages[index].role != Role.UNSHOWN.value:
            index = _open(aircraft, sky, arrival, tick.now)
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
def prove(
    register: Register, aircraft: Aircraft, sky: Sky, message: Message, arrival: Arrival, tick: Tick
) -> None:
    """Once a copy has joined it: its time may show it to be new, or bound the last sending.

    Most bytes are sent only once, so unless more are likely that takes two prompt counters.
    """
    time, apart_s = message.earliest, APART_S if message.counters > 1 else UNSEEN_STEP_S
    if message.role == Role.UNSHOWN.value and time > registers.rough_by(register) + apart_s:
        passed = time < registers.time_of(register, LATEST) + apart_s
        clear = registers.is_unjudged(register, time - apart_s, time + UNSEEN_STEP_S)
        believed = message.prompt_counters > 1 or _are_likely(register, aircraft)
        if believed and (not passed or (clear and message.unbroken)):
            _note_lap(register, aircraft, tick.now, False)
            message.role, message.repeat = Role.UNSORTED.value, True
            message.overtaken = passed and not message.prompt_counters
            message.sending = registers.add_sending(register, time, sent_by(message) * (not passed))
            registers.note_judged(register, time)
    unshown, first = message.role == Role.UNSHOWN.value, registers.first_of(register)
    if unshown and ends_silence(aircraft, sky, arrival, first, tick.feeds):
        _give_benefit_of_doubt(register, message, arrival)
    ranked, last = message.ranked, message.sending == registers.get(register, SENDINGS)
    if last and message.prompt_counters and not ranked:
        message.ranked = time > registers.others_by(register) + apart_s
    if message.ranked and (message.prompt_counters > 1 or message.sending > 2):
        _end_doubt(message)
    if message.ranked and message.sending > 2:  # which spares the many bytes that come only twice
        copies = sky.copies[message.copies : message.copies + message.count]
        _rank(register, message, copies[-1 if ranked else -_MOST_RANKED :], tick.feeds)
    _note_time(register, message)


@inner
def ends_silence(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, first: float, feeds: Rows[Feed]
) -> bool:
    """Whether this copy of bytes from `first` may be live, and its aircraft is owed a verdict."""
    since, index = heard_at(arrival) - OVERDUE_S, aircraft.newest
    if aircraft.judged_until > since or not _may_be_live(aircraft, arrival, first, feeds):
        return False
    for _ in range(min(aircraft.open, FEW_OPEN)):
        other = sky.messages[index]
        awaited = not other.judged and other.role < Role.ANSWERED.value
        if awaited and (proofs.until(other) if other.prompt else other.claim.time) > since:
            return False
        index = other.older
    return True


@inner
def _may_be_live(aircraft: Aircraft, arrival: Arrival, first: float, feeds: Rows[Feed]) -> bool:
    """Slow feeds are far commoner than replays, and their copies must not be judged again. So it
    takes a feed that is known to be prompt, or some sign of a repeat."""
    reception, sent, spread_s = arrival
    if reception.flags & (BACKLOG | HEARSAY) or reception.receiver >= len(feeds):
        return False
    feed, repeats = feeds[reception.receiver], reception.flags >= TURN or may_recur(aircraft, first)
    if not reception.clock:
        prompt = feed.footing == Footing.STEADY.value and spread_s < UNKNOWN_SPREAD_S
        repeats |= paces.has_passed(aircraft, reception, first + _RECURS_S)
        return repeats or (prompt and aircraft.counted_at < first - SETTLE_S)
    # A young zero may be late, and a long queue can hide a step forward.
    waited = feed.queued > LIVE_S and reception.lag_s > LONGEST_BATCH_S
    if is_zeroed(arrival, feeds) and (repeats or not feed.young) and not waited:
        return True
    steady = not reception.flags & YOUNG
    return repeats and steady and paces.is_in_step(aircraft, reception, sent, first)


@inner
def _give_benefit_of_doubt(register: Register, message: Message, arrival: Arrival) -> None:
    seen = arrival.reception.server_time
    message.role, message.repeat = Role.UNSORTED.value, True
    message.overtaken = message.doubtful = True
    message.sending = registers.add_sending(register, arrival.sent, seen + SETTLE_S)
    registers.note_judged(register, heard_at(arrival))


@inner
def _end_doubt(message: Message) -> None:
    """It has been shown after all, so it may take a `seq` unless it has had its late verdict."""
    message.overtaken &= not message.doubtful
    message.doubtful = False


@inner
def _rank(register: Register, message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> None:
    for copy in copies:
        if copy.receiver < len(feeds):
            time = feeds[copy.receiver].zero + copy.reading_s
            if abs(time - message.since) < SAME_S:
                registers.rank(register, copy, int(message.sending), time)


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
    aircraft: Aircraft,
    reception: Record,
    first: float,
    last: float,
    until: float,
    feeds: Rows[Feed],
) -> bool:
    """Whether its receiver's mark from `first` may be gone, and it was heard after all sendings.

    Its pace must put it after `last`, or its zero after `until`. If it has waited, a step forward
    passes for a shorter wait, so that zero must have held.
    """
    if reception.receiver >= len(feeds) or first >= aircraft.forgotten_until:
        return False
    feed = feeds[reception.receiver]
    reading_s = clock_seconds(reception.clock, reception.flags | CLOCKED)
    held = feed.zero_since < first and until < feed.borne_until
    sound = held or not (feed.queued or reception.flags & BACKLOG)
    sound &= not (feed.young or feed.doubted)
    by_zero = until + UNSEEN_STEP_S < feed.zero + reading_s < reception.server_time + SAME_S
    return (sound and by_zero) or paces.is_after(aircraft, reception, first, last)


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
def may_be_from(arrival: Arrival, feeds: Rows[Feed]) -> float:
    """The latest likely time of its sending. A replay makes its hearers seem to be behind."""
    return heard_at(arrival) if _is_behind(arrival.reception, feeds) else arrival.sent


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
def _nearest(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, feeds: Rows[Feed], work: Work
) -> tuple[int, int]:
    """Of the open messages with its bytes: the nearest in time that it can join, and an unshown
    one that its receiver has joined. Either may be NONE."""
    reception, sent, spread_s = arrival
    best, unshown, least_s = NONE, NONE, NEXT_SENDING_S
    for index in work.open[: filing.all_with_bytes(aircraft, sky.messages, reception, sent, work)]:
        message = sky.messages[index]
        apart_s, spreads_s = abs(sent - message.claim.time), spread_s + message.spread_s
        spreads_s *= not (message.counters and is_zeroed(arrival, feeds))
        fits = apart_s < min(least_s, SAME_S + 1.5 * spreads_s) and spreads_s < UNKNOWN_AGE_S
        if fits or message.role == Role.UNSHOWN.value:
            if tags.own_copy(sky, message, reception, feeds) != NONE:
                unshown = index if message.role == Role.UNSHOWN.value else unshown
            elif fits:
                best, least_s = index, apart_s
        if least_s <= 0.1:
            break
    return int(best), int(unshown)


@inner
def _open(aircraft: Aircraft, sky: Sky, arrival: Arrival, now: float) -> int:
    index = pools.open_message(aircraft, sky, arrival.reception, now)
    message = sky.messages[index]
    message.registered, message.role = True, Role.UNSHOWN.value
    message.filed = filing.second_of(arrival.sent)
    return index
