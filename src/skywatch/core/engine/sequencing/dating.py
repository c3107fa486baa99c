"""When a message was sent, from each copy's server time less its lag and its feed's delay."""

import math
from typing import Final, NamedTuple

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed
from skywatch.core.engine.sequencing.records import SURE_S, UNKNOWN_AGE_S, Message
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.model import paths

LONGEST_BATCH_S: Final = 0.6
"""For which a decoder holds frames before it sends them."""

_AGREED_SHARE = 0.2  # of a lag, so that even the rough times from zeros can bear out a long one
_DETOUR_DOUBT = 0.55  # of its length. It may be a counter's step, so it must not outrank others.
_SECOND_HAND_S = 3.0
_GUESSED_S, _LAST_RESORT_S = 2e3, 1e4


class Arrival(NamedTuple):
    """A reception, the time of sending that it suggests, and one sigma of that."""

    reception: Record
    sent: float
    spread_s: float


@inner
def sent_at(reception: Record, feeds: Rows[Feed]) -> tuple[float, float]:
    reading_s = clock_seconds(reception.clock, reception.flags)
    return _sent_at(reception, reception.server_time - reception.lag_s, reading_s, feeds)


@inner
def copy_sent_at(copy: Copy, feeds: Rows[Feed]) -> tuple[float, float]:
    return _sent_at(copy, copy.heard, copy.reading_s, feeds)


@inner
def is_tied(arrival: Arrival, feeds: Rows[Feed]) -> bool:
    """Whether its counter's zero gives its time, so that no delay is hidden."""
    reception = arrival.reception
    if reception.receiver >= len(feeds) or reception.flags & HEARSAY:
        return False
    by_zero = feeds[reception.receiver].zero + clock_seconds(reception.clock, reception.flags)
    return bool(abs(arrival.sent - by_zero) < SAME_S)


@inner
def is_proven(arrival: Arrival, feeds: Rows[Feed]) -> bool:
    """Whether both its zero and its arrival give its time. In a queue a counter can step unseen."""
    reception = arrival.reception
    prompt = not reception.flags & BACKLOG
    return is_tied(arrival, feeds) and prompt and not feeds[reception.receiver].queued


@inner
def is_well_dated(message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> bool:
    """Whether two counters agree on its time."""
    agreeing = 0
    for copy in copies[message.copies : message.copies + message.count]:
        if copy.flags & (CLOCKED | HEARSAY) == CLOCKED and not feeds[copy.receiver].behind_s:
            agreeing += abs(copy_sent_at(copy, feeds)[0] - message.claim.time) < SURE_S
    return agreeing > 1 and message.spread_s < SURE_S


@inner
def _sent_at(
    copy: Record, heard: float, reading_s: float, feeds: Rows[Feed]
) -> tuple[float, float]:
    if copy.flags & (BACKLOG | CLOCKED) == BACKLOG:
        return float(heard), UNKNOWN_AGE_S  # at the latest
    delay_s, spread_s, tied = 0.0, UNKNOWN_SPREAD_S, False
    if copy.receiver < len(feeds):
        feed = feeds[copy.receiver]
        detour_s = paths.detour_s(feed, copy.connection, heard - reading_s)
        if feed.queued:
            delay_s, spread_s = feed.delay_s, feed.spread_s
        elif math.isnan(detour_s):  # it may have lost all its delay, or gained any
            delay_s, spread_s = feed.delay_s, max(feed.spread_s, feed.delay_s, UNKNOWN_SPREAD_S)
        else:
            delay_s = feed.delay_s + detour_s
            spread_s = max(feed.spread_s, _DETOUR_DOUBT * abs(detour_s))
        tied = not feed.queued and abs(heard - delay_s - feed.zero - reading_s) < SAME_S
    if copy.flags & YOUNG and not (tied and copy.lag_s < LONGEST_BATCH_S):
        spread_s = max(spread_s, UNKNOWN_SPREAD_S)
    return float(heard - delay_s), spread_s


@inner
def date(message: Message, arrival: Arrival, flags: int, behind: bool, queued: bool) -> None:
    """Take the time of sending from the promptest copy, unless two agree on an earlier one.

    A long lag may be a clock that jumped back, so one such copy alone is not believed. Once
    another bears it out, only a prompt copy can overrule them. Nor is a time believed that is
    after the message had arrived: that copy is slow, or of a repeat.

    The zero of a feed that is known to be `queued` is better than any arrival that no known
    counter bears out, which is only a bound.
    """
    sent, spread_s, lag_s = arrival.sent, arrival.spread_s, arrival.reception.lag_s
    if SAME_S < sent - message.first_seen < UNKNOWN_AGE_S:
        spread_s = max(spread_s, sent - message.first_seen)
    rank = sent + lag_s + 2.0 * spread_s + (lag_s if lag_s > LONGEST_BATCH_S else 0.0)
    near_s = max(SAME_S, _AGREED_SHARE * lag_s)
    agreed = abs(sent - message.earliest) + spread_s < near_s and flags & CLOCKED
    if agreed and sent < message.claim.time - near_s:
        rank = sent
    elif agreed and abs(sent - message.claim.time) <= near_s and not flags & HEARSAY:
        message.rank = min(message.rank, message.claim.time + LONGEST_BATCH_S + 2.0 * spread_s)
    if flags & HEARSAY:
        rank += _SECOND_HAND_S
    if behind:
        rank += _GUESSED_S
    if spread_s >= UNKNOWN_AGE_S:
        rank = sent + _LAST_RESORT_S
    elif message.spread_s >= UNKNOWN_AGE_S and not flags & CLOCKED:
        sent = min(sent, message.claim.time)
    better, queued = rank < message.rank, queued and not flags & HEARSAY
    if queued and not message.queued:
        better |= not message.clocked or message.spread_s >= UNKNOWN_SPREAD_S
    elif message.queued and not queued:
        better &= flags & CLOCKED != 0 and spread_s < UNKNOWN_SPREAD_S
    if better:
        message.rank, message.spread_s, message.queued = rank, spread_s, queued
        message.claim.time = min(sent, message.first_seen)
        message.clocked, message.fitted = flags & CLOCKED != 0, 0
    message.earliest = min(message.earliest, sent)
