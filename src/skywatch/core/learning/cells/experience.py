"""The sums behind each receiver's coverage: adding testimony, forgetting, and storing."""

from typing import Final

import numpy as np

from skywatch.base.jit import Array
from skywatch.core.learning.cells.sight import SURE_MISS
from skywatch.core.model.cells import EXPERIENCE, SIGHTS, WINDOW, Cells

_FEWEST_PASSES_PER_WEIGHT: Final = 0.25
"""An aircraft takes about four minutes to cross a cell, and that is one pass at least."""

_MOST: Final = (
    (("offered",), ("decoded",), 200),
    (("heard", "missed"), (), 12),
    (("levels",), ("excess_db",), 60),
    (("scattered",), ("scatter_b2",), 300),
)
"""Counts, the sums that go with them, and the total beyond which old traffic fades."""


def add_ranges(experience: Array, rows: Array, cells: Cells) -> None:
    """Silence counts against range only as far as the cell was in sight.

    Rings are not shifted by power here, or calling every aircraft faint could hide a short range.
    """
    receiver = rows["receiver"]
    sight = SIGHTS[rows["sight"]] * (rows["band"] >= 0)
    open_silent = _silent_if_open(rows, cells)
    in_sight = sight * open_silent / (sight * open_silent + 1 - sight)
    weight = rows["weight"] * np.where(rows["heard"] > 0, rows["band"] >= 0, in_sight)
    add(experience["offered"], (receiver, rows["ring"]), weight)
    add(experience["decoded"], (receiver, rows["ring"]), weight * rows["heard"] / WINDOW)


def add_passes(experience: Array, rows: Array, cells: Cells) -> None:
    """Silence counts against a cell only as far as the aircraft was in range.

    Where most of an error lasts, each minute of one crossing repeats the last. Counted as passes of
    their own, they would turn one aircraft's shadows into terrain that fits its claim alone.
    """
    cell = rows["receiver"], rows["sector"], rows["band"]
    fresh = 2 * (1 - float(cells.lasting[0]))
    weight = rows["weight"] * min(max(fresh * fresh, _FEWEST_PASSES_PER_WEIGHT), 1.0)
    miss = np.log(np.maximum(_silent_if_open(rows, cells), SURE_MISS)) / np.log(SURE_MISS)
    add(experience["heard"], cell, weight * (rows["heard"] > 0))
    add(experience["missed"], cell, weight * (rows["heard"] == 0) * miss)


def add_bearing_levels(experience: Array, rows: Array, cells: Cells) -> None:
    sector = rows["receiver"], rows["sector"]
    excess_db = rows["excess_db"].clip(-12, 12) + cells.coverage["level_db"][sector]
    add(experience["levels"], sector, rows["weight"])
    add(experience["excess_db"], sector, rows["weight"] * excess_db)


def add_scatter(experience: Array, rows: Array) -> None:
    rows = rows.compress(rows["leverage"] < 1)  # else its level was compared with itself
    error_b2 = np.minimum((rows["excess_db"] / 10) ** 2 / (1 - rows["leverage"]), 4.0)
    add(experience["scattered"], (rows["receiver"],), rows["weight"])
    add(experience["scatter_b2"], (rows["receiver"],), rows["weight"] * error_b2)


def fade(experience: Array, early: float) -> None:
    """Bound every count. Sums that leaned on the first, rough models also shrink by `early`."""
    for counts, sums, most in _MOST:
        kept = most / np.maximum(sum(experience[name] for name in counts), most)
        if counts[0] in ("offered", "scattered"):
            kept *= early
        for name in counts + sums:
            experience[name] *= kept


def to_bytes(experience: Array) -> Array:
    """Square roots, so that one byte holds a fraction of a pass or hundreds of them."""
    sums = experience.view(np.float32).reshape(len(experience), EXPERIENCE.itemsize // 4)
    return np.asarray(np.round(np.copysign(5 * np.sqrt(np.abs(sums)), sums)).clip(-127, 127), "i1")


def from_bytes(stored: Array) -> Array:
    roots = stored.astype(np.float32) / 5
    return np.asarray(roots * np.abs(roots)).view(EXPERIENCE).reshape(-1)


def _silent_if_open(rows: Array, cells: Cells) -> Array:
    return np.asarray(np.exp(cells.log_odds[:, -1, :, 0])[rows["plateau"], rows["share"]])


def add(sums: Array, index: tuple[Array, ...], amounts: Array) -> None:
    added = np.bincount(np.ravel_multi_index(index, sums.shape), amounts, sums.size)
    sums += added.reshape(sums.shape)
