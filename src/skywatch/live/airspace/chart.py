"""Which airspace an area event or a gap touches, and at which levels. Call these in a thread."""

import functools
import math
import re
from collections.abc import Sequence
from typing import Any, Final, NamedTuple

import numpy as np
import scipy
import shapely

from skywatch.base import hexagons, outlines
from skywatch.base.jit import Array
from skywatch.base.sphere import EARTH_KM, KM_PER_NM
from skywatch.cluster.registry import Airspace, Registry
from skywatch.core.coverage.grades import FLOORS_FT, Grade
from skywatch.formats.alerts import AreaEvent
from skywatch.formats.coverage import Gap, decode_coverage
from skywatch.formats.spells import Spell
from skywatch.live.airspace.files import KINDS
from skywatch.live.airspace.landmarks import aerodromes_within, place_in_words, state_of

_ON_ROUTE_KM: Final = 10 * KM_PER_NM
_STEP_DEGREES: Final = 0.03  # along a route
_SQUARE_OF_CELL: Final = 0.9  # so that neighbours' squares leave no room between them
_FIR_CODE: Final = re.compile(r"[A-Z]{4}(?=$|[^A-Z]|[FU]IR)")


class _Circle(NamedTuple):
    lat: float
    lon: float
    radius_km: float


class Chart:
    """All the airspace that was loaded. Each operator is shown what is public, and its own."""

    def __init__(self, airspace: dict[str, list[Airspace]]) -> None:
        self.airspace = airspace
        self._parts = [part for parts in airspace.values() for part in parts]
        self._shapes = shapely.from_wkb(np.array([part.shape for part in self._parts], object))
        self._tree = shapely.STRtree(self._shapes)
        self._touching = functools.lru_cache(1024)(self._find_touching)
        self._blind_below_ft = functools.lru_cache(256)(self._find_blind_below_ft)

    def event_names(
        self, operator: str, event: AreaEvent, spells: Sequence[Spell] | None = None
    ) -> dict[str, Any]:
        """Returns its `near`, `aerodromes` and `airspace`.

        A transmitter spares no level on purpose, so airspace is named though nobody was struck in
        it. With `spells`, each says how many were, and at which levels; the worst then comes first.
        """
        circle = _Circle(event.struck_lat, event.struck_lon, event.struck_radius_km)
        rows, landmarks = self._touching(circle)
        own = self._by_key(operator, rows)
        if spells is None:
            return landmarks | {"airspace": [self._told(each) for each in own]}
        placed = [(each.aircraft, at) for each in spells if (at := each.struck)]
        aircraft = np.array([name for name, _ in placed], object)
        places = [(at.lat, at.lon, at.altitude_ft) for _, at in placed]
        lat, lon, altitude_ft = np.array(places, float).reshape(-1, 3).T
        told = []
        for each in own:
            inside = self._inside(each, lat, lon, altitude_ft)
            told.append(self._told(each) | _struck(aircraft[inside], altitude_ft[inside]))
        told.sort(key=lambda each: (KINDS.index(each["kind"]), -each["flights"]))
        return landmarks | {"airspace": told}

    def gap_names(self, operator: str, gap: Gap) -> dict[str, Any]:
        """The same, with only the airspace in which some cell has gone blind, at its own levels."""
        rows, landmarks = self._touching(_Circle(gap.lat, gap.lon, gap.radius_km))
        tops_ft = dict.fromkeys(rows, gap.top_ft())
        if gap.lost and self._parts:
            tops_ft = self._blind_below_ft(gap.lost)
        low = [row for row, top_ft in tops_ft.items() if 100 * self._parts[row].lower_fl < top_ft]
        return landmarks | {"airspace": [self._told(each) for each in self._by_key(operator, low)]}

    def firs_at(
        self, operator: str, lat: Array, lon: Array, altitude_ft: Array
    ) -> dict[str, Array]:
        """Returns, by id, the rows of the places that are in each FIR."""
        firs = [row for row, part in enumerate(self._parts) if part.kind == "fir"]
        order, inside = lon.argsort(), {}
        lat, lon, altitude_ft = lat[order], lon[order], altitude_ft[order]
        for own in self._by_key(operator, firs):
            west, _, east, _ = shapely.total_bounds([self._shapes[row] for row in own])
            strip = slice(lon.searchsorted(west), lon.searchsorted(east, "right"))
            is_inside = self._inside(own, lat[strip], lon[strip], altitude_ft[strip])
            inside[self._parts[own[0]].id] = np.sort(order[strip][is_inside])
        return {name: rows for name, rows in inside.items() if len(rows)}

    def codes_of_one_state(self, operator: str, firs: list[str]) -> list[str]:
        """Of the FIRs with these ids: the first's, and those of its state.

        Letters that may be a name, such as OSLO, are a code only near aerodromes with one like it.
        """
        states: dict[str, str | None] = {}
        for name in firs:
            if code := _FIR_CODE.match(name.upper()):
                named = (it for it in self._parts if (it.kind, it.id) == ("fir", name))
                own = [it for it in named if it.operator in (None, operator)]
                whole = shapely.union_all([shapely.from_wkb(it.shape) for it in own])
                is_id = name != own[0].name and name.startswith(code[0])
                state = (state_of(code[0]) or code[0]) if is_id else state_of(code[0], whole)
                states[code[0]] = states.get(code[0]) or state
            if not any(states.values()):
                return []
        return [code for code, state in states.items() if state == next(iter(states.values()))]

    def features(self, operator: str, region: Array) -> list[dict[str, Any]]:
        """Returns, as GeoJSON features, all that touches these polygons."""
        rows = np.unique(self._tree.query(region, "intersects")[1]).tolist()
        return [
            {
                "type": "Feature",
                "geometry": self._shapes[row].__geo_interface__,
                "properties": self._told([row]),
            }
            for own in self._by_key(operator, rows)
            for row in own
        ]

    def _find_touching(self, circle: _Circle) -> tuple[list[int], dict[str, Any]]:
        outline = shapely.geometry.shape(outlines.circle(*circle))
        landmarks = {
            "near": place_in_words(circle.lat, circle.lon),
            "aerodromes": aerodromes_within(*circle),
        }
        return self._tree.query(outline, "intersects").tolist(), landmarks

    def _find_blind_below_ft(self, lost: bytes) -> dict[int, float]:
        """By row, for those that any of the cells touches."""
        _, cells, grades = decode_coverage(lost)
        tops_ft = ((grades == Grade.LOST) * [*FLOORS_FT[1:], 1e6]).max(axis=1)
        lat, lon = hexagons.middles(cells).T
        tall = np.degrees(hexagons.CELL_RADIUS_KM / EARTH_KM) * _SQUARE_OF_CELL
        wide = tall / np.cos(np.radians(lat))
        squares = shapely.STRtree(shapely.box(lon - wide, lat - tall, lon + wide, lat + tall))
        rows, own = squares.query(self._shapes, "intersects")
        order = tops_ft[own].argsort()
        return dict(zip(rows[order].tolist(), tops_ft[own][order].tolist(), strict=True))

    def _by_key(self, operator: str, rows: list[int]) -> list[list[int]]:
        """Returns the rows of each airspace that the operator is shown, with FIRs first."""
        grouped: dict[tuple[int, str], list[int]] = {}
        for row in rows:
            if (part := self._parts[row]).operator in (None, operator):
                grouped.setdefault((KINDS.index(part.kind), part.id), []).append(row)
        return [grouped[key] for key in sorted(grouped)]

    def _told(self, rows: list[int]) -> dict[str, Any]:
        parts = [self._parts[row] for row in rows]
        ceilings = [part.upper_fl or 0 for part in parts]
        return {
            "kind": parts[0].kind,
            "id": parts[0].id,
            "name": parts[0].name,
            "lower_fl": min(part.lower_fl for part in parts),
            "upper_fl": max(ceilings) if all(ceilings) else None,
        }

    def _inside(self, rows: list[int], lat: Array, lon: Array, altitude_ft: Array) -> Array:
        """A place whose level is unknown counts at every level."""
        inside = np.zeros(len(lat), bool)
        for row in rows:
            part, shape = self._parts[row], shapely.from_wkb(self._parts[row].shape)
            _, south, _, north = shape.bounds
            near = np.flatnonzero((lat >= south - 1) & (lat <= north + 1))
            level = np.maximum(altitude_ft[near], 0) / 100
            near = near[~((level < part.lower_fl) | (level >= (part.upper_fl or math.inf)))]
            holds = _is_on_route if part.kind == "route" else shapely.intersects_xy
            inside[near] |= holds(shape, lon[near], lat[near])
        return inside


