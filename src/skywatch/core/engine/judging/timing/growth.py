"""Drag-offs, by their growth: clocks that agreed on a track's claims have gradually parted.

Most faults of a clock, a site or a path are there from the first message, or come in a step, and
growth rules those out. A few of the track's hearers have seats, and every pair of them is followed.
"""

import math
from typing import Annotated

from skywatch.base.jit import inner
from skywatch.base.rows import Float32, Float64, Int32, Row, Rows, UInt32
from skywatch.core.engine.judging.timing import honest, pairs
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.doubts import square
from skywatch.core.engine.judging.timing.pairs import Pair
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.model.clocks import ClockState, Proof

_SEATS = 7
_ROW, _COLUMN = (1 << _SEATS) - 1, sum(1 << _SEATS * row for row in range(_SEATS))


class Seat(Row):
    """A hearer, as of its latest range."""

    receiver: Int32  # plus one, so that 0 is a free seat
    time_s: Float32
    vouched_s: Float32
    east: Float32
    north: Float32
    tilt_m: Float32
    excused_m_s: Float32  # the change that a wrong site would make, as its line of sight turns
    residual_m: Float32  # against the others of that message
    noise_m2: Float32
    lasting_m2: Float32
    direct: UInt32  # as its clock has them
    slips_hz: Float32
    level_m: Float32  # by `level`: its residual as its pairs show it
    level_m2: Float32  # the variance of that; 0 if they do not
    weight: Float32  # for `odds` to work in, as is `residual_m` between messages


