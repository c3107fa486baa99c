"""Which of an aircraft's messages was sent first.

Messages keep their order of arrival unless the copies show another. Of the signs that can, each
goes before the next:

1. Proven times, whose spans do not overlap.
2. The counter or the stream of a receiver that heard both.
3. Places along the track, since an aircraft moves 100 m between messages and CPR resolves 5 m.

A time that is only estimated shows nothing by itself. It can bear out a place, or make a message
late, which is never a wrong answer.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing import proofs
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed, Sky
from skywatch.core.engine.sequencing.records import (
    ADRIFT_S,
    FEW_OPEN,
    LONGEST_BATCH_S,
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    is_led_by_slow_feeds,
)
from skywatch.core.intake.clock import COUNTS_PER_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, YOUNG

TOGETHER_S: Final = 0.09
"""Messages that arrive closer than this have no order of arrival."""
AT_ONCE_S: Final = 0.03
"""Times that are closer than this may be the wrong way round, even if counters gave them."""
ROUGH_S: Final = 0.12
"""Two spreads that add up to more than this may have swapped their messages."""

_CLEAR_S = 0.15  # less is lost in the noise of a time or a place
_FAR_S = 0.25
_WAITING_S = 5.0  # an aircraft judged this lately is being heard live
_ONE_SWEEP_S = 1e-4
_LATENCY_S = 1.5  # how far back an honest position may step
_VOTERS = 12
_BY_PLACE = 2
_HALF = 1 << 31  # of the range of a copy's `counter`


@inner
def take_in(message: Message, copy: Copy, feed: Feed) -> None:
    """Decide its `earliest`, once `proofs` has taken in this copy.

    A zero that is too early only makes that a looser bound. But a young zero may be too late, and
    so may a lone one in a queue, where a step forward passes for a shorter wait.
    """
    vouched = not feed.young and abs(feed.zero + copy.reading_s - message.since) < _CLEAR_S
    vouched |= message.earliest == message.since
    checked = message.counters > 1 or message.prompt_counters > 0
    message.earliest = message.since if vouched and checked else -math.inf


@inner
def goes_before(message: Message, other: Message, copies: Rows[Copy]) -> bool:
    """Of two that are waiting. A tie goes to `other`."""
    shown = shown_order(message, other, copies)
    if shown:
        return shown > 0
    arrived_s = other.first_seen - message.first_seen
    queued = not (message.prompt or other.prompt) and message.steady and other.steady
    if queued and abs(other.lead_s - message.lead_s) > _FAR_S:
        return other.lead_s > message.lead_s  # backlogs arrive in no order
    if abs(arrived_s) >= TOGETHER_S:
        return arrived_s > 0.0
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    if spread_s > ROUGH_S and abs(other.lead_s - message.lead_s) > 0.5 * _CLEAR_S:
        return other.lead_s > message.lead_s
    if spread_s >= UNKNOWN_AGE_S and math.isnan(message.lead_s) != math.isnan(other.lead_s):
        return math.isnan(other.lead_s)  # the track comes before a jump from it
    return apart_s > 0.01


@inner
def shown_order(message: Message, other: Message, copies: Rows[Copy]) -> int:
    """1 if `message` was shown to be sent before `other`, -1 if after, and otherwise 0."""
    by_time = int(proofs.until(message) + AT_ONCE_S < other.earliest)
    by_time -= int(proofs.until(other) + AT_ONCE_S < message.earliest)
    if by_time:
        return by_time
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    own = copies[message.copies : message.copies + message.count]
    others = copies[other.copies : other.copies + other.count]
    by_one = _by_one_receiver(own, others, apart_s, spread_s)
    placed_s, noise_s = other.lead_s - message.lead_s, _CLEAR_S + 4.0 * spread_s
    by_place = _sign(placed_s, max(_CLEAR_S, message.blur_s))
    if by_one:
        return by_one
    if spread_s >= UNKNOWN_AGE_S:
        return _sign(placed_s, max(_FAR_S, message.blur_s))
    if by_place == _sign(apart_s, noise_s):
        return by_place
    # Two transmitters in formation share one track, and a young track can seem to run backwards.
    telling = (message.corroborated and other.corroborated) or (message.steady and other.steady)
    ahead = message.lead_s > _FAR_S and other.lead_s > _FAR_S
    telling |= ahead and max(message.blur_s, other.blur_s) < ROUGH_S
    telling &= max(message.spread_s, other.spread_s) < UNKNOWN_SPREAD_S
    far = abs(placed_s) > (_FAR_S if telling else _LATENCY_S)
    far &= min(message.lead_s, other.lead_s) > 0.0  # in line, a place behind the last is a stop's
    guessed = min(message.footing, other.footing) == Footing.BEHIND.value
    return by_place * (far and abs(placed_s - apart_s) < noise_s and not guessed)


@inner
def order_to_last(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> int:
    """Above 0 if it was shown to be sent after the last numbered message, and below if before.

    It is `_BY_PLACE` if nothing else shows that. One that a counter puts before is late for good.
    """
    if _follows_all(aircraft, message) or aircraft.next_seq == 1:
        return 1
    if proofs.until(message) + AT_ONCE_S < aircraft.last_since:
        return -1
    apart_s, lead_s = message.claim.time - aircraft.last_time, message.lead_s
    spread_s = message.spread_s + aircraft.last_spread_s
    guessed = message.footing == Footing.BEHIND.value
    stepped = message.clocked and message.prompt
    if apart_s < -_FAR_S - 4.0 * spread_s and not (stepped or guessed):
        return 0  # with a `seq`, so wrong a time would bend its track
    last = aircraft.last_copies[: aircraft.last_count]
    own = copies[message.copies : message.copies + message.count]
    by_one = _by_one_receiver(last, own, apart_s, spread_s)
    if by_one:
        message.overtaken |= by_one < 0
        return by_one
    if message.spread_s >= UNKNOWN_AGE_S:  # its place counts only within a backlog: aircraft circle
        return int(aircraft.last_spread_s >= UNKNOWN_AGE_S and _FAR_S < lead_s < _WAITING_S)
    possible = apart_s > -(_FAR_S if message.counters else SETTLE_S) or guessed
    on_track = aircraft.last_generation != 0 and lead_s > max(_CLEAR_S, message.blur_s)
    return _BY_PLACE * (possible and on_track)


@inner
def follows_last(aircraft: Aircraft, message: Message, order: int, sky: Sky) -> bool:
    """By its `order_to_last`, or else because some connection brought that one first."""
    if order < 0 or _is_sure(aircraft, message, order):
        return order > 0
    lasts, index = aircraft.last_copies[: aircraft.last_count], aircraft.newest
    for _ in range(min(aircraft.open, FEW_OPEN)):  # while that one is open, it gains copies
        other = sky.messages[index]
        if other.judged and other.seq == aircraft.last_seq:
            lasts = sky.copies[other.copies : other.copies + min(other.count, _VOTERS)]
        index = other.older
    for last in lasts:
        for own in sky.copies[message.copies : message.copies + min(message.count, _VOTERS)]:
            one_stream = (own.receiver, own.connection) == (last.receiver, last.connection)
            if one_stream and _came_before(last, own):
                return True
    return False


@inner
def is_overtaken(
    aircraft: Aircraft, message: Message, order: int, sky: Sky, held_from: float
) -> bool:
    """Whether a `seq` could break the interface's rule on order, or belie an `after_seq`.

    `order` is its `order_to_last`. A log may still hold its first copy, from `held_from` on.
    """
    if _follows_all(aircraft, message):
        return False
    if message.stamp.clock and _is_before_any_open(aircraft, message, sky):
        return True
    passes = message.first_seen + TOGETHER_S <= aircraft.latest_seen
    if order < 0 or (passes and not _is_sure(aircraft, message, order)):
        return True
    sent_from = max(message.earliest, message.claim.time - ADRIFT_S)
    arrived = min(message.first_seen, max(sent_from, held_from))
    if not (message.prompt or order):  # a backlog's arrival shows no order
        arrived = min(arrived, message.since)
    if follows_last(aircraft, message, order, sky):  # but that one may be out of order
        return arrived + TOGETHER_S <= aircraft.unordered_seen
    told = message.first_seen < aircraft.told_at + ADRIFT_S
    return told or arrived + TOGETHER_S <= aircraft.latest_seen


@inner
def seems_passed(aircraft: Aircraft, message: Message) -> bool:
    """Of a message whose order nothing shows: whether its time or its place is behind the last.

    A lone copy from behind a track that is still going is late or replayed, whatever its time
    says. With two witnesses it could be a jump back, which must be judged, unless paths of unknown
    delay could explain so short a one.
    """
    apart_s, lead_s = message.claim.time - aircraft.last_time, message.lead_s
    if message.spread_s >= UNKNOWN_AGE_S:
        return True
    unsure = message.spread_s >= UNKNOWN_SPREAD_S and message.footing == Footing.STEADY.value
    if unsure and apart_s < _FAR_S:
        return True  # no transponder sends so soon, so its new path is slower than is known
    rough = message.spread_s + aircraft.last_spread_s > ROUGH_S
    doubted = apart_s < (_FAR_S if message.corroborated else _WAITING_S)
    rerouted = max(message.spread_s, aircraft.last_spread_s) >= UNKNOWN_SPREAD_S
    doubted |= rerouted and apart_s < SETTLE_S and lead_s > -SETTLE_S
    doubted |= message.footing < Footing.STEADY.value and message.young
    doubted &= not _is_the_crowds(message)
    least_s = max(_CLEAR_S, message.blur_s) if rough or not message.clocked else _LATENCY_S
    surer = message.corroborated and message.spread_s < aircraft.last_spread_s
    by_time = apart_s < -max(_FAR_S, min(2.0 * aircraft.last_spread_s, SETTLE_S) * surer)
    return by_time or (doubted and lead_s < -least_s)


@inner
def may_step_back(aircraft: Aircraft, message: Message) -> bool:
    """Whether only its place, by no more than an honest error, says that it has been passed."""
    noise_s = _FAR_S + 4.0 * (message.spread_s + aircraft.last_spread_s)
    later = message.claim.time > aircraft.last_time + noise_s and message.spread_s < UNKNOWN_AGE_S
    return later and message.lead_s > -_LATENCY_S


@inner
def note_numbered(aircraft: Aircraft, message: Message, follows: bool) -> None:
    """Of any message that takes a `seq`, and whether it `follows_last`."""
    doubt_ends = max(aircraft.unproven_until, aircraft.unordered_at)
    if not (follows and message.timed) and aircraft.last_time > doubt_ends + SETTLE_S:
        aircraft.clear_from, aircraft.clear_until = doubt_ends, aircraft.last_time
    if not follows:
        aircraft.clear_until = min(aircraft.clear_until, message.earliest)
        aircraft.unordered_seen, aircraft.unordered_at = aircraft.latest_seen, message.first_seen
    if not message.timed:
        aircraft.unproven_until = max(aircraft.unproven_until, message.first_seen)
    if proofs.until(message) > message.claim.time + LONGEST_BATCH_S:
        aircraft.belated_until = max(aircraft.belated_until, message.first_seen)
    aircraft.sent_by = max(aircraft.sent_by, proofs.until(message))
    aircraft.latest_seen = max(aircraft.latest_seen, message.first_seen)


@inner
def note_last_copies(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> None:
    aircraft.last_count = min(message.count, len(aircraft.last_copies))
    for place in range(aircraft.last_count):
        aircraft.last_copies[place] = copies[message.copies + place]


@inner
def note_further_copy(aircraft: Aircraft, reception: Record) -> None:
    """Of the last numbered message, which is closed. What follows it in its stream came later."""
    if not aircraft.last_count:  # another engine judged it, and this is its first copy once more
        seen = min(reception.server_time, aircraft.last_issued)
        aircraft.last_heard = max(aircraft.last_heard, seen)
    copy = aircraft.last_copies[min(aircraft.last_count, len(aircraft.last_copies) - 1)]
    aircraft.last_count = min(aircraft.last_count + 1, len(aircraft.last_copies))
    copy.id, copy.receiver, copy.connection = reception.id, reception.receiver, reception.connection
    copy.heard, copy.lag_s, copy.flags = reception.server_time, 0.0, reception.flags & BACKLOG
    copy.reading_s, copy.counter = math.nan, reception.clock & 0xFFFF_FFFF


@inner
def _is_before_any_open(aircraft: Aircraft, message: Message, sky: Sky) -> bool:
    """Whether a counter puts it before a numbered message, by all the copies that has by now."""
    own, index = sky.copies[message.copies : message.copies + message.count], aircraft.newest
    for _ in range(min(aircraft.open, _VOTERS)):
        other = sky.messages[index]
        if other.judged and other.receiver_bits & message.receiver_bits:
            others = sky.copies[other.copies : other.copies + other.count]
            apart_s = message.claim.time - other.claim.time
            if _by_one_receiver(others, own, apart_s, message.spread_s + other.spread_s) < 0:
                return True
        index = other.older
    return False


@inner
def _is_sure(aircraft: Aircraft, message: Message, order: int) -> bool:
    """A place is not if it is too far ahead to have been flown. Nor is it among guessed times,
    which bend a track, since a loop passes old places."""
    guessed = aircraft.last_time + message.lead_s > message.first_seen + SETTLE_S
    guessed |= message.footing == Footing.BEHIND.value
    guessed |= is_led_by_slow_feeds(aircraft, aircraft.last_time)
    return order > 0 and not (order == _BY_PLACE and guessed)


@inner
def _is_the_crowds(message: Message) -> bool:
    """Whether three have heard it, and it has waited in no queue."""
    live = message.prompt and message.first_seen < message.claim.time + SETTLE_S
    return message.third != NONE and message.clocked and message.spread_s < ROUGH_S and live


@inner
def _follows_all(aircraft: Aircraft, message: Message) -> bool:
    """Whether it was sent after all that are numbered. Another engine's leave only `last_time`."""
    return message.earliest > max(aircraft.sent_by, aircraft.last_time) + AT_ONCE_S


