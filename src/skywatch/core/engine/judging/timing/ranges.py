"""One message's arrival times as ranges, and how well a place explains them.

A range is a copy's arrival time times the speed of light: the distance flown, plus one unknown
that all copies share (when the message was sent). The error of the height is shared too, so it is
a second unknown, with a prior. Fits are linear in a small horizontal offset from the place
tested. They are kept as `Sums`, which add up over messages and from which any one receiver can
be taken out exactly.
"""

import math
from typing import Annotated, Protocol, TypeAlias

from skywatch.base.cache import prefetch
from skywatch.base.geo import EQUATOR_RADIUS_M, Point, dot, east_north_up, minus, moved
from skywatch.base.jit import Array, Record, inner
from skywatch.base.rows import Float64, Int64, Row, Rows, dtype_of
from skywatch.core.engine.copies import Copy
from skywatch.core.model.clocks import (
    CLOCK,
    arrival_m,
    clock_in,
    is_spent,
    region_of,
    untie,
    variance_m2,
)

MAX_RANGES = 16
"""More copies than this add cost but hardly any accuracy."""
HIGHEST_M = 18_000.0
"""Hardly anything flies higher."""
USUAL_CEILING_M = 12_500.0
LASTING_SHARE = 0.35
"""The part of a range's error variance that averaging cannot remove."""


class Range(Row):
    x: Float64
    y: Float64
    z: Float64
    range_m: Float64
    variance_m2: Float64
    east: Float64  # by `aim`
    north: Float64
    up: Float64
    distance_m: Float64
    residual_m: Float64
    weight: Float64
    tilt_m: Float64  # what one sigma of height adds to it
    rival_chi2: Float64  # left by another place, without this range
    town: Float64  # how many of the ranges are from near its site, itself included
    nearest_m2: Float64  # for `seams` to work in
    receiver: Int64
    clock: Annotated[Record, CLOCK]


RANGE = dtype_of(Range)


class Aimed(Protocol):
    """What a fit needs of a range."""

    east: float
    north: float
    tilt_m: float
    residual_m: float
    weight: float


Sums: TypeAlias = tuple[float, float, float, float, float, float, float]
"""Information (east-east, east-north, north-north), pull (east, north), chi-square, freedom."""

Centre: TypeAlias = tuple[float, float, float, float, float, float, float, float, float]
"""Total weight, and the weighted means of east, north, residual and tilt. Then the precision of
the height, and the slopes of east, north and residual against tilt."""

_CLOCK_BYTES = CLOCK.itemsize
_FIRST_FETCHED = MAX_RANGES + 4  # or two thirds, by when the vote on islands is mostly won
_FLOOR_M2 = 20.0**2  # refraction and multipath, which no calibration removes
_DRIFT_SHARE = 0.03  # over a few seconds
_OUTLIER_CHI2 = 30.0
_SQUASH = 1.00673949674  # equatorial over polar radius, squared
_KNOWN_HEIGHT_M = 1000.0
_HOLDS_BEFORE_S = 10.0  # an earlier copy may be from before a step that the clock has got over
_WATCHED_S = 40.0
"""Longer after it was vouched for, a clock may have stepped, or strayed with its neighbours."""
_ENOUGH_WATCHED = 4  # they place an aircraft by themselves, and coarse ranges would add only risk
_STEP_SIGMAS = 4.0
_OTHER_SENDING_M = 1e7  # beyond any baseline, and far short of the least time between messages


