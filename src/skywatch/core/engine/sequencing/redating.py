"""Dates the copies of feeds that are behind by more than intake can see.

Intake measures lag from a feed's own fastest frame, so a standing delay looks like none. But a copy
of a message that already has its time tells when its receiver's counter read zero. Learning is told
of those, and the model then dates all that receiver's copies by their counters, whatever its delay
does next and on whichever connection. From there on they are a backlog like any other.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S, Arrival
from skywatch.core.engine.sequencing.records import (
    ADRIFT_S,
    NONE,
    Aircraft,
    Footing,
    Message,
    is_led_by_slow_feeds,
)
from skywatch.core.intake.clock import clock_seconds, is_time
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

_MOST_HIDDEN_S: Final = 600.0  # a counter that says more has restarted
_GROWTH_S: Final = 2.5  # of a queue since the model measured it, or on a slower connection
_STEP_S: Final = 0.4  # less is the jitter of a floor
_FAR_OLDER_S: Final = 1.0
_LEAST_RECEIVERS: Final = 40  # ties get as many copies as so many hear, at least
_WAIT_STEP_S: Final = 0.125


@inner
def redate(reception: Record, feed: Record) -> None:
    """Add to its lag what intake could not see, by its `Feed` or its RADIO."""
    clocked, moved = reception.flags & CLOCKED, 0 <= feed.connection != reception.connection
    if clocked and not (feed.queued or moved):
        return
    lag_s, flags = lag_by_zero(reception, feed)
    undated = reception.flags & (BACKLOG | CLOCKED | HEARSAY) == BACKLOG
    hidden_s = lag_s - reception.lag_s * (not undated)
    if math.isnan(lag_s):
        return
    new_run = not clocked and reception.flags & YOUNG
    if not feed.queued:
        stale = clocked and hidden_s < -_STEP_S and lag_s > -SAME_S  # a floor from before a step
        if undated or new_run or not (moved and (hidden_s > LIVE_S or stale)):
            reception.flags |= YOUNG * (not (clocked or undated) and hidden_s > _STEP_S)
            return
    elif clocked and not moved and feed.zero + hidden_s > feed.floor + _STEP_S:
        new_run = not _is_given_up(reception.lag_s, hidden_s, feed.queued)
    # Intake hides only a delay that it has given up on, or that was there at a redial.
    most_s = feed.queued + _GROWTH_S if feed.queued else _MOST_HIDDEN_S
    if -SAME_S < lag_s < reception.lag_s + most_s and not new_run:
        reception.lag_s = max(lag_s, 0.0)
        reception.flags = flags | BACKLOG * (lag_s > LIVE_S)
    elif feed.queued:  # a new run, which may be as far behind
        reception.lag_s *= clocked and not moved
        reception.flags = reception.flags & (0xFF - CLOCKED - GPS_CLOCK) | BACKLOG


@inner
def _is_given_up(lag_s: float, hidden_s: float, queued: int) -> bool:
    """Whether a floor has risen by just the queue that its feed had. Any other rise is a step."""
    return lag_s < LONGEST_BATCH_S and -1.0 - _STEP_S < hidden_s - queued < _STEP_S


@inner
def lag_by_zero(reception: Record, feed: Record) -> tuple[float, int]:
    """NaN if no zero holds. Also the flags that it would have if intake had found that lag."""
    flags = int(np.int64(reception.flags)) | CLOCKED
    if not (feed.zero_since <= reception.server_time < feed.zero_ends and is_time(reception.clock)):
        return math.nan, flags
    lag_s = reception.server_time - feed.zero - clock_seconds(reception.clock, flags)
    if not reception.flags & CLOCKED and not 0.0 < lag_s < _MOST_HIDDEN_S:
        flags |= GPS_CLOCK
        lag_s = reception.server_time - feed.zero - clock_seconds(reception.clock, flags)
    return float(lag_s - feed.delay_s), flags


@kernel
def pick_for_ties(receptions: Array, feeds: Rows[Feed], picked: Array) -> None:
    """By their bytes alone, so that a message's copies are picked alike whenever they come.

    A busy receiver's own share can fall to nothing, since clocks get enough of it through others'.
    """
    least = min(_LEAST_RECEIVERS / max(len(feeds), 1), 1.0)
    for row, reception in enumerate(receptions):
        key = hash_of(int(np.int64(reception.head)), int(np.int64(reception.body)))
        known = reception.receiver < len(feeds)
        share = max(feeds[reception.receiver].share, least) if known else 0.0
        picked[row] = (key >> 16 & 0xFFFF) < share * 0x10000


@kernel
def redate_all(receptions: Array, radios: Array) -> None:
    for reception in receptions:
        if reception.receiver < len(radios):
            redate(reception, radios[reception.receiver])


@inner
def note_numbered(aircraft: Aircraft, message: Message) -> None:
    """Of the message that takes the next `seq`. History keeps its time, but not when it came."""
    time, wait_s = message.claim.time, max(message.first_seen - message.claim.time, 0.0)
    # Its time leaps ahead of both its arrival and its place, if intake has given up on a queue.
    leap_s = min(
        time - aircraft.last_time - message.lead_s, waited_s(aircraft, aircraft.last_seq) - wait_s
    )
    steps = math.ceil(min(wait_s, _MOST_HIDDEN_S) / _WAIT_STEP_S)
    aircraft.waits[aircraft.next_seq % len(aircraft.waits)] = steps
    behind = message.footing == Footing.BEHIND.value and message.witness != NONE
    tied = message.footing == Footing.TIED.value
    behind |= leap_s > LIVE_S and not (tied or math.isnan(message.lead_s))
    if behind:
        aircraft.behind_at = time
    # A lone feed's delay may never be learned, and one or two feeders must not blind the rest.
    unsure = behind or (message.footing == Footing.UNLEARNED.value and message.corroborated)
    if unsure and (message.third != NONE or time > aircraft.steady_at + LIVE_S):
        aircraft.adrift_at = time
    steady = message.footing >= Footing.STEADY.value
    if steady:
        aircraft.steady_at = time
    placed = abs(time - aircraft.last_time - message.lead_s) < SAME_S
    if not (_is_dated(message) or (placed and aircraft.bounded_at < aircraft.last_time)):
        aircraft.bounded_at = max(aircraft.bounded_at, time)


@inner
def note_outvoted(aircraft: Aircraft, message: Message) -> None:
    """Of one that takes a `seq`. Unless a counter dates it, it may be old, and from a slow feed."""
    if not (message.clocked and _is_dated(message)):
        aircraft.bounded_at = max(aircraft.bounded_at, message.claim.time)


@inner
def _is_dated(message: Message) -> bool:
    """Whether its time is more than a bound: a known feed gave it, and no copy seemed far older."""
    learned = message.footing == Footing.STEADY.value and message.spread_s < UNKNOWN_SPREAD_S
    agreed = message.claim.time < message.earliest + (LIVE_S if message.clocked else _FAR_OLDER_S)
    return agreed and (learned or message.footing == Footing.TIED.value)


@inner
def may_be_misdated(aircraft: Aircraft, sent: float, known: float) -> bool:
    """Whether a copy may be of a message from another time, since slow feeds are in the lead."""
    return abs(sent - known) < ADRIFT_S and is_led_by_slow_feeds(aircraft, known)


@inner
def came_together(arrival: Arrival, time: float, seen: float) -> bool:
    """With the first copy of a message that has quite another time.

    One of their lags is then wrong, since a true backlog would seldom come just now.
    """
    apart_s = abs(arrival.reception.server_time - seen)
    return bool(apart_s < LIVE_S and abs(arrival.sent - time) > apart_s + LIVE_S)


@inner
def waited_s(aircraft: Aircraft, seq: int) -> float:
    """From a numbered message's time until it came. A later one stands in for an old one."""
    return aircraft.waits[seq % len(aircraft.waits)] * _WAIT_STEP_S
