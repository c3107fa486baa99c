"""What a track's evidence, taken together, says of its latest claim.

| verdict               | when |
| --------------------- | ---- |
| insufficient_coverage | the message is undecoded or has one witness, or neither row below holds |
| clean                 | evidence rules out 50 km, or what `clearing` asks during an incident |
| suspect               | evidence convicted the track within 30 s, and nothing has cleared it |

A leap of which either side may be false has one suspect verdict, which tells operators of it.
"""

import math

from skywatch.base.geo import dot, moved, to_lat_lon, to_point
from skywatch.base.jit import inner
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging import clearing
from skywatch.core.engine.judging.distances import surface_m
from skywatch.core.engine.judging.fingerprint.evidence import inherit as inherit_fingerprint
from skywatch.core.engine.judging.fingerprint.evidence import (
    resolution_km as fingerprint_resolution_km,
)
from skywatch.core.engine.judging.reasons import Reason, confirms, is_of_height, outranks
from skywatch.core.engine.judging.records import Incident, Track
from skywatch.core.engine.judging.timing import height, honest, misfit, steady, window
from skywatch.core.engine.judging.timing.truth import place_at, radius_at
from skywatch.core.engine.outcome import COARSEST_CLEAN_KM, Verdict
from skywatch.core.engine.sequencing.position import motion
from skywatch.core.engine.sequencing.records import is_convicted
from skywatch.core.physics import FASTEST_M_S

_BELIEVED_KM = 100.0  # a track that is right to this may teach, though it is not called clean
_TIMING_LASTS_S = 10.0
_UNSEEN_DRAG_M_S = 40.0
_FLYING_M_S, _AIRLINER_M_S, _HOVER_HEIGHT_M = 100.0, 250.0, 3000.0
_STRAIN_GAIN = 4.0  # a freeze first looks like a turn, and is up to this many `strain_m` out
_TRUTH_LASTS_S = 60.0
_CRAWL_M_S, _CRUISE_HEIGHT_M = 45.0, 6000.0


@inner
def judge(track: Track, incident: Incident, time: float) -> tuple[int, float]:
    """The verdict on a corroborated message of this track, and its resolution if clean."""
    resolution = resolution_km(track, time)
    since_s = time - track.convicted
    needed_km = _BELIEVED_KM
    if incident.began:
        needed_km = min(clearing.needed_km(track, incident), needed_km) * (not is_misfit(track))
    if incident.began and is_of_height(incident.reason):
        needed_km *= time - track.height.confirmed < _TIMING_LASTS_S
    if track.torn or height.has_stepped(track, time):
        needed_km = 0.0
    if resolution <= needed_km and since_s > 2.0 * window.MEMORY_S:
        track.clean_since, track.convicted, track.reason = track.clean_since or time, 0.0, 0
        track.leap_m = 0.0
        if resolution > COARSEST_CLEAN_KM:
            return Verdict.INSUFFICIENT_COVERAGE.value, math.nan
        return Verdict.CLEAN.value, resolution
    track.clean_since = 0.0
    is_told = track.reason == Reason.LEAP.value and incident.spoofed_until >= track.began
    if is_convicted(track, time) and not is_told:
        return Verdict.SUSPECT.value, math.nan
    return Verdict.INSUFFICIENT_COVERAGE.value, math.nan


@inner
def resolution_km(track: Track, time: float) -> float:
    """The error that the evidence rules out. Infinite if it rules out none, or has doubts."""
    by_timing = timing_resolution_km(track, time)
    if by_timing < math.inf:
        return by_timing
    if track.in_spot or is_crawling(track) or steady.is_disputed(track, time):
        return math.inf
    if motion.ground_speed_m_s(track.motion) > FASTEST_M_S:
        return math.inf  # it could be dragged far between two tallies
    if track.reason and (track.reason != Reason.FINGERPRINT.value or is_convicted(track, time)):
        return math.inf  # coarse evidence cannot overturn fine
    return fingerprint_resolution_km(track.fingerprint, time)


@inner
def timing_resolution_km(track: Track, time: float) -> float:
    age_s = max(time - track.window.time, 0.0)
    if age_s > _TIMING_LASTS_S or track.timing_against >= 1.0:
        return math.inf
    seen_m = track.timing_resolution_m + _STRAIN_GAIN * track.motion.strain_m
    if track.allowed_m:  # a smaller error would not have been held against it
        seen_m = max(seen_m, honest.least_error_m(track.allowed_m))
    unseen_s = age_s + max(track.window.lag_s, window.MEMORY_S)
    resolution = 1e-3 * (seen_m + _unseen_drag_m_s(track) * unseen_s)
    return float(resolution) if resolution < clearing.COARSEST_TIMING_KM else math.inf


