"""What a track's claims say against themselves, whoever heard them and whatever their clocks.

An aircraft cannot leap sideways or stop dead. It can also say that its position is poor, and is
then believed, up to the error that its type code declares.
"""

import math

from skywatch.base.geo import Point, dot, minus
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging import clearing
from skywatch.core.engine.judging.fingerprint import evidence as fingerprint
from skywatch.core.engine.judging.records import Aircraft, Still, Track
from skywatch.core.engine.judging.timing import height, honest, misfit, window
from skywatch.core.engine.sequencing.position import cpr, motion
from skywatch.core.engine.sequencing.position.motion import Motion
from skywatch.core.engine.sequencing.position.tracks import decode_on, is_confirmed, is_established
from skywatch.core.engine.sequencing.records import NONE, UNKNOWN_AGE_S, Message, Sharing
from skywatch.core.physics import HARDEST_TURN_M_S2

_LONGEST_GAP_S = 150.0  # of silence, across which a claim is compared with the track before it
_DECLARED_S = 8.0  # type codes flicker, and a navigator takes a moment to recover
_STEP_M = 1000.0  # a change of navigation source
_FASTEST_M_S = 400.0
_SLIP_S = 4.0  # how wrong a time can be when nothing shows that its feed has stalled
_LONGEST_STALL_S = 20.0
_STEADY_MESSAGES = 6
_CROWD_PACE_S, _CROWD_LASTS_S = 0.3, 2.5
_FULL_RUN, _HURRIED_COSTS = 16, 5
_GROSS_JUMP_M = 30_000.0
_CLIMB_M, _CLIMB_M_S = 150.0, 20.0

_SHARED_RETURNS, _RETURNS_FADE_S = 2.5, 20.0
_SHARED_S, _BESIDE_S = 600.0, 5.0
_TIMED_S, _FLICKER_S = 10.0, 3.0
_EXCUSED_GLITCHES, _GLITCHES_APART_S = 2, 4.5

_STILL_M = 30.0
_BRAKING_M_S2 = 5.0
_FLYING_M_S = 75.0  # faster than a helicopter, which can stop
_STEADY_M = 150.0
_STILL_S, _STILL_MESSAGES = 2.5, 4


@inner
def follow(aircraft: Aircraft, tracks: Rows[Track], message: Message) -> None:
    """Take in a placed message. Doing so again changes nothing."""
    time = message.claim.time
    if message.corroborated and time > aircraft.sharing.time:
        _note_returns(aircraft.sharing, tracks, message)
    if message.track == NONE:
        return
    track, other = tracks[message.track], tracks[1 - message.track]
    _note_declared(track, cpr.declared_error_m(message.body), time)
    if message.hurried or message.spread_s >= UNKNOWN_AGE_S:
        track.unsteady = track.messages
    if message.third != NONE and time > track.crowd_time:
        _note_crowd_pace(track, message)
    if track.messages == 1:
        _note_jump(track, other, message, aircraft.incident.began != 0)
    elif _was_glitch(aircraft, track, other, time) and other.corroborated:
        _note_glitch(track, other.motion.time)
    if is_shared(aircraft, time) or (track.leap_m and _was_beside(aircraft.sharing, track)):
        track.leap_m = track.reckoning.ended_m = 0.0
    if message.corroborated:
        height.note_claim(track, message.body, time)


@inner
def ends_glitch(aircraft: Aircraft, track: Track, other: Track, time: float) -> bool:
    """Whether the claims are back on this track from the other, which is then best forgotten.

    Otherwise the next jump would continue it, and be neither tested nor excused as a glitch. Where
    clocks time the aircraft, they have a moment to add up a spoof that flickers.
    """
    timed = time - track.window.time < _TIMED_S
    over = time - other.motion.time > _FLICKER_S * timed
    return over and _was_glitch(aircraft, track, other, time)


@inner
def is_flickering(track: Track, time: float) -> bool:
    """Whether claims leave the track so often that one more, now, is no lone bad fix."""
    return track.glitches >= _EXCUSED_GLITCHES and time - track.glitched < _GLITCHES_APART_S


@inner
def _note_glitch(track: Track, ended: float) -> None:
    if ended > track.glitched:
        running = track.glitches * (ended - track.glitched < _GLITCHES_APART_S)
        track.glitches, track.glitched = min(running + 1, _EXCUSED_GLITCHES), ended


