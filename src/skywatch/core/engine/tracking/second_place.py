"""The other place that gives three hearers the same arrival times.

The two meet where an aircraft crosses the line through two of its hearers, and then part again.
"""

import math

from skywatch.base.geo import EQUATOR_RADIUS_M, Point, distance_m, east_north_up, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing.ranges import Range

_CURVING_STEPS = 3


@inner
def other_than(place: Point, ranges: Rows[Range]) -> tuple[Point, float]:
    """For ranges aimed at `place`: the other place at its height, and how far off. May be endless.

    That place is further from each hearer by one length. Squared, those equations are linear but
    for one term that they share, so they give its direction, and that term then gives its distance.
    """
    a, b, c = _widest_three(ranges)
    east_b, north_b = b.east - a.east, b.north - a.north
    east_c, north_c = c.east - a.east, c.north - a.north
    area = east_b * north_c - east_c * north_b
    east = north = further = 0.0
    level2 = excess2 = 1.0
    for _ in range(_CURVING_STEPS):
        drop = level2 / (excess2 * EQUATOR_RADIUS_M)  # as the Earth curves away
        near_a = 1.0 / a.distance_m - drop * a.up
        near_b = 1.0 / b.distance_m - drop * b.up - near_a
        near_c = 1.0 / c.distance_m - drop * c.up - near_a
        east, north = near_c * north_b - near_b * north_c, east_c * near_b - east_b * near_c
        further = area * near_a + east * a.east + north * a.north
        level2 = east * east + north * north
        excess2 = level2 - further * further
    scale = 2.0 * area / excess2
    if not scale * further + min(a.distance_m, b.distance_m, c.distance_m) > 0.0:
        return place, math.inf
    apart_m, axes = abs(scale) * math.sqrt(level2), east_north_up(place)
    level = moved(moved(place, axes[0], scale * east), axes[1], scale * north)
    return moved(level, axes[2], -0.5 * apart_m * apart_m / EQUATOR_RADIUS_M), apart_m


@inner
def _widest_three(ranges: Rows[Range]) -> tuple[Range, Range, Range]:
    """Hearers that stand together count as one."""
    first = ranges[0]
    second = _furthest(ranges, first, first)
    return first, second, _furthest(ranges, first, second)


@inner
def _furthest(ranges: Rows[Range], one: Range, two: Range) -> Range:
    furthest, most_m = one, 0.0
    for entry in ranges:
        site = entry.x, entry.y, entry.z
        away_m = min(
            distance_m(site, (one.x, one.y, one.z)), distance_m(site, (two.x, two.y, two.z))
        )
        if away_m > most_m:
            furthest, most_m = entry, away_m
    return furthest
