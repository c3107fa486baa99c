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
_MOST_BYTES_A_FRAME = 500  # a frame takes about 20, and noise holds one by chance in 22,000
_COMPRESSORS = {
    b"\x28\xb5\x2f\xfd": "zstd",
    b"\x1f\x8b\x08": "gzip",
    b"\xfd7zXZ": "xz",
    b"BZh": "bzip2",
    b"PK\x03\x04": "zip",
}


def read_capture(path: Path, start: float, gps_clock: bool) -> Iterator[Array]:
    """FRAME arrays of receiver 0, the first of them seen at `start`.

    Each `id` counts the jumps of the clock so far, and so names an unbroken *stretch* of it.
    """
    _refuse_compressed(path)
    tail, reached, count, size = b"", start, 0, 0
    reading_s, elapsed_s, jumps = np.nan, 0.0, 0
    with path.open("rb") as file:
        while data := file.read(_READ_BYTES):
            frames, tail = beast.parse(tail + data)
            count, size = count + len(frames), size + len(data)
            reading_s, elapsed_s, jumps = _time_by_clock(
                frames, gps_clock, reading_s, elapsed_s, jumps
            )
            times = np.maximum.accumulate(np.append(reached, start + frames["server_time"]))
            frames["server_time"], reached = times[1:], times[-1]
            yield frames
    if np.isnan(reading_s):
        raise InputError(f"{path} holds no Beast binary frames with timestamps")
    if size > _MOST_BYTES_A_FRAME * count:
        raise InputError(f"{path} is not Beast binary: only {count:,} frames in {size:,} bytes")


def _refuse_compressed(path: Path) -> None:
    with path.open("rb") as file:
        beginning = file.read(8)
    for magic, name in _COMPRESSORS.items():
        if beginning.startswith(magic):
            raise InputError(f"{path} is compressed with {name}; decompress it first")


@kernel
def _time_by_clock(
    frames: Array, gps_clock: bool, reading_s: float, elapsed_s: float, jumps: int
) -> tuple[float, float, int]:
    for frame in frames:
        if is_time(frame.clock):
            before_s = reading_s
            reading_s = gps_seconds(frame.clock) if gps_clock else frame.clock / COUNTS_PER_S
            if _STEP_BACK_S < reading_s - before_s < _STEP_ON_S:
                elapsed_s += reading_s - before_s
            elif not np.isnan(before_s):
                jumps += 1
        frame.server_time, frame.id = elapsed_s, jumps
    return reading_s, elapsed_s, jumps
