"""Copies to messages, and each message's time of sending.

Copies of one message have the same bytes, but a frozen or hovering aircraft sends the same bytes
twice. Time cannot tell the two cases apart, since feeds run seconds late. So equal bytes are one
message until a single receiver reports them twice, which proves that the aircraft is repeating.
Only then does time decide.
"""

import math
from typing import Any

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.engine import pools
from skywatch.core.engine.context import BLOCK, UNKNOWN_SPREAD_S
from skywatch.core.engine.position import cpr
from skywatch.core.engine.state import (
    BLANK_MESSAGE,
    MAX_COPIES,
    MAX_OPEN,
    NONE,
    REMEMBERED,
    UNKNOWN_AGE_S,
    Sky,
    bit_of,
    digest_of,
)
from skywatch.core.engine.warming import warm_receptions
from skywatch.core.intake.clock import clock_seconds, is_marker
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG

_SETTLED = -2
_SAME_S = 0.2  # half the least interval between two messages
_ECHO_S = 0.1  # some decoders report one reception two or three times
_LONGEST_BATCH_S = 0.6
_SURE_S = 0.2
_HABIT_S = 60.0
_LAST_RESORT_S = 1e4


@kernel
def group(
    sky: Sky, receptions: Array, slots: Array, first: int, feeds: Array, cursors: Array, now: float
) -> int:
    """Take in receptions from the `first` on. Returns the row at which room or rows ran out."""
    for row in range(first, len(receptions)):
        if not pools.has_room(sky):
            return row
        if row % BLOCK == 0:
            warm_receptions(sky, receptions[row:], slots[row : row + BLOCK], cursors)
        reception = receptions[row]
        if is_marker(reception.clock):
            continue  # a relayed result, not a transmission
        delay_s, spread_s, share = 0.0, UNKNOWN_SPREAD_S, 0.0
        known = reception.receiver < len(feeds)
        if known:
            feed = feeds[reception.receiver]
            delay_s, spread_s, share = feed.delay_s, feed.spread_s, feed.share
        if reception.flags & YOUNG:
            spread_s = max(spread_s, UNKNOWN_SPREAD_S)
        if _is_undated(reception):
            delay_s, spread_s = 0.0, UNKNOWN_AGE_S  # so that `sent` is the latest it can be
        sent = reception.server_time - reception.lag_s - delay_s
        aircraft = sky.aircraft[slots[row]]
        index = _match(aircraft, sky.messages, sky.copies, reception, sent, spread_s)
        if index == _SETTLED or (index == NONE and aircraft.open == MAX_OPEN):
            continue
        if index == NONE:
            index = _open(aircraft, sky.messages, sky.spare_messages, reception, now)
        message = sky.messages[index]
        _join(message, sky.copies, sky.spare_copies, reception, known)
        message.share = max(message.share, share)
        if not message.judged:
            sky.due[slots[row]] = 0.0
        if not message.placed:
            _date(message, reception, sent, spread_s)
    return len(receptions)


@inner
def _is_undated(reception: Record) -> bool:
    return bool(reception.flags & (BACKLOG | CLOCKED) == BACKLOG)


@inner
def _date(message: Record, reception: Record, sent: float, spread_s: float) -> None:
    """Take the time of sending from the promptest copy, unless two agree on an earlier one.

    A long lag may be a clock that jumped back, so one such copy alone is not believed.
    """
    lag_s = reception.lag_s
    rank = sent + lag_s + 2.0 * spread_s + (lag_s if lag_s > _LONGEST_BATCH_S else 0.0)
    agreed = abs(sent - message.earliest) + spread_s < _SAME_S and reception.flags & CLOCKED
    if agreed and sent < message.claim.time - _SAME_S:
        rank = sent
    if spread_s >= UNKNOWN_AGE_S:
        rank = sent + _LAST_RESORT_S
    elif message.spread_s >= UNKNOWN_AGE_S:
        sent = min(sent, message.claim.time)
    if rank < message.rank:
        message.rank, message.claim.time, message.spread_s = rank, sent, spread_s
    message.earliest = min(message.earliest, sent)


@inner
def gather(message: Record, copies: Array, heard: Array, seen: Array, gatherings: Array) -> int:
    """Put the message's witnesses in `heard`: one copy for each known receiver's own radio."""
    gatherings[0] += 1
    count = 0
    for index in range(message.copies + message.count - 1, message.copies - 1, -1):
        copy = copies[index]
        if not copy.flags & HEARSAY and seen[copy.receiver] != gatherings[0]:
            seen[copy.receiver] = gatherings[0]
            heard[count] = copy
            count += 1
    return count


