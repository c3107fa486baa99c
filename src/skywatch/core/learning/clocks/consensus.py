"""What the receivers of one message agree on: when it was sent, and how far its claim is out.

No claim is taken as exact. Its horizontal error is fitted along with the time of sending, either
under the tight prior of an honest aircraft or under a loose one, whichever explains the copies
better. Under the loose prior a message tests only whether the clocks agree on *some* position,
so aircraft that are dragged away, however many, neither bend the clocks nor accuse them.
"""

import math
from typing import Final, NamedTuple

import numpy as np

from skywatch.base.geo import LIGHT_M_S, Point, dot, east_north_up, minus, moved
from skywatch.base.jit import Array, Record, inner
from skywatch.core.learning.clocks.tracks import line_variance_m2
from skywatch.core.learning.clocks.window import Basis, Window, copy_at, point_of
from skywatch.core.model.clocks import ECHO_M2, Proof, sector_of, site_variance_m2

OUTLIER_SIGMAS: Final = 4.0
FIXING: Final = 3
"""So many receivers fix a position by themselves."""

_HONEST_M: Final = 60.0
_LATENCY_S: Final = 0.35  # an honest position is this stale or early, one sigma
_LOOSE_M: Final = 2_000.0
_FREE_M: Final = 20_000.0  # a position that came from the clocks tells nothing more about them
_LINEAR_M: Final = 5_000.0  # beyond this the straight-line model of the error fails
_OUTLIER_COST: Final = 16.0  # costs are -2 log likelihood
_LOOSE_COST: Final = 2.0

WITNESS = np.dtype(
    [
        ("sent_m", "f8"),  # when the message was sent, by this receiver's clock and the claim
        ("east", "f8"),  # unit vector from the receiver towards the claim
        ("north", "f8"),
        ("up", "f8"),
        ("weight", "f8"),  # 1 / variance of `sent_m`
        ("receiver", "i8"),
        ("sector", "u1"),  # of that direction
        ("echoes", "?"),  # its copies from there are known to be reflections
        ("agrees", "?"),
        ("confirms", "?"),  # it agrees, and the others were sure enough for that to mean something
    ],
    align=True,
)


class Symmetric(NamedTuple):
    """A symmetric matrix over east and north."""

    ee: float
    en: float
    nn: float


class Consensus(NamedTuple):
    agreeing: int  # 0 if there is no consensus
    loose: bool
    cost: float
    weight: float  # of those that agree; the next three are their weighted means
    sent_m: float
    east: float
    north: float
    error_east_m: float  # the true position less the claim
    error_north_m: float
    covariance: Symmetric  # of that error


_NO_CONSENSUS: Final = Consensus(
    0, True, math.inf, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, Symmetric(0.0, 0.0, 0.0)
)


@inner
def gather(
    window: Window, tracks: Array, message: Record, island: int, without: int, witnesses: Array
) -> int:
    """Fill in and count the message's witnesses on one island, but for the receiver `without`."""
    axes = east_north_up(point_of(message))
    count = 0
    for serial in range(message.first, message.first + message.count):
        copy = copy_at(window, serial)
        track = tracks[copy.receiver]
        if track.island == island and message.time > track.since and copy.receiver != without:
            witness = witnesses[count]
            range_m, witness.east, witness.north, witness.up = sight(message, track, axes)
            height_m2 = (witness.up * message.height_m) ** 2
            arrival_s = track.island_s + (copy.reading_s - track.reading_s) * track.rate
            witness.sent_m = arrival_s * LIGHT_M_S - range_m
            variance_m2 = track.noise_m2 + line_variance_m2(track, message.time) + height_m2
            witness.sector = sector_of(witness.east, witness.north)
            witness.echoes = track.echoing >> witness.sector & 1
            variance_m2 += _site_m2(track, witness) + ECHO_M2 * witness.echoes
            witness.weight, witness.receiver = 1.0 / variance_m2, copy.receiver
            count += 1
    return count