@inner
def load(
    ranges: Rows[Range], copies: Rows[Copy], count: int, clocks: Array, time: float, issued: float
) -> int:
    """Fill `ranges` from the copies whose clocks are on the commonest island.

    `issued` is the wall clock. A shard that lags has a model from after the time that it is at.
    """
    for index in range(min(count, max(2 * count // 3, _FIRST_FETCHED))):
        prefetch(clocks[copies[index].receiver], 0, _CLOCK_BYTES)
    loaded = _load_island(ranges, copies[:count], clocks, time, issued, _WATCHED_S)
    if loaded < min(count, _ENOUGH_WATCHED):
        loaded = _load_island(ranges, copies[:count], clocks, time, issued, math.inf)
        loaded = _doubt_unwatched(ranges, loaded, time)
    return loaded


@inner
def _load_island(
    ranges: Rows[Range],
    copies: Rows[Copy],
    clocks: Array,
    time: float,
    issued: float,
    within_s: float,
) -> int:
    """As `load`, from the clocks that were vouched for `within_s` before the message."""
    island = lead = 0
    for place, copy in enumerate(copies):  # Boyer and Moore's majority vote
        if lead >= len(copies) - place:
            break
        clock = clocks[copy.receiver]
        if _can_time(clock, copy, time, issued, within_s):
            island = island if lead else clock.island
            lead += 1 if clock.island == island else -1
    loaded, origin_m, apart = 0, 0.0, False
    for copy in copies[: len(copies) if island else 0]:
        clock = clock_in(clocks, copy.receiver, region_of(island))
        if loaded == MAX_RANGES:
            break
        if clock.island != island or not _can_time(clock, copy, time, issued, within_s):
            continue
        range_m = arrival_m(clock, copy.reading_s)
        origin_m = origin_m if loaded else range_m
        entry = ranges[loaded]
        entry.x, entry.y, entry.z, entry.range_m = clock.x, clock.y, clock.z, range_m - origin_m
        entry.variance_m2 = variance_m2(clock, time) + _FLOOR_M2
        entry.clock, entry.receiver = clock, copy.receiver
        loaded, apart = loaded + 1, apart or abs(entry.range_m) > _OTHER_SENDING_M
    return _keep_one_sending(ranges, loaded) if apart else loaded


@inner
def _keep_one_sending(ranges: Rows[Range], count: int) -> int:
    """The commonest. Feeds that are behind mix up the copies of repeated bytes."""
    most, middle_m = 0, 0.0
    for entry in ranges[:count]:
        near = 0
        for other in ranges[:count]:
            near += abs(entry.range_m - other.range_m) < _OTHER_SENDING_M
        if near > most:
            most, middle_m = near, entry.range_m
    for index in range(count - 1, -1, -1):
        ranges[index].range_m -= middle_m
        if abs(ranges[index].range_m) >= _OTHER_SENDING_M:
            count -= 1
            swap(ranges, index, count)
    return count


@inner
def _can_time(clock: Record, copy: Copy, time: float, issued: float, within_s: float) -> bool:
    if not clock.island or math.isnan(copy.reading_s):
        return False
    age_s = time - min(clock.vouched, issued)
    return -_HOLDS_BEFORE_S < age_s < within_s and (age_s < _WATCHED_S or not is_spent(clock, time))


@inner
def _doubt_unwatched(ranges: Rows[Range], count: int, time: float) -> int:
    """Untie the clocks that nobody has watched lately, and drop those that must have stepped."""
    for index in range(count - 1, -1, -1):
        entry = ranges[index]
        if time - entry.clock.vouched > _WATCHED_S:
            untie(entry.clock)
            if _has_stepped(entry, ranges[:count]):
                count -= 1
                swap(ranges, index, count)
    return count


@inner
def _has_stepped(entry: Range, ranges: Rows[Range]) -> bool:
    """Whether it is further from half of the ranges than any place could explain."""
    impossible = 0
    for other in ranges:
        beyond_m = abs(entry.range_m - other.range_m) - math.sqrt(between_m2(entry, other))
        impossible += beyond_m > _STEP_SIGMAS * math.sqrt(entry.variance_m2 + other.variance_m2)
    return 2 * impossible >= len(ranges)


@inner
def aim(ranges: Rows[Range], count: int, place: Point, height_m: float) -> None:
    """Set each range's residual and direction for a place whose height is off by `height_m`."""
    east, north, up = east_north_up(place)
    for index in range(count):
        entry = ranges[index]
        sight = minus(place, (entry.x, entry.y, entry.z))
        distance_m = math.sqrt(dot(sight, sight)) + 1e-3
        per_m = 1.0 / distance_m
        entry.east, entry.north = dot(sight, east) * per_m, dot(sight, north) * per_m
        entry.distance_m, entry.residual_m = distance_m, entry.range_m - distance_m
        entry.up = dot(sight, up) * per_m
        entry.tilt_m, entry.weight = entry.up * height_m, 1.0 / entry.variance_m2


@inner
def aim_at_height(ranges: Rows[Range], count: int, place: Point, height_m: float) -> Point:
    """As `aim`, but a height too vague for a straight line is found first. Returns the place."""
    aim(ranges, count, place, height_m)
    if height_m > _KNOWN_HEIGHT_M:
        up = east_north_up(place)[2]
        for _ in range(3):
            alt_m, higher_m = altitude_m(place), height_m * total(ranges, count)[1][8]
            place = moved(place, up, min(max(alt_m + higher_m, 0.0), HIGHEST_M) - alt_m)
            aim(ranges, count, place, height_m)
    return place


@inner
def sums_at(
    ranges: Rows[Range], count: int, place: Point, height_m: float, unsure_m: float
) -> Sums:
    """Aim at the point over this place that is so high."""
    lifted = moved(place, east_north_up(place)[2], height_m - altitude_m(place))
    aim(ranges, count, lifted, unsure_m)
    return total(ranges, count)[0]


@inner
def altitude_m(point: Point) -> float:
    """Above the ellipsoid."""
    x, y, z = point
    ground = EQUATOR_RADIUS_M / math.sqrt(x * x + y * y + z * z * _SQUASH)
    return (1.0 - ground) * math.sqrt(dot(point, point))


@inner
def typical_m(ranges: Rows[Range], count: int) -> float:
    """The harmonic mean of the aimed distances. A straight line holds over a small part of it."""
    nearness = 0.0
    for entry in ranges[:count]:
        nearness += 1.0 / entry.distance_m
    return count / nearness


@inner
def unbent_m(seen_m: float, range_m: float) -> float:
    """The largest error that a straight-line fit could take for one of `seen_m`.

    Arrival times change ever less with distance, so even an endless error looks like `range_m`.
    """
    left = 1.0 - 2.0 * seen_m / range_m
    return seen_m / left if left > 0.0 else math.inf


@inner
def between_m2(one: Range, two: Range) -> float:
    line = minus((one.x, one.y, one.z), (two.x, two.y, two.z))
    return dot(line, line)


@inner
def apart_m2(a: Range, b: Range) -> float:
    """The variance of the difference between two aimed ranges."""
    tilt_m = a.tilt_m - b.tilt_m
    return 1.0 / a.weight + 1.0 / b.weight + tilt_m * tilt_m


@inner
def loosen(ranges: Rows[Range], count: int, offset_m: float) -> None:
    """After `aim`, allow for an offset this large: a straight line misses it, and it drifts."""
    drift_m = _DRIFT_SHARE * offset_m
    for entry in ranges[:count]:
        bend_m = offset_m * offset_m / (4.0 * (entry.distance_m + offset_m))
        entry.weight = 1.0 / (1.0 / entry.weight + bend_m * bend_m + drift_m * drift_m)


@inner
def total(ranges: Rows[Aimed], count: int) -> tuple[Sums, Centre]:
    weight = east = north = residual_m = tilt_m = 0.0
    for index in range(count):
        entry = ranges[index]
        weight += entry.weight
        east += entry.weight * entry.east
        north += entry.weight * entry.north
        residual_m += entry.weight * entry.residual_m
        tilt_m += entry.weight * entry.tilt_m
    east, north = east / weight, north / weight
    residual_m, tilt_m = residual_m / weight, tilt_m / weight
    sums, tt, et, nt, rt = (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0), 1.0, 0.0, 0.0, 0.0
    for index in range(count):
        entry = ranges[index]
        e, n, r = entry.east - east, entry.north - north, entry.residual_m - residual_m
        sums = add(sums, term(e, n, r, entry.weight), 1.0)
        pull = entry.weight * (entry.tilt_m - tilt_m)
        tt += pull * (entry.tilt_m - tilt_m)
        et, nt, rt = et + pull * e, nt + pull * n, rt + pull * r
    centre = weight, east, north, residual_m, tilt_m, tt, et / tt, nt / tt, rt / tt
    return add(sums, term(et, nt, rt, 1.0 / tt), -1.0), centre


@inner
def share(ranges: Rows[Range], index: int, centre: Centre) -> Sums:
    """What the total would lose without this range."""
    east, north, residual_m, weight = against_others(ranges, index, centre)
    return term(east, north, residual_m, weight)


@inner
def joint_share(ranges: Rows[Range], members: int, centre: Centre) -> Sums:
    """What the total would lose if these ranges, a bit for each, could all be out alike."""
    weight = east = north = residual_m = tilt_m = 0.0
    for index, entry in enumerate(ranges):
        e, n, r, _ = against_others(ranges, index, centre)
        w = entry.weight * (members >> index & 1)
        east, north, residual_m = east + w * e, north + w * n, residual_m + w * r
        weight, tilt_m = weight + w, tilt_m + w * (entry.tilt_m - centre[4])
    seen = weight - weight * weight / centre[0] - tilt_m * tilt_m / centre[5]
    return term(east, north, residual_m, 1.0 / seen)


@inner
def against_others(
    ranges: Rows[Range], index: int, centre: Centre
) -> tuple[float, float, float, float]:
    """Its direction and residual, less what all ranges share, and the weight that those have."""
    entry = ranges[index]
    tilt_m = entry.tilt_m - centre[4]
    return (
        entry.east - centre[1] - centre[6] * tilt_m,
        entry.north - centre[2] - centre[7] * tilt_m,
        entry.residual_m - centre[3] - centre[8] * tilt_m,
        1.0 / (1.0 / entry.weight - 1.0 / centre[0] - tilt_m * tilt_m / centre[5]),
    )


@inner
def add(a: Sums, b: Sums, times: float) -> Sums:
    return (
        a[0] + times * b[0],
        a[1] + times * b[1],
        a[2] + times * b[2],
        a[3] + times * b[3],
        a[4] + times * b[4],
        a[5] + times * b[5],
        a[6] + times * b[6],
    )


@inner
def solve(sums: Sums, prior_m2: float) -> tuple[float, float, float]:
    """The best offset east and north, given its prior variance, and the chi-square it leaves."""
    ee, en, nn = sums[0] + 1.0 / prior_m2, sums[1], sums[2] + 1.0 / prior_m2
    scale = 1.0 / (ee * nn - en * en)
    east, north = (nn * sums[3] - en * sums[4]) * scale, (ee * sums[4] - en * sums[3]) * scale
    return east, north, sums[5] - east * sums[3] - north * sums[4]


@inner
def blur_m2(sums: Sums) -> float:
    """The variance of the offset in the direction that the receivers see worst."""
    return 1.0 / weakest(sums[0], sums[1], sums[2])


@inner
def weakest(ee: float, en: float, nn: float) -> float:
    """The smaller eigenvalue of a symmetric matrix over east and north."""
    half = 0.5 * (ee - nn)
    return max(0.5 * (ee + nn) - math.sqrt(half * half + en * en), 1e-12)


@inner
def fits(sums: Sums, prior_m2: float) -> bool:
    return solve(sums, prior_m2)[2] < 8.0 + 3.0 * sums[6]


@inner
def drop_outliers(ranges: Rows[Range], count: int, prior_m2: float) -> int:
    """Set aside a minority of mistimed copies, but only if the rest then fit. Returns the rest.

    If they do not, the place may be what is wrong, and every copy stays.
    """
    kept = count
    while True:
        sums, centre = total(ranges, kept)
        if fits(sums, prior_m2):
            return kept
        worst, gain = worst_range(ranges, kept, sums, centre, prior_m2)
        if 2 * (kept - 1) <= count or gain < _OUTLIER_CHI2:
            return count
        kept -= 1
        swap(ranges, worst, kept)


@inner
def worst_range(
    ranges: Rows[Range], count: int, sums: Sums, centre: Centre, prior_m2: float
) -> tuple[int, float]:
    """The range whose removal helps the fit most, and by how much chi-square."""
    worst, least = 0, math.inf
    for index in range(count):
        chi2 = chi2_without(ranges, index, sums, centre, prior_m2)
        if chi2 < least:
            worst, least = index, chi2
    return worst, solve(sums, prior_m2)[2] - least


@inner
def chi2_without(
    ranges: Rows[Range], index: int, sums: Sums, centre: Centre, prior_m2: float
) -> float:
    return solve(add(sums, share(ranges, index, centre), -1.0), prior_m2)[2]


@inner
def swap(ranges: Rows[Range], a: int, b: int) -> None:
    ranges[MAX_RANGES] = ranges[a]
    ranges[a] = ranges[b]
    ranges[b] = ranges[MAX_RANGES]


@inner
def term(east: float, north: float, residual_m: float, weight: float) -> Sums:
    return (
        weight * east * east,
        weight * east * north,
        weight * north * north,
        weight * east * residual_m,
        weight * north * residual_m,
        weight * residual_m * residual_m,
        1.0,
    )
