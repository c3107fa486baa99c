"""Which message a reception is a copy of.

Nearly all bytes are sent once, so a copy is of the one message that has them: an open one, or one
in history. But an aircraft that is frozen, hovers, or has one fix a second sends the same bytes
again. At the first sign of that they get a register, and from then on `repeats` decides.
"""

import math

from skywatch.base.jit import Record, inner
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import pools, precedence, proofs, tags
from skywatch.core.engine.sequencing.context import Sky, Tick, Work
from skywatch.core.engine.sequencing.dating import Arrival, is_zeroed
from skywatch.core.engine.sequencing.history import chains
from skywatch.core.engine.sequencing.identity import filing, hearers, memos, registers, repeats
from skywatch.core.engine.sequencing.identity.repeats import SURPLUS
from skywatch.core.engine.sequencing.proofs import APART_S
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    SLOWEST_COPY_S,
    UNKNOWN_AGE_S,
    Aircraft,
)
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, EXCESS, HEARSAY, TURN
from skywatch.core.intake.repeats import SAME_S

_MOST_RECALLED = memos.MOST_AT_ONCE // 4


@inner
def plain_match(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work
) -> tuple[int, int]:
    """The open message that this is a copy of, if nothing suggests a repeat, or else NONE.

    Also the row of that message's copy from the same receiver, or NONE.
    """
    reception = arrival.reception
    index = filing.first_with_bytes(aircraft, sky.messages, reception, work)
    if index == NONE or sky.messages[index].registered:
        return NONE, NONE
    message = sky.messages[index]
    own = tags.own_copy(sky, message, reception, tick.feeds)
    if reception.flags & HEARSAY or _is_repeated(reception):
        other = _is_repeated(reception)
    elif own != NONE:
        other = _shows_two(sky.copies[own], reception)
    else:
        until = repeats.sent_by(message)
        other = _may_be_of_another(aircraft, arrival, message.claim.time, until, tick)
        other |= arrival.sent < message.earliest - APART_S and is_zeroed(arrival, tick.feeds)
    if own == NONE or not reception.clock:
        other |= _may_go_silent(aircraft, sky, arrival, proofs.until(message), tick)
    return (NONE, NONE) if other else (index, own)


@inner
def match(aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work) -> int:
    """For a copy with no `plain_match`: its open message, which may be a new one, or SURPLUS."""
    reception = arrival.reception
    register = registers.register_of(sky, reception, tick.now)
    if sky.aging[0] >= aircraft.registered_until or not registers.get(register, registers.SENDINGS):
        index = filing.first_with_bytes(aircraft, sky.messages, reception, work)
        if index != NONE:
            repeats.begin_with_open(register, sky.messages[index], sky.copies)
        else:
            count = _look_up(aircraft, sky, arrival, False, tick, work)
            if not _is_repeated(reception):
                if not count:
                    return pools.open_message(aircraft, sky, reception, tick.now)
                if _is_further_copy(aircraft, sky, arrival, tick, work):
                    return SURPLUS
            count = _look_up(aircraft, sky, arrival, True, tick, work)
            repeats.begin_with_closed(register, aircraft, work.entries[:count])
    aircraft.registered_until = int(tick.now) + memos.KEPT_S
    return repeats.assign(register, aircraft, sky, arrival, tick, work)


@inner
def _look_up(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, every: bool, tick: Tick, work: Work
) -> int:
    """Put closed messages with its bytes in `work.entries`, and return their count."""
    key = chains.key_of(arrival.reception.head, arrival.reception.body)
    latest = tick.now if arrival.spread_s < UNKNOWN_AGE_S else sky.aging[0]
    since, found = min(arrival.sent, latest) - chains.KEPT_S, work.entries[:_MOST_RECALLED]
    count = chains.look_up(sky.pages, aircraft, key, since, every, work.cursor, found)
    return 0 if count == 1 and found[0].time < since else count


@inner
def _is_further_copy(
    aircraft: Aircraft, sky: Sky, arrival: Arrival, tick: Tick, work: Work
) -> bool:
    """Whether it is surely of the closed message that was just looked up. If so, it is noted."""
    reception, entry = arrival.reception, work.entries[0]
    if not reception.flags & HEARSAY:
        key, counter = entry.key, reception.clock & 0xFFFF_FFFF
        code = hearers.recall(aircraft, key, hearers.source_of(reception, counter))
        if hearers.is_same_reception(code, reception):
            reception.flags |= EXCESS  # it is no news, so `arrears` owes it no second look
        else:
            until = repeats.closed_by(aircraft, entry)
            time = entry.time
            lap = repeats.is_forgotten_lap(aircraft, reception, time, time, until, tick.feeds)
            told = min(time, aircraft.judged_until)  # a late entry's time is that of its verdict
            doubtful = _may_go_silent(aircraft, sky, arrival, told, tick)
            if code or lap or doubtful or _may_be_of_another(aircraft, arrival, time, until, tick):
                return False
            hearers.add(aircraft, key, reception, counter)
    if entry.seq and entry.seq == aircraft.last_seq and arrival.sent > entry.time - SETTLE_S:
        precedence.note_further_copy(aircraft, reception)
    return True


@inner
def _may_be_of_another(
    aircraft: Aircraft, arrival: Arrival, time: float, until: float, tick: Tick
) -> bool:
    """Whether a new hearer's time could show another sending than one from `time`, by `until`."""
    if arrival.reception.clock:
        return arrival.sent > until + APART_S and is_zeroed(arrival, tick.feeds)
    overdue = repeats.heard_at(arrival) > time + repeats.OVERDUE_S
    return overdue and (
        repeats.may_recur(aircraft, time)
        or repeats.hovers(aircraft, arrival.reception, time, until, tick.feeds)
    )


@inner
def _may_go_silent(aircraft: Aircraft, sky: Sky, arrival: Arrival, time: float, tick: Tick) -> bool:
    """If this is taken for a copy of the message from that time."""
    slow = repeats.may_be_from(arrival, tick.feeds) > time + SLOWEST_COPY_S
    return slow and repeats.ends_silence(aircraft, sky, arrival, time, tick.feeds)


@inner
def _is_repeated(reception: Record) -> bool:
    """Whether its connection has counted a repeat."""
    return reception.flags >= TURN and not reception.flags & HEARSAY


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
