"""`/v1/coverage`: what the receivers that are listening could rule out, and what has gone blind."""

import asyncio
import functools
import math
from collections.abc import AsyncIterator, Callable
from typing import Any, Final

import numpy as np
from aiohttp import web

from skywatch.core.coverage.grades import FLOORS_FT, RESOLUTIONS_KM, Coverage, Grade
from skywatch.formats.coverage import SUBJECT, decode_coverage
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.gateway.airspace import CHARTS
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query
from skywatch.live.gateway.incidents import GEOJSON, dated
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.searches import Window

STANDS_S: Final = 20.0
"""An older map is not given, since it might show blind airspace as covered."""
_UNKNOWN = Coverage(0.0, np.zeros(0, np.int64), np.zeros((0, len(FLOORS_FT)), np.uint8))

routes = web.RouteTableDef()
_decoded = functools.lru_cache(maxsize=1)(decode_coverage)


class Newest:
    """The last map that came. It is decoded only if somebody asks."""

    def __init__(self, now: Callable[[], float]) -> None:
        self.data, self.came = b"", -math.inf
        self._now, self._awaited_since = now, now()

    def is_overdue(self) -> bool:
        """Then no gap can be found."""
        return max(self.came, self._awaited_since) < self._now() - STANDS_S


NEWEST = web.AppKey("coverage", Newest)


async def keep(app: web.Application) -> AsyncIterator[None]:
    node = app[GATEWAY].node
    newest = Newest(node.now)

    async def follow() -> None:
        async with node.store.bus.subscribe(SUBJECT) as inbox:
            async for message in inbox:
                newest.data, newest.came = message.data, node.now()

    app[NEWEST], task = newest, asyncio.create_task(follow())
    yield
    task.cancel()
    await asyncio.wait([task])


async def standing_map(app: web.Application) -> Coverage | None:
    data = app[NEWEST].data
    found = await app[MAPS].call(_decoded, data) if data else _UNKNOWN
    return found if found.time > app[GATEWAY].node.now() - STANDS_S else None


def state_of(grade: Grade, limit_km: float) -> str:
    """Returns `covered`, `thin`, `lost` or `blind`, for an operator with that limit."""
    is_covered = RESOLUTIONS_KM.get(grade, math.inf) <= limit_km
    return "covered" if is_covered else min(grade, Grade.THIN).name.lower()


@routes.get("/v1/coverage" + GEOJSON)
async def coverage(request: web.Request) -> web.Response:
    gateway, maps = request.app[GATEWAY], request.app[MAPS]
    operator = await gateway.operator(request)
    head: dict[str, Any] = dated(gateway, operator.id, job=None) | {
        "known": True,
        "floors_ft": FLOORS_FT,
    }
    if found := await standing_map(request.app):
        head["time"] = found.time
    else:
        found, head = _UNKNOWN, head | {"known": False, "delayed": True}
    describe = functools.partial(_describe, operator.coarsest_clean_km)
    return await maps.response(request, operator, head, (found.cells, found.grades), describe)


@routes.get("/v1/coverage/gaps")
async def gaps(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    operator, window = await gateway.mark_reader(request), read_query(request, Window)
    head, known = dated(gateway, operator, Job.GAPS), gateway.alerts.state.gaps
    head["delayed"] |= request.app[NEWEST].came < head["time"] - STANDS_S
    head["seq"] = gateway.alerts.gaps.last(operator)
    found = [*known.of(operator).values(), *known.lately_ended(operator, head["time"])]
    if request.query:
        async with gateway.patience():
            found, head["next"] = await request.app[INDEX].ask(lambda h: h.gaps(operator, window))
    listed: dict[str, list[dict[str, Any]]] = {"gaps": [], "ended": []}
    charts = request.app[CHARTS]
    names = await asyncio.to_thread(
        lambda: [charts.current().gap_names(operator, g) for g in found]
    )
    for gap, own in zip(found, names, strict=True):
        mark = gateway.marks.told(operator, gap.gap, gap.renewed)
        listed["ended" if gap.ending else "gaps"].append(gap.told() | mark | own)
    return json_response(head | listed)


def _describe(limit_km: float, grades: list[int]) -> dict[str, Any]:
    """Flat, so that a GIS can colour by any band."""
    properties: dict[str, Any] = {}
    for floor_ft, grade in zip(FLOORS_FT, map(Grade, grades), strict=True):
        state = properties[f"state_{floor_ft}"] = state_of(grade, limit_km)
        km = RESOLUTIONS_KM[grade] if state == "covered" else None
        properties[f"resolution_km_{floor_ft}"] = km
    return properties
