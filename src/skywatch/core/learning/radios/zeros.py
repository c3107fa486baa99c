"""When the counters of feeds that are behind read zero, by the messages that they share.

A feed follows the times that most of its messages have, so one wrong clock misleads no other. But
those may all be from slow feeds. It goes earlier only by when messages really came, since that no
clock can falsify.
"""

import math
from typing import Final

import numpy as np

from skywatch.base.jit import Array

_AGREED_S: Final = 0.15  # history rounds a time by less
_KEPT_S, _STEP_S = 60, 16
_LEAST_SPREAD_S, _MOST_SPREAD_S, _FADE = 0.3, 2.0, 0.8


def end_round(misses_s: Array, stale: Array, radios: Array, now: float) -> None:
    """A feed gets a zero once it is behind, and keeps it while others keep passing its copies."""
    lapsed = radios["zero_until"] <= now
    radios["zero_at"][lapsed] = radios["zero_until"][lapsed] = 0.0
    wanted = ~lapsed | (radios["behind_s"] > 0.0)
    stale = stale.compress(np.isfinite(stale["zero_at"]) & wanted[stale["receiver"]])
    rows, count = np.unique(stale["receiver"], return_counts=True)
    first = count.cumsum() - count
    usual = _agreed(stale, stale["zero_at"], first + np.maximum(count // 2 - 1, 0))
    latest = _agreed(stale, stale["zero_at"] + stale["waited_s"], first)
    known = np.where(lapsed[rows], np.nan, radios["zero_at"][rows])
    found = np.fmin(np.where(np.isnan(usual), known, usual), latest)
    moved = ~(np.isnan(found) | (np.abs(found - known) < _AGREED_S))
    radios["zero_at"][rows[moved]] = found[moved]
    renewed = ~np.isnan(found) & np.isin(rows, stale["receiver"][stale["passed"]])
    radios["zero_until"][rows[renewed]] = math.ceil((now + _KEPT_S) / _STEP_S) * _STEP_S
    misses_s *= _FADE
    mean_s = np.bincount(stale["receiver"], np.abs(stale["age_s"]))[rows] / count
    misses_s[rows] = np.maximum(misses_s[rows], np.minimum(mean_s, _MOST_SPREAD_S))


def replace_delays(misses_s: Array, radios: Array) -> None:
    """A zero takes in its feed's delay, and is as sure as it has lately proved."""
    rows = np.flatnonzero(radios["zero_until"])
    radios["delay_s"][rows] = 0.0
    radios["delay_spread_s"][rows] = np.maximum(misses_s[rows], _LEAST_SPREAD_S)


def _agreed(stale: Array, times: Array, places: Array) -> Array:
    """The times at these places, by receiver and time. NaN unless another aircraft gives it too."""
    order = np.lexsort((times, stale["receiver"]))
    one, next_ = order[places], order.take(places + 1, mode="clip")
    agreed = stale["receiver"][one] == stale["receiver"][next_]
    agreed &= stale["aircraft"][one] != stale["aircraft"][next_]
    return np.where(agreed & (times[next_] - times[one] < _AGREED_S), times[next_], np.nan)
