"""A message's first verdict, from its track's standing or, after a jump, from its own copies."""

import math

from skywatch.base.geo import to_lat_lon
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Copy
from skywatch.core.engine.judging import (
    examining,
    incidents,
    jumps,
    kinematics,
    sampling,
    standing,
    strays,
    verdicts,
)
from skywatch.core.engine.judging.clearing import COARSEST_TIMING_KM
from skywatch.core.engine.judging.context import Output, Tick, Work
from skywatch.core.engine.judging.distances import surface_m
from skywatch.core.engine.judging.reasons import Reason, outranks
from skywatch.core.engine.judging.records import Aircraft, Incident, Sky, Track
from skywatch.core.engine.judging.timing import honest, truth
from skywatch.core.engine.outcome import Verdict
from skywatch.core.engine.sequencing import ordering
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.engine.sequencing.position import tracks as tracking
from skywatch.core.engine.sequencing.records import NONE, Message, is_convicted

_JUMP_WAIT_S = 0.6  # for copies that could convict
_KEPT_S = 2.3  # so that the test has a jump's first four messages, however slow the feeds
_PROMPT_S = 4.0


@inner
def judge(
    sky: Sky, slot: int, index: int, count: int, tick: Tick, work: Work, out: Output
) -> float:
    """Issue a placed message's first verdict, or return a later time at which to try again."""
    aircraft, tracks, message = sky.aircraft[slot], sky.tracks[slot], sky.messages[index]
    time, warned = message.claim.time, aircraft.incident.began != 0
    kinematics.follow(aircraft, tracks, message)
    if message.track != NONE and message.corroborated:
        other = 1 - message.track
        if kinematics.ends_glitch(aircraft, tracks[message.track], tracks[other], time):
            tracks[other] = work.blank_track[0]
    old, reason, lasted = jumps.abandoned_track(tracks, message), Reason.NONE.value, False
    if old != NONE:
        message.kept_until = max(message.kept_until, message.arrived + _KEPT_S)
        if message.corroborated:
            reason, lasted = jumps.test(sky, slot, tracks[old], message, count, tick, work)
    if reason and message.track != NONE:
        _convict_jump(tracks[message.track], tracks[old], message, reason, warned)
    if message.track != NONE and message.corroborated:
        examining.examine(sky, slot, message, count, tick, work)
        lasted = lasted and not is_convicted(tracks[message.track], time)
    if lasted and not reason and not warned and tick.now < time + _JUMP_WAIT_S:
        return time + _JUMP_WAIT_S
    found = strays.weigh(aircraft, tracks, message, sky.copies, tick, work)
    if reason and message.track == NONE:
        found = _undecoded_jump(tracks[old], message, reason, warned)
    convicted = message.track != NONE and is_convicted(tracks[message.track], time)
    if found[0] and not convicted:
        _issue_trackless_suspect(aircraft, message, found, sky.copies, tick, out)
    else:
        issue(aircraft, tracks, message, sky.copies, tick, out)
    _sample_previous(sky, slot, count, tick, work, out)
    return 0.0


@inner
def retest_jump(
    sky: Sky, slot: int, message: Message, count: int, tick: Tick, work: Work, out: Output
) -> None:
    """Test a settling message again. Those since may show that its jump lasted, even if lone."""
    aircraft, tracks = sky.aircraft[slot], sky.tracks[slot]
    if message.track != tracking.track_of(tracks, message):
        return
    old = jumps.abandoned_track(tracks, message)
    if old == NONE:
        return
    reason = jumps.test(sky, slot, tracks[old], message, count, tick, work)[0]
    if reason and message.track != NONE:
        _convict_jump(tracks[message.track], tracks[old], message, reason, False)
    elif reason:
        found = _undecoded_jump(tracks[old], message, reason, False)
        _issue_trackless_suspect(aircraft, message, found, sky.copies, tick, out)


@inner
def _undecoded_jump(old: Track, message: Message, reason: int, warned: bool) -> strays.Finding:
    there, radius_m = jumps.expected(old, message)
    least_m = surface_m(there, tracking.decode_on(old, message.body)[2])
    there, radius_m = jumps.true_place(old, there, radius_m, message.claim.time, warned)
    radius_m = max(radius_m, jumps.unchecked_m(old, warned))
    return reason, there, radius_m if radius_m < math.inf else math.nan, least_m


