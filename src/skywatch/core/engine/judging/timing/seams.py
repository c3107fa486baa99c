"""Errors between clocks that each look right: those of whole groups, and those that were taught.

The calibrator publishes what each clock is tied to, and how its teachers were placed. What that
leaves open depends on the message that is being judged, so it is worked out here.
"""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing.doubts import LASTING, square
from skywatch.core.engine.judging.timing.ranges import Range, Sums, add, solve, swap, term
from skywatch.core.model.clocks import are_tied

_SEAM_M = 6000.0  # one sigma, between clocks that are joined only through others
_WELL_TAUGHT_M = 1500.0  # a smaller hidden offset is mostly the teachers' own honest errors
_WORSE_SHARE = 0.25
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
        taught_east, taught_north = (
            taught_east + clock.taught_east,
            taught_north + clock.taught_north,
        )
    hidden_m = math.sqrt(count / sharpness)
    bent_m, seen, taught = 0.5 * max(hidden_m - _WELL_TAUGHT_M, 0.0), 1e-15, 0.0
    by_east = by_north = (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)
    for entry in ranges[:count]:
        clock = entry.clock
        e, n = entry.east - east / count, entry.north - north / count
        te, tn = clock.taught_east - taught_east / count, clock.taught_north - taught_north / count
        seen, taught = seen + e * e + n * n, taught + te * te + tn * tn
        by_east = add(by_east, term(e, n, te, 1.0), 1.0)
        by_north = add(by_north, term(e, n, tn, 1.0), 1.0)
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
    a, b, _ = solve(by_east, _UNSEEN)
    c, d, _ = solve(by_north, _UNSEEN)
    return 0.5 * (math.sqrt(square(a + d, b - c)) + math.sqrt(square(a - d, b + c)))


@inner
def tied_first(ranges: Rows[Range], count: int) -> int:
    """Put the ranges that a seam may part from the others last. Counts the others."""
    tied = count
    for index in range(count - 1, -1, -1):
        if not _is_tied_to_most(ranges[index], ranges[:count]):
            tied -= 1
            swap(ranges, index, tied)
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
