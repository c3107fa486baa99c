"""Moves the window's messages from their claims to where a survey puts their aircraft."""

from typing import Final

import numpy as np

from skywatch.base.geo import EQUATOR_RADIUS_M, east_north_up, moved
from skywatch.base.jit import Array, Record, inner, jit, kernel
from skywatch.core.learning.aircraft import NO_ROW, row_of
from skywatch.core.learning.clocks.history import HISTORY_S, recall
from skywatch.core.learning.clocks.window import Basis, Window, claim_of, message_of

LASTS_S: Final = 12.0

CORRECTION = np.dtype(
    [("time", "f8"), ("east_m", "f4"), ("north_m", "f4"), ("aircraft", "u4")], align=True
)


@kernel
def note(corrections: Array, addresses: Array, offsets_m: Array, now: float) -> None:
    for index in range(len(addresses)):
        row = row_of(corrections, addresses[index], now)
        if row != NO_ROW:
            correction = corrections[row]
            correction.aircraft, correction.time = addresses[index], now
            correction.east_m, correction.north_m = offsets_m[index, 0], offsets_m[index, 1]


@jit
def apply(
    corrections: Array, window: Window, tracks: Array, receivers: Array, now: float, shifted: bool
) -> None:
    """Believe what these receivers heard as far as a survey bore it out, whatever scorers doubt.

    Where aircraft are `shifted`, any other claim is taken to be false.
    """
    serials = np.empty(256, np.int64)
    for receiver in receivers:
        track = tracks[receiver]
        span_s = LASTS_S / 3.0 if track.island else HISTORY_S
        for serial in serials[: recall(window, track, now, span_s, serials)]:
            message = message_of(window, serial)
            correction = corrections[max(row_of(corrections, message.aircraft, now), 0)]
            if correction.aircraft == message.aircraft and now - correction.time < LASTS_S:
                _correct(message, correction)
            elif shifted and message.basis <= Basis.DOUBTED.value:
                message.basis = Basis.FALSE.value


@inner
def _correct(message: Record, correction: Record) -> None:
    east_m, north_m, point = float(correction.east_m), float(correction.north_m), claim_of(message)
    east, north, up = east_north_up(point)
    point = moved(moved(point, east, east_m), north, north_m)
    drop_m = (east_m * east_m + north_m * north_m) / (2.0 * EQUATOR_RADIUS_M)
    message.x, message.y, message.z = moved(point, up, -drop_m)
    message.basis = Basis.BELIEVED.value
