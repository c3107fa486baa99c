"""How far an aircraft is from its claim now: a Kalman filter of that offset and its rate.

Every range counts, however seldom its receiver hears, and the estimate does not lag a drag-off. But
one wrong clock can lead it anywhere. So it only says how large an error is that `growth` has found.
"""

import math
from typing import Annotated

from skywatch.base.jit import inner
from skywatch.base.rows import Float64, Grid, Int16, Row, Rows
from skywatch.core.engine.judging.timing import honest
from skywatch.core.engine.judging.timing import ranges as rg

_STATES = 4  # metres east and north, and the rate of each


class Offset(Row):
    time: Float64
    state: Annotated[Rows[Float64], _STATES]
    covariance: Annotated[Grid[Float64], _STATES, _STATES]
    messages: Int16  # up to `_KNOWN`
    strays: Int16  # the latest messages, that did not follow on


_KNOWN, _MOST_STRAYS = 4, 3  # messages
_LONGEST_SILENCE_S = 40.0
_ALWAYS_FIT = 2.5  # degrees of freedom: those of three ranges
_FIRST_M2_S2, _FASTEST_M2_S2 = 30.0**2, 300.0**2
_CHANGES_M2_S3 = 30.0  # a stiffer filter runs on past a drift that has stopped
_UNSEEN = 1e-12  # the information on a direction that no range sees


@inner
def follow(offset: Offset, time: float, of_all: rg.Sums, of_believed: rg.Sums) -> None:
    """Add a message: all its ranges if they follow on, or else those that are believed."""
    if (
        not offset.messages
        or offset.strays == _MOST_STRAYS
        or time > offset.time + _LONGEST_SILENCE_S
    ):
        _begin(offset, time)
    _advance(offset, time)
    expected = _as_sums(offset)
    if rg.fits(rg.add(expected, of_all, 1.0), honest.FREE_M2):
        _take_in(offset, of_all)
    elif rg.fits(rg.add(expected, of_believed, 1.0), honest.FREE_M2):
        _take_in(offset, of_believed)
    elif of_all[6] > _ALWAYS_FIT and rg.fits(of_all, honest.FREE_M2):  # it has changed its pace
        _doubt(offset, _FASTEST_M2_S2)
        _take_in(offset, of_all)
    else:
        offset.strays += 1


@inner
def beyond_chi2(offset: Offset, near: honest.Disc) -> float:
    """The chi-square by which the aircraft is outside `near`. It is 0 if no one place fits."""
    if offset.strays or offset.messages < _KNOWN:
        return 0.0
    return honest.best_in(near, _as_sums(offset))[2]


@inner
def _begin(offset: Offset, time: float) -> None:
    offset.time, offset.messages, offset.strays = time, 0, 0
    for row in range(_STATES):
        offset.state[row] = 0.0
    _doubt(offset, _FIRST_M2_S2)


@inner
def _doubt(offset: Offset, rate_m2_s2: float) -> None:
    for row in range(_STATES):
        for column in range(_STATES):
            offset.covariance[row, column] = 0.0
        offset.covariance[row, row] = honest.FREE_M2 if row < 2 else rate_m2_s2


@inner
def _advance(offset: Offset, time: float) -> None:
    dt, covariance = max(time - offset.time, 0.0), offset.covariance
    offset.time = max(offset.time, time)
    for place in range(2):
        rate = place + 2
        offset.state[place] += dt * offset.state[rate]
        covariance[place, place] += dt * (covariance[place, rate] + covariance[rate, place])
        covariance[place, place] += dt * dt * (covariance[rate, rate] + _CHANGES_M2_S3 * dt / 3.0)
        for other in range(_STATES):
            if other != place:
                covariance[place, other] += dt * covariance[rate, other]
                covariance[place, other] += (other == rate) * _CHANGES_M2_S3 * dt * dt / 2.0
                covariance[other, place] = covariance[place, other]
        covariance[rate, rate] += _CHANGES_M2_S3 * dt


@inner
def _take_in(offset: Offset, sums: rg.Sums) -> None:
    """The sums' Cholesky factor makes them two independent measurements."""
    east = math.sqrt(max(sums[0], 0.0) + _UNSEEN)
    across, first = sums[1] / east, sums[3] / east
    north = math.sqrt(max(sums[2] - across * across, 0.0) + _UNSEEN)
    _measure(offset, east, across, first)
    _measure(offset, 0.0, north, (sums[4] - across * first) / north)
    offset.messages, offset.strays = min(offset.messages + 1, _KNOWN), 0


@inner
def _measure(offset: Offset, east: float, north: float, value: float) -> None:
    """So much of the offset east and so much north add up to this value, give or take 1."""
    c, state = offset.covariance, offset.state
    gains = (
        c[0, 0] * east + c[0, 1] * north,
        c[1, 0] * east + c[1, 1] * north,
        c[2, 0] * east + c[2, 1] * north,
        c[3, 0] * east + c[3, 1] * north,
    )
    weight = 1.0 / (1.0 + gains[0] * east + gains[1] * north)
    miss = value - state[0] * east - state[1] * north
    for row in range(_STATES):
        state[row] += gains[row] * weight * miss
        for column in range(_STATES):
            c[row, column] -= gains[row] * gains[column] * weight


@inner
def _as_sums(offset: Offset) -> rg.Sums:
    c, east, north = offset.covariance, offset.state[0], offset.state[1]
    scale = 1.0 / (c[0, 0] * c[1, 1] - c[0, 1] * c[0, 1])
    ee, en, nn = c[1, 1] * scale, -c[0, 1] * scale, c[0, 0] * scale
    pull_east, pull_north = ee * east + en * north, en * east + nn * north
    return ee, en, nn, pull_east, pull_north, east * pull_east + north * pull_north, 1.0
