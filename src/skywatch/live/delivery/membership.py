"""`np.isin` for values that are sorted already. It would hash and sort them all again."""

import numpy as np

from skywatch.base.jit import Array


def among(values: Array, rising: Array) -> Array:
    """Returns whether each value is one of those."""
    return np.asarray(rising.searchsorted(values, "right") > rising.searchsorted(values))
