"""The fast path: the claim jumped, so did the aircraft?

A jump names two places, the claim and where the old track was heading. Choosing between two named
places takes far less evidence than finding an error of unknown size, and a bad clock cannot fake
it, since it would have to fit the old track. So one pair of clocks convicts, though it takes more
to rule out a forger. A jump that no aircraft could make needs less still: only that the hearers are
not against the old place.

Honest transponders send the odd wild fix, so the old track must have been gone for over a second.
If the claim flickers, two messages will do.
"""

import math

from skywatch.base.geo import Point, distance_m, moved
from skywatch.base.jit import Array, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Claim, Copy
from skywatch.core.engine.judging import kinematics, standing
from skywatch.core.engine.judging.context import Tick, Work
from skywatch.core.engine.judging.fingerprint.jump import compare
from skywatch.core.engine.judging.fingerprint.rivals import LONG_JUMP_KM
from skywatch.core.engine.judging.reasons import Reason, confirms
from skywatch.core.engine.judging.records import Aircraft, Sky, Track
from skywatch.core.engine.judging.timing import growth, honest, rivals, truth, window
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.sequencing.context import Feed
from skywatch.core.engine.sequencing.dating import LONGEST_BATCH_S, is_well_dated
from skywatch.core.engine.sequencing.grouping import gather
from skywatch.core.engine.sequencing.position import cpr, motion
from skywatch.core.engine.sequencing.position.tracks import (
    LEAST_INTERVAL_S,
    decode_on,
    is_confirmed,
    is_established,
)
from skywatch.core.engine.sequencing.records import ADRIFT_S, NONE, Message, is_adrift
from skywatch.core.intake.records import BACKLOG

OUTLAST_GLITCH = 4  # positions go out at least 0.4 s apart, so this many span over a second
GLITCH_S = 1.25  # a second, and the most that three messages can span beyond it
_TESTED_S = 12.0  # after which the old track's prediction says too little
_LEAP_TESTED_S = 28.0
_MESSAGE_CHI2 = 6.0
_TOTAL_CHI2 = 24.0

# Means over the messages, in nats. They share their hearers, so a sum would overstate.
CONVINCING = 2.0
FAVOURED = 0.7  # after a silence, in which a spoof could as well have ended
NOT_AGAINST = -2.0

_UNALERTED_M = 850.0  # a believed track may have crept so far before any clock convicts it
_UNCHECKED_M = 100_000.0  # and so far with no evidence for it
_PLAIN_LEAP_M = 1300.0
_SEAMLESS_S = 1.3  # two messages, since a track begins with a pair
_WELL_HEARD = 0.8
_IN_LINE = 0.8  # the cosine of the widest angle from its course that counts
_BEHIND = 4  # more messages, in which a backlog would give itself away


@inner
def abandoned_track(tracks: Rows[Track], message: Message) -> int:
    """The established track that this message has just jumped from, if any."""
    best, latest = NONE, message.claim.time - _TESTED_S
    if message.track != NONE:
        own = tracks[message.track]
        if standing.is_proved_false(own, message.claim.time):
            return NONE
        if own.leap_m and message.claim.time - own.began < _LEAP_TESTED_S:
            latest = -math.inf
        elif not own.jumped or own.began < latest:
            return NONE
    for which in range(2):
        track = tracks[which]
        if which != message.track and is_established(track) and track.motion.time > latest:
            best, latest = which, track.motion.time
    if best != NONE and message.track != NONE:
        return NONE if _is_acquitted(tracks[message.track], tracks[best], message.claim) else best
    return best


@inner
def _is_acquitted(own: Track, old: Track, claim: Claim) -> bool:
    """Clocks that cannot yet tell the two places apart may call it clean, and settle nothing."""
    jump_m = motion.miss_m(old.motion, (claim.x, claim.y, claim.z), claim.time)
    unresolved = jump_m < 1e3 * standing.timing_resolution_km(own, claim.time) < math.inf
    return own.clean_since > 0.0 and not unresolved


