"""One fit of a party's sites and clocks to a span of traffic, on top of its earlier fits.

It is Gauss-Newton. Each receiver's noise and each prior are estimated along with it, and start as
wide as the site could be wrong, so that a wrong site is moved before its copies pass for outliers.
"""

from typing import Final, NamedTuple

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.clocks.sites import priors
from skywatch.core.learning.clocks.sites.arrivals import Arrivals
from skywatch.core.learning.clocks.sites.equations import OWN, SHARED, Equations, equations
from skywatch.core.learning.clocks.sites.frames import shifted
from skywatch.core.learning.clocks.sites.party import GROUPS, Party

_MOST_STEPS: Final = 12
_NARROWING: Final = 3.0
_SETTLED_M: Final = 20.0
_ECHO_M: Final = 15.0  # multipath, which all of an aircraft's copies repeat
_USUAL_NOISE_M: Final = 40.0
_LOUDEST_CHI2: Final = 9.0
_CLOCK_SIGMAS: Final = (1e5, 1e4)  # only so that the party's own time is defined
_FRESH_FITS: Final = 4.0
"""The same aircraft and the same echoes come again, so no number of fits is worth more."""
_MOST_FITS: Final = 64
_FLOOR_M, _HEIGHT_FLOOR_M = 5.0, 100.0
_UNSEEN_M: Final = 2000.0
_MOVED_CHI2: Final = 25.0


class Listing(NamedTuple):
    """What is believed of each member without this party's traffic."""

    shift_m: Array  # from its origin
    place: priors.Mixture
    alt_m: Array


class Fit(NamedTuple):
    members: Array  # these three are the party's, with the span added
    normal: Array
    pull: Array
    place_m2: Array  # each member's covariance, east and north, whatever its own listing says
    height_m2: Array
    noise_m: Array  # infinite if it took no part
    strain_m: Array  # the part of that which each aircraft's copies repeat
    moved_m: Array  # how far the span clearly puts it from where the earlier fits do, or 0
    offset_m: Array  # that the aircraft share
    agrees: Array  # each copy, with the rest of its message
    lines: Array
    steps: int

    @property
    def places(self) -> Array:
        return shifted(self.members["origin"], self.members["shift_m"])


