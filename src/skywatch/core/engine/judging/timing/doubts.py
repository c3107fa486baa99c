"""Errors that clocks can have although aircraft vouch for them.

The calibrator publishes what its aircraft were placed to show. What they were not depends on the
aircraft that is being judged, so it is worked out here, for ranges that are already aimed.
"""

import math

from skywatch.base.exact import atan2_degrees
from skywatch.base.geo import EQUATOR_RADIUS_M
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing.ranges import Range, between_m2, swap, weakest
from skywatch.core.model.clocks import (
    BEARINGS,
    ECHO_M2,
    SECTORS,
    Proof,
    is_echoed,
    site_variance_m2,
)

_HALF_SECTOR = math.pi / SECTORS
_TOWN_M, _TOWN_SHARE = 30e3, 0.25  # the second of the distance between its furthest hearers
_USUALLY_SUNK_M, _SUNK_GAIN = 400.0, 2.0  # the estimate falls short, as misfits pass for noise
_FURTHEST_HORIZON_M, _MOST_DUCTED_M = 500e3, 250.0
_DOUBTED_M2 = 500.0**2  # the traffic so far would let such a site be a kilometre out
_HELD_M2 = 200.0**2  # in the direction that the traffic shows best
_PASSING_M = 20e3  # an aircraft that is nearer such a listing may be beyond the true site
LASTING = 2.0  # on a variance that every message repeats, as the window expects most to average


@inner
def allow_for_sites(ranges: Rows[Range], count: int) -> None:
    """Lower the weights of ranges whose sites could be wrong in this direction, or echo in it.

    Neighbours' sites and clocks are fitted to each other, so a town is one witness of their errors.
    """
    _count_towns(ranges[:count], _town_m2(ranges[:count]))
    for entry in ranges[:count]:
        clock, site_m2 = entry.clock, _site_m2(entry)
        line_m2 = clock.bias_m * clock.bias_m
        repeated_m2 = _echoes(entry.town, count) * (site_m2 + line_m2)
        echo_m2 = ECHO_M2 * is_echoed(clock, entry.east, entry.north)
        entry.weight = 1.0 / (1.0 / entry.weight + LASTING * (site_m2 + repeated_m2) + echo_m2)


@inner
def allow_for_ducts(ranges: Rows[Range], count: int) -> None:
    """Lower the weights of ranges beyond any horizon. A duct would lead them round the Earth."""
    for entry in ranges[:count]:
        if entry.distance_m > _FURTHEST_HORIZON_M:
            angle = entry.distance_m / EQUATOR_RADIUS_M
            longer_m = min(entry.distance_m * angle * angle / 24.0, _MOST_DUCTED_M)
            entry.weight = 1.0 / (1.0 / entry.weight + longer_m * longer_m)


@inner
def allow_for_heights(ranges: Rows[Range], count: int) -> None:
    """Lower the weights of ranges whose clocks took up an error of height at another steepness.

    It is one error that all of them share, so each bears it as often as there are ranges.
    """
    sunk_m = up = taught_up = 0.0
    for entry in ranges[:count]:
        sunk_m, up = sunk_m + entry.clock.sunk_m / count, up + entry.up / count
        taught_up += entry.clock.taught_up / count
    doubt_m = _SUNK_GAIN * max(abs(sunk_m) - _USUALLY_SUNK_M, 0.0)
    for entry in ranges[: count if doubt_m else 0]:
        steeper = entry.clock.taught_up - taught_up
        error_m = doubt_m * min(abs(steeper), abs(steeper - entry.up + up))
        entry.weight = 1.0 / (1.0 / entry.weight + LASTING * count * error_m * error_m)


@inner
def known_sites_first(ranges: Rows[Range], count: int, roughly: bool) -> int:
    """Put the ranges whose sites the survey doubts last. Counts the others.

    Such a site may be any distance out, for only its listing keeps its covariance small. Its clock
    takes up the error towards one aircraft, and a second leaves it anywhere along a curve. But
    a far site leaves that curve as they fly on, so one that keeps close to it is known `roughly`.
    """
    known = count
    for index in range(count - 1, -1, -1):
        site_m2, is_clear = ranges[index].clock.site_m2, ranges[index].distance_m > _PASSING_M
        is_held = weakest(site_m2[0], site_m2[1], site_m2[2]) < _HELD_M2
        if site_m2[0] + site_m2[2] > _DOUBTED_M2 and not (roughly and is_held and is_clear):
            known -= 1
            swap(ranges, index, known)
    return known


@inner
def are_proven(ranges: Rows[Range], count: int) -> bool:
    proven = True
    for entry in ranges[:count]:
        proven &= entry.clock.proof == Proof.PROVEN.value
    return proven


@inner
def least_tried(ranges: Rows[Range], count: int) -> float:
    """The furthest that any of these directions is from one that its clock was tried in."""
    most = 0.0
    for entry in ranges[:count]:
        most = max(most, _from_tried(entry.clock.untried, entry.east, entry.north))
    return most


@inner
def _town_m2(ranges: Rows[Range]) -> float:
    widest_m2, share = 1.0, _TOWN_SHARE * _TOWN_SHARE
    for index, entry in enumerate(ranges):
        for other in ranges[:index]:
            widest_m2 = max(widest_m2, between_m2(entry, other))
        if share * widest_m2 >= _TOWN_M * _TOWN_M:
            return _TOWN_M * _TOWN_M
    return share * widest_m2


@inner
def _count_towns(ranges: Rows[Range], town_m2: float) -> None:
    for index, entry in enumerate(ranges):
        town = 0.0
        for other in ranges[:index]:
            nearness = max(1.0 - between_m2(entry, other) / town_m2, 0.0)
            town, other.town = town + nearness, other.town + nearness
        entry.town = town + 1.0


@inner
def _echoes(town: float, count: int) -> float:
    """How many others repeat its error. That matters only against receivers out of town."""
    return (town - 1.0) * min(2.0 * (1.0 - town / count), 1.0)


@inner
def _site_m2(entry: Range) -> float:
    """Within two sigmas of a listed site, the true one may lie in any direction."""
    clock = entry.clock
    east, north = entry.east - clock.taught_east, entry.north - clock.taught_north
    level_m2 = float(clock.site_m2[0] + clock.site_m2[2])
    nearness = min(4.0 * level_m2 / (entry.distance_m * entry.distance_m), 1.0)
    turned_m2 = level_m2 * nearness * nearness
    return turned_m2 + site_variance_m2(clock.site_m2, east, north, entry.up - clock.taught_up)


@inner
def _from_tried(untried: int, east: float, north: float) -> float:
    """How far this direction is from the nearest sector that was tried, as unit vectors."""
    own = math.floor(atan2_degrees(east, north) * SECTORS / 360.0 + 0.5)
    for step in range(SECTORS):
        sector = (own + (step + 1) // 2 * (1 if step % 2 else -1)) % SECTORS
        if not untried >> sector & 1:
            apart = math.sqrt(square(east - BEARINGS[sector, 0], north - BEARINGS[sector, 1]))
            return max(apart - _HALF_SECTOR, 0.0) if step else 0.0
    return 1.0


@inner
def square(east: float, north: float) -> float:
    return east * east + north * north