@inner
def _by_one_receiver(
    copies: Rows[Copy], others: Rows[Copy], apart_s: float, spread_s: float
) -> int:
    """The order that the receivers which heard both messages agree on, if there are any.

    A counter that its own stream bears out needs no estimate to agree.
    A counter that runs against its own stream may have jumped back, so it takes two of those, and
    only by as little as some feeds delay each copy separately. For that reason too, a stream with
    no counter counts only in a backlog.
    """
    before = after = 0
    undated = spread_s >= UNKNOWN_AGE_S
    for own in copies[:_VOTERS]:
        for other in others[:_VOTERS]:
            if own.receiver == other.receiver:
                counted_s = _counted_s(own, other)
                one_stream, sooner = own.connection == other.connection, _came_before(own, other)
                stepped = one_stream and (
                    _steps_between(own, other) if sooner else _steps_between(other, own)
                )
                in_order = one_stream and not (counted_s < 0.0 if sooner else counted_s > 0.0)
                leeway_s = math.inf if in_order else SETTLE_S + spread_s
                if abs(counted_s - apart_s) < leeway_s and not stepped:
                    near = not one_stream or abs(_later_s(own, other)) < _LATENCY_S
                    weight = 2 if in_order else int(near)
                    before += weight * (counted_s > 0.0)
                    after += weight * (counted_s < 0.0)
                elif stepped or (in_order and _keep_their_order(own, other, undated)):
                    straggler = stepped and math.isnan(other.reading_s - own.reading_s)
                    weight = 1 if straggler else 2
                    before, after = before + weight * sooner, after + weight * (not sooner)
    return int(before > 2 * after + 1) - int(after > 2 * before + 1)