@inner
def _was_glitch(aircraft: Aircraft, track: Track, other: Track, time: float) -> bool:
    unjudged = other.leap_m and not (other.reason or other.clean_since)
    return bool(unjudged and other.began > track.began and not _is_doubled(aircraft.sharing, time))


@inner
def is_shared(aircraft: Aircraft, time: float) -> bool:
    """Whether several aircraft use this address, so that a jump may be from one to another."""
    return time < aircraft.sharing.until


@inner
def note_beside(sharing: Sharing, message: Message) -> None:
    """It was outvoted, and the crowd's messages left no room for one transponder to send it."""
    if message.corroborated and message.fit == NONE:
        sharing.beside_body, sharing.beside_time = message.body, message.claim.time


@inner
def _was_beside(sharing: Sharing, track: Track) -> bool:
    """Whether a new track's place was claimed while the old one still was. It is then a twin's."""
    before_s = track.began - sharing.beside_time
    if track.messages > 1 or not 0.0 < before_s < _BESIDE_S:
        return False
    there = decode_on(track, sharing.beside_body)[2]
    return motion.miss_m(track.motion, there, track.began) < _FASTEST_M_S * (before_s + 1.0)


@inner
def is_steady(track: Track, messages: int) -> bool:
    """Whether this many of its latest messages came at a transponder's pace.

    A backlog that no clock dates puts old places at new times, and looks like a jump. One or two
    feeders cannot make a track seem so while a crowd hears it at the right pace.
    """
    crowded = track.crowd_run >= messages and track.motion.time < track.crowd_time + _CROWD_LASTS_S
    return crowded or track.messages >= track.unsteady + messages


@inner
def cosine_ahead(old: Track, new: Track) -> float:
    """It is 1 if the new track is straight ahead of the old one, and -1 if straight behind."""
    speed = motion.velocity(old.motion)
    step = new.motion.x - old.motion.x, new.motion.y - old.motion.y, new.motion.z - old.motion.z
    return dot(step, speed) / math.sqrt(dot(step, step) * dot(speed, speed) + 1.0)


@inner
def _note_crowd_pace(track: Track, message: Message) -> None:
    """A backlog hurries many messages. A feeder that guesses a frame's bytes can hurry one."""
    time = message.claim.time
    step = 1 if time - track.crowd_time > _CROWD_PACE_S else -_HURRIED_COSTS
    credit = min(max(track.crowd_run + step, 0), _FULL_RUN)
    track.crowd_run, track.crowd_time = credit * (message.spread_s < UNKNOWN_AGE_S), time


@inner
def _note_returns(sharing: Sharing, tracks: Rows[Track], message: Message) -> None:
    """After a glitch the claims return to their track once. Two aircraft take turns.

    So does a spoof that flickers, but at one height and one transponder's pace.
    """
    time, generation = message.claim.time, message.generation * (message.track != NONE)
    apart_s, alt_m = time - sharing.time, cpr.altitude_m(message.body)
    two_heights = abs(alt_m - sharing.alt_m) > _CLIMB_M + _CLIMB_M_S * apart_s
    if generation != sharing.generation and (apart_s < _CROWD_PACE_S or two_heights):
        sharing.doubled = time
    sharing.returns /= 1.0 + apart_s / _RETURNS_FADE_S
    if generation and generation != sharing.generation and tracks[message.track].messages > 2:
        sharing.returns += 1.0
        if sharing.returns > _SHARED_RETURNS and _is_doubled(sharing, time):
            sharing.until = time + _SHARED_S
    sharing.time, sharing.generation, sharing.alt_m = time, generation, alt_m


@inner
def _is_doubled(sharing: Sharing, time: float) -> bool:
    return time - sharing.doubled < _RETURNS_FADE_S


@inner
def _note_declared(track: Track, declared_m: float, time: float) -> None:
    if not declared_m and not track.allowed_m:
        return
    if declared_m >= track.allowed_m - 1.0:
        track.allowed_m, track.declared = declared_m, time
    elif time - track.declared > _DECLARED_S:
        track.allowed_m = declared_m
        window.forget(track.window)  # or the error that was allowed would now count
        misfit.end(track.misfit)


