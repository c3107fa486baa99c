"""Arrays of records."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import DTypeLike

from skywatch.base.jit import Array


def join(arrays: Sequence[Array], dtype: DTypeLike | None = None) -> Array:
    """Concatenate records as plain bytes, which NumPy copies many times faster than fields.

    `dtype` is needed only if there may be no arrays.
    """
    joined = np.concatenate([np.zeros(0, np.uint8), *(array.view(np.uint8) for array in arrays)])
    return joined.view(arrays[0].dtype if dtype is None else dtype)
