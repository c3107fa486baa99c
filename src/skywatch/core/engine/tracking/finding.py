"""Starts a flight at each place that one frame can have been sent from. No claim is looked at."""

import math

from skywatch.base.geo import EQUATOR_RADIUS_M, Point, distance_m, dot, east_north_up, minus, moved
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import fix
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.engine.tracking import flight as flights
from skywatch.core.engine.tracking.altitude import highest_m
from skywatch.core.engine.tracking.flight import Flight
from skywatch.core.engine.tracking.kalman import EAST, UP
from skywatch.core.engine.tracking.records import LOST_M, Belief

_BEHIND_M = (10e3, 120e3)
_NEAR_M = 300.0
_AWAY_M = (2e3, 3.5e3, 6e3, 10e3, 17e3, 28e3, 48e3, 82e3, 140e3, 240e3, 400e3)
_STEPS, _SLACK = 4, 0.1  # from each of those, and the share of it that one step may be
_MOST_STARTS = 4  # receivers to search behind
_HORIZON_M = 4120.0  # for the square root of each metre of height
_BEYOND_HORIZON_M = 40e3


@inner
def find(
    belief: Belief, ranges: Rows[Range], count: int, height_m: float, sigma_m: float, time: float
) -> int:
    """Returns how many places fit. Three hearers, or any number in one line, can leave two.

    A second place lies behind one of the receivers, so the search sets out from there too.
    """
    middle, found = fix.middle_of(ranges, count), 0
    for attempt in range(1 + len(_BEHIND_M) * min(count, _MOST_STARTS)):
        guess = middle
        if attempt:
            entry = ranges[(attempt - 1) // len(_BEHIND_M)]
            site, behind_m = (entry.x, entry.y, entry.z), _BEHIND_M[attempt % len(_BEHIND_M)]
            guess = moved(site, minus(site, middle), behind_m / (distance_m(site, middle) + 1.0))
        place, radius_m = fix.descend(ranges, count, guess, height_m, sigma_m)
        if radius_m == math.inf:  # it may fit all the same, too vaguely to be followed
            if not fits_near(ranges, count, place, sigma_m):
                continue
        elif _is_known(belief, found, place, radius_m):
            continue
        if not is_in_earshot(ranges[:count], place, highest_m(belief, height_m, sigma_m)):
            continue
        is_sharp = radius_m < LOST_M and not fix.fits_afar(
            ranges, count, place, radius_m, height_m, sigma_m
        )
        if not is_sharp or found == len(belief.flights):
            belief.flights[0].time = belief.flights[1].time = 0.0
            return found + 1
        flights.start(belief.flights[found], place, radius_m, sigma_m * sigma_m, time)
        found += 1
    if found and count == 3 and _fits_elsewhere(belief, found, ranges, height_m, sigma_m):
        belief.flights[0].time = belief.flights[1].time = 0.0
    return found


@inner
def fits_near(ranges: Rows[Range], count: int, place: Point, sigma_m: float) -> bool:
    rg.aim(ranges, count, place, sigma_m)
    return rg.fits(rg.total(ranges, count)[0], _NEAR_M * _NEAR_M)


@inner
def _fits_elsewhere(
    belief: Belief, found: int, ranges: Rows[Range], height_m: float, sigma_m: float
) -> bool:
    """Whether three ranges fit a place that no search settled on.

    Behind a receiver, a whole ray fits almost alike. A little noise puts its best place beyond the
    horizon, or nowhere, and a search runs off past the rest. So each distance is tried in turn.
    """
    fits = False
    for away_m in _AWAY_M:
        place = _at_distance(ranges[:3], away_m, height_m)
        for _ in range(_STEPS):
            place = moved(place, east_north_up(place)[2], height_m - rg.altitude_m(place))
            rg.aim(ranges, 3, place, sigma_m)
            sums, (east, north, _) = rg.total(ranges, 3)[0], east_north_up(place)
            east_m, north_m, _ = rg.solve(sums, _SLACK * _SLACK * away_m * away_m)
            place = moved(moved(place, east, east_m), north, north_m)
        is_new = True
        for flight in belief.flights[:found]:
            is_new &= distance_m(flights.place(flight), place) > 2.0 * flights.sigma(flight, EAST)
        if is_new and is_in_earshot(ranges[:3], place, highest_m(belief, height_m, sigma_m)):
            fits |= rg.fits(sums, _NEAR_M * _NEAR_M)
    return fits


@inner
def _at_distance(ranges: Rows[Range], away_m: float, height_m: float) -> Point:
    """The likeliest place this far from the first hearer. Given that, the equations are linear."""
    first = ranges[0]
    for entry in ranges:
        first = entry if entry.range_m < first.range_m else first
    site, sums = (first.x, first.y, first.z), (0.0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0)
    east, north, up = east_north_up(site)
    up_m = height_m - rg.altitude_m(site) - 0.5 * away_m * away_m / EQUATOR_RADIUS_M
    slant_m = math.sqrt(away_m * away_m + up_m * up_m)
    for entry in ranges:
        line, later_m = minus((entry.x, entry.y, entry.z), site), entry.range_m - first.range_m
        along_m2 = 0.5 * (dot(line, line) - later_m * later_m) - slant_m * later_m
        along_m2 -= up_m * dot(line, up)
        sums = rg.add(sums, rg.term(dot(line, east), dot(line, north), along_m2, 1.0), 1.0)
    east_m, north_m, _ = rg.solve(sums, 1.0)
    scale = away_m / (math.sqrt(east_m * east_m + north_m * north_m) + 1e-9)
    return moved(moved(site, east, scale * east_m), north, scale * north_m)


@inner
def is_vague(flight: Flight, ranges: Rows[Range], count: int) -> bool:
    """Whether these ranges would fit a place much further off too, as from one town."""
    radius_m, sigma_m = (
        3.0 * flights.sigma(flight, EAST),
        math.sqrt(flights.covariance(flight, UP, UP)),
    )
    return fix.fits_afar(ranges, count, flights.place(flight), radius_m, flight.height_m, sigma_m)


@inner
def is_in_earshot(ranges: Rows[Range], place: Point, height_m: float) -> bool:
    """Whether most of these receivers are above the radio horizon of that place."""
    beyond = 0
    for entry in ranges:
        site = entry.x, entry.y, entry.z
        roots = math.sqrt(max(height_m, 0.0)) + math.sqrt(max(rg.altitude_m(site), 0.0))
        beyond += distance_m(site, place) > _HORIZON_M * roots + _BEYOND_HORIZON_M
    return 3 * beyond < len(ranges)


@inner
def _is_known(belief: Belief, found: int, place: Point, radius_m: float) -> bool:
    is_known = False
    for flight in belief.flights[:found]:
        is_known |= distance_m(flights.place(flight), place) < radius_m
    return is_known
