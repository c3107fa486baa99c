"""The evidence that cannot wait until a message is settled: is this claim false, as of now?

Arrival times join a track's evidence for good only once late copies are in. But while a track is
new or in trouble, every open message is also weighed on a copy of it, with the copies so far.
"""

import math

from skywatch.base.geo import Point
from skywatch.base.jit import Array, inner
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging import kinematics, standing
from skywatch.core.engine.judging.context import Tick, Work
from skywatch.core.engine.judging.jumps import GLITCH_S
from skywatch.core.engine.judging.reasons import Reason
from skywatch.core.engine.judging.records import Aircraft, Sky, Track
from skywatch.core.engine.judging.timing import ranges, steady
from skywatch.core.engine.judging.timing.decisions import Grounds
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.sequencing.grouping import gather
from skywatch.core.engine.sequencing.position import cpr, motion
from skywatch.core.engine.sequencing.position import tracks as tracking
from skywatch.core.engine.sequencing.records import (
    NONE,
    UNKNOWN_AGE_S,
    Message,
    is_adrift,
    is_convicted,
    is_led_by_slow_feeds,
)
from skywatch.core.model.zones import NO_ZONE, ZoneKind, zone_at

_YOUNG_S = 4.0
_BENT_M = 200.0
_NEAR_S = 3.5  # in a backlog, the open messages may span minutes
_STALE_S = 24.0  # real feeds show positions that stood still for 10 or 20 s
_FRESH_S = 1.1
_CONFIRMED_M = 3000.0
_LEAP_TELLS_S = 30.0
_SPOT_SPEED_M_S, _SPOT_HEIGHT_M = 60.0, 3000.0  # slower and higher than traffic near an airport
_HEARD_ELSEWHERE = 2.0  # nats


@inner
def examine(sky: Sky, slot: int, message: Message, count: int, tick: Tick, work: Work) -> None:
    """Convict the track of this corroborated message, if anything but a jump shows it false."""
    aircraft, track, claim = sky.aircraft[slot], sky.tracks[slot, message.track], message.claim
    time = claim.time
    track.in_spot = _is_in(tick.zones, ZoneKind.SPOT.value, (claim.x, claim.y, claim.z), time)
    dated = message.spread_s < UNKNOWN_AGE_S and not message.hurried
    if not dated or not tracking.is_confirmed(track):
        return
    flown_m = kinematics.flown_on_m(aircraft, track, claim)
    troubled = flown_m or track.misfit.since or track.growing or track.motion.strain_m > _BENT_M
    due = track.messages > 1 and (troubled or time - track.began < _YOUNG_S)
    seen_m, seconded = math.inf, is_convicted(track, time)
    if due and not seconded:
        seen_m = _preview(sky, slot, message, count, tick, work)
        seconded = work.trial[0].misfit.messages >= 2
    if flown_m and (seconded or (seen_m > flown_m and time - aircraft.still.since > _STALE_S)):
        if not track.truth.time:
            track.misfit_m = kinematics.least_frozen_error_m(aircraft.still)
        standing.convict(track, Reason.FROZEN.value, time, aircraft.still.since)
    elif track.in_spot and seen_m > _CONFIRMED_M:
        other = sky.tracks[slot, 1 - message.track]
        leapt = _has_leapt(track, time) and not _may_be_twin(aircraft, track, other, time)
        if _is_held_in_spot(track, leapt, time):
            track.misfit_m = max(track.misfit_m, track.leap_m)
            reason = Reason.JUMP_SPOT.value if leapt else Reason.SPOT.value
            standing.convict(track, reason, time, track.began)


@inner
def grounds(track: Track, warned: bool, heard_at: Range, time: float, zones: Array) -> int:
    """What else is against the track, besides arrival times. `heard_at` is one of its hearers."""
    if warned:
        return Grounds.INCIDENT.value
    if _has_leapt(track, time):
        return Grounds.LEAP.value
    near_victims = _is_in(zones, ZoneKind.AREA.value, (heard_at.x, heard_at.y, heard_at.z), time)
    odd = track.in_spot or track.fingerprint.finding.doubt or standing.is_crawling(track)
    return Grounds.HINT.value if near_victims or odd else Grounds.NONE.value