class Growth(Row):
    since: Float64  # the times of its seats and pairs run from this
    parted: Float64  # when a pair was last parting
    seats: Annotated[Rows[Seat], _SEATS]
    pairs: Annotated[Rows[Pair], _SEATS * (_SEATS - 1) // 2]


_JITTER_S = 0.1  # of an honest position's age
_LEAST_SIGHT2 = 0.01
_KEPT_S, _COUNTS_S, _FRESH_S = 10.0, 8.0, 4.0  # a seat; a pair's gap; its clocks, as timing it now
_VAGUER = 9.0  # in variance, for a hearer to lose its seat while it still hears
_SURVEYED_SITE_M, _LISTED_SITE_M, _SITE_SIGMAS = 500.0, 3000.0, 5.0  # how far out each may be
_LEAST_GROWTH_M, _GROWN_SHARE = 100.0, 0.2
_GROWN_SIGMAS, _SECONDED_SIGMAS = 3.0, 2.0
_QUARREL_SIGMAS = 3.0
_PARTED_M = 300.0
_SWEEPS = 4


@inner
def follow(
    growth: Growth,
    ranges: Rows[Range],
    time: float,
    speed: tuple[float, float],
    disc: honest.Disc,
    least_m: float,
    allowed_m: float,
) -> None:
    """Add a message's aimed ranges. Its claim moves at `speed`, and may be `least_m` out."""
    growth.since = growth.since or time
    time_s, present = time - growth.since, 0
    for newcomers in (False, True):
        for entry in ranges:
            place = _seat_of(growth, entry)
            if newcomers:
                place = _new_seat(growth, entry, time_s) if place < 0 else -1
            if place >= 0:
                present |= 1 << place
                _note(growth.seats[place], entry, time_s, growth.since, speed, allowed_m)
    for one in range(_SEATS):
        for two in range(one if present >> one & 1 else 0):
            if present >> two & 1:
                a, b = growth.seats[one], growth.seats[two]
                east, north, sight2 = _sight(a, b)
                jitter_m = _JITTER_S * (east * speed[0] + north * speed[1])
                noise_m2 = a.noise_m2 + b.noise_m2 + jitter_m * jitter_m
                excused_m_s = max(a.excused_m_s, b.excused_m_s)
                gap_m = float(a.residual_m) - float(b.residual_m)
                pair = _pair(growth, one, two)
                pairs.follow(pair, time_s, gap_m, noise_m2, sight2, excused_m_s)
                pairs.note_quarrel(pair, _rule_out(a, b, gap_m, disc))
                if abs(pair.sum_m) > _LEAST_GROWTH_M and _is_dragged(pair, a, b, least_m):
                    growth.parted = time


@inner
def is_parting(growth: Growth, time: float) -> bool:
    """Whether some pair has lately been parting as in a drag-off, by however small an error."""
    return time - growth.parted < _FRESH_S


@inner
def had_parted(growth: Growth) -> bool:
    """Whether some pair had parted as in a drag-off, even if nobody vouched for its clocks."""
    parted = False
    for pair in growth.pairs:
        parted |= pairs.is_known(pair) and pairs.grown_m(pair, 0.0) > _PARTED_M
    return parted


@inner
def witnesses(growth: Growth, time: float) -> tuple[int, int]:
    """How many receivers time it, and the fewest that would have to feign its growth: up to 3."""
    time_s, timing, seeing = time - growth.since, 0, 0
    for one in range(_SEATS):
        for two in range(one):
            pair, both = _pair(growth, one, two), 1 << one | 1 << two
            if _counts(pair, time_s):
                timing |= both * (time_s - pair.time_s < _FRESH_S)
                noise_m = math.sqrt(growth.seats[one].noise_m2 + growth.seats[two].noise_m2)
                if pairs.grown_m(pair, 0.0) > _SECONDED_SIGMAS * noise_m:
                    seeing |= 1 << _SEATS * one + two
    return _count(timing), _fewest_in_all(seeing)


@inner
def level(growth: Growth, time: float) -> None:
    """Turn the gaps of the pairs into one residual for each seat that they join to the latest."""
    seats, time_s, latest = growth.seats, time - growth.since, growth.seats[0]
    for seat in seats:
        seat.level_m = seat.level_m2 = 0.0
        latest = seat if seat.receiver and seat.time_s > latest.time_s else latest
    latest.level_m2 = latest.noise_m2 + latest.lasting_m2
    for step in range(_SWEEPS * _SEATS):
        one, weight, sum_m, least_m2 = step % _SEATS, 0.0, 0.0, math.inf
        for two, other in enumerate(seats):
            pair = _pair(growth, one, two) if one != two else growth.pairs[0]
            if one != two and other.level_m2 and pair.messages and time_s - pair.time_s < _COUNTS_S:
                gap_m, gap_m2 = pairs.predict(pair, time_s, _sight(seats[one], other)[2])
                sum_m += (other.level_m + (gap_m if one > two else -gap_m)) / gap_m2
                weight, least_m2 = weight + 1.0 / gap_m2, min(least_m2, gap_m2)
        if weight:
            seats[one].level_m = sum_m / weight
            seats[one].level_m2 = 0.5 * least_m2 + seats[one].lasting_m2


@inner
def is_beyond_three(growth: Growth, since: float) -> bool:
    """Whether some pair has contradicted the claim since then, whichever three are left out.

    In thin coverage no one message has the five hearers that this takes.
    """
    links = 0
    for one in range(_SEATS):
        for two in range(one):
            pair = _pair(growth, one, two)
            if pairs.is_quarrelling(pair) and growth.since + pair.time_s > since:
                links |= 1 << _SEATS * one + two
    beyond = links != 0
    for place in range(_SEATS):
        beyond = beyond and _fewest_in_all(links & ~_links_of(place)) > 2
    return beyond


@inner
def _rule_out(a: Seat, b: Seat, gap_m: float, disc: honest.Disc) -> bool:
    """Whether no place in the disc would give these two that gap."""
    east, north, sight2 = _sight(a, b)
    beyond_m = abs(gap_m - east * disc[0] - north * disc[1]) - disc[2] * math.sqrt(sight2)
    tilt_m = float(a.tilt_m) - float(b.tilt_m)
    unsure_m2 = tilt_m * tilt_m + a.noise_m2 + b.noise_m2 + a.lasting_m2 + b.lasting_m2
    return beyond_m > _QUARREL_SIGMAS * math.sqrt(unsure_m2)


@inner
def _fewest_in_all(links: int) -> int:
    """The fewest seats that are in every one of these pairs, which have a bit each in a square."""
    fewest = 3 if links else 0
    for one in range(_SEATS):
        for two in range(one + 1):
            if not links & ~(_links_of(one) | _links_of(two)):
                fewest = min(fewest, 1 + (one != two))
    return fewest


@inner
def _links_of(place: int) -> int:
    return _ROW << _SEATS * place | _COLUMN << place


@inner
def _is_dragged(pair: Pair, a: Seat, b: Seat, least_m: float) -> bool:
    """Whether its gap is widening, and a fair part had grown when both clocks were vouched for."""
    whole_m = max(abs(pair.gap_m), least_m * math.sqrt(_sight(a, b)[2]))
    noise_m = _GROWN_SIGMAS * math.sqrt(a.noise_m2 + b.noise_m2)
    grown_m = pairs.grown_m(pair, max(pair.time_s - min(a.vouched_s, b.vouched_s), 0.0))
    return pairs.is_widening(pair) and grown_m > max(
        _LEAST_GROWTH_M, noise_m, _GROWN_SHARE * whole_m
    )


@inner
def _note(
    seat: Seat,
    entry: Range,
    time_s: float,
    since: float,
    speed: tuple[float, float],
    allowed_m: float,
) -> None:
    seat.time_s, seat.vouched_s = time_s, min(entry.clock.vouched - since, time_s)
    seat.east, seat.north, seat.tilt_m = entry.east, entry.north, entry.tilt_m
    seat.excused_m_s, seat.residual_m = _excused_m_s(entry, speed, allowed_m), entry.residual_m
    seat.noise_m2 = (1.0 - rg.LASTING_SHARE) * entry.variance_m2
    seat.lasting_m2 = 1.0 / entry.weight - seat.noise_m2
    seat.direct, seat.slips_hz = entry.clock.direct, entry.clock.slips_hz


@inner
def _excused_m_s(entry: Range, speed: tuple[float, float], allowed_m: float) -> float:
    """Close to a site, an aircraft can leave its listed place while it nears its true one.

    A steady error that its type code allows changes the ranges just as a wrong site does.
    """
    clock, speed2 = entry.clock, square(speed[0], speed[1])
    moved = clock.state == ClockState.RELOCATED.value  # and it may be moving yet
    settled = clock.proof >= (Proof.PROVEN.value if moved else Proof.SURVEYED.value)
    least_m = _SURVEYED_SITE_M if settled else _LISTED_SITE_M
    site_m = max(least_m, _SITE_SIGMAS * math.sqrt(clock.site_m2[0] + clock.site_m2[2])) + allowed_m
    angle, away_m_s = site_m / entry.distance_m, speed[0] * entry.east + speed[1] * entry.north
    across_m_s = math.sqrt(max(speed2 - away_m_s * away_m_s, 0.0))
    return angle * (across_m_s + 2.0 * angle * math.sqrt(speed2))


@inner
def _seat_of(growth: Growth, entry: Range) -> int:
    own = -1
    for place in range(_SEATS):
        own += (place + 1) * (growth.seats[place].receiver == entry.receiver + 1)
    return own


@inner
def _new_seat(growth: Growth, entry: Range, time_s: float) -> int:
    """That of whoever has been silent for longest or is far vaguer, if anyone is. Else -1."""
    spare, worst = -1, 1.0
    for place in range(_SEATS):
        seat = growth.seats[place]
        vaguer = (seat.noise_m2 + seat.lasting_m2) * entry.weight / _VAGUER
        idle = max((time_s - seat.time_s) / _KEPT_S, vaguer) if seat.receiver else math.inf
        if idle > worst:
            spare, worst = place, idle
    if spare >= 0:
        growth.seats[spare].receiver = entry.receiver + 1
        for other in range(_SEATS):
            if other != spare:
                pair = _pair(growth, spare, other)
                pair.messages = pair.quarrels = 0
    return spare


@inner
def _counts(pair: Pair, time_s: float) -> bool:
    return pairs.is_known(pair) and time_s - pair.time_s < _COUNTS_S


@inner
def _sight(a: Seat, b: Seat) -> tuple[float, float, float]:
    """The gap that a metre east makes, and a metre north, and the square of the most."""
    east, north = float(a.east) - float(b.east), float(a.north) - float(b.north)
    return east, north, square(east, north) + _LEAST_SIGHT2


@inner
def _pair(growth: Growth, one: int, two: int) -> Pair:
    high = max(one, two)
    return growth.pairs[high * (high - 1) // 2 + min(one, two)]


@inner
def _count(seats: int) -> int:
    count = 0
    for place in range(_SEATS):
        count += seats >> place & 1
    return count
