"""`POST /v1/route`: which legs of a planned flight are affected, and on which we are blind.

A stretch is `clear` only if it is covered at its level and all is on time.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Annotated, Any, Final, NamedTuple

import msgspec
import numpy as np
import shapely
from aiohttp import web

from skywatch.base import hexagons
from skywatch.base.jit import Array
from skywatch.base.sphere import KM_PER_NM, apart_km, course, travelled
from skywatch.cluster.registry import Operator
from skywatch.core.coverage.grades import FLOORS_FT, Coverage, Grade
from skywatch.formats.alerts import AreaEvent
from skywatch.formats.regions import region_polygons
from skywatch.formats.reports import Passes
from skywatch.formats.spells import Spell
from skywatch.live.airspace.landmarks import aerodrome_named
from skywatch.live.gateway import coverage, interference
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_body
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.incidents import dated
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.queue import Queue

MOST_WAYPOINTS: Final = 500
LONGEST_KM: Final = 40_000.0
STATES: Final = "affected", "often_affected", "blind", "unknown", "thin", "clear"
"""A stretch has the first that applies, and a leg the first that any of its stretches has."""
QUEUE = web.AppKey("routes", Queue)

_STEP_KM: Final = 4.0
_AROUND_KM: Final = 15.0  # a place where an aircraft was struck: about a minute of flight
_LATELY_S: Final = 3600.0
_OF_COVERAGE: Final = {"covered": "clear", "lost": "blind", "outside": "unknown"}

routes = web.RouteTableDef()


class _Waypoint(msgspec.Struct, forbid_unknown_fields=True):
    fl: Annotated[float, msgspec.Meta(ge=0, le=700)] | None = None
    lat: Annotated[float, msgspec.Meta(ge=-90, le=90)] | None = None
    lon: Annotated[float, msgspec.Meta(ge=-180, le=180)] | None = None
    name: Annotated[str, msgspec.Meta(max_length=60)] | None = None
    aerodrome: Annotated[str, msgspec.Meta(max_length=8)] | None = None


class _Route(msgspec.Struct, forbid_unknown_fields=True):
    waypoints: Annotated[list[_Waypoint], msgspec.Meta(min_length=2, max_length=MOST_WAYPOINTS)]


class _Fix(NamedTuple):
    name: str | None
    lat: float
    lon: float
    fl: float


class _Sky(NamedTuple):
    """What is known now."""

    events: list[AreaEvent]
    circles: list[Array]  # for each event, rows of latitude, longitude and radius in km
    coverage: Coverage | None
    last_day: Passes
    is_delayed: bool


@routes.post("/v1/route")
async def route(request: web.Request) -> web.Response:
    app, gateway = request.app, request.app[GATEWAY]
    operator, wanted = await gateway.operator(request), await read_body(request, _Route)
    async with gateway.patience(), app[QUEUE].turn(operator.id):
        fixes = await app[MAPS].call(_fixes, wanted.waypoints)
        last_day, _ = await app[interference.HOURS].total(interference.last_day(gateway.node.now()))
        await gateway.alerts.catch_up()
        head, areas = dated(gateway, operator.id), gateway.alerts.state.areas
        head["partial"] = gateway.feed.heard(operator.id).partial
        events = [
            areas.describe(name, head["time"]) for name in areas.events if areas.going_on(name)
        ]
        circles = await app[INDEX].ask(lambda history: _circles(history, events, head["time"]))
        is_delayed = head["delayed"] or head["partial"]
        sky = _Sky(events, circles, await coverage.standing_map(app), last_day, is_delayed)
        return json_response(head | await app[MAPS].call(_checked, fixes, sky, operator))


def _circles(history: AlertTables, events: list[AreaEvent], now: float) -> list[Array]:
    """Whoever's aircraft were struck, since a route has one answer for every asker."""
    struck = defaultdict[str | None, list[Spell]](list)
    for spell in history.spells_since(now - _LATELY_S) if events else ():
        struck[spell.area_event].append(spell)
    parts = ([each.area_event, *history.merged_into(each.area_event)] for each in events)
    spells = (itertools.chain(*(struck[name] for name in names)) for names in parts)
    return [*map(_with_outliers, events, spells)]


def _with_outliers(event: AreaEvent, spells: Iterable[Spell]) -> Array:
    """An event's own circle leaves out its farthest victims, so each of those has one too."""
    whole = event.struck_lat, event.struck_lon, event.struck_radius_km
    places = [spell.struck for spell in spells if spell.struck]
    own = np.reshape([(at.lat, at.lon, (at.radius_km or 0) + _AROUND_KM) for at in places], (-1, 3))
    juts_out = apart_km(own[:, 0], own[:, 1], *whole[:2]) + own[:, 2] > whole[2]
    return np.vstack([whole, own[juts_out]])


