"""Receivers whose arrival times disagree with a majority that confirms the claim.

Each message has its own few hearers, so receivers that forge or mistime together are now and then
the majority of one. A track therefore remembers who was overruled, and ignores them for a while.
"""

import math
from typing import Annotated

from skywatch.base.jit import inner
from skywatch.base.rows import Float64, Int32, Row, Rows
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.honest import FREE_M2, Disc
from skywatch.core.engine.judging.timing.misfit import GROSS_M
from skywatch.core.engine.judging.timing.ranges import Range

_REMEMBERED = 4
_IGNORED_S = 30.0
_CONFIRMING = 3
_SLACK_SIGMAS = 2.2  # of each of two ranges, which is about three of their difference
_CONFIRMED_M2 = 1500.0**2  # receivers that stand together agree with any claim


class Dissent(Row):
    until: Annotated[Rows[Float64], _REMEMBERED]
    receivers: Annotated[Rows[Int32], _REMEMBERED]


@inner
def screen(dissent: Dissent, ranges: Rows[Range], count: int, prior_m2: float, time: float) -> int:
    """Move the ranges that are to be believed to the front, and return how many they are."""
    sums = rg.total(ranges, count)[0]
    if rg.fits(sums, prior_m2):
        return count
    for index in range(count - 1, -1, -1):
        if _is_ignored(dissent, ranges[index].receiver, time):
            count -= 1
            rg.swap(ranges, index, count)
    if count < 3 or (count >= 5 and _agree_elsewhere(ranges, count)):
        return count
    kept = rg.drop_outliers(ranges, count, prior_m2)
    if kept == count:
        kept = _drop_furthest(ranges, count, prior_m2)
    if _CONFIRMING <= kept < count and rg.blur_m2(rg.total(ranges, kept)[0]) < _CONFIRMED_M2:
        for index in range(kept, count):
            _overrule(dissent, ranges[index].receiver, time)
    return kept


@inner
def _drop_furthest(ranges: Rows[Range], count: int, prior_m2: float) -> int:
    """Returns the size of a majority that fits without those furthest from the median, or `count`.

    Several wrong ranges can pull a fit so far that it blames the right ones. They move no median.
    """
    median_m, least_m = 0.0, math.inf
    for entry in ranges[:count]:
        total_m = 0.0
        for other in ranges[:count]:
            total_m += abs(other.residual_m - entry.residual_m)
        if total_m < least_m:
            median_m, least_m = entry.residual_m, total_m
    for kept in range(count - 1, max(count // 2, _CONFIRMING), -1):
        furthest, most = 0, 0.0
        for index, entry in enumerate(ranges[: kept + 1]):
            chi2 = entry.weight * (entry.residual_m - median_m) * (entry.residual_m - median_m)
            if chi2 > most:
                furthest, most = index, chi2
        rg.swap(ranges, furthest, kept)
        if rg.fits(rg.total(ranges, kept)[0], prior_m2):
            return kept
    return count


@inner
def backers(ranges: Rows[Range], count: int, radius_m: float) -> int:
    """Move the most ranges that agree on the claim to the front. Returns how many, if 2 or more."""
    best, most = 0, 0
    for index in range(count):
        agreeing = 0
        for other in range(count):
            agreeing += _agree(ranges[index], ranges[other], radius_m)
        if agreeing > most:
            best, most = index, agreeing
    rg.swap(ranges, 0, best)
    found = 1
    for index in range(1, count):
        if _agree(ranges[0], ranges[index], radius_m):
            rg.swap(ranges, index, found)
            found += 1
    return found if found > 1 else 0


@inner
def accusers(ranges: Rows[Range], disc: Disc) -> int:
    """The fewest ranges that must be wrong if the claim is right: the rest share one sending."""
    east = north = tilt_m = 0.0
    for entry in ranges:
        east, north, tilt_m = east + entry.east, north + entry.north, tilt_m + entry.tilt_m
    mean, most = (east / len(ranges), north / len(ranges), tilt_m / len(ranges)), 0
    for entry in ranges:
        sent_m, sharing = _sent_between_m(entry, mean, disc)[0], 0
        for other in ranges:
            first_m, last_m = _sent_between_m(other, mean, disc)
            sharing += first_m <= sent_m <= last_m
        most = max(most, sharing)
    return len(ranges) - most


@inner
def _sent_between_m(
    entry: Range, mean: tuple[float, float, float], disc: Disc
) -> tuple[float, float]:
    """When it was sent, if from within the disc. What moves all ranges alike is left out."""
    east, north, tilt_m = entry.east - mean[0], entry.north - mean[1], entry.tilt_m - mean[2]
    middle_m = entry.residual_m - east * disc[0] - north * disc[1]
    slack_m = _SLACK_SIGMAS * math.sqrt(1.0 / entry.weight + tilt_m * tilt_m)
    slack_m += disc[2] * math.sqrt(east * east + north * north)
    return middle_m - slack_m, middle_m + slack_m


@inner
def _agree(a: Range, b: Range, radius_m: float) -> bool:
    """Whether two ranges differ by no more than noise and an offset of `radius_m` would explain.

    A vague clock that is kilometres from the rest does not contradict them, but nor does it agree.
    """
    east, north, apart_m = a.east - b.east, a.north - b.north, a.residual_m - b.residual_m
    excused_m2, offset_m2 = min(9.0 * rg.apart_m2(a, b), GROSS_M * GROSS_M), radius_m * radius_m
    return apart_m * apart_m < excused_m2 + offset_m2 * (east * east + north * north)


@inner
def _agree_elsewhere(ranges: Rows[Range], count: int) -> bool:
    """If so, those who seem to dissent are only the best placed to see a small error."""
    sums = rg.total(ranges, count)[0]
    return rg.solve(sums, FREE_M2)[2] < 4.0 + 2.0 * (count - 3)


@inner
def _is_ignored(dissent: Dissent, receiver: int, time: float) -> bool:
    ignored = False
    for place in range(_REMEMBERED):
        ignored |= dissent.receivers[place] == receiver and time < dissent.until[place]
    return ignored


@inner
def _overrule(dissent: Dissent, receiver: int, time: float) -> None:
    oldest = 0
    for place in range(1, _REMEMBERED):
        if dissent.until[place] < dissent.until[oldest]:
            oldest = place
    dissent.receivers[oldest], dissent.until[oldest] = receiver, time + _IGNORED_S
