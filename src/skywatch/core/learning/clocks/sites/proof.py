"""Which of a fit's results replace the sites that the clocks and the engine use."""

import math
from typing import Final

import numpy as np

from skywatch.base.geo import LIGHT_M_S
from skywatch.base.jit import Array, kernel
from skywatch.core.learning.clocks.sites.fit import Fit
from skywatch.core.learning.clocks.sites.frames import apart_m, at_heights, heights_m, shifts_to
from skywatch.core.learning.clocks.tracks import (
    MOVED,
    forget_lines,
    listed_height_m2,
    note_move,
    points,
    rounding_m2,
)
from skywatch.core.model.clocks import UNTRIED_SITE_M, Proof

PROVEN_M: Final = 50.0
"""One sigma, all told."""

_NEAR_ENOUGH_M: Final = 70.0  # with the error of a listed place that the fit cannot refute
_LEAST_SHIFT_M: Final = 20.0
_SURER: Final = 0.7  # in variance
_SUSPECT_CHI2, _REFUTED_CHI2 = 4.0, 14.0
_CARELESS_SHARE: Final = 1 / 6
_MAST_M: Final = 30.0  # the least doubt of a listed height
_WRONG_HEIGHT_CHI2: Final = 4.0
_UNFORESEEN: Final = 0.5  # of a move: how far from the guess its clock may turn out to be
_NEW_LINE_M: Final = 1000.0
_STEADY_FITS: Final = 6  # show that an antenna which is far from its listing is not on the move
_ANYWHERE_M: Final = 1e7
_BENT_M: Final = 150.0


def publish(tracks: Array, listed: Array, found: Fit, sound: Array, wanted: Array) -> None:
    """Adopt the `wanted` members' sites. A proven place is final, so that no drag leads it off."""
    rows = found.members["receiver"]
    old = tracks[rows]
    final = old["proof"] == Proof.PROVEN
    borne_out = _is_borne_out(listed, found, sound) & (apart_m(points(listed), points(old)) < 1.0)
    level_m = shifts_to(points(old), found.places)[:, :2]
    moves = ~final & ~borne_out & (np.hypot(*level_m.T) > _LEAST_SHIFT_M)
    east_m, north_m = level_m.T * ~moves  # what is not mended is error
    rise_m, height_m2 = _rises(old, listed, found, final & sound)
    site_m2 = np.column_stack([found.place_m2[:, 0], found.place_m2[:, 1, 1], height_m2])
    site_m2[:, :3] += np.column_stack([east_m**2, east_m * north_m, north_m**2])
    proven = (found.members["vague_m"] < PROVEN_M) & (_spread_m2(site_m2) < _NEAR_ENOUGH_M**2)
    far_out = apart_m(points(listed), found.places) > _NEW_LINE_M
    proven &= ~far_out | (found.members["fits"] >= _STEADY_FITS)
    kept = final & (_spread_m2(site_m2) > _SURER * _spread_m2(old["site_m2"]))
    site_m2[kept, :3] = old["site_m2"][kept, :3]
    # Last digits are dropped, since they depend on the processor and would name another model.
    tracks["site_m2"][rows[wanted]] = site_m2[wanted].round()
    tracks["proof"][rows[wanted]] = np.where(final | proven, Proof.PROVEN, Proof.SURVEYED)[wanted]
    tracks["borne_out"][rows[wanted]] = borne_out[wanted]
    places = np.where(moves[:, None], found.places, points(old))
    places = at_heights(places, heights_m(points(old)) + rise_m).round(1)
    changed = wanted & (moves | (rise_m != 0.0))
    _move(tracks, rows[changed], places[changed])


