"""Copies to messages.

A message keeps one copy from each receiver, however many connections or decoders passed it on.
"""

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import DOUBLED, Copy
from skywatch.core.engine.sequencing import (
    dating,
    ordering,
    pools,
    precedence,
    proofs,
    redating,
    tags,
)
from skywatch.core.engine.sequencing.context import Feed, Sky, Tick, Work
from skywatch.core.engine.sequencing.identity import hearers, registers, repeats
from skywatch.core.engine.sequencing.identity.matching import match, plain_match
from skywatch.core.engine.sequencing.identity.repeats import SURPLUS
from skywatch.core.engine.sequencing.records import (
    MAX_COPIES,
    NONE,
    SLOWEST_COPY_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    Role,
    bit_of,
)
from skywatch.core.engine.sequencing.warming import warm_copies, warm_next_feed, warm_receptions
from skywatch.core.intake.clock import clock_seconds, is_marker
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, TURN
from skywatch.core.intake.repeats import SAME_S

_ECHO_COUNTS = 12_000  # one radio may decode a reflection too
_NO_LEVEL = 255  # as well as 0
_DOUBLE_S = 0.35  # no transponder sends again so soon

_SLIGHT_S = 0.05  # a message in line with three witnesses needs no visit for less
_HELD_S = 1.0  # `lost` has this much to spare


@kernel
def group(sky: Sky, receptions: Array, slots: Array, first: int, tick: Tick, work: Work) -> int:
    """Take in receptions from the `first` on. Returns the row at which room or rows ran out.

    They are in order of slot, and each aircraft's in order of arrival.
    """
    feeds, warmed, twinned, work.filing[0].address = tick.feeds, first, NONE, NONE
    for row in range(first, len(receptions)):
        if not pools.has_room(sky):
            return row
        if row == warmed:
            warmed += warm_receptions(sky, receptions[row:], slots[row:], work.cursors)
        warm_next_feed(receptions, row, feeds)
        reception = receptions[row]
        if is_marker(reception.clock):
            continue  # a relayed result, not a transmission
        flags, share, room = reception.flags | HEARSAY, 0.0, MAX_COPIES
        footing, lag_s = Footing.UNLEARNED.value, reception.lag_s
        if reception.receiver < len(feeds):
            feed = feeds[reception.receiver]
            redating.redate(reception, feed)
            footing = feed.footing
            flags, share = reception.flags | HEARSAY * feed.set_aside, feed.share
            room >>= int(feed.set_aside)  # however many those are, witnesses still find a place
        sent, spread_s = dating.sent_at(reception, feeds)
        arrival, aircraft = dating.Arrival(reception, sent, spread_s), sky.aircraft[slots[row]]
        footing = Footing.ZEROED.value if dating.is_zeroed(arrival, feeds) else footing
        aircraft.counted_at = tick.now if reception.clock else aircraft.counted_at
        if _was_heard_sooner(aircraft, arrival):
            aircraft.last_heard = max(reception.server_time, aircraft.late_heard)
            sky.due[slots[row]] = 0.0
        index, own = plain_match(aircraft, sky, arrival, tick, work)
        if own != NONE and index != twinned:  # other receivers' second copies come with it
            warm_copies(sky.messages[twinned := index], sky.copies)
        if own != NONE or reception.flags >= TURN:
            _note_level(sky, aircraft.newest if index == NONE else index, reception, feeds)
        if index == NONE:
            index = match(aircraft, sky, arrival, tick, work)
        if index == SURPLUS or sky.messages[index].registered:
            _put_off_lost(aircraft, reception, repeats.may_be_from(arrival, feeds))
        if index == SURPLUS:
            _note_further_copy(aircraft, arrival, aircraft.last_time)
            continue
        message, held = sky.messages[index], own != NONE
        if message.count:
            _note_further_copy(aircraft, arrival, message.claim.time)
        if reception.receiver >= len(feeds) and reception.clock:  # its site may be just corrected
            held = held or tags.is_same_radio(sky, message, reception)
        if own != NONE and not reception.clock:
            hearers.add_second_path(aircraft, message, sky.copies[own], reception)
        telling = message.third == NONE or message.placed or message.role != Role.IN_LINE.value
        if not held and message.count < room:
            _join(message, sky, reception, flags, feeds)
            message.share = max(message.share, share)
            if reception.receiver < len(feeds):
                ordering.note_hearer(aircraft, feeds[reception.receiver], reception.lag_s)
            if reception.receiver < len(feeds) and (message.registered or not message.judged):
                copy = sky.copies[message.copies + message.count - 1]
                measured = abs(reception.lag_s - lag_s) < SAME_S
                proofs.take_in(message, copy, feeds[reception.receiver], sent, measured)
                precedence.take_in(message, copy, feeds[reception.receiver])
        message.first_seen = min(message.first_seen, reception.server_time)
        if not message.judged and message.role != Role.ANSWERED.value:
            time = message.claim.time
            message.prompt |= not flags & BACKLOG
            message.footing = max(message.footing, footing * (not flags & HEARSAY))
            if not message.placed:
                queued = footing == Footing.ZEROED.value and feeds[reception.receiver].queued != 0
                dating.date(message, arrival, flags, footing, queued)
            if telling or abs(message.claim.time - time) > _SLIGHT_S:
                sky.due[slots[row]] = 0.0
        if message.registered:
            register = registers.register_of(sky, reception, tick.now)
            repeats.prove(register, aircraft, sky, message, arrival, tick)
            sky.due[slots[row]] = 0.0
    return len(receptions)