@inner
def test(
    sky: Sky, slot: int, old: Track, newest: Message, count: int, tick: Tick, work: Work
) -> tuple[int, bool]:
    """Weigh the open messages that left the old track for where the newest is.

    Returns a `Reason`, and whether they have lasted long enough to convict.
    """
    # An undecoded claim is tested at its nearest reading. If that is false, all of them are.
    decoded = newest.track != NONE
    near = sky.tracks[slot, newest.track] if decoded else old
    anchor = decode_on(near, newest.body)[2]
    shared = kinematics.is_shared(sky.aircraft[slot], newest.claim.time)
    ripe = _has_lasted(sky, old, near, newest, shared, work.open[:count])
    if not ripe or _may_be_misdated(sky.aircraft[slot], old, newest):
        return Reason.NONE.value, False
    far = motion.miss_m(old.motion, anchor, newest.claim.time) > 1e3 * LONG_JUMP_KM
    plain = far or near.leap_m > _PLAIN_LEAP_M
    comparable = decoded and is_confirmed(near) and plain
    timed = unfit = compared = kept = 0
    total_chi2 = most_chi2 = total_llr = 0.0
    rivals.begin(work.debts)
    for place in range(count):
        message = sky.messages[work.open[place]]
        time, here = message.claim.time, decode_on(near, message.body)[2]
        if not _is_together(here, anchor, newest.claim.time - time) or not _has_left(
            old, message, here
        ):
            continue
        witnesses = gather(message, sky.copies, work.heard)
        loaded = rg.load(work.ranges, work.heard, witnesses, tick.clocks, time, tick.issued)
        chi2 = rivals.prefers_old(work.ranges, loaded, old, message, here, work.debts)
        timed, total_chi2 = timed + (chi2 > _MESSAGE_CHI2), total_chi2 + chi2
        most_chi2, unfit = max(most_chi2, chi2), unfit + (loaded >= 2 and chi2 == 0.0)
        if comparable and witnesses >= 2 and _is_dated(message, sky.copies, tick.feeds):
            heard, there = work.heard[:witnesses], motion.predict(old.motion, time)
            height_km = 1e-3 * max(near.alt_m, old.alt_m)  # a lower one may be false too
            total_llr += compare(heard, here, there, height_km, tick.crowd, tick.scratch)
            compared, kept = compared + 1, kept | _kept_hearers(old, heard)
    reason = Reason.NONE.value
    if decoded and total_chi2 < -_TOTAL_CHI2:  # a spoof has ended, whoever fails to time it later
        near.leap_m = 0.0
        if near.reason == Reason.JUMP.value or near.reason == Reason.LEAP.value:
            near.convicted, near.reason = 0.0, Reason.NONE.value
    if timed >= 2 and total_chi2 - rivals.greatest_debt(work.debts) > _TOTAL_CHI2:
        reason = Reason.JUMP_TIMING.value
    elif compared and total_chi2 > -_MESSAGE_CHI2 and kinematics.is_steady(old, OUTLAST_GLITCH):
        undone = total_chi2 <= 0.0 and growth.had_parted(old.growth)  # an unseen drag-off
        if far and compared >= 2 and total_llr > CONVINCING * compared:
            reason = Reason.JUMP_FINGERPRINT.value
        elif not undone and _is_one_flight(sky.aircraft[slot], old, near, newest, kept):
            missed = old.well_heard > _WELL_HEARD or _are_two(kept)  # or it may just be unheard
            soon = near.began - old.motion.time < _TESTED_S
            unbroken = (missed and soon) or standing.is_crawling(near)
            if total_llr > (NOT_AGAINST if unbroken else FAVOURED) * compared:
                reason = Reason.JUMP.value
    # Among messages that fit neither place, such as a twin's, one pair of clocks may fit by chance.
    if (
        min(most_chi2, total_chi2) >= rivals.LOUDEST_CHI2
        and unfit <= timed
        and not confirms(reason)
    ):
        reason = Reason.JUMP_ONE_CLOCK.value
    return reason, True


@inner
def _has_lasted(
    sky: Sky, old: Track, near: Track, newest: Message, shared: bool, open_: Array
) -> bool:
    """Whether the old track has been left long enough to test."""
    strays, earliest, latest, third_at = 0, math.inf, 0.0, 0.0
    anchor, here_since = decode_on(near, newest.body)[2], math.inf
    for index in open_:
        message = sky.messages[index]
        time, here = message.claim.time, decode_on(near, message.body)[2]
        if _is_on_third_track(message, old, near):
            third_at = max(third_at, time)
        together = _is_together(here, anchor, newest.claim.time - time)
        if not together:  # read near a far track, a message of the old one is a zone out
            here = decode_on(old, message.body)[2]
        if _has_left(old, message, here):
            if not shared or (together and message.placed):
                strays, earliest, latest = strays + 1, min(earliest, time), max(latest, time)
            if together:
                here_since = min(here_since, time)
        elif not message.placed and time > newest.claim.time:
            here = decode_on(old, message.body)[2]
            if motion.miss_m(old.motion, here, time) < honest.LEAST_ERROR_M:
                return False  # it is back already
    if third_at > here_since - LEAST_INTERVAL_S:  # others share the address
        return False
    if newest.track != NONE and not shared and near.began > old.motion.time:
        earliest = min(earliest, near.began)
    span_s = latest - earliest
    if span_s > GLITCH_S + 2.0 * newest.spread_s or (strays >= OUTLAST_GLITCH and span_s > 0.8):
        return True
    old_is_overdue = strays >= 2 and latest - old.motion.time > 3.0 * LEAST_INTERVAL_S
    return old_is_overdue and kinematics.is_flickering(old, latest)


@inner
def _may_be_misdated(aircraft: Aircraft, old: Track, message: Message) -> bool:
    """A true place at a wrong time. Paired with one of the right time, it may decode zones away."""
    on_path = motion.is_on_path(old.motion, decode_on(old, message.body)[2], ADRIFT_S)
    return on_path and is_adrift(aircraft, old.motion.time)


