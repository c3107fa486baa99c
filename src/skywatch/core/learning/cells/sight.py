"""Which cells each receiver can see, from few passes.

On each bearing there is a skyline: cells below it are blocked, the cell on it is partly blocked,
and those above are open, all with exceptions. So one pass informs a whole column of cells. Where
the skyline lies is guessed from the network, from the receiver's other bearings and from the two
bearings beside, each trusted as far as it predicts the passes.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.model.cells import BANDS

SURE_MISS: Final = 0.03
"""A pass counts as one whole miss if an open cell would have missed it this rarely."""

_CHANCE: Final = np.array([0.02, 0.5, 0.985], np.float32)  # to hear a blocked, part or open cell
_MISS: Final = np.array([0.98, 0.5, SURE_MISS], np.float32)
_BY_ROLE: Final = np.array(  # chances of those three, below, on and above the skyline
    [[0.95, 0.045, 0.005], [0.25, 0.5, 0.25], [0.005, 0.025, 0.97]], np.float32
)
_SKYLINES: Final = np.array([4, 20, 20, 15, 12, 9, 7, 5, 3, 2, 1, 1, 1], np.float32) / 100
_ROLE: Final = np.sign(np.arange(BANDS) - np.arange(BANDS + 1)[:, None]) + 1  # by skyline and band
_HAS_ROLE: Final = np.stack([role == _ROLE for role in range(3)], axis=1).astype(np.float32)
_LEAST_LOG: Final = -60.0
_BLOCK: Final = 128  # receivers, whose cells' states stay in the cache


def chance_of_sight(heard: Array, missed: Array) -> Array:
    """All three arrays are by receiver, sector and band."""
    blocks = [slice(first, first + _BLOCK) for first in range(0, len(heard), _BLOCK)]
    fit = np.empty((BANDS + 1, *heard.shape[1::-1]), np.float32)
    known, chance = np.empty(fit.shape[1:], np.float32), np.empty(heard.shape, np.float32)
    for rows in blocks:
        passes, _, by_role = _weigh(heard[rows], missed[rows])
        log_fit = np.tensordot(_HAS_ROLE, np.log(by_role), 2)
        fit[..., rows] = np.exp(log_fit - log_fit.max(axis=0))
        known[:, rows] = np.minimum(passes.sum(axis=(0, 1)) / 3, 1)
    skylines = _skylines(fit, known)
    for rows in blocks:
        _, states, by_role = _weigh(heard[rows], missed[rows])
        roles = np.tensordot(_HAS_ROLE, skylines[..., rows], (0, 0))
        chance[rows] = (roles * np.tensordot(_BY_ROLE * _CHANCE, states, 1) / by_role).sum(0).T
    return chance


def _weigh(heard: Array, missed: Array) -> tuple[Array, Array, Array]:
    """Each cell's passes, and their chance in each of its states and each of its roles."""
    # NumPy is several times faster with the short axis first.
    passes = np.array([heard.T, missed.T])
    logs = np.tensordot(np.log([_CHANCE, _MISS]).T, passes, 1)
    # Only the ratios between a cell's states count, and after many passes all would round to 0.
    states = np.exp(logs - np.minimum(logs.max(axis=0) - _LEAST_LOG, 0))
    return passes, states, np.tensordot(_BY_ROLE, states, 1)


def _skylines(fit: Array, known: Array) -> Array:
    """The chance of each skyline, by sector and receiver, given how well each fits the passes."""
    network = _SKYLINES
    for _ in range(4):
        share = known / np.tensordot(network, fit, 1)
        network = _normalised(network * np.tensordot(fit, share, 2) + 100 * _SKYLINES)
    network = network[:, None, None]
    alone = _normalised(fit * network) * known
    others = _normalised(alone.sum(axis=1, keepdims=True) - alone + network)
    guided = _normalised(fit * others)
    guesses = network, others, (np.roll(guided, 1, axis=1) + np.roll(guided, -1, axis=1)) / 2
    merits = np.array([(guess * fit).sum(axis=0) for guess in guesses])
    trust = np.full(3, 1 / 3, np.float32)
    for _ in range(8):
        share = known / np.tensordot(trust, merits, 1)
        trust = _normalised(trust * np.tensordot(merits, share, 2) + 30)
    return _normalised(fit * sum(part * guess for part, guess in zip(trust, guesses, strict=True)))


def _normalised(weights: Array) -> Array:
    return np.asarray(weights / weights.sum(axis=0))
