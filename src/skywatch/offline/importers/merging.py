"""Several receivers' captures on one time line, found from the messages that they share."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from scipy.ndimage import median_filter

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.core.intake.records import FRAME

_FEWEST_SHARED = 10
_SMOOTHED = 9  # shared messages, of which a few may be repeats that were paired wrongly


class _Squitters(NamedTuple):
    """The DF17 frames that occur once, in the order of their bytes."""

    frames: Array
    times: Array


def merge_captures(
    paths: Sequence[Path], read: Callable[[Path], Iterable[Array]]
) -> Iterator[Array]:
    """FRAME arrays in the order of time. The first capture keeps its own times."""
    shifts = _align(paths, [_squitters(read(path)) for path in paths])
    streams = [_shifted(read(path), row, *shifts[row]) for row, path in enumerate(paths)]
    held, reached = np.zeros(0, FRAME), np.full(len(paths), -np.inf)
    while reached.min() < np.inf:
        behind = int(reached.argmin())
        frames = next(streams[behind], held[:0])
        reached[behind] = frames["server_time"][-1] if len(frames) else np.inf
        held = np.concatenate([held, frames], dtype=FRAME)
        ready = held["server_time"] <= reached.min()
        if ready.any():
            yield held[ready][np.argsort(held["server_time"][ready], kind="stable")]
        held = held[~ready]


def _squitters(chunks: Iterable[Array]) -> _Squitters:
    rows = np.concatenate([frames[frames["data"][:, 0] >> 3 == 17] for frames in chunks])
    frames = np.ascontiguousarray(rows["data"]).view("S14")[:, 0]
    frames, firsts, counts = np.unique(frames, return_index=True, return_counts=True)
    return _Squitters(frames[counts == 1], rows["server_time"][firsts[counts == 1]])


def _align(paths: Sequence[Path], captures: list[_Squitters]) -> dict[int, tuple[Array, Array]]:
    """For each capture, some of its own times and what to add at each. Clocks drift and restart."""
    shifts, placed = {0: (np.zeros(1), np.zeros(1))}, captures[0]
    while left := [row for row in range(len(paths)) if row not in shifts]:
        row = max(left, key=lambda row: np.isin(captures[row].frames, placed.frames).sum())
        frames, times = captures[row]
        _, own, others = np.intersect1d(frames, placed.frames, return_indices=True)
        if len(own) < _FEWEST_SHARED:
            raise InputError(
                f"{paths[row]} shares {len(own)} messages with the other captures, too few to "
                "tell when it was made; import it by itself"
            )
        order = np.argsort(times[own])
        behind_s = (placed.times[others] - times[own])[order]
        shifts[row] = times[own][order], median_filter(behind_s, _SMOOTHED)
        moved = times + np.interp(times, *shifts[row])
        placed = _Squitters(np.append(placed.frames, frames), np.append(placed.times, moved))
    return shifts


def _shifted(chunks: Iterable[Array], receiver: int, at: Array, by_s: Array) -> Iterator[Array]:
    reached = -np.inf
    for frames in filter(len, chunks):
        times = frames["server_time"] + np.interp(frames["server_time"], at, by_s)
        frames["server_time"] = np.maximum.accumulate(np.maximum(times, reached))
        frames["receiver"], reached = receiver, frames["server_time"][-1]
        yield frames
