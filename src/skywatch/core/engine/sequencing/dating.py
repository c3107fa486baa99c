"""When a message was sent, from each copy's server time less its lag and its feed's delay."""

import math
from typing import NamedTuple

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed
from skywatch.core.engine.sequencing.records import LONGEST_BATCH_S as LONGEST_BATCH_S
from skywatch.core.engine.sequencing.records import SURE_S, UNKNOWN_AGE_S, Footing, Message
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S
from skywatch.core.model import paths

_DETOUR_DOUBT = 0.55  # of its length. It may be a counter's step, so it must not outrank others.
_SECOND_HAND_S = 3.0
_ZEROED_S, _GUESSED_S, _LAST_RESORT_S = 1e3, 2e3, 1e4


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
def is_zeroed(arrival: Arrival, feeds: Rows[Feed]) -> bool:
    """Whether its counter's zero gives its time, so that no delay is hidden."""
    reception = arrival.reception
    if reception.receiver >= len(feeds) or reception.flags & HEARSAY:
        return False
    by_zero = feeds[reception.receiver].zero + clock_seconds(reception.clock, reception.flags)
    return bool(abs(arrival.sent - by_zero) < SAME_S)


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
    delay_s, spread_s = 0.0, UNKNOWN_SPREAD_S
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
        if abs(heard - delay_s - feed.zero - reading_s) < SAME_S:
            return float(min(feed.zero + reading_s, heard)), spread_s  # a zero may be a little late
    if copy.flags & YOUNG:
        spread_s = max(spread_s, UNKNOWN_SPREAD_S)
    return float(heard - delay_s), spread_s


@inner
def date(message: Message, arrival: Arrival, flags: int, footing: int, queued: bool) -> None:
    """Take the best estimate of its time: that of the promptest copy among the best kind.

    A long lag may be a clock that jumped back, so it counts against a copy. But it counts for one
    whose zero is borne out, or whose feed is known to be `queued`, since others may have lost
    theirs. A prompt counter outranks any estimate. A time after its first arrival is a slow copy's.
    """
    sent, spread_s, lag_s = arrival.sent, arrival.spread_s, arrival.reception.lag_s
    if SAME_S < sent - message.first_seen < UNKNOWN_AGE_S:
        spread_s = max(spread_s, sent - message.first_seen)
    rank = sent + lag_s + 2.0 * spread_s + (lag_s if lag_s > LONGEST_BATCH_S else 0.0)
    if flags & HEARSAY:
        rank += _SECOND_HAND_S
    elif footing == Footing.ZEROED.value and abs(sent - message.since) < SAME_S:
        believed = message.unbroken or message.counters > 1 or queued
        rank -= _ZEROED_S * (message.prompt_counters > 0 or (believed and lag_s > LONGEST_BATCH_S))
    if footing == Footing.BEHIND.value:
        rank += _GUESSED_S
    if spread_s >= UNKNOWN_AGE_S:
        rank = sent + _LAST_RESORT_S
    elif message.spread_s >= UNKNOWN_AGE_S and not flags & CLOCKED:
        sent = min(sent, message.claim.time)
    if rank < message.rank:
        message.rank, message.spread_s = rank, spread_s
        message.claim.time = sent
        message.clocked, message.fitted = flags & CLOCKED != 0, 0
    message.claim.time = min(message.claim.time, message.first_seen)
