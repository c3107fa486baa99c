"""Whether a fit may be believed, given that the claims that it was made from may be false.

Aircraft that are all out by one offset look just like sites that are all out by its opposite. Only
the listings tell the two apart: volunteers do not all make one mistake.
"""

from typing import Final

import numpy as np
from scipy.spatial.distance import cdist

from skywatch.base.jit import Array
from skywatch.core.learning.clocks.offsets.differences import observed
from skywatch.core.learning.clocks.offsets.fit import is_enough, shared_offset
from skywatch.core.learning.clocks.sites.arrivals import Arrivals
from skywatch.core.learning.clocks.sites.fit import Fit
from skywatch.core.learning.clocks.sites.frames import apart_m, shifts_to
from skywatch.core.learning.clocks.tracks import MAX_NOISE_M, MOVED, MOVED_M, points, rounding_m2
from skywatch.core.learning.clocks.window import Window
from skywatch.core.model.clocks import Proof

_OFFSET_M, _LED_M = 100.0, 150.0  # of all the sites together, and of one
_STRAINED_M: Final = 60.0
_FEW, _FEW_SHARE = 2, 0.1  # so many members may be strained by faults of their own
_TROUBLED_SHARE: Final = 1 / 3
_QUIET_M: Final = 120.0
_RESTLESS: Final = 1.5  # its noise among its neighbours, over that in a fit
_SAME_SIGMAS: Final = 3.0
_REFUTING_AIRCRAFT: Final = 5
_CAREFUL_M: Final = 50.0
_CARELESS_M: Final = 1000.0  # neighbours can share a larger mistake, by all naming one town
_LIKELIER_NATS: Final = 6.0
_PROOF_NATS: Final = 1.5  # so proven sites must come twice as near, which chance does not do


def is_sound(found: Fit) -> Array:
    """Which members' copies the fit explains."""
    return np.asarray(
        (found.noise_m < MAX_NOISE_M)
        & (found.strain_m < _STRAINED_M)
        & (found.moved_m < _STRAINED_M)
    )


def is_strained(found: Fit) -> Array:
    """Which members misfit alike in all of one aircraft's messages."""
    return np.asarray(found.strain_m > _STRAINED_M)


def is_spoofed(found: Fit, tracks: Array) -> bool:
    """Whether the aircraft share an offset, or some do, so that no sites can suit them all."""
    shared = not np.hypot(*found.offset_m) < _OFFSET_M
    placed = (tracks["proof"] == Proof.PROVEN) | (tracks["moves"] > MOVED)
    explained = placed & _is_troubled(tracks)
    return shared or _are_many(is_strained(found) & ~explained, found)


def is_moved_with_neighbours(found: Fit, listed: Array) -> Array:
    """Which members the fit takes from their listings together, as a spoof of their area would.

    The fit's own offset is one for the whole party, so it misses a spoof that covers only a part.
    Each move is tried on ever more of the nearest members. If their mistakes are their own, it
    seems `_LIKELIER_NATS` likelier at some point only once in 400 tries (Ville's inequality).
    """
    moves_m = shifts_to(points(listed), found.places)[:, :2]
    nearest = cdist(found.places, found.places).argsort(axis=1, kind="stable")
    careful_m = _CAREFUL_M + np.sqrt(rounding_m2(listed, 0.01))
    own_m, left_m = np.hypot(*moves_m.T), cdist(moves_m, moves_m)
    nats = _likelier_nats(own_m.clip(max=_CARELESS_M), left_m.clip(max=_CARELESS_M), careful_m)
    np.fill_diagonal(nats, 0.0)
    nats = np.take_along_axis(nats * np.isfinite(found.noise_m), nearest, axis=1).cumsum(axis=1)
    shared = (nats.max(axis=1) > _LIKELIER_NATS) & (own_m > _OFFSET_M)
    sharing = shared[:, None] & (np.arange(len(listed)) <= nats.argmax(axis=1)[:, None])
    return np.asarray(np.bincount(nearest[sharing], minlength=len(listed)) > 0)


def _likelier_nats(old_m: Array, new_m: Array, careful_m: Array | float = _CAREFUL_M) -> Array:
    """Of a listing's being `new_m` out rather than `old_m`. Each size of mistake is as common."""
    return np.asarray(2.0 * np.log((careful_m + old_m) / (careful_m + new_m)))


def moves_a_site(found: Fit, tracks: Array) -> bool:
    moved_m = apart_m(points(tracks), found.places)
    return bool((moved_m > np.maximum(found.members["vague_m"], _OFFSET_M)).any())


def could_be_offset(window: Window, tracks: Array, rows: Array, now: float) -> bool:
    """Whether these sites could stay where they are, if some of the aircraft shared an offset."""
    traffic = observed(window, tracks, rows, now)
    return is_enough(traffic) and shared_offset(traffic) is not None


