"""Which of a message's copies its verdict names.

A copy joins a message as it comes, when little is known. Bytes that seemed to be sent once may
turn out to have been sent again, and the copy may be of that other sending. It still shows who
hears that claim, so it stays a witness. But it is named only if, when the verdict is made, nothing
suggests another sending, or its time rules one out.

| the aircraft | a dated copy is named | an undated one |
| --- | --- | --- |
| repeats itself, or has just claimed one place twice | if it is close in time | no |
| has moved on since | yes | yes |
| has shown neither | if its feed's jitter explains its time | yes |
"""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import UNNAMED, Copy
from skywatch.core.engine.sequencing import dating
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed, Sky, Tick
from skywatch.core.engine.sequencing.position import cpr, pairs
from skywatch.core.engine.sequencing.records import (
    NEXT_SENDING_S,
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Message,
)
from skywatch.core.engine.sequencing.warming import warm_feeds
from skywatch.core.intake.repeats import SAME_S

_REPEATS, _MOVED_ON, _UNKNOWN = range(3)
_USUAL_REPEAT_S: Final = 0.8  # at the soonest, where the two parities take turns
_SAME_PLACE_M: Final = 15.0
_NEIGHBOURS: Final = 16
_SIGMAS: Final = 2.0


@inner
def vet(aircraft: Aircraft, message: Message, sky: Sky, tick: Tick) -> None:
    """Before a verdict or revision, flag the copies that may be of another sending."""
    if message.count <= max(message.count_judged, 1):
        return
    copies = sky.copies[message.copies : message.copies + message.count]
    conduct = _conduct(aircraft, message, sky.messages, tick.now) if message.judged else NONE
    if conduct == _MOVED_ON:  # as it mostly has by now, which spares reading the feeds
        return
    warm_feeds(copies, tick.feeds)
    anchor = copies[_anchor(message, copies, tick.feeds)]
    time, anchor_spread_s = dating.copy_sent_at(anchor, tick.feeds)
    for copy in copies[message.count_judged :]:
        sent, spread_s = dating.copy_sent_at(copy, tick.feeds)
        undated = max(spread_s, anchor_spread_s) >= UNKNOWN_AGE_S
        undated |= _is_guessed(copy, tick.feeds) or _is_guessed(anchor, tick.feeds)
        undated |= message.repeat and not (copy.counter and anchor.counter)  # it may be a beat slow
        apart_s = math.inf if undated else abs(sent - time)
        if copy.receiver == anchor.receiver or apart_s < SAME_S:
            continue
        if conduct == NONE:
            conduct = _conduct(aircraft, message, sky.messages, tick.now)
        if conduct == _MOVED_ON:
            return
        jitter_s = _SIGMAS * (spread_s + anchor_spread_s)
        if conduct == _REPEATS:
            doubtful = apart_s > min(SAME_S + jitter_s, _USUAL_REPEAT_S - jitter_s)
        else:
            learned = max(spread_s, anchor_spread_s) < UNKNOWN_SPREAD_S
            usual_s = max(jitter_s, 1.5 * SAME_S) if learned else NEXT_SENDING_S
            doubtful = not undated and apart_s > usual_s
        copy.flags |= UNNAMED * doubtful


@inner
def _is_guessed(copy: Copy, feeds: Rows[Feed]) -> bool:
    """Whether its time rests on a delay that no counter measures, and that may just have ended."""
    return bool(copy.receiver < len(feeds) and feeds[copy.receiver].behind_s > 0.0)


@inner
def _anchor(message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> int:
    """The copy that says which sending this is: the one that gave the message its time."""
    best, least_s = 0, math.inf
    for place, copy in enumerate(copies[: message.count_judged or message.count]):
        sent, spread_s = dating.copy_sent_at(copy, feeds)
        apart_s = abs(sent - message.claim.time) + SAME_S * (spread_s >= UNKNOWN_AGE_S)
        if apart_s < least_s and not copy.flags & UNNAMED:
            best, least_s = place, apart_s
        if not least_s:
            break
    return best


@inner
def _conduct(aircraft: Aircraft, message: Message, messages: Rows[Message], now: float) -> int:
    """Before bytes can come again, a message of the other parity must claim the same place."""
    if now < aircraft.registered_until:
        return _REPEATS
    conduct, index = _UNKNOWN, aircraft.newest
    for _ in range(min(aircraft.open, _NEIGHBOURS)):
        other = messages[index]
        index, later_s = other.older, other.claim.time - message.claim.time
        if cpr.is_odd(other.body) != cpr.is_odd(message.body) and abs(later_s) < SETTLE_S:
            apart_m = pairs.decode(message, other.body, abs(later_s))[2]
            if apart_m < _SAME_PLACE_M:
                return _REPEATS
            if apart_m < math.inf and later_s > SAME_S:
                conduct = _MOVED_ON
    return conduct
