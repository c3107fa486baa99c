"""`/v1/airspace.geojson`: the FIRs, sectors and routes that touch an operator's region."""

import msgspec
from aiohttp import web

from skywatch.cluster.registry import Operator
from skywatch.formats.regions import region_polygons
from skywatch.live.airspace.chart import Charts
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.maps import MAPS
from skywatch.live.gateway.queue import QUEUED_S, Queue

CHARTS = web.AppKey("charts", Charts)
QUEUE = web.AppKey("airspace", Queue)

routes = web.RouteTableDef()


@routes.get("/v1/airspace.geojson")
async def airspace(request: web.Request) -> web.Response:
    app, gateway = request.app, request.app[GATEWAY]
    operator = await gateway.operator(request)

    async def make() -> web.Response:
        body = await app[MAPS].call(_collection, app[CHARTS], operator)
        return web.Response(body=body, content_type="application/geo+json")

    async with gateway.patience(QUEUED_S):
        return await app[QUEUE].shared(operator.id, request, make)


def _collection(charts: Charts, operator: Operator) -> bytes:
    """Each feature is encoded apart, so that streams get their turn in between."""
    found = charts.current().features(operator.id, region_polygons(operator.region))
    features = [msgspec.Raw(msgspec.json.encode(each)) for each in found]
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})