def _is_on_route(route: shapely.Geometry, lon: Array, lat: Array) -> Array:
    def in_space(lon: Array, lat: Array) -> Array:
        lon, lat = np.radians([lon, lat])
        return np.column_stack([np.cos(lat) * np.cos(lon), np.cos(lat) * np.sin(lon), np.sin(lat)])

    along = in_space(*shapely.get_coordinates(shapely.segmentize(route, _STEP_DEGREES)).T)
    reach = _ON_ROUTE_KM / EARTH_KM
    apart, _ = scipy.spatial.KDTree(along).query(in_space(lon, lat), distance_upper_bound=reach)
    return np.asarray(np.isfinite(apart))


def _struck(aircraft: Array, altitude_ft: Array) -> dict[str, Any]:
    levels = np.maximum(altitude_ft[np.isfinite(altitude_ft)], 0) / 100
    return {
        "flights": len({*aircraft}),
        "lowest_fl": math.floor(levels.min()) if len(levels) else None,
        "highest_fl": math.ceil(levels.max()) if len(levels) else None,
    }


class Charts:
    """Keeps the chart of a registry's airspace as that changes."""

    def __init__(self, registry: Registry) -> None:
        self._registry, self._chart = registry, Chart({})

    def current(self) -> Chart:
        if self._chart.airspace is not (airspace := self._registry.airspace):
            self._chart = Chart(airspace)
        return self._chart
