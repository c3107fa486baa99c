"""How far a track's claim is from its aircraft, by the evidence that convicts it.

That is also the true position until `tracking` has one, and wherever there are no clocks.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING

from skywatch.base.geo import Point, distance_m, dot, east_north_up, minus, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Row, Rows
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging.timing import fix, height, mirror, window
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.sequencing.position import motion
from skywatch.core.engine.sequencing.position.motion import Motion
from skywatch.core.physics import HARDEST_TURN_M_S2

if TYPE_CHECKING:  # its records contain those of this folder
    from skywatch.core.engine.judging.records import Track


class Truth(Row):
    time: Float64  # 0 if the crowd has not placed the aircraft
    dx: Float64  # where it did, less where the aircraft claimed to be
    dy: Float64
    dz: Float64
    radius_m: Float64
    slide_m: Float32  # what that lacks if the altitude is false too
    parting_m_s: Float32
    left: Motion  # the believed track that its claims jumped from, if any
    left_radius_m: Float32
    unchecked_m: Float32  # how far out that track could have been, while the place rests on it


LINEAR_M = 3000.0
"""Up to this offset, the window's straight-line fit is exact enough."""

_AIRCRAFT_M_S = 300.0
_SIGMAS = 2.5  # in a 95% radius


@inner
def locate(
    track: Track, claim: Claim, place: Point, ranges: Rows[Range], count: int, height_m: float
) -> int:
    """Update the truth from ranges aimed at `place`. Returns how many agree on another place."""
    truth = track.truth
    point = (claim.x, claim.y, claim.z)
    guess = moved(point, (truth.dx, truth.dy, truth.dz), 1.0)
    least_m, shared_m = _least_errors_m(ranges, count)
    if track.timing_against < 1.0:  # the case rests on every receiver, and one may be mistimed
        repeated_m = min(track.misfit.wide_m[0], track.misfit.wide_m[1])
        track.misfit_m = 0.5 * repeated_m if repeated_m else track.misfit_m
    elif count > 2:
        track.misfit_m = shared_m
    found, radius_m, agreeing = fix.locate(ranges, count, guess, claim.alt_m, height_m)
    east_m, north_m, window_radius_m = window.offset(track.window)
    small = max(math.sqrt(east_m * east_m + north_m * north_m), least_m) < LINEAR_M
    backers, others = window.sides(track.window)
    # A claim that leapt far may pass near the second place that fits three hearers.
    may_be_second = track.leap_m > LINEAR_M and backers + others <= 3
    if small and window_radius_m < min(radius_m, LINEAR_M) and not may_be_second:
        east, north, _ = east_north_up(place)
        found, radius_m = moved(moved(place, east, east_m), north, north_m), window_radius_m
    if height.is_suspected(track, claim.time):
        radius_m += distance_m(found, place)
    if offer(track, claim, found, radius_m + doubt_m(track, place, found)):
        truth.slide_m = fix.slide_m(ranges, count, found, claim.alt_m, height_m)
    return agreeing


@inner
def doubt_m(track: Track, place: Point, found: Point) -> float:
    """What the radius needs besides, to hold the mirror image of a place that was `found`."""
    (east, north, _), offset = east_north_up(place), minus(found, place)
    return mirror.image_m(track.window.layout, dot(offset, east), dot(offset, north))


@inner
def offer(track: Track, claim: Claim, found: Point, radius_m: float) -> bool:
    """Take this place if it is sharper than what is known. Returns whether it is."""
    truth = track.truth
    sharper = radius_m < radius_at(truth, claim.time)
    if sharper:
        unsure_m_s = math.sqrt(track.motion.speed_m2_s2)
        truth.parting_m_s = _AIRCRAFT_M_S + motion.ground_speed_m_s(track.motion) + unsure_m_s
        truth.time, truth.radius_m, truth.slide_m = claim.time, radius_m, 0.0
        truth.dx, truth.dy, truth.dz = minus(found, (claim.x, claim.y, claim.z))
        truth.left_radius_m, truth.unchecked_m = max(truth.left_radius_m, truth.unchecked_m), 0.0
    return sharper


@inner
def place_at(truth: Truth, claim: Claim) -> tuple[Point, float]:
    """Where the aircraft was as it sent this claim, and the radius. The sharper way is taken."""
    radius_m = math.sqrt(square(radius_at(truth, claim.time), truth.slide_m))
    age_s, sigma_m2 = claim.time - truth.left.time, motion.prediction_m2(truth.left, claim.time)
    drift_m = _SIGMAS * math.sqrt(sigma_m2) + 0.5 * HARDEST_TURN_M_S2 * age_s * age_s
    flown_radius_m = truth.left_radius_m + drift_m
    if flown_radius_m < radius_m < math.inf:
        return motion.predict(truth.left, claim.time), flown_radius_m
    return (claim.x + truth.dx, claim.y + truth.dy, claim.z + truth.dz), radius_m


@inner
def radius_at(truth: Truth, time: float) -> float:
    """The truth is kept relative to the claim, and the aircraft may be flying the other way."""
    grown_m = float(truth.parting_m_s) * abs(time - truth.time)
    return float(truth.radius_m + grown_m) if truth.time else math.inf


@inner
def _least_errors_m(ranges: Rows[Range], count: int) -> tuple[float, float]:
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
