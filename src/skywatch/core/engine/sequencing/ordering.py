"""Which message in line takes the next `seq`, and when.

A `seq` makes every earlier message that has not come yet late. But an aircraft sends positions at
least 0.4 s apart, so a message within 0.8 s of the last one has nothing before it and need not
wait. Only a message after a gap is held, and not if it may be the start of a spoof.
"""

import math
from typing import Final

from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.sequencing import precedence, proofs
from skywatch.core.engine.sequencing.context import UNKNOWN_SPREAD_S, Feed, Sky
from skywatch.core.engine.sequencing.position.tracks import is_established
from skywatch.core.engine.sequencing.records import (
    GATHERING_S,
    LONGEST_BATCH_S,
    NONE,
    SETTLE_S,
    UNKNOWN_AGE_S,
    Aircraft,
    Footing,
    Message,
    Track,
    is_convicted,
)

AHEAD_S: Final = 1.0
"""Input may run further ahead of `now`, and so of other copies and of the clocks."""
LONGEST_HOLD_S: Final = 2.2
"""A message has its verdict this long after `now` has passed its first copy and it was given."""
JUDGED_BY_S: Final = 3.25
"""And this long after it was really sent, if its first copy took 2 s at most."""

_NO_ROOM_S = 0.78
_HOLD_S = 1.0
_SLOWEST_FEED_S, _UNLEARNED_FEED_S = 1.95, 1.2
_BURST_S = 0.15  # stalled feeds that recover together do so within this
_LONE_WAIT_S = 0.6
_SOONER_S = 0.3
_YOUNG_JUMP_S = 12.0
_FADING = 0.98  # with each message


@inner
def next_in_order(sky: Sky, open_: Array) -> int:
    best, waiting = NONE, 0
    for index in open_:
        message = sky.messages[index]
        if message.judged:
            continue
        waiting += 1
        if message.placed:
            return int(index)
        if best == NONE or precedence.goes_before(message, sky.messages[best], sky.copies):
            best = index
    for index in open_[: len(open_) * (waiting > 2)][::-1]:  # arrivals may have passed over a proof
        message = sky.messages[index]
        rival = index != best and not message.judged
        if rival and precedence.shown_order(message, sky.messages[best], sky.copies) > 0:
            best = index
    return best


@inner
def ready_at(sky: Sky, slot: int, message: Message, open_: Array) -> float:
    """After the hold for a gap, and the wait for a second witness."""
    aircraft, tracks, sent = sky.aircraft[slot], sky.tracks[slot], message.claim.time
    ready: float = sent - AHEAD_S
    gap_s = sent - aircraft.last_time + message.spread_s + aircraft.last_spread_s
    if gap_s > _NO_ROOM_S:
        ready = max(ready, message.arrived + _BURST_S)
        if not _is_urgent(aircraft, tracks, message):
            gap_in_at = max(message.first_seen + _HOLD_S, sent - _SOONER_S + aircraft.slowest_s)
            ready = max(ready, min(gap_in_at, all_in_at(message)))
    if message.corroborated:
        return ready
    usual = message.fit != NONE and tracks[message.fit].well_heard > 0.8
    gives_up = all_in_at(message) if usual else sent + _LONE_WAIT_S
    for index in open_:
        later = sky.messages[index]
        if not later.judged and later.corroborated:
            if _is_urgent(aircraft, tracks, later):
                gives_up = min(gives_up, sent + _LONE_WAIT_S)
            elif later.third != NONE:
                gives_up = min(gives_up, later.first_seen + _HOLD_S)
    return max(ready, gives_up)


@inner
def note_hearer(aircraft: Aircraft, feed: Feed, lag_s: float) -> None:
    """Of a copy that has joined an open message. A gap is held open for the slowest such feed."""
    if feed.footing == Footing.STEADY.value and feed.delay_s < SETTLE_S:
        aircraft.slowest_s = max(aircraft.slowest_s, feed.delay_s + min(lag_s, LONGEST_BATCH_S))


@inner
def note_numbered(aircraft: Aircraft) -> None:
    aircraft.slowest_s *= _FADING


@inner
def all_in_at(message: Message) -> float:
    """When the slowest feed should have brought its copy. An unlearned feed may itself be that."""
    unlearned = message.spread_s >= UNKNOWN_SPREAD_S
    return message.claim.time + (_UNLEARNED_FEED_S if unlearned else _SLOWEST_FEED_S)


@inner
def overdue_at(message: Message) -> float:
    """When it has waited long enough, for its copies or for a backlog that keeps going first."""
    return max(all_in_at(message), message.arrived + GATHERING_S)


@inner
def fix_time(sky: Sky, aircraft: Aircraft, message: Message, open_: Array) -> None:
    """Make the time of the next message in order agree with that order, and settle its basis."""
    claim, placed = message.claim, aircraft.last_time + message.lead_s
    sure = aircraft.last_timed
    timed = proofs.bears_out(message, placed, sure)
    misdated = message.clocked or message.footing == Footing.BEHIND.value
    misdated &= claim.time < aircraft.last_time - _SOONER_S
    if (
        (misdated or message.spread_s >= UNKNOWN_AGE_S)
        and placed < message.first_seen
        and not timed
    ):
        claim.time = placed
    for index in open_[: len(open_) * (not timed)]:
        later = sky.messages[index]
        surer = later.corroborated or later.spread_s <= message.spread_s
        if surer and not later.judged and later.claim.time < claim.time:
            rough = message.spread_s > precedence.ROUGH_S
            if rough or precedence.shown_order(message, later, sky.copies) > 0:
                claim.time = later.claim.time
    claim.time = max(claim.time, aircraft.last_time + 0.001)
    message.timed = (
        proofs.bears_out(message, placed, sure) and claim.time < message.first_seen + 0.001
    )


@inner
def next_to_settle(messages: Rows[Message], open_: Array) -> int:
    """The place in `open_` of the earliest message that is judged."""
    best, best_time = NONE, math.inf
    for place, index in enumerate(open_):
        message = messages[index]
        if message.claim.time < best_time and message.judged:
            best, best_time = place, message.claim.time
    return best


@inner
def settles_at(message: Message) -> float:
    return max(message.claim.time + SETTLE_S, message.kept_until)


@inner
def _is_urgent(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> bool:
    """Whether its verdict may open an incident."""
    time = message.claim.time
    if aircraft.incident.began or not message.corroborated:
        return False
    if message.fit == NONE:
        last = tracks[0 if tracks[0].motion.time > tracks[1].motion.time else 1]
        return is_established(last) and time - last.motion.time < _YOUNG_JUMP_S
    track = tracks[message.fit]
    jumping = track.jumped and not track.clean_since and time - track.began < _YOUNG_JUMP_S
    return jumping or is_convicted(track, time)
