"""What is believed of a tracked aircraft, and how each frame changes that.

| flights | a frame                                                                     |
| ------- | --------------------------------------------------------------------------- |
| none    | starts one at each place that fits, if three or more heard it               |
| two     | counts for the one that it alone fits. Until one wins, the radius holds both |
| one     | moves it, if need be without one mistimed copy. Too many refusals end it.   |
"""

import math

from skywatch.base.geo import Point, distance_m, east_north_up, moved
from skywatch.base.jit import inner
from skywatch.core.engine.judging.timing import fix, mirror
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.tracking import altitude, blame, exposure, finding, second_place
from skywatch.core.engine.tracking import flight as flights
from skywatch.core.engine.tracking.flight import Flight
from skywatch.core.engine.tracking.kalman import EAST, NORTH, SPEED, UP
from skywatch.core.engine.tracking.records import LOST_M, Belief, Frame, Tick
from skywatch.core.physics import FASTEST_M_S, HARDEST_TURN_M_S2

_SIGMAS = 2.45  # in a 95% radius
_LASTING_S = 0.9
"""Errors of clocks and sites do not average out. The filter acts as if they did, over this long."""
_SEARCH_EVERY_S = 0.9
_COASTS_S = 20.0
_MOST_REFUSALS, _FORGIVEN = 3.0, 0.1
_DECISIVE_CHI2 = 25.0
_WINNING_LEAD, _LEAD_KEPT = 3.0, 0.97  # in frames; from each to the next
_PROBATION = 10  # checks
_LEAST_CHECKS = 2
_IMAGE_RADII = 4.0  # a nearer image is not told from the flight
_CROSSING_RADII = 2.0  # nor a nearer second place
_RATE_STEP_M_S, _VOUCHED_EVERY_S = 30.0, 3.0
"""A jammer that takes the aircraft's fixes also unlocks GPS clocks, and then nothing vouches."""


@inner
def take(belief: Belief, frame: Frame, tick: Tick) -> None:
    count = _load(belief, frame, tick)
    if count < 2:
        return
    altitude.note(belief, frame)
    first, second = belief.flights[0], belief.flights[1]
    if frame.time > first.time + _COASTS_S:
        first.time = second.time = 0.0
    if first.time and not second.time:
        altitude.weigh(belief, flights.place(first), tick.ranges, count, frame.time)
    if first.time:
        _follow(belief, count, frame.time, tick)
    is_due = count > belief.searched_with or frame.time > belief.searched + _SEARCH_EVERY_S
    if not first.time and count >= 3 and is_due:
        belief.searched, belief.searched_with = frame.time, count
        _begin(belief, count, frame.time, tick)
    if first.time:
        altitude.note_slide(belief, flights.place(first), tick.ranges, count, frame.time)


@inner
def keep_near(belief: Belief, known: Point, radius_m: float, time: float) -> None:
    """Other evidence has it over this circle. If just one flight is there, that is the one.

    Its hearers may never tell it from its image, but it cannot leap from one to the other.
    """
    first, second = belief.flights[0], belief.flights[1]
    if not first.time:
        return
    if second.time:
        is_first = _is_near(first, known, radius_m, time)
        if is_first == _is_near(second, known, radius_m, time):
            return
        belief.flights[0] = belief.flights[0 if is_first else 1]
        second.time = belief.second_m = 0.0
    if belief.image_m > _IMAGE_RADII * radius_m and _is_near(first, known, radius_m, time):
        belief.knows_side = True


@inner
def _is_near(flight: Flight, known: Point, radius_m: float, time: float) -> bool:
    reach_m = 2.0 * (radius_m + _radius_m(flight, 0.0)) + FASTEST_M_S * abs(time - flight.time)
    return distance_m(flights.place(flight), known) < reach_m + flight.height_m


@inner
def place_at(belief: Belief, time: float) -> tuple[Point, float]:
    """Where it is at a time near that of its last frame, and a 95% radius, which may be endless."""
    flight, rival = belief.flights[0], belief.flights[1]
    place, step_s = flights.place(flight), time - flight.time
    if not flight.time or belief.checks < _LEAST_CHECKS:
        return place, math.inf
    elsewhere_m = max(belief.image_m * (not belief.knows_side), belief.second_m)
    radius_m = math.sqrt(square(_radius_m(flight, abs(step_s)), altitude.doubt_m(belief)))
    radius_m = math.sqrt(square(radius_m, exposure.radius_m(flight.exposure))) + elsewhere_m
    if rival.time:
        apart_m = distance_m(place, flights.place(rival))
        radius_m = max(radius_m, apart_m + _radius_m(rival, abs(step_s)))
    east, north, _ = east_north_up(place)
    place = moved(place, east, step_s * flights.mean(flight, SPEED + EAST))
    return moved(place, north, step_s * flights.mean(flight, SPEED + NORTH)), radius_m


