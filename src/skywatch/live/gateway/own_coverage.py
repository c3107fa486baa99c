"""`GET /v1/receiver/coverage`: how far a volunteer's receiver hears, now or at an earlier time."""

import asyncio
import time
from typing import Any, Final

import msgspec
from aiohttp import web

from skywatch.base.sphere import apart_km
from skywatch.base.unix_time import UnixTime
from skywatch.cluster.logs import CELLS
from skywatch.core.coverage.reach import BEARINGS_DEG, reach_km
from skywatch.history.archive.past import History
from skywatch.history.models.parts import read_cells
from skywatch.history.models.versions import Version, Versions, decode_stamp
from skywatch.live.gateway.gateway import GATEWAY, json_response, read_query
from skywatch.live.gateway.incidents import reading_the_past
from skywatch.live.gateway.joining import owners_key
from skywatch.storage.log.search import bisect_log

LEVELS_FT: Final = 10_000, 20_000, 35_000
READING = web.AppKey("reading cells", asyncio.Lock)

_SAME_SITE_KM: Final = 10.0
_FOOT_M: Final = 0.3048
_RESTS: Final = 3  # times as long as an answer took, since each reads every receiver's cells

routes = web.RouteTableDef()


class _When(msgspec.Struct):
    time: UnixTime | None = None


@routes.get("/v1/receiver/coverage")
async def coverage(request: web.Request) -> web.Response:
    """Only for the owner's key, since it shows where the receiver stands."""
    gateway, lock, when = (
        request.app[GATEWAY],
        request.app[READING],
        read_query(request, _When).time,
    )
    key, node = await owners_key(request), gateway.node
    name = node.registry.receivers[node.registry.row_owned_by(key) or 0].id
    first_row = node.registry.keyed_rows[name]
    async with reading_the_past(gateway):
        await lock.acquire()
        began = time.monotonic()
        try:
            version = await _version_at(History(node.config, node.store, node.registry), when)
            told = await asyncio.to_thread(_told, version, name, first_row) if version else None
        finally:
            asyncio.get_running_loop().call_later(_RESTS * (time.monotonic() - began), lock.release)
    return json_response({"id": name, "coverage": told})


async def _version_at(history: History, when: float | None) -> Version | None:
    log = await history.log(CELLS)
    number = await log.last_hint()
    if when is not None:
        number = (
            await bisect_log(log.get, 1, number, lambda data: decode_stamp(data).made > when) - 1
        )
    return await Versions(history, CELLS).at(number) if number else None


def _told(version: Version, name: str, first_row: int) -> dict[str, Any] | None:
    """A receiver that has moved has several rows, of which the last was then in force.

    What it has not learned again since a small correction is taken from the rows before.
    Those from before the key are left out, since its id may have been somebody else's.
    """
    sites, cells = read_cells(version)
    if not (rows := [row for row, own in enumerate(sites.ids) if own == name and row >= first_row]):
        return None
    site = sites.places[rows[-1]]
    apart = apart_km(site["lat"], site["lon"], sites.places["lat"][rows], sites.places["lon"][rows])
    near = [row for row, km in zip(rows, apart, strict=True) if km < _SAME_SITE_KM][::-1]

    def newest_km(feet: int) -> list[float | None]:
        by_bearing = zip(
            *(reach_km(sites, cells, row, feet * _FOOT_M) for row in near), strict=True
        )
        return [next((km for km in each if km is not None), None) for each in by_bearing]

    return {
        "time": version.stamp.made,
        "lat": float(site["lat"]),
        "lon": float(site["lon"]),
        "bearings_deg": BEARINGS_DEG.tolist(),
        "reach_km": {ft: newest_km(ft) for ft in LEVELS_FT},
    }