@inner
def is_shared(aircraft: Aircraft, track: Track, other: Track, time: float) -> bool:
    """Whether the address has other claims at the same time as this track's."""
    meanwhile = other.corroborated and other.motion.time > max(track.began, track.misfit.since)
    return meanwhile or kinematics.is_shared(aircraft, time)


@inner
def is_excused(reason: int, aircraft: Aircraft, time: float) -> bool:
    """Slow feeds bend the times that growth is measured by, and their clocks are less watched."""
    slow = is_adrift(aircraft, time) and is_led_by_slow_feeds(aircraft, time)
    return slow and reason == Reason.GROWTH_FEW_CLOCKS.value


@inner
def _has_leapt(track: Track, time: float) -> bool:
    return bool(track.leap_m and not track.unsteady and time - track.began < _LEAP_TELLS_S)


@inner
def _may_be_twin(aircraft: Aircraft, track: Track, other: Track, time: float) -> bool:
    """A new track may be another aircraft's, until the one that it left falls silent."""
    return time - track.began < GLITCH_S or is_shared(aircraft, track, other, time)


@inner
def _is_in(zones: Array, kind: int, point: Point, time: float) -> bool:
    return zone_at(zones, kind, point, time) != NO_ZONE


@inner
def _is_held_in_spot(track: Track, leapt: bool, time: float) -> bool:
    """Honest aircraft cross a spot and land in it, so one more thing must be against the claim."""
    if standing.timing_resolution_km(track, time) < math.inf:
        return False
    unsure_m_s = 2.0 * math.sqrt(track.motion.speed_m2_s2)
    slow = motion.ground_speed_m_s(track.motion) + unsure_m_s < _SPOT_SPEED_M_S
    elsewhere = track.fingerprint.finding.strength > _HEARD_ELSEWHERE
    lingers = slow and track.alt_m > _SPOT_HEIGHT_M
    return bool(track.reason or leapt or elsewhere or lingers)


@inner
def _preview(sky: Sky, slot: int, judged: Message, count: int, tick: Tick, work: Work) -> float:
    """Weigh the open messages, and convict if they do. Returns the error that they rule out."""
    tracks, warned = sky.tracks[slot], sky.aircraft[slot].incident.began != 0
    track, time = tracks[judged.track], judged.claim.time
    work.trial[0] = track
    trial, claim, reason = work.trial[0], work.claims[0], Reason.NONE.value
    shared = is_shared(sky.aircraft[slot], track, tracks[1 - judged.track], time)
    for place in range(count):
        message = sky.messages[work.open[place]]
        if not message.corroborated or abs(message.claim.time - time) > _NEAR_S:
            continue
        if (shared and not message.placed) or not _read_claim(track, message, claim):
            continue
        heard = gather(message, sky.copies, work.heard)
        timed = ranges.load(work.ranges, work.heard, heard, tick.clocks, claim.time, tick.issued)
        against = grounds(trial, warned, work.ranges[0], claim.time, tick.zones)
        found = steady.weigh(trial, claim, message.body, work.ranges, timed, against, shared)
        reason = found or reason
    if trial.timing_against >= 1.0:
        track.timing_against = trial.timing_against
    if reason and not is_excused(reason, sky.aircraft[slot], time):
        track.truth, track.misfit_m = trial.truth, trial.misfit_m
        standing.convict(track, reason, time, trial.misfit.since or time)
    confirmed = not trial.misfit.since and trial.window.time > time - _FRESH_S
    return float(trial.timing_resolution_m) if confirmed else math.inf


@inner
def _read_claim(track: Track, message: Message, claim: Claim) -> bool:
    """Fill in the claim of a message that is on this track, or will be once it is placed."""
    time = message.claim.time
    if message.hurried or message.spread_s >= UNKNOWN_AGE_S:
        return False
    if message.track != NONE and message.generation != track.generation:
        return False
    if cpr.declared_error_m(message.body) > track.allowed_m + 1.0:
        return False
    claim.lat, claim.lon, point = tracking.decode_on(track, message.body)
    claim.time, claim.alt_m = time, track.alt_m
    claim.x, claim.y, claim.z = point
    reach_m = motion.reach_m(track.motion, time, message.spread_s)
    return message.track != NONE or motion.miss_m(track.motion, point, time) < reach_m
