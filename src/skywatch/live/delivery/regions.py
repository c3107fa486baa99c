"""Which operators are sent each row of an outcome."""

from collections.abc import Collection
from pathlib import Path
from typing import Self

import numpy as np
import shapely
from shapely.geometry import shape

from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.routes import Recipients, Routes
from skywatch.live.delivery.operators import read_operators

_PLACES = ("route_lat", "route_lon", "route_true_lat", "route_true_lon")
_ROUTE = np.dtype([(name, "f4") for name in _PLACES])


class Regions:
    def __init__(self, operators: Collection[Operator]) -> None:
        self._ids = [operator.id for operator in operators]
        shapes = np.array([shape(operator.geometry) for operator in operators], object)
        self._polygons, self._owners = shapely.get_parts(shapes, return_index=True)
        shapely.prepare(self._polygons)
        self._bounds = shapely.bounds(self._polygons).astype("f4").T[:, :, None].copy()

    @classmethod
    def read(cls, path: Path) -> Self:
        return cls(read_operators(path))

    def route(self, outcome: Outcome) -> Routes:
        places = [(c.lat, c.lon, c.heard_lat, c.heard_lon) for c in outcome.incidents]
        tables = outcome.verdicts, outcome.lost, np.array(places, _ROUTE)
        return Routes(*map(self.recipients, tables))

    def recipients(self, table: Array) -> Recipients:
        """Route rows by the claim and by where they are heard. A border belongs to both sides."""
        count = len(table)
        if not count:
            return Recipients([], [0], np.zeros(0, "u4"))
        lat = np.concatenate([table["route_lat"], table["route_true_lat"]])
        lon = np.concatenate([table["route_lon"], table["route_true_lon"]])
        known = np.flatnonzero(np.isfinite(lat))
        owners, points = self._containing(lat[known], lon[known])
        owners, rows = np.divmod(np.unique(owners * count + known[points] % count), count)
        present, starts = np.unique(owners, return_index=True)
        names = [self._ids[owner] for owner in present.tolist()]
        return Recipients(names, [*starts.tolist(), len(rows)], rows.astype("u4"))

    def _containing(self, lat: Array, lon: Array) -> tuple[Array, Array]:
        """Pairs of operator and point. Trying every box is quicker than building a tree."""
        lon = np.where(lon > 180, lon - 360, lon)
        west, south, east, north = self._bounds
        boxed = np.flatnonzero((lon >= west) & (lon <= east) & (lat >= south) & (lat <= north))
        polygons, points = np.divmod(boxed, max(len(lat), 1))
        inside = shapely.intersects_xy(self._polygons[polygons], lon[points], lat[points])
        return self._owners[polygons[inside]], points[inside]
