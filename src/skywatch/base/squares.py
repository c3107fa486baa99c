"""The squares of one degree by which the status tells places apart.

A map has a row for each degree of latitude, and a column for each degree of longitude. A set of
squares is stored as the starts and ends of its runs, so that a region takes a few bytes.
"""

import functools
from typing import Final

import numpy as np
from numpy.typing import NDArray

SHAPE: Final = 180, 360
COUNT: Final = SHAPE[0] * SHAPE[1]
EVERYWHERE: Final = np.array([0, COUNT], "<u2").tobytes()

_DEGREE_KM: Final = 111.0
_NARROWING: Final = np.cos(np.radians(abs(np.arange(SHAPE[0]) - 89.5) + 0.5)) + 1e-9

_Squares = NDArray[np.int64]


def squares_at(lat: NDArray[np.float64], lon: NDArray[np.float64]) -> _Squares:
    """Their places in a flattened map."""
    rows = np.clip(np.floor(lat + 90), 0, SHAPE[0] - 1)
    return np.asarray(rows * SHAPE[1] + np.floor(lon + 180) % SHAPE[1], np.int64)


def count_near(squares: _Squares, others: _Squares, km: float) -> _Squares:
    """For each square, how many of the others may be so near to some point of it."""
    before = np.bincount(others + 1, minlength=COUNT + 1).cumsum()
    starts, ends = _runs_around(squares, km)
    return np.asarray((before[ends] - before[starts]).sum(axis=1))


def within(squares: _Squares, km: float) -> NDArray[np.bool_]:
    """A flattened map of those that have a point that may be so near to any of these."""
    edges = _runs_around(np.flatnonzero(np.bincount(squares) > 0), km)
    begun, ended = (np.bincount(each.ravel(), minlength=COUNT + 1) for each in edges)
    return np.asarray((begun - ended).cumsum()[:COUNT] > 0)


def _runs_around(squares: _Squares, km: float) -> tuple[_Squares, _Squares]:
    """Starts and ends, in a row for each square. Each latitude has two, since it may wrap."""
    rows, columns = np.divmod(squares, width := SHAPE[1])
    firsts, wests, lengths = (each[rows] for each in _runs_by_row(km))
    west = wests + columns[:, None]
    west -= width * (west >= width)
    east = west + lengths
    ends = firsts + np.minimum(east, width), firsts + np.maximum(east - width, 0)
    return np.hstack([firsts + west, firsts]), np.hstack(ends)


@functools.cache
def _runs_by_row(km: float) -> tuple[_Squares, _Squares, _Squares]:
    """Around the first square of each row: each latitude's first square, and its unwrapped run."""
    most_steps, width = int(km // _DEGREE_KM) + 1, SHAPE[1]
    steps, rows = np.arange(-most_steps, most_steps + 1), np.arange(SHAPE[0])[:, None]
    others = np.clip(rows + steps, 0, SHAPE[0] - 1)
    # The haversine formula, solved for the longitude, with each term at its most generous.
    apart = np.radians(np.maximum(abs(steps) - 1, 0))
    left = np.sin(np.radians(km / _DEGREE_KM) / 2) ** 2 - np.sin(apart / 2) ** 2
    share = np.clip(left / (_NARROWING[rows] * _NARROWING[others]), 0, 1)
    reach = np.degrees(2 * np.arcsin(np.sqrt(share))).astype(np.int64) + 1
    lengths = np.minimum(2 * reach + 1, width) * (others == rows + steps)
    return others * width, -reach % width, lengths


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
