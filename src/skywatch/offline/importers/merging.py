"""Several receivers' captures as one recording, in the order of time."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path

import numpy as np

from skywatch.base.errors import InputError
from skywatch.base.jit import Array
from skywatch.base.records import join
from skywatch.core.intake.records import FRAME
from skywatch.offline.files.overlap import ahead
from skywatch.offline.importers.aligning import align, positions


def merge_captures(
    paths: Sequence[Path], read: Callable[[Path], Iterable[Array]]
) -> Iterator[Array]:
    """FRAME arrays in the order of time. The first capture begins when it says."""
    if len(paths) > 1 and (pipes := [path for path in paths if not path.is_file()]):
        raise InputError(f"{pipes[0]} must be a plain file, as captures to merge are read twice")
    shifts = align(paths, map(read, paths))
    streams = [_shifted(read(path), row, *shifts[row]) for row, path in enumerate(paths)]
    yield from ahead(_merged(streams))


def _merged(streams: list[Iterator[Array]]) -> Iterator[Array]:
    """Each round reads on in the stream that is furthest behind, and gives all up to there."""
    held, reached = [np.zeros(0, FRAME)] * len(streams), np.full(len(streams), -np.inf)
    while reached.min() < np.inf:
        for row in np.flatnonzero(reached == reached.min()):
            frames = next(streams[row], held[row][:0])
            held[row] = join([held[row], frames])
            reached[row] = frames["server_time"][-1] if len(frames) else np.inf
        ends = [bisect_right(frames["server_time"], reached.min()) for frames in held]
        if len(ready := join([frames[:end] for frames, end in zip(held, ends, strict=True)])):
            yield ready.take(np.argsort(ready["server_time"], kind="stable"))
        held = [frames[end:] for frames, end in zip(held, ends, strict=True)]


def _shifted(chunks: Iterable[Array], receiver: int, at: Array, by_s: Array) -> Iterator[Array]:
    reached = -np.inf
    for frames in filter(len, chunks):
        times = frames["server_time"] + np.interp(positions(frames), at, by_s)
        frames["server_time"] = np.maximum.accumulate(np.maximum(times, reached))
        frames["receiver"], reached = receiver, frames["server_time"][-1]
        yield frames