@inner
def _is_dated(message: Message, copies: Rows[Copy], feeds: Rows[Feed]) -> bool:
    """An undated backlog's frames can pair with others sent long after, and decode a zone away."""
    return not copies[message.copies].flags & BACKLOG or is_well_dated(message, copies, feeds)


@inner
def _is_together(a: Point, b: Point, apart_s: float) -> bool:
    return distance_m(a, b) < 500.0 + 400.0 * abs(apart_s)


@inner
def _has_left(old: Track, message: Message, here: Point) -> bool:
    time = message.claim.time
    if message.hurried or time < old.motion.time + LEAST_INTERVAL_S:
        return False
    least_m = honest.least_error_m(old.allowed_m + cpr.declared_error_m(message.body))
    return motion.miss_m(old.motion, here, time) > least_m


@inner
def _is_on_third_track(message: Message, old: Track, new: Track) -> bool:
    third = message.generation != old.generation and message.generation != new.generation
    return message.track != NONE and message.corroborated and third


@inner
def _kept_hearers(old: Track, copies: Rows[Copy]) -> int:
    """A bit for each of the old track's three latest hearers that has one of these copies."""
    kept = 0
    for seat, receiver in enumerate(old.crowd.receivers):
        for copy in copies:
            kept |= (copy.receiver == receiver and old.crowd.times[seat] > 0) << seat
    return kept


@inner
def _flies_on(old: Track, new: Track, kept: int) -> bool:
    """Whether the old track is still heard, though outvoted, and has lost no hearer to the new.

    Two feeders can keep a track going, but not stop its third hearer from going over.
    """
    stayed = 0
    for seat, time in enumerate(old.crowd.times):
        stayed |= (time > new.began + LONGEST_BATCH_S) << seat
    return stayed != 0 and kept & ~stayed == 0


@inner
def _are_two(bits: int) -> bool:
    return bits & (bits - 1) != 0


@inner
def _is_one_flight(aircraft: Aircraft, old: Track, new: Track, message: Message, kept: int) -> bool:
    """Whether an impossible jump took one aircraft from a believable track to this one.

    Otherwise it may be another aircraft with the address, or a spoof that has just ended. Another
    would be at its own height, and would not begin on the very beat at which the first fell silent.
    """
    gap_s = new.began - old.motion.time
    flickering = kinematics.is_flickering(old, message.claim.time)
    witnessed = new.corroborated + flickering >= 2
    if new.leap_m < _PLAIN_LEAP_M or not witnessed or gap_s < 0.0 or _flies_on(old, new, kept):
        return False
    ahead = kinematics.cosine_ahead(old, new)
    paced = (1 if message.clocked else OUTLAST_GLITCH) + _BEHIND * (ahead < -_IN_LINE)
    # A backlog would be in line, and no one feed takes turns between old places and new.
    if flickering and (abs(ahead) < _IN_LINE or _are_two(kept)):
        paced = 1
    if not kinematics.is_steady(new, paced):
        return False
    level = kinematics.is_level(new.alt_m - old.alt_m, new.motion.time - old.motion.time)
    seamless = _are_two(kept) and old.well_heard > _WELL_HEARD and gap_s < _SEAMLESS_S
    doubted = aircraft.incident.began or old.leap_m or standing.is_questioned(old, old.motion.time)
    doubted = doubted or standing.is_misfit(old)
    return bool((level or seamless) and (old.clean_since or not doubted))


@inner
def expected(old: Track, message: Message) -> tuple[Point, float]:
    """Where the old track puts the aircraft, and the radius of that in metres."""
    time = message.claim.time
    there = motion.predict(old.motion, time + honest.LATENCY_S)
    return there, motion.reach_m(old.motion, time, message.spread_s) + old.allowed_m


@inner
def is_believed(old: Track, warned: bool) -> bool:
    """Whether the track that the claims have left is taken to have been true."""
    return bool(old.clean_since or not (warned or old.reason or old.leap_m))


@inner
def true_place(
    old: Track, there: Point, radius_m: float, time: float, warned: bool
) -> tuple[Point, float]:
    """Where the aircraft is, if the old track is `there`. That may have been a false place too."""
    if is_believed(old, warned):
        return there, max(radius_m, _UNALERTED_M)
    known = old.truth
    place = moved(there, (known.dx, known.dy, known.dz), 1.0)
    return place, radius_m + truth.radius_at(known, time)


@inner
def unchecked_m(old: Track, warned: bool) -> float:
    """How far out a true place from this track could be, for all that the evidence showed."""
    if not is_believed(old, warned):
        return float(old.truth.unchecked_m)
    most_m = min(1e3 * standing.resolution_km(old, old.motion.time), _UNCHECKED_M)
    if old.motion.time - old.window.time < window.MEMORY_S:
        east_m, north_m, radius_m = window.offset(old.window)
        most_m = min(most_m, math.hypot(east_m, north_m) + radius_m)
    return most_m
