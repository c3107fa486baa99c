"""What the copies prove of when their message was sent: a span, from `since` to `until`.

An arrival proves only "no later than this". A counter's zero gives a time, but the counter may have
stepped back, which passes for lag. A copy that came promptly has no lag to mistake. Nor has an
*unbroken* one: ingest, which sees a stream step, measured that lag on the zero's own connection.

| the message has | it was sent from | until |
| --- | --- | --- |
| no counter with a zero | any time | its first arrival |
| one | that counter's time | its first arrival |
| one whose copy came promptly | that counter's time | the same, plus its short lag |
| two that agree, one of them prompt or unbroken | their time | the same |
"""

import math
from typing import Final

from skywatch.base.jit import inner
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.records import LONGEST_BATCH_S, Message
from skywatch.core.intake.records import HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

APART_S: Final = 0.25
"""Spans that are further apart than this are of different sendings."""
UNSEEN_STEP_S: Final = 0.7
"""A counter can step by less than this, and its copy still seem prompt."""

_AGREED_S: Final = 0.1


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
    measured &= abs(copy.heard - feed.delay_s - time) < SAME_S
    prompt = measured and copy.lag_s <= LONGEST_BATCH_S and not feed.queued
    moved = 0 <= feed.connection != copy.connection or copy.flags & YOUNG != 0
    unbroken = prompt or (measured and not moved)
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

    `placed` is the time that its place gives, or NaN. Another time shows that a lone counter may
    have stepped after all. If it is `sure`, being reckoned from a proven time, it can stand in for
    an unbroken connection.
    """
    apart_s = abs(placed - message.since)
    second_sign = is_proven(message) or (message.unbroken and not apart_s > UNSEEN_STEP_S)
    second_sign |= sure and apart_s < APART_S
    return second_sign and abs(message.claim.time - message.since) < UNSEEN_STEP_S