@inner
def _radius_m(flight: Flight, age_s: float) -> float:
    sigma_m = flights.sigma(flight, EAST) + age_s * flights.sigma(flight, SPEED)
    turned_m = 0.5 * HARDEST_TURN_M_S2 * age_s * age_s
    scatter = max(flight.misfit, 1.0) * (1.0 + _LASTING_S * flight.pace)
    return _SIGMAS * sigma_m * math.sqrt(scatter) + turned_m


@inner
def _load(belief: Belief, frame: Frame, tick: Tick) -> int:
    if frame.count < 2:
        return 0
    for index in range(frame.count):
        copy = tick.copies[index]
        copy.receiver, copy.reading_s = frame.receivers[index], frame.readings_s[index]
    count = rg.load(tick.ranges, tick.copies, frame.count, tick.clocks, frame.time, tick.issued)
    for entry in tick.ranges[:count]:
        run_m = _RATE_STEP_M_S * max(frame.time - entry.clock.vouched - _VOUCHED_EVERY_S, 0.0)
        entry.variance_m2 += run_m * run_m + blame.doubt_m2(
            belief.blamed, entry.receiver, frame.time
        )
    return count


@inner
def _begin(belief: Belief, count: int, time: float, tick: Tick) -> None:
    """If nowhere fits, one copy may be mistimed, or the altitude false."""
    height_m, ranges = float(belief.altitude_m), tick.ranges
    sigma_m = altitude.sigma_m(belief, time)
    found = (
        sigma_m < altitude.ANY_SIGMA_M
        and finding.find(belief, ranges, count, height_m, sigma_m, time) > 0
    )
    if not found and (count > 3 or not sigma_m < altitude.ANY_SIGMA_M):
        found = finding.find(belief, ranges, count, altitude.ANY_M, altitude.ANY_SIGMA_M, time) > 0
    if not found and count > 4 and sigma_m < altitude.ANY_SIGMA_M:
        rg.swap(ranges, int(1e3 * time) % count, count - 1)  # another each time
        count -= 1
        finding.find(belief, ranges, count, height_m, sigma_m, time)
    belief.checks, belief.refusals, belief.lead, belief.knows_side = 0, 0.0, 0.0, False
    belief.second_m = 0.0
    if belief.flights[0].time:
        _follow(belief, count, time, tick)


@inner
def _follow(belief: Belief, count: int, time: float, tick: Tick) -> None:
    first, second = belief.flights[0], belief.flights[1]
    climb_m2_s = altitude.climb_m2_s(belief, time)
    reach_m = _radius_m(first, abs(time - first.time))
    chi2 = _offer(belief, 0, count, time, climb_m2_s, tick)
    fits_first = chi2 < _most_chi2(count)
    if second.time:
        rival_chi2 = _offer(belief, 1, count, time, climb_m2_s, tick)
        _choose(belief, chi2, rival_chi2, count, tick)
        chi2 = min(chi2, rival_chi2)
    elif count >= 3:
        blame.weigh(belief.blamed, tick.ranges[:count], tick.trials[0], time)
    if chi2 < _most_chi2(count):
        if count >= 3 and (belief.checks < _PROBATION or belief.image_m):
            _check(belief, count, tick)
        if count >= 3 and fits_first:  # or its second place is not that of these ranges
            _watch_second_place(belief, count, reach_m, tick)
        belief.refusals *= 1.0 - _FORGIVEN * min(count - 2, 2)
    else:
        belief.refusals += 1.0
    if belief.refusals > _MOST_REFUSALS or not _SIGMAS * flights.sigma(first, EAST) < LOST_M:
        first.time = second.time = 0.0


@inner
def _watch_second_place(belief: Belief, count: int, reach_m: float, tick: Tick) -> None:
    """Once that has come within reach, the aircraft may be at either, until a frame tells which.

    Filters cannot be trusted to keep the two apart, so the rival is put back whenever it strays.
    """
    flight, rival, ranges = belief.flights[0], belief.flights[1], tick.ranges
    place, height_m2 = flights.place(flight), flights.covariance(flight, UP, UP)
    rg.aim(ranges, count, place, 0.0)
    other, apart_m = second_place.other_than(place, ranges[:count])
    radius_m = _radius_m(flight, 0.0)
    highest_m = altitude.highest_m(belief, flight.height_m, math.sqrt(height_m2))
    is_close = apart_m < max(_CROSSING_RADII * radius_m, reach_m)
    is_open, belief.second_m = is_close or belief.second_m > 0.0 or rival.time > 0.0, 0.0
    if is_open and apart_m < math.inf and finding.is_in_earshot(ranges[:count], other, highest_m):
        belief.second_m = apart_m
        is_followed = rival.time and distance_m(flights.place(rival), place) > 0.5 * apart_m
        if not (is_close or is_followed):
            flights.start(rival, other, radius_m, height_m2, flight.time)
            belief.lead = 0.0


