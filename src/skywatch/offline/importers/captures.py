"""A file of one receiver's Beast output. It holds no server times, so its clock stands in."""

from collections.abc import Iterator
from itertools import chain, pairwise
from pathlib import Path

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array, inner, jit, kernel
from skywatch.core.engine.sequencing.position import cpr
from skywatch.core.intake import beast
from skywatch.core.intake.clock import COUNTS_PER_S, could_be_gps, gps_seconds, is_time
from skywatch.core.intake.frames import big_endian, is_position_message
from skywatch.core.intake.records import FRAME

_READ_BYTES = 1 << 20
_STEP_BACK_S, _STEP_ON_S = -1.0, 600.0  # beyond these the clock may have jumped
_DAY_S = 86_400.0
_MOST_BYTES_A_FRAME = 500  # a frame takes about 20, and noise holds one by chance in 22,000
_MOST_STRAY = 0.01  # of GPS times; 7% of a counter's are impossible as such
_TELLING_CLOCKS, _TELLING_CARRIES = 200, 3
_STRAYS_IN_A_ROW = 8  # more are taken for two steps of the clock
_LONGEST_TURN = 5000  # frames of one radio, in a capture that mixes several
_NEARBY, _NEAR_CPR = 200, 400  # frames on each side of a leap, and about 2 km
_COMPRESSORS = {
    b"\x28\xb5\x2f\xfd": "zstd",
    b"\x1f\x8b\x08": "gzip",
    b"\xfd7zXZ": "xz",
    b"BZh": "bzip2",
    b"PK\x03\x04": "zip",
}


def read_capture(path: Path, start: float, gps_clock: bool) -> Iterator[Array]:
    """FRAME arrays of receiver 0, the first of them seen at `start`.

    Each `id` counts the clock's jumps and long silences, and so names an unbroken *stretch*.
    `gps_clock` counts only where the timestamps do not show their kind.
    """
    reached, reading_s, elapsed_s, jumps = start, np.nan, 0.0, 0
    for frames, following in pairwise(chain(_chunks(path), [np.zeros(0, FRAME)])):
        clocks = _clocks(frames)
        if np.isnan(reading_s):
            gps_clock = _is_gps(clocks, gps_clock)
        ahead = np.append(clocks, _clocks(following))
        reading_s, elapsed_s, jumps = _time_by_clock(
            frames, ahead, gps_clock, reading_s, elapsed_s, jumps
        )
        times = np.maximum.accumulate(np.append(reached, start + frames["server_time"]))
        frames["server_time"], reached = times[1:], times[-1]
        yield frames


def _chunks(path: Path) -> Iterator[Array]:
    """It opens the file once, as it may be a pipe."""
    tail, count, size, timed = b"", 0, 0, False
    with path.open("rb") as file:
        while data := file.read(_READ_BYTES):
            for magic, name in _COMPRESSORS.items():
                if not size and data.startswith(magic):
                    raise InputError(f"{path} is compressed with {name}; decompress it first")
            frames, tail = beast.parse(tail + data)
            count, size = count + len(frames), size + len(data)
            timed = timed or bool(len(_clocks(frames)))
            yield frames
    if not timed:
        raise InputError(f"{path} holds no Beast binary frames with timestamps")
    if size > _MOST_BYTES_A_FRAME * count:
        raise InputError(f"{path} is not Beast binary: only {count:,} frames in {size:,} bytes")


@jit
def _clocks(frames: Array) -> Array:
    """Those that are times."""
    clocks, count = np.zeros(len(frames), np.int64), 0
    for frame in frames:
        clocks[count] = frame.clock
        count += is_time(frame.clock)
    return clocks[:count]


@kernel
def _is_gps(clocks: Array, in_doubt: bool) -> bool:
    """A counter cannot pass for GPS time as its upper bits turn over, which takes it 89 s."""
    impossible = carries = 0
    for place, clock in enumerate(clocks):
        impossible += not could_be_gps(clock)
        carries += place > 0 and clock >> 30 == (clocks[place - 1] >> 30) + 1
    if impossible > _MOST_STRAY * len(clocks) + 1:
        return False
    return in_doubt or (len(clocks) >= _TELLING_CLOCKS and carries >= _TELLING_CARRIES)