@inner
def _match(
    aircraft: Record,
    messages: Array,
    copies: Array,
    reception: Record,
    sent: float,
    spread_s: float,
) -> int:
    """The open message that this is a copy of. Else NONE if it is a new one, or `_SETTLED`."""
    body: Any = np.int64(reception.body)
    best, best_apart_s, any_open = NONE, math.inf, False
    index = aircraft.newest if aircraft.open_bits & bit_of(body) else NONE
    while index != NONE:
        message = messages[index]
        if message.body == body and message.head == reception.head:
            apart_s, any_open = abs(sent - message.claim.time), True
            if apart_s < _SAME_S and not _is_repeating(aircraft, body):
                return int(index)
            earlier_s = _since_own_copy_s(message, copies, reception)
            if earlier_s < _ECHO_S:
                return int(index)
            if earlier_s < math.inf:
                aircraft.repeated[cpr.is_odd(body)] = cpr.position_bits(body)
                aircraft.repeated_at = sent
            elif apart_s < best_apart_s:
                best, best_apart_s = index, apart_s
        index = message.older
    if not any_open and _has_moved_on(aircraft, messages, reception, sent):
        return _SETTLED
    if best == NONE or reception.flags & HEARSAY:
        return best
    spread_s += messages[best].spread_s
    # Some navigation systems update once a second, so that any position may be sent twice.
    stale = sent - aircraft.repeated_at < _HABIT_S and best == aircraft.newest
    stale = stale and best_apart_s < 1.3 and spread_s < _SURE_S
    if (stale or _is_repeating(aircraft, body)) and best_apart_s > _SAME_S + 1.5 * spread_s:
        return NONE
    return best


@inner
def _is_repeating(aircraft: Record, body: int) -> bool:
    return bool(aircraft.hovering or aircraft.repeated[cpr.is_odd(body)] == cpr.position_bits(body))


@inner
def _since_own_copy_s(message: Record, copies: Array, reception: Record) -> float:
    """How long ago this receiver first reported the message. Infinite if it has not."""
    if reception.flags & HEARSAY:
        return math.inf
    for index in range(message.copies + message.count - 1, message.copies - 1, -1):
        copy = copies[index]
        if copy.receiver == reception.receiver:
            by_clock_s = abs(clock_seconds(reception.clock, reception.flags) - copy.reading_s)
            by_server_s = abs(reception.server_time - reception.lag_s - copy.heard)
            return float(by_server_s if math.isnan(by_clock_s) else by_clock_s)
    return math.inf


@inner
def remember(aircraft: Record, message: Record) -> None:
    """So that copies which come after it is closed take no second `seq`."""
    aircraft.remembered[message.seq % REMEMBERED] = digest_of(message.body)


@inner
def _is_remembered(aircraft: Record, body: int) -> bool:
    digest, found = digest_of(body), False
    for place in range(REMEMBERED):
        found |= aircraft.remembered[place] == digest
    return found


@inner
def _has_moved_on(aircraft: Record, messages: Array, reception: Record, sent: float) -> bool:
    """Whether these bytes were sent before, from a place that the aircraft has since left."""
    body: Any = np.int64(reception.body)
    if not _is_remembered(aircraft, body):
        return False
    if sent < aircraft.last_time + _SAME_S and reception.receiver != aircraft.last_stamp.receiver:
        return True  # from an ingest node that was passed over, and is back
    if _is_repeating(aircraft, body):
        return bool(_is_undated(reception) and reception.receiver != aircraft.last_stamp.receiver)
    moved, index = _is_new_place(aircraft, body), aircraft.newest
    while index != NONE and not moved:  # the messages after it may still be waiting their turn
        moved, index = _is_new_place(aircraft, messages[index].body), messages[index].older
    return bool(reception.flags & BACKLOG or moved)


@inner
def _is_new_place(aircraft: Record, body: int) -> bool:
    return bool(cpr.position_bits(aircraft.last_body[cpr.is_odd(body)] ^ body))


@inner
def _open(aircraft: Record, messages: Array, spare: Array, reception: Record, now: float) -> int:
    index = pools.take_message(spare)
    messages[index] = BLANK_MESSAGE[0]
    message = messages[index]
    message.body, message.head, message.arrived = reception.body, reception.head, now
    message.kept_until = now + 0.5  # for the rest of a backlog's copies
    message.stamp.receiver, message.stamp.clock = reception.receiver, reception.clock
    message.older, aircraft.newest = aircraft.newest, index
    aircraft.open, aircraft.open_bits = aircraft.open + 1, aircraft.open_bits | bit_of(message.body)
    return index


@inner
def _join(message: Record, copies: Array, spare: Array, reception: Record, known: bool) -> None:
    if message.count == MAX_COPIES:
        return
    copy = copies[pools.add_copy(message, copies, spare)]
    copy.id, copy.receiver, copy.signal = reception.id, reception.receiver, reception.signal
    copy.flags = reception.flags if known else reception.flags | HEARSAY
    copy.reading_s = clock_seconds(reception.clock, reception.flags)
    copy.heard, copy.lag_s = reception.server_time - reception.lag_s, reception.lag_s
    if not copy.flags & HEARSAY:
        message.witness = reception.receiver if message.witness == NONE else message.witness
        message.corroborated |= message.witness != reception.receiver
