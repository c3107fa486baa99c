"""What the copies prove of when their message was sent: a span, from `since` to `until`.

An arrival proves only "no later than this". A counter's zero gives a time, but a counter that has
paused or stepped back gives an early one, which passes for lag. So that needs a second sign:

| the second sign | why the counter has not stepped |
| --- | --- |
| A copy came promptly. | It has no lag to mistake. |
| Another counter agrees, and one of them is *unbroken*. | Two radios do not pause alike. |
| Its place agrees, reckoned from a proven time. | A step does not move the aircraft. |

Counters can step alike. But an unbroken one has not: ingest measured its lag on the zero's own
connection, in a stream too busy to hide a step. See journal/two-signs.md.
"""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.dating import copy_sent_at
from skywatch.core.engine.sequencing.records import LONGEST_BATCH_S, Message
from skywatch.core.intake.lag import LONGEST_STEP_S
from skywatch.core.intake.records import CLOCKED, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

APART_S: Final = 0.25
"""Spans that are further apart than this are of different sendings."""
UNSEEN_STEP_S: Final = 0.7
"""A counter can step by less than this, and its copy still seem prompt."""

_AGREED_S, _SENT_S = 0.1, 0.9


@inner
def take_in(message: Message, copy: Copy, feed: Feed, sent: float, measured: bool) -> None:
    """A copy that has just joined it. Where counters disagree, the better borne out is believed.

    Its lag is `measured` if ingest gave it, and not its zero. A zero that puts it after its
    estimated time, `sent`, is no use: all are late if the fastest feeds have no counter.
    """
    time, seen = feed.zero + copy.reading_s, copy.heard + copy.lag_s
    usable = (
        feed.zero != 0.0
        and feed.zero_since <= seen < feed.zero_ends
        and time < min(sent, message.first_seen) + SAME_S
    )
    if not usable or feed.doubted or copy.flags & HEARSAY or message.prompt_counters > 1:
        return
    risen_s = abs(copy.heard - feed.delay_s - time)
    if SAME_S <= risen_s < LONGEST_STEP_S:  # ingest may have seen it step, so it is no second sign
        message.since = message.since if message.counters else time
        return
    measured &= risen_s < SAME_S
    prompt = measured and copy.lag_s <= LONGEST_BATCH_S and not feed.queued
    prompt &= not feed.young or seen < time + _SENT_S  # its delay may be its zero's own error
    moved = 0 <= feed.connection != copy.connection or copy.flags & YOUNG != 0
    unbroken = prompt or (measured and not (moved or feed.young))
    if abs(time - message.since) > _AGREED_S:
        if message.counters and prompt + unbroken <= message.prompt_counters + message.unbroken:
            return
        message.rank = math.inf if message.counters else message.rank
        message.since, message.slack_s, message.counters = time, math.inf, 0
    message.counters, message.unbroken = min(message.counters + 1, 2), message.unbroken or unbroken
    message.prompt_counters += prompt
    if message.unbroken and (prompt or message.counters > 1):
        message.slack_s = 0.0 if message.counters > 1 else copy.lag_s


@inner
def take_in_again(message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> None:
    """If no zero has dated it. Its hearers may have got theirs while it waited."""
    for copy in copies[message.copies : message.copies + message.count * (not message.counters)]:
        if copy.flags & CLOCKED and copy.receiver < len(feeds):
            sent = copy_sent_at(copy, feeds)[0]
            take_in(message, copy, feeds[copy.receiver], sent, copy.lag_s <= LONGEST_BATCH_S)
            if is_proven(message):
                message.claim.time = min(message.since, message.first_seen)


@inner
def until(message: Message) -> float:
    """The time by which it was surely sent."""
    if not is_proven(message):
        return message.first_seen
    return min(message.since + message.slack_s, message.first_seen)


@inner
def is_proven(message: Message) -> bool:
    """Whether its span is more than a bound."""
    return message.slack_s < math.inf


@inner
def bears_out(message: Message, placed: float, sure: bool) -> bool:
    """Whether its time may be published as that of its sending.

    `placed` is the time that its place gives, or NaN. It is `sure` if reckoned from such a time.
    """
    second_sign = is_proven(message) or (sure and abs(placed - message.since) < APART_S)
    return second_sign and abs(message.claim.time - message.since) < UNSEEN_STEP_S