@inner
def _choose(belief: Belief, chi2: float, rival_chi2: float, count: int, tick: Tick) -> None:
    """A mistimed copy can favour the wrong flight, unless there are enough to check each other."""
    belief.lead *= _LEAD_KEPT
    if min(chi2, rival_chi2) < _most_chi2(count) and abs(chi2 - rival_chi2) > _DECISIVE_CHI2:
        belief.lead += math.copysign(_WINNING_LEAD if count > 3 else 1.0, rival_chi2 - chi2)
    if belief.lead <= -_WINNING_LEAD:
        belief.flights[0] = belief.flights[1]
    if abs(belief.lead) >= _WINNING_LEAD:
        belief.flights[1].time = 0.0
        belief.second_m = _fitting_second_m(belief.flights[0], count, tick) if count > 3 else 0.0
    elif _have_met(belief.flights[0], belief.flights[1]):
        belief.flights[1].time = 0.0


@inner
def _fitting_second_m(flight: Flight, count: int, tick: Tick) -> float:
    """To a second place that fits all these ranges, or 0. A rival can lose by merely straying."""
    place, ranges = flights.place(flight), tick.ranges
    rg.aim(ranges, count, place, 0.0)
    guess = second_place.other_than(place, ranges[:count])[0]
    sigma_m = math.sqrt(flights.covariance(flight, UP, UP))
    other, radius_m = fix.descend(ranges, count, guess, flight.height_m, sigma_m)
    apart_m = distance_m(place, other)
    fits = radius_m < math.inf or finding.fits_near(ranges, count, other, sigma_m)
    return apart_m if fits and apart_m > _CROSSING_RADII * _radius_m(flight, 0.0) else 0.0


@inner
def _check(belief: Belief, count: int, tick: Tick) -> None:
    """From one town or one line of receivers, a wrong place can go on fitting."""
    flight, belief.checks = belief.flights[0], belief.checks + 1
    if count > 3 and finding.is_vague(flight, tick.ranges, count):
        belief.refusals = math.inf
    rg.aim(tick.ranges, count, flights.place(flight), 0.0)
    mirror.note(belief.layout, tick.ranges, count, 1.0 / min(belief.checks, _PROBATION))
    belief.image_m = mirror.image_m(belief.layout, 0.0, 0.0)
    if belief.image_m and belief.image_m < _IMAGE_RADII * _radius_m(flight, 0.0):
        belief.knows_side = False  # it may be crossing their line


@inner
def _offer(
    belief: Belief, which: int, count: int, time: float, climb_m2_s: float, tick: Tick
) -> float:
    """Let a flight take the loaded ranges if they fit it. Returns their chi-square."""
    flight, trials, ranges = belief.flights[which], tick.trials, tick.ranges
    trials[0] = flight
    ahead = trials[0]
    height_m2 = flights.covariance(flight, UP, UP)
    room_m2 = max(altitude.ANY_SIGMA_M * altitude.ANY_SIGMA_M - height_m2, 0.0)
    flights.fly_on(ahead, time, min(climb_m2_s * abs(time - flight.time), room_m2))
    chi2, used = _try(count, tick), count
    if not chi2 < _most_chi2(count) and count > 4:
        sigma_m = flights.sigma(ahead, EAST)
        sums, centre = rg.total(ranges, count)
        worst = rg.worst_range(ranges, count, sums, centre, sigma_m * sigma_m)[0]
        rg.swap(ranges, worst, count - 1)
        used -= 1
        chi2 = _try(used, tick)
    if not chi2 < _most_chi2(count):
        return chi2
    if _is_too_fast(trials[1]):
        return math.inf
    higher_m, sigma_m = altitude.prior_m(belief, ahead.height_m, time)
    exposure.note(trials[1].exposure, ranges[:used], higher_m, sigma_m, abs(time - flight.time))
    belief.flights[which] = trials[1]
    return chi2


@inner
def _try(count: int, tick: Tick) -> float:
    tick.trials[1] = tick.trials[0]
    return flights.take(tick.trials[1], tick.ranges, count)


@inner
def _most_chi2(count: int) -> float:
    return 12.0 + 3.0 * count


@inner
def _is_too_fast(flight: Flight) -> bool:
    east, north = flights.mean(flight, SPEED + EAST), flights.mean(flight, SPEED + NORTH)
    return math.sqrt(east * east + north * north) > FASTEST_M_S + 2.0 * flights.sigma(flight, SPEED)


@inner
def _have_met(one: Flight, two: Flight) -> bool:
    return distance_m(flights.place(one), flights.place(two)) < flights.sigma(one, EAST)