def _fixes(waypoints: list[_Waypoint]) -> list[_Fix]:
    fixes = [_fix(number, each) for number, each in enumerate(waypoints, 1)]
    if sum(apart_km(*a[1:3], *b[1:3]) for a, b in itertools.pairwise(fixes)) > LONGEST_KM:
        raise web.HTTPBadRequest(text=f"bad body: a route may be {LONGEST_KM:,.0f} km long")
    return fixes


def _fix(number: int, point: _Waypoint) -> _Fix:
    if point.aerodrome is None and point.lat is not None and point.lon is not None:
        if point.fl is not None:
            return _Fix(point.name, point.lat, point.lon, point.fl)
        cause = "needs its flight level, `fl`"
    elif point.aerodrome is None or (point.lat, point.lon) != (None, None):
        cause = "needs either `lat` and `lon`, or `aerodrome`"
    elif found := aerodrome_named(point.aerodrome):
        return _Fix(point.name or found["icao"], found["lat"], found["lon"], point.fl or 0.0)
    else:
        cause = f"names an unknown aerodrome, {point.aerodrome!r}; give its `lat` and `lon`"
    raise web.HTTPBadRequest(text=f"bad body: waypoint {number} {cause}")


def _checked(fixes: list[_Fix], sky: _Sky, operator: Operator) -> dict[str, Any]:
    region = shapely.MultiPolygon([*region_polygons(operator.region)])
    legs: list[dict[str, Any]] = []
    shapely.prepare(region)
    for start, end in itertools.pairwise(fixes):
        stretches = [*_stretches(start, end, sky, region, operator.coarsest_clean_km)]
        leg = {"from": start._asdict(), "to": end._asdict(), "length_nm": stretches[-1]["to_nm"]}
        legs.append(leg | {"state": _worst(stretches), "stretches": stretches})
    met = {name for leg in legs for each in leg["stretches"] for name in each["area_events"]}
    shown = "area_event", "kind", "unheard", "struck_lat", "struck_lon", "struck_radius_km"
    events = [
        {name: getattr(it, name) for name in shown} for it in sky.events if it.area_event in met
    ]
    return {"state": _worst(legs), "legs": legs, "area_events": events}


def _worst(parts: list[dict[str, Any]]) -> str:
    return STATES[min(STATES.index(each["state"]) for each in parts)]


def _stretches(
    start: _Fix, end: _Fix, sky: _Sky, region: shapely.Geometry, limit_km: float
) -> Iterator[dict[str, Any]]:
    """Along the great circle, changing level evenly. Outside the region nothing is told."""
    length_km = float(apart_km(*start[1:3], *end[1:3]))
    count = int(length_km / _STEP_KM) + 1
    shares = np.linspace(0, 1, count + 1)  # each step is as bad as the worse of its ends
    lat, lon = travelled(*start[1:3], course(*start[1:3], *end[1:3]), shares * length_km)
    cells, inside = hexagons.cells_at(lat, lon), shapely.intersects_xy(region, lon, lat)
    level_ft = 100 * (start.fl + shares * (end.fl - start.fl))
    covers, inside = _coverage(sky.coverage, cells, level_ft, limit_km), inside[1:] & inside[:-1]
    counts = hexagons.rows_for(cells, sky.last_day.cells, sky.last_day.counts[:, :2]).tolist()
    often = [interference.often(*each) for each in counts]
    struck: list[list[str]] = [[] for _ in range(count)]
    for event, circles in zip(sky.events, sky.circles, strict=True):
        within = (apart_km(lat[:, None], lon[:, None], *circles.T[:2]) <= circles[:, 2]).any(axis=1)
        for at in np.flatnonzero(within[1:] | within[:-1]):
            struck[at].append(event.area_event)

    def told(at: int) -> dict[str, Any]:
        cover, events = (covers[at], struck[at]) if inside[at] else ("outside", [])
        state = _OF_COVERAGE.get(cover, cover)
        if inside[at] and (often[at] or often[at + 1]):
            state = "often_affected"
        state = min(state, "unknown" if sky.is_delayed else state, key=STATES.index)
        return {"state": "affected" if events else state, "coverage": cover, "area_events": events}

    for same, run in itertools.groupby(range(count), told):
        steps, step_nm = [*run], length_km / count / KM_PER_NM
        ends = round(steps[0] * step_nm, 1), round((steps[-1] + 1) * step_nm, 1)
        yield {"from_nm": ends[0], "to_nm": ends[1], **same}


def _coverage(found: Coverage | None, cells: Array, level_ft: Array, limit_km: float) -> list[str]:
    """Between each two places. Below the lowest band nothing is known, so that is blind."""
    if not found:
        return ["unknown"] * (len(cells) - 1)
    bands = np.searchsorted(FLOORS_FT, level_ft, "right") - 1
    grades = hexagons.rows_for(cells, found.cells, found.grades)[np.arange(len(cells)), bands]
    grades *= bands >= 0
    worse = np.minimum(grades[1:], grades[:-1]).tolist()
    return [coverage.state_of(Grade(grade), limit_km) for grade in worse]
