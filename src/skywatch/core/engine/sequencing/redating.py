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
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S
from skywatch.core.engine.sequencing.records import (
    NONE,
    Aircraft,
    Footing,
    Message,
)
from skywatch.core.intake.clock import clock_seconds, is_time
from skywatch.core.intake.frames import hash_of
from skywatch.core.intake.lag import LIVE_S
from skywatch.core.intake.records import BACKLOG, CLOCKED, GPS_CLOCK, HEARSAY, YOUNG
from skywatch.core.intake.repeats import SAME_S

_MOST_HIDDEN_S: Final = 600.0  # a counter that says more has restarted
_GROWTH_S: Final = 2.5  # of a queue since the model measured it, or on a slower connection
_STEP_S: Final = 0.4  # less is the jitter of a floor
_LEAST_RECEIVERS: Final = 40  # couplings get as many copies as so many hear, at least
_QUEUE_LASTS_S: Final = 10.0  # after the last message that came from it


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
        if undated or new_run or not (moved and hidden_s > LIVE_S):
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
def pick_for_couplings(receptions: Array, shares: Array, picked: Array) -> None:
    """By their bytes alone, so that a message's copies are picked alike whenever they come.

    A busy receiver's own share can fall to nothing, since clocks get enough of it through others'.
    """
    least = min(_LEAST_RECEIVERS / max(len(shares), 1), 1.0)
    for row, reception in enumerate(receptions):
        key = hash_of(int(np.int64(reception.head)), int(np.int64(reception.body)))
        known = reception.receiver < len(shares)
        share = max(shares[reception.receiver], least) if known else 0.0
        picked[row] = (key >> 16 & 0xFFFF) < share * 0x10000


@kernel
def redate_all(receptions: Array, radios: Array) -> None:
    for reception in receptions:
        if reception.receiver < len(radios):
            redate(reception, radios[reception.receiver])


@inner
def note_numbered(aircraft: Aircraft, message: Message) -> None:
    """Of the message that takes the next `seq`: whether slow feeds have the aircraft adrift."""
    time, zeroed = message.claim.time, message.footing == Footing.ZEROED.value
    behind = message.footing == Footing.BEHIND.value and message.witness != NONE
    behind |= not (zeroed or math.isnan(message.lead_s)) and jumps_queue(aircraft, message)
    if behind:
        aircraft.behind_at = time
    # A lone feed's delay may never be learned, and one or two feeders must not blind the rest.
    unsure = behind or (message.footing == Footing.UNLEARNED.value and message.corroborated)
    if unsure and (message.third != NONE or time > aircraft.steady_at + LIVE_S):
        aircraft.adrift_at = time
    if message.footing >= Footing.STEADY.value:
        aircraft.steady_at = time


@inner
def jumps_queue(aircraft: Aircraft, message: Message) -> bool:
    """Whether its time leaps ahead of both its arrival and its place, as when a lag is lost."""
    time, flown_s = message.claim.time, 0.0 if math.isnan(message.lead_s) else message.lead_s
    gained_s = aircraft.latest_seen - aircraft.last_time - (message.first_seen - time)
    lately = message.first_seen < aircraft.latest_seen + _QUEUE_LASTS_S
    return lately and min(gained_s, time - aircraft.last_time - flown_s) > LIVE_S
