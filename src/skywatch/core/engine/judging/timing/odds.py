"""How much likelier a track's ranges are if its claim is false than if receivers are at fault.

An echo makes one range late, by a limited amount, and is rare. A false claim moves all ranges, in
the pattern of their directions. So the likeliest innocent story, in which the claim is honest and
up to two ranges have one of the faults of `errors`, is weighed against the likeliest in which the
aircraft is elsewhere and at most one has. See journal/odds-against-echoes.md.
"""

import math

from skywatch.base.exact import log
from skywatch.base.jit import inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import errors, growth, honest
from skywatch.core.engine.judging.timing import ranges as rg
from skywatch.core.engine.judging.timing.errors import FAULTS
from skywatch.core.engine.judging.timing.growth import Growth, Seat

_SPOOFED_M2 = 1000.0**2  # a much larger error needs no odds
_NO_FAULT = -1
"""A fault is numbered by its seat, times `FAULTS`, plus its kind."""


@inner
def of_spoofing(record: Growth, time: float, allowed_m: float) -> float:
    """Returns the natural logarithm of the odds, for a claim that declares this much error."""
    growth.level(record, time)
    seats, honest_m2 = record.seats, honest.variance_m2(allowed_m)
    spoofed, innocent = _costs(seats, _NO_FAULT, _NO_FAULT, honest_m2)
    for one in range(FAULTS * len(seats)):
        for two in range(_NO_FAULT, one - one % FAULTS):
            if seats[one // FAULTS].level_m2 and (two < 0 or seats[two // FAULTS].level_m2):
                costs = _costs(seats, one, two, honest_m2)
                spoofed = min(spoofed, costs[0]) if two == _NO_FAULT else spoofed
                innocent = min(innocent, costs[1])
    return 0.5 * (innocent - spoofed)


@inner
def _costs(seats: Rows[Seat], one: int, two: int, honest_m2: float) -> tuple[float, float]:
    """Minus twice the log likelihood with these faults: of a false claim, and of an honest one."""
    volume = 1.0
    for place, seat in enumerate(seats):
        seat.residual_m, variance_m2 = seat.level_m, 1.0 * seat.level_m2 or math.inf
        if place == one // FAULTS or place == two // FAULTS:
            kind = (one if place == one // FAULTS else two) % FAULTS
            chance, late_m, spread_m = errors.fault(kind, seat, seat.east, seat.north)
            seat.residual_m -= late_m
            variance_m2, volume = variance_m2 + spread_m * spread_m, volume / (chance * chance)
        seat.weight = 1.0 / variance_m2
        volume *= variance_m2 if seat.level_m2 else 1.0
    sums, centre = rg.total(seats, len(seats))
    volume *= centre[0] * centre[5]
    return _cost(sums, _SPOOFED_M2, volume), _cost(sums, honest_m2, volume)


@inner
def _cost(sums: rg.Sums, prior_m2: float, volume: float) -> float:
    ee, en, nn = 1.0 + prior_m2 * sums[0], prior_m2 * sums[1], 1.0 + prior_m2 * sums[2]
    return rg.solve(sums, prior_m2)[2] + log(volume * (ee * nn - en * en))
