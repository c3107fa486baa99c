"""What evidence and learning see of a message: its claim, and each receiver's copy."""

from typing import Final

from skywatch.base.rows import Float32, Float64, Int32, Int64, Row, UInt8, UInt16, UInt32, dtype_of
from skywatch.core.intake.records import EXCESS, GPS_CLOCK

UNNAMED: Final = EXCESS
"""A copy's flag: it may be of another sending of these bytes. No EXCESS reception is a copy."""
DOUBLED: Final = GPS_CLOCK
"""A copy's flag: its receiver also sent it at another level. A copy's clock is in seconds."""


class Copy(Row):
    """Evidence gets one for each receiver, none that is hearsay and none from an unknown site."""

    id: Int64
    reading_s: Float64  # the receiver's clock in seconds; NaN if it has none
    heard: Float64  # `server_time - lag_s`
    lag_s: Float32
    receiver: Int32
    counter: UInt32  # the low bits of the raw counter
    connection: UInt16
    signal: UInt8
    flags: UInt8


COPY = dtype_of(Copy)


class Claim(Row):
    """A decoded position, and when it was sent as best known."""

    time: Float64
    lat: Float64
    lon: Float64
    alt_m: Float64
    x: Float64
    y: Float64
    z: Float64


CLAIM = dtype_of(Claim)
