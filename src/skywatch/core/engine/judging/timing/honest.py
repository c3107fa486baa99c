"""Where an honest aircraft can be, given its claim, and how well any of that fits arrival times.

An honest position is up to two seconds old when it is sent, so the aircraft is a little ahead of
it. That, the usual error of navigation, and any error that the type code declares make a disc.
A claim is in doubt only as far as the arrival times rule out the whole disc.
"""

from __future__ import annotations

import math
from typing import TYPE_CHECKING, TypeAlias

from skywatch.base.geo import Point, dot, east_north_up, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.copies import Claim
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.sequencing.position import cpr, motion

if TYPE_CHECKING:  # its records contain those of this folder
    from skywatch.core.engine.judging.records import Track


Disc: TypeAlias = tuple[float, float, float]
"""Its middle, east and north of the place that ranges are aimed at, and its radius. In metres."""

LATENCY_S = 0.3
"""An honest position is typically this old when it is sent."""
HONEST_M2 = 110.0**2
"""The variance of a typical honest claim: navigation error, and uncertain latency."""
LEAST_ERROR_M = 680.0
"""A smaller error is never called spoofing, however clearly it is seen."""
FREE_M2 = 3e4**2
"""A prior that leaves the offset free."""

_MIDDLE_S, _EITHER_WAY_S = 0.9, 0.9  # the honest range of latency, 0 to 1.8 s
_NAVIGATION_M = 150.0
_BEYOND_DECLARED_M = 400.0
_UNSURE_M = 50.0
"""However good the clocks, their teachers' errors and the drift itself have bent them a little."""
_NEWTON_STEPS, _EXACT_STEPS = 5, 4


@inner
def likeliest_place(track: Track, claim: Claim) -> Point:
    return moved((claim.x, claim.y, claim.z), motion.velocity(track.motion), LATENCY_S)


@inner
def disc_of(track: Track, place: Point) -> Disc:
    speed, ahead_s = motion.velocity(track.motion), _MIDDLE_S - LATENCY_S
    east, north, _ = east_north_up(place)
    fastest_m_s = math.sqrt(dot(speed, speed) + 2.0 * track.motion.speed_m2_s2)
    radius_m = _NAVIGATION_M + _EITHER_WAY_S * fastest_m_s + track.allowed_m
    return ahead_s * dot(speed, east), ahead_s * dot(speed, north), radius_m


@inner
def near_claim(track: Track, place: Point) -> Disc:
    """The places that are too near the claim for it to be called spoofing."""
    east_m_s, north_m_s = level_velocity(track, place)
    return -LATENCY_S * east_m_s, -LATENCY_S * north_m_s, least_error_m(track.allowed_m) + _UNSURE_M


@inner
def level_velocity(track: Track, place: Point) -> tuple[float, float]:
    """East and north."""
    speed, (east, north, _) = motion.velocity(track.motion), east_north_up(place)
    return dot(speed, east), dot(speed, north)


@inner
def aim_within(
    ranges: Rows[Range], count: int, place: Point, height_m: float, radius_m: float
) -> None:
    """After `aim`, draw the straight lines at the place within `radius_m` that fits best.

    Offsets are still from `place`. Lines drawn there fail once the error is as large as a range.
    """
    east, north, _ = east_north_up(place)
    for _ in range(_EXACT_STEPS):
        east_m, north_m, _ = best_in((0.0, 0.0, radius_m), rg.total(ranges, count)[0])
        rg.aim(ranges, count, moved(moved(place, east, east_m), north, north_m), height_m)
        for entry in ranges[:count]:
            entry.residual_m += entry.east * east_m + entry.north * north_m


@inner
def least_error_m(allowed_m: float) -> float:
    """The smallest error that is spoofing, in an aircraft that declares this much."""
    return max(LEAST_ERROR_M, allowed_m + _BEYOND_DECLARED_M)


@inner
def variance_m2(allowed_m: float) -> float:
    return HONEST_M2 + 0.25 * allowed_m * allowed_m


@inner
def height_error_m(body: int) -> float:
    """One sigma, widened since every message repeats the error.

    Pressure altitude is not height, the scale of GNSS heights is disputed, and some send neither.
    """
    return 900.0 if is_barometric(body) else 4000.0


@inner
def is_barometric(body: int) -> bool:
    return cpr.type_code(body) < 20 and not math.isnan(cpr.altitude_m(body))


@inner
def best_in(disc: Disc, sums: rg.Sums) -> tuple[float, float, float]:
    """The offset in the disc that fits best, east and north, and the chi-square that it leaves.

    Outside the disc, Newton's method finds the prior that pulls the best fit just to its edge.
    """
    ee, en, nn = sums[0], sums[1], sums[2]
    pull_east = sums[3] - ee * disc[0] - en * disc[1]
    pull_north = sums[4] - en * disc[0] - nn * disc[1]
    prior, east, north = 1.0 / FREE_M2, 0.0, 0.0
    for _ in range(_NEWTON_STEPS):
        a, c = ee + prior, nn + prior
        scale = 1.0 / (a * c - en * en)
        east = (c * pull_east - en * pull_north) * scale
        north = (a * pull_north - en * pull_east) * scale
        away_m2 = east * east + north * north
        if away_m2 <= disc[2] * disc[2]:
            break
        radii = math.sqrt(away_m2) / disc[2]
        give = (c * east * east - 2.0 * en * east * north + a * north * north) * scale
        prior += (radii - 1.0) * away_m2 / give
        east, north = east / radii, north / radii
    east, north = east + disc[0], north + disc[1]
    explained = east * (2.0 * sums[3] - ee * east - 2.0 * en * north)
    return east, north, sums[5] - explained - north * (2.0 * sums[4] - nn * north)
