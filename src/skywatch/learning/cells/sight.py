"""Which cells each receiver can see, from few passes.

On each bearing there is a skyline: cells below it are blocked, the cell on it is partly blocked,
and those above are open, all with exceptions. So one pass informs a whole column of cells. Where
the skyline lies is guessed from the network, from the receiver's other bearings and from the two
bearings beside, each trusted as far as it predicts the passes.
"""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.model.cells import BANDS

SURE_MISS: Final = 0.03
"""A pass counts as one whole miss if an open cell would have missed it this rarely."""

_CHANCE: Final = np.array([0.02, 0.5, 0.985], np.float32)  # to hear a blocked, part or open cell
_MISS: Final = np.array([0.98, 0.5, SURE_MISS], np.float32)
_BY_ROLE: Final = np.array(  # chances of those three, below, on and above the skyline
    [[0.95, 0.045, 0.005], [0.25, 0.5, 0.25], [0.005, 0.025, 0.97]], np.float32
)
_SKYLINES: Final = np.array([4, 20, 20, 15, 12, 9, 7, 5, 3, 2, 1, 1, 1], np.float32) / 100
_ROLE: Final = np.sign(np.arange(BANDS) - np.arange(BANDS + 1)[:, None]) + 1  # by skyline and band
_HAS_ROLE: Final = np.stack([role == _ROLE for role in range(3)]).astype(np.float32)


def chance_of_sight(heard: Array, missed: Array) -> Array:
    """All three arrays are by receiver, sector and band."""
    states = np.exp(
        np.multiply.outer(np.log(_CHANCE), heard) + np.multiply.outer(np.log(_MISS), missed)
    )
    by_role = np.tensordot(_BY_ROLE, states, 1)
    chance_by_role = np.tensordot(_BY_ROLE * _CHANCE, states, 1) / by_role
    log_fit = sum(np.log(by_role[role]) @ _HAS_ROLE[role].T for role in range(3))
    fit = np.exp(log_fit - np.max(log_fit, axis=-1, keepdims=True))
    skyline = _skylines(fit, np.minimum((heard + missed).sum(axis=-1, keepdims=True) / 3, 1))
    return np.asarray(sum(skyline @ _HAS_ROLE[role] * chance_by_role[role] for role in range(3)))


def _skylines(fit: Array, known: Array) -> Array:
    """The chance of each skyline, given how well each fits and how much of the sector is known."""
    network = _SKYLINES
    for _ in range(4):
        alone = _normalised(fit * network)
        network = _normalised((alone * known).sum(axis=(0, 1)) + 100 * _SKYLINES)
    others = _normalised((alone * known).sum(axis=1, keepdims=True) - alone * known + network)
    guided = _normalised(fit * others)
    beside = (np.roll(guided, 1, axis=1) + np.roll(guided, -1, axis=1)) / 2
    guesses = np.stack([np.broadcast_to(network, fit.shape), others, beside])
    merits = np.einsum("grsj,rsj->rsg", guesses, fit)
    trust = np.full(3, 1 / 3, np.float32)
    for _ in range(8):
        trust = _normalised((_normalised(merits * trust) * known).sum(axis=(0, 1)) + 30)
    return _normalised(fit * np.tensordot(trust, guesses, 1))


def _normalised(weights: Array) -> Array:
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))
