"""Each receiver's gain and slope: a straight line of level against the logarithm of range."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array

GAIN: Final = np.dtype(
    [(name, "f8") for name in ("weight", "decades", "level_db", "spread", "fall_db")]
)
"""Recent weight with the means that the line passes through, and the long sums of its slope."""

_GAIN_MEMORY: Final = 40.0
_SLOPE_MEMORY: Final = 100.0
_SLOPE_PRIOR: Final = 2.0
"""The network's slope counts for this much `spread`: 4 dB of noise against 3 dB a decade."""
_UNSURE: Final = 3.0


def start(radios: Array) -> Array:
    gains = np.zeros(len(radios), GAIN)
    known = ~np.isnan(radios["gain_db"])
    gains["weight"], gains["level_db"] = _UNSURE * known, np.nan_to_num(radios["gain_db"])
    gains["spread"] = 3 * _SLOPE_PRIOR * known
    gains["fall_db"] = gains["spread"] * radios["slope_db"]
    return gains


def shift(gains: Array, receivers: Array, by_db: Array | float) -> None:
    """The gain may have changed by about this much. Fresh traffic soon settles the rest."""
    gains["level_db"][receivers] += by_db
    gains["weight"][receivers] = np.minimum(gains["weight"][receivers], _UNSURE)


def update(gains: Array, rows: Array, curve_db: Array, radios: Array) -> None:
    """Learn from testimony that has levels, and write the result to `radios`."""
    receiver, weight = rows["receiver"], rows["weight"]

    def total(amounts: Array) -> Array:
        return np.bincount(receiver, amounts, len(gains))

    decades = np.log10(np.maximum(rows["km"], 5) / 100)
    level_db = rows["level_db"] - curve_db[rows["ring"]]
    gains["weight"] = np.minimum(gains["weight"], _GAIN_MEMORY) + total(weight)
    for name, values in (("decades", decades), ("level_db", level_db)):
        pull = total(weight * (values - gains[name][receiver]))
        gains[name] += pull / np.maximum(gains["weight"], 1e-9)
    farther = decades - gains["decades"][receiver]
    kept = _SLOPE_MEMORY / np.maximum(gains["spread"], _SLOPE_MEMORY)
    weaker_db = gains["level_db"][receiver] - level_db
    gains["spread"] = gains["spread"] * kept + total(weight * farther * farther)
    gains["fall_db"] = gains["fall_db"] * kept + total(weight * farther * weaker_db)
    usual_db = (gains["fall_db"].sum() + 10 * _SLOPE_PRIOR) / (gains["spread"].sum() + _SLOPE_PRIOR)
    slope_db = (gains["fall_db"] + _SLOPE_PRIOR * usual_db) / (gains["spread"] + _SLOPE_PRIOR)
    radios["slope_db"] = slope_db
    gain_db = gains["level_db"] + slope_db * gains["decades"]
    radios["gain_db"] = np.where(gains["weight"] >= _UNSURE, gain_db, np.nan)
