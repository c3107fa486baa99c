"""Asks arrival times whether a receiver stands at its listed site, or at an image of that.

By reach alone, a slip in every row of the list looks like a spoof towards the image. But two
receivers' counters differ by a straight line plus the difference of their ranges, and that holds
for many aircraft only from the right sites. No clock need be calibrated, as none could be.
"""

import math
from enum import IntEnum
from typing import Final

import numpy as np

from skywatch.base.geo import Point, distance_m, dot, east_north_up, minus, moved
from skywatch.base.jit import Array, Record, inner, kernel
from skywatch.core.learning.radios.pairs import (
    AIRCRAFT,
    PAIR,
    as_point,
    is_steady,
    majority,
    note_run,
    offset_spread_m,
)

_SEATS: Final = 1024  # receivers that are tried at once
_PEERS: Final = 6  # of a receiver
_PROOF: Final = 4  # aircraft that fit, over all pairs, less one for each pair's offset
_ROUGH_PROOF: Final = 16
_PATIENCE_S, _LONGEST_S, _REST_S = 6.0, 30.0, 10.0
_CONFIRMED: Final = 2  # repeats
_CLOSEST_M, _FIT_M, _MISFIT_M = 50.0, 1000.0, 3000.0
_BETTER, _ROUGHLY_BETTER = 4.0, 2.0  # times
_GRID_M, _GRID, _FINEST_M, _MOST_MOVES = 60e3, 6, 200.0, 60  # the search for a shift

FAR_APART_M: Final = 1500e3
"""Then one aircraft near the other site is no coincidence."""


class Finding(IntEnum):
    NONE = 0
    LISTED = 1
    IMAGE = 2
    NEITHER = 3  # the claims are false, or the image is not quite right either
    SHIFTED = 4  # the claims are false: they fit the listed sites if they are all moved alike


CASE: Final = np.dtype(
    [
        ("sites", "f8", (2, 3)),  # the listed one, and the image in question
        ("rounding_m", "f8"),  # one sigma, of both
        ("due", "f8"),  # its next trial; infinite while none is called for
        ("finding", "i4"),
        ("repeats", "i4"),  # of that finding
    ],
    align=True,
)
_SEAT: Final = np.dtype(
    [
        ("receiver", "i4"),
        ("count", "i4"),
        ("began", "f8"),
        ("searched", "?"),
        ("pairs", PAIR, _PEERS),
    ],
    align=True,
)


def new_seats() -> Array:
    return np.zeros(_SEATS, _SEAT)


@kernel
def note(cases: Array, seats: Array, messages: Array, copies: Array) -> None:
    """Keep three messages of each aircraft that one on trial shares with a peer."""
    for message in messages:
        own = copies[message.first : message.first + message.count]
        for copy in own:
            if cases[copy.receiver].due > message.time or not math.isfinite(copy.reading_s):
                continue
            seat = seats[copy.receiver % _SEATS]
            if not seat.count:
                seat.receiver, seat.began, seat.searched = copy.receiver, message.time, False
            for other in own[: len(own) if seat.receiver == copy.receiver else 0]:
                if other.receiver != copy.receiver and math.isfinite(other.reading_s):
                    _note_pair(seat, message, copy, other)


@inner
def _note_pair(seat: Record, message: Record, copy: Record, other: Record) -> None:
    if seat.count < _PEERS:
        seat.pairs[seat.count].peer, seat.pairs[seat.count].count = other.receiver, 0
    for place in range(min(seat.count + 1, _PEERS)):
        if seat.pairs[place].peer == other.receiver:
            seat.count += place == seat.count
            note_run(seat.pairs[place], message, copy.reading_s, other.reading_s)
            return


def end_round(cases: Array, seats: Array, now: float) -> None:
    """End each trial that has a finding, or has lasted too long."""
    _end_trials(cases, seats, now, np.zeros(AIRCRAFT))


@kernel
def _end_trials(cases: Array, seats: Array, now: float, work: Array) -> None:
    for seat in seats:
        if not seat.count:
            continue
        case, lasted_s = cases[seat.receiver], abs(now - seat.began)
        finding = _find(seat, cases, lasted_s, work)
        if finding == Finding.NONE.value and lasted_s < _LONGEST_S:
            continue
        seat.count, case.due = 0, now + _REST_S
        if finding != Finding.NONE.value:
            _record(case, finding)


@inner
def _record(case: Record, finding: int) -> None:
    """No spoof unseats a site that has been confirmed, nor clears such an image."""
    proven = case.finding == Finding.IMAGE.value and case.repeats >= _CONFIRMED
    if finding >= Finding.NEITHER.value and proven:
        return
    if case.finding == Finding.SHIFTED.value and finding != Finding.IMAGE.value:
        finding = Finding.SHIFTED.value
    case.finding, case.repeats = finding, (case.repeats + 1) * (finding == case.finding)
    if finding in (Finding.LISTED.value, Finding.SHIFTED.value) and case.repeats >= _CONFIRMED:
        case.due = np.inf


