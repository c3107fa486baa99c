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
from skywatch.core.engine.samples import Stale
from skywatch.core.engine.sequencing.dating import Arrival
from skywatch.core.engine.sequencing.records import (
    ADRIFT_S,
    NONE,
    Aircraft,
    Footing,
    Message,
    is_led_by_slow_feeds,
)
from skywatch.core.intake.clock import clock_seconds
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, HEARSAY

_MOST_HIDDEN_S: Final = 600.0  # a counter that says more has restarted
_ROWS_EACH: Final = 8
_WAIT_STEP_S: Final = 0.125


@inner
def redate(reception: Record, feed: Record) -> None:
    """Add to its lag what intake could not see, by its `Feed` or its RADIO."""
    if reception.server_time < feed.zero_until and reception.clock:
        reading_s = clock_seconds(reception.clock, reception.flags | CLOCKED)
        lag_s = reception.server_time - feed.zero_at - reading_s
        if 0.0 < lag_s - reception.lag_s < _MOST_HIDDEN_S:
            reception.lag_s = lag_s
            reception.flags |= BACKLOG * (lag_s > LIVE_S and reception.flags & CLOCKED != 0)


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
    behind |= leap_s > LIVE_S and not math.isnan(message.lead_s)
    if behind:
        aircraft.behind_at = time
    # A lone feed's delay may never be learned, and one or two feeders must not blind the rest.
    unsure = behind or (message.footing == Footing.UNLEARNED.value and message.corroborated)
    if unsure and (message.third != NONE or time > aircraft.steady_at + LIVE_S):
        aircraft.adrift_at = time
    if message.footing == Footing.STEADY.value:
        aircraft.steady_at = time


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


@inner
def report(
    arrival: Arrival,
    time: float,
    waited_s: float,
    passed: bool,
    queued: bool,
    now: float,
    table: Rows[Stale],
) -> None:
    """Tell learning that this is a copy of a message that was sent at `time`.

    A receiver has a few rows. Whom it shares them with changes each second.
    """
    reception = arrival.reception
    if not reception.flags & HEARSAY:
        receiver, aircraft = int(np.int64(reception.receiver)), int(np.int64(reception.head))
        first = receiver * _ROWS_EACH
        first += first // len(table) * int(now) * 1021
        stale = table[(first + aircraft % _ROWS_EACH) % len(table)]
        stale.receiver, stale.aircraft, stale.passed = receiver, aircraft & 0xFFFFFF, passed
        stale.age_s, stale.waited_s, stale.told = arrival.sent - time, waited_s, True
        stale.queued = queued
        reading_s = clock_seconds(reception.clock, reception.flags | CLOCKED)
        stale.zero_at = time - reading_s if reception.clock else math.nan
