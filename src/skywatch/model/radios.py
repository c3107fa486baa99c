"""Each receiver's radio and feed: how strongly it hears, and how late it reports."""

import numpy as np

from skywatch.base.jit import Array

RADIO = np.dtype(
    [
        ("delay_s", "f4"),  # usual `server_time - lag_s` of its copies, less the time of sending
        ("delay_spread_s", "f4"),  # one sigma of that; infinite until it is learned
        ("state", "u1"),
    ],
    align=True,
)


def unknown_radios(count: int) -> Array:
    radios = np.zeros(count, RADIO)
    radios["delay_spread_s"] = np.inf
    return radios
