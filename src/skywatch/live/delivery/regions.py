"""Which operators are sent each row of an outcome."""

import hashlib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Final, Self

import msgspec
import numpy as np
import shapely

from skywatch.base.jit import Array
from skywatch.cluster.registry import Operator
from skywatch.core.engine.outcome import Outcome
from skywatch.formats.regions import region_polygons
from skywatch.formats.routes import NOBODY, Recipients, Routes
from skywatch.live.delivery.fleets import Fleets, callsign_codes
from skywatch.live.delivery.operators import read_operators

PLACES: Final = "route_lat", "route_lon", "route_true_lat", "route_true_lon"
ROUTE: Final = np.dtype(
    [*((name, "f8") for name in PLACES), ("aircraft", "u4"), ("callsign", "u8")]
)
"""All of a row that decides where it goes."""
_PLACES_ONLY: Final = np.dtype([(name, "f8") for name in PLACES])
_ROUNDING_DEGREES: Final = 8e-6  # the most that 32 bits are out by


def digest_of(region: msgspec.Raw) -> bytes:
    return hashlib.sha256(region).digest()


def digest_of_all(digests: Mapping[str, bytes]) -> bytes:
    """By operator. A tick's `Terms` has this."""
    return hashlib.sha256(msgspec.msgpack.encode(sorted(digests.items()))).digest()[:8]


class _Region:
    def __init__(self, operator: Operator) -> None:
        self.packed, self.polygons = operator.region, region_polygons(operator.region)
        self.digest, self.fleet = digest_of(operator.region), operator.fleet()
        if self.fleet:  # its few rows are tried against the whole
            self.polygons = np.array([shapely.multipolygons(self.polygons)])
        shapely.prepare(self.polygons)
        for _ in range(2):  # GEOS builds its index at the second use, which would hold up a tick
            shapely.intersects_xy(self.polygons, *shapely.bounds(self.polygons).T[:2])


class Regions:
    def __init__(self, operators: Collection[Operator], earlier: "Regions | None" = None) -> None:
        """A large region is slow to build, so those that `earlier` has are taken from it."""
        known = earlier._regions if earlier else {}
        self._regions: dict[str, _Region] = {
            each.id: old
            if (old := known.get(each.id)) and old.packed == each.region
            else _Region(each)
            for each in operators
        }
        self._ids, every = [*self._regions], [*self._regions.values()]
        self._fleets = Fleets({at: r.fleet for at, r in enumerate(every) if r.fleet})
        self._fleet_areas = np.array([r.polygons[0] if r.fleet else None for r in every], object)
        self.has_fleets = any(each.fleet for each in every)
        plain = [at for at, region in enumerate(every) if not region.fleet]
        regions = [every[at] for at in plain]
        self._polygons = np.concatenate([np.zeros(0, object), *(r.polygons for r in regions)])
        self._owners = np.array(plain, int).repeat([len(r.polygons) for r in regions])
        self._boxes = shapely.STRtree(self._polygons)
        self.digest = digest_of_all({name: each.digest for name, each in self._regions.items()})

    @classmethod
    def read(cls, path: Path) -> Self:
        return cls(read_operators(path))

    def route(self, outcome: Outcome) -> Routes:
        verdicts, points = outcome.verdicts, outcome.tracks
        claims = _routes(verdicts[[*PLACES]], verdicts["head"] & 0xFFFFFF, verdicts["callsign"])
        for name in ("lat", "lon"):  # rounding may have taken the claim across a border
            is_claim = verdicts[name].astype("f4") == verdicts[f"route_{name}"]
            np.copyto(claims[f"route_{name}"], verdicts[name], where=is_claim)
        changes = outcome.incidents
        incidents = _routes(
            np.array([(c.lat, c.lon, c.heard_lat, c.heard_lon) for c in changes], _PLACES_ONLY),
            np.array([int(each.aircraft, 16) for each in changes]),
            callsign_codes(each.callsign for each in changes),
        )
        tracks = _routes(np.full(len(points), np.nan, _PLACES_ONLY), *_whose(points))
        tracks["route_lat"], tracks["route_lon"] = points["lat"], points["lon"]
        belated = outcome.belated.copy()  # its one hearer may be far from the aircraft's last fix
        for name in ("route_true_lat", "route_true_lon"):
            belated[name][np.isfinite(belated["route_lat"])] = np.nan
        tables = incidents, outcome.no_fix, tracks, outcome.degraded, belated
        told = self._either_side(_routes(outcome.lost[[*PLACES]], *_whose(outcome.lost)))
        return Routes(self.recipients(claims), told, *map(self.recipients, tables))

    def _either_side(self, lost: Array) -> Recipients:
        """A `lost` has only the rounded claim, so it goes wherever that may have been."""
        corners = np.tile(lost, (4, 1))
        corners["route_lat"] += _ROUNDING_DEGREES * np.array([[-1], [-1], [1], [1]])
        corners["route_lon"] += _ROUNDING_DEGREES * np.array([[-1], [1], [-1], [1]])
        sent = self.recipients(corners.ravel())
        own = {name: np.unique(sent.rows[span] % len(lost)) for name, span in sent.spans()}
        return Recipients.each(own)

    def recipients(self, table: Array) -> Recipients:
        """Whom each row is for, by its `ROUTE` fields alone. A border belongs to both sides."""
        count = len(table)
        if not count:
            return NOBODY
        lat = np.concatenate([table["route_lat"], table["route_true_lat"]])
        lon = np.concatenate([table["route_lon"], table["route_true_lon"]])
        lon = np.where(lon > 180, lon - 360, lon)
        known = np.flatnonzero(np.isfinite(lat))
        owners, points = self._containing(lat[known], lon[known])
        pairs = owners * count + known[points] % count
        if self.has_fleets:
            owners, rows = self._fleets.members(*_whose(table))
            both = np.stack([rows, rows + count])
            inside = shapely.intersects_xy(self._fleet_areas[owners], lon[both], lat[both])
            pairs = np.concatenate([pairs, (owners * count + rows)[inside.any(axis=0)]])
        pairs.sort()  # `np.unique` would hash them, which is several times slower
        owners, rows = np.divmod(pairs[np.diff(pairs, prepend=-1) > 0], count)
        present, starts = np.unique(owners, return_index=True)
        names = [self._ids[owner] for owner in present.tolist()]
        return Recipients(names, [*starts.tolist(), len(rows)], rows.astype("u4"))

    def _containing(self, lat: Array, lon: Array) -> tuple[Array, Array]:
        """Pairs of operator and point."""
        points, polygons = self._boxes.query(shapely.points(lon, lat))
        inside = shapely.intersects_xy(self._polygons[polygons], lon[points], lat[points])
        return self._owners[polygons[inside]], points[inside]


def _whose(table: Array) -> tuple[Array, Array]:
    return table["aircraft"], table["callsign"]


def _routes(places: Array, aircraft: Array, callsigns: Array) -> Array:
    routes = np.empty(len(places), ROUTE)
    routes[[*PLACES]], routes["aircraft"], routes["callsign"] = places, aircraft, callsigns
    return routes
