"""A first line for each of a party's clocks, good to about the error of its site.

The calibrator's own lines would not do, since a clock whose site is far out has none.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S, Point, distance_m
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.line import MAX_PEGS, PEG, fit_line
from skywatch.core.learning.clocks.sites.arrivals import Arrivals
from skywatch.core.learning.clocks.window import point_of

_FEWEST_PEGS: Final = 6
_ROUGHEST_M: Final = 30e3

LINE = np.dtype(
    [
        ("reading_s", "f8"),
        ("offset_m", "f8"),  # the party's time at that reading
        ("rate_m_s", "f8"),
        ("miss_m", "f8"),  # of a typical copy; infinite without a line
        ("ruler", "i8"),  # the member whose clock defines that time
        ("shared", "i8"),  # how many of its messages other members have timed
        ("refused", "i8"),  # how many that was when no line would fit
    ],
    align=True,
)
_SENDING = np.dtype([("sent_m", "f8"), ("miss_m", "f8")], align=True)


def first_lines(arrivals: Arrivals, places: Array, calibrated: Array) -> Array:
    """A LINE for each member. They grow outwards from the busiest `calibrated` clock."""
    count, messages = len(places), len(arrivals.messages)
    lines, sendings = np.zeros(count, LINE), np.zeros(messages, _SENDING)
    lines["miss_m"] = sendings["miss_m"] = np.inf
    lines["reading_s"][arrivals.member] = arrivals.reading_s
    readings_s = np.full((count, messages), np.nan)
    message = np.repeat(np.arange(messages), np.diff(arrivals.edges))
    readings_s[arrivals.member, message] = arrivals.reading_s
    rulers = np.lexsort((-np.bincount(arrivals.member, minlength=count), ~calibrated))
    pegs, work = np.zeros(MAX_PEGS, PEG), np.zeros(MAX_PEGS)
    _grow(lines, sendings, readings_s, arrivals.messages, places, rulers, pegs, work)
    return lines


@kernel
def _grow(
    lines: Array,
    sendings: Array,
    readings_s: Array,
    messages: Array,
    places: Array,
    rulers: Array,
    pegs: Array,
    work: Array,
) -> None:
    for ruler in rulers:
        if lines[ruler].miss_m < math.inf:
            continue
        for sending in sendings:
            sending.miss_m = math.inf
        for line in lines:
            line.shared = line.refused = 0
        lines[ruler].miss_m, member, followers = _ROUGHEST_M, ruler, 0
        while member >= 0:
            line, site = lines[member], (places[member, 0], places[member, 1], places[member, 2])
            if member != ruler:
                _fit(line, site, readings_s[member], sendings, messages, pegs, work)
                followers += line.miss_m < math.inf
                lines[ruler].miss_m = min(lines[ruler].miss_m, line.miss_m)
            if line.miss_m < math.inf:
                line.ruler = ruler
                _time_messages(lines, member, site, readings_s, sendings, messages)
            member = _best_placed(lines)
        if not followers:
            lines[ruler].miss_m = math.inf


@inner
def _best_placed(lines: Array) -> int:
    """The member to fit next, or -1. One that was refused waits for twice as many messages."""
    best, most = -1, _FEWEST_PEGS - 1
    for member, line in enumerate(lines):
        if line.miss_m == math.inf and line.shared > max(most, 2 * line.refused):
            best, most = member, line.shared
    return best


@inner
def _fit(
    line: Record,
    site: Point,
    readings_s: Array,
    sendings: Array,
    messages: Array,
    pegs: Array,
    work: Array,
) -> None:
    count = seen = 0
    for row, sending in enumerate(sendings):
        if sending.miss_m < math.inf and not math.isnan(readings_s[row]):
            seen += 1
            if count * line.shared < seen * len(pegs):  # too many are thinned evenly
                peg, count = pegs[count], count + 1
                peg.x, peg.y, peg.z = point_of(messages[row])
                peg.elapsed_s = readings_s[row] - line.reading_s
                peg.sent_m, peg.variance_m2 = sending.sent_m - peg.elapsed_s * LIGHT_M_S, 1.0
    found = fit_line(pegs[:count], site, 0.0, False, work)
    if found.noise_m2 < _ROUGHEST_M**2 and math.isfinite(found.offset_m + found.rate_m_s):
        line.offset_m, line.rate_m_s = found.offset_m, found.rate_m_s
        line.miss_m = math.sqrt(found.noise_m2)
    else:
        line.refused = line.shared


@inner
def _time_messages(
    lines: Array, member: int, site: Point, readings_s: Array, sendings: Array, messages: Array
) -> None:
    """Each message is timed by the steadiest clock that heard it."""
    line = lines[member]
    for row, sending in enumerate(sendings):
        elapsed_s = readings_s[member, row] - line.reading_s
        if line.miss_m < sending.miss_m and not math.isnan(elapsed_s):
            for other in range(len(lines) if sending.miss_m == math.inf else 0):
                lines[other].shared += not math.isnan(readings_s[other, row])
            arrival_m = line.offset_m + elapsed_s * (LIGHT_M_S + line.rate_m_s)
            sending.sent_m = arrival_m - distance_m(point_of(messages[row]), site)
            sending.miss_m = line.miss_m
