"""Whether a receiver hears aircraft loudest near its listed site, or near an image of that.

This speaks for an image that is too near for reach to tell, and needs no clock. A spoof of most
traffic towards the image would look the same, so the first traffic settles a sound site for good.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import Point, distance_m
from skywatch.base.jit import Record, inner

SLIPS: Final = 7  # ways to write a site wrongly: exchanged or not, and with either sign of each
NO_SLIP: Final = -1

_LISTED: Final = SLIPS
_APART_M: Final = 50e3  # the fingerprint convicts nobody for a nearer slip
OVERHEAD_M: Final = 15e3  # an aircraft gets no louder within this
_RECOUNT_S: Final = 120.0  # in which an aircraft's level says the same
_FEWEST, _MOST = 12.0, 100.0  # aircraft. Beyond the second, old ones fade.
_FEWEST_UNREACHED: Final = 3.0
_IN_REACH: Final = 0.9  # the share of them that an image must be able to hear
_SELDOM_IN_REACH: Final = 0.5
_LEAST_EXPLAINED, _MOST_EXPLAINED = 0.3, 0.85  # of the variance of levels
_SURE: Final = 7.0  # nats

NEARNESS: Final = np.dtype(
    [
        ("counted", "i8"),  # a bit for each aircraft that has lately been counted
        *((name, "f8") for name in ("counted_at", "aircraft", "level_db", "level_db2")),
        *((name, "f8", SLIPS + 1) for name in ("far", "far2", "product", "in_reach")),
        ("settled", "?"),
    ],
    align=True,
)
"""Running means. The arrays are for each slip, and then for the listed site."""


@inner
def is_new(sums: Record, aircraft: int, time: float) -> bool:
    """Whether to `add` this aircraft, which then counts as added."""
    if abs(time - sums.counted_at) > _RECOUNT_S:
        sums.counted, sums.counted_at = 0, time
    before = sums.counted
    sums.counted |= 1 << (aircraft % 61)
    return bool(sums.counted != before)


@inner
def add(
    sums: Record, level_db: float, claim: Point, reach_m: float, listed: Point, meant: Record
) -> None:
    sums.aircraft = min(sums.aircraft + 1.0, _MOST)
    share = 1.0 / sums.aircraft
    sums.level_db += share * (level_db - sums.level_db)
    sums.level_db2 += share * (level_db * level_db - sums.level_db2)
    for slip in range(SLIPS + 1):
        site = listed if slip == _LISTED else (meant[slip, 0], meant[slip, 1], meant[slip, 2])
        range_m = distance_m(claim, site)
        far = math.log(math.hypot(range_m / OVERHEAD_M, 1.0))
        possible = range_m < reach_m and (slip == _LISTED or distance_m(site, listed) > _APART_M)
        sums.far[slip] += share * (far - sums.far[slip])
        sums.far2[slip] += share * (far * far - sums.far2[slip])
        sums.product[slip] += share * (far * level_db - sums.product[slip])
        sums.in_reach[slip] += share * (possible - sums.in_reach[slip])
    sums.settled = _likeliest(sums)[1] < -_SURE


@inner
def slip_of(sums: Record, bar: float) -> int:
    """The slip that levels show, if any, with this share of the usual evidence."""
    slip, lead = _likeliest(sums)
    sure = lead > _SURE * bar and _explained(sums, slip) > _LEAST_EXPLAINED * bar
    return slip if sure else NO_SLIP


@inner
def only_slip_in_reach(sums: Record, slips: int) -> int:
    """Which of the first `slips` could have heard its aircraft, if the listed site seldom could."""
    if sums.aircraft >= _FEWEST_UNREACHED and sums.in_reach[_LISTED] < _SELDOM_IN_REACH:
        for slip in range(slips):
            if sums.in_reach[slip] > _IN_REACH:
                return slip
    return NO_SLIP


@inner
def _likeliest(sums: Record) -> tuple[int, float]:
    """That slip, and its lead over the listed site in nats."""
    if sums.aircraft < _FEWEST:
        return NO_SLIP, 0.0
    best, explained = NO_SLIP, 0.0
    for slip in range(SLIPS):
        if sums.in_reach[slip] > _IN_REACH and _explained(sums, slip) > explained:
            best, explained = slip, _explained(sums, slip)
    left = (1.0 - _explained(sums, _LISTED)) / (1.0 - explained)
    return best, 0.5 * (sums.aircraft - 3.0) * math.log(left)


@inner
def _explained(sums: Record, slip: int) -> float:
    """The share of the levels' variance that is a fall with range from this site."""
    fall = max(sums.far[slip] * sums.level_db - sums.product[slip], 0.0)
    level_db2 = max(sums.level_db2 - sums.level_db**2, 1.0)
    far2 = max(sums.far2[slip] - sums.far[slip] ** 2, 1e-4)
    return float(min(fall * fall / (level_db2 * far2), _MOST_EXPLAINED))
