"""Several receivers' captures as one recording, in the order of time."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.core.intake.records import FRAME
from skywatch.offline.importers.aligning import align, positions


def merge_captures(
    paths: Sequence[Path], read: Callable[[Path], Iterable[Array]]
) -> Iterator[Array]:
    """FRAME arrays in the order of time. The first capture begins when it says."""
    if len(paths) > 1 and (pipes := [path for path in paths if not path.is_file()]):
        raise InputError(f"{pipes[0]} must be a plain file, as captures to merge are read twice")
    shifts = align(paths, map(read, paths))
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


def _shifted(chunks: Iterable[Array], receiver: int, at: Array, by_s: Array) -> Iterator[Array]:
    reached = -np.inf
    for frames in filter(len, chunks):
        times = frames["server_time"] + np.interp(positions(frames), at, by_s)
        frames["server_time"] = np.maximum.accumulate(np.maximum(times, reached))
        frames["receiver"], reached = receiver, frames["server_time"][-1]
        yield frames
