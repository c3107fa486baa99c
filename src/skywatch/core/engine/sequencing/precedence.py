"""Which of an aircraft's messages was sent first.

Messages keep their order of arrival unless the copies prove another. There are three signs:

- counters: of one receiver that heard both, or of two calibrated ones
- places along the track, since an aircraft moves 100 m between messages and CPR resolves 5 m
- times of sending

A clock can jump, and a slow or young track can seem to run backwards. So lone copies need two signs
that agree, unless one receiver heard both or their track is steady.

A message from a backlog that no clock dates has only a latest possible time. It takes a `seq` only
with proof that it follows the last numbered message.
"""

import math
from typing import Final

from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S
from skywatch.core.engine.sequencing.identity import timings
from skywatch.core.engine.sequencing.records import (
    NONE,
    SETTLE_S,
    SURE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    Stamp,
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
_STILL_GOING_S = 2.0  # an aircraft judged this lately is being heard live
_WAITING_S = 5.0  # the same, allowing for later messages that are waiting after a gap
_ONE_SWEEP_S = 1e-4
_TWIN_S = 0.25  # a message this close to the last is another aircraft's, with the same address
_ACROSS_S = 0.002  # a signal's longest flight
_LATENCY_S = 1.5  # how far back an honest position may step
_NEXT_COUNTS = 1 << 36  # a minute or more on any real counter, which a random one seldom hits
_VOTERS = 12


@inner
def goes_before(message: Message, other: Message, copies: Rows[Copy], clocks: Array) -> bool:
    """A tie goes to `other`."""
    shown = shown_order(message, other, copies, clocks)
    if shown:
        return shown > 0
    arrived_s = other.first_seen - message.first_seen
    if abs(arrived_s) >= TOGETHER_S:
        return arrived_s > 0.0
    if _follows(message.stamp, other.stamp):
        return False
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    if _is_rough(apart_s, spread_s) and abs(other.lead_s - message.lead_s) > 0.5 * _CLEAR_S:
        return other.lead_s > message.lead_s
    if spread_s >= UNKNOWN_AGE_S and math.isnan(message.lead_s) != math.isnan(other.lead_s):
        return math.isnan(other.lead_s)  # the track comes before a jump from it
    return apart_s > 0.01


@inner
def shown_order(message: Message, other: Message, copies: Rows[Copy], clocks: Array) -> int:
    """1 if `message` was provably sent before `other`, -1 if after, and otherwise 0."""
    apart_s, spread_s = other.claim.time - message.claim.time, message.spread_s + other.spread_s
    slack_s = math.inf if spread_s >= UNKNOWN_AGE_S else SETTLE_S + spread_s
    placed_s = other.lead_s - message.lead_s
    by_place = (
        _sign(placed_s, max(_CLEAR_S, message.blur_s)) if abs(placed_s - apart_s) < slack_s else 0
    )
    noise_s = _CLEAR_S + 4.0 * spread_s
    by_time = _sign(apart_s, noise_s) if spread_s < UNKNOWN_AGE_S else 0
    if by_place and by_place == by_time:
        return by_place
    counted = message.clocked and other.clocked and spread_s < UNKNOWN_AGE_S
    if counted and abs(placed_s - apart_s) < _FAR_S and by_place * apart_s > _FAR_S:
        return by_place
    by_counter = _by_one_receiver(message, other, copies, apart_s, slack_s)
    if by_counter:
        return 0 if by_counter == -by_place and by_counter != by_time else by_counter
    by_clocks = 0
    if not _may_have_jumped(message if apart_s > 0.0 else other, copies):
        counted_s = _by_calibrated_clocks(message, other, copies, clocks)
        by_clocks = _sign(counted_s, 2.0 * _CLEAR_S) if abs(counted_s - apart_s) < noise_s else 0
    signs = by_place + by_time + by_clocks
    if abs(signs) < abs(by_place) + abs(by_time) + abs(by_clocks):  # they disagree
        return 0
    borne_out = message.corroborated and other.corroborated
    telling = borne_out or (message.steady and other.steady) or spread_s >= UNKNOWN_AGE_S
    far = abs(placed_s) > (_FAR_S if telling else _LATENCY_S)
    if spread_s < UNKNOWN_AGE_S:  # two transmitters in formation share one track
        learned = max(message.spread_s, other.spread_s) < UNKNOWN_SPREAD_S
        far &= abs(placed_s - apart_s) < noise_s
        far &= learned or abs(placed_s) > _LATENCY_S
    timed = borne_out and (by_clocks or (message.clocked and other.clocked and by_time))
    return _sign(signs, 0.0) if abs(signs) > 1 or (by_place and far) or timed else 0


@inner
def is_passed(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> bool:
    """Whether a later message seems to have its `seq`. A mistake costs only a late verdict."""
    apart_s, lead_s = message.claim.time - aircraft.last_time, message.lead_s
    if message.spread_s >= UNKNOWN_AGE_S:
        return aircraft.next_seq > 1 and not _is_shown_next(aircraft, message, copies)
    plausible = apart_s > -SETTLE_S and not lead_s < -_WAITING_S  # or the counter has restarted
    if plausible and _follows(message.stamp, aircraft.last_stamp):
        return False
    spread_s = message.spread_s + aircraft.last_spread_s
    rough = _is_rough(apart_s, spread_s)
    # A lone copy from behind a track that is still going is late or replayed, whatever its time
    # says. With two witnesses it could be a jump back, which must be judged, unless paths of
    # unknown delay could explain so short a one.
    has_left = not aircraft.last_generation and lead_s < -_WAITING_S  # the last one is off it too
    may_jump = message.corroborated or (has_left and message.clocked and not rough)
    doubted = apart_s < (_TWIN_S if may_jump else _WAITING_S)
    unsure = message.spread_s >= UNKNOWN_SPREAD_S and not message.clocked
    doubted |= unsure and apart_s < SETTLE_S and lead_s > -SETTLE_S
    rerouted = unsure and message.footing == Footing.STEADY.value
    if rerouted and apart_s < _TWIN_S and not lead_s > _CLEAR_S:
        return True  # no transponder sends so soon, so its new path is slower than is known
    unknown = message.footing < Footing.STEADY.value  # so its first frames may be of any age
    unknown = unknown and copies[message.copies].flags & YOUNG != 0
    if unknown and aircraft.late_verdicts and math.isnan(lead_s):
        return True  # or it could belie an `after_seq` that has been given
    doubted |= unknown
    sure = message.third != NONE and message.clocked and message.spread_s < ROUGH_S
    if (
        doubted
        and not sure
        and lead_s
        < -(max(_CLEAR_S, message.blur_s) if rough or not message.clocked else _LATENCY_S)
    ):
        return True
    if rough and apart_s > -SETTLE_S and _CLEAR_S < lead_s < _WAITING_S:
        return False
    outranks = message.third != NONE and not aircraft.last_strong
    if message.clocked and not rough and not outranks and apart_s < -spread_s:
        # Only another aircraft on this address sends so soon before the last message. A stalled
        # log may hold a copy of it that arrived first, so a seq could break the rule on order.
        return message.claim.time + TOGETHER_S < aircraft.latest_seen or apart_s < -_TWIN_S
    surer = message.corroborated and message.spread_s < aircraft.last_spread_s
    return apart_s < -max(_TWIN_S, min(2.0 * aircraft.last_spread_s, SETTLE_S) * surer)


@inner
def is_passed_by_twin(
    aircraft: Aircraft, message: Message, copies: Rows[Copy], clocks: Array
) -> bool:
    """Whether the last message may be another transmitter's, from a moment later.

    A stalled log may hold a copy of this one that arrived first. Only counters can show that it
    was sent second, since times are out by more than such messages are apart.
    """
    time = message.claim.time
    apart_s = time - aircraft.last_time
    if abs(apart_s) > _TWIN_S or not message.clocked:
        return False
    if (
        time + TOGETHER_S >= aircraft.latest_seen
        or max(message.spread_s, aircraft.last_spread_s) >= SURE_S
    ):
        return False
    for copy in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for last in aircraft.last_copies[: aircraft.last_count]:
            counted_s = timings.counted_s(last, copy.receiver, copy.reading_s, clocks)
            if abs(counted_s - apart_s) < _TWIN_S:
                return counted_s < _ACROSS_S
    # Without counters' proof, one or two receivers on the crowd's own track cannot pass it.
    outranks = message.third != NONE and not aircraft.last_strong and abs(message.lead_s) < 1.0
    return apart_s < AT_ONCE_S and not outranks


@inner
def may_step_back(aircraft: Aircraft, message: Message) -> bool:
    """Whether only its place, by no more than an honest error, says that it has been passed."""
    noise_s = _TWIN_S + 4.0 * (message.spread_s + aircraft.last_spread_s)
    later = message.claim.time > aircraft.last_time + noise_s and message.spread_s < UNKNOWN_AGE_S
    return later and message.lead_s > -_LATENCY_S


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
    copy.heard, copy.lag_s, copy.flags = reception.server_time, 0.0, 0
    copy.reading_s = math.nan


@inner
def is_after_last(aircraft: Aircraft, message: Message) -> bool:
    """Whether its time or its place puts it clearly after the last numbered message."""
    apart_s = message.claim.time - aircraft.last_time
    spread_s = message.spread_s + aircraft.last_spread_s
    by_time = spread_s < UNKNOWN_AGE_S and apart_s > _CLEAR_S + 4.0 * spread_s
    return (by_time and not message.lead_s < -_CLEAR_S) or message.lead_s > _FAR_S


@inner
def _is_shown_next(aircraft: Aircraft, message: Message, copies: Rows[Copy]) -> bool:
    """For a message of unknown age. Its place counts only within a backlog: aircraft circle."""
    for copy in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for last in aircraft.last_copies[: aircraft.last_count]:
            if (copy.receiver, copy.connection) == (last.receiver, last.connection):
                return _came_before(last, copy)
    just_ahead = aircraft.last_spread_s >= UNKNOWN_AGE_S and _FAR_S < message.lead_s < _WAITING_S
    counted_s = (message.stamp.clock - aircraft.last_stamp.clock) / COUNTS_PER_S
    possible = counted_s < message.claim.time - aircraft.last_time + SETTLE_S  # or it has restarted
    return just_ahead or (possible and _follows(message.stamp, aircraft.last_stamp))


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
def _by_one_receiver(
    message: Message, other: Message, copies: Rows[Copy], apart_s: float, slack_s: float
) -> int:
    """The order that the receivers which heard both agree on, if there are any.

    A counter that runs against its own stream may have jumped back, so it takes two of those.
    """
    before = after = 0
    for own in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for others in copies[other.copies : other.copies + min(other.count, _VOTERS)]:
            if own.receiver == others.receiver:
                counted_s = others.reading_s - own.reading_s
                one_stream, sooner = own.connection == others.connection, _came_before(own, others)
                stepped = one_stream and (
                    _steps_between(own, others) if sooner else _steps_between(others, own)
                )
                if abs(counted_s - apart_s) < slack_s and not stepped:
                    weight = 2 if one_stream and sooner == (counted_s > 0.0) else 1
                    before += weight * (counted_s > 0.0)
                    after += weight * (counted_s < 0.0)
                elif stepped or (one_stream and _came_in_one_burst(own, others)):
                    weight = 1 if stepped and math.isnan(counted_s) else 2  # it may be a straggler
                    before, after = before + weight * sooner, after + weight * (not sooner)
    return int(before > 2 * after + 1) - int(after > 2 * before + 1)


@inner
def _came_in_one_burst(copy: Copy, other: Copy) -> bool:
    return bool(copy.flags & other.flags & BACKLOG) or abs(_later_s(copy, other)) <= _ONE_SWEEP_S


@inner
def _steps_between(copy: Copy, later: Copy) -> bool:
    """Whether intake saw the counter of their one stream go back."""
    if copy.flags & CLOCKED and later.flags & (CLOCKED | YOUNG) == YOUNG:
        return not copy.flags & YOUNG
    return later.reading_s < copy.reading_s and later.heard > copy.heard


@inner
def _may_have_jumped(message: Message, copies: Rows[Copy]) -> bool:
    """A clock that jumps back makes its copy look slow, and so sent earlier than it was."""
    return not message.corroborated and copies[message.copies].lag_s > LONGEST_BATCH_S


@inner
def _by_calibrated_clocks(
    message: Message, other: Message, copies: Rows[Copy], clocks: Array
) -> float:
    """How long after `message` the `other` was sent. NaN if no two clocks compare."""
    for own in copies[message.copies : message.copies + min(message.count, _VOTERS)]:
        for others in copies[other.copies : other.copies + min(other.count, _VOTERS)]:
            apart_s = timings.counted_s(own, others.receiver, others.reading_s, clocks)
            if not math.isnan(apart_s):
                return apart_s
    return math.nan


@inner
def _sign(seconds: float, least_s: float) -> int:
    return int(seconds > least_s) - int(seconds < -least_s)


@inner
def _follows(stamp: Stamp, earlier: Stamp) -> bool:
    counted = earlier.clock > 0 and 0 < stamp.clock - earlier.clock < _NEXT_COUNTS
    return stamp.receiver == earlier.receiver and counted


@inner
def _is_rough(apart_s: float, spread_s: float) -> bool:
    close = spread_s > ROUGH_S and abs(apart_s) < min(4.0 * spread_s, _STILL_GOING_S)
    return close or spread_s >= UNKNOWN_AGE_S
