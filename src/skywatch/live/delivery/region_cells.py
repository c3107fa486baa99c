"""Which cells of a map are an operator's. A large region takes a while, so use a thread."""

import functools

import msgspec
import numpy as np
import shapely

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.formats.regions import region_polygons
from skywatch.live.delivery.membership import among

_STEP_DEGREES = 0.05  # along a border


class _Region:
    def __init__(self, packed: msgspec.Raw) -> None:
        self.packed = packed
        self._area = shapely.multipolygons(region_polygons(packed))
        shapely.prepare(self._area)
        border = shapely.get_coordinates(
            shapely.segmentize(shapely.boundary(self._area), _STEP_DEGREES)
        )
        squares = (border * (4 / _STEP_DEGREES)).round() @ [1e6, 1.0]
        lon, lat = border[np.unique(squares, return_index=True)[1]].T
        self._on_border = np.unique(hexagons.cells_at(lat, lon))
        self._last: tuple[Array, Array] = np.zeros(0, np.int64), np.zeros(0, np.int64)

    def rows(self, cells: Array) -> Array:
        if not np.array_equal(cells, self._last[0]):
            lat, lon = middles(cells).T
            inside = shapely.intersects_xy(self._area, lon, lat) | among(cells, self._on_border)
            self._last = cells, np.flatnonzero(inside)
        return self._last[1]


class RegionCells:
    """For one thread at a time."""

    def __init__(self) -> None:
        self._regions: dict[str, _Region] = {}

    def rows(self, operator: Operator, cells: Array) -> Array:
        """Of the cells that its region touches."""
        region = self._regions.get(operator.id)
        if not region or region.packed is not operator.region:
            region = self._regions[operator.id] = _Region(operator.region)
        return region.rows(cells)


def middles(cells: Array) -> Array:
    """One map's cells are asked about again and again."""
    return _middles(cells.tobytes())


@functools.lru_cache(maxsize=4)
def _middles(cells: bytes) -> Array:
    return hexagons.middles(np.frombuffer(cells, np.int64))
