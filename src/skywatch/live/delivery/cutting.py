"""Takes some verdicts' receptions out of a tick, a run at a time."""

import numpy as np

from skywatch.base.jit import Array, jit
from skywatch.core.engine.outcome import Outcome


def receptions_of(outcome: Outcome, rows: Array) -> Array:
    """Those of these verdicts, in their order."""
    ends = outcome.verdicts["used"].cumsum(dtype=np.int64)
    return _take_runs(np.ascontiguousarray(outcome.receptions), ends, rows.astype(np.int64))


@jit
def _take_runs(ids: Array, ends: Array, rows: Array) -> Array:
    size = at = 0
    for row in rows:
        size += ends[row] - (ends[row - 1] if row else 0)
    taken = np.empty(size, np.int64)
    for row in rows:
        for each in ids[ends[row - 1] if row else 0 : ends[row]]:
            taken[np.uint64(at)] = each
            at += 1
    return taken
