"""How far out a site could be that no survey has proven yet.

A clock that agrees with its neighbours in several directions limits the error of its site, provided
that theirs are right.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import distance_m
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.consensus import Symmetric, inverse
from skywatch.core.learning.clocks.window import point_of
from skywatch.core.model.clocks import BEARINGS, SECTORS, UNTRIED_SITE_M, Proof

_NOISY_M: Final = 100.0
_NOISY_SHARE: Final = 0.25
_BLURRED_M: Final = 300.0
"""One sigma each way, of a site that was picked from a map with little care."""

CARE = np.dtype([(name, "f8") for name in ("clocks", "amiss", "log_moves")])
"""How well a party's sites were listed."""


@kernel
def note_blurred(tracks: Array, listed: Array, parties: Array, cares: Array) -> None:
    """Doubt the unsurveyed sites of each party where many clocks are noisy or had to be moved.

    A large network takes an hour or more to survey, and neighbours' errors can add up meanwhile.
    A search only fits a site to its neighbours, so the doubt is the geometric mean of their moves.
    """
    for receiver, track in enumerate(tracks):
        if track.island:
            care, moved_m = cares[parties[receiver]], 0.0
            if track.proof:
                moved_m = distance_m(point_of(track), point_of(listed[receiver]))
            doubted = track.noise_m2 > _NOISY_M**2 or track.proof == Proof.FOUND.value
            care.clocks += 1.0
            care.amiss += doubted or moved_m > 2.0 * _BLURRED_M
            if moved_m > _BLURRED_M:
                care.log_moves += math.log(min(moved_m, UNTRIED_SITE_M) / _BLURRED_M)
    for receiver, track in enumerate(tracks):
        care, track.blur_m = cares[parties[receiver]], 0.0
        if track.proof < Proof.SURVEYED.value and care.amiss > _NOISY_SHARE * care.clocks:
            track.blur_m = round(_BLURRED_M * math.exp(care.log_moves / care.clocks))


@inner
def describe(track: Record, clock: Record) -> None:
    """Amend the clock's `site_m2` by the directions that it has been tried in."""
    if track.proof < Proof.SURVEYED.value:
        for index in 0, 2:
            clock.site_m2[index] = max(clock.site_m2[index], track.blur_m * track.blur_m)
        anywhere = Symmetric(UNTRIED_SITE_M**2, 0.0, UNTRIED_SITE_M**2)
        for index, part_m2 in enumerate(_unseen_m2(anywhere, clock.untried, track.noise_m2)):
            clock.site_m2[index] += part_m2
    elif track.proof == Proof.SURVEYED.value and track.borne_out:
        surveyed = Symmetric(track.site_m2[0], track.site_m2[1], track.site_m2[2])
        for index, part_m2 in enumerate(_unseen_m2(surveyed, clock.untried, track.noise_m2)):
            clock.site_m2[index] = part_m2


@inner
def _unseen_m2(error_m2: Symmetric, untried: int, noise_m2: float) -> Symmetric:
    """The part of a covariance that the tried directions would show only as noise."""
    tried, east, north, ee, en, nn = 1e-9, 0.0, 0.0, 0.0, 0.0, 0.0
    for sector in range(SECTORS):
        if not untried >> sector & 1:
            e, n = BEARINGS[sector, 0], BEARINGS[sector, 1]
            tried, east, north = tried + 1.0, east + e, north + n
            ee, en, nn = ee + e * e, en + e * n, nn + n * n
    east, north, known, weight = east / tried, north / tried, inverse(error_m2), 2.0 / noise_m2
    ee, en, nn = ee / tried - east**2, en / tried - east * north, nn / tried - north**2
    return inverse(
        Symmetric(known.ee + weight * ee, known.en + weight * en, known.nn + weight * nn)
    )
