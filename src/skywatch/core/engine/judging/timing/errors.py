"""How wrong an honest receiver's range can be, beyond any doubt that its clock states.

Each of these can strike one aircraft alone, so no other aircraft vouches against it. `doubts` and
`seams` have the errors that are small enough, or common enough, to be treated as variances.

| error        | adds to a range |
| ------------ | --------------- |
| an echo      | up to `ECHO_M`, from some bearings. It may set in at once, or over minutes. |
| a slip       | any length, at a clock that slips often, even just after it was vouched for |
| a wrong site | up to its own error, times the turn of the line of sight |
"""

import math

from skywatch.base.jit import Record, inner
from skywatch.base.rows import Rows
from skywatch.core.engine.judging.timing import doubts
from skywatch.core.engine.judging.timing.ranges import Range
from skywatch.core.model.clocks import may_echo

ECHO_M = 900.0
"""A reflection that is 3 us late. A clock that learned from it is as early on other bearings."""
UNTRIED_SITE_M = 40_000.0
"""How far out a site can be, from a direction that no other aircraft has confirmed."""

FAULTS = 3
"""The kinds that `fault` knows."""

_LATE, _EARLY, _SLIPPED = range(FAULTS)
_USUAL_ECHO_M, _ECHO_SPREAD_M, _SLIP_SPREAD_M = 600.0, 220.0, 2000.0
_ECHO_CHANCE, _DIRECT_CHANCE = 1 / 8, 1 / 1000  # on a bearing that may echo, and on any other
_EARLY_SHARE = 0.2  # of those chances
_UNMENDED_S, _MOST_SLIPPED = 60.0, 0.25  # a slip, and the bends of the new line after it
_NOISE_SIGMAS = 3.0
_OFTEN_HZ = 2.0 / 3600.0
_ROUGH_M, _MISPLACED_SIGMAS = 170.0, 30.0
_WRONG_SITE_M = 3000.0  # can pass unnoticed where receivers stand in a chain
_PROVEN_SITE_M = 300.0  # and this, once the survey has proved it


@inner
def fault(kind: int, clock: Record, east: float, north: float) -> tuple[float, float, float]:
    """Returns the chance that a range has this fault, and the mean and sigma of what that adds."""
    if kind == _SLIPPED:
        return (
            min(_DIRECT_CHANCE + _UNMENDED_S * clock.slips_hz, _MOST_SLIPPED),
            0.0,
            _SLIP_SPREAD_M,
        )
    chance = _ECHO_CHANCE if unseen_m(clock, east, north) else _DIRECT_CHANCE
    if kind == _EARLY:
        return _EARLY_SHARE * chance, -_USUAL_ECHO_M, _ECHO_SPREAD_M
    return chance, _USUAL_ECHO_M, _ECHO_SPREAD_M


@inner
def echo_m(clock: Record, east: float, north: float) -> float:
    """The most that an echo can put a range out: nothing on a bearing that is known clear."""
    return ECHO_M * may_echo(clock, east, north)


@inner
def slips_often(clock: Record) -> bool:
    return bool(clock.slips_hz > _OFTEN_HZ)


@inner
def unseen_m(clock: Record, east: float, north: float) -> float:
    """The most that a range can come to be out gradually, while aircraft vouch for its clock."""
    return ECHO_M if slips_often(clock) else echo_m(clock, east, north)


@inner
def any_slips_often(ranges: Rows[Range]) -> bool:
    often = False
    for entry in ranges:
        often |= slips_often(entry.clock)
    return often


@inner
def noise_m(variance_m2: float) -> float:
    """The most that is put down to errors with this variance."""
    return _NOISE_SIGMAS * math.sqrt(variance_m2)


@inner
def roughness_m(one: Range, two: Range) -> float:
    """The most that a site which is kilometres out, and passes for a rough clock, can part them."""
    roughest_m = math.sqrt(max(one.variance_m2, two.variance_m2))
    return _MISPLACED_SIGMAS * roughest_m * (roughest_m > _ROUGH_M)


@inner
def wrong_site_m(ranges: Rows[Range], count: int, swing: float) -> float:
    """The most that a wrong site can have added, as the lines of sight turned by `swing`."""
    if doubts.are_proven(ranges, count):
        return _PROVEN_SITE_M * swing
    untried = min(swing, doubts.least_tried(ranges, count))
    return max(_WRONG_SITE_M * swing, UNTRIED_SITE_M * untried)
