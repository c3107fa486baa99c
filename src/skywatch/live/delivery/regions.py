"""Which operators are sent each row of an outcome."""

import hashlib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Self

import msgspec
import numpy as np
import shapely

from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.regions import region_polygons
from skywatch.formats.routes import NOBODY, Recipients, Routes
from skywatch.live.delivery.operators import read_operators

_PLACES = ("route_lat", "route_lon", "route_true_lat", "route_true_lon")
_ROUTE = np.dtype([(name, "f4") for name in _PLACES])


def digest_of(region: msgspec.Raw) -> bytes:
    return hashlib.sha256(region).digest()


def digest_of_all(digests: Mapping[str, bytes]) -> bytes:
    """By operator. A tick's `Terms` has this."""
    return hashlib.sha256(msgspec.msgpack.encode(sorted(digests.items()))).digest()[:8]


class _Region:
    def __init__(self, packed: msgspec.Raw) -> None:
        self.packed, self.polygons = packed, region_polygons(packed)
        self.digest = digest_of(packed)
        self.bounds = shapely.bounds(self.polygons)
        shapely.prepare(self.polygons)
        for _ in range(2):  # GEOS builds its index at the second use, which would hold up a tick
            shapely.intersects_xy(self.polygons, *self.bounds.T[:2])


class Regions:
    def __init__(self, operators: Collection[Operator], earlier: "Regions | None" = None) -> None:
        """A large region is slow to build, so those that `earlier` has are taken from it."""
        known = earlier._regions if earlier else {}
        self._regions: dict[str, _Region] = {
            each.id: old
            if (old := known.get(each.id)) and old.packed == each.region
            else _Region(each.region)
            for each in operators
        }
        self._ids, regions = [*self._regions], self._regions.values()
        self._polygons = np.concatenate([np.zeros(0, object), *(r.polygons for r in regions)])
        self._owners = np.arange(len(regions)).repeat([len(r.polygons) for r in regions])
        bounds = np.concatenate([np.zeros((0, 4)), *(r.bounds for r in regions)])
        self._bounds = bounds.astype("f4").T[:, :, None].copy()
        self.digest = digest_of_all({name: each.digest for name, each in self._regions.items()})

    @classmethod
    def read(cls, path: Path) -> Self:
        return cls(read_operators(path))

    def route(self, outcome: Outcome) -> Routes:
        places = [(c.lat, c.lon, c.heard_lat, c.heard_lon) for c in outcome.incidents]
        tables = outcome.verdicts, outcome.lost, np.array(places, _ROUTE), outcome.no_fix
        return Routes(*map(self.recipients, (*tables, _by_place(outcome.tracks), outcome.degraded)))

    def recipients(self, table: Array) -> Recipients:
        """Route rows by the claim and by where they are heard. A border belongs to both sides."""
        count = len(table)
        if not count:
            return NOBODY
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


def _by_place(points: Array) -> Array:
    routes = np.empty(len(points), _ROUTE)
    routes["route_lat"], routes["route_lon"] = points["lat"], points["lon"]
    routes["route_true_lat"] = routes["route_true_lon"] = np.nan
    return routes
