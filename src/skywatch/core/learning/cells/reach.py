"""What share of messages each receiver decodes at each range, from few tallies.

Every receiver is matched against a library of curves: a plateau, then a fall. How common each
curve is comes from the network, so a receiver with little traffic is expected to be like the rest.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.cells import ring_ranges_km

_PLATEAU, _HALF_KM, _STEEPNESS = (
    axis.reshape(-1, 1)
    for axis in np.meshgrid(np.linspace(0.17, 0.97, 9), np.geomspace(30, 900, 16), [2, 3.5, 6, 12])
)
_CURVES: Final = (0.002 + _PLATEAU / (1 + (ring_ranges_km() / _HALF_KM) ** _STEEPNESS)).astype("f4")

_TOSSES: Final = 2.0
"""A tally's share is worth about this many independent messages."""
_LIBRARY_TALLIES: Final = 15.0
"""A ring's own tallies outweigh the library's curve once there are this many."""


def shares_by_ring(offered: Array, decoded: Array) -> Array:
    """All three arrays are by receiver and ring."""
    log_fit = _TOSSES * (decoded @ np.log(_CURVES).T + (offered - decoded) @ np.log1p(-_CURVES).T)
    fit = np.exp(np.maximum(log_fit - log_fit.max(axis=1, keepdims=True), -30))
    common = np.full(len(_CURVES), 1 / len(_CURVES), np.float32)
    for _ in range(5):
        common = common * (fit.T @ (1 / (fit @ common))) + 40 / len(_CURVES)
        common /= common.sum()
    library = fit @ (common[:, None] * _CURVES) / (fit @ common)[:, None]
    return np.asarray((decoded + _LIBRARY_TALLIES * library) / (offered + _LIBRARY_TALLIES))
