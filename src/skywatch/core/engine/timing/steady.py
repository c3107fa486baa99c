"""Timing evidence about a track that shows no jump: drag-off, freezes, spoofing from the start.

Bad clocks can look like a bad position for a moment, so a misfit must last before it convicts. And
a message counts towards that only if the clocks are above suspicion: either enough of them agree
on another place, or other aircraft have vouched for them since about when it was sent.
"""

import math

from skywatch.base.geo import Point, east_north_up, minus, moved
from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.position import cpr, motion
from skywatch.core.engine.timing import fix, window
from skywatch.core.engine.timing import ranges as rg

LATENCY_S = 0.3
"""An honest position is typically this old when it is sent."""

_CONVICTING_S = 5.0
_DISPUTE_S = 30.0
_WAVERING = 0.6  # a case that sinks only this far is kept, as thin coverage makes it waver
_FRESH_S = 2.0
_SURE_M = 450.0
_LINEAR_M = 3000.0  # up to this offset, the window's straight-line fit is exact enough


@inner
def height_error_m(body: int) -> float:
    """One sigma. Pressure altitude is not height, and the scale of GNSS heights is disputed."""
    barometric = cpr.type_code(body) < 20 and not math.isnan(cpr.altitude_m(body))
    return 350.0 if barometric else 3000.0


@inner
def is_wanted(track: Record, time: float) -> bool:
    """A track that is confirmed to a few hundred metres needs only every third message."""
    sure = (
        track.timing_against < 0.25 and track.timing_resolution_m + track.motion.strain_m < _SURE_M
    )
    return bool(not sure or time - track.window.time > 1.25)


@inner
def is_disputed(track: Record, time: float) -> bool:
    return bool(time - track.disputed < _DISPUTE_S)


@inner
def weigh(track: Record, message: Record, ranges: Array, count: int, warned: bool) -> bool:
    """Add a settled message to the track's timing evidence. Returns whether that convicts it.

    `warned` means that an incident is open, so a misfit needs no time to prove itself.
    """
    if count < 2:
        return False
    claim = message.claim
    height_m = height_error_m(message.body)
    place = moved((claim.x, claim.y, claim.z), motion.velocity(track.motion), LATENCY_S)
    rg.aim(ranges, count, place, height_m)
    count = rg.drop_outliers(ranges, count, window.HONEST_M2)
    step_s = min(claim.time - track.window.time, 1.0)
    window.absorb(track.window, ranges, count, claim.time)
    track.timing_against, track.timing_resolution_m = window.assess(track.window)
    if track.timing_against >= 1.0 or window.is_disputed(track.window):
        track.disputed = claim.time
    # A straight-line fit explains a gross misfit by a fraction of the error behind it.
    if is_disputed(track, claim.time) and track.timing_resolution_m > _LINEAR_M:
        track.timing_resolution_m = math.inf
    if track.timing_against < 1.0:
        if track.timing_against < _WAVERING:
            track.misfit_s = max(track.misfit_s - 2.0 * step_s, 0.0)
        return False
    sums = rg.total(ranges, count)[0]
    misfit = rg.solve(sums, window.HONEST_M2)[2] - sums[6]
    vouched = _vouched_misfit(ranges, count, claim.time)
    agreeing = _locate(track, claim, place, ranges, count, height_m)
    if misfit < 2.0:
        if count > 3:  # fewer often cannot see an error that is there
            track.misfit_s = max(track.misfit_s - step_s, 0.0)
        return False
    if agreeing < 5 and not vouched and not warned:
        return False
    track.misfit_s = min(track.misfit_s + step_s * (2.0 if agreeing >= 5 else 1.0), _CONVICTING_S)
    return bool(warned or track.misfit_s >= _CONVICTING_S)


@inner
def _vouched_misfit(ranges: Array, count: int, time: float) -> bool:
    """Whether freshly vouched clocks contradict the claim, even without the worst of them."""
    fresh = 0
    for index in range(count):
        if ranges[index].vouched > time - _FRESH_S:
            rg.swap(ranges, index, fresh)
            fresh += 1
    if fresh < 3:
        return False
    sums, centre = rg.total(ranges, fresh)
    gain = rg.worst_range(ranges, fresh, sums, centre, window.HONEST_M2)[1]
    return rg.solve(sums, window.HONEST_M2)[2] - gain > sums[6]


@inner
def _locate(
    track: Record, claim: Record, place: Point, ranges: Array, count: int, height_m: float
) -> int:
    """Update where the aircraft really is. Returns how many of these ranges agree on a place."""
    truth = track.truth
    point = (claim.x, claim.y, claim.z)
    guess = moved(point, (truth.dx, truth.dy, truth.dz), 1.0)
    least_m, shared_m = _least_errors_m(ranges, count)
    if count > 2:
        track.misfit_m = shared_m
    found, radius_m, agreeing = fix.locate(ranges, count, guess, claim.alt_m, height_m)
    east_m, north_m, window_radius_m = window.offset(track.window)
    small = max(math.sqrt(east_m * east_m + north_m * north_m), least_m) < _LINEAR_M
    if small and window_radius_m < min(radius_m, _LINEAR_M):
        east, north, _ = east_north_up(place)
        found, radius_m = moved(moved(place, east, east_m), north, north_m), window_radius_m
    if radius_m < radius_at(truth, claim.time):
        note_truth(truth, claim, found, radius_m)
    return agreeing


@inner
def _least_errors_m(ranges: Array, count: int) -> tuple[float, float]:
    """The least error that explains the ranges, and the same without the most extreme of them.

    Two ranges differ by at most twice the error.
    """
    top = next_top = -math.inf
    bottom = next_bottom = math.inf
    for index in range(count):
        residual_m = ranges[index].residual_m
        top, next_top = max(top, residual_m), max(next_top, min(top, residual_m))
        bottom, next_bottom = min(bottom, residual_m), min(next_bottom, max(bottom, residual_m))
    return 0.5 * (top - bottom), 0.5 * min(top - next_bottom, next_top - bottom)


@inner
def note_truth(truth: Record, claim: Record, found: Point, radius_m: float) -> None:
    truth.time, truth.radius_m = claim.time, radius_m
    truth.dx, truth.dy, truth.dz = minus(found, (claim.x, claim.y, claim.z))


@inner
def radius_at(truth: Record, time: float) -> float:
    """The truth is kept relative to the claim, and the two may part at an aircraft's speed."""
    return float(truth.radius_m + 300.0 * abs(time - truth.time)) if truth.time else math.inf