def _rises(tracks: Array, listed: Array, found: Fit, final: Array) -> tuple[Array, Array]:
    """How far to raise each site, and its height's variance then. One stands until it is refuted.

    A rise of all the `final` sites is not taken, since false altitudes would look the same.
    """
    now_m = heights_m(points(tracks))
    up_m = heights_m(found.places) - now_m
    up_m -= np.median(up_m[final]) if final.any() else 0.0
    refuted = up_m**2 > _WRONG_HEIGHT_CHI2 * found.height_m2
    stands = ~refuted & (np.abs(now_m - listed["alt_m"]) < 1.0)
    most_m2 = np.where(stands, listed_height_m2(listed) + _MAST_M**2, np.inf)
    return up_m * refuted, np.minimum(found.height_m2 + up_m**2 * ~refuted, most_m2)


def _is_borne_out(listed: Array, found: Fit, sound: Array) -> Array:
    """Which listings the fit leaves standing, among neighbours who nearly all took such care.

    Thin traffic takes hours to prove a site, and it need not be doubted meanwhile.
    """
    level_m = shifts_to(points(listed), found.places)[:, :2]
    chi2 = (level_m * np.linalg.solve(found.place_m2, level_m[..., None])[..., 0]).sum(axis=1)
    chi2[np.hypot(*level_m.T) < _LEAST_SHIFT_M] = 0.0
    chi2[rounding_m2(listed, 0.01) > 0.0] = np.inf
    careful = np.count_nonzero(chi2[sound] > _SUSPECT_CHI2) <= _CARELESS_SHARE * sound.sum()
    return np.asarray(careful & (chi2 < _REFUTED_CHI2))


def _spread_m2(site_m2: Array) -> Array:
    return np.asarray(site_m2[:, 0] + site_m2[:, 2])


@kernel
def withdraw(tracks: Array, rows: Array) -> None:
    """These sites no longer fit, so they may be searched for. Some may only have a bad clock.

    One that was proven has moved, and is doubted where it was, until it is found again.
    """
    for row in rows:
        track = tracks[row]
        if track.proof == Proof.PROVEN.value:
            note_move(track, math.inf, track.fit_m2)
            track.fit_m2 = _ANYWHERE_M**2  # so that finding it does not count as a second move
            track.site_m2[0] = track.site_m2[2] = UNTRIED_SITE_M**2
        if track.proof > Proof.FOUND.value:
            track.proof, track.due = Proof.FOUND.value, -math.inf


def _move(tracks: Array, rows: Array, places: Array) -> None:
    """A clock had taken up its site's error towards its usual traffic, and now gives that back."""
    move_m = shifts_to(points(tracks[rows]), places)
    for axis, values in zip("xyz", places.T, strict=True):
        tracks[axis][rows] = values
    usual = np.column_stack([tracks["vantage"][axis][rows] for axis in ("east", "north", "up")])
    tracks["island_s"][rows] -= (move_m * usual).sum(axis=1) / LIGHT_M_S
    level_m = np.hypot(move_m[:, 0], move_m[:, 1])
    lost = tracks["fit_m2"][rows] == _ANYWHERE_M**2
    tracks["crept_m"][rows] += level_m * (~lost & (tracks["moves"][rows] > MOVED))
    tracks["fit_m2"][rows[lost]] = _spread_m2(tracks["site_m2"][rows[lost]])
    tracks["offset_m2"][rows] += (_UNFORESEEN * level_m) ** 2
    forget_lines(tracks, rows[level_m > _NEW_LINE_M])


def drop_bent_lines(tracks: Array, rows: Array, lines: Array, vague_m: Array) -> None:
    """A wrong site bends its neighbours' clocks too. The fit's own `lines` show which."""
    old = tracks[rows]
    groups = old["island"] * (lines["ruler"].max(initial=0) + 1) + lines["ruler"]
    for group in np.unique(groups[old["island"] > 0]):
        among = groups == group
        line, track = lines[among], old[among]
        ahead_s = (np.median(line["offset_m"]) - line["offset_m"]) / (LIGHT_M_S + line["rate_m_s"])
        ahead_s += line["reading_s"] - track["reading_s"]
        time_m = (track["island_s"] + ahead_s * track["rate"]) * LIGHT_M_S
        bent = np.abs(time_m - np.median(time_m)) > _BENT_M + 2.0 * vague_m[among]
        forget_lines(tracks, rows[among][bent])
