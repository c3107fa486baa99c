"""Errors between clocks that each look right: those of whole groups, and those that were taught.

The calibrator publishes what each clock is tied to, and how its teachers were placed. What that
leaves open depends on the message that is being judged, so it is worked out here.
"""

import math

from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing.doubts import LASTING, square
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.model.clocks import are_tied

_SEAM_M = 6000.0  # one sigma, between clocks that are joined only through others
_WELL_TAUGHT_M = 1500.0  # a smaller hidden offset is mostly the teachers' own honest errors
_WORSE_SHARE = 0.25


@inner
def allow_for_clocks(ranges: Rows[Range], count: int) -> float:
    """Lower the weights of aimed ranges whose clocks could be wrong against the others.

    Returns the error that they would miss, if the aircraft that taught the clocks all had it too.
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
    joined = _joined(ranges[:count])
    for index, entry in enumerate(ranges[:count]):
        clock = entry.clock
        e, n = entry.east - east / count, entry.north - north / count
        te, tn = clock.taught_east - taught_east / count, clock.taught_north - taught_north / count
        seen, taught = seen + e * e + n * n, taught + te * te + tn * tn
        # Away from the teachers, their offset no longer looks like any offset of this aircraft.
        doubt_m2 = bent_m * bent_m * min(square(te, tn), square(te - e, tn - n))
        # Better taught neighbours make `hidden_m` small, and do not straighten this clock.
        worse_m = max(min(clock.hidden_m, _SEAM_M) - max(hidden_m, _WELL_TAUGHT_M), 0.0)
        doubt_m2 += _WORSE_SHARE * _WORSE_SHARE * worse_m * worse_m
        if not joined >> index & 1:
            doubt_m2 += _SEAM_M * _SEAM_M
        entry.weight = 1.0 / (1.0 / entry.weight + LASTING * doubt_m2)
    return hidden_m * math.sqrt(min(taught / seen, 1.0))


@inner
def _joined(ranges: Rows[Range]) -> int:
    """A bit for each clock of a group in which all are tied to most, so that no one joins them.

    The least tied are left out one by one, since a stranger that hears too unties nobody.
    """
    group = (1 << len(ranges)) - 1
    for size in range(len(ranges), 1, -1):
        loosest, fewest = -1, (size + 1) // 2
        for index in range(len(ranges)):
            ties = _ties(ranges, index, group, fewest) if group >> index & 1 else fewest
            if ties < fewest:
                loosest, fewest = index, ties
        if loosest < 0:
            return group
        group ^= 1 << loosest
    return 0


@inner
def _ties(ranges: Rows[Range], own: int, group: int, enough: int) -> int:
    """To how many others of the group a clock is tied, up to `enough`."""
    ties = 0
    for index, other in enumerate(ranges):
        if ties >= enough:
            break
        if index != own and group >> index & 1:
            ties += are_tied(ranges[own].clock, other.clock)
    return ties