@inner
def _find(seat: Record, cases: Array, lasted_s: float, work: Array) -> int:
    """Each pair votes. A peer that stands at its image has shown the claims to be true, so that
    a misfit is this site's own, and the image need only be much the better. That is also enough
    if most pairs say so, as when the sites are misplaced too."""
    case = cases[seat.receiver]
    listed = image = roughly = misfit = steady = total = among_shifted = 0
    unshifted_m = 0.0
    for pair in seat.pairs[: seat.count]:
        peer, runs = cases[pair.peer], pair.runs[: pair.count]
        listed_m, image_m = _best_m(runs, case, 0, peer, work), _best_m(runs, case, 1, peer, work)
        shifted_m = offset_spread_m(
            runs, as_point(case.sites[1]), _shifted(case, peer, 0.0, 0.0)[1], work
        )
        weight, slack_m = majority(len(runs)) - 1, math.hypot(case.rounding_m, peer.rounding_m)
        listed += weight * _beats(listed_m, image_m, slack_m)
        roughly += weight * (min(listed_m, shifted_m) > _MISFIT_M + _ROUGHLY_BETTER * image_m)
        if peer.finding == Finding.IMAGE.value:
            slack_m, shifted_m = np.inf, np.inf
        image += weight * _beats(image_m, min(listed_m, shifted_m), slack_m)
        if is_steady(runs):
            misfit += weight * (image_m > _MISFIT_M + 2.0 * slack_m)
            steady += weight
            unshifted_m += weight * min(listed_m, image_m)
        total += weight
        among_shifted += weight * (peer.finding == Finding.SHIFTED.value)
    if image >= max(_PROOF, total / 3, 2 * max(listed, misfit)):
        return Finding.IMAGE.value
    far = distance_m(as_point(case.sites[0]), as_point(case.sites[1])) >= FAR_APART_M
    if far and among_shifted >= max(_PROOF, total / 3):
        return Finding.SHIFTED.value  # at its image, it could not hear what they hear
    if far and misfit >= _ROUGH_PROOF and lasted_s > _PATIENCE_S:
        fits = _fits_a_shift(seat, cases, _FIT_M, work)
        return Finding.SHIFTED.value if fits else Finding.NEITHER.value
    if listed >= max(_PROOF, 2 * image) and (lasted_s > _PATIENCE_S or not far):
        return Finding.LISTED.value
    if roughly >= max(_ROUGH_PROOF, total / 2):
        return Finding.IMAGE.value
    if lasted_s > _PATIENCE_S and misfit >= max(_PROOF, steady / 2, 2 * image):
        return Finding.NEITHER.value
    if lasted_s > _PATIENCE_S and steady >= _ROUGH_PROOF and not seat.searched:
        # Among sites that stand close together no misfit is large, but a shift's is far smaller.
        seat.searched, limit_m = True, min(unshifted_m / steady / _BETTER, _FIT_M)
        if limit_m > _CLOSEST_M and _fits_a_shift(seat, cases, limit_m, work):
            return Finding.SHIFTED.value
    return Finding.NONE.value


@inner
def _fits_a_shift(seat: Record, cases: Array, limit_m: float, work: Array) -> bool:
    """Search for a spoof that takes this site to near its image: on a grid, and then downhill."""
    best_m, step_m, reach = math.inf, _GRID_M, _GRID
    east_m = north_m = 0.0
    for _ in range(_MOST_MOVES):
        from_east_m, from_north_m = east_m, north_m
        for column in range(-reach, reach + 1):
            for row in range(-reach, reach + 1):
                shift_m = from_east_m + column * step_m, from_north_m + row * step_m
                misfit_m = _misfit_m(seat, cases, shift_m, work)
                if misfit_m < best_m:
                    best_m, east_m, north_m = misfit_m, shift_m[0], shift_m[1]
        if reach == _GRID or (east_m == from_east_m and north_m == from_north_m):
            step_m, reach = step_m / 2.0, 2
        if best_m < limit_m or step_m < _FINEST_M:
            break
    return best_m < limit_m


@inner
def _misfit_m(seat: Record, cases: Array, shift_m: tuple[float, float], work: Array) -> float:
    """The mean spread of the steady pairs. Slipped sites would have their baselines mirrored."""
    total_m = count = 0.0
    for pair in seat.pairs[: seat.count]:
        if is_steady(pair.runs[: pair.count]):
            here, there = _shifted(cases[seat.receiver], cases[pair.peer], shift_m[0], shift_m[1])
            total_m += offset_spread_m(pair.runs[: pair.count], here, there, work)
            count += 1.0
    return total_m / count


@inner
def _shifted(case: Record, peer: Record, east_m: float, north_m: float) -> tuple[Point, Point]:
    """Where a spoof takes both sites, if it takes this one to so far from its image."""
    listed, image = as_point(case.sites[0]), as_point(case.sites[1])
    east, north, _ = east_north_up(image)
    here = moved(moved(image, east, east_m), north, north_m)
    here = there = moved(here, here, math.sqrt(dot(image, image) / dot(here, here)) - 1.0)
    line = minus(as_point(peer.sites[0]), listed)
    old, new = east_north_up(listed), east_north_up(here)
    for axis in range(3):
        there = moved(there, new[axis], dot(line, old[axis]))
    return here, there


@inner
def _beats(spread_m: float, other_m: float, slack_m: float) -> bool:
    return spread_m < _FIT_M + slack_m and other_m > _FIT_M + _BETTER * spread_m


@inner
def _best_m(runs: Array, case: Record, site: int, peer: Record, work: Array) -> float:
    """With the peer at whichever of its own two sites fits better, unless that is its image."""
    here = as_point(case.sites[site])
    spread_m = offset_spread_m(runs, here, as_point(peer.sites[1]), work)
    if peer.finding == Finding.IMAGE.value:
        return spread_m
    return min(spread_m, offset_spread_m(runs, here, as_point(peer.sites[0]), work))