@inner
def _site_m2(track: Record, witness: Record) -> float:
    """Until a site is surveyed, its error is left to show as its clock's noise."""
    if track.proof < Proof.SURVEYED.value or track.borne_out or not track.vantage.copies:
        return 0.0
    east, north = witness.east - track.vantage.east, witness.north - track.vantage.north
    return site_variance_m2(track.site_m2, east, north, witness.up - track.vantage.up)


@inner
def sight(
    message: Record, site: Record, axes: tuple[Point, Point, Point]
) -> tuple[float, float, float, float]:
    """Range to the claim, and its direction east, north and up."""
    line = minus(point_of(message), point_of(site))
    range_m = math.sqrt(dot(line, line)) + 1e-6
    scale = 1.0 / range_m
    east, north, up = axes
    return range_m, dot(line, east) * scale, dot(line, north) * scale, dot(line, up) * scale


@inner
def agree(message: Record, witnesses: Array, believe: bool) -> Consensus:
    """Find the consensus, and mark who shares it. Without `believe`, the prior is always loose."""
    best, dissent = _NO_CONSENSUS, 0
    wide = _isotropic(_FREE_M if message.basis == Basis.LOCATED.value else _LOOSE_M)
    for loose in range(not believe, 2):
        fit, dropped = _trim(witnesses, wide if loose else _honest(message), loose > 0)
        if fit.cost + _LOOSE_COST * loose < best.cost:
            best, dissent = fit, dropped
        if not dropped and fit.cost < len(witnesses) + 4.0:
            break
    for index in range(len(witnesses)):
        witnesses[index].agrees = not dissent >> index & 1
    return best


@inner
def relocate(window: Window, tracks: Array, message: Record, island: int, witnesses: Array) -> None:
    """Move a roughly located message to where this island's clocks put it."""
    for _ in range(3):
        present = witnesses[: gather(window, tracks, message, island, -1, witnesses)]
        if len(present) < FIXING:
            return
        for witness in present:
            witness.agrees = True
        fit = unclaimed(present)
        step_m2 = fit.error_east_m**2 + fit.error_north_m**2
        if not _LOOSE_M**2 < step_m2 < (2.0 * _FREE_M) ** 2:
            return
        point = located(fit, message, east_north_up(point_of(message)))[0]
        message.x, message.y, message.z = moved(point, point, -step_m2 / (2.0 * dot(point, point)))


@inner
def refit(witnesses: Array, fit: Consensus, error_m: float) -> Consensus:
    """The same witnesses' consensus, if the claim may be this far out."""
    return fit if fit.loose else _fit(witnesses, _isotropic(error_m), False)


@inner
def as_claimed(message: Record, witnesses: Array, fit: Consensus) -> Consensus:
    """The fit of every witness to an honest claim, given their consensus. This spoils them."""
    if fit.agreeing == len(witnesses) and not fit.loose:
        return fit
    for witness in witnesses:
        witness.agrees = True
    return _fit(witnesses, _honest(message), False)


@inner
def unclaimed(witnesses: Array) -> Consensus:
    """Where those that agree put the aircraft by themselves."""
    return _fit(witnesses, _isotropic(_FREE_M), True)


@inner
def _isotropic(error_m: float) -> Symmetric:
    """A prior on the claim's error. Priors are inverse covariances."""
    return Symmetric(1.0 / (error_m * error_m), 0.0, 1.0 / (error_m * error_m))


@inner
def _honest(message: Record) -> Symmetric:
    east_m, north_m = message.east_m_s * _LATENCY_S, message.north_m_s * _LATENCY_S
    if not east_m * east_m + north_m * north_m < 200.0**2:  # unknown, or faster than aircraft fly
        east_m = north_m = 0.0
    base = _HONEST_M * _HONEST_M
    return inverse(Symmetric(base + east_m * east_m, east_m * north_m, base + north_m * north_m))


