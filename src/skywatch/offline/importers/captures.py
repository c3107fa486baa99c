"""A file of one receiver's Beast output. It holds no server times, so its clock stands in."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array, kernel
from skywatch.core.intake import beast
from skywatch.core.intake.clock import COUNTS_PER_S, gps_seconds, is_time

_READ_BYTES = 1 << 20
_STEP_BACK_S, _STEP_ON_S = -1.0, 600.0  # beyond these the clock jumped, and no time passed


def read_capture(path: Path, start: float, gps_clock: bool) -> Iterator[Array]:
    """FRAME arrays of receiver 0, the first of them seen at `start`."""
    tail, reading_s, elapsed_s, reached = b"", np.nan, 0.0, start
    with path.open("rb") as file:
        while data := file.read(_READ_BYTES):
            frames, tail = beast.parse(tail + data)
            reading_s, elapsed_s = _time_by_clock(frames, gps_clock, reading_s, elapsed_s)
            times = np.maximum.accumulate(np.append(reached, start + frames["server_time"]))
            frames["server_time"], reached = times[1:], times[-1]
            yield frames
    if np.isnan(reading_s):
        raise InputError(f"{path} holds no Beast binary frames with timestamps")


@kernel
def _time_by_clock(
    frames: Array, gps_clock: bool, reading_s: float, elapsed_s: float
) -> tuple[float, float]:
    for frame in frames:
        if is_time(frame.clock):
            before_s = reading_s
            reading_s = gps_seconds(frame.clock) if gps_clock else frame.clock / COUNTS_PER_S
            if _STEP_BACK_S < reading_s - before_s < _STEP_ON_S:
                elapsed_s += reading_s - before_s
        frame.server_time = elapsed_s
    return reading_s, elapsed_s
