"""Doubts the time of a message that leaps seconds ahead of its aircraft's last one.

A copy whose lag intake has lost is dated by its arrival. If its message took a `seq` at that time,
all that were queued behind it would be late. So a leap stands if two sound feeds or the message's
place bear it out. Otherwise the first of these that applies decides:

| sign that it is older | it gets |
| --- | --- |
| one copy has a long lag | that copy's time |
| its place is not far along the track, and a counter or a queue agrees | the time of that place |
| the aircraft's last message came from a queue, or its own feed is behind | a late verdict |
| none | a `seq`, but unless one sound counter dates it, the next message is doubted too |

A time can also leap back, as when a counter steps unseen. See `bring_forward`.
"""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed, Tick
from skywatch.core.engine.sequencing.dating import copy_sent_at
from skywatch.core.engine.sequencing.identity import timings
from skywatch.core.engine.sequencing.records import (
    NONE,
    SURE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    is_led_by_slow_feeds,
)
from skywatch.core.engine.sequencing.redating import waited_s
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

_SLOWEST_SHARE: Final = 0.5  # of its speed, that a turn or braking leaves an unheard aircraft
_GUESS_SIGMAS: Final = 4.0
_QUEUE_LASTS_S: Final = 10.0  # after the last message that came from it


@inner
def is_doubted(aircraft: Aircraft, message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> bool:
    time = message.claim.time
    unsure = aircraft.leapt_at >= aircraft.last_time or is_led_by_slow_feeds(aircraft, time)
    if message.spread_s >= UNKNOWN_AGE_S or not (unsure or _leaps(aircraft, message)):
        return False
    agreeing = 0
    for copy in copies[message.copies : message.copies + message.count]:
        sent, spread_s = copy_sent_at(copy, feeds)
        new = copy.flags & YOUNG and spread_s >= UNKNOWN_SPREAD_S
        upset = new or copy.flags & HEARSAY or (copy.counter and not copy.flags & CLOCKED)
        if not upset and feeds[copy.receiver].footing != Footing.BEHIND.value:
            agreeing += abs(sent - time) < LIVE_S
    return agreeing < 2


@inner
def take_back(aircraft: Aircraft, message: Message, copies: Rows[Copy], tick: Tick) -> bool:
    """Returns whether it gave a doubted message an earlier time."""
    claim, own = message.claim, copies[message.copies : message.copies + message.count]
    for copy in own:
        if copy.flags & (CLOCKED | BACKLOG | HEARSAY) == CLOCKED | BACKLOG:
            sent, spread_s = copy_sent_at(copy, tick.feeds)
            if message.clocked and sent > claim.time - LIVE_S:
                return False
            claim.time, message.spread_s, message.clocked = sent, spread_s, True
            return True
    near = SAME_S < message.lead_s < _SLOWEST_SHARE * (claim.time - aircraft.last_time - LIVE_S)
    near &= message.footing != Footing.TIED.value
    if near and (
        _jumps_queue(aircraft, message) or _is_counted(aircraft, own[0], message.lead_s, tick)
    ):
        aircraft.bounded_at = max(aircraft.bounded_at, claim.time)  # or its claim has stood still
        claim.time = aircraft.last_time + message.lead_s
        message.spread_s, message.clocked = max(message.spread_s, UNKNOWN_SPREAD_S), False
        return True
    return False


@inner
def bring_forward(
    aircraft: Aircraft, message: Message, copies: Rows[Copy], feeds: Rows[Feed]
) -> bool:
    """Redate a message that seems older than the last one, though its place is further on.

    One copy's own time or arrival must agree with that place, or the error of a guessed delay.
    Learned delays alone are left as they are, since a jump's messages could not be moved alike.
    """
    claim, placed = message.claim, aircraft.last_time + message.lead_s
    if message.repeat or not claim.time + SAME_S < aircraft.last_time < placed - SAME_S:
        return False
    found = message.footing == Footing.BEHIND.value and message.witness != NONE
    found &= placed - claim.time < _GUESS_SIGMAS * message.spread_s
    for copy in copies[message.copies : message.copies + message.count]:
        if (copy.flags & CLOCKED or message.clocked) and not copy.flags & HEARSAY:
            sent = copy_sent_at(copy, feeds)[0]
            came = sent + copy.lag_s * (not feeds[copy.receiver].queued)
            found |= min(abs(sent - placed), abs(came - placed)) < timings.NEXT_SENDING_S
    if not found or placed > message.first_seen + timings.NEXT_SENDING_S:
        return False
    claim.time = min(placed, message.first_seen)
    message.spread_s, message.clocked = max(message.spread_s, UNKNOWN_SPREAD_S), False
    message.rank, message.queued = claim.time + 2.0 * message.spread_s, False
    return True


@inner
def may_be_old(aircraft: Aircraft, message: Message, feeds: Rows[Feed]) -> bool:
    """Whether a doubted message may be seconds older than it seems."""
    time = message.claim.time
    new = message.spread_s >= UNKNOWN_SPREAD_S and message.footing != Footing.BEHIND.value
    if (new or not message.clocked) and _jumps_queue(aircraft, message):
        return True
    if message.witness == NONE or message.stamp.clock or message.lead_s > 0.0:
        return False
    behind_s = feeds[message.witness].behind_s
    return behind_s > 0.0 and (time - behind_s < aircraft.steady_at or (message.lead_s < 0.0))


@inner
def note_numbered(
    aircraft: Aircraft, message: Message, copies: Rows[Copy], feeds: Rows[Feed]
) -> None:
    """One sound counter is enough here, since most gaps are ended by a lone copy."""
    sound = message.clocked and message.spread_s < SURE_S and aircraft.leapt_at < aircraft.last_time
    doubted = aircraft.last_time and not sound and is_doubted(aircraft, message, copies, feeds)
    if doubted or _jumps_queue(aircraft, message):
        aircraft.leapt_at = message.claim.time


@inner
def _is_counted(aircraft: Aircraft, copy: Copy, lead_s: float, tick: Tick) -> bool:
    """Whether its counter, set against one of the last message's, shows this long between them."""
    found = False
    for last in aircraft.last_copies[: aircraft.last_count]:
        counted_s = copy.reading_s - last.reading_s
        if copy.receiver != last.receiver:
            counted_s = timings.counted_s(last, copy.receiver, copy.reading_s, tick.clocks)
        found |= abs(counted_s - lead_s) < LIVE_S
    return found


@inner
def _jumps_queue(aircraft: Aircraft, message: Message) -> bool:
    gained_s = waited_s(aircraft, aircraft.last_seq) - (message.first_seen - message.claim.time)
    lately = message.first_seen < aircraft.latest_seen + _QUEUE_LASTS_S
    return gained_s > LIVE_S and lately and _leaps(aircraft, message)


@inner
def _leaps(aircraft: Aircraft, message: Message) -> bool:
    """Whether seconds have passed since the last message, which its place does not account for."""
    flown_s = 0.0 if math.isnan(message.lead_s) else message.lead_s
    return message.claim.time - aircraft.last_time - flown_s > LIVE_S
