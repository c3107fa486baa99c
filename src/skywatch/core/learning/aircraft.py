"""A table of bounded size with a row for each aircraft lately sampled."""

from typing import Any, Final

import numpy as np

from skywatch.base.jit import Array, inner

NO_ROW: Final = -1

_PROBES: Final = 8
_KEPT_S: Final = 60.0


def new_table(row: np.dtype[Any], receivers: int) -> Array:
    """Rows have an `aircraft`, and the `time` at which they were last written."""
    return np.zeros(min(1 << (16 * max(receivers, 128)).bit_length(), 1 << 16), row)


def grown(table: Array, receivers: int) -> Array:
    """An empty table, if this one has become too small. Seconds of traffic fill it again."""
    larger = new_table(table.dtype, receivers)
    return larger if len(larger) > len(table) else table


@inner
def row_of(table: Array, aircraft: int, time: float) -> int:
    """The aircraft's row, or a stale one that it may take, or NO_ROW. A flood evicts nobody."""
    home, spare = int(aircraft) * 0x9E3779B1 >> 12, NO_ROW
    for probe in range(_PROBES):
        row = (home + probe) & (len(table) - 1)
        if table[row].aircraft == aircraft:
            return row
        if spare == NO_ROW and time - table[row].time > _KEPT_S:
            spare = row
    return spare