def fit(party: Party, listing: Listing, arrivals: Arrivals, lines: Array) -> Fit:
    members, lines, shared = party.members.copy(), lines.copy(), np.zeros(SHARED)
    shift_m, count = members["shift_m"], len(members)
    noise_m, slack_m = lines["miss_m"].copy(), members["vague_m"].copy()
    fits = min(members["fits"].max(), _MOST_FITS)
    worth = 1.0 / (1.0 + fits / _FRESH_FITS)
    offset_m2, steps = priors.SHARED_OFFSET.variances_m2[-1:], 0
    while True:
        places = shifted(members["origin"], shift_m)
        allowed_m = np.sqrt(noise_m**2 + slack_m**2 + _ECHO_M**2)
        found = equations(arrivals, places, lines, shared, allowed_m, members["vague_m"].copy())
        span = _without_clocks(found, shared)
        normal = span.normal + np.pad(party.normal, (0, 2))
        pull = span.pull + np.pad(party.pull - party.normal @ shift_m.ravel(), (0, 2))
        used_m2 = np.column_stack([members["place_m2"], members["place_m2"], members["height_m2"]])
        prior = np.diag(1.0 / np.append(used_m2, [offset_m2 / worth] * 2))
        # Heights can all be wrong alike, so their listings say little of their mean.
        weights = 1.0 / members["height_m2"]
        shares = weights / (weights.sum() + priors.COMMON_HEIGHT_M**-2)
        prior[2:-2:3, 2:-2:3] -= np.outer(weights, shares)
        miss_m = np.append(shift_m - listing.shift_m, shared[:2])
        covariance_m2 = np.linalg.inv(worth * normal + prior)
        step_m = covariance_m2 @ (worth * pull - prior @ miss_m)
        rest = span.rest[:, -1] - span.rest[:, :-1] @ step_m
        shift_m += step_m[:-2].reshape(count, 3)
        shared += np.append(step_m[-2:], rest[2 * count :])
        lines["offset_m"] += rest[0 : 2 * count : 2]
        lines["rate_m_s"] += rest[1 : 2 * count : 2]

        own_m2, miss_m = _blocks(covariance_m2, count), miss_m + step_m
        level_m2, height_m2 = own_m2[:, :2, :2], own_m2[:, 2:, 2:]
        loosened = (_UNSEEN_M**-2 - 1.0 / members["place_m2"]).clip(max=0)[:, None, None] * np.eye(
            2
        )
        place_m2 = np.linalg.inv(np.linalg.inv(level_m2) + loosened)
        sigma_m = np.sqrt(np.trace(level_m2, axis1=1, axis2=2))
        steps += 1
        moving = np.abs(step_m) > _SETTLED_M + 0.5 * np.sqrt(covariance_m2.diagonal())
        renewed_m = _noise_m(found.copies, allowed_m, noise_m)
        narrowing = (slack_m > noise_m / 2.0) | (renewed_m < 0.7 * noise_m)
        if steps == _MOST_STEPS or not (moving.any() or narrowing.any()):
            break
        own_m = miss_m[:-2].reshape(count, 3)
        members["place_m2"] = listing.place.given(own_m[:, :2], level_m2, members["place_m2"])
        members["height_m2"] = priors.height_m2(own_m[:, 2] - shares @ own_m[:, 2], listing.alt_m)
        offset_m2 = priors.SHARED_OFFSET.given(
            miss_m[None, -2:], covariance_m2[None, -2:, -2:], offset_m2 / worth
        )
        members["vague_m"], noise_m, slack_m = sigma_m, renewed_m, slack_m / _NARROWING

    members["views"] += _views(arrivals, found.copies, count)
    members["fits"] += 1
    place_m2 += _owed_to_one_group(worth * members["views"]) + _FLOOR_M**2 * np.eye(2)
    members["vague_m"] = np.sqrt(np.trace(place_m2, axis1=1, axis2=2))
    # What the span says of the sites alone, about their new places.
    left = span.pull - span.normal @ step_m
    left[-2:] -= shared[:2] / offset_m2
    carried = np.linalg.solve(
        span.normal[-2:, -2:] + np.eye(2) / offset_m2, span.normal[-2:, :-2]
    ).T
    normal, pull = (
        span.normal[:-2, :-2] - carried @ span.normal[-2:, :-2],
        left[:-2] - carried @ left[-2:],
    )
    kept = 1.0 - (fits == _MOST_FITS) / _MOST_FITS
    members["views"] *= kept
    took_part = np.bincount(arrivals.member, found.copies["weight"] > 0, count) > 0
    return Fit(
        members,
        kept * (party.normal + normal),
        kept * (party.pull + pull + normal @ shift_m.ravel()),
        place_m2,
        height_m2[:, 0, 0] + _HEIGHT_FLOOR_M**2,
        np.where(took_part, noise_m, np.inf),
        _strain_m(arrivals, found.copies, count),
        _moved_m(normal, pull, count),
        shared[:2],
        found.copies["weight"] > 0,
        lines,
        steps,
    )


class _Span(NamedTuple):
    """Normal equations of the sites and then the shared offset."""

    normal: Array
    pull: Array
    rest: Array  # the other unknowns' steps: its last column, less the others times those steps


def _without_clocks(found: Equations, shared: Array) -> _Span:
    count = len(found.pull) // OWN - 1
    kept = np.append(np.tile(np.arange(OWN) < 3, count), np.arange(SHARED) < 2)
    prior = np.append(np.tile(_CLOCK_SIGMAS, count), priors.AIR_SIGMAS) ** -2.0
    pull = found.pull[~kept] - prior * np.append(np.zeros(2 * count), shared[2:])
    between = found.normal[~kept][:, kept]
    own = found.normal[~kept][:, ~kept] + np.diag(prior)
    rest = np.linalg.solve(own, np.column_stack([between, pull]))
    taken = between.T @ rest
    return _Span(found.normal[kept][:, kept] - taken[:, :-1], found.pull[kept] - taken[:, -1], rest)


