"""`/v1/coverage`: what the receivers that are listening could rule out, and what has gone blind."""

import asyncio
import functools
import math
from collections.abc import AsyncIterator, Callable
from typing import Any, Final

from aiohttp import web

from skywatch.core.coverage.grades import FLOORS_FT, RESOLUTIONS_KM, Coverage, Grade
from skywatch.formats.coverage import EXTENT, SUBJECT, UNKNOWN, Gap, decode_coverage
from skywatch.live.delivery.heartbeat import Job
from skywatch.live.gateway.airspace import CHARTS
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query
from skywatch.live.gateway.history import AlertTables
from skywatch.live.gateway.incidents import GEOJSON, dated, unheard_in
from skywatch.live.gateway.index import INDEX
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.searches import Window

STANDS_S: Final = 20.0
"""An older map is not given, since it might show blind airspace as covered."""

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
    found = await app[MAPS].call(_decoded, data) if data else UNKNOWN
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
        found, head = UNKNOWN, head | {"known": False, "delayed": True}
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
    more: list[dict[str, Any]] = [{} for _ in found]
    if request.query:
        async with gateway.patience():
            index = request.app[INDEX]
            found, more, head["next"] = await index.ask(lambda h: _past(h, operator, window))
            head["unheard"] = await unheard_in(request, operator, window)
    listed: dict[str, list[dict[str, Any]]] = {"gaps": [], "ended": []}
    charts = request.app[CHARTS]
    names = await asyncio.to_thread(
        lambda: [charts.current().gap_names(operator, g) for g in found]
    )
    for gap, own, stages in zip(found, names, more, strict=True):
        mark = gateway.marks.told(operator, gap.gap, gap.renewed)
        listed["ended" if gap.ending else "gaps"].append(gap.told() | mark | own | stages)
    return json_response(head | listed)


def _past(
    history: AlertTables, operator: str, window: Window
) -> tuple[list[Gap], list[dict[str, Any]], float | None]:
    """Returns each gap at its worst within the window, and all the stages that it has had."""
    (found, after), worst, told = history.gaps(operator, window), [], []
    for gap in found:
        notices = [it for it in history.notices_of_gap(operator, gap.gap) if not it.ending] or [gap]
        ends = [*(it.issued for it in notices[1:]), gap.issued if gap.ending else None]
        stages = [*zip(notices, ends, strict=True)]
        within = [
            it
            for it, end in stages
            if it.issued < window.until and (end or math.inf) >= window.since
        ]
        worst.append(gap.at_worst(within or notices))
        told.append({"stages": [_stage(*each) for each in stages]})
    return worst, told, after


def _stage(notice: Gap, until: float | None) -> dict[str, Any]:
    size = {name: getattr(notice, name) for name in (*EXTENT, "below_ft")}
    return {"since": notice.issued, "until": until} | size


def _describe(limit_km: float, grades: list[int]) -> dict[str, Any]:
    """Flat, so that a GIS can colour by any band."""
    properties: dict[str, Any] = {}
    for floor_ft, grade in zip(FLOORS_FT, map(Grade, grades), strict=True):
        state = properties[f"state_{floor_ft}"] = state_of(grade, limit_km)
        km = RESOLUTIONS_KM[grade] if state == "covered" else None
        properties[f"resolution_km_{floor_ft}"] = km
    return properties
