"""The fast path: the claim jumped, so did the aircraft?

A jump names two places, the claim and where the old track was heading. Choosing between two named
places takes far less evidence than finding an error of unknown size, and a bad clock cannot fake
it, since it would have to fit the old track. So two that agree convict. One never does, because
honest transponders send the odd wild position.
"""

import math

from skywatch.base.geo import Point, distance_m, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine import standing
from skywatch.core.engine.context import Reason, Tick, Work
from skywatch.core.engine.fingerprint.jump import compare
from skywatch.core.engine.fingerprint.rivals import LONG_JUMP_KM
from skywatch.core.engine.grouping import gather
from skywatch.core.engine.position import motion
from skywatch.core.engine.position.tracks import (
    LEAST_INTERVAL_S,
    decode_on,
    is_confirmed,
    is_established,
)
from skywatch.core.engine.state import NONE, Sky
from skywatch.core.engine.timing import ranges as rg
from skywatch.core.engine.timing import rivals, window
from skywatch.core.engine.timing.steady import LATENCY_S
from skywatch.core.intake.records import BACKLOG

_TESTED_S = 12.0  # after which the old track's prediction says too little
_MESSAGE_CHI2 = 6.0
_TOTAL_CHI2 = 24.0

# Means over the messages, in nats. They share their hearers, so a sum would overstate.
_CONVINCING = 2.0
_NOT_AGAINST = -2.0

_FINEST_KM = 45.0
_STEADILY_HEARD = 0.7
_SEAMLESS_S = 4.0


@inner
def abandoned_track(tracks: Array, message: Record) -> int:
    """The established track that this message has just jumped from, if any."""
    best, latest = NONE, message.claim.time - _TESTED_S
    if message.track != NONE:
        own = tracks[message.track]
        if not own.jumped or own.began < latest or own.clean_since:
            return NONE
    for which in range(2):
        track = tracks[which]
        if which != message.track and is_established(track) and track.motion.time > latest:
            best, latest = which, track.motion.time
    return best


@inner
def test(
    sky: Sky, tracks: Array, old: Record, newest: Record, count: int, tick: Tick, work: Work
) -> tuple[int, int]:
    """Weigh the open messages that left the old track for where the newest is.

    Returns a `Reason`, and how many they are.
    """
    # An undecoded claim is tested at its nearest reading. If that is false, all of them are.
    near = old if newest.track == NONE else tracks[newest.track]
    anchor = decode_on(near, newest.body)[2]
    messages = timed = compared = 0
    total_chi2 = total_llr = latest = third_at = 0.0
    earliest = math.inf
    rivals.begin(work.debts)
    jump_km = 1e-3 * motion.miss_m(old.motion, anchor, newest.claim.time)
    ruled_out = _rules_out(old, jump_km)
    comparable = (
        newest.track != NONE and is_confirmed(near) and (ruled_out or jump_km > LONG_JUMP_KM)
    )
    for place in range(count):
        message = sky.messages[work.open[place]]
        time = message.claim.time
        if _is_on_third_track(message, old, near):
            third_at = max(third_at, time)
        if not message.placed or message.hurried or time < old.motion.time + LEAST_INTERVAL_S:
            continue
        here = decode_on(near, message.body)[2]
        together = distance_m(here, anchor) < 500.0 + 400.0 * abs(newest.claim.time - time)
        if not together or not motion.miss_m(old.motion, here, time) > window.LEAST_ERROR_M:
            continue
        messages, earliest, latest = messages + 1, min(earliest, time), max(latest, time)
        witnesses = gather(message, sky.copies, work.heard, work.seen, work.gatherings)
        loaded = rg.load(work.ranges, work.heard, witnesses, tick.clocks, time, tick.now)
        chi2 = rivals.prefers_old(work.ranges, loaded, old.motion, message, here, work.debts)
        timed += chi2 > _MESSAGE_CHI2
        total_chi2 += chi2
        # Frames from a backlog can pair with others sent long after, and decode a zone away.
        stale = sky.copies[message.copies].flags & BACKLOG
        if comparable and witnesses >= 2 and not stale:
            heard, there = work.heard[:witnesses], motion.predict(old.motion, time)
            total_llr += compare(heard, here, there, 1e-3 * near.alt_m, tick.crowd, tick.scratch)
            compared += 1
    if latest - old.motion.time < 3.0 * LEAST_INTERVAL_S:  # the old track has not missed a beat
        return Reason.NONE.value, messages
    if third_at > earliest - LEAST_INTERVAL_S:  # others share the address
        return Reason.NONE.value, messages
    if timed >= 2 and total_chi2 - rivals.greatest_debt(work.debts) > _TOTAL_CHI2:
        return Reason.JUMP_TIMING.value, messages
    seamless = ruled_out and compared >= 3 and latest - old.motion.time < _SEAMLESS_S
    needed = _NOT_AGAINST if seamless else _CONVINCING
    if compared >= 2 and total_llr > needed * compared and total_chi2 >= 0.0:
        return Reason.JUMP_FINGERPRINT.value, messages
    return Reason.NONE.value, messages


@inner
def _is_on_third_track(message: Record, old: Record, new: Record) -> bool:
    third = message.generation != old.generation and message.generation != new.generation
    return bool(message.track != NONE and message.corroborated and third)


@inner
def _rules_out(old: Record, jump_km: float) -> bool:
    """Whether a steadily heard track had just been found not to be this far out."""
    clean = old.clean_since and old.well_heard > _STEADILY_HEARD
    return bool(clean and jump_km > max(standing.resolution_km(old, old.motion.time), _FINEST_KM))


@inner
def expected_claim(old: Record, time: float, claim: Record) -> Record:
    """Fill `claim` with where the old track would be."""
    point = motion.predict(old.motion, time)
    claim.time, claim.alt_m = time, old.alt_m
    claim.x, claim.y, claim.z = point
    claim.lat, claim.lon = to_lat_lon(point)
    return claim


@inner
def expected(old: Record, message: Record) -> tuple[Point, float]:
    """Where the old track puts the aircraft, and the radius of that in metres."""
    time = message.claim.time
    there = motion.predict(old.motion, time + LATENCY_S)
    return there, motion.reach_m(old.motion, time, message.spread_s)
