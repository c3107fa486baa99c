"""What evidence and learning see of a message: its claim, and each receiver's copy."""

from typing import Final

import numpy as np

from skywatch.core.intake.records import EXCESS

UNNAMED: Final = EXCESS
"""A copy's flag: it may be of another sending of these bytes. No EXCESS reception is a copy."""

COPY = np.dtype(
    [
        ("id", "i8"),
        ("reading_s", "f8"),  # the receiver's clock in seconds; NaN if it has none
        ("heard", "f8"),  # `server_time - lag_s`
        ("lag_s", "f4"),
        ("receiver", "i4"),
        ("counter", "u4"),  # the low bits of the raw counter
        ("connection", "u2"),
        ("signal", "u1"),
        ("flags", "u1"),
    ],
    align=True,
)
"""Evidence gets one copy for each receiver, none that is hearsay and none from an unknown site."""

CLAIM = np.dtype(
    [(name, "f8") for name in ("time", "lat", "lon", "alt_m", "x", "y", "z")], align=True
)
"""A decoded position, and when it was sent as best known."""