@inner
def _note_jump(track: Track, old: Track, message: Message, warned: bool) -> None:
    claim = message.claim
    point, gap_s = (claim.x, claim.y, claim.z), claim.time - old.motion.time
    if gap_s > _LONGEST_GAP_S:
        return
    brief = not is_established(old)
    if track.jumped and old.corroborated:
        track.fingerprint.rivals.unexplained |= brief or old.fingerprint.rivals.unexplained
    if brief:
        return
    if is_confirmed(old) and is_steady(old, _STEADY_MESSAGES) and is_steady(track, 1):
        excused_m = _STEP_M + old.allowed_m + track.allowed_m
        track.leap_m = max(_beyond_reach_m(old.motion, point, claim.time) - excused_m, 0.0)
    clearing.note_jump(track, old, point, claim.time, warned)
    gross = motion.miss_m(old.motion, point, claim.time) > _GROSS_JUMP_M
    if gross and (track.jumped or track.leap_m) and not warned:
        fingerprint.note_jump(track.fingerprint, point, motion.predict(old.motion, claim.time))


@inner
def _beyond_reach_m(old: Motion, point: Point, time: float) -> float:
    """How far the point is beyond any place that the aircraft could have reached."""
    gap_s, speed = abs(time - old.time), motion.velocity(old)
    ahead_s = dot(minus(point, motion.predict(old, time)), speed) / (dot(speed, speed) + 1.0)
    slip_s = min(max(ahead_s, -_SLIP_S - min(gap_s, _LONGEST_STALL_S)), _SLIP_S)
    unsure_m = 4.0 * (math.sqrt(motion.prediction_m2(old, time)) + old.strain_m)
    turned_m = unsure_m + 0.5 * HARDEST_TURN_M_S2 * gap_s * gap_s
    by_turning_m = motion.miss_m(old, point, time + slip_s) - turned_m
    by_speed_m = motion.miss_m(old, point, old.time) - _FASTEST_M_S * (gap_s + _SLIP_S)
    return max(by_turning_m, by_speed_m)


@inner
def flown_on_m(aircraft: Aircraft, track: Track, claim: Claim) -> float:
    """Take in a corroborated claim. If it has stopped dead, returns how far the aircraft flew on.

    This follows the address and not a track, since a freeze may or may not break the track.
    """
    still, point = aircraft.still, (claim.x, claim.y, claim.z)
    elapsed_s, last = claim.time - still.since, (still.x, still.y, still.z)
    own = track.generation == still.generation or _follows_on(aircraft, track, claim)
    still.generation, still.alt_m = track.generation, claim.alt_m
    if not still.since or motion.level_m(minus(point, last), point) > _STILL_M:
        speed_m_s = still.speed_m_s - _BRAKING_M_S2 * elapsed_s if own else 0.0
        if is_established(track) and is_steady(track, 8) and track.motion.strain_m < _STEADY_M:
            speed_m_s = max(speed_m_s, motion.ground_speed_m_s(track.motion))
        still.x, still.y, still.z = point
        still.since, still.speed_m_s, still.messages = claim.time, max(speed_m_s, 0.0), 1
        still.time = claim.time
        return 0.0
    still.messages += claim.time > still.time
    still.time, flown_m = claim.time, still.speed_m_s * elapsed_s
    stopped = still.speed_m_s > _FLYING_M_S and still.messages >= _STILL_MESSAGES
    far = elapsed_s > _STILL_S and flown_m > honest.least_error_m(track.allowed_m)
    return float(flown_m) if stopped and far else 0.0


@inner
def least_frozen_error_m(still: Still) -> float:
    """An aircraft that turns hard can fly on for ever, and get nowhere."""
    elapsed_s = still.time - still.since
    return max(still.speed_m_s - 0.5 * HARDEST_TURN_M_S2 * elapsed_s, 0.0) * elapsed_s


@inner
def is_level(climb_m: float, apart_s: float) -> bool:
    """Whether two claims are near enough in height to be one aircraft's."""
    return abs(climb_m) < _CLIMB_M + _CLIMB_M_S * apart_s


@inner
def _follows_on(aircraft: Aircraft, track: Track, claim: Claim) -> bool:
    """Whether the track took over from the one last heard, and is not another aircraft's."""
    still = aircraft.still
    after = track.began > still.time and not is_shared(aircraft, claim.time)
    return after and is_level(claim.alt_m - still.alt_m, claim.time - still.time)