def _blocks(matrix: Array, count: int) -> Array:
    """Each member's own three rows and columns."""
    each = np.arange(count)
    return np.asarray(matrix[: 3 * count, : 3 * count].reshape(count, 3, count, 3)[each, :, each])


def _noise_m(copies: Array, allowed_m: Array, noise_m: Array) -> Array:
    count, judged = len(noise_m), copies["chi2"] > 0
    chi2 = np.bincount(copies["member"], copies["chi2"].clip(max=_LOUDEST_CHI2), count)
    freedom = (np.bincount(copies["member"], judged, count) - 4.0).clip(min=0.0)
    finite_m = np.where(np.isfinite(noise_m), allowed_m, 0.0)
    found_m = np.sqrt((chi2 * finite_m**2 + 3.0 * _USUAL_NOISE_M**2) / (freedom + 3.0))
    return np.where(np.isfinite(noise_m), found_m, np.inf)


def _strain_m(arrivals: Arrivals, copies: Array, count: int) -> Array:
    """The root of the mean product of two of one aircraft's misfits, less what chance gives."""
    kept = copies["weight"] > 0
    copies, pairs = copies[kept], (arrivals.aircraft * count + arrivals.member)[kept]
    misfit_m = copies["pull"] / np.sqrt(copies["information"] * copies["weight"])
    pairs, pair, heard = np.unique(pairs, return_inverse=True, return_counts=True)
    sums, squares = np.bincount(pair, misfit_m), np.bincount(pair, misfit_m**2)
    products_m2, products, scatter_m2, freedom = (
        np.bincount(pairs % count, each, count)
        for each in (sums**2 - squares, heard * (heard - 1), squares - sums**2 / heard, heard - 1)
    )
    white_m2 = (scatter_m2 + _USUAL_NOISE_M**2) / (freedom + 1.0)
    lasting_m2 = products_m2 - 3.0 * white_m2 * np.sqrt(2.0 * products)
    return np.asarray(np.sqrt(lasting_m2.clip(min=0) / products.clip(min=1)))


def _views(arrivals: Arrivals, copies: Array, count: int) -> Array:
    """The spread of the directions in which each member saw each group of aircraft."""
    member, weight, towards = arrivals.member, copies["information"], copies["own"][:, :2]
    sums = np.column_stack([np.bincount(member, weight * part, count) for part in towards.T])
    swing = towards - (sums / (np.bincount(member, weight, count)[:, None] + 1e-30))[member]
    cell = member * GROUPS + (arrivals.aircraft * 0x9E3779B1 >> 16) % GROUPS
    terms = (weight[:, None, None] * swing[:, :, None] * swing[:, None]).reshape(-1, 4)
    views = np.column_stack([np.bincount(cell, term, count * GROUPS) for term in terms.T])
    return views.reshape(count, GROUPS, 2, 2)


def _owed_to_one_group(views: Array) -> Array:
    """What each covariance would gain without the aircraft that it rests on most, which may lie."""
    total = views.sum(axis=1, keepdims=True, dtype=float) + np.eye(2) / _UNSEEN_M**2
    gains_m2 = np.linalg.inv(total - views) - np.linalg.inv(total)
    most = np.trace(gains_m2, axis1=2, axis2=3).argmax(axis=1)
    return np.asarray(gains_m2[np.arange(len(views)), most])


def _moved_m(normal: Array, pull: Array, count: int) -> Array:
    own = _blocks(normal, count)[:, :2, :2] + np.eye(2) / _UNSEEN_M**2
    pull = pull.reshape(count, 3)[:, :2]
    move_m = np.linalg.solve(own, pull[..., None])[..., 0]
    return np.asarray(np.hypot(*move_m.T) * ((move_m * pull).sum(axis=1) > _MOVED_CHI2))