@kernel
def _time_by_clock(
    frames: Array, clocks: Array, gps_clock: bool, reading_s: float, elapsed_s: float, jumps: int
) -> tuple[float, float, int]:
    """`clocks` has the frames' own times, and then the next chunk's."""
    place = 0
    for row, frame in enumerate(frames):
        if is_time(frame.clock):
            now_s = _seconds(clocks[place], gps_clock)
            place += 1
            if not _is_stray(reading_s, now_s, clocks[place : place + _STRAYS_IN_A_ROW], gps_clock):
                follows = _follows(reading_s, now_s, gps_clock)
                if (
                    follows
                    or (
                        elapsed_s > 0  # or the first timestamp may be a stray
                        and _is_lasting_leap(reading_s, clocks, place - 1, gps_clock)
                        and not _has_flown_on(frames[:row][-_NEARBY:], frames[row:][:_NEARBY])
                    )
                ):
                    elapsed_s += _between_s(reading_s, now_s, gps_clock)
                jumps += not follows and not np.isnan(reading_s)
                reading_s = now_s
        frame.server_time, frame.id = elapsed_s, jumps
    return reading_s, elapsed_s, jumps


@inner
def _is_stray(before_s: float, now_s: float, following: Array, gps_clock: bool) -> bool:
    """Whether the clock soon leaps back to where it was, and this time is not on the way there."""
    last_s = np.inf
    for clock in following:
        next_s = _seconds(clock, gps_clock)
        is_nearer = abs(next_s - before_s) < abs(next_s - last_s)
        is_on_the_way = _follows(before_s, now_s, gps_clock) and _follows(now_s, next_s, gps_clock)
        if is_nearer and _follows(before_s, next_s, gps_clock) and not is_on_the_way:
            return True
        last_s = next_s
    return False


@inner
def _is_lasting_leap(before_s: float, clocks: Array, place: int, gps_clock: bool) -> bool:
    """Whether that clock's leap could be a silence, unlike a stray or a turn of two radios."""
    now_s = _seconds(clocks[place], gps_clock)
    return (
        0 < _between_s(before_s, now_s, gps_clock) < _DAY_S
        and len(clocks) - place > _STRAYS_IN_A_ROW
        and not _any_follows(before_s, clocks[place : place + _LONGEST_TURN], gps_clock)
        and not _any_follows(now_s - _STEP_ON_S / 2, clocks[:place][-_LONGEST_TURN:], gps_clock)
    )


@inner
def _has_flown_on(before: Array, after: Array) -> bool:
    """Whether an aircraft has moved only a little, so that no long time can have passed."""
    for one in before:
        for other in after:
            (key, lat, lon), (same, to_lat, to_lon) = _fix(one.data), _fix(other.data)
            if key and key == same and 0 < max(abs(to_lat - lat), abs(to_lon - lon)) < _NEAR_CPR:
                return True
    return False


@inner
def _fix(data: Array) -> tuple[int, int, int]:
    """An airborne position's address and parity, or 0 for any other frame, and its CPR fields."""
    head, body = big_endian(data, 0, 4), big_endian(data, 4, 11)
    key = (head << 1 | cpr.is_odd(body)) * is_position_message(data)
    return key, body >> 17 & 0x1FFFF, body & 0x1FFFF


@inner
def _any_follows(before_s: float, clocks: Array, gps_clock: bool) -> bool:
    for clock in clocks:  # noqa: SIM110  (numba has no generators)
        if _follows(before_s, _seconds(clock, gps_clock), gps_clock):
            return True
    return False


@inner
def _seconds(clock: int, gps_clock: bool) -> float:
    return gps_seconds(clock) if gps_clock else clock / COUNTS_PER_S


@inner
def _follows(before_s: float, after_s: float, gps_clock: bool) -> bool:
    return _STEP_BACK_S < _between_s(before_s, after_s, gps_clock) < _STEP_ON_S


@inner
def _between_s(before_s: float, after_s: float, gps_clock: bool) -> float:
    is_next_day = gps_clock and after_s < before_s - _DAY_S / 2
    return after_s - before_s + _DAY_S * is_next_day
