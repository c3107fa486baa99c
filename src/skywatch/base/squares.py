"""The squares of one degree by which the status tells places apart.

A map has a row for each degree of latitude, and a column for each degree of longitude. A set of
squares is stored as the starts and ends of its runs, so that a region takes a few bytes.
"""

from typing import Final

import numpy as np
from numpy.typing import NDArray

SHAPE: Final = 180, 360
COUNT: Final = SHAPE[0] * SHAPE[1]
EVERYWHERE: Final = np.array([0, COUNT], "<u2").tobytes()

_DEGREE_KM: Final = 111.0


def squares_at(lat: NDArray[np.float64], lon: NDArray[np.float64]) -> NDArray[np.int64]:
    """Their places in a flattened map."""
    rows = np.clip(np.floor(lat + 90), 0, SHAPE[0] - 1)
    return np.asarray(rows * SHAPE[1] + np.floor(lon + 180) % SHAPE[1], np.int64)


def count_around(squares: NDArray[np.int64], km: float) -> NDArray[np.int64]:
    """A flattened map: how many of these have any point that may be so near to each square."""
    counts = np.bincount(squares, minlength=1)
    sources = np.flatnonzero(counts)
    rows, columns = (each[:, None] for each in np.divmod(sources, SHAPE[1]))
    most_steps = int(km // _DEGREE_KM) + 1
    steps = np.arange(-most_steps, most_steps + 1)
    others = np.clip(rows + steps, 0, SHAPE[0] - 1)
    # The haversine formula, solved for the longitude, with each term at its most generous.
    apart = np.radians(np.maximum(abs(steps) - 1, 0))
    left = np.sin(np.radians(km / _DEGREE_KM) / 2) ** 2 - np.sin(apart / 2) ** 2
    narrowing = np.cos(np.radians(abs(np.arange(SHAPE[0]) - 89.5) + 0.5)) + 1e-9
    share = np.clip(left / (narrowing[rows] * narrowing[others]), 0, 1)
    reach = np.degrees(2 * np.arcsin(np.sqrt(share))).astype(np.int64) + 1
    # Each adds its count to a run of a row. The rows are twice as long, for runs that wrap.
    starts = others * 2 * SHAPE[1] + (columns - reach) % SHAPE[1]
    ends = starts + np.minimum(2 * reach + 1, SHAPE[1])
    weights = (counts[sources, None] * (others == rows + steps)).ravel()
    rises, falls = (np.bincount(each.ravel(), weights, 2 * COUNT) for each in (starts, ends))
    return np.asarray(
        (rises - falls).astype(np.int64).cumsum().reshape(-1, 2, SHAPE[1]).sum(1).ravel()
    )


def as_runs(chosen: NDArray[np.bool_]) -> bytes:
    """Of a flattened map. They are empty if no square is chosen."""
    return np.flatnonzero(np.diff(chosen, prepend=False, append=False)).astype("<u2").tobytes()


def overlap(runs: bytes, others: bytes) -> bool:
    ours, theirs = np.frombuffer(runs, "<u2"), np.frombuffer(others, "<u2")
    begun, ended = (
        theirs[::2].searchsorted(ours[1::2]),
        theirs[1::2].searchsorted(ours[::2], "right"),
    )
    return bool(np.any(begun > ended))
