"""Errors between clocks that each look right: those of whole groups, and those that were taught.

The calibrator publishes what each clock is tied to, and how its teachers were placed. What that
leaves open depends on the message that is being judged, so it is worked out here.
"""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import LASTING, square
from skywatch.core.engine.judging.timing.ranges import Range, Sums
from skywatch.core.model.clocks import are_tied

_SEAM_M = 6000.0  # one sigma, between clocks that are joined only through others
_WELL_TAUGHT_M = 1500.0  # a smaller hidden offset is mostly the teachers' own honest errors
_WORSE_SHARE = 0.25
_WIDE_GAP_M = 150e3  # nearer sites share most of their traffic
_UNSEEN = 1e8  # a prior, only for the direction that two ranges cannot see


@inner
def allow_for_clocks(ranges: Rows[Range], count: int) -> tuple[float, float]:
    """Lower the weights of aimed ranges whose clocks could be wrong against the others.

    Returns the error that they would miss, if the aircraft that taught the clocks all had it too:
    as a rule, and if it lay the worst way.
    """
    sharpness = east = north = taught_east = taught_north = 0.0
    for entry in ranges[:count]:
        clock = entry.clock
        sharpness += 1.0 / (clock.hidden_m * clock.hidden_m + 1.0)
        east, north = east + entry.east, north + entry.north
        taught_east += clock.taught_east
        taught_north += clock.taught_north
    hidden_m = math.sqrt(count / sharpness)
    bent_m, seen, taught = 0.5 * max(hidden_m - _WELL_TAUGHT_M, 0.0), 1e-15, 0.0
    by_east = by_north = (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)
    for entry in ranges[:count]:
        clock = entry.clock
        e, n = entry.east - east / count, entry.north - north / count
        te, tn = clock.taught_east - taught_east / count, clock.taught_north - taught_north / count
        seen, taught = seen + e * e + n * n, taught + te * te + tn * tn
        by_east = rg.add(by_east, rg.term(e, n, te, 1.0), 1.0)
        by_north = rg.add(by_north, rg.term(e, n, tn, 1.0), 1.0)
        # Away from the teachers, their offset no longer looks like any offset of this aircraft.
        doubt_m2 = bent_m * bent_m * min(square(te, tn), square(te - e, tn - n))
        # Better taught neighbours make `hidden_m` small, and do not straighten this clock.
        worse_m = max(min(clock.hidden_m, _SEAM_M) - max(hidden_m, _WELL_TAUGHT_M), 0.0)
        doubt_m2 += _WORSE_SHARE * _WORSE_SHARE * worse_m * worse_m
        if not _is_tied_to_most(entry, ranges[:count]):
            doubt_m2 += _SEAM_M * _SEAM_M
        entry.weight = 1.0 / (1.0 / entry.weight + LASTING * doubt_m2)
    usual, most = math.sqrt(taught / seen), _most_passed_on(by_east, by_north)
    return hidden_m * min(usual, 1.0), hidden_m * min(max(usual, most), 1.0)


@inner
def _most_passed_on(by_east: Sums, by_north: Sums) -> float:
    """The most that a metre of the teachers' offset moves this aircraft, whichever way it lies.

    The sums are of what a metre east and a metre north add to the clocks. A chain of receivers can
    pass on all of an offset across it, though hardly any along it.
    """
    a, b, _ = rg.solve(by_east, _UNSEEN)
    c, d, _ = rg.solve(by_north, _UNSEEN)
    return 0.5 * (math.sqrt(square(a + d, b - c)) + math.sqrt(square(a - d, b + c)))


@inner
def before_gap(ranges: Rows[Range]) -> int:
    """A bit for each range on one side of the widest gap between their sites. 0 if none is wide.

    The few aircraft that are heard across it fly close together, and they alone compare the two
    sides' clocks. So if they are dragged, the sides part, however well each is taught by others.
    """
    joined, side, widest_m2, latest = 0, 0, _WIDE_GAP_M * _WIDE_GAP_M, 0
    for entry in ranges:
        entry.nearest_m2 = math.inf
    for _ in range(len(ranges) - 1):  # Prim's spanning tree, whose longest edge this is
        joined, last, least_m2 = joined | 1 << latest, ranges[latest], math.inf
        for index, entry in enumerate(ranges):
            if not joined >> index & 1:
                entry.nearest_m2 = min(entry.nearest_m2, rg.between_m2(entry, last))
                if entry.nearest_m2 < least_m2:
                    latest, least_m2 = index, entry.nearest_m2
        if least_m2 > widest_m2:
            side, widest_m2 = joined, least_m2
    return side


@inner
def tied_first(ranges: Rows[Range], count: int) -> int:
    """Put the ranges that a seam may part from the others last. Counts the others."""
    tied = count
    for index in range(count - 1, -1, -1):
        if not _is_tied_to_most(ranges[index], ranges[:count]):
            tied -= 1
            rg.swap(ranges, index, tied)
    return tied


@inner
def _is_tied_to_most(entry: Range, ranges: Rows[Range]) -> bool:
    """Clocks that are each tied to most of the others are joined by no one receiver."""
    tied = 0
    for other in ranges:
        tied += other.receiver != entry.receiver and are_tied(entry.clock, other.clock)
        if 2 * tied >= len(ranges):
            return True
    return False