@inner
def _trim(witnesses: Array, prior: Symmetric, loose: bool) -> tuple[Consensus, int]:
    """Drop the worst witness until the rest agree. Returns the dropped too, as a bit mask."""
    dropped = 0
    for witness in witnesses:
        witness.agrees = True
    fewest = max(len(witnesses) // 2 + 1, 4 if loose else 2)
    while True:
        fit = _fit(witnesses, prior, loose)
        worst, worst_score = -1, OUTLIER_SIGMAS**2
        for index in range(len(witnesses) if fit.agreeing > 1 else 0):
            if witnesses[index].agrees:
                late_m, variance_m2 = against_others(fit, witnesses[index])
                if late_m * late_m > worst_score * variance_m2:
                    worst, worst_score = index, late_m * late_m / variance_m2
        if worst < 0 and fit.error_east_m**2 + fit.error_north_m**2 < _LINEAR_M**2:
            return fit, dropped
        if worst < 0 or fit.agreeing <= fewest:
            return _NO_CONSENSUS, dropped
        witnesses[worst].agrees, dropped = False, dropped | 1 << worst


@inner
def _fit(witnesses: Array, prior: Symmetric, loose: bool) -> Consensus:
    count, weight, sent_m, east, north = 0, 0.0, 0.0, 0.0, 0.0
    for w in witnesses:
        if w.agrees:
            count += 1
            weight += w.weight
            sent_m += w.weight * w.sent_m
            east += w.weight * w.east
            north += w.weight * w.north
    sent_m, east, north = sent_m / weight, east / weight, north / weight
    ee, en, nn = prior
    pull_east = pull_north = cost = 0.0
    for w in witnesses:
        if w.agrees:
            late_m, de, dn = w.sent_m - sent_m, w.east - east, w.north - north
            ee += w.weight * de * de
            en += w.weight * de * dn
            nn += w.weight * dn * dn
            pull_east += w.weight * de * late_m
            pull_north += w.weight * dn * late_m
            cost += w.weight * late_m * late_m
    covariance = inverse(Symmetric(ee, en, nn))
    error_east = covariance.ee * pull_east + covariance.en * pull_north
    error_north = covariance.en * pull_east + covariance.nn * pull_north
    cost += _OUTLIER_COST * (len(witnesses) - count) - error_east * pull_east
    cost += math.log(_determinant(Symmetric(ee, en, nn)) / _determinant(prior))
    cost -= error_north * pull_north
    return Consensus(
        count, loose, cost, weight, sent_m, east, north, error_east, error_north, covariance
    )


@inner
def _determinant(matrix: Symmetric) -> float:
    return matrix.ee * matrix.nn - matrix.en * matrix.en


@inner
def inverse(matrix: Symmetric) -> Symmetric:
    scale = 1.0 / _determinant(matrix)
    return Symmetric(matrix.nn * scale, -matrix.en * scale, matrix.ee * scale)


@inner
def expected(fit: Consensus, east: float, north: float) -> tuple[float, float]:
    """The `sent_m` that a perfect clock in this direction would give, and its variance."""
    de, dn, c = east - fit.east, north - fit.north, fit.covariance
    sent_m = fit.sent_m + de * fit.error_east_m + dn * fit.error_north_m
    return sent_m, 1.0 / fit.weight + de * (de * c.ee + 2.0 * dn * c.en) + dn * dn * c.nn


@inner
def against_others(fit: Consensus, witness: Record) -> tuple[float, float]:
    """How late a witness is by the consensus of the others alone, and the variance of that."""
    sent_m, variance_m2 = expected(fit, witness.east, witness.north)
    if not witness.agrees:
        return witness.sent_m - sent_m, variance_m2 + 1.0 / witness.weight
    stretch = 1.0 / max(1.0 - witness.weight * variance_m2, 1e-9)
    return (witness.sent_m - sent_m) * stretch, stretch / witness.weight


@inner
def located(
    fit: Consensus, message: Record, axes: tuple[Point, Point, Point]
) -> tuple[Point, float]:
    """Where the aircraft was, and when it sent."""
    east, north, _ = axes
    point = moved(moved(point_of(message), east, fit.error_east_m), north, fit.error_north_m)
    return point, fit.sent_m - fit.east * fit.error_east_m - fit.north * fit.error_north_m
