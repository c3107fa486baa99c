"""`/v1/airspace.geojson`: the FIRs, sectors and routes that touch an operator's region."""

import msgspec
from aiohttp import web

from skywatch.cluster.registry import Operator
from skywatch.formats.regions import region_polygons
from skywatch.live.airspace.chart import Charts
from skywatch.live.gateway.gateway import GATEWAY
from skywatch.live.gateway.maps import MAPS

CHARTS = web.AppKey("charts", Charts)

routes = web.RouteTableDef()


@routes.get("/v1/airspace.geojson")
async def airspace(request: web.Request) -> web.Response:
    operator = await request.app[GATEWAY].operator(request)
    body = await request.app[MAPS].call(_collection, request.app[CHARTS], operator)
    return web.Response(body=body, content_type="application/geo+json")


def _collection(charts: Charts, operator: Operator) -> bytes:
    """Each feature is encoded apart, so that streams get their turn in between."""
    found = charts.current().features(operator.id, region_polygons(operator.region))
    features = [msgspec.Raw(msgspec.json.encode(each)) for each in found]
    return msgspec.json.encode({"type": "FeatureCollection", "features": features})