@inner
def _unseen_drag_m_s(track: Track) -> float:
    """How fast its error could be growing. A claim that stands still may have been left behind."""
    stillness = 1.0 - motion.ground_speed_m_s(track.motion) / _FLYING_M_S
    left_m_s = _AIRLINER_M_S * stillness * (track.alt_m > _HOVER_HEIGHT_M)
    return max(_UNSEEN_DRAG_M_S, motion.swerve_m_s(track.motion), left_m_s)


@inner
def is_crawling(track: Track) -> bool:
    """Too slow for its height, as spoofed tracks often are. A balloon is too, so it is no proof."""
    speed = motion.velocity(track.motion)
    slow = dot(speed, speed) < _CRAWL_M_S * _CRAWL_M_S
    return slow and track.messages > 8 and track.alt_m > _CRUISE_HEIGHT_M


@inner
def is_doubted(track: Track, time: float) -> bool:
    """Whether learning should keep away from a track that has no incident."""
    if track.allowed_m:
        return True
    if timing_resolution_km(track, time) < math.inf:
        return False
    unproven = (track.jumped or track.leap_m) and not track.clean_since
    return unproven or is_questioned(track, time)


@inner
def is_questioned(track: Track, time: float) -> bool:
    """Whether any evidence is against the claim, however short of convicting it."""
    disputed = time - track.disputed < _TIMING_LASTS_S
    return disputed or track.in_spot or track.fingerprint.finding.doubt or is_crawling(track)


@inner
def is_misfit(track: Track) -> bool:
    """Whether arrival times keep contradicting it, perhaps by too little to open an incident."""
    return misfit.has_lasted(track.misfit, False)


@inner
def is_unlocated(track: Track, time: float) -> bool:
    """Whether it is known to be far from its claim, and only the fingerprint can say where."""
    far = track.in_spot or track.misfit_m > 1e3 * clearing.COARSEST_TIMING_KM
    return far and is_convicted(track, time) and radius_at(track.truth, time) > 1e4


@inner
def is_proved_false(track: Track, time: float) -> bool:
    """Whether it is convicted on evidence that needs no more."""
    return is_convicted(track, time) and confirms(track.reason)


@inner
def convict(track: Track, reason: int, time: float, onset: float) -> None:
    if not is_convicted(track, time):
        track.reason, track.onset = reason, onset
    elif outranks(reason, track.reason):
        track.reason = reason
    track.convicted, track.clean_since = max(track.convicted, time), 0.0


@inner
def truth(track: Track, claim: Claim) -> tuple[float, float, float, float]:
    """A suspect's true latitude, longitude and radius in km (NaN if unknown), and its offset."""
    found, finding, point = track.truth, track.fingerprint.finding, (claim.x, claim.y, claim.z)
    place, radius_m = place_at(found, claim)
    radius_km = 1e-3 * radius_m
    far = finding.suspect or is_unlocated(track, claim.time)  # or it is located only as a rival
    coarse_km = finding.radius_km if far and finding.radius_km > 0 else math.nan
    if claim.time - found.time < _TRUTH_LASTS_S and not coarse_km < radius_km:
        lat, lon = to_lat_lon(place)
        offset_m = surface_m(point, moved(point, (found.dx, found.dy, found.dz), 1.0))
        misfit_m = track.misfit_m
        if not is_of_height(track.reason):  # beyond the place found, it is a clock's fault
            misfit_m = min(misfit_m, offset_m + found.radius_m)
        radius_km = max(radius_km, 1e-3 * found.unchecked_m)
        return lat, lon, radius_km, 1e-3 * max(offset_m - found.radius_m, misfit_m)
    if math.isnan(coarse_km):
        coarse = track.reason == Reason.FINGERPRINT.value
        return math.nan, math.nan, math.nan, _BELIEVED_KM if coarse else 1e-3 * track.misfit_m
    heard = to_point(finding.true_lat, finding.true_lon, claim.alt_m)
    apart_km = 1e-3 * surface_m(heard, point)
    least_km = 0.5 * apart_km if finding.suspect else min(1e-3 * track.misfit_m, apart_km)
    return finding.true_lat, finding.true_lon, coarse_km, max(apart_km - coarse_km, least_km)


@inner
def inherit(track: Track, old: Track) -> None:
    """Over a short gap an error can grow or shrink, but not by the 100 km of a fingerprint."""
    track.reason, track.reckoning, track.altitude = old.reason, old.reckoning, old.altitude
    track.disputed = old.disputed + track.began - old.motion.time  # a gap settles nothing
    inherit_fingerprint(track.fingerprint, old.fingerprint)
