"""Random numbers as pure functions of a key.

What one receiver hears of one message depends on no other draw. So a run can be split by receiver
over many processes, and fading needs no state for each link.
"""

import math
from statistics import NormalDist

import numpy as np

from skywatch.base.jit import Array, inner

_QUANTILES = (np.arange(4096) + 0.5) / 4096
_NORMAL = np.array([NormalDist().inv_cdf(quantile) for quantile in _QUANTILES])
_SKEWED = _NORMAL * (1 + np.where(_NORMAL < 0, 0.12, 0.04) * _NORMAL**2)  # fades run deep
_HEAVY = (_SKEWED - _SKEWED.mean()) / _SKEWED.std()


def keys(rng: np.random.Generator, count: int) -> Array:
    return rng.integers(0, 2**62, count)


def log_uniform(rng: np.random.Generator, low: float, high: float, count: int) -> Array:
    return np.exp(rng.uniform(math.log(low), math.log(high), count))


@inner
def mix(key: int, number: int) -> int:
    """A new key from a key and a number (SplitMix64)."""
    x = np.uint64(key) + np.uint64(number) * np.uint64(0x9E3779B97F4A7C15)
    x = (x ^ (x >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    x = (x ^ (x >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return int(np.int64((x ^ (x >> np.uint64(31))) >> np.uint64(2)))


@inner
def uniform(key: int, number: int) -> float:
    return (mix(key, number) >> 9) / 2.0**53


@inner
def normal(key: int, number: int) -> float:
    return float(_NORMAL[mix(key, number) & 4095])


@inner
def heavy(key: int, number: int) -> float:
    """Mean 0 and variance 1, with heavy tails."""
    return float(_HEAVY[mix(key, number) & 4095])


@inner
def wobble(key: int, at: float) -> float:
    """Continuous heavy-tailed noise of variance 1, which forgets itself as `at` moves by 1.5."""
    at += (key & 1023) / 1024
    knot = math.floor(at)
    part = at - knot
    return 1.2247 * (heavy(key, knot) * (1.0 - part) + heavy(key, knot + 1) * part)
