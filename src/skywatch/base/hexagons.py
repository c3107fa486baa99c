"""The H3 cells in which coverage and interference are mapped. Each is about 45 km across."""

from typing import Final

import h3.api.basic_int as h3
import numpy as np

from skywatch.base.jit import Array

RESOLUTION: Final = 4
CELL_KM2: Final = 1770.0
CELL_RADIUS_KM: Final = 26.0


def cells_at(lat: Array, lon: Array) -> Array:
    places = zip(lat.tolist(), lon.tolist(), strict=True)
    return np.array([h3.latlng_to_cell(*place, RESOLUTION) for place in places], np.int64)


def middles(cells: Array) -> Array:
    """A row of latitude and longitude for each."""
    return np.array([h3.cell_to_latlng(cell) for cell in cells.tolist()]).reshape(-1, 2)


def around(cells: Array) -> Array:
    """All within 600 km of any of these, and some more, in rising order."""
    parents = {h3.cell_to_parent(cell, 2) for cell in cells.tolist()}
    near = {other for parent in parents for other in h3.grid_disk(parent, 3)}
    return np.sort(np.array(h3.uncompact_cells(near, RESOLUTION), np.int64))


def corners(cell: int) -> list[tuple[float, float]]:
    """Longitudes and latitudes, anticlockwise."""
    return [(round(lon, 4), round(lat, 4)) for lat, lon in h3.cell_to_boundary(cell)]


def names(cells: Array) -> list[str]:
    return [f"{cell:x}" for cell in cells.tolist()]


def rows_for(cells: Array, listed: Array, rows: Array) -> Array:
    """Returns each cell's row, with zeros for one that is not among the sorted `listed`."""
    places = listed.searchsorted(cells)
    is_listed = places < listed.searchsorted(cells, "right")
    found = np.zeros((len(cells), rows.shape[1]), int)
    found[is_listed] = rows[places[is_listed]]
    return found