@inner
def _came_before(copy: Copy, other: Copy) -> bool:
    """On one connection. Ids follow commits, and a large backlog's come after the next sweep's."""
    later_s = _later_s(copy, other)
    return later_s > 0.0 if abs(later_s) > _ONE_SWEEP_S else copy.id < other.id


@inner
def _later_s(copy: Copy, other: Copy) -> float:
    """How long after this copy the server saw the other."""
    return other.heard + other.lag_s - (copy.heard + copy.lag_s)


@inner
def _counted_s(copy: Copy, other: Copy) -> float:
    """From one of a receiver's copies to another, by its clock or else its raw counter. Or NaN."""
    if copy.flags & other.flags & CLOCKED or not (copy.counter and other.counter):
        return other.reading_s - copy.reading_s
    counts = (int(np.int64(other.counter) - np.int64(copy.counter)) + _HALF & 2 * _HALF - 1) - _HALF
    return counts / COUNTS_PER_S if counts else math.nan


@inner
def _keep_their_order(copy: Copy, other: Copy, undated: bool) -> bool:
    """Whether two copies of one stream came in one burst, or either side of a stall."""
    later_s = abs(_later_s(copy, other))
    stalled = undated and later_s > _LATENCY_S
    return stalled or later_s <= _ONE_SWEEP_S or copy.flags & other.flags & BACKLOG != 0


@inner
def _steps_between(copy: Copy, later: Copy) -> bool:
    """Whether intake saw the counter of their one stream go back."""
    if copy.flags & CLOCKED and later.flags & (CLOCKED | YOUNG) == YOUNG:
        return bool(not copy.flags & YOUNG or copy.lag_s > LONGEST_BATCH_S)  # see `may_hide_step`
    return later.reading_s < copy.reading_s and later.heard > copy.heard


@inner
def _sign(seconds: float, least_s: float) -> int:
    return int(seconds > least_s) - int(seconds < -least_s)