@inner
def issue(
    aircraft: Aircraft,
    tracks: Rows[Track],
    message: Message,
    copies: Rows[Copy],
    tick: Tick,
    out: Output,
) -> None:
    """Issue a first verdict, or a revision if the result has changed."""
    which = tracking.track_of(tracks, message)
    track, time = tracks[max(which, 0)], message.claim.time
    kind, resolution_km = Verdict.INSUFFICIENT_COVERAGE.value, math.nan
    if which != NONE and message.corroborated:
        kind, resolution_km = standing.judge(track, aircraft.incident, time)
        if kind != Verdict.SUSPECT.value and is_convicted(track, time):
            aircraft.incident.spoofed_until = max(aircraft.incident.spoofed_until, time)
    if aircraft.incident.began and message.corroborated and cpr.has_position(message.body):
        _mind_clearing(aircraft.incident, track, which, kind)
    if message.judged and (kind == message.verdict or kind == Verdict.INSUFFICIENT_COVERAGE.value):
        return
    verdict, offset_km = verdicts.begin(message, copies, kind, resolution_km, out), 0.0
    if kind == Verdict.SUSPECT.value:
        lat, lon, verdict.true_radius_km, offset_km = standing.truth(track, message.claim)
        verdict.true_lat, verdict.true_lon = lat, lon
        aircraft.incident.onset = track.onset
    elif kind == Verdict.CLEAN.value and resolution_km < COARSEST_TIMING_KM:
        vertical_km = 1e-3 * track.vertical_resolution_m
        verdict.vertical_resolution_km = vertical_km if vertical_km < math.inf else math.nan
    if which != NONE:
        finding = track.fingerprint.finding
        verdict.witnesses = min(finding.witnesses, 255)
        verdict.unexpected = min(finding.unexpected, 255)
        verdict.missing = min(finding.missing, 255)
    if not message.judged:
        verdicts.route(aircraft, message, verdict, copies, tick.sites)
    verdicts.finish(aircraft, message, verdict, offset_km, track.reason, tick.issued, out)


@inner
def _mind_clearing(incident: Incident, track: Track, which: int, kind: int) -> None:
    """A claim off the clean track may be the spoof again, however briefly it shows."""
    if kind == Verdict.CLEAN.value:
        incident.clean_generation = track.generation
    elif (
        which == NONE or track.generation != incident.clean_generation or standing.is_misfit(track)
    ):
        incidents.interrupt(incident)


@inner
def _issue_trackless_suspect(
    aircraft: Aircraft,
    message: Message,
    found: strays.Finding,
    copies: Rows[Copy],
    tick: Tick,
    out: Output,
) -> None:
    """The claim is false wherever it decodes to, so the alert need not wait for a pair."""
    verdict = verdicts.begin(message, copies, Verdict.SUSPECT.value, math.nan, out)
    reason, there, radius_m, least_m = found
    if not math.isnan(radius_m):
        verdict.true_lat, verdict.true_lon = to_lat_lon(there)
        verdict.true_radius_km = 1e-3 * radius_m
    if not message.judged:
        verdicts.route(aircraft, message, verdict, copies, tick.sites)
    verdicts.finish(aircraft, message, verdict, 1e-3 * least_m, reason, tick.issued, out)


@inner
def _convict_jump(track: Track, old: Track, message: Message, reason: int, warned: bool) -> None:
    """A jump that nothing but its size convicts may as well be the end of an unseen spoof."""
    claim = message.claim
    if is_convicted(track, claim.time) and not outranks(reason, track.reason):
        return  # the same jump is no further evidence
    there, radius_m = jumps.expected(old, message)
    jump_m = surface_m(there, (claim.x, claim.y, claim.z))
    track.misfit_m = max(jump_m - radius_m, track.leap_m)
    if reason == Reason.JUMP.value and 1e3 * standing.resolution_km(old, old.motion.time) > jump_m:
        reason, radius_m = Reason.LEAP.value, radius_m + jump_m
    standing.convict(track, reason, claim.time, track.began)
    there, radius_m = jumps.true_place(old, there, radius_m, claim.time, warned)
    if radius_m < truth.radius_at(track.truth, claim.time):
        track.truth.unchecked_m = 0.0  # so that the same track, flown on, still competes
        truth.offer(track, claim, there, radius_m)
        track.truth.unchecked_m = jumps.unchecked_m(old, warned)
    if reason != Reason.LEAP.value and jumps.is_believed(old, warned) and not track.truth.left.time:
        track.truth.left, track.truth.left_radius_m = old.motion, radius_m
        track.truth.left.time -= honest.LATENCY_S


@inner
def _sample_previous(sky: Sky, slot: int, count: int, tick: Tick, work: Work, out: Output) -> None:
    """The message before the one just judged has most of its copies, and is still fresh."""
    aircraft, tracks = sky.aircraft[slot], sky.tracks[slot]
    for place in range(count - 1, -1, -1):
        message = sky.messages[work.open[place]]
        if message.judged and message.seq == aircraft.last_seq:
            which = tracking.track_of(tracks, message)
            age_s = tick.now - message.claim.time
            fresh = -ordering.AHEAD_S <= age_s < _PROMPT_S
            if which != NONE and fresh:
                sampling.send_prompt(sky, slot, message, which, tick, out)
            return