def contradicts_proof(found: Fit, tracks: Array) -> bool:
    """Whether the claims need many proven sites to be wrong. Antennas are moved one at a time.

    That also shows an offset which grew too slowly to show in any one fit.
    """
    proven = tracks["proof"] == Proof.PROVEN
    led_m = shifts_to(points(tracks), found.places)[:, :2] - found.offset_m
    crept = proven.any() and np.hypot(*np.median(led_m[proven], axis=0)) > _OFFSET_M
    misfit = _was_tried(found) & ~is_sound(found) & ~_is_troubled(tracks)
    return bool(crept or _are_many(proven & (misfit | (np.hypot(*led_m.T) > _LED_M)), found))


def suits_listings_better(found: Fit, tracks: Array, listed: Array) -> bool:
    """Whether the fit needs clearly fewer or smaller mistakes than the published sites do."""
    new_m, old_m = (apart_m(points(listed), each) for each in (found.places, points(tracks)))
    nats = _likelier_nats(old_m, new_m) - _PROOF_NATS * (tracks["proof"] == Proof.PROVEN)
    told = is_sound(found) & (found.members["vague_m"] < np.abs(old_m - new_m))
    return bool(nats[told].sum() > _LIKELIER_NATS)


def is_led_off(found: Fit, tracks: Array) -> Array:
    """Which proven sites the fit has elsewhere."""
    proven = tracks["proof"] == Proof.PROVEN
    return np.asarray(proven & (apart_m(points(tracks), found.places) > _LED_M))


def is_in_question(found: Fit, tracks: Array) -> Array:
    """Which proven sites suit neither their clocks nor this fit, which held them in place.

    Spoofers can mislead a fit, and forgers the clocks, so it takes both.
    """
    misfit = ~is_sound(found) | is_led_off(found, tracks)
    proven = tracks["proof"] == Proof.PROVEN
    return np.asarray(proven & misfit & _was_tried(found) & _is_troubled(tracks))


def has_left(found: Fit, arrivals: Arrivals, tracks: Array, loose: Array) -> Array:
    """Which of the proven sites that this fit let `loose` have gone, and leave all others at peace.

    Only sites that stay put are witnesses. False claims can make a clock noisy, and suit two of
    them, so it takes three unless the clocks have found more than noise. Nor is a clock at
    peace if the fit strains its site, or suits it far better than its neighbours do. Both happen at
    the edge of a forgery.
    """
    steady = ~loose & (tracks["moves"] < MOVED)
    needed = np.where(tracks["disputed"] | (tracks["island"] == 0), 2, 3)
    restless = tracks["noise_m2"] > np.maximum(_QUIET_M, _RESTLESS * found.noise_m) ** 2
    restless |= np.isfinite(found.noise_m) & is_strained(found)
    at_peace = not (restless & ~loose & (tracks["proof"] == Proof.PROVEN)).any()
    gone = loose & is_sound(found) & has_moved(found, tracks) & at_peace
    gone &= is_outnumbered(found, arrivals, steady, needed[arrivals.member])
    after = tracks.copy()
    after["proof"][gone] = Proof.FOUND
    return np.asarray(gone & (not (is_spoofed(found, after) or contradicts_proof(found, after))))


def has_moved(found: Fit, tracks: Array) -> Array:
    """Whether the latest span, or the fit as a whole, clearly has each antenna elsewhere."""
    spread_m2 = found.members["vague_m"] ** 2 + tracks["site_m2"][:, [0, 2]].sum(axis=1)
    least_m = np.maximum(_SAME_SIGMAS * np.sqrt(spread_m2), MOVED_M)
    elsewhere = is_sound(found) & (apart_m(points(tracks), found.places) > least_m)
    return np.asarray(elsewhere | (found.moved_m > MOVED_M))


def _is_troubled(tracks: Array) -> Array:
    """Which clocks disagree with their neighbours, wherever the aircraft may really be.

    If many do, as when they start under a spoof, that says nothing of any one.
    """
    noisy = tracks["noise_m2"] > _QUIET_M**2
    troubled = (tracks["island"] == 0) | tracks["disputed"] | noisy
    proven = tracks["proof"] == Proof.PROVEN
    return np.asarray(troubled & (troubled[proven].sum() <= _TROUBLED_SHARE * proven.sum()))


def _are_many(members: Array, found: Fit) -> bool:
    return bool(members.sum() > max(_FEW, _FEW_SHARE * np.isfinite(found.noise_m).sum()))


def _was_tried(found: Fit) -> Array:
    return np.asarray(np.isfinite(found.lines["miss_m"]) | (found.lines["refused"] > 0))


def is_outnumbered(
    found: Fit, arrivals: Arrivals, witnesses: Array | bool = True, needed: Array | int = 2
) -> Array:
    """Whether each member shared enough aircraft whose claims other members bore out.

    Only then is a misfit its own fault. False claims would put its neighbours out too.
    """
    hearers, count = np.diff(arrivals.edges), len(found.members)
    agrees = (
        found.agrees & (witnesses & is_sound(found) & (found.noise_m < _QUIET_M))[arrivals.member]
    )
    others = np.add.reduceat(agrees, arrivals.edges[:-1], dtype=int).repeat(hearers) - agrees
    pairs = arrivals.aircraft * count + arrivals.member
    aircraft = np.bincount(np.unique(pairs[others >= needed]) % count, minlength=count)
    return np.asarray(_was_tried(found) & (aircraft >= _REFUTING_AIRCRAFT))
