"""The fast path: the claim jumped, so did the aircraft?

A jump names two places, the claim and where the old track was heading. Choosing between two named
places takes far less evidence than finding an error of unknown size, and a bad clock cannot fake
it, since it would have to fit the old track. So two that agree convict. One never does, because
honest transponders send the odd wild position.
"""

from skywatch.base.geo import Point, distance_m, to_lat_lon
from skywatch.base.jit import Array, Record, inner
from skywatch.engine.context import Reason, Tick, Work
from skywatch.engine.fingerprint.jump import CONVINCING, compare
from skywatch.engine.grouping import gather
from skywatch.engine.position import motion
from skywatch.engine.position.tracks import (
    LEAST_INTERVAL_S,
    decode_on,
    is_confirmed,
    is_established,
)
from skywatch.engine.state import NONE, Sky
from skywatch.engine.timing import ranges as rg
from skywatch.engine.timing import rivals, window
from skywatch.engine.timing.steady import LATENCY_S

_TESTED_S = 12.0  # after which the old track's prediction says too little
_MESSAGE_CHI2 = 6.0
_TOTAL_CHI2 = 24.0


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
    total_chi2 = total_llr = latest = 0.0
    rivals.begin(work.debts)
    for place in range(count):
        message = sky.messages[work.open[place]]
        time = message.claim.time
        if not message.placed or message.hurried or time < old.motion.time + LEAST_INTERVAL_S:
            continue
        claim, here = message.claim, decode_on(near, message.body)[2]
        together = distance_m(here, anchor) < 500.0 + 400.0 * abs(newest.claim.time - time)
        if not together or not motion.miss_m(old.motion, here, time) > window.LEAST_ERROR_M:
            continue
        messages, latest = messages + 1, max(latest, time)
        witnesses = gather(message, sky.copies, work.heard, work.seen, work.gatherings)
        loaded = rg.load(work.ranges, work.heard, witnesses, tick.clocks, time)
        chi2 = rivals.prefers_old(work.ranges, loaded, old.motion, message, here, work.debts)
        timed += chi2 > _MESSAGE_CHI2
        total_chi2 += chi2
        if message.track != NONE and witnesses >= 2 and is_confirmed(tracks[message.track]):
            there = expected_claim(old, time, work.claims[0])
            total_llr += compare(work.heard, witnesses, claim, there, tick.crowd, tick.scratch)
            compared += 1
    if latest - old.motion.time < 3.0 * LEAST_INTERVAL_S:  # the old track has not missed a beat
        return Reason.NONE.value, messages
    if timed >= 2 and total_chi2 - rivals.greatest_debt(work.debts) > _TOTAL_CHI2:
        return Reason.JUMP_TIMING.value, messages
    if compared >= 3 and total_llr / compared > CONVINCING and total_chi2 >= 0.0:
        return Reason.JUMP_FINGERPRINT.value, messages
    return Reason.NONE.value, messages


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