@inner
def gather(message: Message, copies: Rows[Copy], heard: Rows[Copy]) -> int:
    """Put the message's witnesses in `heard`: the copies from known receivers' own radios."""
    count = 0
    for index in range(message.copies + message.count - 1, message.copies - 1, -1):
        if not copies[index].flags & HEARSAY:
            heard[count] = copies[index]
            count += 1
    return count


@inner
def _join(message: Message, sky: Sky, reception: Record, flags: int, feeds: Rows[Feed]) -> None:
    counter, receiver = reception.clock & 0xFFFF_FFFF, tags.receiver_of(reception.receiver, feeds)
    if counter and flags & CLOCKED and tags.is_same_radio(sky, message, reception):
        flags |= HEARSAY
    message.receiver_bits |= bit_of(receiver)
    copy = sky.copies[pools.add_copy(sky, message, tags.tag_of(receiver, counter))]
    copy.id, copy.receiver, copy.signal = reception.id, reception.receiver, reception.signal
    copy.flags, copy.connection, copy.counter = flags & ~DOUBLED, reception.connection, counter
    copy.reading_s = clock_seconds(reception.clock, reception.flags)
    copy.heard, copy.lag_s = reception.server_time - reception.lag_s, reception.lag_s
    if not flags & HEARSAY and message.third == NONE:
        if message.witness == NONE:
            message.witness = reception.receiver
        elif message.second == NONE:
            message.second, message.corroborated = reception.receiver, True
        else:
            message.third = reception.receiver


@inner
def _note_level(sky: Sky, index: int, reception: Record, feeds: Rows[Feed]) -> None:
    """Mark the receiver's copy of this message, if this reception seems a second radio's.

    One radio's level may be rounded otherwise on a second route, or left out.
    """
    if index == NONE or sky.messages[index].body != int(np.int64(reception.body)):
        return
    own = tags.own_copy(sky, sky.messages[index], reception, feeds)
    if own != NONE:
        copy = sky.copies[own]
        echo = (
            copy.counter != 0
            and abs((reception.clock & 0xFFFF_FFFF) - int(copy.counter)) < _ECHO_COUNTS
        )
        low, high = min(copy.signal, reception.signal), max(copy.signal, reception.signal)
        together = abs(reception.server_time - copy.heard - copy.lag_s) < _DOUBLE_S
        copy.flags |= DOUBLED * (together and not echo and 0 < low < high - 1 and high < _NO_LEVEL)


@inner
def _note_further_copy(aircraft: Aircraft, arrival: dating.Arrival, time: float) -> None:
    """Of a message sent at `time`. If it seems later, it may be of a repeat that nothing shows."""
    if arrival.sent > time + SAME_S and arrival.spread_s < UNKNOWN_AGE_S:
        aircraft.last_copied = max(aircraft.last_copied, arrival.reception.server_time)


@inner
def _put_off_lost(aircraft: Aircraft, reception: Record, time: float) -> None:
    """For a copy of old bytes. Whatever is believed of it, the aircraft may still be sending."""
    if time > aircraft.last_time + SLOWEST_COPY_S and not reception.flags & BACKLOG:
        aircraft.last_heard = max(aircraft.last_heard, time)


@inner
def _was_heard_sooner(aircraft: Aircraft, arrival: dating.Arrival) -> bool:
    """Whether a log has held this copy of its last message, or a later one, while slower came."""
    sooner = arrival.reception.server_time < aircraft.last_heard - _HELD_S
    dated = arrival.spread_s < UNKNOWN_AGE_S
    return bool(sooner and dated and arrival.sent > aircraft.last_time - SAME_S)
