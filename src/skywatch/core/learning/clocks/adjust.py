"""Corrects all clocks together from one second's messages.

A message says only how its receivers differ, so a clock corrected alone takes on its neighbours'
errors, and an error that is smooth across the map would hardly shrink. So the second's offsets are
solved jointly, by conjugate gradients, and each is then a measurement for its own clock's filter.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.clocks.consensus import Consensus, expected
from skywatch.core.learning.clocks.tracks import WANDER_M2_S3, correct, vouched_at

_FEWEST_STEPS, _MOST_STEPS = 40, 160  # allowed. Each carries a correction one range further.
_WORK: Final = 3_000_000  # terms times steps. The fewer the samples, the more steps they need.
_SOLVED: Final = 2e-6  # of each clock's chi-square, which leaves it a metre or two out
_LASTING_M: Final = 30.0  # aircraft errors persist, so a second's mean is never better than this
_MOST_WANDER_M2_S3: Final = 50.0
_FLOOR: Final = 5000.0**-2
"""A prior on each offset. Those of a whole city add up, and must not outweigh one aircraft."""
_COMPANY_S: Final = 40.0
_LONGEST_STEP_S: Final = 12.0  # a calibrator that is behind has few rounds to find a restless clock

TERM = np.dtype(
    [*((name, "f4") for name in ("weight", "a", "b", "c")), ("receiver", "u4"), ("count", "u4")],
    align=True,
)
"""One of a message's `count` copies. The message's part of the normal matrix is diag(weight), less
the outer product of each of a, b and c with itself. Numba indexes faster with unsigned rows."""

UNKNOWN = np.dtype(
    [(name, "f8") for name in ("late_m", "residual", "diagonal", "time")], align=True
)

SEARCH = np.dtype([("direction", "f4"), ("product", "f4")], align=True)
"""All that the solver reaches for at random, kept narrow so that it stays in the cache."""


@inner
def add_terms(terms: Array, unknowns: Array, witnesses: Array, fit: Consensus, time: float) -> None:
    """Write a message's equations, with its time of sending and position error eliminated."""
    mean = 1.0 / math.sqrt(fit.weight)
    ee = math.sqrt(fit.covariance.ee)  # this and the next two are its Cholesky factor
    en = fit.covariance.en / ee
    nn = math.sqrt(max(fit.covariance.nn - en * en, 0.0))
    row = 0
    for witness in witnesses:
        if witness.agrees:
            term, unknown, weight = terms[row], unknowns[witness.receiver], witness.weight
            de, dn = witness.east - fit.east, witness.north - fit.north
            term.receiver, term.count, term.weight = witness.receiver, fit.agreeing, weight
            term.a, term.b, term.c = weight * mean, weight * (ee * de + en * dn), weight * nn * dn
            sent_m, variance_m2 = expected(fit, witness.east, witness.north)
            information = max(weight * (1.0 - weight * variance_m2), 1e-12)
            unknown.diagonal += information
            unknown.time += information * time
            unknown.residual += weight * (witness.sent_m - sent_m)
            row += 1


@kernel
def adjust(tracks: Array, terms: Array, unknowns: Array, search: Array) -> None:
    """Solve for how late each clock runs, and correct the tracks."""
    _solve(terms, unknowns, search)
    for receiver in range(len(tracks)):
        if tracks[receiver].island and unknowns[receiver].diagonal > 0.0:
            _apply(tracks[receiver], unknowns[receiver])


@inner
def _solve(terms: Array, unknowns: Array, search: Array) -> None:
    previous = math.inf
    for _ in range(min(max(_WORK // (len(terms) + 1), _FEWEST_STEPS), _MOST_STEPS)):
        size = 1e-30
        for u in unknowns:
            size += u.residual * u.residual / (u.diagonal + _FLOOR)
        if size < _SOLVED * len(unknowns):
            return
        for row, u in enumerate(unknowns):
            s = search[row]
            s.direction = u.residual / (u.diagonal + _FLOOR) + size / previous * s.direction
            s.product = _FLOOR * s.direction
        _multiply(terms, search)
        curvature = 1e-30
        for s in search:
            curvature += s.direction * s.product
        for row, u in enumerate(unknowns):
            u.late_m += size / curvature * search[row].direction
            u.residual -= size / curvature * search[row].product
        previous = size


@inner
def _multiply(terms: Array, search: Array) -> None:
    first = 0
    while first < len(terms):
        message = terms[first : first + terms[first].count]
        a = b = c = np.float32(0.0)
        for term in message:
            direction = search[term.receiver].direction
            a, b, c = a + term.a * direction, b + term.b * direction, c + term.c * direction
        for term in message:
            s = search[term.receiver]
            s.product += term.weight * s.direction - term.a * a - term.b * b - term.c * c
        first += len(message)


@inner
def _apply(track: Record, unknown: Record) -> None:
    time = unknown.time / unknown.diagonal
    if time - vouched_at(track) > _COMPANY_S:
        return  # one aircraft alone could lead the clock anywhere
    # A group of clocks can be tied well to each other and badly to the rest, which the diagonal
    # does not show. The scatter from second to second does.
    change_m, track.last_m = unknown.late_m - track.last_m, unknown.late_m
    track.scatter_m2 += (change_m * change_m / 2.0 - track.scatter_m2) * 0.1
    variance_m2 = max(2.0 / unknown.diagonal, track.scatter_m2) + _LASTING_M**2
    seconds = min(max(time - track.anchored - 1.0, 1.0), _LONGEST_STEP_S)
    correct(track, time, unknown.late_m, variance_m2)
    # Corrections that keep one sign mean a clock that wanders faster than its filter follows.
    track.lag_m += (unknown.late_m - track.lag_m) * 0.25 * _LASTING_M / math.sqrt(variance_m2)
    growth = min(track.lag_m * track.lag_m / variance_m2, 0.5) - 0.03
    wander_m2_s3 = track.wander_m2_s3 * (1.0 + growth) ** (seconds if growth > 0.0 else 1.0)
    track.wander_m2_s3 = min(max(wander_m2_s3, WANDER_M2_S3), _MOST_WANDER_M2_S3)
