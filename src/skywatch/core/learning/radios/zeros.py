"""When the counters of feeds that are behind read zero, by the messages that they share.

A feed follows the times that most of its messages have, so one wrong clock misleads no other. But
those may all be from slow feeds. It goes earlier than most only by when messages really came, which
no clock can falsify.

A feed with a long queue gets a zero too, since intake will in the end take that for a slow clock.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.paths import ANY_CONNECTION

ZERO: Final = np.dtype([("miss_s", "f4"), ("queued_rounds", "i4")])

_AGREED_S: Final = 0.15  # history rounds a time by less
_KEPT_S, _STEP_S = 60, 16
_LONG_QUEUE_ROUNDS: Final = 30
_LEAST_SPREAD_S, _MOST_SPREAD_S, _FADE = 0.3, 2.0, 0.8


def end_round(zeros: Array, stale: Array, radios: Array, now: float) -> None:
    """A feed keeps its zero while its copies keep coming late."""
    lapsed = radios["zero_until"] <= now
    radios["zero_at"][lapsed] = radios["zero_until"][lapsed] = 0.0
    queued, passed = (
        np.bincount(stale["receiver"][stale[name]], minlength=len(radios)) > 0
        for name in ("queued", "passed")
    )
    rounds = zeros["queued_rounds"]
    rounds[:] = np.clip(rounds + np.where(queued, 1, -1), 0, _LONG_QUEUE_ROUNDS)
    wanted = ~lapsed | (radios["behind_s"] > 0.0) | (rounds == _LONG_QUEUE_ROUNDS)
    stale = stale.compress(np.isfinite(stale["zero_at"]) & wanted[stale["receiver"]])
    rows, count = np.unique(stale["receiver"], return_counts=True)
    _move(stale, rows, count, radios["zero_at"])
    renewed = (queued | passed) & (radios["zero_at"] != 0.0)
    radios["zero_until"][renewed] = math.ceil((now + _KEPT_S) / _STEP_S) * _STEP_S
    zeros["miss_s"] *= _FADE
    miss_s = np.bincount(stale["receiver"], np.abs(stale["age_s"]))[rows] / count
    zeros["miss_s"][rows] = np.clip(miss_s, zeros["miss_s"][rows], _MOST_SPREAD_S)


def replace_delays(zeros: Array, radios: Array) -> None:
    """A zero takes in its feed's delay on any path, and is as sure as it has lately proved."""
    rows = np.flatnonzero(radios["zero_until"])
    radios["delay_s"][rows] = 0.0
    radios["floor"][rows], radios["connection"][rows] = np.nan, ANY_CONNECTION
    radios["delay_spread_s"][rows] = np.maximum(zeros["miss_s"][rows], _LEAST_SPREAD_S)


def _move(stale: Array, rows: Array, count: Array, zero_at: Array) -> None:
    first = count.cumsum() - count
    usual = _agreed(stale, stale["zero_at"], first + np.maximum(count // 2 - 1, 0))
    latest = _agreed(stale, stale["zero_at"] + stale["waited_s"], first)
    known = np.where(zero_at[rows], zero_at[rows], np.nan)
    found = np.fmin(np.where(np.isnan(usual), known, usual), latest)
    moved = np.abs(found - zero_at[rows]) > _AGREED_S
    zero_at[rows[moved]] = found[moved]


def _agreed(stale: Array, times: Array, places: Array) -> Array:
    """The times at these places, by receiver and time. NaN unless another aircraft gives it too."""
    order = np.lexsort((times, stale["receiver"]))
    one, next_ = order[places], order.take(places + 1, mode="clip")
    agreed = stale["receiver"][one] == stale["receiver"][next_]
    agreed &= stale["aircraft"][one] != stale["aircraft"][next_]
    return np.where(agreed & (times[next_] - times[one] < _AGREED_S), times[next_], np.nan)
