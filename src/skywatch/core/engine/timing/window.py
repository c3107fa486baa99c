"""A track's timing evidence over the last few seconds.

The window keeps the fading total of its messages' sums, and what each receiver added to it. Every
conclusion is the weakest of those reached with one receiver left out, so no single receiver can
make a track look either right or wrong.
"""

import math

import numpy as np

from skywatch.base.jit import Array, Record, inner
from skywatch.core.engine.timing import ranges as rg

_LINKS = 10

WINDOW = np.dtype(
    [
        ("time", "f8"),
        ("sums", "f8", (1 + _LINKS, 7)),  # the total, then each receiver's share
        ("receivers", "i4", 1 + _LINKS),  # plus one, so that 0 is a free row
    ],
    align=True,
)

HONEST_M2 = 110.0**2
"""How far an honest claim is from the truth: navigation error, and uncertain latency."""
LEAST_ERROR_M = 620.0
"""A smaller error is never called spoofing, however clearly it is seen."""

MEMORY_S = 3.0
_LASTING_SHARE = 0.35  # of a range's error variance: the part that averaging cannot remove
_LOUDEST_CHI2 = 40.0  # a message counts for at most this much for each degree of freedom
_GROSS_CHI2 = 14.0
_FREE_M2 = 3e4**2


@inner
def absorb(window: Record, ranges: Array, count: int, time: float) -> None:
    sums, centre = rg.total(ranges, count)
    fade = 1.0 / (1.0 + max(time - window.time, 0.0) / (2.0 * MEMORY_S))
    fade *= fade if rg.fits(sums, HONEST_M2) else 0.7 * fade  # let news through sooner
    window.time = time
    for row in range(1 + _LINKS):
        for column in range(7):
            window.sums[row, column] *= fade
    loudness = min(1.0, _LOUDEST_CHI2 * sums[6] / (sums[5] + 1e-9))
    _add(window, 0, sums, loudness)
    taken = 0
    for index in range(min(count, _LINKS)):
        row = _row_for(window, ranges[index].receiver + 1, taken)
        taken |= 1 << row
        _add(window, row, rg.share(ranges, index, centre), loudness)


@inner
def assess(window: Record) -> tuple[float, float]:
    """How strongly the window speaks against the claim (1 is decisive), and what it rules out."""
    inflation = _inflation(window)
    whole = _row(window, 0)
    against, resolution_m = math.inf, 0.0
    for row in range(1, 1 + _LINKS):
        if not window.receivers[row]:
            continue
        sums = rg.add(whole, _row(window, row), -1.0)
        if sums[6] < 0.9:
            return 0.0, math.inf
        east, north, free_chi2 = rg.solve(sums, _FREE_M2)
        scatter = inflation * max(1.0, free_chi2 / sums[6])
        honest_chi2 = rg.solve(sums, HONEST_M2 / scatter)[2]
        shifted = (honest_chi2 - free_chi2) / (25.0 * scatter)
        offset_m2 = east * east + north * north
        shifted = min(shifted, offset_m2 / (LEAST_ERROR_M * LEAST_ERROR_M))
        against = min(against, max(shifted, honest_chi2 / (_GROSS_CHI2 * (sums[6] + 1.0))))
        blur_m = math.sqrt(rg.blur_m2(sums) * scatter)
        resolution_m = max(resolution_m, math.sqrt(offset_m2) + 2.5 * blur_m)
    return against, resolution_m


@inner
def is_disputed(window: Record) -> bool:
    """Whether the receivers, all taken together, grossly contradict the claim."""
    whole = _row(window, 0)
    return rg.solve(whole, HONEST_M2)[2] > _GROSS_CHI2 * (whole[6] + 1.0)


@inner
def offset(window: Record) -> tuple[float, float, float]:
    """Where the aircraft is, east and north of its claim, and the 95% radius. For small offsets."""
    sums = _row(window, 0)
    east, north, chi2 = rg.solve(sums, _FREE_M2)
    scatter = _inflation(window) * max(1.0, chi2 / sums[6])
    return east, north, 2.5 * math.sqrt(rg.blur_m2(sums) * scatter)


@inner
def _inflation(window: Record) -> float:
    """How far the sums overstate what is known, since a receiver repeats its own lasting error.

    Where each receiver hears few of the messages, that is far less than their number suggests.
    """
    copies = repeats = 0.0
    for row in range(1, 1 + _LINKS):
        heard = window.sums[row, 6]
        copies, repeats = copies + heard, repeats + heard * heard
    return float(1.0 + max(repeats / (copies + 1e-9) - 1.0, 0.0) * _LASTING_SHARE)


@inner
def _row_for(window: Record, receiver: int, taken: int) -> int:
    """The receiver's row. A newcomer replaces whoever matters least, and is not `taken`."""
    own = 0
    for row in range(1, 1 + _LINKS):
        own += row * (window.receivers[row] == receiver)  # quicker than a branch
    if own:
        return own
    spare, least = 1, math.inf
    for row in range(1, 1 + _LINKS):
        matters = window.sums[row, 5] + window.sums[row, 6]
        if matters < least and not taken >> row & 1:
            spare, least = row, matters
    window.receivers[spare] = receiver
    for column in range(7):
        window.sums[spare, column] = 0.0
    return spare


@inner
def _row(window: Record, row: int) -> rg.Sums:
    s = window.sums
    return s[row, 0], s[row, 1], s[row, 2], s[row, 3], s[row, 4], s[row, 5], s[row, 6]


@inner
def _add(window: Record, row: int, sums: rg.Sums, loudness: float) -> None:
    for column in range(6):
        window.sums[row, column] += loudness * sums[column]
    window.sums[row, 6] += sums[6]
